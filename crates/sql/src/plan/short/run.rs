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
use freshet_value::compare::compare;

use super::ShortPlan;
use super::budget::Budget;
use super::loops::{Loops, Step};
use super::reader::{Reader, Store};
use crate::error::too_many_rows;
use crate::memory::footprint;
use crate::plan::select::row_bounds;
use crate::plan::tree::{Condition, Query, Subquery, Usage};
use crate::scalar::{Expr, Scope};

pub type Fields<'a> = &'a [Field<'a>];

/// Is told that the slots hold another row, and says whether it wants more.
pub type Visit<'v, 'a> = &'v mut dyn FnMut(&mut Run<'a>) -> SqlResult<bool>;

pub struct Run<'a> {
    plan: &'a ShortPlan,
    store: Store<'a>,
    /// All but the row.
    scope: Scope<'a>,
    arena: &'a Bump,
    pub row: Vec<Field<'a>>,
    /// For each subquery that reads no outer slot, its rows once they are known.
    kept: Vec<Option<&'a [Fields<'a>]>>,
    scratch: Vec<u8>,
    pub budget: Budget,
}

/// One SELECT's loops, as they are being run.
#[derive(Clone, Copy)]
pub struct Nest<'a> {
    pub query: &'a Query,
    pub loops: &'a Loops,
    /// Whether the visitor may have had enough before the last row.
    stops_early: bool,
}

/// Values in the form in which they are compared. NULLs are equal, as for GROUP BY and DISTINCT.
pub struct Key<'a>(pub Fields<'a>);

