//! Flow control for the bulk lane.
//!
//! Bytes that have been sent cannot be overtaken: not by an urgent chunk on this connection, nor by
//! the commit lane in the queue of a link that both share. So we keep only enough in flight to fill
//! the link. The window grows while receipts come back promptly, and shrinks once they show a queue.

use std::collections::VecDeque;
use std::time::Duration;

use tokio::time::Instant;

const BYTES_MIN: u64 = 128 << 10;
const BYTES_MAX: u64 = 64 << 20;
const CHUNKS_MAX: usize = 4096;
/// How much the lane may add to the link's own round trip.
const QUEUE_TARGET: Duration = Duration::from_millis(20);

pub(super) struct Window {
    size: u64,
    in_flight: VecDeque<(u64, Instant)>,
    in_flight_bytes: u64,
    round_trip_min: Duration,
}

impl Window {
    pub fn new() -> Window {
        Window { size: BYTES_MIN, in_flight: VecDeque::new(), in_flight_bytes: 0, round_trip_min: Duration::MAX }
    }

    pub fn has_room(&self) -> bool {
        self.in_flight_bytes < self.size && self.in_flight.len() < CHUNKS_MAX
    }

    pub fn on_sent(&mut self, bytes: u64, now: Instant) {
        self.in_flight.push_back((bytes, now));
        self.in_flight_bytes += bytes;
    }

    pub fn on_receipt(&mut self, now: Instant) {
        let was_used = 2 * self.in_flight_bytes >= self.size;
        let Some((bytes, sent)) = self.in_flight.pop_front() else { return };
        self.in_flight_bytes -= bytes;
        let round_trip = now - sent;
        self.round_trip_min = self.round_trip_min.min(round_trip);
        if round_trip > self.round_trip_min + QUEUE_TARGET {
            self.size = self.size.saturating_sub(bytes / 2).max(BYTES_MIN);
        } else if was_used {
            self.size = (self.size + bytes / 2).min(BYTES_MAX);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Sends 300 kB chunks for 30 s. Returns the share of the link used, and the worst queue, in the
    /// second half.
    fn saturate(bytes_per_second: f64, round_trip: Duration) -> (f64, Duration) {
        const CHUNK: u64 = 300_000;
        let (start, half) = (Instant::now(), Duration::from_secs(15));
        let (mut window, mut receipts) = (Window::new(), VecDeque::new());
        let (mut now, mut link_free, mut sent, mut queue) = (start, start, 0, Duration::ZERO);
        while now < start + 2 * half {
            while window.has_room() {
                if now > start + half {
                    (sent, queue) = (sent + CHUNK, queue.max(link_free.saturating_duration_since(now)));
                }
                link_free = link_free.max(now) + Duration::from_secs_f64(CHUNK as f64 / bytes_per_second);
                receipts.push_back(link_free + round_trip);
                window.on_sent(CHUNK, now);
            }
            now = receipts.pop_front().unwrap();
            window.on_receipt(now);
        }
        (sent as f64 / bytes_per_second / half.as_secs_f64(), queue)
    }

    #[test]
    fn a_long_fat_link_is_filled_with_little_queue() {
        let (used, queue) = saturate(125e6, Duration::from_millis(140));
        assert!(used > 0.85 && queue < Duration::from_millis(150), "{used} {queue:?}");
    }

    #[test]
    fn a_thin_link_queues_one_chunk_at_most() {
        let (used, queue) = saturate(5e6, Duration::from_millis(1));
        assert!(used > 0.95 && queue <= Duration::from_millis(60), "{used} {queue:?}");
    }
}
