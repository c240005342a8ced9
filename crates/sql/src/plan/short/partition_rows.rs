//! Reads a table with its [partitions](super::partitions), pruning them by this row's values.
//!
//! Partitions are opened one after another, as their rows are needed. So are ranges whose order is
//! the wanted one, and a LIMIT then spares the rest. Any other order is had by merging them all.

use std::mem::take;
use std::sync::Arc;
use std::vec;

use freshet_types::partitions::Chosen;
use freshet_types::wire::Cursor;
use freshet_types::{KeyRange, SqlResult, Table, TableId};
use rustc_hash::FxHashSet;

use super::budget::too_long;
use super::kept::MemberRow;
use super::key::Fields;
use super::partitions::{OwnRows, Partitions};
use super::reader::Reader;
use super::run::{Run, compare_rows};
use crate::hierarchy::descendant;
use crate::memory::Tally;
use crate::plan::access::Keys;

/// In one merge. Each holds pages that no pool counts.
const OPEN_READERS_MAX: usize = 128;

/// One pass over a hierarchy.
pub struct PartitionRows<'a> {
    pass: Pass<'a>,
    root: Stream<'a>,
}

struct Pass<'a> {
    plan: &'a Partitions,
    /// The heirs that have been opened. One may have several parents, as a partition cannot.
    heirs: FxHashSet<TableId>,
    reads_slots: bool,
}

enum Stream<'a> {
    Own(Box<Reader<'a>>, &'a OwnRows),
    Sorted(vec::IntoIter<MemberRow<'a>>),
    /// The chosen children of `parent`, each of which is opened when the last has ended.
    Children {
        parent: Arc<Table>,
        chosen: Chosen,
        is_backward: bool,
        current: Option<Box<Stream<'a>>>,
    },
    /// One that a merge has had no room to keep open.
    Closed,
    /// The last comes first.
    InTurn(Vec<Stream<'a>>),
    /// `heads` are in the reverse of the wanted order. `behind` have yet to be asked for their next row.
    Merged {
        heads: Vec<Head<'a>>,
        behind: Vec<Stream<'a>>,
    },
}

/// A stream and its next row.
struct Head<'a> {
    keys: Fields<'a>,
    row: MemberRow<'a>,
    rest: Stream<'a>,
}

impl<'a> PartitionRows<'a> {
    /// Finds the parent as the run's snapshot has it, and prunes its partitions.
    pub fn open(plan: &'a Partitions, run: &mut Run<'a>) -> SqlResult<PartitionRows<'a>> {
        let mut pass = Pass { plan, heirs: FxHashSet::default(), reads_slots: false };
        let root = pass.open(descendant(&plan.parent, &plan.parent.name, run.planning.view)?, run)?;
        Ok(PartitionRows { pass, root })
    }

    /// The next row. Finding it may leave others' values in the parent's slots.
    pub fn next(&mut self, run: &mut Run<'a>) -> SqlResult<Option<MemberRow<'a>>> {
        self.pass.next(&mut self.root, run)
    }

    /// Whether any member so far has been pruned or searched by the values in slots. If none has, every pass is alike.
    pub fn reads_slots(&self) -> bool {
        self.pass.reads_slots
    }
}

impl<'a> MemberRow<'a> {
    /// Puts the row's values in the parent's slots.
    pub fn fill_slots(self, run: &mut Run<'a>) -> SqlResult<()> {
        let mut cursor = Cursor(self.bytes);
        for (slot, column) in self.member.slots.iter().zip(&self.member.way.table.columns) {
            let field = column.read(&mut cursor)?;
            if let Some(slot) = slot {
                run.row[*slot] = field;
            }
        }
        Ok(())
    }
}

