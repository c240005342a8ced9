//! What the SQL front asks of a node. The primary and the replica both offer it, which is how one
//! front serves both. It deals in encoded keys and rows; only the front knows what they mean.
//!
//! Any future here may be dropped, which is how a statement is cancelled. After that, or after an
//! error, a transaction is good only for `rollback_to` or for being dropped.

use std::sync::{Arc, Weak};
use std::time::Duration;

use async_trait::async_trait;

use crate::columnar::{ColumnScan, Wanted};
use crate::index::{EntryRange, Index, IndexEstimate, IndexRead, IndexScan, Interruptible};
use crate::memo::Memo;
use crate::{
    Checksum, KeyRange, Lsn, Malformed, SqlError, SqlResult, SqlState, Table, TableId, TableState, Timestamp, WideRows,
};

/// Gives each session, at its login, the [`Database`] that it keeps until it ends. A voter has another one for each
/// term that it leads, because a position that one leader gave out and never committed is used again by the next.
pub trait Sessions: Send + Sync {
    /// Fails with `57P03` while the node is not ready to answer.
    fn open(&self) -> SqlResult<Arc<dyn Database>>;

    /// Says how long short statements are now waiting for a thread. A primary steers its large transactions by it.
    fn note_queueing(&self, _wait: Duration) {}
}

/// For a node whose role never changes.
impl Sessions for Arc<dyn Database> {
    fn open(&self) -> SqlResult<Arc<dyn Database>> {
        self.begin(Isolation::default()).map(|_| self.clone())
    }
}

#[async_trait]
pub trait Database: Send + Sync {
    /// Fails with `57P03` while the node is not ready to answer.
    fn begin(&self, isolation: Isolation) -> SqlResult<Box<dyn Transaction>>;

    fn is_replica(&self) -> bool;

    /// On a replica, when the last transaction that it has applied since it started was committed.
    fn last_commit_time(&self) -> Option<Timestamp> {
        None
    }

    /// The durable end of the log on a primary; the visible position on a replica.
    fn position(&self) -> SqlResult<Lsn>;

    /// On a replica, how its stream arrives.
    fn reception(&self) -> SqlResult<Option<Reception>> {
        Ok(None)
    }

    /// [`Database::position`], but in Freshet's own log even behind PostgreSQL.
    fn log_position(&self) -> SqlResult<Lsn> {
        self.position()
    }

    /// The random id of the term in which this node's log reached `lsn`. `None` if the node has
    /// forgotten that, or the commits up to there may have been lost since.
    fn term_at(&self, _lsn: Lsn) -> SqlResult<Option<u64>> {
        Ok(None)
    }

    /// What [`Database::position`] must reach for a wait for `lsn`. That is less than `lsn` only where
    /// PostgreSQL has given the place of a record that it has yet to write.
    fn record_end_before(&self, lsn: Lsn) -> Lsn {
        lsn
    }

    /// Waits until the log is durable through `lsn`. No byte of a reply may leave before this has
    /// returned for the reply's [`Transaction::rests_on`].
    async fn durable(&self, lsn: Lsn) -> SqlResult<()>;

    /// On a replica, waits until [`Database::position`] has reached `lsn`, or for a short while.
    async fn await_replay(&self, _lsn: Lsn) {}

    /// On a replica, waits until [`Database::log_position`] has reached `lsn`, or for a short while.
    async fn await_log_position(&self, lsn: Lsn) {
        self.await_replay(lsn).await;
    }

    /// Returns once the primary has said, after this call, that it is in the history which this node
    /// shows. Meanwhile a replica fails as [`Database::check_silence`] does.
    async fn confirm_history(&self, _silence_max: Duration) -> SqlResult<()> {
        Ok(())
    }

    /// Once [`Database::position`] has reached `lsn`, waits for any commit before that which was slow to show on the
    /// primary, and had shown when the client began to wait. That was at least `waited` ago.
    async fn await_late_commits(&self, _lsn: Lsn, _waited: Duration) {}

    /// Fails for a position before [`Database::position`] that only another history has used.
    fn check_has_used(&self, _lsn: Lsn) -> SqlResult<()> {
        Ok(())
    }

    /// Returns once the node is sure to show every commit that any primary had acknowledged `bound` ago, and
    /// fails with `57P03` if it cannot be.
    async fn await_fresh(&self, _bound: Duration) -> SqlResult<()> {
        Ok(())
    }

