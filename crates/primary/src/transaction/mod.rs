//! One transaction, as its session drives it.
//!
//! It starts small: its changes stay in memory, its locks in the overlay, and the log hears of it only
//! at commit. When its batch fills it grows large, and from then on sends each full batch to the log
//! and the store, so that it never holds more than a few, and has nothing left to copy at commit.
//!
//! Every await leaves the transaction in a state from which `rollback_to` and `drop` free exactly
//! what it holds, and `drop` never waits.

mod changes;
mod lookup;
mod moves;
mod rows;
mod sent;
mod tables;
mod view;

use std::sync::{Arc, Weak};

use async_trait::async_trait;
use freshet_store::Snapshot;
use freshet_types::database::{
    Burden, Isolation, KeyedRow, Qualifies, Room, Savepoint, TableLock, Transaction, View, Writer,
};
use freshet_types::{Lsn, Op, SqlError, SqlResult, SqlState, Table, TableId, WideRows};

use self::changes::{Changes, check_size};
use self::rows::{OnObstacle, Seen, Target};
use self::tables::TableSteps;
use crate::node::Node;
use crate::permits::BatchPermit;
use crate::row_id::RowId;

pub struct OpenTransaction {
    isolation: Isolation,
    /// Under REPEATABLE READ, from the first statement on.
    snapshot: Option<Snapshot>,
    rests_on: Lsn,
    changes: Changes,
    tables: TableSteps,
    permit: Option<BatchPermit>,
    room: Option<Weak<dyn Room>>,
    burden: Option<Weak<dyn Burden>>,
    /// Its own tables that hold copies of rows which the snapshot does not show.
    unreadable: Vec<TableId>,
}

impl OpenTransaction {
    pub fn new(node: Arc<Node>, isolation: Isolation) -> OpenTransaction {
        let (changes, tables) = (Changes::new(node), TableSteps::default());
        OpenTransaction {
            isolation,
            permit: None,
            room: None,
            burden: None,
            snapshot: None,
            rests_on: Lsn::ZERO,
            changes,
            tables,
            unreadable: Vec::new(),
        }
    }

    async fn statement_snapshot(&mut self, after: Lsn) -> SqlResult<Snapshot> {
        if let Some(snapshot) = &self.snapshot {
            self.changes.node.check_running()?;
            return Ok(snapshot.clone());
        }
        let snapshot = self.snapshot_after(after).await?;
        if self.isolation == Isolation::RepeatableRead {
            self.snapshot = Some(snapshot.clone());
        }
        Ok(snapshot)
    }

    async fn snapshot_after(&self, after: Lsn) -> SqlResult<Snapshot> {
        self.snapshot_through(self.changes.node.durable.get().max(after)).await
    }

    async fn snapshot_through(&self, commit: Lsn) -> SqlResult<Snapshot> {
        let node = &self.changes.node;
        node.await_lease().await?;
        node.applied.reached(commit.max(self.rests_on)).await?;
        let snapshot = node.store.snapshot();
        node.check_running()?;
        Ok(snapshot)
    }

    /// A writer is not told its session's last commit, so its snapshot takes in everyone's.
    async fn fix_snapshot(&mut self) -> SqlResult<()> {
        if self.isolation == Isolation::RepeatableRead && self.snapshot.is_none() {
            self.statement_snapshot(self.changes.node.wal.last_commit()).await?;
        }
        Ok(())
    }

    fn with_own_writes(&self, snapshot: Snapshot) -> Arc<dyn View> {
        let mut writes = self.changes.locker.writes.lock();
        writes.note_view();
        view::view(snapshot, self.changes.xid(), &writes, self.unreadable.clone())
    }

    /// The name must be locked.
    fn definition(&mut self, name: &str) -> SqlResult<Option<Arc<Table>>> {
        if let Some(own) = self.tables.defined(name) {
            return Ok(own);
        }
        let (table, defined_at) = self.changes.node.catalog.get(name);
        self.rests_on = self.rests_on.max(defined_at);
        if table.is_some() && self.snapshot.as_ref().is_some_and(|snapshot| defined_at > snapshot.lsn()) {
            let message = format!("could not serialize access: table \"{name}\" was redefined concurrently");
            return Err(SqlError::new(SqlState::SERIALIZATION_FAILURE, message).with_hint("Run the transaction again."));
        }
        Ok(table)
    }
}

#[async_trait]
impl Transaction for OpenTransaction {
    async fn view(&mut self, after: Lsn) -> SqlResult<Arc<dyn View>> {
        self.changes.make_room_for_view().await?;
        let snapshot = self.statement_snapshot(after).await?;
        Ok(self.with_own_writes(snapshot))
    }

