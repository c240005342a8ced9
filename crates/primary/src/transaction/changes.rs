//! What a transaction has done to rows, and how that is committed or undone.
//!
//! A row lock is either *bare* or stands for a change. A bare lock becomes a change of its own,
//! [`Op::Lock`], at a savepoint or when there are too many; the usual lock that is followed by a
//! write never does. So undoing changes is all that it takes to free exactly the right locks, in
//! memory and in the store alike.
//!
//! A batch never ends between the delete and the insert that give a row another key, however long that key is waited for.

use std::sync::Arc;

use bytes::Bytes;
use freshet_types::change::{KEY_BYTES_MAX, ROW_BYTES_MAX, positioned};
use freshet_types::database::Savepoint;
use freshet_types::{Checksum, Fault, Lsn, Op, SqlError, SqlResult, SqlState, Xid};
use rustc_hash::FxHashSet;
use smallvec::SmallVec;
use tokio::sync::OwnedSemaphorePermit;

use super::sent::SentBatches;
use crate::admission::{self, PORTION_WORK, ROW_WORK};
use crate::budget::{BATCH_BYTES_MAX, ROW_OVERHEAD_BYTES};
use crate::locks::Locker;
use crate::locks::rows::Ticket;
use crate::node::Node;
use crate::row_id::RowId;

const BATCHES_IN_FLIGHT_MAX: usize = 8;
const BARE_LOCKS_KEPT: usize = 16;
/// What a lock with a short key is taken to weigh, in deciding whether there are too many bare ones.
const LOCK_BYTES: usize = 64;

pub struct Changes {
    pub node: Arc<Node>,
    pub locker: Arc<Locker>,
    bare_locks: FxHashSet<RowId>,
    /// Of their long keys.
    bare_key_bytes: usize,
    /// Once the transaction is large.
    stream: Option<SentBatches>,
    /// Of all the changes that survive.
    checksum: Checksum,
    open_bytes: usize,
    open_count: usize,
    /// It has deleted a row, or given one another key.
    removes: bool,
    /// The last change took a row from its key, and the next is to put it at another.
    is_moving_row: bool,
    /// What the node's budget has this transaction down for.
    counted_bytes: usize,
    /// The node's budget has asked for the open batch to go.
    over_budget: bool,
    /// Since it was last [admitted](crate::admission).
    work: usize,
    /// Once it has done enough to need admission.
    ticket: Option<admission::Ticket>,
}

impl Changes {
    pub fn new(node: Arc<Node>) -> Changes {
        Changes {
            locker: node.new_locker(),
            node,
            bare_locks: FxHashSet::default(),
            bare_key_bytes: 0,
            stream: None,
            checksum: Checksum::default(),
            open_bytes: 0,
            open_count: 0,
            removes: false,
            is_moving_row: false,
            counted_bytes: 0,
            over_budget: false,
            work: 0,
            ticket: None,
        }
    }

    pub fn xid(&self) -> Option<Xid> {
        self.stream.as_ref().map(|stream| stream.large.xid)
    }

    /// Returns a commit that is no earlier than any which the row's last holder made or saw.
    #[must_use]
    pub fn keep(&mut self, ticket: Ticket) -> Lsn {
        let row = ticket.keep();
        let handed_over = self.node.handovers.last(&row);
        let key_bytes = row.heap_bytes();
        if self.bare_locks.insert(row) {
            self.bare_key_bytes += key_bytes;
        }
        self.work += ROW_WORK;
        handed_over
    }

    /// If the row's lock is bare, the caller must now write the row.
    pub fn take_bare_lock(&mut self, row: &RowId) -> bool {
        let is_bare = self.bare_locks.remove(row);
        if is_bare {
            self.bare_key_bytes -= row.heap_bytes();
        }
        is_bare
    }

    fn take_bare_locks(&mut self) -> FxHashSet<RowId> {
        self.bare_key_bytes = 0;
        std::mem::take(&mut self.bare_locks)
    }

    /// The row must be locked, and pass [`check_size`].
    pub fn push(&mut self, id: &RowId, op: Op, row: &[u8]) {
        let writes = self.locker.writes.lock();
        let mut batch = writes.open.write();
        let encoded = batch.push(id, op, row);
        self.checksum += Checksum::of(encoded).expect("a batch holds what it encoded");
        self.open_bytes += encoded.len();
        self.open_count += 1;
        self.removes |= op == Op::Delete;
        self.is_moving_row = op == Op::Delete && !row.is_empty();
        self.work += ROW_WORK + encoded.len();
    }

    /// How much may be written before [`Changes::make_room`] is due.
    pub fn room_bytes(&self) -> usize {
        self.node.budget.room_bytes(self.open_bytes, self.sent_bytes())
    }

