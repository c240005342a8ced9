//! One index of one table: its runs, and which of the table's segments they cover.
//!
//! Runs and segments change apart. Matching them costs a step for each segment, so it is done once
//! after a change of either, and the probes in between share the outcome.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64};

use freshet_types::index::{Index, IndexId};
use freshet_types::{TableId, Xid};
use parking_lot::RwLock;
use rustc_hash::FxHashSet;

use super::segment_run::SegmentRun;
use crate::segments::{SegmentSet, TreeId};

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
        let coverage = known(&runs).unwrap_or_else(|| Arc::new(Coverage::new(&runs.all, table, set)));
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
        Coverage { tree: set.of(table).id(), runs, lacking: lacking.collect() }
    }
}
