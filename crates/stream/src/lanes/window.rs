//! Flow control for the bulk lane.
//!
//! Bytes that have been sent cannot be overtaken: not by an urgent chunk on this connection, nor by
//! the commit lane in the queue of a link that both share. So we keep only enough in flight to fill
//! the link. The window grows while receipts come back promptly, and shrinks while they show a queue
//! that does not go away. A receipt is late only beyond the link's [own delay](super::own_delay).
//! Whatever the receipts say, the window also shrinks while its pieces [overtake commits](super::overtaken).
//!
//! The exception is the rest of a transaction that has committed. No later commit can show before it, so it may as well
//! go ahead of them: it goes beyond the window, for as long as the queue stays far from a link's time limits.

use std::collections::VecDeque;
use std::time::Duration;

use tokio::time::Instant;

use super::own_delay::{Finding, OwnDelay, Probe};

const BYTES_MIN: u64 = 32 << 10;
const BYTES_MAX: u64 = 64 << 20;
const PIECES_IN_A_WINDOW: u64 = 4;
const PIECES_MAX: usize = 4096;
/// How much the lane may add to a short link's round trip. A long one may have an eighth more.
const QUEUE_TARGET: Duration = Duration::from_millis(4);
/// Receipts that are late for less than this are a hiccup, and not a queue.
const STANDING_AFTER: Duration = Duration::from_millis(10);

/// A piece may overtake a commit by the link's round trip and this, as when a packet is sent again.
const OVERTAKING_MAX: Duration = Duration::from_millis(10);

/// After a pause this long, the link may be thinner, or fuller of commits, than it was. The window then trusts it only
/// for this many bytes a second, and doubles in each round trip until it is as large as before.
const PAUSE_MIN: Duration = Duration::from_secs(1);
const TRUSTED_BYTES_PER_SECOND: f64 = 8e6;
/// What goes beyond the window as soon as the lane is urgent: what it carries in this time, up to these bytes.
const URGENT_TIME: Duration = Duration::from_millis(100);
const URGENT_BYTES_AT_ONCE_MAX: u64 = 1 << 20;
/// That then doubles in each round trip, until receipts are this late.
const URGENT_QUEUE_TARGET: Duration = Duration::from_millis(200);

#[derive(Default)]
pub(super) struct Window {
    size: u64,
    /// What may be in flight beyond it, while the lane is urgent.
    urgent_bytes: Option<u64>,
    /// It doubles up to this, until the link shows a queue.
    former_size: u64,
    /// The most that it has been since the last probe.
    peak_size: u64,
    /// When it came, and its round trip.
    last_receipt: Option<(Instant, Duration)>,
    in_flight: VecDeque<Piece>,
    in_flight_bytes: u64,
    round_trip_min: Option<Duration>,
    late_since: Option<Instant>,
    own_delay: OwnDelay,
    probe: Option<Probe>,
}

struct Piece {
    bytes: u64,
    sent: Instant,
    /// In flight once it was sent.
    among_bytes: u64,
    is_urgent: bool,
}

impl Window {
    pub fn new() -> Window {
        Window { size: BYTES_MIN, former_size: BYTES_MAX, ..Window::default() }
    }

    /// Comes before each piece.
    pub fn end_pause(&mut self, now: Instant) {
        if let Some((at, _)) = self.last_receipt
            && self.in_flight.is_empty()
            && now - at >= PAUSE_MIN
        {
            let trusted = (self.prompt().as_secs_f64() * TRUSTED_BYTES_PER_SECOND) as u64;
            (self.former_size, self.size) = (self.former_size.max(self.size), self.size.min(trusted).max(BYTES_MIN));
            (self.peak_size, self.probe) = (self.size, None);
        }
    }

    pub fn set_urgent(&mut self, is_urgent: bool) {
        let carried = |(_, round_trip)| (self.size as f64 * URGENT_TIME.div_duration_f64(round_trip)) as u64;
        let allowed = || self.last_receipt.map_or(0, carried).min(URGENT_BYTES_AT_ONCE_MAX);
        self.urgent_bytes = is_urgent.then(|| self.urgent_bytes.unwrap_or_else(allowed));
        self.probe.take_if(|_| is_urgent);
    }

    fn allowed_bytes(&self) -> u64 {
        match &self.probe {
            Some(probe) => probe.allowed_bytes.min(self.size),
            None => (self.size + self.urgent_bytes.unwrap_or(0)).min(BYTES_MAX),
        }
    }

