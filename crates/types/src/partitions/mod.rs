//! Which partitions may hold given values of a table's partition key.
//!
//! Bounds and values are both [encoded as keys](crate::key). A range partition is then one range
//! of bytes, and each value of a list partition is another. Those are sorted once for each
//! definition, so a search takes logarithmic time.
//!
//! ```text
//! [0, 10) p0    [10, 20) p1    [30, 40) p2    DEFAULT p3
//!
//! 5 to 15 → p0 p1        15 to 35 → p1 p2, and p3 for the gap        everything → all, for NULL
//! ```
//!
//! The caller must know that the key's values are equal just when their bytes are, and for ranges
//! that they sort as their bytes do.

mod hash;

use std::ops::Range;

use crate::access_paths::{Bound, Partitioning, RangeEnd, Strategy};
use crate::sorted_bounds::{Residue, Sorted, Span};
use crate::wire::Cursor;
use crate::{KeyRange, Value, key};

/// The partitions that a search has left. It takes no memory for each of a run of them.
#[derive(Debug, Default)]
pub struct Chosen {
    /// Of the sorted spans if `is_in_key_order`, and otherwise of the children.
    runs: Vec<Range<usize>>,
    /// Whether [`Chosen::next`] gives the partitions in the order of their keys.
    pub is_in_key_order: bool,
    /// Further children, whose keys may lie anywhere.
    pub defaults: Vec<usize>,
}

impl Chosen {
    /// All of a table's `children`, in no order.
    pub fn all(children: usize) -> Chosen {
        Chosen { runs: std::iter::once(0..children).collect(), ..Chosen::default() }
    }

    /// Takes the first or the last child that is left, apart from the defaults. `partitioning` is
    /// the one that has chosen them, if any has.
    pub fn next(&mut self, partitioning: Option<&Partitioning>, is_backward: bool) -> Option<usize> {
        let place = match is_backward {
            false => self.runs.iter_mut().find_map(Range::next)?,
            true => self.runs.iter_mut().rev().find_map(Range::next_back)?,
        };
        Some(partitioning.filter(|_| self.is_in_key_order).map_or(place, |it| it.sorted().spans[place].child))
    }

    fn of_children(mut children: Vec<usize>) -> Chosen {
        children.sort_unstable();
        children.dedup();
        Chosen { runs: children.into_iter().map(|child| child..child + 1).collect(), ..Chosen::default() }
    }
}

impl Partitioning {
    /// The partitions that may hold a key within `ranges`, which ascend. Only the range of all keys
    /// stands for those that begin with a NULL too.
    pub fn choose(&self, ranges: &[KeyRange]) -> Chosen {
        let sorted = self.sorted();
        let has_null = ranges.contains(&KeyRange::default());
        if self.strategy == Strategy::Hash {
            return self.choose_by_hash(ranges).unwrap_or_else(|| Chosen::all(self.bounds.len()));
        }
        if self.strategy == Strategy::List && has_null {
            return Chosen::all(self.bounds.len());
        }
        let (mut runs, mut needs_defaults) = (Vec::<Range<usize>>::new(), has_null);
        for range in ranges {
            let run = sorted.overlapping(range);
            // A key with a NULL in a later column is in no range.
            let may_have_null = self.keys.len() > 1 && self.only_key(range).is_none();
            needs_defaults |= may_have_null || !covers(&sorted.spans[run.clone()], range);
            match runs.last_mut() {
                Some(last) if run.start <= last.end => last.end = last.end.max(run.end),
                _ => runs.push(run),
            }
        }
        let chosen = match self.strategy {
            Strategy::Range => Chosen { runs, is_in_key_order: true, defaults: Vec::new() },
            _ => Chosen::of_children(runs.into_iter().flatten().map(|place| sorted.spans[place].child).collect()),
        };
        Chosen { defaults: if needs_defaults { sorted.defaults.clone() } else { Vec::new() }, ..chosen }
    }

