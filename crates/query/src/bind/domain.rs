//! Runs a correlated subquery for all outer rows at once (Neumann and Kemper, "Unnesting Arbitrary
//! Queries", 2015).
//!
//! The *domain* is the distinct values of the outer columns that the subquery uses. It is joined in
//! where those are first needed, and every operator above keeps its values apart: an aggregate groups
//! by them, a window partitions by them, a limit counts within them. The price is that the outer rows
//! are used twice, so the caller must have [shared](super::shared) them.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};

use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{Column, JoinType};
use datafusion::logical_expr::{
    Aggregate, Expr, FetchType, Join, Limit, LogicalPlan, MaterializedCte, MaterializedCteId, SkipType, lit, when,
};
use freshet_types::{SqlError, SqlResult, Type};

use super::guards::{Guards, can_fail, fails_by_outer_row, rows_can_fail};
use super::relation::{build, filtered};
use super::shared::{ROWS_MAX, as_mark, count_nodes, is_volatile, mark};
use super::window::row_number;
use super::{Binder, refuse};
use crate::error::Explained;
use crate::functions::fence::{fenced, is_bare_fence};
use crate::functions::ordinal::{from_ordinal, to_ordinal};
use crate::functions::same::same;

const KEY: &str = "outer value";

/// Outer rows from so many tables are copied whole, since their joins may leave few.
const WHOLE_TABLES_MAX: usize = 16;

/// Which of the outer rows' tables the domain is drawn from.
pub enum Source {
    /// All, so that a WHERE clause can [find them again](super::lateral_guards).
    Whole,
    Least,
}

struct Domain {
    /// The outer columns.
    ids: Vec<Column>,
    /// Those that are floats. The domain holds their ordinals, since a subquery can tell `-0` from `0`.
    floats: Vec<Column>,
    values: LogicalPlan,
    /// What each marked plan has become, so that its copies remain copies.
    marks: RefCell<BTreeMap<MaterializedCteId, Keyed>>,
}

/// A plan whose rows each belong to one value of the domain, which `keys` hold.
#[derive(Clone)]
struct Keyed {
    plan: LogicalPlan,
    keys: Vec<Column>,
}

impl Keyed {
    /// The columns of `original`, and then the keys under the given ids.
    fn with_keys_last(self, original: &LogicalPlan, keys: Vec<Column>) -> SqlResult<Keyed> {
        let columns = exprs(&original.schema().columns()).into_iter().chain(renamed(&self.keys, &keys));
        Ok(Keyed { plan: build(self.plan, |plan| plan.project(columns))?, keys })
    }
}

impl Domain {
    fn is_used_by(&self, plan: &LogicalPlan) -> bool {
        outer_columns(plan).any(|id| self.ids.contains(&id))
    }

    fn localize(&self, expr: &Expr, keys: &[Column]) -> SqlResult<Expr> {
        localize(expr.clone(), |id| {
            let key = Expr::Column(keys[self.ids.iter().position(|own| own == id)?].clone());
            Some(if self.floats.contains(id) { from_ordinal(key) } else { key })
        })
    }

    fn localize_all(&self, exprs: &[Expr], keys: &[Column]) -> SqlResult<Vec<Expr>> {
        exprs.iter().map(|expr| self.localize(expr, keys)).collect()
    }
}

