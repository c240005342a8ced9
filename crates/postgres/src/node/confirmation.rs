//! How far the slot may be confirmed. It does no I/O.
//!
//! What the slot has let go of is only in the stream. So a position waits until a second node has
//! synced the stream that far, and a decoder that loses its disk can [go on](super::from_replicas)
//! from there. No answer depends on this, and the source must not pay for a dead or slow follower:
//! the wait ends at the first of four bounds.

use std::collections::VecDeque;
use std::time::Duration;

use freshet_stream::SecondCopy;
use freshet_types::Lsn;
use tokio::time::Instant;

/// Nothing waits once no follower has answered for this long.
const SILENCE_MAX: Duration = Duration::from_secs(5);
/// The longest wait for followers that answer, and lag.
const WAIT_MAX: Duration = Duration::from_secs(30);
/// Waiting keeps at most one part in this many of the WAL that the slot may hold.
const WAL_SHARE: u64 = 4;
/// And it leaves one part in this many free, since an open job may hold most of the rest.
const FREE_SHARE: u64 = 8;
/// Positions that are released within this time wait as one.
const GRAIN: Duration = Duration::from_millis(20);

pub(super) struct Confirmation {
    /// Where the stream stood before the session. That may be in another history's WAL.
    inherited: Lsn,
    cap_bytes: u64,
    waiting: VecDeque<Waiting>,
    confirmable: Lsn,
}

struct Waiting {
    stream_end: Lsn,
    /// The source's WAL is needed only from here, by a node that has the stream through `stream_end`.
    needed_from: Lsn,
    since: Instant,
}

impl Confirmation {
    /// For one session. `wal_bytes_max` is the most that the slot may hold.
    pub fn new(inherited: Lsn, wal_bytes_max: u64) -> Confirmation {
        Confirmation { inherited, cap_bytes: wal_bytes_max, waiting: VecDeque::new(), confirmable: Lsn::ZERO }
    }

    /// Takes a new figure for the most that the slot may hold.
    pub fn set_cap(&mut self, wal_bytes_max: u64) {
        self.cap_bytes = wal_bytes_max;
    }

    /// Notes a frame that has been released, and has `passed` so much of the WAL. Returns how far the slot may go. Zero holds it where it is.
    pub fn advance(&mut self, stream_end: Lsn, needed_from: Lsn, passed: Lsn, copy: SecondCopy, now: Instant) -> Lsn {
        if needed_from != self.inherited {
            let since = self.waiting.pop_back_if(|last| now - last.since < GRAIN).map_or(now, |last| last.since);
            self.waiting.push_back(Waiting { stream_end, needed_from, since });
        }
        let is_alone = copy.heard_at.is_none_or(|at| now - at > SILENCE_MAX);
        while let Some(first) = self.waiting.front() {
            let held_bytes = needed_from.0.saturating_sub(first.needed_from.0);
            let free_bytes =
                self.cap_bytes.saturating_sub(passed.0.saturating_sub(self.confirmable.max(self.inherited).0));
            let holds_too_much = held_bytes > self.cap_bytes / WAL_SHARE || free_bytes < self.cap_bytes / FREE_SHARE;
            let is_in_vain = is_alone || now - first.since > WAIT_MAX || holds_too_much;
            if first.stream_end > copy.through && !is_in_vain {
                break;
            }
            self.confirmable = first.needed_from;
            self.waiting.pop_front();
        }
        self.confirmable
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_slot_waits_for_a_second_copy_but_not_for_silent_or_slow_followers() {
        let (mut confirmation, start) = (Confirmation::new(Lsn(50), 4000), Instant::now());
        // Each frame ends at the number of its second.
        let mut step = |second: u64, needed_from, synced, heard_second| {
            let at = |second| start + Duration::from_secs(second);
            let copy = SecondCopy { through: Lsn(synced), heard_at: Some(at(heard_second)) };
            confirmation.advance(Lsn(second), Lsn(needed_from), Lsn(needed_from), copy, at(second)).0
        };
        assert_eq!(step(1, 50, 1, 1), 0, "an earlier session's position is never confirmed");
        assert_eq!(step(2, 100, 1, 2), 0);
        assert_eq!(step(3, 200, 2, 3), 100);
        assert_eq!(step(8, 300, 2, 3), 100);
        assert_eq!(step(9, 400, 2, 3), 400, "none has answered");
        assert_eq!(step(10, 500, 2, 10), 400);
        assert_eq!(step(41, 600, 2, 41), 500, "it has waited too long");
        assert_eq!(step(42, 1400, 2, 42), 500);
        assert_eq!(step(43, 1700, 2, 43), 600, "it would hold too much");
    }

    #[test]
    fn it_does_not_wait_with_a_slot_that_a_job_has_brought_near_its_cap() {
        let (mut confirmation, now) = (Confirmation::new(Lsn(50), 4000), Instant::now());
        let copy = SecondCopy { through: Lsn::ZERO, heard_at: Some(now) };
        assert_eq!(confirmation.advance(Lsn(1), Lsn(2000), Lsn(3100), copy, now), Lsn::ZERO);
        assert_eq!(confirmation.advance(Lsn(2), Lsn(2000), Lsn(3600), copy, now), Lsn(2000));
    }
}
