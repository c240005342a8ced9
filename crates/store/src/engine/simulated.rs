//! A small merge tree for the simulator: a memtable over sorted runs, all in memory, with each run
//! also in a file on [`Env::disk`].
//!
//! It takes every liberty that the real engine may, and far more often. It flushes or compacts after
//! any write, merges runs from the middle of the pile, and changes filters in the middle of a row.
//! It holds bulk writers up for no reason, and is vacuumed often enough for a short run to see it.

use std::collections::BTreeMap;
use std::ops::{Bound, Range};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use freshet_env::Env;
use freshet_log::control;
use freshet_types::Fault;
use imbl::OrdMap;
use parking_lot::Mutex;

use super::{Access, Batch, Cursor, Engine, Entry, Filters, Setup, Usage};
use crate::flush_boundary::FlushBoundary;
use crate::layout::{self, Span};

const MANIFEST: &str = "MANIFEST";
const RUNS_MAX: usize = 4;
const WRITES_PER_FLUSH: u64 = 200;
const LOOKS_PER_BACKLOG: u64 = 16;
const VACUUM_PAUSE_MS_MAX: u64 = 3000;
const ENTRIES_PER_FILTER: u64 = 16;

/// `None` is a tombstone.
type Run = BTreeMap<Bytes, Option<Bytes>>;

pub struct Simulated {
    env: Env,
    dir: PathBuf,
    filters: Filters,
    flush_boundary: Arc<FlushBoundary>,
    tree: Mutex<Tree>,
}

#[derive(Default)]
struct Tree {
    memtable: Run,
    /// Oldest first, each with its file's number.
    runs: Vec<(u64, Arc<Run>)>,
    /// What cursors see: the memtable and the runs, merged.
    live: OrdMap<Bytes, Bytes>,
    /// The part of that which is in the memtable.
    recent: OrdMap<Bytes, Bytes>,
}

impl Tree {
    fn next_number(&self) -> u64 {
        self.runs.iter().map(|(number, _)| number + 1).max().unwrap_or(0)
    }
}

fn show(entries: &mut OrdMap<Bytes, Bytes>, key: &Bytes, value: &Option<Bytes>) {
    match value {
        Some(value) => entries.insert(key.clone(), value.clone()),
        None => entries.remove(key),
    };
}

fn run_path(dir: &Path, number: u64) -> PathBuf {
    dir.join(format!("{number:06}.run"))
}

fn run_bytes(run: &Run) -> u64 {
    run.iter().map(|(key, value)| (key.len() + value.as_ref().map_or(0, Bytes::len)) as u64).sum()
}

impl Simulated {
    pub fn open(env: &Env, setup: Setup) -> Result<Simulated, Fault> {
        let missing = |path: &Path| Fault::DamagedStore(format!("{} is missing", path.display()));
        let manifest = setup.dir.join(MANIFEST);
        if setup.create {
            control::write(env, &manifest, &Vec::<u64>::new())?;
        }
        let mut tree = Tree::default();
        for number in control::read::<Vec<u64>>(env, &manifest)?.ok_or_else(|| missing(&manifest))? {
            let path = run_path(setup.dir, number);
            let run: Run = control::read(env, &path)?.ok_or_else(|| missing(&path))?;
            run.iter().for_each(|(key, value)| show(&mut tree.live, key, value));
            tree.runs.push((number, Arc::new(run)));
        }
        Ok(Simulated {
            env: env.clone(),
            dir: setup.dir.to_owned(),
            filters: setup.filters,
            flush_boundary: setup.flush_boundary,
            tree: Mutex::new(tree),
        })
    }

    fn below(&self, bound: u64) -> u64 {
        self.env.random.next_u64() % bound
    }

    fn write_manifest(&self, dir: &Path, runs: &[(u64, Arc<Run>)]) -> Result<(), Fault> {
        control::write(&self.env, &dir.join(MANIFEST), &runs.iter().map(|(number, _)| number).collect::<Vec<_>>())
    }

    /// Puts `run` in the place of some runs, on disk and then in memory.
    fn install(&self, tree: &mut Tree, replaced: Range<usize>, run: Run) -> Result<(), Fault> {
        let (number, mut runs) = (tree.next_number(), tree.runs.clone());
        control::write(&self.env, &run_path(&self.dir, number), &run)?;
        let old: Vec<_> = runs.splice(replaced, [(number, Arc::new(run))]).collect();
        self.write_manifest(&self.dir, &runs)?;
        tree.runs = runs;
        old.iter().try_for_each(|(number, _)| {
            let path = run_path(&self.dir, *number);
            self.env.disk.remove(&path).map_err(Fault::disk(&path))
        })
    }

