//! Notices a second cursor that does not gain on the first.
//!
//! Commits come first, so the second cursor has only the time that they leave. But it reads every record
//! again, and a decoder that is more than half busy then never ends that: jobs get no bookmarks, and
//! commits lag for lack of the time that it takes. It is cheaper to let it finish at once.
//!
//! ```text
//!  backlog ──→ ·········· gap ·········· live ──→ as much again: is the gap a quarter less?
//! ```

use freshet_types::Lsn;

/// Commits wait for no gap beyond this many times [`Sizes::recent_wal_bytes`](crate::Sizes::recent_wal_bytes).
const GAP_FACTOR_MAX: u64 = 8;

#[derive(Default)]
pub(super) enum Pursuit {
    #[default]
    NotBegun,
    /// The gap was this wide when the live cursor stood here.
    Measuring { live: Lsn, gap_bytes: u64 },
    /// The live cursor waits until the two are one.
    Finishing,
}

impl Pursuit {
    /// Takes the places of the two cursors, and returns whether the live one must wait.
    pub fn must_finish(&mut self, backlog: Lsn, live: Lsn, recent_wal_bytes: u64) -> bool {
        let gap_bytes = live.0.saturating_sub(backlog.0);
        *self = match *self {
            Pursuit::Finishing => return true,
            Pursuit::Measuring { live: from, gap_bytes: was } if live < from + was.max(recent_wal_bytes) => {
                return false;
            }
            Pursuit::Measuring { gap_bytes: was, .. }
                if gap_bytes > was / 4 * 3 && gap_bytes <= GAP_FACTOR_MAX * recent_wal_bytes =>
            {
                Pursuit::Finishing
            }
            _ => Pursuit::Measuring { live, gap_bytes },
        };
        matches!(self, Pursuit::Finishing)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Where the live cursor first waits, if the other reads so many tenths of a byte for each of its own.
    fn first_wait(gap_bytes: u64, tenths: u64) -> Option<u64> {
        let mut pursuit = Pursuit::default();
        let places = (0..100_000).map(|read| (read * tenths / 10, gap_bytes + read));
        let mut behind = places.take_while(|(backlog, live)| backlog < live);
        behind.find(|&(backlog, live)| pursuit.must_finish(Lsn(backlog), Lsn(live), 32)).map(|(_, live)| live)
    }

    #[test]
    fn commits_wait_only_for_a_short_gap_that_does_not_close() {
        assert_eq!([0, 10, 11, 20].map(|tenths| first_wait(100, tenths)), [Some(200), Some(200), Some(200), None]);
        assert_eq!([0, 10, 20].map(|tenths| first_wait(20_000, tenths)), [None; 3]);
    }
}