    async fn view_of(&mut self, table: TableId, after: Lsn) -> SqlResult<Arc<dyn View>> {
        if self.isolation == Isolation::RepeatableRead {
            return self.view(after).await;
        }
        self.changes.make_room_for_view().await?;
        let node = &self.changes.node;
        let commit = node.durable.get().max(after).min(node.wal.last_commit_to(table));
        Ok(self.with_own_writes(self.snapshot_through(commit).await?))
    }

    fn writer(&mut self) -> SqlResult<&mut dyn Writer> {
        Ok(self)
    }

    fn savepoint(&mut self) -> Savepoint {
        let (change_bytes, checksum) = self.changes.savepoint();
        self.tables.save(self.tables.count());
        Savepoint { change_bytes, checksum, table_steps: self.tables.count() }
    }

    fn release_after(&mut self, innermost: Option<Savepoint>) {
        self.tables.save(innermost.map_or(0, |savepoint| savepoint.table_steps));
    }

    async fn rollback_to(&mut self, savepoint: Savepoint) -> SqlResult<()> {
        self.return_permit();
        self.changes.rollback_to(savepoint).await?;
        self.tables.truncate(&self.changes.node, savepoint.table_steps);
        Ok(())
    }

    fn rests_on(&self) -> Lsn {
        self.rests_on
    }

    async fn commit(mut self: Box<Self>) -> SqlResult<Lsn> {
        let Some(at) = self.changes.commit().await? else { return Ok(self.rests_on) };
        self.tables.commit(&self.changes.node, at);
        self.rests_on = at;
        Ok(at)
    }
}

#[async_trait]
impl Writer for OpenTransaction {
    async fn lock_table(&mut self, name: &str, lock: TableLock) -> SqlResult<Option<Arc<Table>>> {
        self.burden = None;
        // DDL is let through a full disk, since it may be what makes room.
        if lock == TableLock::Shared {
            self.changes.node.env.room.check()?;
        }
        self.changes.node.await_lease().await?;
        self.fix_snapshot().await?;
        if !self.tables.holds(name, lock) {
            let node = &self.changes.node;
            self.tables.lock(node, self.changes.locker.id, name, lock).await?;
            if lock == TableLock::Exclusive {
                // The table's last writers let go before their commits were durable.
                self.rests_on = self.rests_on.max(node.wal.last_commit());
            }
        }
        self.definition(name)
    }

    async fn lock_new_name(&mut self, name: &str) -> SqlResult<Option<Arc<Table>>> {
        let (node, steps) = (self.changes.node.clone(), self.tables.count());
        if self.tables.defined(name).is_some() {
            return self.definition(name);
        }
        node.await_lease().await?;
        let (table, defined_at) = tokio::select! {
            biased;
            defined = node.catalog.defined(name) => defined,
            locked = self.lock_table(name, TableLock::Exclusive) => return locked,
        };
        self.tables.truncate(&node, steps);
        self.rests_on = self.rests_on.max(defined_at);
        Ok(Some(table))
    }

    async fn define_table(&mut self, name: &str, mut table: Option<Table>) -> SqlResult<()> {
        let (key, row) = (Table::catalog_key(name), table.as_ref().map(Table::to_catalog_row).unwrap_or_default());
        check_size(&key, &row)?;
        let old = self.definition(name)?;
        let op = match (&old, &table) {
            (None, None) => return Ok(()),
            (None, Some(_)) => self.changes.node.env.room.check().map(|()| Op::Insert)?,
            (Some(_), Some(_)) => Op::Update,
            (Some(_), None) => Op::Delete,
        };
        let reserved = self.changes.node.catalog.reserve(old.as_deref(), table.as_ref())?;
        table.iter_mut().for_each(|table| table.columns.shrink_to_fit());
        self.tables.define(name, table.map(Arc::new), reserved);
        self.changes.push(&RowId::new(TableId::CATALOG, &key), op, &row);
        Ok(self.changes.make_room().await?)
    }

    async fn newest_view(&mut self) -> SqlResult<Arc<dyn View>> {
        // Only then does the store know of the wide rows among those batches.
        self.changes.await_sent().await?;
        let snapshot = self.snapshot_after(Lsn::ZERO).await?;
        Ok(view::view(snapshot, self.changes.xid(), &self.changes.locker.writes.lock(), Vec::new()))
    }

    fn forbid_reading(&mut self, table: TableId) {
        self.unreadable.push(table);
    }

    fn new_table_id(&mut self) -> SqlResult<TableId> {
        let node = &self.changes.node;
        Ok(TableId(node.wal.heartbeat(node.env.clock.now())?.0))
    }

