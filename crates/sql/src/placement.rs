//! How a statement tells the scheduler of sessions that it should not go on among the short ones.
//!
//! A job or a report [steps aside](step_aside), to a thread of a low priority. A read that is expected to take some
//! milliseconds has [one poll](take_long_poll) on another thread. A run that turns out long cannot leave its thread, so it
//! [counts its work](note_work), and the thread gives its place to another once that is much.
//! Work is counted and not timed, since on a busy machine any run may be slow.

use std::cell::{Cell, OnceCell};
use std::sync::atomic::{AtomicU8, Ordering::Relaxed};

/// The least work of a long run, and of a very long one. A unit is about half a microsecond, if all is in memory.
const LONG_WORK: usize = 1 << 11;
const VERY_LONG_WORK: usize = 1 << 14;

/// How much work a run has, or is expected to have.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Length {
    Short,
    Long,
    VeryLong,
}

thread_local! {
    /// Set during a poll that has asked for the next to be in the background.
    pub static STEPS_ASIDE: Cell<bool> = const { Cell::new(false) };
    /// What a poll expects of its session's next.
    pub static NEXT_POLL: Cell<Length> = const { Cell::new(Length::Short) };
    /// On a thread of the foreground, what lets another serve the short statements for the rest of this poll.
    pub static GIVE_UP_PLACE: OnceCell<Box<dyn Fn()>> = const { OnceCell::new() };
    /// Since this thread's last run began.
    static WORK: Cell<usize> = const { Cell::new(0) };
}

/// For a session that is about to compute, or block, for long. It also lets a cancel be noticed.
pub async fn step_aside() {
    STEPS_ASIDE.set(true);
    tokio::task::yield_now().await;
}

/// For a session that is about to compute for some milliseconds, and may then go on with short statements.
pub async fn take_long_poll(length: Length) {
    NEXT_POLL.set(length);
    tokio::task::yield_now().await;
}

/// For a session that is about to compute, or block, for long, and must keep its thread.
pub fn give_up_place() {
    GIVE_UP_PLACE.with(|give_up| give_up.get().into_iter().for_each(|give_up| give_up()));
}

/// Adds to the work of the run on this thread.
#[inline]
pub(crate) fn note_work(units: usize) {
    let before = WORK.replace(WORK.get().saturating_add(units));
    if before < LONG_WORK && before + units >= LONG_WORK {
        give_up_place();
    }
}

/// The [`Length`] of each of the last two runs of one plan, by any session.
#[derive(Default)]
pub(crate) struct Lengths([AtomicU8; 2]);

impl Lengths {
    /// The shorter of the two. So one long run among short ones, as for a common key, makes no other wait.
    pub fn expected(&self) -> Length {
        let shorter = self.0[0].load(Relaxed).min(self.0[1].load(Relaxed));
        [Length::Short, Length::Long, Length::VeryLong][usize::from(shorter)]
    }

    /// Does a run, and notes how long it was.
    pub fn measure<T>(&self, run: impl FnOnce() -> T) -> T {
        WORK.set(0);
        let outcome = run();
        let length = u8::from(WORK.get() >= LONG_WORK) + u8::from(WORK.get() >= VERY_LONG_WORK);
        for (known, length) in self.0.iter().zip([self.0[1].load(Relaxed), length]) {
            // Every thread reads the plan, so it is not written without need.
            if known.load(Relaxed) != length {
                known.store(length, Relaxed);
            }
        }
        outcome
    }
}

#[cfg(test)]
mod tests {
    use std::rc::Rc;

    use super::*;

    #[test]
    fn a_run_gives_up_its_place_once_and_only_when_it_has_done_much() {
        let (given_up, lengths) = (Rc::new(Cell::new(0)), Lengths::default());
        let count = given_up.clone();
        GIVE_UP_PLACE.with(|it| _ = it.set(Box::new(move || count.set(count.get() + 1))));
        for (work, expected) in [(LONG_WORK - 1, 0), (LONG_WORK - 1, 0), (3 * LONG_WORK, 1)] {
            lengths.measure(|| (0..work).for_each(|_| note_work(1)));
            assert_eq!(given_up.get(), expected);
        }
    }

    #[test]
    fn a_run_is_expected_to_be_like_the_shorter_of_the_last_two() {
        use Length::*;
        let (lengths, long, longer) = (Lengths::default(), LONG_WORK, VERY_LONG_WORK);
        for (work, expected) in [(longer, Short), (long, Long), (longer, Long), (longer, VeryLong), (1, Short)] {
            lengths.measure(|| note_work(work));
            assert_eq!(lengths.expected(), expected);
        }
    }
}