    /// To be called before more locks are taken: those taken so far are not about to be written.
    pub async fn make_room_for_locks(&mut self) -> Result<(), Fault> {
        self.recount();
        let lock_bytes = self.bare_locks.len() * LOCK_BYTES + self.bare_key_bytes;
        if self.over_budget || lock_bytes >= self.node.budget.full_batch_bytes(self.sent_bytes()) {
            self.log_bare_locks()?;
        }
        self.make_room().await
    }

    /// Sends a full batch on its way, and returns once every throttle allows more work.
    pub async fn make_room(&mut self) -> Result<(), Fault> {
        if self.is_moving_row {
            return Ok(());
        }
        if self.bare_locks.is_empty() {
            // The room that a batch's locks took is not counted once they are written.
            self.bare_locks.shrink_to(BARE_LOCKS_KEPT);
        }
        self.recount();
        if self.over_budget || self.room_bytes() == 0 {
            self.node.env.room.check()?;
            self.send_when_admitted().await?;
        }
        if self.work >= PORTION_WORK {
            let (ticket, work) = (self.ticket.get_or_insert_default(), std::mem::take(&mut self.work));
            let admitted = self.node.admission.admit(ticket, work, self.stream.is_some());
            self.node.halted.run_until_cancelled(admitted).await.ok_or(Fault::Stopping)?;
        }
        Ok(())
    }

    /// A view keeps alive the batches that are not yet in the store when it is taken, however long its statement
    /// waits. So when memory is tight, a large transaction first lets them all get there.
    pub async fn make_room_for_view(&mut self) -> Result<(), Fault> {
        if self.stream.is_none() || !self.node.budget.is_tight() || self.node.env.room.check().is_err() {
            return Ok(());
        }
        if self.open_count > 0 {
            self.send_when_admitted().await?;
        }
        self.stream.as_mut().expect("the transaction is large").drain_to(0).await
    }

    /// Waits until the batches that have been sent are in the store.
    pub async fn await_sent(&mut self) -> Result<(), Fault> {
        match &mut self.stream {
            Some(stream) => stream.drain_to(0).await,
            None => Ok(()),
        }
    }

    async fn send_when_admitted(&mut self) -> Result<(), Fault> {
        if let Some(stream) = &mut self.stream {
            stream.drain_to(BATCHES_IN_FLIGHT_MAX - 1).await?;
        }
        let node = &self.node;
        let admitted = async {
            let room = node.budget.admit(self.open_bytes + self.open_count * LOCK_BYTES).await;
            node.store.admit_bulk().await;
            node.decoders.admit(&node.wal).await;
            node.followers.admit(&node.wal).await;
            room
        };
        let room = node.halted.run_until_cancelled(admitted).await.ok_or(Fault::Stopping)?;
        self.send_batch(Some(room))
    }

    /// Returns how many bytes of changes there are, and their checksum.
    pub fn savepoint(&mut self) -> (u64, Checksum) {
        // This fails only once the log is closed, and then the transaction can never commit.
        let _ = self.log_bare_locks();
        (self.sent_bytes() + self.open_bytes as u64, self.checksum)
    }

    pub async fn rollback_to(&mut self, savepoint: Savepoint) -> Result<(), Fault> {
        if let Some(stream) = self.stream.as_mut().filter(|stream| savepoint.change_bytes < stream.sent_bytes) {
            stream.drain_to(0).await?;
            stream.cut(&self.node, savepoint)?;
        }
        let kept_bytes = (savepoint.change_bytes - self.sent_bytes()) as usize;
        assert!(kept_bytes <= self.open_bytes, "the savepoint was voided by an earlier rollback");
        let freed = {
            let mut writes = self.locker.writes.lock();
            let freed = writes.truncate(kept_bytes);
            (self.open_bytes, self.open_count) = (kept_bytes, writes.open.read().count());
            freed
        };
        (self.checksum, self.is_moving_row) = (savepoint.checksum, false);
        for row in freed.into_iter().chain(self.take_bare_locks()) {
            self.node.overlay.release(&row, self.locker.id);
        }
        self.recount();
        self.node.applied.reached(self.stream.as_ref().map_or(Lsn::ZERO, |stream| stream.last_cut)).await
    }

    /// Returns the commit LSN, or `None` if there was nothing to log. Never waits after logging.
    pub async fn commit(&mut self) -> Result<Option<Lsn>, Fault> {
        if self.stream.is_none() {
            return self.commit_small().await;
        }
        self.send_batch(None)?;
        let stream = self.stream.as_mut().expect("the transaction is large");
        stream.drain_to(0).await?;
        stream.await_replicas(&self.node).await;
        self.locker.commit(|| self.node.wal.commit_large(stream.large.xid, self.checksum, self.removes)).map(Some)
    }

