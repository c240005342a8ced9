//! A snapshot's rows, found through an [index](crate::indexes).
//!
//! ```text
//! probe 'new'   run of segment 12    ('new', version 3)    key 7, replaced by the engine's: stale
//!               run of segment 12    ('new', version 9)    key 8, the newest that shows: a row
//!               sheet                ('new', key 5)        is 'paid' at this snapshot: stale
//!               log                  ('new', key 7)        a row
//! ```
//!
//! Each row comes once, with no list of those that have come. The version that shows has one *owner*:
//! the lowest numbered segment that held it when the probe began, or else the engine. Only the owner's
//! candidate counts. The engine's may repeat, but they come in order, and so one after another.

mod candidates;
mod checker;
mod postings;
mod sieve;
mod sources;
mod sweep;

use std::collections::BTreeSet;
use std::mem::take;
use std::sync::Arc;

use crate::combine::is_committed_by;
use freshet_types::database::View;
use freshet_types::index::{Entries, Found, IndexRead, IndexScan, Order, Probe, Wanted};
use freshet_types::{Fault, KeyRange, Op, SqlResult, TableId};

use self::candidates::{Candidate, Candidates, Holder, Place, STEPS_FOR_A_VERSION};
use self::checker::{Checker, Verdict};
use self::sieve::Passing;
pub use self::sources::Sources;
use super::Snapshot;
use crate::engine::Access;
use crate::indexer::index_for_probe;
use crate::indexes::{Log, entries_of, storable_entries_of};
use crate::layout::{self, Stored};

/// A probe makes runs for at most so many versions, and leaves more to the indexer.
const INDEXED_VERSIONS_MAX: u64 = 1 << 20;
/// A probe holds at most this much in candidates that no index has sorted for it.
const LOOSE_BYTES_MAX: usize = 4 << 20;
/// However well they compress, no more than a version's worth of the engine is in this many bytes.
const ENGINE_BYTES_FOR_A_VERSION_MAX: u64 = 256;
/// A count remembers which versions are sure in so many segments.
const KNOWN_SEGMENTS_MAX: usize = 128;

/// Why a probe ends early.
enum Stop {
    GaveUp,
    /// The table's segments changed just as it began, so it begins again.
    Overtaken,
    Failed(Fault),
}

impl From<Fault> for Stop {
    fn from(fault: Fault) -> Stop {
        Stop::Failed(fault)
    }
}

