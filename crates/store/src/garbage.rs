//! Which versions nobody can need. Compactions and the sweeper ask the same [`Collector`].
//!
//! A committed version is seen from its commit up to that of the next one above it. It is garbage if
//! no reader is in between, so an hour-old reader pins one version of each row, and not an hour's.
//! A version of an open transaction neither shadows nor is shadowed.
//! A delete that names the row's new key is kept for every older reader, who may have to follow the row.

use freshet_types::{Lsn, Op, Xid};

use crate::engine::Filter;
use crate::fates::{Judge, Standing};
use crate::layout::{self, Origin, SYSTEM, Stored};
use crate::readers::Bounds;

/// What a collector is shown of each row.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Sight {
    /// Through a cursor: exactly the versions that exist.
    Whole,
    /// In a compaction: some of them, and maybe some that have been deleted since. One with a retired
    /// id may be such a ghost of an aborted write, so it shadows nothing.
    Partial,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    Keep,
    /// Garbage, but for a hold on its transaction.
    Held(Xid),
    /// Aborted, cut, or a lock that has been released.
    Void,
    Shadowed,
    /// A delete marker that every reader is past. It can go only after all that lies beneath it.
    SpentMarker,
    /// A delete marker that will be spent once every reader is past this commit.
    Marker(Lsn),
}

pub struct Collector {
    judge: Judge,
    bounds: Bounds,
    sight: Sight,
    prefix: Vec<u8>,
    /// The earliest commit among this row's versions so far.
    above: Option<Lsn>,
}

impl Collector {
    pub fn new(judge: Judge, bounds: Bounds, sight: Sight) -> Collector {
        Collector { judge, bounds, sight, prefix: Vec::new(), above: None }
    }

    /// Versions must come in the engine's order.
    pub fn verdict(&mut self, version: &Stored) -> Verdict {
        if version.prefix != self.prefix {
            version.prefix.clone_into(&mut self.prefix);
            self.above = None;
        }
        let verdict = match self.judge.standing(version) {
            Standing::Open(_) | Standing::Later(_) => Verdict::Keep,
            Standing::Void => Verdict::Void,
            Standing::Committed(at) => self.committed(version, at, true),
            Standing::Retired(by) => self.committed(version, by, self.sight == Sight::Whole),
        };
        match (verdict, version.origin) {
            (Verdict::Keep | Verdict::Marker(_), _) => verdict,
            (_, Origin::Staged(xid)) if self.judge.is_held(xid) => Verdict::Held(xid),
            _ => verdict,
        }
    }

    fn committed(&mut self, &Stored { op, row, .. }: &Stored, at: Lsn, shadows: bool) -> Verdict {
        if op == Op::Lock {
            return if at <= self.bounds.horizon { Verdict::Void } else { Verdict::Keep };
        }
        let is_shadowed = self.above.is_some_and(|above| !self.bounds.may_read_in(at..above));
        if shadows {
            self.above = Some(self.above.map_or(at, |above| above.min(at)));
        }
        match op {
            Op::Delete if !row.is_empty() && at > self.bounds.oldest() => Verdict::Marker(at),
            _ if is_shadowed => Verdict::Shadowed,
            Op::Delete if at <= self.bounds.oldest() => Verdict::SpentMarker,
            Op::Delete => Verdict::Marker(at),
            _ => Verdict::Keep,
        }
    }

