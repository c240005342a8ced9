//! The memory that one statement has claimed for wide rows.
//!
//! A statement has one claim at most, so it never waits for itself. Its readers use the claim in turn, and it is
//! given back whenever no wide row is on its way through: a long report that meets few holds up nobody.

use std::sync::{Arc, Weak};

use freshet_types::SqlResult;
use parking_lot::Mutex;
use tokio::sync::MutexGuard;

use super::{Claim, Memory};

/// A stored row is held in its block, in a page, as a row, as values and as a reply or a change.
pub const ROW_COPIES: usize = 5;

pub struct Ballast {
    memory: Arc<Memory>,
    /// Others may be waiting for the statement's transaction, so it must not wait for ever.
    pub in_transaction: bool,
    turn: tokio::sync::Mutex<()>,
    claim: Mutex<Weak<Claim>>,
    /// For values that a report's operators may still hold when their scan has ended.
    left_behind: Mutex<Option<Arc<Claim>>>,
}

impl Ballast {
    pub fn new(memory: Arc<Memory>, in_transaction: bool) -> Arc<Ballast> {
        let (turn, claim, left_behind) = Default::default();
        Arc::new(Ballast { memory, in_transaction, turn, claim, left_behind })
    }

    /// Waits until there is room for a row of `row_bytes`, and for the turn to read it.
    pub async fn room_for(&self, row_bytes: usize) -> SqlResult<(Arc<Claim>, MutexGuard<'_, ()>)> {
        let (turn, memory) = (self.turn.lock().await, &self.memory);
        let claim = match self.claim() {
            Some(claim) => claim,
            None => Arc::new(memory.claim(&memory.rows, row_bytes * ROW_COPIES, self.in_transaction).await?),
        };
        *self.claim.lock() = Arc::downgrade(&claim);
        Ok((claim, turn))
    }

    pub fn claim(&self) -> Option<Arc<Claim>> {
        self.claim.lock().upgrade()
    }

    pub fn keep_to_the_end(&self, claim: Arc<Claim>) {
        *self.left_behind.lock() = Some(claim);
    }
}
