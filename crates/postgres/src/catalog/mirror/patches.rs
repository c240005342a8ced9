//! The objects that have been read again apart from their [shards](super::shards), as the mirror's
//! [patches](freshet_types::mirror). Fifty migrations a second touch more shards than can be read in that time.
//!
//! A new patch takes in those before it that are no larger, so there are few. An object leaves its patch when
//! its shard is next read whole, which is within [`AGE_MAX`](super::reading::AGE_MAX).
//!
//! Invariant: each patched object has a patch, and each patch has an object.

use std::collections::{BTreeMap, BTreeSet};

use freshet_translate::pgoutput::Oid;
use freshet_types::mirror::PatchNumber;
use serde::{Deserialize, Serialize};

use super::catalogs::OidRange;
use super::content::{Content, if_whole};

/// A patch takes in no other that would give it more objects than this. A new table has about eight.
const MERGED_OBJECTS_MAX: usize = 256;

#[derive(Default, Serialize, Deserialize)]
pub(super) struct Patches {
    /// By oid. An object that has been dropped stays here, and has no rows.
    pub patched: BTreeMap<Oid, PatchNumber>,
    pub by_number: BTreeMap<PatchNumber, Patch>,
}

#[derive(Default, Serialize, Deserialize)]
pub(super) struct Patch {
    /// `None` if it must be read.
    #[serde(serialize_with = "if_whole")]
    pub content: Option<Content>,
}

impl Patches {
    /// The patched objects in a range.
    pub fn within(&self, range: OidRange) -> impl Iterator<Item = Oid> {
        self.patched.range(range.low..=range.high).map(|(&oid, _)| oid)
    }

    /// Notes that a shard has been read whole, or is about to be.
    pub fn forget(&mut self, range: OidRange) {
        if self.patched.extract_if(range.low..=range.high, |_, _| true).count() > 0 {
            self.drop_empty();
        }
    }

    /// Makes one unread patch of these objects and those of any other unread ones.
    pub fn add(&mut self, mut objects: BTreeSet<Oid>) {
        let mut lists = BTreeMap::<_, Vec<_>>::new();
        self.patched.iter().for_each(|(&oid, &number)| lists.entry(number).or_default().push(oid));
        let unread = lists.extract_if(.., |number, _| self.by_number[number].content.is_none());
        objects.extend(unread.flat_map(|(_, list)| list));
        while let Some((_, last)) = lists.pop_last()
            && last.len() <= objects.len().min(MERGED_OBJECTS_MAX.saturating_sub(objects.len()))
        {
            objects.extend(last);
        }
        let number = self.by_number.last_key_value().map_or(0, |(last, _)| last + 1);
        self.by_number.insert(number, Patch::default());
        self.patched.extend(objects.into_iter().map(|oid| (oid, number)));
        self.drop_empty();
    }

    /// A patch that must be read, and its objects.
    pub fn next_unread(&self) -> Option<(PatchNumber, Vec<Oid>)> {
        let (&number, _) = self.by_number.iter().find(|(_, patch)| patch.content.is_none())?;
        Some((number, self.patched.iter().filter(|&(_, &it)| it == number).map(|(&oid, _)| oid).collect()))
    }

    /// Takes the reading of the [next unread](Patches::next_unread) patch.
    pub fn fill(&mut self, number: PatchNumber, content: Content) {
        self.by_number.get_mut(&number).expect("it was listed as unread").content = Some(content);
    }

    fn drop_empty(&mut self) {
        let used = BTreeSet::from_iter(self.patched.values());
        self.by_number.retain(|number, _| used.contains(number));
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::Instant;

    use super::*;

    fn read(patches: &mut Patches) -> Vec<Oid> {
        let (number, objects) = patches.next_unread().unwrap();
        let (pages, unchecked_views, unchecked_routines, gaps) = Default::default();
        let (has_gaps, read_at, is_unconfirmed) = (false, Instant::now(), false);
        let content = Content { pages, unchecked_views, unchecked_routines, gaps, has_gaps, read_at, is_unconfirmed };
        patches.fill(number, content);
        assert!(patches.next_unread().is_none());
        objects
    }

    #[test]
    fn a_long_run_of_changes_leaves_few_patches_and_reads_each_object_a_few_times() {
        let (mut patches, mut count) = (Patches::default(), 0);
        for first in (0..4096).step_by(16) {
            patches.add((first..first + 16).collect());
            count += read(&mut patches).len();
        }
        assert_eq!((patches.by_number.len(), count), (16, 3 * 4096));
        patches.forget(OidRange { low: 0, high: 4000 });
        assert_eq!((patches.by_number.len(), patches.patched.len()), (1, 95));
    }

    #[test]
    fn a_patch_that_was_not_read_joins_the_next() {
        let mut patches = Patches::default();
        patches.add((0..1000).collect());
        patches.add([2000].into());
        assert_eq!(read(&mut patches).len(), 1001);
    }
}
