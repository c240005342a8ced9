//! A probe's candidates in order, merged from runs, sheets and logs, one range after another.
//!
//! A run is searched only if its bounds and its filter allow, and not before the merge has come as far
//! as its bound. So "the latest 20" of a column that grows with time searches one or two.
//!
//! The candidates of a probe [of tokens](super::postings) all have the empty entry. So the engine's
//! come first, in the order of their keys, and then those of one run after another.

use std::cmp::Ordering;
use std::collections::VecDeque;
use std::io;
use std::ops::{Bound, Range};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use freshet_segments::index_runs::{IndexRun, PrefixHash, RunReader};
use freshet_types::KeyRange;
use freshet_types::index::{Order, Probe};

use super::postings::{Effort, Postings};
use super::sources::{Sources, log_bounds, prefix_hash};
use crate::indexes::{Covering, KeyedEntry, Member};

/// A probe that has more untold versions than this to work out gives up, whatever it may waste.
const UNTOLD_MAX: u64 = 32 << 10;
/// Stepping over an entry costs about this part of looking at a version.
pub const STEPS_FOR_A_VERSION: u64 = 16;
/// A stream steps over at most so many entries before the merge has come as far. A folded segment may
/// have left a hundred thousand in a row, and a probe that wants one page must not pay for them all.
const STEPS_AHEAD_MAX: u64 = 8;
/// The indexer looks at a sheet or a log each time that so many more of its candidates were of no use.
const WASTE_FOR_A_CALL: u64 = 32;

/// A row that may have an entry.
#[derive(Default)]
pub struct Candidate {
    pub entry: Vec<u8>,
    /// Empty for a segment's candidate.
    pub key: Vec<u8>,
    /// It stands for a row whose entries cannot be told even at the snapshot.
    pub is_untold: bool,
    /// `None` for the engine's candidate.
    pub place: Option<Place>,
    pub holder: Holder,
    /// Of its entry, if it was found by reading a run's entries in order.
    pub run_rank: Option<u64>,
}

/// One version of one segment.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Place {
    pub segment: u64,
    pub number: u32,
}

/// What held a candidate, by its index among those of its kind in the [`Sources`].
#[derive(Clone, Copy, Default)]
pub enum Holder {
    Run(usize),
    Sheet(usize),
    Log(usize),
    /// The probe worked it out by itself.
    #[default]
    Nobody,
}

impl Candidate {
    #[inline]
    fn rank(&self) -> (&[u8], Option<Place>, &[u8], bool) {
        (&self.entry, self.place, &self.key, self.is_untold)
    }
}

pub struct Candidates {
    sources: Arc<Sources>,
    /// One for each holder.
    streams: Vec<Stream>,
    /// The indexes of the streams that are at a candidate. The one whose candidate comes next is last.
    open: Vec<usize>,
    /// Those that are yet to be searched for the present range. The one with the nearest bound is last.
    waiting: Vec<usize>,
    /// The candidates that nobody holds, with the next one last.
    loose: Vec<Candidate>,
    ranges_begun: usize,
    hash: Option<PrefixHash>,
    present: Candidate,
    has_present: bool,
    /// For each run that has had any, the last of its neighbouring entries that were all dead.
    dead: Vec<(usize, Range<u64>)>,
    /// How many entries this probe has stepped over.
    pub steps: u64,
    /// The same for the lists of tokens, whose steps no rewriting would spare.
    effort: Effort,
    /// Whether the present candidate's version may fail what the probe wants.
    is_present_loose: bool,
}

/// What is left of one holder's candidates in the present range.
#[derive(Default)]
struct Stream {
    holder: Holder,
    head: Candidate,
    /// If so, the head is of no use, and only says how far the stream has come.
    has_paused: bool,
    /// For a run or a sheet: its entries, and the ranks that are left.
    entries: Option<RunReader>,
    ranks: Range<u64>,
    /// The ranks that a count has passed and could not count, which come first.
    uncounted: VecDeque<u64>,
    /// For a probe of tokens, in place of the ranks.
    postings: Option<Box<Postings>>,
    /// For a run: whether the snapshot may see what each of its writers wrote.
    may_all_show: bool,
    /// For a sheet.
    keys: Option<RunReader>,
}

