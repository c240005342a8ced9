//! Picks a stretch's rows where one segment shows them all, but for those that the delta replaces, deletes or adds.
//! It costs in proportion to the delta, whatever the segment's size.

use std::ops::Range;

use freshet_segments::Location;
use freshet_types::{Fault, KeyRange};

use super::batch::Batch;
use super::delta::Delta;
use super::source::Source;

pub struct Patch {
    /// The segment's versions that are still to come.
    numbers: Range<u32>,
    is_unwanted: bool,
    /// Of each of the delta's keys.
    locations: Vec<Location>,
    patched: usize,
}

impl Patch {
    pub fn new(source: &mut Source, delta: &Delta, stretch: &KeyRange) -> Result<Patch, Fault> {
        let locations = source.segment.locate(delta.versions.iter().map(|version| delta.key(version)))?;
        Ok(Patch { numbers: source.numbers_in(stretch)?, is_unwanted: source.is_unwanted, locations, patched: 0 })
    }

    /// Returns whether the stretch has more.
    pub fn pick(&mut self, delta: &Delta, batch: &mut Batch) -> Result<bool, Fault> {
        while batch.room() > 0 {
            let location = self.locations.get(self.patched);
            let unchanged = self.numbers.start..location.map_or(self.numbers.end, |location| location.number);
            if !unchanged.is_empty() && !self.is_unwanted {
                self.numbers.start += unchanged.len().min(batch.room()) as u32;
                batch.add(0, unchanged.start..self.numbers.start);
                continue;
            }
            let Some(location) = location else { return Ok(false) };
            let version = &delta.versions[self.patched];
            self.patched += 1;
            if location.position.is_none_or(|in_segment| in_segment < version.position) {
                self.numbers.start = location.number + u32::from(location.position.is_some());
                batch.add_from_delta(delta, version)?;
            }
        }
        Ok(true)
    }
}
