//! Finds where keys lie in a segment, and remembers it.
//!
//! Every scan must place the rows that have changed since the segment was written. Finding one costs decoding a page of
//! keys, so a few scattered writes would otherwise make each scan decode them all.

use std::sync::Arc;

use freshet_types::Fault;

use crate::segment::Segment;
use crate::version::Location;

/// Beyond one key for this many versions, the keys lie so close that finding them again costs little more.
const VERSIONS_FOR_ONE_REMEMBERED: usize = 16;
/// With the room that a hash table leaves.
const ENTRY_BYTES: usize = 2 * size_of::<(Box<[u8]>, Location)>();

impl Segment {
    /// Cheapest for keys that ascend.
    pub fn locate<'a>(self: &Arc<Self>, keys: impl Iterator<Item = &'a [u8]> + Clone) -> Result<Vec<Location>, Fault> {
        let (file, mut cursor, mut found) = (self.file()?, self.cursor(), Vec::new());
        let known: Vec<_> = {
            let locations = file.locations.lock();
            keys.clone().map(|key| locations.by_key.get(key).copied()).collect()
        };
        let locate = |(key, known): (&'a [u8], Option<Location>)| {
            if let Some(location) = known {
                return Ok(location);
            }
            cursor.seek(key)?;
            let position = cursor.head().filter(|head| head.key == key).map(|head| head.position);
            let location = Location { number: cursor.number().unwrap_or(file.index.versions), position };
            found.push((key, location));
            Ok(location)
        };
        let located = keys.zip(known).map(locate).collect::<Result<_, Fault>>()?;

        let mut locations = file.locations.lock();
        let room = (file.index.versions as usize / VERSIONS_FOR_ONE_REMEMBERED).saturating_sub(locations.by_key.len());
        found.truncate(room);
        locations.bytes += found.iter().map(|(key, _)| ENTRY_BYTES + key.len().next_multiple_of(8)).sum::<usize>();
        locations.by_key.extend(found.iter().map(|&(key, location)| (key.into(), location)));
        drop(locations);
        if !found.is_empty() {
            self.cache.insert(self.id(), file);
        }
        Ok(located)
    }
}