    fn flush_tree(&self, tree: &mut Tree) -> Result<(), Fault> {
        if tree.memtable.is_empty() {
            return Ok(());
        }
        self.flush_boundary.before_flush();
        let top = tree.runs.len();
        self.install(tree, top..top, tree.memtable.clone())?;
        tree.memtable.clear();
        tree.recent.clear();
        if tree.runs.len() > RUNS_MAX { self.merge_any_two(tree) } else { Ok(()) }
    }

    fn merge_any_two(&self, tree: &mut Tree) -> Result<(), Fault> {
        let first = self.below(tree.runs.len() as u64 - 1) as usize;
        self.merge(tree, first..first + 2, None)
    }

    /// A span that was asked for has one filter from end to end, as it has in RocksDB.
    fn merge(&self, tree: &mut Tree, inputs: Range<usize>, asked: Option<&Span>) -> Result<(), Fault> {
        let mut merged: Run = tree.runs[inputs.clone()].iter().flat_map(|(_, run)| Run::clone(run)).collect();
        let (mut keeps, mut dropped) = ((self.filters)(), Vec::new());
        for (key, value) in merged.iter_mut().filter(|(key, _)| asked.is_none_or(|span| span.contains(&key.to_vec()))) {
            if asked.is_none() && self.below(ENTRIES_PER_FILTER) == 0 {
                keeps = (self.filters)();
            }
            if value.take_if(|value| !keeps(key, value)).is_some() {
                dropped.push(key.clone());
            }
        }
        if inputs.start == 0 {
            merged.retain(|_, value| value.is_some());
        }
        let above = &tree.runs[inputs.end..];
        dropped.retain(|key| !tree.memtable.contains_key(key) && above.iter().all(|(_, run)| !run.contains_key(key)));
        self.install(tree, inputs, merged)?;
        dropped.iter().for_each(|key| show(&mut tree.live, key, &None));
        Ok(())
    }
}

impl Engine for Simulated {
    fn write(&self, mut batch: Batch) -> Result<(), Fault> {
        let mut tree = self.tree.lock();
        for (key, value) in batch.sorted() {
            let (key, value) = (Bytes::copy_from_slice(key), value.map(Bytes::copy_from_slice));
            show(&mut tree.live, &key, &value);
            show(&mut tree.recent, &key, &value);
            tree.memtable.insert(key, value);
        }
        match self.below(WRITES_PER_FLUSH) {
            0 => self.flush_tree(&mut tree),
            1 if tree.runs.len() > 1 => self.merge_any_two(&mut tree),
            _ => Ok(()),
        }
        .or_else(Fault::unless_full_disk)
    }

    fn delete_span(&self, span: &Span) -> Result<(), Fault> {
        let mut batch = Batch::default();
        within(&self.tree.lock().live, span).for_each(|(key, _)| batch.delete(key));
        self.write(batch)
    }

    fn cursor(&self, access: Access) -> Box<dyn Cursor> {
        let tree = self.tree.lock();
        let entries = if matches!(access, Access::RecentRow) { &tree.recent } else { &tree.live };
        Box::new(MapCursor::new(entries.clone(), access))
    }

    fn get_flushed(&self, key: &[u8]) -> Result<Option<Vec<u8>>, Fault> {
        let tree = self.tree.lock();
        Ok(tree.runs.iter().rev().find_map(|(_, run)| run.get(key)).cloned().flatten().map(Vec::from))
    }

    fn flush(&self) -> Result<(), Fault> {
        self.flush_tree(&mut self.tree.lock())
    }

    fn compact(&self, span: &Span) -> Result<(), Fault> {
        let mut tree = self.tree.lock();
        let compacted = self.flush_tree(&mut tree).and_then(|()| {
            let all = 0..tree.runs.len();
            self.merge(&mut tree, all, Some(span))
        });
        compacted.or_else(Fault::unless_full_disk)
    }

    fn stop(&self) {}

    /// Files are read only by `open`, which checks them.
    fn scrub(&self) -> Result<(), Fault> {
        Ok(())
    }

