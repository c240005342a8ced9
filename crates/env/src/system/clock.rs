//! The wall clock, and a thread that notices when the whole process stands still: it only sleeps, so if it wakes late,
//! the process or its machine was paused, swapped out or given no processor.

use std::ops::Range;
use std::sync::LazyLock;
use std::thread;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use freshet_types::{Intervals, Timestamp};
use parking_lot::Mutex;

use crate::Clock;

const SLEEP: Duration = Duration::from_millis(20);
/// Waking less late than this is ordinary scheduling.
const STALL_MIN: Duration = Duration::from_millis(20);

/// Its thread starts with the first question, so a process that asks none has none.
static STALLS: LazyLock<Mutex<Stalls>> = LazyLock::new(|| {
    let watching = thread::Builder::new().name("stall-watch".into()).spawn(|| {
        loop {
            thread::sleep(SLEEP);
            let mut stalls = STALLS.lock();
            stalls.note_lateness();
            stalls.due = Some(WallClock.now() + SLEEP);
        }
    });
    drop(watching);
    Mutex::default()
});

#[derive(Default)]
struct Stalls {
    /// When the thread should wake next.
    due: Option<Timestamp>,
    past: Intervals,
}

impl Stalls {
    fn note_lateness(&mut self) {
        let now = WallClock.now();
        self.due.into_iter().filter(|&due| now > due + STALL_MIN).for_each(|due| self.past.note(due..now));
    }
}

pub struct WallClock;

impl Clock for WallClock {
    fn now(&self) -> Timestamp {
        Timestamp(SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_micros() as u64)
    }

    fn stalled(&self, period: Range<Timestamp>) -> Duration {
        let mut stalls = STALLS.lock();
        // After a stall, the asker may well run before the thread does.
        stalls.note_lateness();
        stalls.past.total_within(period)
    }
}