/// The whole answer of `plan`.
pub fn all_rows(plan: &ShortPlan, view: &Arc<dyn View>, scope: Scope<'_>) -> SqlResult<Vec<Vec<Value>>> {
    let arena = Bump::with_capacity(4 << 10);
    let mut run = Run {
        plan,
        store: Store::new(view, scope, &arena),
        scope,
        arena: &arena,
        row: vec![Field::Null; plan.tree.slots.len()],
        kept: vec![None; plan.subqueries.len()],
        scratch: Vec::new(),
        budget: Budget::default(),
    };
    let rows = run.select(&plan.tree.query, &plan.loops, usize::MAX)?;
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
    Ok(answer)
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
        let (mut rows, mut seen) = (Vec::new(), BTreeSet::new());
        let mut output = |run: &mut Run<'a>| {
            run.answer_subqueries(&query.output_subqueries)?;
            if let Some(keys) = &query.distinct
                && !seen.insert(Key(run.fields(keys.iter())?))
            {
                return Ok(true);
            }
            rows.push((run.fields(order.iter().map(|key| &key.value))?, run.fields(query.outputs.iter())?));
            Ok(loops.sorts || rows.len() < end)
        };
        let stops_early = loops.needs_one_row || end < usize::MAX && !loops.sorts && query.grouping.is_none();
        let nest = Nest { query, loops, stops_early };
        match &query.grouping {
            Some(grouping) => self.each_group(nest, grouping, &mut output)?,
            None => self.each_row(nest, &mut output)?,
        }
        if loops.sorts {
            rows.sort_by(|(left, _), (right, _)| {
                let mut orders = order.iter().zip(left.iter().zip(*right)).map(|(key, (a, b))| key.compare(*a, *b));
                orders.find(|order| order.is_ne()).unwrap_or(Ordering::Equal)
            });
        }
        Ok(rows.into_iter().take(end).skip(skip).map(|(_, outputs)| outputs).collect())
    }

    /// Visits each row of the query's FROM that passes its WHERE.
    pub fn each_row(&mut self, nest: Nest<'a>, visit: Visit<'_, 'a>) -> SqlResult<()> {
        if self.all_hold(&nest.loops.first_conditions)? {
            self.join(nest, &nest.loops.steps, visit)?;
        }
        Ok(())
    }

    /// Runs the first of `steps`, with the others within it. Returns whether more rows are wanted.
    fn join(&mut self, nest: Nest<'a>, steps: &'a [Step], visit: Visit<'_, 'a>) -> SqlResult<bool> {
        let [step, inner @ ..] = steps else { return visit(self) };
        let joined = &nest.query.tables[step.table];
        self.answer_subqueries(&step.key_subqueries)?;
        let mut reader = Reader::open(&step.way, &self.row, &mut self.store, &mut self.budget)?;
        let mut ahead = Vec::new();
        if !nest.stops_early && !inner.is_empty() {
            // Counting the rows is far cheaper than finding out by a lookup for each that they are too many.
            while let Some(row) = reader.next(&mut self.store, &mut self.budget)? {
                ahead.push(row);
                self.budget.lookups.check(ahead.len())?;
            }
        }
        let (mut ahead, mut has_match) = (ahead.into_iter(), false);
        while let Some(row) =
            ahead.next().map_or_else(|| reader.next(&mut self.store, &mut self.budget), |row| Ok(Some(row)))?
        {
            let mut cursor = Cursor(row);
            for (field, column) in self.row[step.slots.clone()].iter_mut().zip(&joined.table.columns) {
                *field = column.read(&mut cursor)?;
            }
            if joined.is_left_joined && !self.all_hold(&joined.on)? {
                continue;
            }
            has_match = true;
            if self.all_hold(&step.conditions)? && !self.join(nest, inner, visit)? {
                return Ok(false);
            }
        }
        if has_match || !joined.is_left_joined {
            return Ok(true);
        }
        self.row[step.slots.clone()].fill(Field::Null);
        Ok(!self.all_hold(&step.conditions)? || self.join(nest, inner, visit)?)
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
    fn answer_subqueries(&mut self, subqueries: &[usize]) -> SqlResult<()> {
        for &index in subqueries {
            let subquery = &self.plan.tree.subqueries[index];
            let rows = self.rows_of(index, subquery)?;
            self.row[subquery.slot] = match (&subquery.usage, rows) {
                (Usage::Exists, _) => Field::Bool(!rows.is_empty()),
                (Usage::Scalar, []) => Field::Null,
                (Usage::Scalar, [only]) => only[0],
                (Usage::Scalar, _) => return Err(too_many_rows()),
                (Usage::Any { member, test }, _) => self.any(rows, *member, test)?,
            };
        }
        Ok(())
    }

    fn rows_of(&mut self, index: usize, subquery: &'a Subquery) -> SqlResult<&'a [Fields<'a>]> {
        if let Some(rows) = self.kept[index] {
            return Ok(rows);
        }
        let wanted = match subquery.usage {
            Usage::Exists => 1,
            // A second row is an error.
            Usage::Scalar => 2,
            Usage::Any { .. } => usize::MAX,
        };
        let rows = self.select(&subquery.query, &self.plan.subqueries[index], wanted)?;
        self.budget.bytes.spend(size_of_val(&rows[..]))?;
        let rows = &*self.arena.alloc_slice_copy(&rows);
        self.kept[index] = subquery.outer_slots.is_empty().then_some(rows);
        Ok(rows)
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

    /// Room for `count` fields, all NULL.
    pub fn new_fields(&mut self, count: usize) -> SqlResult<&'a mut [Field<'a>]> {
        self.budget.bytes.spend(count * size_of::<Field>())?;
        Ok(self.arena.alloc_slice_fill_copy(count, Field::Null))
    }

    /// Copies a value into the arena.
    pub fn keep(&mut self, value: &Value) -> SqlResult<Field<'a>> {
        self.budget.bytes.check(footprint(value))?;
        self.scratch.clear();
        Field::from(value).encode(&mut self.scratch);
        self.budget.bytes.spend(self.scratch.len())?;
        Ok(Field::decode(&mut Cursor(self.arena.alloc_slice_copy(&self.scratch)))?)
    }
}

impl Ord for Key<'_> {
    fn cmp(&self, other: &Self) -> Ordering {
        let mut orders = self.0.iter().zip(other.0).map(|(left, right)| compare(*left, *right));
        orders.find(|order| order.is_ne()).unwrap_or(Ordering::Equal)
    }
}

impl PartialOrd for Key<'_> {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for Key<'_> {
    fn eq(&self, other: &Self) -> bool {
        self.cmp(other).is_eq()
    }
}

impl Eq for Key<'_> {}