/// What a stream's move came to.
enum Moved {
    ToCandidate,
    /// Past one entry that is of no use.
    Past,
    ToEnd,
}

fn directed(probe: &Probe, order: Ordering) -> Ordering {
    if probe.order == Order::Descending { order.reverse() } else { order }
}

fn run_of(sources: &Sources, holder: Holder) -> Option<&IndexRun> {
    match holder {
        Holder::Run(index) => Some(&sources.coverage.runs[index].run.run),
        Holder::Sheet(index) => Some(sources.sheet(index).1),
        Holder::Log(_) | Holder::Nobody => None,
    }
}

/// No entry of the holder comes before this in the probe's order. `None` is no bound.
fn bound_of<'a>(sources: &'a Sources, holder: Holder, probe: &Probe) -> Option<&'a [u8]> {
    let run = run_of(sources, holder).filter(|_| probe.wanted.is_none() || matches!(holder, Holder::Run(_)))?;
    if probe.order == Order::Descending { run.end() } else { Some(run.start()) }
}

impl Candidates {
    pub fn new(sources: Arc<Sources>) -> Candidates {
        let holders = (sources.runs().map(|(index, _)| Holder::Run(index)))
            .chain((0..sources.sheets().count()).map(Holder::Sheet))
            .chain((0..sources.logs().count()).map(Holder::Log))
            .chain([Holder::Nobody]);
        let may_all_show = |holder| matches!(holder, Holder::Run(run) if sources.coverage.runs[run].writers.iter().all(|it| sources.may_show(*it)));
        let mut streams = Vec::with_capacity(holders.size_hint().1.unwrap_or(0));
        streams.extend(holders.map(|holder| Stream {
            holder,
            may_all_show: may_all_show(holder),
            ..Stream::default()
        }));
        let (open, waiting, loose, present) = Default::default();
        Candidates {
            sources,
            streams,
            open,
            waiting,
            loose,
            ranges_begun: 0,
            hash: None,
            present,
            has_present: false,
            dead: Vec::new(),
            steps: 0,
            effort: Effort::default(),
            is_present_loose: false,
        }
    }

    /// The versions whose entries their holders could not tell. `None` if there are over `count_max`.
    pub fn untold(&mut self, count_max: u64) -> io::Result<Option<Vec<Candidate>>> {
        let (sources, mut untold) = (&*self.sources, Vec::new());
        for stream in &mut self.streams {
            let Some(run) = run_of(sources, stream.holder).filter(|run| run.untold_count() > 0) else { continue };
            let mut reader = run.untold();
            for rank in 0..run.untold_count() {
                if stream.identify(sources, reader.read(rank, &mut Vec::new())?)? {
                    untold.push(std::mem::take(&mut stream.head));
                }
                if untold.len() as u64 > count_max.min(UNTOLD_MAX) {
                    // What the reader does instead costs at least as much, so these still pay.
                    untold.iter().for_each(|candidate| self.blame(candidate.holder, candidate.place));
                    return Ok(None);
                }
            }
        }
        for (index, (log, position)) in sources.logs().enumerate() {
            let candidate =
                |key: &Vec<u8>| Candidate { key: key.clone(), holder: Holder::Log(index), ..Candidate::default() };
            untold.extend(log.sorted(position).read().untold.iter().map(candidate));
        }
        Ok(Some(untold))
    }

    /// Starts a probe, which has these candidates besides those that the holders have sorted.
    pub fn begin(&mut self, probe: &Probe, mut loose: Vec<Candidate>) {
        loose.sort_unstable_by(|a, b| directed(probe, b.rank().cmp(&a.rank())));
        self.open.clear();
        self.waiting.clear();
        (self.loose, self.ranges_begun, self.has_present, self.steps) = (loose, 0, false, 0);
        self.effort = Effort::default();
    }

    /// The candidate that [`Candidates::advance`] has come to.
    pub fn present(&self) -> &Candidate {
        &self.present
    }