    fn checkpoint(&self, into: &Path, access: Access) -> Result<Box<dyn Cursor>, Fault> {
        let mut tree = self.tree.lock();
        self.flush_tree(&mut tree)?;
        self.env.disk.create_dir(into).map_err(Fault::disk(into))?;
        tree.runs.iter().try_for_each(|(number, run)| control::write(&self.env, &run_path(into, *number), run))?;
        self.write_manifest(into, &tree.runs)?;
        Ok(Box::new(MapCursor::new(tree.live.clone(), access)))
    }

    fn span_bytes(&self, span: &Span) -> u64 {
        within(&self.tree.lock().live, span).map(|(key, value)| (key.len() + value.len()) as u64).sum()
    }

    fn usage(&self) -> Usage {
        let tree = self.tree.lock();
        Usage {
            disk_bytes: tree.runs.iter().map(|(_, run)| run_bytes(run)).sum(),
            memory_bytes: run_bytes(&tree.memtable),
            memtable_bytes: 0,
            has_unflushed: !tree.memtable.is_empty(),
        }
    }

    fn resize(&self, _memory_bytes: u64) -> Result<(), Fault> {
        Ok(())
    }

    fn pace_compactions(&self, _rate_max: Option<f64>) {}

    fn is_behind(&self, _slack: u64) -> bool {
        self.below(LOOKS_PER_BACKLOG) == 0
    }

    fn vacuum_pause(&self) -> Duration {
        Duration::from_millis(self.below(VACUUM_PAUSE_MS_MAX))
    }
}

fn within<'a>(live: &'a OrdMap<Bytes, Bytes>, span: &'a Span) -> impl Iterator<Item = (&'a Bytes, &'a Bytes)> {
    live.range::<_, [u8]>((Bound::Included(&*span.start), Bound::Unbounded)).take_while(|(key, _)| **key < span.end)
}

struct MapCursor {
    live: OrdMap<Bytes, Bytes>,
    /// The cursor goes back no further.
    start: Vec<u8>,
    /// Without one, the cursor ends with the row that it last sought.
    end: Option<Vec<u8>>,
    here: Option<(Bytes, Bytes)>,
}

impl MapCursor {
    fn new(live: OrdMap<Bytes, Bytes>, access: Access) -> MapCursor {
        let end = match access {
            Access::Row | Access::PassingRow | Access::RecentRow => None,
            Access::Until(end) | Access::Bulk(end) => Some(end.to_vec()),
            Access::Back(span) => Some(span.end.clone()),
        };
        let start = if let Access::Back(span) = access { span.start.clone() } else { Vec::new() };
        MapCursor { live, start, end, here: None }
    }

    fn last_before(&self, end: &[u8]) -> Option<(Bytes, Bytes)> {
        let last = self.live.range::<_, [u8]>((Bound::Unbounded, Bound::Excluded(end))).next_back();
        last.filter(|(key, _)| key[..] >= self.start[..]).map(|(key, value)| (key.clone(), value.clone()))
    }

    fn move_to(&mut self, from: Bound<&[u8]>, row: &[u8]) {
        let next = self.live.range::<_, [u8]>((from, Bound::Unbounded)).next();
        let is_in_reach = |key: &[u8]| self.end.as_deref().map_or(layout::prefix_of(key) == row, |end| key < end);
        self.here = next.filter(|(key, _)| is_in_reach(key)).map(|(key, value)| (key.clone(), value.clone()));
    }
}

impl Cursor for MapCursor {
    fn seek(&mut self, key: &[u8]) {
        self.move_to(Bound::Included(key), layout::prefix_of(key));
    }

    fn seek_last(&mut self) {
        let end = self.end.as_deref().expect("a row's cursor has no last entry");
        self.here = self.last_before(end);
    }

    fn step(&mut self) {
        let (key, _) = self.here.take().expect("only a cursor at an entry can step");
        self.move_to(Bound::Excluded(&key), layout::prefix_of(&key));
    }

    fn step_back(&mut self) {
        let (key, _) = self.here.take().expect("only a cursor at an entry can step");
        self.here = self.last_before(&key);
    }

    fn entry(&self) -> Result<Option<Entry<'_>>, Fault> {
        Ok(self.here.as_ref().map(|(key, value)| (&**key, &**value)))
    }
}
