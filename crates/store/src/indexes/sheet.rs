//! A sheet: one file with some keys of a table, and for each index a run of (entry, key's rank).
//!
//! It finds rows that the engine holds. It names keys and not versions, since the vacuum rewrites
//! versions in place, and a row of a table with no key is the sum of several.

use std::io;
use std::mem::take;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use freshet_segments::index_runs::{IndexRun, RunFiles, RunSorter};
use freshet_types::Op;

use super::inputs::{IndexList, Inputs};

/// Files with this stem mean nothing after a restart.
pub const SCRATCH_STEM: &str = "index-scratch";
/// About what sorting takes for an entry, beyond its bytes.
const ENTRY_OVERHEAD_BYTES: usize = 40;

pub struct Sheet {
    /// Its entries are the keys.
    pub keys: IndexRun,
    pub list: Arc<IndexList>,
    /// One for each index of the list.
    pub runs: Vec<IndexRun>,
    /// The memory that writing it took.
    pub weight_bytes: usize,
    /// How many of its candidates probes have looked at in vain.
    pub waste: AtomicU64,
}

impl Sheet {
    /// What making the sheet again costs, as a number of lookups in the engine.
    pub fn cost(&self) -> u64 {
        self.keys.entry_count() + self.list.cost_of_sheet(self.keys.entry_count())
    }

    /// Whether probes have wasted that much on it.
    pub fn has_paid(&self) -> bool {
        self.waste.load(Relaxed) >= self.cost()
    }
}

/// Takes versions in key order, and writes as many sheets as they need.
pub struct SheetWriter {
    files: Arc<RunFiles>,
    pub list: Arc<IndexList>,
    bytes_max: usize,
    /// The keys, back to back, and where each begins.
    keys: Vec<u8>,
    starts: Vec<usize>,
    inputs: Inputs,
    sheets: Vec<Arc<Sheet>>,
}

impl SheetWriter {
    pub fn new(files: &Arc<RunFiles>, list: Arc<IndexList>, bytes_max: usize) -> SheetWriter {
        let (keys, starts, inputs, sheets) = Default::default();
        SheetWriter { files: files.clone(), list, bytes_max, keys, starts, inputs, sheets }
    }

    /// Whether the next version will begin another sheet.
    pub fn is_full(&self) -> bool {
        self.weight_bytes() >= self.bytes_max
    }

    /// Whether a sheet has been written.
    pub fn has_written(&self) -> bool {
        !self.sheets.is_empty()
    }

    pub fn push(&mut self, key: &[u8], op: Op, row: &[u8]) -> io::Result<()> {
        if self.is_full() {
            self.write()?;
        }
        if self.starts.last().is_none_or(|&last| self.keys[last..] != *key) {
            self.starts.push(self.keys.len());
            self.keys.extend_from_slice(key);
        }
        self.inputs.push(&self.list, self.starts.len() as u32 - 1, op, row);
        Ok(())
    }

    pub fn finish(mut self) -> io::Result<Vec<Arc<Sheet>>> {
        if !self.starts.is_empty() {
            self.write()?;
        }
        Ok(self.sheets)
    }

    fn weight_bytes(&self) -> usize {
        self.keys.len() + self.starts.len() * ENTRY_OVERHEAD_BYTES + self.inputs.memory_bytes()
    }

    fn write(&mut self) -> io::Result<()> {
        let (weight_bytes, mut out) = (self.weight_bytes(), self.files.create(SCRATCH_STEM)?);
        let (all, starts, inputs) = (take(&mut self.keys), take(&mut self.starts), take(&mut self.inputs));
        let ends = starts[1..].iter().copied().chain([all.len()]);
        let keys = IndexRun::of_list(&mut out, starts.iter().zip(ends).map(|(&start, end)| &all[start..end]))?;
        let (mut sorter, mut runs) = (RunSorter::new(&self.files, SCRATCH_STEM, self.bytes_max), Vec::new());
        for index in &self.list.indexes {
            runs.push(inputs.write(&**index, &mut sorter, &mut out, &())?.0);
        }
        out.flush()?;
        self.sheets.push(Arc::new(Sheet {
            keys,
            list: self.list.clone(),
            runs,
            weight_bytes,
            waste: AtomicU64::new(0),
        }));
        Ok(())
    }
}