    fn new_hidden_key(&mut self) -> Vec<u8> {
        self.changes.node.new_hidden_key()
    }

    fn wide_rows(&self) -> Option<Arc<WideRows>> {
        self.changes.node.store.wide_rows()
    }

    fn try_permit(&mut self) -> bool {
        self.permit = self.changes.node.budget.permits.renew(self.permit.take());
        self.permit.is_some()
    }

    async fn await_permit(&mut self) -> bool {
        if self.permit.is_none() && self.changes.xid().is_some() {
            self.permit = Some(self.changes.node.budget.permits.acquire().await);
        }
        self.permit.is_some()
    }

    fn has_permit(&self) -> bool {
        self.permit.is_some()
    }

    fn return_permit(&mut self) {
        self.permit = None;
    }

    fn read_within(&mut self, room: Option<Weak<dyn Room>>) {
        self.room = room;
    }

    fn wait_with(&mut self, burden: Weak<dyn Burden>) {
        self.burden = Some(burden);
    }

    fn mark_writes(&mut self) {
        self.changes.locker.writes.lock().mark();
    }

    fn has_written_since_mark(&self, table: TableId, key: &[u8]) -> SqlResult<bool> {
        let writes = self.changes.locker.writes.lock();
        let (here, marked_at) = (writes.is_written_since_mark(&RowId::new(table, key)), writes.marked_at());
        drop(writes);
        if here.is_some() || marked_at == Lsn::MAX {
            return Ok(here == Some(true));
        }
        Ok(self.changes.node.store.newest(table).find(key)?.open.is_some_and(|(holder, version)| {
            Some(holder) == self.changes.xid() && version.op != Op::Lock && version.position >= marked_at
        }))
    }

    async fn lock_key(&mut self, table: TableId, key: &[u8], qualifies: Qualifies<'_>) -> SqlResult<Option<KeyedRow>> {
        self.fix_snapshot().await?;
        let mut target = Target::new(key.to_vec(), Seen::Nothing, None);
        if let Some(snapshot) = self.snapshot.clone() {
            let view = self.with_own_writes(snapshot);
            match view.get(table, key)? {
                Some(row) if qualifies(&row)? => (target.seen, target.row) = (Seen::AsOf(view.lsn()), Some(row)),
                _ => return Ok(None),
            }
        }
        let (mut locked, _) = self.lock_candidates(table, [target].into(), qualifies, OnObstacle::Wait).await?;
        Ok(locked.pop().filter(|found| found.key == key))
    }

    async fn lock_rows(
        &mut self,
        table: TableId,
        seen: Lsn,
        rows: Vec<KeyedRow>,
        qualifies: Qualifies<'_>,
    ) -> SqlResult<Vec<KeyedRow>> {
        Ok(self.lock_candidates(table, Target::all(rows, seen), qualifies, OnObstacle::Wait).await?.0)
    }

    async fn lock_free_rows(
        &mut self,
        table: TableId,
        seen: Lsn,
        rows: Vec<KeyedRow>,
        qualifies: Qualifies<'_>,
    ) -> SqlResult<(Vec<KeyedRow>, Vec<Vec<u8>>)> {
        self.lock_candidates(table, Target::all(rows, seen), qualifies, OnObstacle::Stop).await
    }

    async fn insert(&mut self, table: TableId, rows: &[KeyedRow]) -> SqlResult<Vec<usize>> {
        self.insert_rows(table, rows, Lsn::MAX).await
    }

    async fn offer(&mut self, table: TableId, rows: &[KeyedRow]) -> SqlResult<Vec<usize>> {
        self.fix_snapshot().await?;
        view::check_readable(&self.unreadable, table)?;
        self.insert_rows(table, rows, self.snapshot.as_ref().map_or(Lsn::MAX, Snapshot::lsn)).await
    }

    async fn update(&mut self, table: TableId, rows: &[KeyedRow]) -> SqlResult<()> {
        self.update_rows(table, rows).await
    }

    async fn delete(&mut self, table: TableId, key: &[u8], moved_to: Option<&[u8]>) -> SqlResult<()> {
        let (id, moved_to) = (RowId::new(table, key), moved_to.unwrap_or_default());
        check_size(moved_to, &[])?;
        self.changes.take_bare_lock(&id);
        self.changes.push(&id, Op::Delete, moved_to);
        Ok(self.changes.make_room().await?)
    }
}

impl Drop for OpenTransaction {
    fn drop(&mut self) {
        // The abort takes its place in the log before anyone else can write these tables.
        self.changes.abandon(self.rests_on);
        self.tables.truncate(&self.changes.node, 0);
    }
}