    /// Whether the probe wants the present candidate's row just here, provided that its version shows.
    pub fn is_certain(&self, probe: &Probe) -> bool {
        let Holder::Run(index) = self.present.holder else { return false };
        if probe.wanted.is_some() {
            return !self.is_present_loose;
        }
        let is_first = probe.order != Order::Descending && self.present.entry == probe.ranges[0].entries.start;
        is_first || !self.sources.coverage.runs[index].run.has_several
    }

    /// Counts a candidate that was of no use against what held it, which is rewritten once that pays.
    pub fn blame(&self, holder: Holder, place: Option<Place>) {
        let sources = &*self.sources;
        let waste = match (holder, place.and_then(|place| sources.set.get(place.segment))) {
            (_, Some(piece)) => {
                piece.wasted_steps.fetch_add(STEPS_FOR_A_VERSION, Relaxed);
                return;
            }
            (Holder::Sheet(index), _) => Some(&sources.sheet(index).0.waste),
            (Holder::Log(index), _) => sources.logs().nth(index).map(|(log, _)| &log.waste),
            _ => None,
        };
        if waste.is_some_and(|waste| (1 + waste.fetch_add(1, Relaxed)).is_multiple_of(WASTE_FOR_A_CALL)) {
            sources.snapshot.shared.indexes.for_sheets.push(sources.table);
        }
    }

    /// Notes that no snapshot from the probe's on shows the present candidate's version.
    pub fn note_dead(&mut self) {
        let Candidate { holder: Holder::Run(run), run_rank: Some(rank), .. } = self.present else { return };
        match self.dead.iter_mut().find(|(other, _)| *other == run) {
            Some((_, ranks)) if rank == ranks.end => ranks.end += 1,
            Some((_, ranks)) if rank + 1 == ranks.start => ranks.start -= 1,
            Some((_, ranks)) => tell_dead(&self.sources, run, std::mem::replace(ranks, rank..rank + 1)),
            None => self.dead.push((run, rank..rank + 1)),
        }
    }

    /// Moves on, and says whether there is another candidate. `None` if the probe has stepped over more
    /// than `steps_max` entries.
    pub fn advance(&mut self, probe: &Probe, steps_max: u64) -> io::Result<Option<bool>> {
        self.effort.steps_max = steps_max;
        while self.steps <= steps_max {
            if let Some(index) = self.waiting.last().copied().filter(|&index| self.is_due(probe, index)) {
                self.waiting.pop();
                let range = self.range(probe);
                if self.streams[index].search(&self.sources, probe, range, self.hash)? {
                    self.move_stream(probe, index, true, steps_max)?;
                }
            } else if let Some(index) = self.open.pop_if(|index| self.streams[*index].has_paused) {
                self.move_stream(probe, index, false, steps_max)?;
            } else if let Some(index) = self.open.pop() {
                let Stream { head, postings, .. } = &self.streams[index];
                self.is_present_loose = postings.as_ref().is_some_and(|it| it.is_loose);
                let is_repeat = self.has_present && head.rank() == self.present.rank();
                self.present.entry.clone_from(&head.entry);
                self.present.key.clone_from(&head.key);
                (self.present.is_untold, self.present.place, self.present.holder) =
                    (head.is_untold, head.place, head.holder);
                (self.present.run_rank, self.has_present) = (head.run_rank, true);
                self.move_stream(probe, index, false, steps_max)?;
                if !is_repeat {
                    return Ok(Some(true));
                }
            } else if self.ranges_begun < probe.ranges.len() {
                self.begin_range(probe);
            } else {
                return Ok(Some(false));
            }
        }
        Ok(None)
    }

