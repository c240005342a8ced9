//! Spares the sender a packet for every row, when it shares our machine.
//!
//! It calls `send` for each message. Over loopback that call also does the receiving side's work and wakes us,
//! and the sender is the one process that every change must pass. But while our window is shut, `send` only adds
//! to a buffer, which later crosses in large pieces, on our time. So the window is small, and when messages come
//! thick and singly we let it fill.
//!
//! Over a real link so small a window would be the limit, and there it is left alone.

use std::time::Duration;

use tokio::time::Instant;

pub(super) const WINDOW_BYTES: u32 = 32 << 10;
const PAUSE: Duration = Duration::from_millis(2);
/// A shorter read means that the sender had nothing held back.
const SHORT_READ_BYTES: usize = WINDOW_BYTES as usize / 2;
/// Within the length of a pause. A lone small transaction takes fewer, and so is not kept waiting.
const SHORT_READS_MAX: u32 = 12;

pub(super) struct Pace {
    since: Instant,
    short_reads: u32,
}

impl Pace {
    pub fn new(now: Instant) -> Pace {
        Pace { since: now, short_reads: 0 }
    }

    /// Returns when to read again, if not at once.
    pub fn after_read(&mut self, bytes: usize, now: Instant) -> Option<Instant> {
        if now - self.since >= PAUSE {
            *self = Pace::new(now);
        }
        self.short_reads += u32::from(bytes < SHORT_READ_BYTES);
        (self.short_reads >= SHORT_READS_MAX).then_some(now + PAUSE)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn pauses(reads: u32, bytes: usize, gap: Duration) -> usize {
        let mut now = Instant::now();
        let mut pace = Pace::new(now);
        let mut read = || {
            let resume = pace.after_read(bytes, now);
            now = resume.unwrap_or(now + gap);
            resume.is_some()
        };
        (0..reads).filter(|_| read()).count()
    }

    #[test]
    fn only_a_hail_of_short_reads_brings_a_pause() {
        let (thick, sparse) = (Duration::from_micros(10), Duration::from_millis(1));
        assert_eq!(pauses(10 * SHORT_READS_MAX, 400, thick), 10);
        assert_eq!(pauses(1000, 400, sparse), 0);
        assert_eq!(pauses(1000, WINDOW_BYTES as usize, thick), 0);
    }
}
