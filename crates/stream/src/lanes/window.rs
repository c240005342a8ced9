//! Flow control for the bulk lane.
//!
//! Bytes that have been sent cannot be overtaken: not by an urgent chunk on this connection, nor by
//! the commit lane in the queue of a link that both share. So we keep only enough in flight to fill
//! the link. The window grows while receipts come back promptly, and shrinks while they show a queue
//! that does not go away.
//!
//! The exception is the rest of a transaction that has committed. No later commit can show before it, so it may as well
//! go ahead of them: a little of it is sent whatever the window says.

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
const NOT_OURS_AFTER: Duration = Duration::from_secs(1);

/// After a pause this long, the link may be thinner, or fuller of commits, than it was. The window then trusts it only
/// for this many bytes a second, and doubles in each round trip until it is as large as before.
const PAUSE_MIN: Duration = Duration::from_secs(1);
const TRUSTED_BYTES_PER_SECOND: f64 = 8e6;
/// The most that goes beyond the window in one urgent stretch: what the lane carries in this time, up to these bytes.
const URGENT_TIME: Duration = Duration::from_millis(100);
const URGENT_BYTES_MAX: u64 = 1 << 20;

pub(super) struct Window {
    size: u64,
    /// What may still go beyond it, while the lane is urgent.
    urgent_bytes: Option<u64>,
    /// What it was before a pause, until the link shows a queue.
    former_size: u64,
    /// When it came, and its round trip.
    last_receipt: Option<(Instant, Duration)>,
    in_flight: VecDeque<Piece>,
    in_flight_bytes: u64,
    round_trip_min: Option<Duration>,
    late_since: Option<Instant>,
    /// When the window was last more than the least, or a receipt prompt.
    open_at: Option<Instant>,
}

struct Piece {
    bytes: u64,
    sent: Instant,
    /// In flight once it was sent.
    among_bytes: u64,
}

impl Window {
    pub fn new() -> Window {
        let (urgent_bytes, last_receipt, in_flight, round_trip_min, late_since, open_at) = Default::default();
        Window {
            size: BYTES_MIN,
            urgent_bytes,
            former_size: 0,
            last_receipt,
            in_flight,
            in_flight_bytes: 0,
            round_trip_min,
            late_since,
            open_at,
        }
    }

    /// Comes before each piece.
    pub fn end_pause(&mut self, now: Instant) {
        if let (Some((at, _)), Some(least)) = (self.last_receipt, self.round_trip_min)
            && self.in_flight.is_empty()
            && now - at >= PAUSE_MIN
        {
            let trusted = (prompt(least).as_secs_f64() * TRUSTED_BYTES_PER_SECOND) as u64;
            (self.former_size, self.size) = (self.former_size.max(self.size), self.size.min(trusted).max(BYTES_MIN));
        }
    }

    pub fn set_urgent(&mut self, is_urgent: bool) {
        let carried = |(_, round_trip)| (self.size as f64 * URGENT_TIME.div_duration_f64(round_trip)) as u64;
        let allowed = || self.last_receipt.map_or(0, carried).min(URGENT_BYTES_MAX);
        self.urgent_bytes = is_urgent.then(|| self.urgent_bytes.unwrap_or_else(allowed));
    }

    pub fn has_room(&self) -> bool {
        (self.in_flight_bytes < self.size || self.urgent_bytes > Some(0)) && self.in_flight.len() < PIECES_MAX
    }

    pub fn piece_bytes(&self) -> usize {
        (self.size / PIECES_IN_A_WINDOW) as usize
    }

    pub fn on_sent(&mut self, bytes: u64, now: Instant) {
        assert!(self.has_room(), "a piece is sent only into an open window");
        self.urgent_bytes = self.urgent_bytes.map(|left| left.saturating_sub(bytes));
        self.in_flight_bytes += bytes;
        self.in_flight.push_back(Piece { bytes, sent: now, among_bytes: self.in_flight_bytes });
    }

    pub fn on_receipt(&mut self, now: Instant) {
        let used = self.in_flight_bytes;
        let Some(Piece { bytes, sent, among_bytes }) = self.in_flight.pop_front() else { return };
        self.in_flight_bytes -= bytes;
        let round_trip = now - sent;
        self.last_receipt = Some((now, round_trip));
        let least = *self.round_trip_min.insert(self.round_trip_min.map_or(round_trip, |least| least.min(round_trip)));
        if round_trip <= prompt(least) {
            (self.late_since, self.open_at) = (None, Some(now));
            if 2 * used >= self.size {
                let growth = if self.size < self.former_size { bytes } else { bytes / 4 };
                self.size = (self.size + growth).min(BYTES_MAX);
            }
            return;
        }

        let late_since = *self.late_since.get_or_insert(now);
        if self.size > BYTES_MIN {
            self.open_at = Some(now);
        } else if self.open_at.is_some_and(|at| sent > at + NOT_OURS_AFTER) {
            self.round_trip_min = Some(round_trip);
        }
        if now - late_since <= STANDING_AFTER {
            return;
        }
        // A long queue calls for more, and for giving up whatever of the window is unused. But what was sent before the
        // first late receipt may only have met a stall.
        let size = match sent >= late_since && round_trip > 2 * prompt(least) {
            true => self.size.min(used.max(among_bytes)).saturating_sub(bytes / 4 * 3),
            false => self.size.saturating_sub(bytes / 4),
        };
        (self.size, self.former_size) = (size.max(BYTES_MIN), 0);
    }
}