    /// Takes the versions that `counts` out of the present run's next so many entries, and returns how many
    /// those are. No entry is read, and nothing is merged.
    pub fn count_ahead<E: From<io::Error>>(
        &mut self,
        probe: &Probe,
        entries_max: u64,
        mut counts: impl FnMut(Place) -> Result<bool, E>,
    ) -> Result<u64, E> {
        let Holder::Run(index) = self.present.holder else { return Ok(0) };
        let Covering { run, is_live, .. } = &self.sources.coverage.runs[index];
        let stream = self.streams.iter_mut().find(|it| matches!(it.holder, Holder::Run(other) if other == index));
        let Some(Stream { entries: Some(entries), ranks, uncounted, .. }) = stream else { return Ok(0) };
        if run.has_several || probe.order != Order::Any || probe.wanted.is_some() || !uncounted.is_empty() {
            return Ok(0);
        }
        let mut count = 0;
        for rank in ranks.by_ref().take(entries_max as usize) {
            let number = entries.number(rank)?;
            let member = run.member_at(number);
            let Member { segment, first, .. } = run.members[member];
            if is_live[member] && counts(Place { segment, number: number - first })? {
                count += 1;
            } else {
                uncounted.push_back(rank);
            }
        }
        Ok(count)
    }

    fn range_index(&self, probe: &Probe) -> usize {
        if probe.order == Order::Descending { probe.ranges.len() - self.ranges_begun } else { self.ranges_begun - 1 }
    }

    fn range<'a>(&self, probe: &'a Probe) -> &'a KeyRange {
        &probe.ranges[self.range_index(probe)].entries
    }

    fn begin_range(&mut self, probe: &Probe) {
        self.ranges_begun += 1;
        self.hash = prefix_hash(&probe.ranges[self.range_index(probe)]);
        let (range, sources, streams) = (self.range(probe), &*self.sources, &self.streams);
        let overlaps = |index: &usize| run_of(sources, streams[*index].holder).is_none_or(|run| run.overlaps(range));
        self.waiting.extend((0..streams.len()).filter(overlaps));
        self.waiting.sort_unstable_by(|&a, &b| {
            match [b, a].map(|index| bound_of(sources, streams[index].holder, probe)) {
                [Some(b), Some(a)] => directed(probe, b.cmp(a)),
                [b, a] => b.cmp(&a),
            }
        });
    }

    /// Whether a waiting stream may have the next candidate, or one equal to it.
    fn is_due(&self, probe: &Probe, index: usize) -> bool {
        let next = self.open.last().map(|&next| &self.streams[next].head.entry);
        let bound = bound_of(&self.sources, self.streams[index].holder, probe);
        bound.zip(next).is_none_or(|(bound, next)| directed(probe, bound.cmp(next)).is_le())
    }

    /// Moves a stream to its next candidate, and puts it among the open ones if it has one.
    fn move_stream(&mut self, probe: &Probe, index: usize, is_first: bool, steps_max: u64) -> io::Result<()> {
        let (range, steps_before) = (self.range(probe), self.steps);
        let (sources, stream) = (&*self.sources, &mut self.streams[index]);
        stream.has_paused = false;
        let has_candidate = match stream.holder {
            // Those of its candidates are among the loose ones.
            Holder::Log(_) if probe.wanted.is_some() => false,
            Holder::Log(log) => stream.move_in_log(sources, log, probe, range, is_first),
            Holder::Nobody => {
                self.loose.pop_if(|next| range.contains(&next.entry)).map(|it| stream.head = it).is_some()
            }
            Holder::Run(_) | Holder::Sheet(_) => loop {
                match stream.move_in_run(sources, probe, &mut self.effort)? {
                    Moved::Past if self.steps - steps_before == STEPS_AHEAD_MAX => {
                        (self.steps, stream.has_paused) = (self.steps + 1, true);
                        break true;
                    }
                    Moved::Past if self.steps <= steps_max => self.steps += 1,
                    moved => break matches!(moved, Moved::ToCandidate),
                }
            },
        };
        if let (Holder::Run(run), steps @ 1..) = (stream.holder, self.steps - steps_before) {
            sources.coverage.runs[run].run.waste.fetch_add(steps, Relaxed);
        }
        if has_candidate {
            let rank = |index: usize| self.streams[index].head.rank();
            let place = self.open.partition_point(|&other| directed(probe, rank(other).cmp(&rank(index))).is_gt());
            self.open.insert(place, index);
        }
        Ok(())
    }
}

impl Drop for Candidates {
    fn drop(&mut self) {
        self.dead.drain(..).for_each(|(run, ranks)| tell_dead(&self.sources, run, ranks));
    }
}