    pub fn has_room(&self) -> bool {
        self.in_flight_bytes < self.allowed_bytes() && self.in_flight.len() < PIECES_MAX
    }

    pub fn piece_bytes(&self) -> usize {
        (self.allowed_bytes() / PIECES_IN_A_WINDOW) as usize
    }

    pub fn on_sent(&mut self, bytes: u64, now: Instant) {
        assert!(self.has_room(), "a piece is sent only into an open window");
        self.in_flight_bytes += bytes;
        let (among_bytes, is_urgent) = (self.in_flight_bytes, self.urgent_bytes.is_some());
        self.in_flight.push_back(Piece { bytes, sent: now, among_bytes, is_urgent });
    }

    /// Comes before a receipt which shows that the follower lacks a commit that was released by `since`.
    pub fn give_way_to_commit(&mut self, since: Instant) {
        let overtaken_from = since + self.prompt() + OVERTAKING_MAX;
        if let Some(piece) = self.in_flight.front().filter(|piece| !piece.is_urgent && piece.sent > overtaken_from) {
            self.size = self.size.min(self.in_flight_bytes).saturating_sub(piece.bytes / 4 * 3).max(BYTES_MIN);
            (self.former_size, self.peak_size, self.probe) = (0, self.size, None);
        }
    }

    pub fn on_receipt(&mut self, now: Instant) {
        let used = self.in_flight_bytes;
        let Some(piece) = self.in_flight.pop_front() else { return };
        self.in_flight_bytes -= piece.bytes;
        let round_trip = now - piece.sent;
        self.last_receipt = Some((now, round_trip));
        self.round_trip_min = Some(self.round_trip_min.map_or(round_trip, |least| least.min(round_trip)));
        let (prompt, is_in_use) = (self.prompt(), 2 * used >= self.allowed_bytes());
        if let Some(urgent_bytes) = &mut self.urgent_bytes {
            if round_trip > prompt + URGENT_QUEUE_TARGET {
                *urgent_bytes = urgent_bytes.saturating_sub(piece.bytes / 2);
            } else if is_in_use {
                *urgent_bytes += piece.bytes;
            }
        }
        if let Some(probe) = &mut self.probe {
            if probe.on_receipt(piece.bytes, piece.sent, now) {
                // What it has given up for a delay that was not of its making, it takes back.
                match self.own_delay.note(probe, now) {
                    Finding::LongerDelay => self.former_size = self.peak_size,
                    Finding::NothingNew => self.peak_size = self.size,
                }
                (self.probe, self.late_since) = (None, None);
                return;
            }
            // The probe has shrunk what is in flight already, which is enough for a short queue.
            if round_trip <= 2 * prompt {
                return;
            }
        }

        if round_trip <= prompt {
            self.late_since = None;
            if 2 * used >= self.size {
                let growth = if self.size < self.former_size { piece.bytes } else { piece.bytes / 4 };
                self.size = (self.size + growth).min(BYTES_MAX);
                self.peak_size = self.peak_size.max(self.size);
            }
        } else if !piece.is_urgent {
            self.on_late_receipt(&piece, used, now);
        }
    }

    /// `used` was in flight until the receipt came.
    fn on_late_receipt(&mut self, &Piece { bytes, sent, among_bytes, .. }: &Piece, used: u64, now: Instant) {
        let (round_trip, late_since) = (now - sent, *self.late_since.get_or_insert(now));
        if now - late_since <= STANDING_AFTER {
            return;
        }
        // A long queue calls for more, and for giving up whatever of the window is unused. But what was sent before the
        // first late receipt may only have met a stall.
        let size = match sent >= late_since && round_trip > 2 * self.prompt() {
            true => self.size.min(used.max(among_bytes)).saturating_sub(bytes / 4 * 3),
            false => self.size.saturating_sub(bytes / 4),
        };
        (self.size, self.former_size) = (size.max(BYTES_MIN), 0);
        let is_due = self.own_delay.is_due(round_trip, now) || self.size < self.peak_size / 2;
        if is_due && used >= self.size && self.urgent_bytes.is_none() && self.probe.is_none() {
            self.probe = Some(Probe::new(self.size, round_trip, self.prompt(), now));
        }
    }

    /// The longest round trip that shows no queue worth avoiding.
    fn prompt(&self) -> Duration {
        let least = self.round_trip_min.unwrap_or_default();
        (least + least / 8).max(self.own_delay.usual() + least / 32) + QUEUE_TARGET
    }
}

#[cfg(test)]
mod tests;
