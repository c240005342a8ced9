//! Flow control for the bulk lane.
//!
//! Bytes that have been sent cannot be overtaken: not by an urgent chunk on this connection, nor by
//! the commit lane in the queue of a link that both share. So we keep only enough in flight to fill
//! the link. The window grows while receipts come back promptly, and shrinks while they show a queue
//! that does not go away. Chunks travel in pieces, since on a thin link one chunk is a long queue.

use std::collections::VecDeque;
use std::time::Duration;

use tokio::time::Instant;

const BYTES_MIN: u64 = 32 << 10;
const BYTES_MAX: u64 = 64 << 20;
const PIECES_IN_A_WINDOW: u64 = 4;
const PIECES_MAX: usize = 4096;
/// How much the lane may add to a short link's round trip. A long one may have an eighth more.
const QUEUE_TARGET: Duration = Duration::from_millis(4);
/// Receipts that are late for less than this are a hiccup, and not a queue.
const STANDING_AFTER: Duration = Duration::from_millis(10);
/// A delay that outlasts this with the least window is not of our making: the link has grown longer.
const NOT_OURS_AFTER: Duration = Duration::from_millis(500);

pub(super) struct Window {
    size: u64,
    in_flight: VecDeque<(u64, Instant)>,
    in_flight_bytes: u64,
    round_trip_min: Option<Duration>,
    late_since: Option<Instant>,
}

impl Window {
    pub fn new() -> Window {
        let in_flight = VecDeque::new();
        Window { size: BYTES_MIN, in_flight, in_flight_bytes: 0, round_trip_min: None, late_since: None }
    }

    pub fn has_room(&self) -> bool {
        self.in_flight_bytes < self.size && self.in_flight.len() < PIECES_MAX
    }

    pub fn piece_bytes(&self) -> usize {
        (self.size / PIECES_IN_A_WINDOW) as usize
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
        let least = *self.round_trip_min.insert(self.round_trip_min.map_or(round_trip, |least| least.min(round_trip)));
        if round_trip <= least + least / 8 + QUEUE_TARGET {
            self.late_since = None;
            if was_used {
                self.size = (self.size + bytes / 4).min(BYTES_MAX);
            }
            return;
        }
        let late_for = now - *self.late_since.get_or_insert(now);
        if late_for > NOT_OURS_AFTER && self.size == BYTES_MIN {
            self.round_trip_min = Some(round_trip);
        } else if late_for > STANDING_AFTER {
            self.size = self.size.saturating_sub(bytes / 4).max(BYTES_MIN);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const fn ms(milliseconds: u64) -> Duration {
        Duration::from_millis(milliseconds)
    }

    /// Keeps a link busy for a minute, in which its round trip changes once, early on. Returns the
    /// share of the link used, and the worst queue, in the second half.
    fn saturate(bytes_per_second: f64, round_trips: [Duration; 2]) -> (f64, Duration) {
        let (start, half) = (Instant::now(), Duration::from_secs(30));
        let (mut window, mut receipts) = (Window::new(), VecDeque::new());
        let (mut now, mut link_free, mut sent, mut queue) = (start, start, 0, Duration::ZERO);
        while now < start + 2 * half {
            while window.has_room() {
                let bytes = window.piece_bytes().min(300_000) as u64;
                link_free = link_free.max(now) + Duration::from_secs_f64(bytes as f64 / bytes_per_second);
                if now > start + half {
                    (sent, queue) = (sent + bytes, queue.max(link_free - now));
                }
                receipts.push_back(link_free + round_trips[usize::from(now > start + half / 10)]);
                window.on_sent(bytes, now);
            }
            now = receipts.pop_front().unwrap();
            window.on_receipt(now);
        }
        (sent as f64 / bytes_per_second / half.as_secs_f64(), queue)
    }

    #[test]
    fn a_long_fat_link_is_filled_with_little_queue() {
        let (used, queue) = saturate(125e6, [ms(140); 2]);
        assert!(used > 0.9 && queue < ms(70), "{used} {queue:?}");
    }

    #[test]
    fn a_thin_link_is_filled_with_a_few_milliseconds_of_queue() {
        let (used, queue) = saturate(5e6, [ms(1); 2]);
        assert!(used > 0.95 && queue < ms(15), "{used} {queue:?}");
    }

    #[test]
    fn a_link_that_grows_longer_is_filled_again() {
        let (used, _) = saturate(125e6, [ms(3), ms(80)]);
        assert!(used > 0.9, "{used}");
    }
}
