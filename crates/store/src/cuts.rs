//! The positions that a transaction has rolled back.

use std::ops::{Range, RangeInclusive};

use freshet_types::Lsn;
use imbl::OrdMap;

/// Ranges that neither touch nor overlap, by their starts. A copy shares its nodes with the original,
/// so copying costs nothing and a cut costs O(log cuts), however many copies readers hold.
#[derive(Clone, Debug, Default)]
pub struct Cuts(OrdMap<Lsn, Lsn>);

impl Cuts {
    #[inline]
    pub fn contains(&self, position: Lsn) -> bool {
        self.0.get_prev(&position).is_some_and(|(_, &end)| position < end)
    }

    pub fn covers(&self, range: &Range<Lsn>) -> bool {
        range.is_empty() || self.0.get_prev(&range.start).is_some_and(|(_, &end)| range.end <= end)
    }

    /// Those that may hold one of `positions`, ascending.
    pub fn among(&self, positions: &RangeInclusive<Lsn>) -> Vec<Range<Lsn>> {
        let first = self.0.get_prev(positions.start()).map_or(*positions.start(), |(&start, _)| start);
        let cuts = self.0.range(first..=*positions.end()).map(|(&start, &end)| start..end);
        cuts.filter(|cut| cut.end > *positions.start()).collect()
    }

    pub fn insert(&mut self, mut range: Range<Lsn>) {
        while let Some((&start, &end)) = self.0.get_prev(&range.end).filter(|(_, end)| **end >= range.start) {
            self.0.remove(&start);
            range = range.start.min(start)..range.end.max(end);
        }
        self.0.insert(range.start, range.end);
    }

    pub fn len(&self) -> usize {
        self.0.len()
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}

/// Looks positions up in one [`Cuts`]. They tend to be close together, so it remembers the cut, or the gap between two,
/// that held the last.
#[derive(Default)]
pub struct CutLookup {
    around: Range<Lsn>,
    is_cut: bool,
}

impl CutLookup {
    #[inline]
    pub fn is_cut(&mut self, Cuts(cuts): &Cuts, position: Lsn) -> bool {
        if !self.around.contains(&position) {
            (self.around, self.is_cut) = match cuts.get_prev(&position) {
                Some((&start, &end)) if position < end => (start..end, true),
                before => {
                    let end = cuts.get_next(&position).map_or(Lsn::MAX, |(&start, _)| start);
                    (before.map_or(Lsn::ZERO, |(_, &end)| end)..end, false)
                }
            };
        }
        self.is_cut
    }
}

/// Whether one of the cuts that [`Cuts::among`] gave holds the position.
#[inline]
pub fn is_among(cuts: &[Range<Lsn>], position: Lsn) -> bool {
    cuts.get(cuts.partition_point(|cut| cut.end <= position)).is_some_and(|cut| cut.start <= position)
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn cuts_in_any_order_void_exactly_their_positions(ranges in prop::collection::vec((0..200u64, 1..20u64), 0..40)) {
            let mut cuts = Cuts::default();
            ranges.iter().for_each(|&(start, length)| cuts.insert(Lsn(start)..Lsn(start + length)));
            let mut lookup = CutLookup::default();
            for position in (0..230).chain((0..230).rev()) {
                let is_cut = ranges.iter().any(|&(start, length)| (start..start + length).contains(&position));
                prop_assert_eq!(cuts.contains(Lsn(position)), is_cut);
                prop_assert_eq!(lookup.is_cut(&cuts, Lsn(position)), is_cut);
                prop_assert_eq!(cuts.covers(&(Lsn(position)..Lsn(position + 1))), is_cut);
            }
        }
    }

    #[test]
    fn an_outer_rollback_swallows_a_million_inner_ones_and_leaves_a_readers_copy_alone() {
        let mut cuts = Cuts::default();
        let mut copy = cuts.clone();
        for index in 0..1_000_000 {
            cuts.insert(Lsn(10 * index)..Lsn(10 * index + 5));
            copy = cuts.clone();
        }
        cuts.insert(Lsn(0)..Lsn(10_000_000));
        assert_eq!((cuts.len(), copy.len()), (1, 1_000_000));
        assert!(cuts.contains(Lsn(77)) && !copy.contains(Lsn(77)));
    }
}
