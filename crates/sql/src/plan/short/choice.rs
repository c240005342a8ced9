//! Which of a way's paths one execution takes. The store estimates each for the very values that are
//! sought, so a common key and a rare one may go different ways in one kept plan.

use std::sync::Arc;

use freshet_types::database::View;
use freshet_types::index::{Entries, EntryRange, Found, Index, IndexRead, Order, Probe, Sieve, Wanted};
use freshet_types::{KeyRange, SqlResult, key};

use super::budget::too_long;
use super::path::{Leg, Path, Sequence};
use super::way::{SMALL_TABLE_ROWS, Way};
use crate::indexes::rows_within;
use crate::memory::Tally;
use crate::plan::access::Keys;
use crate::plan::search::{Contents, Search};
use crate::scalar::Scope;

/// Reading so few rows costs about as much as asking for another estimate.
const FEW_ROWS: f64 = 16.0;
/// How many rows a LIMIT is taken to want.
const PAGE_ROWS: f64 = 25.0;
/// So many of an index's entries are listed in the time of one fetch, and no more than the second in all.
const LISTED_PER_FETCHED: f64 = 25.0;
const LISTED_ROWS_MAX: f64 = 80_000.0;
const ROWS_WORTH_INTERSECTING: f64 = 32.0;
/// A skip scan goes through so many values at most. Finding each is a probe, so it is tried only
/// if every other path has many rows.
const SKIPPED_VALUES_MAX: usize = 32;
const ROWS_WORTH_SKIPPING: f64 = 500.0;
/// How many stale or unindexed versions it may look at for each value.
const SKIP_WASTE_MAX: u64 = 10_000;

/// A path with one execution's values.
pub struct Opened<'a> {
    pub path: &'a Path,
    /// The last is read first.
    pub reads: Vec<Read<'a>>,
    /// About how many rows it has, if that has been asked.
    pub rows: Option<f64>,
}

/// One question to the store.
pub enum Read<'a> {
    Keys { keys: Keys, descending: bool },
    Probe(&'a Search, Probe),
}

/// The path to take.
pub struct Choice<'a> {
    pub best: Opened<'a>,
    /// If `best` was chosen in the hope of stopping early, the path that has the fewest rows in all.
    pub narrowest: Option<Opened<'a>>,
}

/// Opens and weighs the paths of one way.
pub struct Chooser<'a, 's> {
    pub way: &'a Way,
    pub view: &'s dyn View,
    pub scope: Scope<'s>,
}