    /// A compaction keeps delete markers, since an older version may lie in a file that it does not
    /// read. It keeps what does not decode too, for a reader to report.
    pub fn into_filter(mut self) -> Filter {
        Box::new(move |key, value| match Stored::decode((key, value)) {
            Ok(version) if layout::table_of(key) != Some(SYSTEM) => {
                !matches!(self.verdict(&version), Verdict::Void | Verdict::Shadowed)
            }
            _ => true,
        })
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use super::Verdict::{Held, Keep, Marker, Shadowed, SpentMarker, Void};
    use super::*;
    use crate::fates::{Fate, Fates};

    const JOB: Xid = Xid(Lsn(15));

    fn small(op: Op, at: u64) -> (Op, Origin, u64) {
        (op, Origin::Committed(Lsn(at)), at - 1)
    }

    fn staged(op: Op, position: u64) -> (Op, Origin, u64) {
        (op, Origin::Staged(JOB), position)
    }

    fn job(fate: Fate) -> Fates {
        let mut fates = Fates::default();
        fates.entry(JOB).fate = fate;
        fates
    }

    /// On one row's versions, newest first, with the horizon at 100.
    fn verdicts(fates: &Fates, readers: &[u64], sight: Sight, versions: &[(Op, Origin, u64)]) -> Vec<Verdict> {
        let bounds = Bounds { horizon: Lsn(100), readers: readers.iter().copied().map(Lsn).collect() };
        let mut collector = Collector::new(Judge::new(Arc::new(fates.clone())), bounds, sight);
        let stored = |&(op, origin, position)| Stored { prefix: b"row", position: Lsn(position), origin, op, row: &[] };
        versions.iter().map(|version| collector.verdict(&stored(version))).collect()
    }

    #[test]
    fn each_reader_keeps_one_version_and_the_horizon_keeps_all_above_it() {
        let versions = [120, 110, 90, 70, 50, 30, 10].map(|at| small(Op::Update, at));
        let found = verdicts(&Fates::default(), &[30, 69], Sight::Partial, &versions);
        assert_eq!(found, [Keep, Keep, Keep, Shadowed, Keep, Keep, Shadowed]);
    }

    #[test]
    fn a_staged_version_shadows_from_its_commit_and_not_from_its_position() {
        let versions = [staged(Op::Update, 20), small(Op::Insert, 10)];
        let judged = |fate, readers| verdicts(&job(fate), readers, Sight::Partial, &versions);
        assert_eq!(judged(Fate::Open, &[]), [Keep, Keep]);
        assert_eq!(judged(Fate::Committed(Lsn(101)), &[]), [Keep, Keep]);
        assert_eq!(judged(Fate::Committed(Lsn(80)), &[79]), [Keep, Keep]);
        assert_eq!(judged(Fate::Committed(Lsn(80)), &[80]), [Keep, Shadowed]);
        assert_eq!(judged(Fate::Aborted(Lsn(80)), &[]), [Void, Keep]);
    }

    #[test]
    fn locks_and_cut_versions_shadow_nothing_and_a_hold_keeps_them() {
        let mut fates = job(Fate::Committed(Lsn(80)));
        fates.entry(JOB).cuts.insert(Lsn(20)..Lsn(21));
        let versions = [staged(Op::Lock, 21), staged(Op::Delete, 20), small(Op::Insert, 10)];
        assert_eq!(verdicts(&fates, &[], Sight::Whole, &versions), [Void, Void, Keep]);
        let _hold = fates.entry(JOB).hold();
        assert_eq!(verdicts(&fates, &[], Sight::Whole, &versions), [Held(JOB), Held(JOB), Keep]);
    }

    #[test]
    fn a_marker_is_spent_once_every_reader_is_past_it() {
        let versions = [small(Op::Delete, 50), small(Op::Insert, 10)];
        assert_eq!(verdicts(&Fates::default(), &[49], Sight::Whole, &versions), [Marker(Lsn(50)), Keep]);
        assert_eq!(verdicts(&Fates::default(), &[50], Sight::Whole, &versions), [SpentMarker, Shadowed]);
    }

    #[test]
    fn a_retired_id_shadows_for_the_sweeper_but_may_be_a_ghost_in_a_compaction() {
        let mut fates = job(Fate::Committed(Lsn(80)));
        fates.retire(JOB);
        let versions = [staged(Op::Update, 20), small(Op::Insert, 10)];
        assert_eq!(verdicts(&fates, &[], Sight::Whole, &versions), [Keep, Shadowed]);
        assert_eq!(verdicts(&fates, &[], Sight::Partial, &versions), [Keep, Keep]);
    }
}
