//! From versions to entries: which versions have any, and the part of a row that they depend on.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;

use freshet_segments::index_runs::{Appender, ENTRY_BYTES_MAX, IndexRun, RunSorter};
use freshet_types::index::{CannotTell, Entries, Index, IndexId, Interruptible};
use freshet_types::partial::PartialRow;
use freshet_types::row::{Field, tag};
use freshet_types::wire::Cursor;
use freshet_types::{Malformed, Op};

/// Some indexes of one table.
#[derive(Default)]
pub struct IndexList {
    pub indexes: Vec<Arc<dyn Index>>,
    ids: Vec<IndexId>,
    /// For each place up to the last that any of them reads, whether one does.
    is_input: Vec<bool>,
}

impl IndexList {
    pub fn new(indexes: Vec<Arc<dyn Index>>) -> IndexList {
        let places = BTreeSet::from_iter(indexes.iter().flat_map(|index| index.inputs()).copied());
        let is_input = (0..=places.last().copied().unwrap_or(0)).map(|place| places.contains(&place)).collect();
        IndexList { ids: indexes.iter().map(|index| index.id()).collect(), indexes, is_input }
    }

    /// Where an index is in the list.
    pub fn position(&self, id: IndexId) -> Option<usize> {
        self.ids.iter().position(|&known| known == id)
    }

    /// What writing a sheet of so many versions costs, as a number of lookups in the engine.
    pub fn cost_of_sheet(&self, versions: u64) -> u64 {
        const LOOKUPS_FOR_A_FILE: u64 = 96;
        const ENTRIES_FOR_A_LOOKUP: u64 = 8;
        LOOKUPS_FOR_A_FILE + versions * (1 + self.indexes.len() as u64) / ENTRIES_FOR_A_LOOKUP
    }

    /// Appends a version's row with only the values that the indexes read. It has the same entries.
    pub fn project(&self, op: Op, row: &[u8], out: &mut Vec<u8>) {
        let mut rest = values_of(op, row).map_or(&[][..], |partial| partial.row);
        out.extend_from_slice(&row[..row.len() - rest.len()]);
        for &is_input in &self.is_input {
            let mut after = Cursor(rest);
            if Field::decode(&mut after).is_err() {
                return out.extend_from_slice(rest);
            }
            if is_input {
                out.extend_from_slice(&rest[..rest.len() - after.0.len()])
            } else {
                out.push(tag::NULL)
            }
            rest = after.0;
        }
    }
}

/// A version's values, which are at the end of its row, and the places that it leaves as before.
#[inline]
fn values_of(op: Op, row: &[u8]) -> Result<PartialRow<'_>, Malformed> {
    let mut row = Cursor(row);
    match op {
        Op::Partial | Op::Moved => return PartialRow::decode(op, row.0),
        Op::Total => _ = row.varint()?,
        _ => {}
    }
    Ok(PartialRow { row: row.0, ..PartialRow::default() })
}

/// Replaces `out` with the entries of a whole row.
#[inline]
pub fn entries_of(index: &dyn Index, row: &[u8], out: &mut Entries) -> Result<(), CannotTell> {
    out.clear();
    index.entries(row, out)
}

/// Replaces `out` with the entries that a row has wherever this version is the newest that shows.
///
/// The version is *untold* if it alone does not say, or an entry is too long to store. An empty row
/// stands for one that was too long to keep. An untold version is a candidate for every probe.
#[inline]
pub fn storable_entries_of(index: &dyn Index, op: Op, row: &[u8], out: &mut Entries) -> Result<(), CannotTell> {
    out.clear();
    if matches!(op, Op::Delete | Op::Lock | Op::Decrement) {
        return Ok(());
    }
    let PartialRow { unchanged, row: values, .. } = values_of(op, row).map_err(|_| CannotTell)?;
    if op == Op::Total && values.is_empty() {
        return Ok(());
    } else if values.is_empty() || unchanged.iter().any(|place| index.inputs().contains(place)) {
        return Err(CannotTell);
    }
    index.entries(values, out)?;
    if out.iter().all(|entry| entry.bytes.len() <= ENTRY_BYTES_MAX) { Ok(()) } else { Err(CannotTell) }
}

/// Numbered versions, [projected](IndexList::project), from which one run after another is made.
#[derive(Default)]
pub struct Inputs {
    rows: Vec<u8>,
    versions: Vec<Input>,
}

struct Input {
    number: u32,
    op: Op,
    /// Where its row ends.
    end: u32,
}

impl Inputs {
    /// Adds a version. Numbers must not descend, and several versions may share one.
    pub fn push(&mut self, list: &IndexList, number: u32, op: Op, row: &[u8]) {
        list.project(op, row, &mut self.rows);
        self.versions.push(Input { number, op, end: self.rows.len().try_into().expect("inputs are bounded") });
    }

    pub fn memory_bytes(&self) -> usize {
        self.rows.len() + size_of_val(&self.versions[..])
    }

    /// Writes one index's run. Returns also whether any number has several entries.
    pub fn write(
        &self,
        index: &dyn Index,
        sorter: &mut RunSorter,
        out: &mut Appender,
        interrupt: &dyn Interruptible,
    ) -> io::Result<(IndexRun, bool)> {
        let (mut entries, mut start, mut has_several) = (Vec::<Entries>::new(), 0, false);
        for versions in self.versions.chunk_by(|a, b| a.number == b.number) {
            if interrupt.is_interrupted() {
                return Err(io::ErrorKind::Interrupted.into());
            }
            entries.resize_with(entries.len().max(versions.len()), Entries::default);
            let (number, mut is_told) = (versions[0].number, true);
            for (&Input { op, end, .. }, entries) in versions.iter().zip(&mut entries) {
                is_told &= storable_entries_of(index, op, &self.rows[start..end as usize], entries).is_ok();
                start = end as usize;
            }
            if !is_told {
                sorter.push_untold(number);
            } else if versions.len() == 1 && entries[0].iter().nth(1).is_none() {
                entries[0].iter().try_for_each(|entry| sorter.push(entry, number))?;
            } else {
                let mut all = Vec::from_iter(entries[..versions.len()].iter().flat_map(Entries::iter));
                all.sort_unstable_by_key(|entry| entry.bytes);
                all.dedup_by_key(|entry| entry.bytes);
                has_several |= all.len() > 1;
                all.into_iter().try_for_each(|entry| sorter.push(entry, number))?;
            }
        }
        Ok((sorter.finish(out)?, has_several))
    }
}
