//! Rows that [helpers](super::helpers) make ahead of the statement, while it locks and writes the ones before.
//!
//! The statement never waits for a helper, which on a busy machine may lose its core for many milliseconds.
//! If the row that it needs is not ready it makes a later one, and when there is none left to claim it makes
//! that row itself. So making a row must have no effect, and a helper owns all that it reads.
//!
//! Outcomes are taken in order, so the error that a statement reports is its earliest row's.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use freshet_types::SqlResult;
use freshet_types::database::KeyedRow;
use parking_lot::Mutex;

use super::execution::Portion;
use super::rows::{BATCH_BYTES_MAX, BATCH_ROWS_MAX};
use freshet_context::helpers::Helpers;

/// An input may yield no row.
pub type Outcome = SqlResult<Option<KeyedRow>>;

pub trait Work: Send + Sync + 'static {
    /// Enough to be worth waking a thread for.
    const INPUTS_FOR_A_HELPER: usize;

    fn inputs(&self) -> usize;

    /// One thread's way from an input's index to its outcome. It is not kept across a wait.
    fn worker(&self) -> impl FnMut(usize) -> Outcome;
}

pub struct Ahead<W> {
    work: Arc<W>,
    /// The input whose outcome is taken next.
    next: usize,
    round: Option<Arc<Round>>,
}

/// A range of inputs that is open to helpers.
struct Round {
    inputs: Range<usize>,
    slots: Vec<Mutex<Slot>>,
    unclaimed: AtomicUsize,
    /// Of the outcomes that are made and not yet taken.
    ready_bytes: AtomicUsize,
    helpers: AtomicUsize,
}

#[derive(Default)]
struct Slot {
    outcome: Option<Outcome>,
    is_overtaken: bool,
}

impl<W: Work> Ahead<W> {
    pub fn new(work: W) -> Ahead<W> {
        Ahead { work: Arc::new(work), next: 0, round: None }
    }

    pub fn has_more(&self) -> bool {
        self.next < self.work.inputs()
    }

    /// The next rows: those of a batch of inputs, and as many more of the portion as are ready. Helpers go on
    /// with up to `lead` inputs in all.
    pub fn take(&mut self, portion: Portion, lead: usize, helpers: &Helpers) -> SqlResult<Vec<KeyedRow>> {
        let first = self.next;
        let new_round = || Arc::new(Round::new(first..self.work.inputs().min(first + lead)));
        let round = self.round.get_or_insert_with(new_round).clone();
        self.enlist(&round, helpers);

        let (work, mut rows, mut bytes) = (self.work.clone(), Vec::new(), 0);
        let mut worker = work.worker();
        while round.inputs.contains(&self.next) && self.next - first < portion.rows && bytes < portion.bytes {
            let outcome = match round.take(self.next) {
                Some(outcome) => outcome,
                None if self.next - first >= BATCH_ROWS_MAX => break,
                None if round.claim_exactly(self.next) => worker(self.next),
                None if round.make_one(&mut worker) => continue,
                None => round.overtake(self.next).unwrap_or_else(|| worker(self.next)),
            };
            bytes += bytes_of(&outcome);
            rows.extend(outcome?);
            self.next += 1;
        }
        if self.next == round.inputs.end {
            self.rest();
        }
        Ok(rows)
    }

    fn enlist(&self, round: &Arc<Round>, helpers: &Helpers) {
        for _ in round.helpers.load(Relaxed)..round.claimable() / W::INPUTS_FOR_A_HELPER {
            let Some(helper) = helpers.borrow() else { return };
            let (work, round) = (self.work.clone(), round.clone());
            round.helpers.fetch_add(1, Relaxed);
            helper.give(move || {
                let mut worker = work.worker();
                while round.make_one(&mut worker) {}
                round.helpers.fetch_sub(1, Relaxed);
            });
        }
    }
}

impl<W> Ahead<W> {
    /// Lets go of the rows that have been made ahead, since the statement may have long to wait.
    pub fn rest(&mut self) {
        self.round.take().inspect(|round| round.unclaimed.store(round.inputs.end, Relaxed));
    }
}

impl<W> Drop for Ahead<W> {
    fn drop(&mut self) {
        self.rest();
    }
}

impl Round {
    fn new(inputs: Range<usize>) -> Round {
        Round {
            slots: inputs.clone().map(|_| Mutex::default()).collect(),
            unclaimed: AtomicUsize::new(inputs.start),
            ready_bytes: AtomicUsize::new(0),
            helpers: AtomicUsize::new(0),
            inputs,
        }
    }

    fn claimable(&self) -> usize {
        let has_room = self.ready_bytes.load(Relaxed) < BATCH_BYTES_MAX;
        if has_room { self.inputs.end.saturating_sub(self.unclaimed.load(Relaxed)) } else { 0 }
    }

    fn claim_exactly(&self, input: usize) -> bool {
        self.unclaimed.compare_exchange(input, input + 1, Relaxed, Relaxed).is_ok()
    }