/// Only a run fails in this way. The rows themselves can still be read.
impl From<std::io::Error> for Stop {
    fn from(_: std::io::Error) -> Stop {
        Stop::GaveUp
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum State {
    Sought,
    Reading,
    Ended,
    GaveUp,
}

pub struct Prober {
    snapshot: Snapshot,
    table: TableId,
    read: IndexRead,
    probe: Probe,
    state: State,
    /// From the first probe on.
    open: Option<Open>,
    /// The versions that all probes so far have read for want of an index. Each of them counts against
    /// every later probe too, or a nested loop would read them again and again.
    unindexed: u64,
}

/// What serves one probe after another.
struct Open {
    sources: Arc<Sources>,
    candidates: Candidates,
    checker: Checker,
    entries: Entries,
    /// What the present probe's sieve lets through.
    passing: Option<Passing>,
    /// The versions that the present probe has looked at in vain.
    waste: u64,
    /// How many more times the checker's row is to be given.
    repeats: u64,
    /// Whether an entry says all that the present probe wants of a row.
    is_index_only: bool,
    /// Whether the checker's row was made of its entry.
    has_restored: bool,
}

impl Prober {
    pub fn new(snapshot: Snapshot, table: TableId, read: IndexRead) -> Prober {
        Prober { snapshot, table, read, probe: Probe::default(), state: State::Ended, open: None, unindexed: 0 }
    }

    /// Returns whether the checker has the next row.
    fn advance(&mut self) -> Result<bool, Stop> {
        let Prober { snapshot, table, read, probe, .. } = self;
        if self.state == State::Sought {
            self.open.take_if(|open| !open.sources.is_complete());
        }
        let open = self.open.get_or_insert_with(|| {
            let sources = Arc::new(complete_sources(snapshot, *table, read));
            let (candidates, checker) =
                (Candidates::new(sources.clone()), Checker::new(sources.clone(), read.memory.clone()));
            Open {
                sources,
                candidates,
                checker,
                entries: Entries::default(),
                passing: None,
                waste: 0,
                repeats: 0,
                is_index_only: false,
                has_restored: false,
            }
        });
        if self.state == State::Sought {
            self.state = State::Reading;
            open.begin(read, probe, &mut self.unindexed)?;
        }
        open.advance(read, probe)
    }

    fn give_up(&mut self, stop: Stop) -> Result<(), Fault> {
        let shared = &self.snapshot.shared;
        (self.state, self.open) = (State::GaveUp, None);
        shared.indexes.call_for(self.table);
        if let Stop::Failed(fault) = stop { shared.engine.manifest.damage.note(Err(fault)) } else { Ok(()) }
    }
}

/// Takes a probe's sources, after making the runs that they lack if the probe can afford that.
fn complete_sources(snapshot: &Snapshot, table: TableId, read: &IndexRead) -> Sources {
    let sources = Sources::capture(snapshot, table, &read.index, &*read.interrupt);
    // A segment whose run cannot be made is scanned, and that reports any damage.
    let make_runs = || {
        sources.lacking().all(|piece| index_for_probe(&snapshot.shared, piece, &sources.kept, &*read.interrupt).is_ok())
    };
    if (1..=read.waste_max.min(INDEXED_VERSIONS_MAX)).contains(&sources.lacking_versions()) && make_runs() {
        return Sources::capture(snapshot, table, &read.index, &*read.interrupt);
    }
    sources
}

impl IndexScan for Prober {
    fn seek(&mut self, mut probe: Probe) {
        assert!(probe.wanted.is_none() || probe.order == Order::Any, "tokens give no order");
        probe.ranges.retain(|range| !range.entries.is_empty());
        self.state = if probe.ranges.is_empty() { State::Ended } else { State::Sought };
        self.probe = probe;
    }

    fn next(&mut self) -> SqlResult<Found<'_>> {
        while matches!(self.state, State::Sought | State::Reading) {
            match self.advance() {
                Ok(true) => break,
                Err(Stop::Overtaken) => (self.state, self.open) = (State::Sought, None),
                Ok(false) => self.state = State::Ended,
                Err(stop) => self.give_up(stop)?,
            }
        }
        Ok(match (self.state, &self.open) {
            (State::Reading, Some(Open { checker, .. })) => Found::Row { key: &checker.key, row: &checker.row },
            (State::Ended, _) => Found::End,
            _ => Found::GaveUp,
        })
    }

    fn count_ahead(&mut self, entries_max: u64) -> SqlResult<u64> {
        let Some(Open { sources, candidates, has_restored: true, .. }) =
            self.open.as_mut().filter(|_| self.state == State::Reading)
        else {
            return Ok(0);
        };
        // Entries in no order of segments would otherwise each look theirs up in several trees.
        let mut known = [None; KNOWN_SEGMENTS_MAX];
        let counted = candidates.count_ahead(&self.probe, entries_max, |Place { segment, number }| {
            let sure = match &mut known[segment as usize % KNOWN_SEGMENTS_MAX] {
                Some((other, sure)) if *other == segment => *sure,
                other => other.insert((segment, sources.sure_versions(segment)?)).1,
            };
            Ok(sure.is_some_and(|sure| sure.has(number)))
        });
        Ok(counted.or_else(|stop| self.give_up(stop).map(|()| 0))?)
    }

    fn rest(&mut self) {
        self.open.iter_mut().for_each(|open| open.checker.rest());
    }
}

/// The candidates that a probe has to work out by itself.
#[derive(Default)]
struct Loose {
    candidates: Vec<Candidate>,
    bytes: usize,
}

impl Loose {
    fn push(&mut self, entry: &[u8], key: &[u8], place: Option<Place>, is_untold: bool) -> &mut Candidate {
        self.bytes += size_of::<Candidate>() + entry.len() + key.len();
        let (entry, key) = (entry.to_vec(), key.to_vec());
        self.candidates.push(Candidate { entry, key, is_untold, place, ..Candidate::default() });
        self.candidates.last_mut().expect("it has just been pushed")
    }
}

impl Open {
    fn begin(&mut self, read: &IndexRead, probe: &Probe, unindexed: &mut u64) -> Result<(), Stop> {
        let (sources, mut loose) = (self.sources.clone(), Loose::default());
        (self.waste, self.repeats) = (*unindexed, 0);
        self.is_index_only = probe.needs_no_keys
            && probe.wanted.is_none()
            && read.places.as_ref().is_some_and(|it| read.index.can_restore(it));
        self.add_waste(read, sources.lacking_versions())?;
        if sources.recent.is_none() {
            self.scan_engine(read, probe, &mut loose)?;
        }
        for unsorted in
            sources.logs().filter(|_| !sources.are_logs_sorted).map(|(log, position)| log.unsorted(position))
        {
            for (version, _) in Log::decode(&unsorted) {
                self.add_waste(read, 1)?;
                let is_told = storable_entries_of(&*read.index, version.op, version.row, &mut self.entries).is_ok();
                self.add_loose(read, probe, (version.key(), None), is_told, &mut loose)?;
            }
        }
        for piece in sources.lacking() {
            let mut cursor = piece.segment.cursor();
            cursor.seek(&piece.from)?;
            while let Some((number, op)) = cursor.number().zip(cursor.head().map(|head| head.op)) {
                let is_told = storable_entries_of(&*read.index, op, cursor.row()?, &mut self.entries).is_ok();
                self.add_loose(read, probe, (&[], Some(Place { segment: piece.number, number })), is_told, &mut loose)?;
                cursor.step()?;
            }
        }
        *unindexed = self.waste;
        for Candidate { key, place, holder, .. } in self.candidates.untold(read.waste_max)?.ok_or(Stop::GaveUp)? {
            self.add_waste(read, 1)?;
            self.candidates.blame(holder, place);
            self.add_loose(read, probe, (&key, place), false, &mut loose)?;
        }
        // After the logs' unsorted versions, which may be sorted meanwhile.
        if let Some(wanted) = &probe.wanted {
            self.add_logged(wanted, &mut loose)?;
        }
        self.passing = probe.sieve.as_ref().and_then(|sieve| Passing::list(&sources, sieve, &*read.interrupt));
        self.candidates.begin(probe, loose.candidates);
        Ok(())
    }