    async fn commit_small(&mut self) -> Result<Option<Lsn>, Fault> {
        if self.open_count == 0 {
            return Ok(None);
        }
        let node = &self.node;
        node.applied.reached(Lsn(node.wal.end().0.saturating_sub(node.budget.backlog_bytes))).await?;

        let (mut changes, mut locks) = (Vec::with_capacity(self.open_bytes), Vec::new());
        for change in self.locker.writes.lock().open.read().changes() {
            match change.op {
                Op::Lock => locks.push(RowId::of(&change)),
                _ => change.encode(&mut changes),
            }
        }
        if changes.is_empty() {
            return Ok(None);
        }
        let changes = Bytes::from(changes);
        let in_order = positioned(Lsn::ZERO, &changes).collect::<Result<Vec<_>, _>>()?;
        let mut tables: SmallVec<[_; 8]> = in_order.iter().map(|(_, change)| change.table).collect();
        tables.dedup();

        let at = self.locker.commit(|| {
            let place = node.wal.commit_small(changes.clone(), &tables)?;
            for (_, change) in in_order.iter().filter(|(_, change)| change.op == Op::Delete) {
                node.removals.note(&RowId::of(change), place.end);
            }
            // Backwards, so that a row's last change is the one that finds it still held.
            for (offset, change) in in_order.iter().rev() {
                node.stamps.note(&RowId::of(change), place.end);
                node.overlay.commit(change, self.locker.id, place.end, place.start + offset.0);
            }
            Ok::<_, Fault>(place.end)
        })?;
        if self.ticket.is_none() {
            node.admission.note_small_commit(at);
        }
        self.bare_locks.extend(locks);
        self.open_count = 0;
        Ok(Some(at))
    }

    /// Rolls back whatever has not been committed, and frees every lock. Each passes `rests_on` to its next holder.
    pub fn abandon(&mut self, rests_on: Lsn) {
        let node = &self.node;
        let release = |row: &RowId| {
            node.handovers.note(row, rests_on);
            node.overlay.release(row, self.locker.id);
        };
        if let Some(stream) = &self.stream {
            node.wal.abort(stream.large.xid);
            stream.large.let_go(Lsn::MAX);
        }
        if self.open_count > 0 || self.stream.is_some() {
            let writes = self.locker.writes.lock().clone();
            for batch in writes.batches() {
                batch.read().changes().for_each(|change| release(&RowId::of(&change)));
            }
        }
        self.bare_locks.iter().for_each(release);
        node.budget.recount(&mut self.counted_bytes, 0);
    }

    fn log_bare_locks(&mut self) -> Result<(), Fault> {
        let mut outcome = Ok(());
        for row in self.take_bare_locks() {
            self.push(&row, Op::Lock, &[]);
            if self.open_bytes >= BATCH_BYTES_MAX {
                outcome = self.send_batch(None);
            }
        }
        outcome
    }

    fn send_batch(&mut self, room: Option<OwnedSemaphorePermit>) -> Result<(), Fault> {
        self.over_budget = false;
        if self.open_count == 0 {
            return Ok(());
        }
        let stream = match &mut self.stream {
            Some(stream) => stream,
            small => small.insert(SentBatches::begin(&self.node, &self.locker)?),
        };
        let batch = self.locker.writes.lock().seal(&self.node.budget);
        stream.send(&self.node, batch, room);
        (self.open_bytes, self.open_count) = (0, 0);
        self.recount();
        Ok(())
    }

    fn sent_bytes(&self) -> u64 {
        self.stream.as_ref().map_or(0, |stream| stream.sent_bytes)
    }

    fn recount(&mut self) {
        // A batch's bytes may have up to twice the room that they use. A bare lock's key is also in the overlay.
        let bytes = 2 * (self.open_bytes + self.bare_key_bytes)
            + (self.open_count + self.bare_locks.len()) * ROW_OVERHEAD_BYTES;
        self.over_budget |= self.node.budget.recount(&mut self.counted_bytes, bytes);
    }
}

pub fn check_size(key: &[u8], row: &[u8]) -> SqlResult<()> {
    for (what, bytes, limit) in [("key", key.len(), KEY_BYTES_MAX), ("row", row.len(), ROW_BYTES_MAX)] {
        if bytes > limit {
            let message = format!("a {what} of {bytes} bytes is too big: the limit is {limit}");
            return Err(SqlError::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message));
        }
    }
    Ok(())
}
