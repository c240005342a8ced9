//! Which versions nobody can need. Compactions and the sweeper ask the same [`Collector`].
//!
//! A committed version is seen from its commit up to that of the next one above it. It is garbage if
//! no reader is in between, so an hour-old reader pins one version of each row, and not an hour's.
//! A version of an open transaction neither shadows nor is shadowed.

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
            Standing::Committed(at) => self.committed(version.op, at, true),
            Standing::Retired(by) => self.committed(version.op, by, self.sight == Sight::Whole),
        };
        match (verdict, version.origin) {
            (Verdict::Keep | Verdict::Marker(_), _) => verdict,
            (_, Origin::Staged(xid)) if self.judge.is_held(xid) => Verdict::Held(xid),
            _ => verdict,
        }
    }

    fn committed(&mut self, op: Op, at: Lsn, shadows: bool) -> Verdict {
        if op == Op::Lock {
            return if at <= self.bounds.horizon { Verdict::Void } else { Verdict::Keep };
        }
        let is_shadowed = self.above.is_some_and(|above| !self.bounds.may_read_in(at..above));
        if shadows {
            self.above = Some(self.above.map_or(at, |above| above.min(at)));
        }
        match op {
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