    /// Fails with `57P03` on a replica that has had no word of its PostgreSQL source's history for
    /// longer than `bound`. Zero is no bound.
    fn check_silence(&self, _bound: Duration) -> SqlResult<()> {
        Ok(())
    }

    /// How often the node has learned that what it showed may be lost. See [`check_undoubted`].
    fn doubts(&self) -> u64 {
        0
    }

    /// Returns once the node has left the role that this was opened for. Its sessions are then closed.
    async fn ended(&self) {
        std::future::pending().await
    }
}

/// What a replica has received, in the terms of a standby's WAL receiver.
pub struct Reception {
    /// Comparable with [`Database::position`], and never before it.
    pub position: Lsn,
    /// Of the source's WAL, or zero if it is not known.
    pub timeline: u32,
    /// The upstream's address, for as long as word of a PostgreSQL source comes through it.
    pub sender: Option<String>,
}

/// Fails unless [`Database::doubts`] is still what it was just before a snapshot was taken. The code is that of
/// a conflict with recovery on PostgreSQL's standbys, which clients retry.
pub fn check_undoubted(database: &dyn Database, doubts: u64) -> SqlResult<()> {
    if database.doubts() == doubts {
        return Ok(());
    }
    Err(SqlError::new(SqlState::SERIALIZATION_FAILURE, "this snapshot is withdrawn")
        .with_detail("The source may have lost commits that it shows.")
        .with_hint("Begin the transaction again."))
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Isolation {
    #[default]
    ReadCommitted,
    RepeatableRead,
}

/// The database as one statement sees it: a snapshot, and its own transaction's earlier writes.
/// It never changes, whatever is written afterwards.
pub trait View: Send + Sync {
    /// The commit that the snapshot was taken at.
    fn lsn(&self) -> Lsn;

    fn table(&self, name: &str) -> SqlResult<Option<Arc<Table>>>;

    /// Where what is read from this view's catalog tables may be kept, if anywhere.
    fn memo(&self) -> Option<&Memo> {
        None
    }

    /// Fails unless this view has the table's rows. Every statement asks it of each table that it reads.
    fn check_available(&self, table: &Table) -> SqlResult<()> {
        self.state_of(table)?.check_streaming(&table.name)
    }

    fn tables(&self) -> SqlResult<Vec<Arc<Table>>> {
        let (mut scan, mut tables) = (self.scan(TableId::CATALOG, &KeyRange::default())?, Vec::new());
        while let Some((_, row)) = scan.next()? {
            tables.push(Arc::new(Table::from_catalog_row(row)?));
        }
        Ok(tables)
    }

    /// Whether this view lacks the rows of the table's [copy](crate::copy). If so, it must not be read.
    fn is_being_copied(&self, _table: TableId) -> SqlResult<bool> {
        Ok(false)
    }

    /// What its catalog row says, unless this node has yet to stage the table's copy.
    fn state_of(&self, table: &Table) -> SqlResult<TableState> {
        table.state.unless_late(|| self.is_being_copied(table.id))
    }

    fn get(&self, table: TableId, key: &[u8]) -> SqlResult<Option<Vec<u8>>>;

    /// Does what [`View::get`] does, and is cheaper over many keys. It must not be kept across a wait.
    fn finder(&self, table: TableId) -> Finder<'_> {
        Box::new(move |key| self.get(table, key))
    }

    /// The scan keeps the snapshot alive by itself.
    fn scan(&self, table: TableId, range: &KeyRange) -> SqlResult<Box<dyn Scan>>;

    /// Splits `range` into at most `parts` ranges of about equal size, in key order.
    fn split(&self, table: TableId, range: &KeyRange, parts: usize) -> Vec<KeyRange>;

    /// `range` in consecutive zones, or none if this view cannot tell what it shares with others. Asking makes
    /// each later write to the table cost a little more, so it is for large scans.
    fn zones(&self, _table: TableId, _range: &KeyRange) -> Vec<Zone> {
        Vec::new()
    }

    /// `range` in at most `parts` consecutive ranges for [`View::scan_columns`], or none if this view has nothing of
    /// the table by column.
    fn column_ranges(&self, _table: TableId, _range: &KeyRange, _parts: usize) -> Vec<KeyRange> {
        Vec::new()
    }

    /// The rows that [`View::scan`] gives, in the same order if that is wanted. Only for a table that has
    /// [`View::column_ranges`].
    fn scan_columns(&self, _table: TableId, _range: &KeyRange, _wanted: &Wanted) -> Box<dyn ColumnScan> {
        unreachable!("this view has no table by column")
    }

    /// The end of `range`, which holds at most about `rows` rows and a megabyte. It is never empty unless
    /// `range` is, so a reader can go backwards by taking one tail after another.
    fn tail(&self, table: TableId, range: &KeyRange, rows: usize) -> SqlResult<KeyRange>;

    /// A rough size, for planning.
    fn estimate_bytes(&self, table: TableId, range: &KeyRange) -> u64;

    /// How many of those bytes one row takes, if that is known without reading any.
    fn estimate_row_bytes(&self, _table: TableId) -> Option<f64> {
        None
    }

    /// A reader of the table through an index, or `None` if this view keeps no indexes.
    fn scan_index(&self, _table: TableId, _read: IndexRead) -> Option<Box<dyn IndexScan>> {
        None
    }

    /// What a probe of `ranges` would find, for about the cost of a probe that finds nothing.
    /// `None` if this view keeps no indexes.
    fn estimate_index(
        &self,
        _table: TableId,
        _index: &Arc<dyn Index>,
        _ranges: &[EntryRange],
        _interrupt: &dyn Interruptible,
    ) -> Option<IndexEstimate> {
        None
    }

    /// `None` if no row has ever been wide.
    fn wide_rows(&self) -> Option<Arc<WideRows>>;
}

