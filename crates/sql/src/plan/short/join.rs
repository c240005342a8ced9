//! Runs the nested loops of one SELECT.

use std::collections::{BTreeSet, VecDeque};
use std::mem::take;
use std::ops::Range;
use std::{slice, vec};

use freshet_types::SqlResult;
use freshet_types::row::Field;
use freshet_types::wire::Cursor;
use freshet_value::array::Array;

use super::kept::{JoinKeys, Kept, KeptRow, Row, with_keys};
use super::key::{Fields, Key};
use super::loops::{Arm, Feed, Step, Wanted};
use super::partition_rows::PartitionRows;
use super::reader::Reader;
use super::run::{Nest, Run, Visit};
use crate::placement::note_work;
use crate::plan::tree::Source;
use crate::scalar::Expr;

/// One pass over what feeds a loop.
enum Rows<'a> {
    Table(Reader<'a>),
    Partitions(PartitionRows<'a>),
    Listed(vec::IntoIter<Fields<'a>>),
    Kept(slice::Iter<'a, KeptRow<'a>>),
}

impl<'a> Run<'a> {
    /// Visits each row of the query's FROM that passes its WHERE.
    pub fn each_row(&mut self, nest: Nest<'a>, visit: Visit<'_, 'a>) -> SqlResult<()> {
        if self.all_hold(&nest.loops.first_conditions)? {
            self.join(nest, &nest.loops.steps, visit)?;
        }
        Ok(())
    }

    /// The same, but each is visited once for each element of the query's [sets](crate::plan::tree::Unnested).
    pub fn each_unnested_row(&mut self, nest: Nest<'a>, visit: Visit<'_, 'a>) -> SqlResult<()> {
        let sets = &nest.query.unnested;
        self.each_row(nest, &mut |run| {
            for elements in run.rows_of_arrays(sets.iter().map(|set| &set.array))? {
                sets.iter().zip(elements).for_each(|(set, element)| run.row[set.slot] = *element);
                if !visit(run)? {
                    return Ok(false);
                }
            }
            Ok(true)
        })
    }

    /// Runs the first of `steps`, with the others within it. Returns whether more rows are wanted.
    #[inline]
    fn join(&mut self, nest: Nest<'a>, steps: &'a [Step], visit: Visit<'_, 'a>) -> SqlResult<bool> {
        if let [step, inner @ ..] = steps { self.run_loop(nest, step, inner, visit) } else { visit(self) }
    }

    fn run_loop(&mut self, nest: Nest<'a>, step: &'a Step, inner: &'a [Step], visit: Visit<'_, 'a>) -> SqlResult<bool> {
        let joined = &nest.query.tables[step.table];
        let passed = step.kept_by.as_ref().and_then(|_| self.passed.iter().position(|it| std::ptr::eq(it.0, step)));
        let mut rows = match step.kept_by.as_ref().zip(passed) {
            Some((keys, passed)) => Rows::Kept(self.kept_rows(keys, passed)?.iter()),
            None => self.open(nest, step)?,
        };
        let mut ahead = Vec::new();
        if !nest.stops_early && inner.iter().any(|step| step.kept_by.is_none()) {
            // Counting the rows is far cheaper than finding out by a lookup for each that they are too many.
            while let Some(row) = self.next_row(&mut rows)? {
                ahead.push(row);
                self.expect_lookups(ahead.len());
                self.budget.lookups.check(ahead.len())?;
            }
        }
        let (mut ahead, mut has_match) = (ahead.into_iter(), false);
        let mut seen = (step.kept_by.is_some() && passed.is_none()).then(Vec::new);
        while let Some(row) = ahead.next().map_or_else(|| self.next_row(&mut rows), |row| Ok(Some(row)))? {
            seen.iter_mut().for_each(|seen| seen.push(row));
            self.fill_slots(step, row)?;
            if !self.all_hold(&joined.on)? {
                continue;
            }
            has_match = true;
            if !self.all_hold(&step.conditions)? {
                continue;
            }
            if let (Rows::Table(reader), true) = (&mut rows, nest.loops.only_counts) {
                self.count_ahead(reader)?;
            }
            if !self.join(nest, inner, visit)? {
                return Ok(false);
            }
        }
        if let Some(seen) = seen.filter(|_| !matches!(&rows, Rows::Partitions(it) if it.reads_slots())) {
            self.budget.bytes.spend(size_of_val(&seen[..]))?;
            self.passed.push((step, Kept::Passed(seen)));
        }
        if has_match || !joined.is_left_joined {
            return Ok(true);
        }
        self.row[step.slots.clone()].fill(Field::Null);
        Ok(!self.all_hold(&step.conditions)? || self.join(nest, inner, visit)?)
    }

    /// The rows that may join those in the slots, of the loop at this place among those that have [passed](Run::passed).
    fn kept_rows(&mut self, keys: &'a JoinKeys, passed: usize) -> SqlResult<&'a [KeptRow<'a>]> {
        let sorted = match &mut self.passed[passed] {
            (_, Kept::Sorted(sorted)) => *sorted,
            (step, Kept::Passed(rows)) => {
                let (step, rows) = (*step, take(rows));
                let sorted = self.sorted_rows(step, rows, &keys.own)?;
                self.passed[passed].1 = Kept::Sorted(sorted);
                sorted
            }
        };
        Ok(with_keys(sorted, self.fields(keys.sought.iter())?))
    }

    /// A loop's rows in the order of their `keys`. A row in which one is NULL joins nothing, and is left out.
    fn sorted_rows(&mut self, step: &Step, rows: Vec<Row<'a>>, keys: &'a [Expr]) -> SqlResult<&'a [KeptRow<'a>]> {
        self.budget.bytes.spend(rows.len() * size_of::<KeptRow>())?;
        let mut kept = Vec::with_capacity(rows.len());
        for row in rows {
            self.pay_for_visit()?;
            self.fill_slots(step, row)?;
            let keys = self.fields(keys.iter())?;
            kept.extend((!keys.contains(&Field::Null)).then_some((keys, row)));
        }
        kept.sort_by_key(|&(keys, _)| Key(keys));
        Ok(self.arena.alloc_slice_copy(&kept))
    }

    fn open(&mut self, nest: Nest<'a>, step: &'a Step) -> SqlResult<Rows<'a>> {
        self.answer_subqueries(&step.feed_subqueries)?;
        let listed = match (&step.feed, &nest.query.tables[step.table].source) {
            (Feed::Table(way), _) => {
                let mut reader = self.open_reader(way)?;
                if nest.stops_early {
                    // A few more, since a filter may drop some, and a second page costs a new cursor.
                    let wanted = if nest.loops.needs_one_row { 1 } else { nest.rows_max };
                    reader.expected_rows =
                        wanted.saturating_add(if step.conditions.len() > 1 { 4 + wanted / 4 } else { 1 });
                }
                return Ok(Rows::Table(reader));
            }
            (Feed::Partitions(plan), _) => return PartitionRows::open(plan, self).map(Rows::Partitions),
            (Feed::Queries(arms), Source::Recursion { last_row, distinct, .. }) => {
                self.rows_of_recursion(arms, last_row, distinct.as_deref())?
            }
            (Feed::Queries(arms), _) => self.rows_of_arms(arms, nest.rows_max)?,
            (_, Source::Values(rows)) => rows.iter().map(|row| self.fields(row.iter())).collect::<SqlResult<_>>()?,
            (_, Source::Arrays(arrays)) => self.rows_of_arrays(arrays.iter())?,
            _ => unreachable!("nothing else is computed"),
        };
        Ok(Rows::Listed(listed.into_iter()))
    }

    /// `rows_max` is how many rows the query that reads them may need.
    fn rows_of_arms(&mut self, arms: &'a [Arm], rows_max: usize) -> SqlResult<Vec<Fields<'a>>> {
        let mut rows = Vec::new();
        for Arm { query, loops, wanted, is_constant } in arms {
            let wanted = match wanted {
                Wanted::All | Wanted::Streamed => usize::MAX,
                Wanted::UpToLimit => rows_max,
                Wanted::One => 1,
            };
            rows.extend(self.rows_of(query, loops, wanted, *is_constant)?);
        }
        Ok(rows)
    }

    /// The rows of a [recursion](Source::Recursion), breadth first as in PostgreSQL. The budget ends an endless one.
    fn rows_of_recursion(
        &mut self,
        arms: &'a [Arm],
        last_row: &Range<usize>,
        distinct: Option<&'a [Expr]>,
    ) -> SqlResult<Vec<Fields<'a>>> {
        let (start, step) = arms.split_at(1);
        let (mut due, mut rows, mut seen) =
            (VecDeque::from(self.rows_of_arms(start, usize::MAX)?), Vec::new(), BTreeSet::new());
        while let Some(row) = due.pop_front() {
            self.budget.rows.spend(1)?;
            self.row[last_row.clone()].copy_from_slice(row);
            if let Some(keys) = distinct
                && !seen.insert(Key(self.fields(keys.iter())?))
            {
                continue;
            }
            rows.push(row);
            due.extend(self.rows_of_arms(step, usize::MAX)?);
        }
        Ok(rows)
    }

    /// The elements of `arrays` side by side, and then their number. A shorter array goes on with NULLs.
    fn rows_of_arrays(&mut self, arrays: impl ExactSizeIterator<Item = &'a Expr>) -> SqlResult<Vec<Fields<'a>>> {
        let elements =
            |&array| if let Field::Null = array { Ok(Vec::new()) } else { Ok(Array::decode(array)?.elements) };
        let columns: Vec<_> = self.fields(arrays)?.iter().map(elements).collect::<SqlResult<_>>()?;
        let row = |place: usize| {
            let fields = self.new_fields(columns.len() + 1)?;
            let cells = columns.iter().map(|column| column.get(place).copied().unwrap_or(Field::Null));
            fields.iter_mut().zip(cells.chain([Field::Int(place as i64 + 1)])).for_each(|(field, cell)| *field = cell);
            Ok(&*fields)
        };
        (0..columns.iter().map(Vec::len).max().unwrap_or(0)).map(row).collect()
    }

    fn next_row(&mut self, rows: &mut Rows<'a>) -> SqlResult<Option<Row<'a>>> {
        Ok(match rows {
            Rows::Table(reader) => self.next_of(reader)?.map(|row| Row::Encoded(row, &reader.way.table)),
            Rows::Partitions(rows) => rows.next(self)?.map(Row::OfMember),
            Rows::Listed(rows) => self.pay_for_visit().map(|()| rows.next().map(Row::Decoded))?,
            Rows::Kept(rows) => self.pay_for_visit().map(|()| rows.next().map(|&(_, row)| row))?,
        })
    }

    /// For a row that is in memory already.
    fn pay_for_visit(&mut self) -> SqlResult<()> {
        note_work(1);
        self.planning.context.interrupt.check()?;
        self.budget.comparisons.spend(1)
    }

    fn fill_slots(&mut self, step: &Step, row: Row<'a>) -> SqlResult<()> {
        let slots = &mut self.row[step.slots.clone()];
        match row {
            Row::Encoded(row, table) => {
                let mut cursor = Cursor(row);
                for (field, column) in slots.iter_mut().zip(&table.columns) {
                    *field = column.read(&mut cursor)?;
                }
            }
            Row::OfMember(row) => row.fill_slots(self)?,
            Row::Decoded(fields) => slots.copy_from_slice(&fields[..slots.len()]),
        }
        Ok(())
    }
}