impl Binder<'_> {
    /// The rows of `inner` for every row of `outer`, and the conditions that join each to its own.
    /// It is not run for the rows that `guards` leave out.
    pub fn for_each_row(
        &mut self,
        outer: &LogicalPlan,
        inner: LogicalPlan,
        guards: &Guards,
        source: Source,
    ) -> SqlResult<(LogicalPlan, Vec<Expr>)> {
        // Under guards, the columns of queries further out come through this domain too.
        let value_of = |used: Expr| match &used {
            Expr::OuterReferenceColumn(field, id) if outer.schema().has_column(id) => {
                Some((id.clone(), field.clone(), id.clone().into()))
            }
            Expr::OuterReferenceColumn(field, id) if !guards.is_empty() => Some((id.clone(), field.clone(), used)),
            _ => None,
        };
        let (mut ids, mut floats, mut held) = (Vec::new(), Vec::new(), Vec::new());
        for (id, field, value) in inner.all_out_ref_exprs().into_iter().filter_map(value_of) {
            let is_float = field.data_type().is_floating();
            floats.extend(is_float.then(|| id.clone()));
            held.push(if is_float { to_ordinal(value) } else { value });
            ids.push(id);
        }
        if ids.is_empty() {
            return Ok((inner, vec![lit(true)]));
        }
        refuse(is_volatile(&inner), "random() in a correlated subquery")?;
        let read = held.iter().chain(guards.exprs()).flat_map(Expr::column_refs).cloned().collect();
        let outer = match source {
            Source::Whole => outer.clone(),
            Source::Least => source_of(read, outer, guards.is_empty() && !rows_can_fail(&inner))?,
        };
        let asking = filtered(outer, Vec::from_iter((!guards.is_empty()).then(|| guards.around(lit(true)))))?;
        let values = held.iter().zip(&ids).map(|(value, id)| value.clone().alias(&id.name));
        let mut values = build(asking, |plan| plan.project(values)?.aggregate(exprs(&ids), Vec::<Expr>::new()))?;
        // DataFusion would move the subquery's conditions down to all the outer rows. It moves none past a limit.
        if !guards.is_empty() || fails_by_outer_row(&inner) {
            values = build(values, |plan| plan.limit(0, Some(ROWS_MAX)))?;
        }
        // They are few, may take long to find, and are often needed in several places.
        let values = mark(values);
        let Keyed { plan, keys } = self.push(&Domain { ids, floats, values, marks: RefCell::default() }, &inner)?;
        Ok((plan, vec![same(held, exprs(&keys))]))
    }

    fn new_keys(&mut self, domain: &Domain) -> Vec<Column> {
        domain.ids.iter().map(|_| self.attribute(KEY, Type::Bool).id).collect()
    }

    fn copy(&mut self, domain: &Domain) -> SqlResult<Keyed> {
        self.count_copy(&domain.values)?;
        let keys = self.new_keys(domain);
        Ok(Keyed { plan: build(domain.values.clone(), |plan| plan.project(renamed(&domain.ids, &keys)))?, keys })
    }

    fn push(&mut self, domain: &Domain, plan: &LogicalPlan) -> SqlResult<Keyed> {
        if !domain.is_used_by(plan) {
            let Keyed { plan: values, keys } = self.copy(domain)?;
            return Ok(Keyed { plan: build(values, |values| values.cross_join(plan.clone()))?, keys });
        }
        match plan {
            _ if let Some(mark) = as_mark(plan) => self.push_mark(domain, mark),
            LogicalPlan::Sort(sort) => self.push(domain, &sort.input),
            LogicalPlan::Limit(limit) => self.push_limit(domain, limit, &limit.input),
            LogicalPlan::Aggregate(aggregate) => self.push_aggregate(domain, aggregate),
            LogicalPlan::Join(join) => self.push_join(domain, join),
            LogicalPlan::Filter(filter) => {
                let Keyed { plan, keys } = self.push(domain, &filter.input)?;
                let predicate = domain.localize(&filter.predicate, &keys)?;
                Ok(Keyed { plan: build(plan, |plan| plan.filter(predicate))?, keys })
            }
            LogicalPlan::Projection(projection) => {
                project(domain, self.push(domain, &projection.input)?, &projection.expr)
            }
            LogicalPlan::Window(window) => {
                let Keyed { plan, keys } = self.push(domain, &window.input)?;
                let partition = |call: Expr| {
                    let partitioned = call.transform_up(|mut expr| {
                        if let Expr::WindowFunction(call) = &mut expr {
                            call.params.partition_by.extend(exprs(&keys));
                        }
                        Ok(Transformed::yes(expr))
                    });
                    Ok(partitioned.explained()?.data)
                };
                let calls = domain.localize_all(&window.window_expr, &keys)?.into_iter().map(partition);
                let calls = calls.collect::<SqlResult<Vec<_>>>()?;
                Ok(Keyed { plan: build(plan, |plan| plan.window(calls))?, keys })
            }
            LogicalPlan::Unnest(unnest) => {
                let Keyed { plan, keys } = self.push(domain, &unnest.input)?;
                let (columns, options) = (unnest.exec_columns.clone(), unnest.options.clone());
                Ok(Keyed { plan: build(plan, |plan| plan.unnest_columns_with_options(columns, options))?, keys })
            }
            LogicalPlan::Union(union) => {
                let mut all = self.push_last(domain, &union.inputs[0], None)?;
                for input in &union.inputs[1..] {
                    let next = self.push_last(domain, input, Some(&all.keys))?;
                    all.plan = build(all.plan, |plan| plan.union(next.plan))?;
                }
                Ok(all)
            }
            _ => Err(SqlError::unsupported("an outer query's column in a recursive query")),
        }
    }

    /// Puts the keys after the plan's own columns, under the given ids if there are any.
    fn push_last(&mut self, domain: &Domain, plan: &LogicalPlan, ids: Option<&[Column]>) -> SqlResult<Keyed> {
        let pushed = self.push(domain, plan)?;
        let keys = ids.unwrap_or(&pushed.keys).to_vec();
        pushed.with_keys_last(plan, keys)
    }

    fn push_mark(&mut self, domain: &Domain, marked: &MaterializedCte) -> SqlResult<Keyed> {
        if !domain.marks.borrow().contains_key(&marked.id) {
            let Keyed { plan, keys } = self.push_last(domain, &marked.cte, None)?;
            domain.marks.borrow_mut().insert(marked.id, Keyed { plan: mark(plan), keys });
        }
        let (pushed, keys) = (domain.marks.borrow()[&marked.id].clone(), self.new_keys(domain));
        self.count_copy(&pushed.plan)?;
        pushed.with_keys_last(&marked.cte, keys)
    }

    fn push_limit(&mut self, domain: &Domain, limit: &Limit, input: &LogicalPlan) -> SqlResult<Keyed> {
        let (input, order) = match input {
            LogicalPlan::Projection(projection) => {
                return project(domain, self.push_limit(domain, limit, &projection.input)?, &projection.expr);
            }
            // The limit gets a fence of its own.
            _ if is_bare_fence(input) => return self.push_limit(domain, limit, input.inputs()[0]),
            LogicalPlan::Sort(sort) => (input.clone(), sort.expr.clone()),
            _ => (input.clone(), Vec::new()),
        };
        let (SkipType::Literal(skip), FetchType::Literal(fetch)) =
            (limit.get_skip_type().explained()?, limit.get_fetch_type().explained()?)
        else {
            unreachable!("limits are bound as constants")
        };
        let Keyed { plan, keys } = self.push(domain, &input)?;
        let number = self.attribute("row", Type::Int8);
        let last = fetch.map_or(u64::MAX, |fetch| (skip + fetch) as u64);
        let kept = number.expr().gt(lit(skip as u64)).and(number.expr().lt_eq(lit(last)));
        let numbered = number.defined_as(row_number(exprs(&keys), order));
        let limited = build(plan, |plan| plan.window([numbered])?.filter(kept))?;
        Ok(Keyed { plan: fenced(limited).explained()?, keys })
    }

    fn push_aggregate(&mut self, domain: &Domain, aggregate: &Aggregate) -> SqlResult<Keyed> {
        let Keyed { plan, keys } = self.push(domain, &aggregate.input)?;
        let group_by = [domain.localize_all(&aggregate.group_expr, &keys)?, exprs(&keys)].concat();
        let calls = domain.localize_all(&aggregate.aggr_expr, &keys)?;
        let grouped = build(plan, |plan| plan.aggregate(group_by, calls))?;
        if !aggregate.group_expr.is_empty() {
            return Ok(Keyed { plan: grouped, keys });
        }
        // Without GROUP BY there is a row even for no input, in which counts are 0 and the rest NULL.
        let all = self.copy(domain)?;
        let mut columns = exprs(&all.keys);
        for (call, id) in aggregate.aggr_expr.iter().zip(aggregate.schema.columns()) {
            let value = Expr::Column(id.clone());
            columns.push(match call.clone().unalias() {
                Expr::AggregateFunction(call) if call.func.name() == "count" => {
                    when(value.clone().is_null(), lit(0_i64)).otherwise(value).explained()?.alias(id.name)
                }
                _ => value,
            });
        }
        let on = same_values(&all.keys, &keys);
        let plan = build(all.plan, |plan| plan.join_on(grouped, JoinType::Left, on)?.project(columns))?;
        Ok(Keyed { plan, keys: all.keys })
    }

    fn push_join(&mut self, domain: &Domain, join: &Join) -> SqlResult<Keyed> {
        refuse(join.join_type == JoinType::Full, "an outer query's column in a FULL JOIN")?;
        let mut on = vec![lit(true)];
        let left = self.push(domain, &join.left)?;
        let (right, keys) = if domain.is_used_by(&join.right) || join.join_type == JoinType::Right {
            let right = self.push(domain, &join.right)?;
            on.extend(same_values(&left.keys, &right.keys));
            (right.plan, if join.join_type == JoinType::Right { right.keys } else { left.keys })
        } else {
            ((*join.right).clone(), left.keys)
        };
        on.extend(domain.localize_all(join.filter.as_slice(), &keys)?);
        Ok(Keyed { plan: build(left.plan, |plan| plan.join_on(right, join.join_type, on))?, keys })
    }
}

