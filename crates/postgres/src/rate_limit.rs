//! Bounds how often the source is asked something, without delaying a question that comes alone.
//!
//! A fixed pause after each question would hold up the next, though the source has been idle until
//! then. This is a token bucket, kept as the time at which the bucket will be full again.

use std::time::Duration;

use tokio::time::{Instant, sleep_until};

pub(crate) struct RateLimit {
    gap: Duration,
    burst: u32,
    full_at: Instant,
}

impl RateLimit {
    /// Allows one turn in each `gap`, and saves up at most `burst` that were not taken.
    pub fn new(gap: Duration, burst: u32) -> RateLimit {
        RateLimit { gap, burst, full_at: Instant::now() }
    }

    /// Counts a turn that `began` then, and returns once the next may begin.
    pub async fn pause_after(&mut self, began: Instant) {
        self.full_at = self.full_at.max(began) + self.gap;
        let saved = self.gap * self.burst;
        // A timer that is already due may still take a millisecond.
        if self.full_at > Instant::now() + saved {
            sleep_until(self.full_at - saved).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_burst_is_not_delayed_and_a_long_rest_saves_up_no_more() {
        let (gap, mut paused) = (Duration::from_millis(20), Vec::new());
        let mut limit = RateLimit::new(gap, 2);
        for rest in [0, 0, 0, 0, 60, 0, 0, 0] {
            tokio::time::sleep(Duration::from_secs(rest)).await;
            let began = Instant::now();
            limit.pause_after(began).await;
            paused.push(began.elapsed().as_millis());
        }
        assert_eq!(paused, [0, 0, 20, 20, 0, 0, 20, 20]);
    }
}