    /// `None` unless each range is one key, of types whose hash is known.
    fn choose_by_hash(&self, ranges: &[KeyRange]) -> Option<Chosen> {
        let Sorted { residues, moduli, defaults, .. } = self.sorted();
        let mut children = defaults.clone();
        for range in ranges {
            let hash = hash::of_key(&self.only_key(range)?)?;
            children.extend(moduli.iter().filter_map(|&modulus| {
                let wanted = (modulus, (hash % u64::from(modulus)) as u32);
                let place = residues.binary_search_by_key(&wanted, |it| (it.modulus, it.remainder)).ok()?;
                Some(residues[place].child)
            }));
        }
        Some(Chosen::of_children(children))
    }

    /// The values of the one key in `range`, if it is the range of a whole key.
    fn only_key(&self, range: &KeyRange) -> Option<Vec<Value>> {
        let mut bytes = Cursor(&range.start);
        let values = self.keys.iter().map(|(_, ty)| key::decode(&mut bytes, *ty).ok()).collect::<Option<_>>()?;
        (bytes.is_empty() && range.end == key::successor(&range.start)).then_some(values)
    }

    fn sorted(&self) -> &Sorted {
        self.sorted_bounds.0.get_or_init(|| self.sort())
    }

    fn sort(&self) -> Sorted {
        let mut sorted = Sorted::default();
        for (child, bound) in self.bounds.iter().enumerate() {
            let span = |keys| Span { keys, child, gaps_before: 0 };
            match bound {
                None | Some(Bound::Default) => sorted.defaults.push(child),
                &Some(Bound::Hash { modulus, remainder }) => {
                    sorted.residues.push(Residue { modulus, remainder, child })
                }
                Some(Bound::List(values)) => {
                    let values = values.iter().filter(|value| !value.is_null());
                    let keys = values.filter_map(|value| self.encode(&[RangeEnd::Value(value.clone())]));
                    sorted.spans.extend(keys.map(KeyRange::with_prefix).map(span));
                }
                Some(Bound::Range { from, to }) => {
                    let keys = self.encode(from).map(|start| KeyRange { start, end: self.encode(to) });
                    sorted.spans.extend(keys.filter(|keys| !keys.is_empty()).map(span));
                }
            }
        }
        sorted.spans.sort_by(|left, right| left.keys.start.cmp(&right.keys.start));
        for place in 1..sorted.spans.len() {
            let (last, start) = (&sorted.spans[place - 1], &sorted.spans[place].keys.start);
            sorted.spans[place].gaps_before = last.gaps_before + usize::from(last.keys.end.as_ref() != Some(start));
        }
        sorted.residues.sort_unstable();
        sorted.moduli = sorted.residues.iter().map(|residue| residue.modulus).filter(|&modulus| modulus > 0).collect();
        sorted.moduli.dedup();
        sorted
    }

    /// The least bytes of any key at or above one end of a range. `None` is above every key.
    fn encode(&self, end: &[RangeEnd]) -> Option<Vec<u8>> {
        let mut bytes = Vec::new();
        for (part, (_, ty)) in end.iter().zip(&self.keys) {
            match part {
                RangeEnd::Min => break,
                RangeEnd::Value(value) => key::encode(value, *ty, &mut bytes),
                RangeEnd::Max => return key::successor(&bytes),
            }
        }
        Some(bytes)
    }
}

impl Sorted {
    fn overlapping(&self, range: &KeyRange) -> Range<usize> {
        let first = self.spans.partition_point(|span| span.keys.end.as_ref().is_some_and(|end| *end <= range.start));
        first..self.spans.partition_point(|span| range.end.as_ref().is_none_or(|end| span.keys.start < *end)).max(first)
    }
}

/// Whether consecutive `spans` hold every key of `range`.
fn covers(spans: &[Span], range: &KeyRange) -> bool {
    let Some((first, last)) = spans.first().zip(spans.last()) else { return false };
    let reaches_end = last.keys.end.as_ref().is_none_or(|end| range.end.as_ref().is_some_and(|wanted| wanted <= end));
    first.keys.start <= range.start && reaches_end && first.gaps_before == last.gaps_before
}