/// Rows that have the same values of `ids` as `rows`, or more if `may_widen`. A chain of subqueries would double at each step,
/// if each had a copy of those before it. So large plans lose the last joins, where those add no such column.
fn source_of(mut ids: BTreeSet<Column>, rows: &LogicalPlan, may_widen: bool) -> SqlResult<LogicalPlan> {
    if ids.is_empty() || count_nodes(rows, |node| node.inputs().is_empty()) <= WHOLE_TABLES_MAX {
        return Ok(rows.clone());
    }
    match rows {
        LogicalPlan::Join(Join { left, join_type, .. })
            if (*join_type == JoinType::Left || may_widen && *join_type == JoinType::Inner && !rows_can_fail(left))
                && ids.iter().all(|id| left.schema().has_column(id)) =>
        {
            source_of(ids, left, may_widen)
        }
        LogicalPlan::Filter(filter) => {
            ids.extend(filter.predicate.column_refs().into_iter().cloned());
            filtered(source_of(ids, &filter.input, false)?, vec![filter.predicate.clone()])
        }
        LogicalPlan::Projection(projection) => {
            let columns = projection.schema.columns().into_iter().zip(&projection.expr);
            let kept = Vec::from_iter(columns.filter(|(id, _)| ids.contains(id)).map(|(_, value)| value.clone()));
            let read = kept.iter().flat_map(Expr::column_refs).cloned().collect();
            let rows = source_of(read, &projection.input, may_widen && !kept.iter().any(can_fail))?;
            build(rows, |plan| plan.project(kept))
        }
        _ => Ok(rows.clone()),
    }
}