/// The longest round trip that shows no queue worth avoiding.
fn prompt(least: Duration) -> Duration {
    least + least / 8 + QUEUE_TARGET
}

#[cfg(test)]
mod tests {
    use super::*;

    const fn ms(milliseconds: u64) -> Duration {
        Duration::from_millis(milliseconds)
    }

    /// Bytes a second, and the round trip.
    type Path = (f64, Duration);

    /// Keeps a link busy for a minute, as `path` has it at each moment. A round trip that the window has seen already is
    /// a queue. Returns the share of the link used, and the worst queue, from `settled` on.
    fn saturate(mut window: Window, path: impl Fn(Duration) -> Path, settled: Duration) -> (f64, Duration) {
        let (start, length) = (Instant::now(), Duration::from_secs(60));
        let mut receipts = VecDeque::new();
        let mut link_free = start + window.round_trip_min.unwrap_or_default();
        let (mut now, mut busy, mut queue) = (start, Duration::ZERO, Duration::ZERO);
        while now < start + length {
            let (bytes_per_second, round_trip) = path(now - start);
            while window.has_room() {
                let bytes = window.piece_bytes().min(300_000) as u64;
                let sending = Duration::from_secs_f64(bytes as f64 / bytes_per_second);
                link_free = link_free.max(now) + sending;
                if now > start + settled {
                    (busy, queue) = (busy + sending, queue.max(link_free - now));
                }
                receipts.push_back(link_free + round_trip);
                window.on_sent(bytes, now);
            }
            now = now.max(receipts.pop_front().unwrap());
            window.on_receipt(now);
        }
        (busy.div_duration_f64(length - settled), queue)
    }

    fn changing(before: Path, after: Path) -> impl Fn(Duration) -> Path {
        move |at| if at < ms(3000) { before } else { after }
    }

    #[test]
    fn a_long_fat_link_is_filled_with_little_queue() {
        let (used, queue) = saturate(Window::new(), |_| (125e6, ms(140)), ms(30_000));
        assert!(used > 0.9 && queue < ms(70), "{used} {queue:?}");
    }

    #[test]
    fn a_thin_link_is_filled_with_a_few_milliseconds_of_queue() {
        let (used, queue) = saturate(Window::new(), |_| (5e6, ms(1)), ms(30_000));
        assert!(used > 0.95 && queue < ms(15), "{used} {queue:?}");
    }

    #[test]
    fn a_link_that_grows_longer_is_filled_again() {
        let (used, _) = saturate(Window::new(), changing((125e6, ms(3)), (125e6, ms(80))), ms(30_000));
        assert!(used > 0.9, "{used}");
    }

    #[test]
    fn a_link_that_grows_thinner_is_not_taken_for_longer() {
        let (used, queue) = saturate(Window::new(), changing((500e6, ms(1)), (5e6, ms(1))), ms(4500));
        assert!(used > 0.95 && queue < ms(20), "{used} {queue:?}");
    }

    /// It had grown to `size` on this round trip, and has been idle since.
    fn paused(size: u64, round_trip: Duration) -> Window {
        let (round_trip_min, last_receipt) = (Some(round_trip), Some((Instant::now(), round_trip)));
        let mut window = Window { size, round_trip_min, last_receipt, ..Window::new() };
        window.end_pause(Instant::now() + PAUSE_MIN);
        window
    }

    #[test]
    fn after_a_pause_a_link_that_has_grown_thinner_is_not_flooded_and_a_long_one_is_soon_full() {
        let (used, queue) = saturate(paused(4_000_000, ms(1)), |_| (5e6, ms(1)), Duration::ZERO);
        assert!(used > 0.95 && queue < ms(15), "{used} {queue:?}");
        let (used, _) = saturate(paused(17_000_000, ms(140)), |_| (125e6, ms(140)), ms(1000));
        assert!(used > 0.9, "{used}");
    }

    #[test]
    fn what_is_urgent_goes_beyond_the_window_once() {
        let mut window = paused(BYTES_MIN, ms(10));
        let mut fill = |is_urgent| {
            window.set_urgent(is_urgent);
            std::iter::from_fn(|| window.has_room().then(|| window.on_sent(BYTES_MIN, Instant::now()))).count()
        };
        assert_eq!([fill(false), fill(true), fill(true), fill(false)], [1, 10, 0, 0]);
    }

    #[test]
    fn a_queue_that_was_once_taken_for_the_link_is_not_kept() {
        let misled = Window { size: 1_600_000, round_trip_min: Some(ms(300)), ..Window::new() };
        let (used, queue) = saturate(misled, |_| (5e6, ms(1)), ms(20_000));
        assert!(used > 0.95 && queue < ms(30), "{used} {queue:?}");
    }
}
