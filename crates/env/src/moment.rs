//! A point in time whose age is never understated.

use std::time::Duration;

use freshet_types::Timestamp;
use tokio::time::Instant;

/// A reading of both of this machine's clocks. The monotonic clock stops while the machine is
/// suspended, and the wall clock may be set back, so an age is taken from whichever says more.
#[derive(Clone, Copy, Debug)]
pub struct Moment {
    pub instant: Instant,
    pub by_clock: Timestamp,
}

impl Moment {
    /// How long after `earlier` this moment is. Only the monotonic clock says which came first.
    pub fn since(self, earlier: Moment) -> Duration {
        if self.instant <= earlier.instant {
            return Duration::ZERO;
        }
        let by_clock = Duration::from_secs_f64(self.by_clock.seconds_since(earlier.by_clock));
        (self.instant - earlier.instant).max(by_clock)
    }
}
