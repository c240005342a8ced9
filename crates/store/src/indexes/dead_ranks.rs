//! The stretches of a run in which probes have found every entry dead, so that later ones leap over them.
//!
//! A purge, or a queue's workers, leave all their dead entries at one end of a range, where each
//! probe for the next rows begins. [Marks](super::replaced) make each of those cheap, and this makes
//! all of them free. PostgreSQL does the like by passing over a page whose entries are all `LP_DEAD`.

use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use freshet_types::Lsn;
use parking_lot::RwLock;

/// A shorter stretch is not worth a lock, unless it adds to one that is known.
const RANKS_MIN: u64 = 32;
/// The shortest makes way for a longer one.
const STRETCHES_MAX: usize = 64;

/// One run's stretches.
#[derive(Default)]
pub struct DeadRanks {
    has_any: AtomicBool,
    /// In order. None touches another.
    stretches: RwLock<Vec<Stretch>>,
}

struct Stretch {
    ranks: Range<u64>,
    /// No snapshot at or after this commit shows any of their versions.
    since: Lsn,
}

impl DeadRanks {
    /// Notes that no snapshot at or after `since` shows a version that these entries name.
    pub fn add(&self, mut ranks: Range<u64>, mut since: Lsn) {
        let is_short = ranks.end - ranks.start < RANKS_MIN;
        let touches = |ranks: &Range<u64>, it: &Stretch| it.ranks.start <= ranks.end && ranks.start <= it.ranks.end;
        let adds = || self.has_any.load(Relaxed) && self.stretches.read().iter().any(|it| touches(&ranks, it));
        if ranks.is_empty() || is_short && !adds() {
            return;
        }
        let (mut stretches, new) = (self.stretches.write(), ranks.clone());
        for joined in stretches.extract_if(.., |it| touches(&new, it)) {
            ranks = ranks.start.min(joined.ranks.start)..ranks.end.max(joined.ranks.end);
            since = since.max(joined.since);
        }
        let place = stretches.partition_point(|it| it.ranks.start < ranks.start);
        stretches.insert(place, Stretch { ranks, since });
        if stretches.len() > STRETCHES_MAX {
            let length = |place: &usize| stretches[*place].ranks.end - stretches[*place].ranks.start;
            let shortest = (0..stretches.len()).min_by_key(length).expect("there are many");
            stretches.remove(shortest);
        }
        self.has_any.store(true, Relaxed);
    }

    /// `ranks` without whatever is dead at either end, for a snapshot at `lsn`.
    #[inline]
    pub fn trim(&self, mut ranks: Range<u64>, lsn: Lsn) -> Range<u64> {
        if !self.has_any.load(Relaxed) || ranks.is_empty() {
            return ranks;
        }
        let stretches = self.stretches.read();
        let around = |rank: u64| {
            let stretch = stretches.get(stretches.partition_point(|it| it.ranks.end <= rank))?;
            (stretch.ranks.contains(&rank) && stretch.since <= lsn).then_some(&stretch.ranks)
        };
        ranks.start = around(ranks.start).map_or(ranks.start, |dead| dead.end.min(ranks.end));
        ranks.end = around(ranks.end - 1).map_or(ranks.end, |dead| dead.start.max(ranks.start));
        ranks
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_ends_are_trimmed_and_only_for_snapshots_that_are_late_enough() {
        let dead = DeadRanks::default();
        dead.add(100..200, Lsn(5));
        dead.add(300..400, Lsn(6));
        dead.add(500..501, Lsn(6));
        let trimmed = [100..400, 0..600, 120..130, 150..350, 500..600].map(|ranks| dead.trim(ranks, Lsn(6)));
        assert_eq!(trimmed, [200..300, 0..600, 130..130, 200..300, 500..600]);
        assert_eq!(dead.trim(100..400, Lsn(5)), 200..400);
        dead.add(200..201, Lsn(7));
        assert_eq!([6, 7].map(|lsn| dead.trim(100..250, Lsn(lsn))), [100..250, 201..250]);
    }
}
