//! Runs a short plan to its end, without waiting.
//!
//! There is one row, with a field for each slot of the statement. Each loop writes its table's
//! slots, and whatever is within that loop reads them. The bytes that fields point to lie in an
//! arena, so no value is copied again until it is a part of the answer.

use std::cmp::Ordering;
use std::collections::BTreeSet;
use std::sync::Arc;

use bumpalo::Bump;
use freshet_types::database::View;
use freshet_types::row::Field;
use freshet_types::wire::Cursor;
use freshet_types::{SqlResult, Value};
use freshet_value::array::stored_list;
use typed_arena::Arena;

use super::ShortPlan;
use super::budget::Budget;
use super::kept::Kept;
use super::key::{Fields, Key};
use super::loops::{Loops, Step};
use super::orders::cheapest;
use super::partitions::Member;
use super::reader::{Reader, Store};
use super::way::{Planning, Way};
use crate::error::too_many_rows;
use crate::memory::footprint;
use crate::plan::answer::UNCLAIMED_BYTES_MAX;
use crate::plan::order::SortKey;
use crate::plan::select::row_bounds;
use crate::plan::tree::{Condition, Query, Usage};
use crate::scalar::{Expr, Scope};

/// With its footer, this is the largest size that the allocator keeps at hand for each thread.
const FIRST_ARENA_BYTES: usize = 4000;
/// About what a number or a time takes in a reply.
const WRITTEN_FIELD_BYTES: usize = 16;

/// Is told that the slots hold another row, and says whether it wants more.
pub type Visit<'v, 'a> = &'v mut dyn FnMut(&mut Run<'a>) -> SqlResult<bool>;

pub struct Run<'a> {
    plan: &'a ShortPlan,
    store: Store<'a>,
    /// All but the row.
    scope: Scope<'a>,
    pub arena: &'a Bump,
    pub row: Vec<Field<'a>>,
    /// The rows of each query so far that reads no outer slot.
    kept: Vec<(&'a Query, &'a [Fields<'a>])>,
    /// The loops whose rows [can be kept](super::kept) and have been read to their end.
    pub passed: Vec<(&'a Step, Kept<'a>)>,
    /// For the partitions, which are planned as the run comes to them.
    pub planning: Planning<'a>,
    /// Keeps those plans for as long as they may be read by.
    pub members: &'a Arena<Arc<Member>>,
    /// For how many more rows the one in the slots stands. Its group takes this at once.
    pub counted_ahead: u64,
    scratch: Vec<u8>,
    pub budget: Budget,
    has_raised_budget: bool,
}

/// One SELECT's loops, as they are being run.
#[derive(Clone, Copy)]
pub struct Nest<'a> {
    pub query: &'a Query,
    pub loops: &'a Loops,
    /// Whether the visitor may have had enough before the last row.
    pub stops_early: bool,
    /// How many rows the query gives at most, with those that OFFSET skips.
    pub rows_max: usize,
}

/// A row of a query's answer, before it is sorted.
struct Gathered<'a> {
    keys: Fields<'a>,
    distinct: Fields<'a>,
    /// If the outputs are deferred, the slots that they will be made of.
    outputs: Fields<'a>,
}

/// What has become of a run's rows.
pub enum Answered {
    /// The sink has had so many, or has failed.
    Sent(SqlResult<usize>),
    Gathered(Vec<Vec<Value>>),
}