fn project(domain: &Domain, Keyed { plan, keys }: Keyed, values: &[Expr]) -> SqlResult<Keyed> {
    let columns = [domain.localize_all(values, &keys)?, exprs(&keys)].concat();
    Ok(Keyed { plan: build(plan, |plan| plan.project(columns))?, keys })
}

fn outer_columns(plan: &LogicalPlan) -> impl Iterator<Item = Column> {
    plan.all_out_ref_exprs().into_iter().filter_map(|expr| match expr {
        Expr::OuterReferenceColumn(_, id) => Some(id),
        _ => None,
    })
}

/// Whether it holds a domain's values, or has been given a name like theirs.
pub fn is_key(id: &Column) -> bool {
    id.name.starts_with(KEY)
}

pub fn is_correlated(plan: &LogicalPlan) -> bool {
    outer_columns(plan).next().is_some()
}

/// Replaces the outer columns for which `local` has a value in the same query.
pub fn localize(expr: Expr, local: impl Fn(&Column) -> Option<Expr>) -> SqlResult<Expr> {
    let localized = expr.transform_up(|expr| match &expr {
        Expr::OuterReferenceColumn(_, id) if let Some(value) = local(id) => Ok(Transformed::yes(value)),
        _ => Ok(Transformed::no(expr)),
    });
    Ok(localized.explained()?.data)
}

fn exprs(ids: &[Column]) -> Vec<Expr> {
    ids.iter().cloned().map(Expr::Column).collect()
}

fn renamed(from: &[Column], to: &[Column]) -> Vec<Expr> {
    exprs(from).into_iter().zip(to).map(|(column, id)| column.alias(&id.name)).collect()
}

fn same_values(left: &[Column], right: &[Column]) -> Vec<Expr> {
    vec![same(exprs(left), exprs(right))]
}
