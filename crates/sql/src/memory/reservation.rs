//! The memory that one statement has claimed for wide rows.
//!
//! A statement has one claim at most, so it never waits for itself. Its readers use the claim in turn, and it is
//! given back whenever no wide row is on its way through: a long query that meets few holds up nobody.

use std::sync::{Arc, Weak};

use freshet_types::SqlResult;
use parking_lot::Mutex;
use tokio::sync::MutexGuard;

use super::{Claim, Memory};

/// A stored row is held in its block, in a page, as a row, as values and as a reply or a change.
pub const ROW_COPIES: usize = 5;

pub struct RowReservation {
    memory: Arc<Memory>,
    /// Others may be waiting for the statement's transaction, so it must not wait for ever.
    pub in_transaction: bool,
    reader: tokio::sync::Mutex<()>,
    claim: Mutex<Weak<Claim>>,
    /// For values that an analytical query's operators may still hold when their scan has ended.
    left_behind: Mutex<Option<Arc<Claim>>>,
}

impl RowReservation {
    pub fn new(memory: Arc<Memory>, in_transaction: bool) -> Arc<RowReservation> {
        let (reader, claim, left_behind) = Default::default();
        Arc::new(RowReservation { memory, in_transaction, reader, claim, left_behind })
    }

    /// Waits until there is room for a row of `row_bytes`, and no other reader of the statement is using it.
    pub async fn room_for(&self, row_bytes: usize) -> SqlResult<(Arc<Claim>, MutexGuard<'_, ()>)> {
        let (reader, memory) = (self.reader.lock().await, &self.memory);
        let claim = match self.claim() {
            Some(claim) => claim,
            None => Arc::new(memory.claim(&memory.rows, row_bytes * ROW_COPIES, self.in_transaction).await?),
        };
        *self.claim.lock() = Arc::downgrade(&claim);
        Ok((claim, reader))
    }

    pub fn claim(&self) -> Option<Arc<Claim>> {
        self.claim.lock().upgrade()
    }

    pub fn keep_to_the_end(&self, claim: Arc<Claim>) {
        *self.left_behind.lock() = Some(claim);
    }
}