    /// Adds the logs' candidates for a probe of tokens.
    fn add_logged(&self, wanted: &Wanted, loose: &mut Loose) -> Result<(), Stop> {
        for (number, (log, position)) in self.sources.logs().enumerate() {
            for key in postings::keys_in(&log.sorted(position).read().entries, wanted) {
                loose.push(&[], key, None, false).holder = Holder::Log(number);
                if loose.bytes > 2 * LOOSE_BYTES_MAX {
                    return Err(Stop::GaveUp);
                }
            }
        }
        Ok(())
    }

    fn scan_engine(&mut self, read: &IndexRead, probe: &Probe, loose: &mut Loose) -> Result<(), Stop> {
        let sources @ Sources { snapshot, table, .. } = &*self.sources.clone();
        let is_wide = snapshot.wide_rows().is_some_and(|rows| rows.within(*table, &[KeyRange::default()]) > 0);
        if is_wide || sources.unindexed_engine_bytes() / ENGINE_BYTES_FOR_A_VERSION_MAX > read.waste_max {
            return Err(Stop::GaveUp);
        }
        let (span, mut shown) = (layout::table_span(*table), Vec::new());
        let mut versions = sources.engine_beside_segments(Access::Until(&span.end)).ok_or(Stop::Overtaken)?;
        versions.cursor.seek(&span.start);
        while let Some(entry) = versions.cursor.entry()? {
            let version = Stored::decode(entry).map_err(Fault::from)?;
            self.add_waste(read, 1)?;
            let may_show = version.prefix != shown && version.op != Op::Lock;
            if may_show && is_committed_by(versions.statuses.of(&version), snapshot.pin.lsn) {
                version.prefix.clone_into(&mut shown);
                let entries = storable_entries_of(&*read.index, version.op, version.row, &mut self.entries);
                self.add_loose(
                    read,
                    probe,
                    (version.key(), None),
                    entries.is_ok() && version.op != Op::Decrement,
                    loose,
                )?;
            }
            versions.cursor.step();
        }
        Ok(())
    }

    /// Adds the candidate, if any, of a version whose entries have just been computed or are untold.
    #[inline]
    fn add_loose(
        &mut self,
        read: &IndexRead,
        probe: &Probe,
        (key, place): (&[u8], Option<Place>),
        is_told: bool,
        loose: &mut Loose,
    ) -> Result<(), Stop> {
        if read.interrupt.is_interrupted() {
            return Err(Stop::GaveUp);
        }
        if !is_told {
            self.add_checked(read, probe, (key, place), loose)?;
        } else if let Some(entry) = first_wanted(probe, &self.entries) {
            loose.push(entry, key, place, false);
        }
        if loose.bytes <= LOOSE_BYTES_MAX {
            return Ok(());
        }
        // Many may be versions of a few rows, so each is checked now, and only those that count are kept.
        let rows = BTreeSet::from_iter(take(loose).candidates.into_iter().map(|it| (it.place, it.key)));
        for (place, key) in rows {
            self.add_checked(read, probe, (&key, place), loose)?;
            if loose.bytes > LOOSE_BYTES_MAX / 2 {
                return Err(Stop::GaveUp);
            }
        }
        Ok(())
    }

