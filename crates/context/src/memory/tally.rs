//! What a statement or a session gathers bit by bit: sets, lists of keys, savepoints. Nobody knows beforehand how much.
//!
//! Two that waited for more, each with what it had, might wait for each other. So only one at a time may, and not for
//! ever. Any other that finds no room drops what it has, and begins again when it is that one. All its waiting counts,
//! in the queue and for earlier shortages too, but for what came before a statement that had found room gave that back. If the one
//! before it has waited in vain, then so has it, and even that counts.

use std::sync::Arc;

use freshet_types::SqlResult;
use parking_lot::Mutex;
use tokio::sync::OwnedMutexGuard;
use tokio::time::Instant;

use super::held::{Held, Use};
use super::{MIDDLING_BYTES_MAX, Memory, STALL, STALLS_MAX, out_of_memory};

/// A tally is counted in these steps, so an ordinary one is part of its connection's cost.
const STEP_BYTES: usize = 16 << 10;
/// While other statements have the memory, and so will give it back.
const PATIENT_STALLS_MAX: u32 = 6 * STALLS_MAX;

/// Dropping it gives the memory back.
#[derive(Default)]
pub struct Tally {
    bytes: usize,
    held: Option<Held>,
    turn: Option<OwnedMutexGuard<bool>>,
    /// How long it has waited, for that or for room.
    stalls: u32,
    /// It lacks the room that it last asked for.
    is_short: bool,
    has_given_way: bool,
    gatherer: Option<Arc<Mutex<Option<Instant>>>>,
}

impl Drop for Tally {
    fn drop(&mut self) {
        if let Some(given_back) = self.gatherer.as_ref().filter(|_| !self.is_short) {
            *given_back.lock() = Some(Instant::now());
        }
    }
}

impl Tally {
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// Returns false, and counts nothing, if there is no room.
    pub fn try_add(&mut self, bytes: usize, memory: &Memory) -> bool {
        let total = self.bytes.saturating_add(bytes);
        let lacking = in_steps(total) - self.held.as_ref().map_or(0, Held::bytes);
        if lacking > 0 {
            let purpose = if total <= MIDDLING_BYTES_MAX { Use::Statement } else { Use::Gathered };
            let Some(more) = memory.share.hold(lacking, purpose) else { return false };
            match &mut self.held {
                Some(held) => held.absorb(more),
                none => *none = Some(more),
            }
        }
        self.bytes = total;
        true
    }

    /// May wait. The caller asks [`Tally::begins_again`] when it has finished, or failed.
    pub async fn add(&mut self, bytes: usize, memory: &Memory) -> SqlResult<()> {
        if self.gatherer.is_none() && self.bytes + bytes > MIDDLING_BYTES_MAX {
            self.gatherer = Some(memory.gatherers.clone());
        }
        if self.try_add(bytes, memory) || Box::pin(self.wait_to_add(bytes, memory)).await {
            return Ok(());
        }
        Err(out_of_memory("for the values or keys that this statement gathers", "Split it into ranges of its key"))
    }

    async fn wait_to_add(&mut self, bytes: usize, memory: &Memory) -> bool {
        self.is_short = true;
        // Connections have some of the share, whoever else gives theirs back.
        if self.bytes + bytes > memory.share.bytes_max(Use::Gathered) / 32 * 31 {
            return false;
        }
        self.turn = self.turn.take().or_else(|| memory.growing.clone().try_lock_owned().ok());
        self.has_given_way = self.turn.is_none();
        let is_added = !self.has_given_way && self.wait_in_turn(bytes, memory).await;
        self.turn.iter_mut().for_each(|was_in_vain| **was_in_vain = !is_added);
        self.is_short = !is_added;
        self.forget_waits_that_have_paid(memory);
        is_added
    }

    fn forget_waits_that_have_paid(&mut self, memory: &Memory) {
        self.stalls =
            memory.gatherers.lock().map_or(self.stalls, |given_back| self.stalls.min(stalls_since(given_back)));
    }

    async fn wait_in_turn(&mut self, bytes: usize, memory: &Memory) -> bool {
        let has_company = |ours: bool| Arc::strong_count(&memory.gatherers) > 1 + usize::from(ours);
        while self.stalls < PATIENT_STALLS_MAX {
            if self.stalls >= STALLS_MAX && !has_company(self.gatherer.is_some()) {
                // The last of the others may only just have ended.
                return self.try_add(bytes, memory);
            }
            tokio::time::sleep(STALL).await;
            self.stalls += 1;
            if self.try_add(bytes, memory) {
                return true;
            }
        }
        false
    }

    /// Ends its turn. But if it failed only because another had that, it is emptied, and waits for one.
    pub async fn begins_again(&mut self, memory: &Memory) -> bool {
        self.turn = None;
        let has_given_way = self.has_given_way;
        if has_given_way {
            let stalls = std::mem::take(self).stalls;
            let (queued_at, mut was_in_vain) = (Instant::now(), memory.growing.clone().lock_owned().await);
            self.stalls = stalls + stalls_since(queued_at);
            if !std::mem::take(&mut *was_in_vain) {
                self.forget_waits_that_have_paid(memory);
            }
            (self.turn, self.gatherer) = (Some(was_in_vain), Some(memory.gatherers.clone()));
        }
        has_given_way
    }

    pub fn shrink_to(&mut self, bytes: usize) {
        self.bytes = self.bytes.min(bytes);
        self.held.iter_mut().for_each(|held| held.shrink_to(in_steps(self.bytes)));
    }
}

fn stalls_since(then: Instant) -> u32 {
    then.elapsed().div_duration_f64(STALL).round() as u32
}

fn in_steps(bytes: usize) -> usize {
    bytes - bytes % STEP_BYTES
}