impl<'a> Chooser<'a, '_> {
    /// Fails if the table would have to be searched.
    pub fn choose(&self) -> SqlResult<Choice<'a>> {
        let (way, mut weighed) = (self.way, Vec::new());
        for (number, &path) in way.candidates.iter().enumerate() {
            let will_do = |(rows, other): &(f64, Opened<'_>)| {
                *rows < ROWS_WORTH_SKIPPING || way.stops_early && other.path.is_ordered()
            };
            if way.paths[path].search().is_some_and(Search::skips) && weighed.iter().any(will_do) {
                continue;
            }
            let Some(mut opened) = self.open(&way.paths[path])? else { continue };
            let is_only = weighed.is_empty() && number + 1 == way.candidates.len();
            if is_only || opened.path.search().is_some_and(Search::finds_one_row) {
                return Ok(Choice { best: opened, narrowest: None });
            }
            let rows = *opened.rows.insert(self.estimate(&opened.reads));
            if rows <= FEW_ROWS {
                return Ok(Choice { best: opened, narrowest: None });
            }
            weighed.push((rows, opened));
        }
        weighed.sort_by(|(left, _), (right, _)| left.total_cmp(right));
        let mut weighed = weighed.into_iter();
        let Some((fewest, mut narrowest)) = weighed.next() else { return self.last_resort() };
        self.intersect(&mut narrowest, fewest, weighed.as_slice());
        // An ordered path is taken to have the narrowest one's rows spread evenly among its own.
        let is_sooner =
            |(rows, opened): &(f64, Opened<'_>)| opened.path.is_ordered() && PAGE_ROWS * rows / fewest < fewest;
        Ok(match weighed.find(is_sooner).filter(|_| way.stops_early && !narrowest.path.is_ordered()) {
            Some((_, best)) => Choice { best, narrowest: Some(narrowest) },
            None => Choice { best: narrowest, narrowest: None },
        })
    }

    /// Has a path of so many rows fetch only those that one of the others has too, if listing that one's costs less.
    fn intersect(&self, opened: &mut Opened<'_>, rows: f64, others: &[(f64, Opened<'_>)]) {
        let [Read::Probe(_, probe)] = &mut opened.reads[..] else { return };
        let fetched = if self.way.stops_early && opened.path.is_ordered() { PAGE_ROWS } else { rows };
        let narrows = |(listed, other): &&(f64, Opened<'_>)| {
            *listed <= (fetched * LISTED_PER_FETCHED).min(LISTED_ROWS_MAX)
                && !opened.path.used.includes(other.path.used)
        };
        let Some((listed, other)) = others.iter().find(narrows).filter(|_| fetched >= ROWS_WORTH_INTERSECTING) else {
            return;
        };
        let [Read::Probe(search, Probe { ranges, wanted, .. })] = &other.reads[..] else { return };
        let share = listed / rows_within(self.view, &self.way.table, &KeyRange::default()).max(1.0);
        if share < 0.5 {
            let wanted = wanted
                .clone()
                .unwrap_or_else(|| Wanted::AtLeast(1, ranges.iter().cloned().map(Wanted::Within).collect()));
            probe.sieve = Some(Sieve { index: search.index.clone(), wanted });
            // The two conditions may well go together.
            opened.rows = Some(rows * share.sqrt());
        }
    }

    fn last_resort(&self) -> SqlResult<Choice<'a>> {
        let best = self.open(&self.way.paths[0])?.filter(|it| self.estimate(&it.reads) <= SMALL_TABLE_ROWS);
        Ok(Choice { best: best.ok_or_else(too_long)?, narrowest: None })
    }

    /// `None` if this execution cannot use the path.
    pub fn open(&self, path: &'a Path) -> SqlResult<Option<Opened<'a>>> {
        if !self.scope.context.session.allows_index_scans && path.uses_index() {
            return Ok(None);
        }
        for condition in &path.unless {
            if condition.holds(&self.scope)? {
                return Ok(None);
            }
        }
        let mut reads = Vec::with_capacity(path.legs.len());
        for leg in path.legs.iter().rev() {
            match leg {
                Leg::Key(access) => {
                    let keys = access.keys(&self.scope, &mut Tally::default())?;
                    reads.push(Read::Keys { keys, descending: access.descending });
                }
                Leg::Index(search) => {
                    let Some(mut probe) = search.probe(&self.scope, self)? else { return Ok(None) };
                    if let Sequence::ByIndex(ordered) = &path.sequence {
                        let second = search.direct(&mut probe, ordered, &self.scope)?;
                        reads.extend(second.map(|probe| Read::Probe(search, probe)));
                    }
                    reads.push(Read::Probe(search, probe));
                }
            }
        }
        Ok(Some(Opened { path, reads, rows: None }))
    }

    /// About how many rows the reads would give.
    pub fn estimate(&self, reads: &[Read<'_>]) -> f64 {
        let rows = |read: &Read<'_>| match read {
            Read::Keys { keys: Keys::Ranges(ranges), .. } => {
                ranges.iter().map(|range| rows_within(self.view, &self.way.table, range)).sum()
            }
            Read::Keys { keys, .. } => keys.count() as f64,
            Read::Probe(search, probe) => {
                search.rows_of(probe, self.view, &self.way.table, &self.scope.context.interrupt)
            }
        };
        reads.iter().map(rows).sum()
    }
}

impl Contents for Chooser<'_, '_> {
    fn starts(&self, search: &Search, mut ranges: Vec<EntryRange>, part: usize) -> SqlResult<Option<Vec<Vec<u8>>>> {
        let interrupt = Arc::new(self.scope.context.interrupt.clone());
        let memory = Some(self.scope.context.runtime.memory.clone() as _);
        let read =
            IndexRead { index: search.index.clone(), places: None, waste_max: SKIP_WASTE_MAX, interrupt, memory };
        let Some(mut scan) = self.view.scan_index(self.way.table.id, read) else { return Ok(None) };
        let (mut starts, mut entries) = (Vec::new(), Entries::default());
        while starts.len() <= SKIPPED_VALUES_MAX {
            scan.seek(Probe { ranges: ranges.clone(), order: Order::Ascending, ..Probe::default() });
            entries.clear();
            match scan.next()? {
                Found::Row { row, .. } if search.index.entries(row, &mut entries).is_ok() => {}
                Found::End => return Ok(Some(starts)),
                _ => break,
            }
            let Some(start) = entries.iter().next().and_then(|entry| entry.prefixes().nth(part)) else { break };
            let next = key::successor(start).expect("a value begins with a small byte");
            ranges.retain(|range| range.entries.end.as_ref().is_none_or(|end| *end > next));
            if let Some(range) = ranges.first_mut().filter(|range| range.entries.start < next) {
                range.entries.start = next;
            }
            starts.push(start.to_vec());
        }
        Ok(None)
    }
}
