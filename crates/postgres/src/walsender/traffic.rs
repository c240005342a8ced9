//! Tells a busy sender from a quiet one, by what it has sent lately.

use std::time::Duration;

use tokio::time::Instant;

/// A sender is busy once it has sent this much within a window: 40 MB a second.
const BUSY_BYTES: usize = 4 << 20;
const WINDOW: Duration = Duration::from_millis(100);
/// It stays so for this long, so that a translator that waits for a moment does not make it quiet.
const BUSY_TIME: Duration = Duration::from_secs(1);

pub(super) struct Traffic {
    window_start: Instant,
    window_bytes: usize,
    busy_until: Option<Instant>,
}

impl Traffic {
    pub fn since(now: Instant) -> Traffic {
        Traffic { window_start: now, window_bytes: 0, busy_until: None }
    }

    /// As of the last [note](Traffic::note).
    pub fn is_busy(&self) -> bool {
        self.busy_until.is_some()
    }

    /// So many more bytes have been read by now.
    pub fn note(&mut self, bytes: usize, now: Instant) {
        if now > self.window_start + WINDOW {
            (self.window_start, self.window_bytes) = (now, 0);
        }
        self.window_bytes += bytes;
        self.busy_until.take_if(|until| *until <= now);
        if self.window_bytes >= BUSY_BYTES {
            self.busy_until = Some(now + BUSY_TIME);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_sender_is_busy_from_a_burst_until_it_has_been_quiet_for_a_while() {
        let (start, step) = (Instant::now(), WINDOW / 4);
        let mut traffic = Traffic::since(start);
        let mut is_busy_after = |bytes, steps| {
            traffic.note(bytes, start + step * steps);
            traffic.is_busy()
        };
        assert!((0..100).all(|steps| !is_busy_after(BUSY_BYTES / 8, steps)));
        assert!(is_busy_after(BUSY_BYTES, 110) && is_busy_after(0, 140));
        assert!(!is_busy_after(0, 160));
    }
}