/// Tells a store which indexes to build before any query asks for them.
pub trait IndexSource: Send + Sync {
    /// The indexes that this node keeps of `table`. The store asks in the background: once for each
    /// table that has enough rows, and again when its definition changes. That definition may be an
    /// open transaction's, and so not in `view`, which is there for settings and collations.
    fn indexes(&self, view: &dyn View, table: &Arc<Table>) -> Vec<Arc<dyn Index>>;

    /// For a node's status, in plain words: some of the indexes that it cannot keep, and why.
    fn problems(&self, _view: &dyn View) -> Vec<String> {
        Vec::new()
    }
}

/// A part of a table, as one view shows it.
#[derive(Clone, Debug)]
pub struct Zone {
    pub range: KeyRange,
    pub version: Option<ZoneVersion>,
}

impl From<KeyRange> for Zone {
    fn from(range: KeyRange) -> Zone {
        Zone { range, version: None }
    }
}

/// Within a process, zones of the same version have the same rows.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ZoneVersion {
    pub zone: u64,
    pub since: Lsn,
}

pub type Finder<'a> = Box<dyn FnMut(&[u8]) -> SqlResult<Option<Vec<u8>>> + 'a>;

/// Is given a row, and says whether it wants another. It must not wait.
pub type Take<'a> = &'a mut dyn FnMut(&[u8]) -> Result<bool, Malformed>;

/// Rows in key order. Equal rows of a table that has no key may come with the same one.
pub trait Scan: Send {
    /// Says that the reader may well stop after so many rows, so that no more are read ahead at first.
    fn expect_rows(&mut self, _rows: usize) {}

    /// The next key and row.
    fn next(&mut self) -> SqlResult<Option<(&[u8], &[u8])>>;

