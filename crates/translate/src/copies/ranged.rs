//! The progress of one table's copy in ranges of pages, as a pure state machine.
//!
//! ```text
//! a new id → the writers of that moment end → measured → every range kept → swept → counted → whole
//! ```
//!
//! Every change since the table got its id is streamed, and ranks above every copied row. So it
//! does not matter that a row which moves between two ranges' snapshots is missed or read twice,
//! unless its streamed version [lacks](Lack) a TOASTed value, and relies on the copy for that.
//!
//! This state is part of the catalog, and so is saved in the same frame as the commits that change
//! it. `tests/ranged_copy` drives it with seeds, and shows what else its driver must do.

use std::ops::Range;

use serde::{Deserialize, Serialize};

/// What a piece of a copy reads of a table.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Extent {
    /// No rows, but a [`Measure`]. The stream must pass it like any other piece, so that even an
    /// empty file is whole only after the commits that emptied it.
    Measure,
    Pages(Range<u64>),
    /// The rows that this transaction or a later one has written, under one snapshot. No range can
    /// have missed any other, provided that each snapshot is later than those of the kept pieces.
    Sweep {
        oldest_xid: u64,
    },
    /// No rows, but their [number](super::Counts), under one snapshot.
    Count,
    /// All rows, under one snapshot. A copy in ranges never asks for this.
    Table,
}

/// A table's file, after its earlier writers have ended and before any range is read.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Measure {
    /// Whatever comes to lie beyond these is streamed.
    pub pages: u64,
    /// All earlier transactions had ended.
    pub oldest_xid: u64,
}

/// Where a streamed version expects to find a TOASTed value that its update has left as it was.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Lack {
    AtOwnKey,
    /// The update has changed the key. No later reading of the source has the old one.
    AtOldKey,
}

/// How far a copy in ranges has come. It knows nothing of pieces that have yet to be kept.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct RangedCopy {
    measure: Option<Measure>,
    /// In order, and none is empty.
    pages_left: Vec<Range<u64>>,
    needs_sweep: bool,
    #[serde(default)]
    needs_count: bool,
    #[serde(default)]
    is_recount: bool,
}

impl RangedCopy {
    /// The last step of a copy alone, for a table that has kept its id and its rows.
    pub fn recount() -> RangedCopy {
        RangedCopy { measure: Some(Measure::default()), needs_count: true, is_recount: true, ..RangedCopy::default() }
    }

    /// Whether it has begun as a [`RangedCopy::recount`].
    pub fn is_recount(&self) -> bool {
        self.is_recount
    }

    /// The next piece to read beside those that are `under_way`, if there is one now.
    pub fn next(&self, under_way: &[&Extent], range_pages: u64) -> Option<Extent> {
        let Some(Measure { oldest_xid, .. }) = self.measure else {
            return under_way.is_empty().then_some(Extent::Measure);
        };
        if self.pages_left.is_empty() {
            let last = if self.needs_sweep { Extent::Sweep { oldest_xid } } else { Extent::Count };
            return (!self.is_whole() && under_way.is_empty()).then_some(last);
        }
        let mut free = self.pages_left.clone();
        for extent in under_way {
            if let Extent::Pages(pages) = extent {
                remove(&mut free, pages);
            }
        }
        let first = free.first()?;
        Some(Extent::Pages(first.start..first.end.min(first.start + range_pages.max(1))))
    }

    /// Takes the outcome of [`Extent::Measure`], once the stream has passed it.
    pub fn keep_measure(&mut self, measure: Measure) {
        assert!(self.measure.replace(measure).is_none(), "a second measure would undo the kept ranges");
        self.pages_left.extend((measure.pages > 0).then_some(0..measure.pages));
    }

    /// Notes that a piece's rows have been committed, which they are once the stream has passed it.
    pub fn keep(&mut self, extent: &Extent) {
        match extent {
            Extent::Pages(pages) => remove(&mut self.pages_left, pages),
            Extent::Sweep { .. } => self.needs_sweep = false,
            Extent::Count => self.needs_count = false,
            Extent::Measure | Extent::Table => unreachable!("a measure is kept apart, and no copy in ranges reads all"),
        }
    }

    /// Notes that a version which lacks a value has committed. Returns false if this copy cannot
    /// supply that value, and the table must begin again under one snapshot.
    ///
    /// Once every range is kept, each row either has a base or is due to be swept. So a single
    /// sweep ends the copy, however busy the table is.
    #[must_use]
    pub fn supply(&mut self, lack: Lack) -> bool {
        self.needs_sweep |= !self.are_ranges_kept();
        lack == Lack::AtOwnKey || self.has_all_rows()
    }

    /// The copy as it is once a write of a table with a key has committed. `None` if that changes nothing.
    ///
    /// No range sees a commit that comes after all are kept, so their rows then still add up to a count.
    pub fn after_write(&self) -> Option<RangedCopy> {
        (!self.needs_count && !self.are_ranges_kept()).then(|| RangedCopy { needs_count: true, ..self.clone() })
    }

    /// Has the copy end with a sweep whatever is streamed, so that it reads every row at least once.
    pub fn with_sweep(self) -> RangedCopy {
        RangedCopy { needs_sweep: true, ..self }
    }

    /// The measure, once it has been kept.
    pub fn measure(&self) -> Option<Measure> {
        self.measure
    }

    /// The part of the measured pages that has been kept, from 0 to 1.
    pub fn share_kept(&self) -> f64 {
        let left: u64 = self.pages_left.iter().map(|pages| pages.end - pages.start).sum();
        self.measure.map_or(0.0, |measure| 1.0 - left as f64 / measure.pages.max(1) as f64)
    }

    /// Whether the kept pieces and the stream add up to the table.
    pub fn is_whole(&self) -> bool {
        self.has_all_rows() && !self.needs_count
    }

    fn has_all_rows(&self) -> bool {
        self.are_ranges_kept() && !self.needs_sweep
    }

    fn are_ranges_kept(&self) -> bool {
        self.measure.is_some() && self.pages_left.is_empty()
    }
}

fn remove(ranges: &mut Vec<Range<u64>>, gone: &Range<u64>) {
    let around = |range: &Range<u64>| [range.start..range.end.min(gone.start), range.start.max(gone.end)..range.end];
    *ranges = ranges.iter().flat_map(around).filter(|range| !range.is_empty()).collect();
}