fn tell_dead(sources: &Sources, run: usize, ranks: Range<u64>) {
    sources.coverage.runs[run].run.dead.add(ranks, sources.snapshot.pin.lsn);
}

impl Stream {
    /// Finds the range in the holder's run, if it has one. Returns false if it has nothing there.
    fn search(
        &mut self,
        sources: &Sources,
        probe: &Probe,
        range: &KeyRange,
        hash: Option<PrefixHash>,
    ) -> io::Result<bool> {
        let Some(run) = run_of(sources, self.holder) else { return Ok(true) };
        self.postings = None;
        if let Some(wanted) = &probe.wanted {
            self.head.entry.clear();
            self.postings = Postings::open(run, wanted)?.map(Box::new);
            return Ok(self.postings.is_some());
        }
        if !hash.map_or(Ok(true), |hash| run.may_hold(hash))? {
            return Ok(false);
        }
        self.uncounted.clear();
        self.ranks = self.entries.get_or_insert_with(|| run.entries()).ranks(range)?;
        if let Holder::Run(index) = self.holder {
            self.ranks = sources.coverage.runs[index].run.dead.trim(self.ranks.clone(), sources.snapshot.pin.lsn);
        }
        Ok(!self.ranks.is_empty())
    }

    fn move_in_run(&mut self, sources: &Sources, probe: &Probe, effort: &mut Effort) -> io::Result<Moved> {
        let number = match &mut self.postings {
            Some(postings) => {
                self.head.run_rank = None;
                postings.next(effort)?
            }
            None => {
                let rank = match probe.order {
                    Order::Descending => self.ranks.next_back(),
                    _ => self.uncounted.pop_front().or_else(|| self.ranks.next()),
                };
                let entries = self.entries.as_mut().expect("the run has been searched");
                self.head.run_rank = rank;
                rank.map(|rank| entries.read(rank, &mut self.head.entry)).transpose()?
            }
        };
        let Some(number) = number else {
            self.postings = None;
            return Ok(Moved::ToEnd);
        };
        Ok(if self.identify(sources, number)? { Moved::ToCandidate } else { Moved::Past })
    }

    /// Fills in the head from a run's number. Returns false if that is of a segment which does not count.
    fn identify(&mut self, sources: &Sources, number: u32) -> io::Result<bool> {
        self.head.holder = self.holder;
        match self.holder {
            Holder::Run(index) => {
                let covering = &sources.coverage.runs[index];
                let index = covering.run.member_at(number);
                let member = &covering.run.members[index];
                self.head.key.clear();
                self.head.place = Some(Place { segment: member.segment, number: number - member.first });
                let may_show =
                    || sources.set.get(member.segment).is_some_and(|it| sources.may_show(it.summary().staged_by));
                Ok(covering.is_live[index] && (self.may_all_show || may_show()))
            }
            Holder::Sheet(index) => {
                let keys = self.keys.get_or_insert_with(|| sources.sheet(index).0.keys.entries());
                keys.read(number.into(), &mut self.head.key).map(|_| true)
            }
            Holder::Log(_) | Holder::Nobody => unreachable!("only runs have numbers"),
        }
    }

    /// A log may gain entries meanwhile, so each move searches it again, from the last candidate.
    fn move_in_log(&mut self, sources: &Sources, log: usize, probe: &Probe, range: &KeyRange, is_first: bool) -> bool {
        let (log, position) = sources.logs().nth(log).expect("the stream has a log");
        let (mut bounds, is_descending) = (log_bounds(range), probe.order == Order::Descending);
        if !is_first {
            let passed = if is_descending { &mut bounds.1 } else { &mut bounds.0 };
            *passed = Bound::Excluded(KeyedEntry::new(&self.head.entry, &self.head.key));
        }
        let sorted = log.sorted(position).read();
        let mut within = sorted.entries.range(bounds);
        let Some(KeyedEntry { entry, key }) = (if is_descending { within.next_back() } else { within.next() }) else {
            return false;
        };
        entry[..].clone_into(&mut self.head.entry);
        key[..].clone_into(&mut self.head.key);
        self.head.holder = self.holder;
        true
    }
}