    /// Returns false if there is nothing to claim, or no room for it.
    fn make_one(&self, worker: &mut impl FnMut(usize) -> Outcome) -> bool {
        let claimed = (self.claimable() > 0).then(|| self.unclaimed.fetch_add(1, Relaxed));
        let Some(input) = claimed.filter(|input| self.inputs.contains(input)) else { return false };
        let outcome = worker(input);
        let mut slot = self.slot(input).lock();
        if !slot.is_overtaken {
            self.ready_bytes.fetch_add(bytes_of(&outcome), Relaxed);
            slot.outcome = Some(outcome);
        }
        true
    }

    fn take(&self, input: usize) -> Option<Outcome> {
        let outcome = self.slot(input).try_lock()?.outcome.take()?;
        self.ready_bytes.fetch_sub(bytes_of(&outcome), Relaxed);
        Some(outcome)
    }

    /// The outcome if it has just come. If it comes later, it is not to take up room.
    fn overtake(&self, input: usize) -> Option<Outcome> {
        self.slot(input).try_lock()?.is_overtaken = true;
        self.take(input)
    }

    fn slot(&self, input: usize) -> &Mutex<Slot> {
        &self.slots[input - self.inputs.start]
    }
}

/// An error fills the room, since nothing after it will be wanted.
fn bytes_of(outcome: &Outcome) -> usize {
    match outcome {
        Ok(found) => found.as_ref().map_or(0, |found| found.key.len() + found.row.len()),
        Err(_) => BATCH_BYTES_MAX,
    }
}

#[cfg(test)]
mod tests {
    use std::thread::{current, yield_now};

    use freshet_types::SqlError;

    use super::*;

    const INPUTS: usize = 5000;
    const PORTION: Portion = Portion { rows: usize::MAX, bytes: BATCH_BYTES_MAX };

    struct Scripted<F>(F);

    impl<F: Fn(usize) -> Outcome + Send + Sync + 'static> Work for Scripted<F> {
        const INPUTS_FOR_A_HELPER: usize = 1;

        fn inputs(&self) -> usize {
            INPUTS
        }

        fn worker(&self) -> impl FnMut(usize) -> Outcome {
            &self.0
        }
    }

    fn row(input: usize, bytes: usize) -> Outcome {
        Ok(Some(KeyedRow { key: input.to_be_bytes().into(), row: vec![0; bytes] }))
    }

    /// With three helpers. After each batch it calls `between`.
    fn take_all<W: Work>(work: W, mut between: impl FnMut(&mut Ahead<W>)) -> SqlResult<Vec<usize>> {
        let (helpers, mut ahead, mut inputs) = (Helpers::new(4), Ahead::new(work), Vec::new());
        helpers.await_idle();
        while ahead.has_more() {
            let rows = ahead.take(PORTION, 2000, &helpers)?;
            inputs.extend(rows.into_iter().map(|found| usize::from_be_bytes(found.key.try_into().unwrap())));
            between(&mut ahead);
        }
        Ok(inputs)
    }

    #[test]
    fn rows_come_once_each_and_in_order_even_if_the_statement_rests() {
        let odd = |input| if input % 2 == 1 { row(input, 1) } else { Ok(None) };
        let expected: Vec<_> = (1..INPUTS).step_by(2).collect();
        assert_eq!(take_all(Scripted(odd), |_| {}).unwrap(), expected);
        assert_eq!(take_all(Scripted(odd), Ahead::rest).unwrap(), expected);
    }

    #[test]
    fn the_error_is_that_of_the_first_input_to_fail() {
        let fail_late = |input| if input < 3000 { row(input, 1) } else { Err(SqlError::unsupported(input)) };
        assert_eq!(take_all(Scripted(fail_late), |_| {}).unwrap_err().message, SqlError::unsupported(3000).message);
    }

    #[test]
    fn a_statement_does_not_wait_for_a_helper_that_has_lost_its_core() {
        let (statement, stuck, gate) = (current().id(), Arc::new(AtomicUsize::new(0)), Arc::new(Mutex::new(())));
        let (_closed, gate) = (gate.lock(), gate.clone());
        let stall_helpers = move |input| {
            if current().id() != statement {
                stuck.fetch_add(1, Relaxed);
                drop(gate.lock());
            }
            while stuck.load(Relaxed) < 3 {
                yield_now();
            }
            row(input, 1)
        };
        assert_eq!(take_all(Scripted(stall_helpers), |_| {}).unwrap(), (0..INPUTS).collect::<Vec<_>>());
    }

    #[test]
    fn helpers_stop_when_a_batch_of_bytes_is_ready() {
        let (helpers, mut ahead) = (Helpers::new(4), Ahead::new(Scripted(|input| row(input, BATCH_BYTES_MAX))));
        helpers.await_idle();
        assert_eq!(ahead.take(PORTION, 2000, &helpers).unwrap().len(), 1);
        helpers.await_idle();
        let claimed = ahead.round.as_ref().unwrap().unclaimed.load(Relaxed);
        assert!(claimed <= 1 + 2 * 4, "{claimed} rows were made");
    }
}