    /// Adds the candidate, if any, of the row as the snapshot shows it.
    fn add_checked(
        &mut self,
        read: &IndexRead,
        probe: &Probe,
        (key, place): (&[u8], Option<Place>),
        loose: &mut Loose,
    ) -> Result<(), Stop> {
        match self.checker.check(key, place)? {
            Verdict::Shown { .. } => {}
            Verdict::Stale | Verdict::Dead | Verdict::Marked | Verdict::Hidden => return Ok(()),
            Verdict::Wide => return Err(Stop::GaveUp),
        }
        match entries_of(&*read.index, &self.checker.row, &mut self.entries)
            .map(|()| first_wanted(probe, &self.entries))
        {
            Ok(Some(entry)) => _ = loose.push(entry, key, place, false),
            Ok(None) => {}
            Err(_) if probe.order == Order::Any => _ = loose.push(&probe.ranges[0].entries.start, key, place, true),
            Err(_) => return Err(Stop::GaveUp),
        }
        Ok(())
    }

    fn advance(&mut self, read: &IndexRead, probe: &Probe) -> Result<bool, Stop> {
        self.has_restored = false;
        while self.repeats == 0 {
            let steps_max = (read.waste_max - self.waste).saturating_mul(STEPS_FOR_A_VERSION);
            if !self.candidates.advance(probe, steps_max)?.ok_or(Stop::GaveUp)? {
                return Ok(false);
            }
            let candidate = self.candidates.present();
            if self.passing.as_ref().zip(candidate.place).is_some_and(|(passing, place)| !passing.may_have(place)) {
                self.candidates.steps += 1;
                continue;
            }
            if let Some(place) = candidate.place.filter(|_| self.is_index_only && self.candidates.is_certain(probe))
                && self.checker.surely_shows(place)?
                && read.index.restore(
                    &candidate.entry,
                    read.places.as_deref().unwrap_or_default(),
                    &mut self.checker.row,
                )
            {
                self.checker.key.clear();
                self.has_restored = true;
                return Ok(true);
            }
            match self.checker.check(&candidate.key, candidate.place)? {
                Verdict::Shown { times } if self.candidates.is_certain(probe) => self.repeats = times,
                Verdict::Shown { times } => match entries_of(&*read.index, &self.checker.row, &mut self.entries) {
                    Err(_) if candidate.is_untold => self.repeats = times,
                    Ok(()) if first_wanted(probe, &self.entries) == Some(&candidate.entry) => self.repeats = times,
                    // A run's candidate for tokens is never stale in this way, but only loose.
                    Ok(()) if probe.wanted.is_some() && candidate.place.is_some() => {}
                    Ok(()) if self.entries.iter().any(|entry| entry.bytes == candidate.entry) => {}
                    _ => self.candidates.blame(candidate.holder, candidate.place),
                },
                Verdict::Stale => self.candidates.blame(candidate.holder, candidate.place),
                Verdict::Dead => {
                    self.candidates.blame(candidate.holder, candidate.place);
                    self.candidates.note_dead();
                }
                Verdict::Marked => {
                    self.candidates.steps += 1;
                    self.candidates.note_dead();
                    continue;
                }
                Verdict::Hidden => {}
                Verdict::Wide => return Err(Stop::GaveUp),
            }
            self.add_waste(read, (self.repeats == 0).into())?;
        }
        self.repeats -= 1;
        Ok(true)
    }

    fn add_waste(&mut self, read: &IndexRead, versions: u64) -> Result<(), Stop> {
        self.waste += versions;
        if self.waste > read.waste_max || versions > 0 && read.interrupt.is_interrupted() {
            Err(Stop::GaveUp)
        } else {
            Ok(())
        }
    }
}

/// The entry at which a probe gives a row that has these, if it gives it.
#[inline]
fn first_wanted<'a>(probe: &Probe, entries: &'a Entries) -> Option<&'a [u8]> {
    if let Some(wanted) = &probe.wanted {
        return wanted.is_met_by(entries).then_some(&[]);
    }
    let is_within = |entry: &&[u8]| {
        let begun = probe.ranges.partition_point(|range| range.entries.start[..] <= **entry);
        probe.ranges[..begun].last().is_some_and(|range| range.entries.contains(entry))
    };
    let within = entries.iter().map(|entry| entry.bytes).filter(is_within);
    if probe.order == Order::Descending { within.max() } else { within.min() }
}
