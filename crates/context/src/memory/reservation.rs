//! The memory that one statement has claimed for wide rows.
//!
//! A statement has one claim at most, so it never waits for itself. Its readers use the claim in turn, and it is
//! given back whenever no wide row is on its way through: a long query that meets few holds up nobody.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::sync::{Arc, Weak};

use async_trait::async_trait;
use freshet_types::database::{Burden, Room};
use freshet_types::{SqlError, SqlResult};
use parking_lot::Mutex;
use tokio::sync::MutexGuard;

use super::{Claim, Memory, STALL, Tally, out_of_memory};

/// A stored row is held in its block, in a page, as a row, as values and as a reply or a change.
pub const ROW_COPIES: usize = 5;

pub struct RowReservation {
    memory: Arc<Memory>,
    /// Others may be waiting for the statement's transaction, so it must not wait for ever.
    pub in_transaction: bool,
    /// The statement may be waiting for others. While it is only busy, to park its claim would crowd it.
    may_park: Arc<AtomicBool>,
    reader: tokio::sync::Mutex<()>,
    claim: Mutex<Weak<Claim>>,
    /// For values that an analytical query's operators may still hold when their scan has ended.
    left_behind: Mutex<Option<Arc<Claim>>>,
    /// For the new rows that an INSERT has in hand. Its permit is lost in a wait for a lock, so they are counted then.
    batch_bytes: AtomicUsize,
    /// From the first such wait, until they have been written.
    batch: Mutex<Tally>,
}

impl RowReservation {
    pub fn new(memory: Arc<Memory>, in_transaction: bool) -> Arc<RowReservation> {
        let (may_park, reader, claim, left_behind, batch_bytes, batch) = Default::default();
        Arc::new(RowReservation { memory, in_transaction, may_park, reader, claim, left_behind, batch_bytes, batch })
    }

    /// Waits until there is room for a row of `row_bytes`, and no other reader of the statement is using it.
    pub async fn room_for(&self, row_bytes: usize) -> SqlResult<(Arc<Claim>, MutexGuard<'_, ()>)> {
        let (reader, memory) = (self.reader.lock().await, &self.memory);
        let claim = match self.claim() {
            Some(claim) => claim,
            None => {
                let may_park = Some(self.may_park.clone());
                Arc::new(memory.claim(&memory.rows, row_bytes * ROW_COPIES, self.in_transaction, may_park).await?)
            }
        };
        *self.claim.lock() = Arc::downgrade(&claim);
        Ok((claim, reader))
    }

    /// Before the statement has sent any rows.
    pub fn is_for_a_write(&self) -> bool {
        self.may_park.load(Relaxed)
    }

    pub fn allow_parking(&self, may_park: bool) {
        self.may_park.store(may_park, Relaxed);
    }

    pub fn carry(&self, batch_bytes: usize) {
        self.batch_bytes.store(batch_bytes, Relaxed);
        *self.batch.lock() = Tally::default();
    }

    fn count_batch(&self) -> bool {
        let mut batch = self.batch.lock();
        let lacking = self.batch_bytes.load(Relaxed).saturating_sub(batch.bytes());
        batch.try_add(lacking, &self.memory)
    }

    pub fn claim(&self) -> Option<Arc<Claim>> {
        self.claim.lock().upgrade()
    }

    pub fn keep_to_the_end(&self, claim: Arc<Claim>) {
        *self.left_behind.lock() = Some(claim);
    }
}

#[async_trait]
impl Burden for RowReservation {
    async fn bear(&self) -> SqlError {
        if self.count_batch() {
            // Most waits are short.
            tokio::time::sleep(STALL).await;
            loop {
                tokio::time::sleep(STALL).await;
                if self.claim().is_some_and(|claim| claim.is_in_the_way()) {
                    break;
                }
            }
        }
        out_of_memory("to keep this statement's rows while it waits for a lock", "Run the transaction again")
    }
}

/// One reader's use of the claim.
pub struct RowRoom {
    reservation: Arc<RowReservation>,
    row_bytes: usize,
    claim: Mutex<Option<Arc<Claim>>>,
}

impl RowRoom {
    pub async fn new(reservation: Arc<RowReservation>, row_bytes: usize) -> SqlResult<Arc<RowRoom>> {
        let room = Arc::new(RowRoom { reservation, row_bytes, claim: Mutex::default() });
        room.enter().await.map(|()| room)
    }
}

#[async_trait]
impl Room for RowRoom {
    fn leave(&self) {
        *self.claim.lock() = None;
    }

    async fn enter(&self) -> SqlResult<()> {
        let (claim, _) = self.reservation.room_for(self.row_bytes).await?;
        *self.claim.lock() = Some(claim);
        Ok(())
    }
}