impl<'a> Pass<'a> {
    fn open(&mut self, table: Arc<Table>, run: &mut Run<'a>) -> SqlResult<Stream<'a>> {
        run.budget.open_partition()?;
        let member = &**run.members.alloc(self.plan.member(&table, run.planning)?);
        self.reads_slots |= member.reads_slots();
        let mut streams = Vec::from_iter(member.own_rows.as_ref().map(|own| self.open_own(own, run)).transpose()?);
        if !table.children.is_empty() {
            let mut chosen = match table.partitioning.as_ref().zip(member.pruning.as_ref()) {
                Some((bounds, pruning)) => bounds.choose(&ranges(pruning.keys(&run.scope(), &mut Tally::default())?)),
                None => Chosen::all(table.children.len()),
            };
            for child in take(&mut chosen.defaults) {
                streams.push(self.open_child(&table, child, run)?);
            }
            let direction = if self.plan.order.is_empty() {
                Some(false)
            } else {
                member.is_backward.filter(|_| chosen.is_in_key_order)
            };
            match direction {
                Some(is_backward) => {
                    streams.push(Stream::Children { parent: table, chosen, is_backward, current: None })
                }
                None => {
                    while let Some(child) = chosen.next(table.partitioning.as_ref(), false) {
                        streams.push(self.open_child(&table, child, run)?);
                    }
                }
            }
        }
        Ok(match streams.len() {
            1 => streams.remove(0),
            _ if self.plan.order.is_empty() => Stream::InTurn(streams.into_iter().rev().collect()),
            _ => Stream::Merged { heads: Vec::new(), behind: streams },
        })
    }

    fn open_child(&mut self, parent: &Table, child: usize, run: &mut Run<'a>) -> SqlResult<Stream<'a>> {
        let table = descendant(&self.plan.parent, &parent.children[child], run.planning.view)?;
        let is_new = parent.partitioning.is_some() || self.heirs.insert(table.id);
        if is_new { self.open(table, run) } else { Ok(Stream::InTurn(Vec::new())) }
    }

    fn open_own(&mut self, own: &'a OwnRows, run: &mut Run<'a>) -> SqlResult<Stream<'a>> {
        let mut stream = Stream::Own(Box::new(run.open_reader(&own.way)?), own);
        if own.is_in_order {
            return Ok(stream);
        }
        let mut rows = Vec::new();
        while let Some(row) = self.next(&mut stream, run)? {
            rows.push((self.keys(row, run)?, row));
        }
        rows.sort_by(|(left, _), (right, _)| compare_rows(&self.plan.order, left, right));
        Ok(Stream::Sorted(Vec::from_iter(rows.into_iter().map(|(_, row)| row)).into_iter()))
    }

    fn next(&mut self, stream: &mut Stream<'a>, run: &mut Run<'a>) -> SqlResult<Option<MemberRow<'a>>> {
        match stream {
            Stream::Own(reader, member) => Ok(run.next_of(reader)?.map(|bytes| MemberRow { bytes, member })),
            Stream::Sorted(rows) => Ok(rows.next()),
            Stream::Closed => Err(too_long()),
            Stream::Children { parent, chosen, is_backward, current } => loop {
                if let Some(row) = current.as_mut().map_or(Ok(None), |current| self.next(current, run))? {
                    return Ok(Some(row));
                }
                let Some(child) = chosen.next(parent.partitioning.as_ref(), *is_backward) else { return Ok(None) };
                *current = Some(Box::new(self.open_child(parent, child, run)?));
            },
            Stream::InTurn(streams) => loop {
                let Some(current) = streams.last_mut() else { return Ok(None) };
                if let Some(row) = self.next(current, run)? {
                    return Ok(Some(row));
                }
                streams.pop();
            },
            Stream::Merged { heads, behind } => {
                while let Some(mut rest) = behind.pop() {
                    let Some(row) = self.next(&mut rest, run)? else { continue };
                    let keys = self.keys(row, run)?;
                    let place = heads.partition_point(|head| compare_rows(&self.plan.order, head.keys, keys).is_ge());
                    heads.insert(place, Head { keys, row, rest });
                    // A LIMIT is likely to end the merge before it comes to a row that so many precede.
                    if let Some(last) = heads.len().checked_sub(OPEN_READERS_MAX + 1) {
                        heads[last.min(place)].rest = Stream::Closed;
                    }
                }
                let Some(Head { row, rest, .. }) = heads.pop() else { return Ok(None) };
                behind.push(rest);
                Ok(Some(row))
            }
        }
    }

    fn keys(&self, row: MemberRow<'a>, run: &mut Run<'a>) -> SqlResult<Fields<'a>> {
        row.fill_slots(run)?;
        run.fields(self.plan.order.iter().map(|key| &key.value))
    }
}

fn ranges(keys: Keys) -> Vec<KeyRange> {
    match keys {
        Keys::One(key) => vec![KeyRange::with_prefix(key)],
        Keys::List(keys) => keys.into_iter().map(KeyRange::with_prefix).collect(),
        Keys::Ranges(ranges) => ranges,
    }
}
