//! One index of one table: its runs, and which of the table's segments they cover.
//!
//! Runs and segments change apart. Matching them costs a step for each segment, so it is done once
//! after a change of either, and the probes in between share the outcome.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, OnceLock};

use freshet_types::index::{Index, IndexId};
use freshet_types::{Fault, KeyRange, TableId, Xid, key};
use parking_lot::RwLock;
use rustc_hash::{FxHashMap, FxHashSet};

use super::keys_only::KeysOnly;
use super::segment_run::SegmentRun;
use crate::segments::{Piece, PieceTree, SegmentSet, TreeId};

/// All of a segment counts as contested if more than so many others overlap it, or more than so many newer ones.
const OVERLAPPING_MAX: usize = 256;
const RIVALS_MAX: usize = 4;
const ALL_NUMBERS: Range<u32> = 0..u32::MAX;

/// An index that the store keeps.
pub struct KeptIndex {
    pub id: IndexId,
    pub index: Arc<dyn Index>,
    /// Whether the [source](freshet_types::database::IndexSource) names it. If not, it goes once idle.
    pub is_declared: AtomicBool,
    /// The indexer's tick at which it was last declared or probed, and that at which it was last probed.
    pub wanted_at: AtomicU64,
    pub probed_at: AtomicU64,
    runs: RwLock<Runs>,
}

#[derive(Default)]
struct Runs {
    /// Those with the most members first.
    all: Vec<Arc<SegmentRun>>,
    coverage: Option<Arc<Coverage>>,
}

/// How one set of a table's segments is found through an index. Each is in one run, or is lacking.
pub struct Coverage {
    tree: TreeId,
    pub runs: Vec<Covering>,
    /// The numbers of the segments that have no run.
    pub lacking: Vec<u64>,
    /// For each segment, the numbers of its versions whose keys another may have too. Worked out when first needed.
    contested: FxHashMap<u64, OnceLock<Vec<Range<u32>>>>,
}

/// A run that covers at least one segment.
#[derive(Clone)]
pub struct Covering {
    pub run: Arc<SegmentRun>,
    /// For each member, whether this run is the one to cover it.
    pub is_live: Vec<bool>,
    pub live_versions: u64,
    /// The transactions that staged the live members. `None` stands for committed ones.
    pub writers: BTreeSet<Option<Xid>>,
}

impl Covering {
    /// The versions of all the run's members, live or not.
    pub fn versions(&self) -> u64 {
        self.run.members.last().map_or(0, |last| u64::from(last.first) + u64::from(last.versions))
    }
}

impl KeptIndex {
    pub fn new(index: Arc<dyn Index>, tick: u64) -> KeptIndex {
        let (is_declared, probed_at, runs) = Default::default();
        KeptIndex { id: index.id(), index, is_declared, wanted_at: AtomicU64::new(tick), probed_at, runs }
    }

    /// Adds the `new` runs, and drops those that are `obsolete`. Their files go with their last readers.
    pub fn edit(&self, new: impl IntoIterator<Item = SegmentRun>, is_obsolete: impl Fn(&Arc<SegmentRun>) -> bool) {
        let mut runs = self.runs.write();
        let obsolete = Vec::from_iter(runs.all.extract_if(.., |run| is_obsolete(run)));
        obsolete.iter().for_each(|run| run.run.file().discard());
        let before = runs.all.len();
        runs.all.extend(new.into_iter().map(Arc::new));
        if runs.all.len() > before || !obsolete.is_empty() {
            runs.all.sort_by_key(|run| Reverse(run.members.len()));
            runs.coverage = None;
        }
        // Files are removed after the lock is free.
        drop(runs);
    }

    /// Whether any run has this segment among its members.
    pub fn has_run_of(&self, segment: u64) -> bool {
        self.runs.read().all.iter().rev().any(|run| run.members.iter().any(|member| member.segment == segment))
    }

    /// Every run, whether or not it covers anything.
    pub fn runs(&self) -> Vec<Arc<SegmentRun>> {
        self.runs.read().all.clone()
    }

    /// Matches the runs with the table's segments in `set`.
    pub fn coverage(&self, table: TableId, set: &SegmentSet) -> Arc<Coverage> {
        let known = |runs: &Runs| runs.coverage.clone().filter(|coverage| set.of(table).is(&coverage.tree));
        if let Some(coverage) = known(&self.runs.read()) {
            return coverage;
        }
        let mut runs = self.runs.write();
        let coverage = known(&runs).unwrap_or_else(|| {
            let mut coverage = Coverage::new(&runs.all, table, set);
            coverage.lacking.retain(|_| self.id != KeysOnly::ID);
            Arc::new(coverage)
        });
        runs.coverage.insert(coverage).clone()
    }
}

impl Coverage {
    /// Each segment goes to the first of `runs` that has it.
    pub fn new(runs: &[Arc<SegmentRun>], table: TableId, set: &SegmentSet) -> Coverage {
        let mut covered = FxHashSet::default();
        let cover = |run: &Arc<SegmentRun>| {
            let (mut is_live, mut live_versions, mut writers) = (Vec::new(), 0, BTreeSet::new());
            for member in &run.members {
                let piece = set.get(member.segment).filter(|_| covered.insert(member.segment));
                is_live.push(piece.is_some());
                live_versions += piece.map_or(0, |piece| piece.summary().versions);
                writers.extend(piece.map(|piece| piece.summary().staged_by));
            }
            (live_versions > 0).then(|| Covering { run: run.clone(), is_live, live_versions, writers })
        };
        let runs = runs.iter().filter_map(cover).collect();
        let lacking = set.of(table).iter().map(|piece| piece.number).filter(|number| !covered.contains(number));
        let contested = covered.iter().map(|&number| (number, OnceLock::new())).collect();
        Coverage { tree: set.of(table).id(), runs, lacking: lacking.collect(), contested }
    }

    /// The numbers of a piece's versions of whose keys a segment of `set` may have another that is as new.
    #[inline]
    pub fn contested(&self, set: &SegmentSet, piece: &Piece) -> Result<&[Range<u32>], Fault> {
        let Some(known) = self.contested.get(&piece.number) else { return Ok(std::slice::from_ref(&ALL_NUMBERS)) };
        match known.get() {
            Some(ranges) => Ok(ranges),
            None => contested_in(set.of(piece.table), piece).map(|ranges| &known.get_or_init(|| ranges)[..]),
        }
    }
}

/// The numbers of a piece's versions that lie among the keys of another which is not older.
fn contested_in(tree: &PieceTree, piece: &Piece) -> Result<Vec<Range<u32>>, Fault> {
    let summary = piece.summary();
    let keys = KeyRange { start: piece.from.clone(), end: key::successor(piece.last_key()) };
    let mut rivals = Vec::from_iter(tree.overlapping(&keys).take(OVERLAPPING_MAX + 1));
    let is_simple = summary.is_plain && piece.from == summary.first_key() && rivals.len() <= OVERLAPPING_MAX;
    rivals.retain(|other| other.number != piece.number && other.summary().positions.end() >= summary.positions.start());
    if !is_simple || rivals.len() > RIVALS_MAX {
        return Ok(vec![ALL_NUMBERS]);
    }
    let mut cursor = piece.segment.sharing_cursor();
    rivals.iter().map(|rival| Ok(cursor.count_below(&rival.from)?..cursor.count_below(rival.last_key())? + 1)).collect()
}