/// Is offered a small answer as it lies in the run's memory. `None` if it has not taken it.
pub type Offer<'o> = &'o mut dyn FnMut(&[Fields<'_>]) -> Option<SqlResult<()>>;

/// The whole answer of `plan`.
pub fn all_rows(
    plan: &ShortPlan,
    view: &Arc<dyn View>,
    scope: Scope<'_>,
    mut budget: Budget,
    offer: Offer<'_>,
) -> SqlResult<Answered> {
    let scope = Scope { parameters: &plan.invariants.parameters(&scope, &mut budget)?, ..scope };
    let (arena, members) = (Bump::with_capacity(FIRST_ARENA_BYTES), Arena::with_capacity(0));
    let mut run = Run {
        plan,
        store: Store::new(view, scope, &arena),
        scope,
        arena: &arena,
        row: vec![Field::Null; plan.tree.slots.len()],
        kept: Vec::new(),
        passed: Vec::new(),
        planning: Planning { context: scope.context, view: &**view },
        members: &members,
        counted_ahead: 0,
        scratch: Vec::new(),
        budget,
        has_raised_budget: false,
    };
    let rows = run.select(&plan.tree.query, cheapest(&plan.loops, &plan.other_orders, &**view, scope), usize::MAX)?;
    if is_small(&rows)
        && let Some(sent) = offer(&rows)
    {
        return Ok(Answered::Sent(sent.map(|()| rows.len())));
    }
    let mut answer = Vec::with_capacity(rows.len());
    for fields in rows {
        let mut values = Vec::with_capacity(fields.len());
        for field in fields {
            let value = field.to_value()?;
            run.budget.answer_bytes.spend(footprint(&value))?;
            values.push(value);
        }
        answer.push(values);
    }
    Ok(Answered::Gathered(answer))
}

/// Whether the rows, once they are written out, will be so few bytes that they are part of their connection's cost.
fn is_small(rows: &[Fields<'_>]) -> bool {
    let bytes = |field: &Field<'_>| match field {
        Field::Text(bytes) | Field::Bytes(bytes) | Field::BigNumeric(bytes) => WRITTEN_FIELD_BYTES + bytes.len(),
        _ => WRITTEN_FIELD_BYTES,
    };
    rows.iter().copied().flatten().map(bytes).sum::<usize>() <= UNCLAIMED_BYTES_MAX
}

impl<'a> Run<'a> {
    /// The outputs of the first `wanted` rows of a query.
    fn select(&mut self, query: &'a Query, loops: &'a Loops, wanted: usize) -> SqlResult<Vec<Fields<'a>>> {
        let (skip, take) = row_bounds(&query.offset, &query.limit, &self.scope)?;
        if take == 0 {
            return Ok(Vec::new());
        }
        let end = skip.saturating_add(take.min(wanted));
        let order = if loops.sorts { &query.order[..] } else { &[] };
        let stops_early =
            loops.needs_one_row || loops.groups_in_turn || end < usize::MAX && !loops.sorts && !query.gathers();
        let nest = Nest { query, loops, stops_early, rows_max: end };
        // PostgreSQL computes the outputs of the rows that it skips, and a call among those may be a guard.
        let computes_skipped = self.plan.tree.runs_routines;
        // Otherwise, rows that come in their final order need not be kept in order to be skipped.
        let mut unseen = if loops.sorts || query.distinct.is_some() || computes_skipped { 0 } else { skip };
        let (skip, end) = (skip - unseen, end - unseen);
        let (mut rows, mut seen) = (Vec::new(), BTreeSet::new());
        let mut is_first = |key| query.distinct.is_none() || seen.insert(Key(key));
        let mut output = |run: &mut Run<'a>| {
            if query.gathers() {
                run.scope.context.interrupt.check()?;
            }
            if unseen > 0 {
                unseen -= 1;
                return Ok(true);
            }
            if !loops.defers_outputs {
                run.answer_subqueries(&query.output_subqueries)?;
            }
            let distinct = run.fields(query.distinct.as_deref().unwrap_or_default().iter())?;
            if loops.sorts || is_first(distinct) {
                let keys = run.fields(order.iter().map(|key| &key.value))?;
                let outputs =
                    if loops.defers_outputs { run.save_slots(nest)? } else { run.fields(query.outputs.iter())? };
                rows.push(Gathered { keys, distinct, outputs });
            }
            Ok(loops.sorts || rows.len() < end)
        };
        match &query.grouping {
            _ if !query.windows.is_empty() => self.each_windowed_row(nest, &mut output)?,
            Some(grouping) => self.each_group(nest, grouping, &mut output)?,
            None if !query.unnested.is_empty() => self.each_unnested_row(nest, &mut output)?,
            None => self.each_row(nest, &mut output)?,
        }
        if loops.sorts {
            rows.sort_by(|left, right| compare_rows(order, left.keys, right.keys));
            rows.retain(|row| is_first(row.distinct));
        }
        let outputs = |Gathered { outputs, .. }| {
            if !loops.defers_outputs {
                return Ok(outputs);
            }
            self.scope.context.interrupt.check()?;
            self.restore_slots(nest, outputs);
            self.answer_subqueries(&query.output_subqueries)?;
            self.fields(query.outputs.iter())
        };
        let uncomputed = if computes_skipped { 0 } else { skip };
        let mut rows = rows.into_iter().take(end).skip(uncomputed).map(outputs).collect::<SqlResult<Vec<_>>>()?;
        rows.drain(..rows.len().min(skip - uncomputed));
        Ok(rows)
    }

    /// Begins to read one table, by the values that the slots have now.
    pub fn open_reader(&mut self, way: &'a Way) -> SqlResult<Reader<'a>> {
        self.expect_lookups(1);
        Reader::open(way, &self.row, &mut self.store, &mut self.budget)
    }

    /// If the budget has too few left, raises it to about what a report would spend on scanning the plan's tables.
    pub fn expect_lookups(&mut self, count: usize) {
        if self.budget.lookups.check(count).is_err() && !std::mem::replace(&mut self.has_raised_budget, true) {
            for loops in self.plan.subqueries.iter().chain([&self.plan.loops]) {
                loops.each_table(&mut |table| self.store.raise_budget(table, &mut self.budget));
            }
        }
    }

    /// The next encoded row of `reader`.
    pub fn next_of(&mut self, reader: &mut Reader<'a>) -> SqlResult<Option<&'a [u8]>> {
        reader.next(&mut self.store, &mut self.budget)
    }

    /// Lets the row in the slots stand also for those that `reader` can count without reading them.
    pub fn count_ahead(&mut self, reader: &mut Reader<'a>) -> SqlResult<()> {
        reader.count_ahead(&mut self.store, &mut self.budget).map(|count| self.counted_ahead = count)
    }

    /// Whether every condition is true of the row. A subquery is run only once those before its own have held.
    pub fn all_hold(&mut self, conditions: &'a [Condition]) -> SqlResult<bool> {
        for condition in conditions {
            self.answer_subqueries(&condition.needs.subqueries)?;
            if !condition.expr.holds(&self.scope())? {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Puts the result of each of these subqueries in its slot.
    pub fn answer_subqueries(&mut self, subqueries: &[usize]) -> SqlResult<()> {
        for &index in subqueries {
            let subquery = &self.plan.tree.subqueries[index];
            let wanted = match subquery.usage {
                Usage::Exists => 1,
                // A second row is an error.
                Usage::Scalar => 2,
                Usage::Array | Usage::Any { .. } => usize::MAX,
            };
            let (loops, is_constant) = (&self.plan.subqueries[index], subquery.outer_slots.is_empty());
            let rows = self.rows_of(&subquery.query, loops, wanted, is_constant)?;
            self.row[subquery.slot] = match (&subquery.usage, rows) {
                (Usage::Exists, _) => Field::Bool(!rows.is_empty()),
                (Usage::Scalar, []) => Field::Null,
                (Usage::Scalar, [only]) => only[0],
                (Usage::Scalar, _) => return Err(too_many_rows()),
                (Usage::Array, _) => self.collected(rows.iter().map(|row| row[0]))?,
                (Usage::Any { member, test }, _) => self.any(rows, *member, test)?,
            };
        }
        Ok(())
    }

    /// The first `wanted` rows of a query within another. One that `is_constant` is run only once.
    pub fn rows_of(
        &mut self,
        query: &'a Query,
        loops: &'a Loops,
        wanted: usize,
        is_constant: bool,
    ) -> SqlResult<&'a [Fields<'a>]> {
        if let Some((_, rows)) = self.kept.iter().find(|(kept, _)| std::ptr::eq(*kept, query)) {
            return Ok(rows);
        }
        let rows = self.select(query, loops, wanted)?;
        self.budget.bytes.spend(size_of_val(&rows[..]))?;
        let rows = &*self.arena.alloc_slice_copy(&rows);
        self.kept.extend(is_constant.then_some((query, rows)));
        Ok(rows)
    }

    /// An array of `values`, or NULL if there are none.
    pub fn collected(&mut self, values: impl ExactSizeIterator<Item = Field<'a>>) -> SqlResult<Field<'a>> {
        let (count, mut stored) = (values.len(), Vec::new());
        for value in values {
            value.encode(&mut stored);
            self.budget.bytes.check(stored.len())?;
        }
        if count == 0 { Ok(Field::Null) } else { self.keep(&Value::Bytes(stored_list(count, &stored))) }
    }

    /// IN: true if the test is for some row, or else NULL if it is for some row, or else false.
    fn any(&mut self, rows: &[Fields<'a>], member: usize, test: &'a Condition) -> SqlResult<Field<'a>> {
        self.answer_subqueries(&test.needs.subqueries)?;
        let mut result = Field::Bool(false);
        for row in rows {
            self.budget.comparisons.spend(1)?;
            self.row[member] = row[0];
            match test.expr.value(&self.scope())? {
                Value::Bool(true) => return Ok(Field::Bool(true)),
                Value::Null => result = Field::Null,
                _ => {}
            }
        }
        Ok(result)
    }

    pub fn scope(&self) -> Scope<'_> {
        Scope { row: &self.row, ..self.scope }
    }

    /// The value of `expr` for the row, which lasts as long as the run.
    pub fn field(&mut self, expr: &'a Expr) -> SqlResult<Field<'a>> {
        match expr {
            Expr::Column(slot) => Ok(self.row[*slot]),
            Expr::Constant(value) => Ok(value.into()),
            _ => self.keep(&expr.value(&self.scope())?),
        }
    }

    pub fn fields(&mut self, exprs: impl ExactSizeIterator<Item = &'a Expr>) -> SqlResult<Fields<'a>> {
        let fields = self.new_fields(exprs.len())?;
        for (field, expr) in fields.iter_mut().zip(exprs) {
            *field = self.field(expr)?;
        }
        Ok(fields)
    }

    /// A copy of what the loops of `nest` have in their slots.
    pub fn save_slots(&mut self, nest: Nest<'a>) -> SqlResult<Fields<'a>> {
        let saved = self.new_fields(nest.slots().count())?;
        saved.iter_mut().zip(nest.slots()).for_each(|(field, slot)| *field = self.row[slot]);
        Ok(saved)
    }

    /// Puts back what [`Run::save_slots`] has copied.
    pub fn restore_slots(&mut self, nest: Nest<'a>, saved: Fields<'a>) {
        nest.slots().zip(saved).for_each(|(slot, field)| self.row[slot] = *field);
    }

    /// Room for `count` fields, all NULL.
    pub fn new_fields(&mut self, count: usize) -> SqlResult<&'a mut [Field<'a>]> {
        self.budget.bytes.spend(count * size_of::<Field>())?;
        Ok(self.arena.alloc_slice_fill_copy(count, Field::Null))
    }

    /// Copies a value into the arena.
    pub fn keep(&mut self, value: &Value) -> SqlResult<Field<'a>> {
        match *value {
            Value::Int(value) => return Ok(Field::Int(value)),
            Value::Date(days) => return Ok(Field::Date(days)),
            Value::Timestamp(micros) => return Ok(Field::Timestamp(micros)),
            Value::Numeric(number) => return Ok(Field::Numeric(number)),
            _ => self.budget.bytes.check(footprint(value))?,
        }
        self.scratch.clear();
        Field::from(value).encode(&mut self.scratch);
        self.budget.bytes.spend(self.scratch.len())?;
        Ok(Field::decode(&mut Cursor(self.arena.alloc_slice_copy(&self.scratch)))?)
    }
}

impl Nest<'_> {
    fn slots(self) -> impl Iterator<Item = usize> {
        self.loops.steps.iter().flat_map(|step| step.slots.clone())
    }
}

/// Orders two rows by their values of the sort keys `order`.
pub fn compare_rows(order: &[SortKey], left: Fields<'_>, right: Fields<'_>) -> Ordering {
    let mut orders = order.iter().zip(left.iter().zip(right)).map(|(key, (left, right))| key.compare(*left, *right));
    orders.find(|order| order.is_ne()).unwrap_or(Ordering::Equal)
}
