//! The intersection of two indexes. Their runs differ, but both know a segment's versions by their
//! numbers. So a probe lists the versions that the other index has, and fetches only those.
//!
//! Invariant: a version is left out only if a run says that it fails the other condition. The engine's
//! rows, untold versions and segments that the other index does not know are all let through.

use std::io;
use std::sync::Arc;

use freshet_types::index::{Interruptible, Sieve};
use rustc_hash::FxHashSet;

use super::candidates::Place;
use super::postings::{Effort, Postings};
use super::sources::Sources;
use crate::indexes::Covering;
use crate::segments::SegmentSet;

/// How many versions a probe may list, and how many steps it may take for that.
const PLACES_MAX: usize = 100_000;
const STEPS_MAX: u64 = 4 * PLACES_MAX as u64;

/// The versions that may meet a [`Sieve`].
pub struct Passing {
    /// The segments that it can tell of.
    set: Arc<SegmentSet>,
    places: FxHashSet<(u64, u32)>,
}

impl Passing {
    /// Lists them for a probe that has the sources `own`. `None` if the other index is not built, or has too many.
    pub fn list(own: &Sources, sieve: &Sieve, interrupt: &dyn Interruptible) -> Option<Passing> {
        let sources = Sources::capture(&own.snapshot, own.table, &sieve.index, interrupt);
        let (mut passing, mut effort) =
            (Passing { set: sources.set.clone(), places: FxHashSet::default() }, Effort::default());
        effort.steps_max = STEPS_MAX;
        let is_whole = sources.lacking().next().is_none()
            && sources.runs().all(|(_, covering)| passing.add(covering, sieve, &mut effort).is_ok_and(|fits| fits));
        is_whole.then_some(passing)
    }

    /// Returns whether there was room for all of the run's.
    fn add(
        &mut self,
        Covering { run, is_live, .. }: &Covering,
        sieve: &Sieve,
        effort: &mut Effort,
    ) -> io::Result<bool> {
        let (mut postings, mut untold) = (Postings::open(&run.run, &sieve.wanted)?, run.run.untold());
        let told = std::iter::from_fn(|| postings.as_mut()?.next(effort).transpose());
        for number in (0..untold.count()).map(|rank| untold.number(rank)).chain(told) {
            let number = number?;
            let member = run.member_at(number);
            if is_live[member] {
                self.places.insert((run.members[member].segment, number - run.members[member].first));
            }
            if self.places.len() > PLACES_MAX {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// False only if the version fails the sieve, or does not show.
    #[inline]
    pub fn may_have(&self, Place { segment, number }: Place) -> bool {
        self.places.contains(&(segment, number)) || self.set.get(segment).is_none()
    }
}