    /// Hands rows to `take` for as long as that wants more, and says whether it did to the end. It is cheaper
    /// than [`Scan::next`] over many rows, and reads none ahead.
    fn feed(&mut self, take: Take<'_>) -> SqlResult<bool> {
        while let Some((_, row)) = self.next()? {
            if !take(row)? {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Says that this is part of a large scan, which should not push what others read out of any cache.
    fn in_bulk(&mut self) {}

    /// Lets go of the rows that it has read ahead, since it may have long to wait.
    fn rest(&mut self) {}
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct KeyedRow {
    pub key: Vec<u8>,
    pub row: Vec<u8>,
}

/// A statement's WHERE clause, asked of an encoded row.
pub type Qualifies<'a> = &'a (dyn Fn(&[u8]) -> SqlResult<bool> + Sync);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TableLock {
    /// For writing rows.
    Shared,
    /// For DDL.
    Exclusive,
}

/// A place in a transaction to roll back to. It costs the transaction nothing, so there is no
/// release: the holder forgets it. Rolling back to one voids all that were taken after it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Savepoint {
    /// How many bytes of the transaction's changes come before it.
    pub change_bytes: u64,
    /// Of those changes.
    pub checksum: Checksum,
    /// How many table locks and definitions come before it.
    pub table_steps: usize,
}

/// Dropping a transaction rolls it back.
#[async_trait]
pub trait Transaction: Send {
    /// A view for one statement. Under READ COMMITTED it shows every commit acknowledged so far, and
    /// every commit through `after` and through [`Transaction::rests_on`].
    async fn view(&mut self, after: Lsn) -> SqlResult<Arc<dyn View>>;

    /// The same for a statement that reads only `table`, whose name it has locked. It may be sooner had, by
    /// leaving out the last commits to other tables.
    async fn view_of(&mut self, _table: TableId, after: Lsn) -> SqlResult<Arc<dyn View>> {
        self.view(after).await
    }

    /// Lets the next view be a later one, for a statement that starts again. Under REPEATABLE READ that is
    /// refused if `is_used`: an earlier statement has seen the snapshot.
    fn forget_view(&mut self, _is_used: bool) -> bool {
        false
    }

    /// Fails with `25006` on a replica.
    fn writer(&mut self) -> SqlResult<&mut dyn Writer>;

    fn savepoint(&mut self) -> Savepoint;

    /// Notes that there will be no rollback to any savepoint after `innermost`.
    fn release_after(&mut self, _innermost: Option<Savepoint>) {}

    /// Undoes the writes, and frees the locks, taken since the savepoint.
    async fn rollback_to(&mut self, savepoint: Savepoint) -> SqlResult<()>;

    /// The latest commit, maybe not yet durable, that this transaction has seen anything of.
    fn rests_on(&self) -> Lsn;

    /// Gives the commit its place in the log, and returns the LSN that the reply rests on.
    async fn commit(self: Box<Self>) -> SqlResult<Lsn>;
}

/// All there is to a transaction that only reads.
pub trait ReadOnly: Send {
    fn snapshot(&mut self) -> SqlResult<Arc<dyn View>>;

    /// See [`Transaction::forget_view`].
    fn forget_snapshot(&mut self, _is_used: bool) -> bool {
        true
    }

    /// What a write is told.
    fn refusal(&self) -> SqlError;
}

#[async_trait]
impl<T: ReadOnly> Transaction for T {
    async fn view(&mut self, _: Lsn) -> SqlResult<Arc<dyn View>> {
        self.snapshot()
    }

    fn forget_view(&mut self, is_used: bool) -> bool {
        self.forget_snapshot(is_used)
    }

    fn writer(&mut self) -> SqlResult<&mut dyn Writer> {
        Err(self.refusal())
    }

    fn savepoint(&mut self) -> Savepoint {
        Savepoint::default()
    }

    async fn rollback_to(&mut self, _: Savepoint) -> SqlResult<()> {
        Ok(())
    }

    fn rests_on(&self) -> Lsn {
        Lsn::ZERO
    }

    async fn commit(self: Box<Self>) -> SqlResult<Lsn> {
        Ok(Lsn::ZERO)
    }
}

/// A statement's memory for reading a wide row.
#[async_trait]
pub trait Room: Send + Sync {
    fn leave(&self);

    /// Waits until the statement has it again.
    async fn enter(&self) -> SqlResult<()>;
}

/// What a statement has in hand, and cannot read again.
#[async_trait]
pub trait Burden: Send + Sync {
    /// Runs for as long as the statement waits for a row's lock. Returns only if it must give up for want of memory.
    async fn bear(&self) -> SqlError;
}

/// The writing half of a transaction. A lock waits for its holder, and may fail with `40P01`. Under
/// REPEATABLE READ, locking a row that has changed since the snapshot fails with `40001`.
#[async_trait]
pub trait Writer: Send {
    /// Locks the name, whether or not a table has it, and returns the table's newest definition.
    /// A writing statement calls this before it asks for a view.
    async fn lock_table(&mut self, name: &str, lock: TableLock) -> SqlResult<Option<Arc<Table>>>;

    /// Locks a name exclusively, unless it has a table or gets one meanwhile: that is returned, and holds up nobody.
    async fn lock_new_name(&mut self, name: &str) -> SqlResult<Option<Arc<Table>>>;

    /// Creates, replaces or (with `None`) drops a definition. The name must be locked exclusively.
    async fn define_table(&mut self, name: &str, table: Option<Table>) -> SqlResult<()>;

    /// A view of every commit so far, even under REPEATABLE READ. DDL that copies a table reads it
    /// through this, once it holds the exclusive lock, so that it leaves no committed row behind.
    async fn newest_view(&mut self) -> SqlResult<Arc<dyn View>>;

    /// Says that the table has been filled with rows which the transaction's snapshot does not show. From here on,
    /// reading them through anything but [`Writer::newest_view`] fails with `40001`.
    fn forbid_reading(&mut self, table: TableId);

    fn new_table_id(&mut self) -> SqlResult<TableId>;

    /// A key for a row of a table that has no primary key.
    fn new_hidden_key(&mut self) -> Vec<u8>;

    /// [`View::wide_rows`], for a statement that needs no view.
    fn wide_rows(&self) -> Option<Arc<WideRows>>;

    /// Only a few statements work on full batches of rows at once, which bounds their memory. One asks
    /// for a permit before each batch. It loses the permit by waiting for a lock, or by rolling back.
    fn try_permit(&mut self) -> bool;

    /// Returns false at once in a small transaction, which never waits behind large ones: it may go on
    /// a few rows at a time.
    async fn await_permit(&mut self) -> bool;

    fn has_permit(&self) -> bool;

    /// Must come before the statement ends, or waits for its client.
    fn return_permit(&mut self);

    /// From here on, a wait for a row's lock leaves this room, and the row is read again after it.
    fn read_within(&mut self, room: Option<Weak<dyn Room>>);

    /// Says what the statement's waits for rows' locks keep in memory.
    fn wait_with(&mut self, burden: Weak<dyn Burden>);

    /// Marks where the transaction's writes end for now, in place of the last such mark.
    fn mark_writes(&mut self);

    /// Whether it has written at this key since then. It must not have rolled back meanwhile.
    fn has_written_since_mark(&self, table: TableId, key: &[u8]) -> SqlResult<bool>;

    /// Finds the row at `key`, and locks and returns it if it qualifies. Needs no view.
    async fn lock_key(&mut self, table: TableId, key: &[u8], qualifies: Qualifies<'_>) -> SqlResult<Option<KeyedRow>>;

    /// Locks rows that qualified in the view at `seen`, and returns them as they are now. One that
    /// has changed since is asked again; one that is gone or no longer qualifies is left out. It may
    /// have moved to another key, so `qualifies` must test the key's columns too.
    /// Fastest for a few hundred rows in key order.
    async fn lock_rows(
        &mut self,
        table: TableId,
        seen: Lsn,
        rows: Vec<KeyedRow>,
        qualifies: Qualifies<'_>,
    ) -> SqlResult<Vec<KeyedRow>>;

    /// [`Writer::lock_rows`], up to the first row that would have to be waited for. Also returns the keys, as they were
    /// given, from that one on.
    async fn lock_free_rows(
        &mut self,
        table: TableId,
        seen: Lsn,
        rows: Vec<KeyedRow>,
        qualifies: Qualifies<'_>,
    ) -> SqlResult<(Vec<KeyedRow>, Vec<Vec<u8>>)>;

    /// Inserts each row whose key is free, in order, and returns the indexes of the others. A key
    /// that an open transaction has inserted or deleted is waited for.
    async fn insert(&mut self, table: TableId, rows: &[KeyedRow]) -> SqlResult<Vec<usize>>;

    /// [`Writer::insert`] for ON CONFLICT, which goes on to act on the row that is in the way. Under
    /// REPEATABLE READ it fails with `40001` if the snapshot does not show that row as it is.
    async fn offer(&mut self, table: TableId, rows: &[KeyedRow]) -> SqlResult<Vec<usize>>;

    /// Replaces rows that this transaction has locked.
    async fn update(&mut self, table: TableId, rows: &[KeyedRow]) -> SqlResult<()>;

    /// Deletes a row that this transaction has locked. A key change is a delete that names the new
    /// key, so that waiters can follow the row, and then an insert.
    async fn delete(&mut self, table: TableId, key: &[u8], moved_to: Option<&[u8]>) -> SqlResult<()>;
}
