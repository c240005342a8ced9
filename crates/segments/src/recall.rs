//! What one scan works out about a segment and the next would have to again. A segment never changes, so none of it goes
//! stale. It is charged to the cache, and is forgotten when the file is closed.
//!
//! - Where a key lies. Every scan must place the rows that have changed since the segment was written. Finding one costs
//!   decoding a page of keys, so a few scattered writes would otherwise make each scan decode them all.
//! - How it merges with the segments that it overlaps.

use std::sync::Arc;

use freshet_types::Fault;

use crate::file::MergeInputs;
use crate::segment::Segment;
use crate::version::{Location, Pick};

/// Beyond one key for this many versions, the keys lie so close that finding them again costs little more.
const VERSIONS_FOR_ONE_LOCATION: usize = 16;
/// With the room that a hash table leaves.
const LOCATION_BYTES: usize = 2 * size_of::<(Box<[u8]>, Location)>();
const MERGES_MAX: usize = 16;

impl Segment {
    /// Cheapest for keys that ascend.
    pub fn locate<'a>(self: &Arc<Self>, keys: impl Iterator<Item = &'a [u8]> + Clone) -> Result<Vec<Location>, Fault> {
        let (file, mut cursor, mut found) = (self.file()?, self.cursor(), Vec::new());
        let known: Vec<_> = {
            let recalled = file.recalled.lock();
            keys.clone().map(|key| recalled.locations.get(key).cloned()).collect()
        };
        let locate = |(key, known): (&'a [u8], Option<Location>)| {
            if let Some(location) = known {
                return Ok(location);
            }
            cursor.seek(key)?;
            let start = cursor.number().unwrap_or(file.index.versions);
            let mut location = Location { numbers: start..start, position: None };
            while let Some(head) = cursor.head().filter(|head| head.key == key) {
                location.position.get_or_insert(head.position);
                location.numbers.end += 1;
                cursor.step()?;
            }
            found.push((key, location.clone()));
            Ok(location)
        };
        let located = keys.zip(known).map(locate).collect::<Result<_, Fault>>()?;

        let mut recalled = file.recalled.lock();
        let locations_max = file.index.versions as usize / VERSIONS_FOR_ONE_LOCATION;
        found.truncate(locations_max.saturating_sub(recalled.locations.len()));
        if !found.is_empty() {
            recalled.location_bytes += found.iter().map(|(key, _)| LOCATION_BYTES + key.len()).sum::<usize>();
            recalled.locations.extend(found.into_iter().map(|(key, location)| (key.into(), location)));
            drop(recalled);
            self.cache.insert_file(self.slot, file);
        }
        Ok(located)
    }

    pub fn recall_merge(&self, inputs: &MergeInputs) -> Result<Option<Arc<[Pick]>>, Fault> {
        Ok(self.file()?.recalled.lock().merges.iter().find(|(known, _)| known == inputs).map(|(_, it)| it.clone()))
    }

    /// `picks` must depend on nothing but `inputs`.
    pub fn remember_merge(&self, inputs: MergeInputs, picks: Arc<[Pick]>) -> Result<(), Fault> {
        let file = self.file()?;
        let mut recalled = file.recalled.lock();
        if recalled.merges.len() == MERGES_MAX {
            recalled.merges.remove(0);
        }
        recalled.merges.push((inputs, picks));
        drop(recalled);
        self.cache.insert_file(self.slot, file);
        Ok(())
    }
}
