//! A second plan for a query that has failed on its data, in which a failure counts only if something reads it.
//!
//! PostgreSQL computes a column of a view or a subquery where it is used, and we where it is written, for rows that a join may
//! then drop. So here such a column has a second one beside it, with its [failure](crate::functions::attempt). Each use raises that.
//! Within a correlated subquery a condition may fail too. Its row then stays, *in doubt*, and so does all that depends on it.
//!
//! Invariant: the answer never depends on a value that failed, or on whether a row in doubt exists. To raise early is always safe,
//! and is done before any step that has no rule here.

use std::collections::BTreeMap;
use std::sync::Arc;

use datafusion::arrow::datatypes::DataType;
use datafusion::common::JoinType::{Full, Inner, Left, Right};
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRewriter};
use datafusion::common::{Column, DFSchema, DFSchemaRef, ExprSchema, Result, ScalarValue};
use datafusion::functions_aggregate::min_max::{max, max_udaf};
use datafusion::logical_expr::expr::WindowFunction;
use datafusion::logical_expr::utils::{conjunction, split_conjunction};
use datafusion::logical_expr::{
    Aggregate, BinaryExpr, Expr, Filter, Join, LogicalPlan, LogicalPlanBuilder, MaterializedCte, MaterializedCteId,
    MaterializedCtePlan, Operator, Projection, Union, Unnest, Window, lit, when,
};
use freshet_types::SqlResult;

use super::domain::is_key;
use super::effects::acts;
use super::growth::bound_growth;
use super::guards::{Guards, can_fail, first_known};
use super::refuse;
use super::shared::{as_mark, count_nodes};
use crate::error::Explained;
use crate::functions::attempt::{attempt, no_failure, raised};
use crate::functions::pinned::opaque;

/// The ends of the added columns' ids. Others end in a number, but for a table's own, which are qualified.
const FAILURE: &str = " failure";
const DOUBT: &str = " doubt";

/// For a whole query. It is refused if it would fail just as before, or do anything twice.
pub fn carry_failures(plan: LogicalPlan) -> SqlResult<LogicalPlan> {
    refuse(has_effects(&plan), "a second run of this query")?;
    let mut carrier = Carrier::default();
    let plan = carrier.whole_query(plan).explained()?;
    refuse(!carrier.has_attempts, "a second plan of this query")?;
    bound_growth(plan).explained()
}

/// Whether its first few rows may come before a failure that the second plan would pass by.
pub fn may_fail_late(plan: &LogicalPlan) -> bool {
    count_nodes(plan, |node| matches!(node, LogicalPlan::Union(_) | LogicalPlan::Join(_))) > 0
}

/// Whether a second run of it would find what the first has done.
pub fn has_effects(plan: &LogicalPlan) -> bool {
    count_nodes(plan, |node| node.expressions().iter().any(acts)) > 0
}

#[derive(Default)]
struct Carrier {
    /// For each node above this one, whether it or any above it may leave a value unread.
    may_not_read: Vec<bool>,
    /// For each, the keys of the aggregate that gets all the rows of its input, if there is one.
    grouped_by: Vec<Option<Vec<Expr>>>,
    shared: BTreeMap<MaterializedCteId, DFSchemaRef>,
    doubts: usize,
    has_attempts: bool,
}

impl TreeNodeRewriter for Carrier {
    type Node = LogicalPlan;

    fn f_down(&mut self, node: LogicalPlan) -> Result<Transformed<LogicalPlan>> {
        let has_branches = |expr: &Expr| matches!(expr.exists(|it| Ok(is_branching(it))), Ok(true));
        self.may_not_read.push(match &node {
            LogicalPlan::Subquery(_) => false,
            LogicalPlan::Filter(_) | LogicalPlan::Join(_) | LogicalPlan::Limit(_) => true,
            _ => self.may_go_unread() || node.expressions().iter().any(has_branches),
        });
        self.grouped_by.push(match &node {
            LogicalPlan::Aggregate(aggregate) => Some(aggregate.group_expr.clone()),
            LogicalPlan::Projection(_) => self.grouped_by.last().cloned().flatten(),
            _ => None,
        });
        Ok(Transformed::no(node))
    }

    fn f_up(&mut self, node: LogicalPlan) -> Result<Transformed<LogicalPlan>> {
        crate::patience::check()?;
        self.may_not_read.pop();
        self.grouped_by.pop();
        Ok(Transformed::yes(match node {
            LogicalPlan::Projection(projection) => self.projection(projection)?,
            LogicalPlan::Filter(filter) if let Some(values) = self.outer_values(&filter) => {
                self.lookup(filter, values)?
            }
            LogicalPlan::Filter(filter) => self.filter(filter)?,
            LogicalPlan::Join(join) => join_of(join)?,
            LogicalPlan::Aggregate(aggregate) => self.aggregate(aggregate)?,
            LogicalPlan::Window(window) => self.window(window)?,
            LogicalPlan::Union(union) => self.union(union)?,
            LogicalPlan::Unnest(unnest) => self.unnest(unnest)?,
            // A limit may be a view's fence, which no row in doubt must pass.
            LogicalPlan::Sort(_) | LogicalPlan::Limit(_) => over(&node, vec![certain(node.inputs()[0].clone())?])?,
            LogicalPlan::MaterializedCte(MaterializedCtePlan::Scan(mut scan)) => {
                scan.schema = self.shared.get(&scan.id).cloned().unwrap_or(scan.schema);
                LogicalPlan::MaterializedCte(MaterializedCtePlan::Scan(scan))
            }
            LogicalPlan::Subquery(mut subquery) => {
                subquery.subquery = Arc::new(settled(Arc::unwrap_or_clone(subquery.subquery))?);
                LogicalPlan::Subquery(subquery)
            }
            node => node.map_children(|input| settled(input).map(Transformed::yes))?.data,
        }))
    }
}

impl Carrier {
    fn whole_query(&mut self, mut plan: LogicalPlan) -> Result<LogicalPlan> {
        let mut shared = Vec::new();
        self.may_not_read = vec![true];
        while let Some(mark) = as_mark(&plan).cloned() {
            let cte = Arc::new(LogicalPlan::clone(&mark.cte).rewrite_with_subqueries(self)?.data);
            self.shared.insert(mark.id, cte.schema().clone());
            plan = LogicalPlan::clone(&mark.continuation);
            shared.push(MaterializedCte { cte, ..mark });
        }
        self.may_not_read.clear();
        let rest = settled(plan.rewrite_with_subqueries(self)?.data)?;
        Ok(shared.into_iter().rfold(rest, |rest, mark| {
            LogicalPlan::MaterializedCte(MaterializedCtePlan::Cte(MaterializedCte {
                continuation: rest.into(),
                ..mark
            }))
        }))
    }

    fn may_go_unread(&self) -> bool {
        self.may_not_read.last() == Some(&true)
    }

    fn new_doubt(&mut self) -> String {
        self.doubts += 1;
        format!("{}{DOUBT}", self.doubts)
    }

    /// The value of `expr` and, unless it cannot fail or must do so at once, its failure.
    fn attempt(&mut self, expr: Expr, input: &DFSchema) -> Result<(Expr, Option<Expr>)> {
        if let Some(id) = expr.try_as_col() {
            let failure = failure_of(id, input);
            return Ok((expr, failure));
        }
        let expr = read(expr, input)?;
        if !self.may_go_unread() || !can_fail(&expr) || expr.is_volatile() {
            return Ok((expr, None));
        }
        self.has_attempts = true;
        attempt(expr, input).map(|(value, failure)| (value, Some(failure)))
    }

    fn projection(&mut self, Projection { expr, input, schema, .. }: Projection) -> Result<LogicalPlan> {
        let (mut values, mut added) = (Vec::new(), Vec::new());
        for (id, column) in schema.columns().iter().zip(expr) {
            let (value, failure) = self.attempt(column.unalias(), input.schema())?;
            values.push(named(value, id));
            added.extend(failure.map(|it| it.alias(failure_name(id))));
        }
        added.extend(first_of(doubts(input.schema())).map(|it| it.alias(self.new_doubt())));
        project(input, [values, added].concat())
    }

    /// What may be a join's key must stay in sight of the planner.
    fn filter(&mut self, Filter { predicate, input, .. }: Filter) -> Result<LogicalPlan> {
        let (mut conditions, mut failures) = (Vec::new(), Vec::new());
        for condition in split_conjunction(&predicate).into_iter().cloned() {
            let (holds, failure) = match is_correlated(&input) && !may_join(&condition) {
                true => self.attempt(condition, input.schema())?,
                false => (read(condition, input.schema())?, None),
            };
            conditions.push(failure.iter().fold(holds, |holds, failure| holds.or(failure.clone().is_not_null())));
            failures.extend(failure);
        }
        let rows = LogicalPlanBuilder::from(input).filter(conjunction(conditions).unwrap_or(lit(true)))?.build()?;
        extended(rows, Vec::from_iter(first_of(failures).map(|it| it.alias(self.new_doubt()))))
    }

    /// The domain that a subquery's WHERE is joined to, if the next step makes one row for each of its values.
    fn outer_values(&self, filter: &Filter) -> Option<Arc<LogicalPlan>> {
        let (LogicalPlan::Join(join), Some(Some(keys))) = (&*filter.input, self.grouped_by.last()) else { return None };
        let ids = join.left.schema().columns();
        let is_grouped = keys.iter().all(|key| key.try_as_col().is_some_and(|id| ids.contains(id)));
        let is_product = join.join_type == Inner && join.on.is_empty() && join.filter.is_none();
        (is_product && is_grouped && !keys.is_empty() && ids.iter().all(is_key)).then(|| join.left.clone())
    }

    /// An outer value whose key has failed matches nothing. One row of NULLs, in doubt, stands for all that it might have matched.
    fn lookup(&mut self, mut filter: Filter, values: Arc<LogicalPlan>) -> Result<LogicalPlan> {
        let (ids, mut failures) = (own_columns(filter.input.schema()), Vec::new());
        let mut attempt_key = |side: Expr| {
            if !side.column_refs().iter().all(|id| values.schema().has_column(id)) {
                return Ok(Transformed::no(side));
            }
            let (value, failure) = self.attempt(side, values.schema())?;
            failures.extend(failure);
            Ok(Transformed::yes(value))
        };
        let conditions = split_conjunction(&filter.predicate).into_iter().cloned();
        let conditions =
            conditions.map(|it| Ok(if may_join(&it) { it.map_children(&mut attempt_key)?.data } else { it }));
        filter.predicate = conjunction(conditions.collect::<Result<Vec<_>>>()?).unwrap_or(lit(true));
        let matched = self.filter(filter)?;
        let Some(failure) = first_of(failures) else { return Ok(matched) };
        let column = |id: &Column| match values.schema().has_column(id) {
            true => Ok(id.clone().into()),
            false => Ok(lit(ScalarValue::try_from(matched.schema().data_type(id)?)?).alias(&id.name)),
        };
        let mut columns = ids.iter().map(column).collect::<Result<Vec<_>>>()?;
        columns.push(failure.clone().alias(self.new_doubt()));
        let failed = LogicalPlanBuilder::from(values.clone()).filter(failure.is_not_null())?.build()?;
        let schema = project(matched.clone().into(), ids.into_iter().map(Expr::Column).collect())?.schema().clone();
        self.union(Union { inputs: vec![matched.into(), project(failed.into(), columns)?.into()], schema })
    }

    fn aggregate(&mut self, Aggregate { input, group_expr, aggr_expr, schema, .. }: Aggregate) -> Result<LogicalPlan> {
        let (ids, doubts) = (schema.columns(), doubts(input.schema()));
        let keys =
            group_expr.into_iter().zip(&ids).map(|(key, id)| Ok(named(read(key.unalias(), input.schema())?, id)));
        let keys = keys.collect::<Result<Vec<_>>>()?;
        let (mut calls, mut added) = (Vec::new(), Vec::new());
        for (call, id) in aggr_expr.into_iter().zip(&ids[keys.len()..]) {
            let (call, mut failures) = (call.unalias(), doubts.clone());
            let filter = if let Expr::AggregateFunction(call) = &call { call.params.filter.clone() } else { None };
            let call = call.map_children(|mut operand| {
                if let Some(filter) = filter.as_deref().filter(|it| **it != operand)
                    && operand.column_refs().iter().any(|id| failure_of(id, input.schema()).is_some())
                {
                    operand = Guards::default().and(filter.clone()).around(operand);
                }
                if !is_correlated(&input) {
                    return read(operand, input.schema()).map(Transformed::yes);
                }
                let (value, failure) = self.attempt(operand, input.schema())?;
                failures.extend(failure);
                Ok(Transformed::yes(value))
            })?;
            calls.push(call.data.alias(&id.name));
            added.extend(first_of(failures).map(|it| max(it).alias(failure_name(id))));
        }
        added.extend(first_of(doubts).filter(|_| !keys.is_empty()).map(|it| max(it).alias(self.new_doubt())));
        Aggregate::try_new(input, keys, [calls, added].concat()).map(LogicalPlan::Aggregate)
    }

    /// A row in doubt makes the calls fail for all of its partition.
    fn window(&mut self, Window { input, window_expr, schema, .. }: Window) -> Result<LogicalPlan> {
        let ids = schema.columns().split_off(schema.fields().len() - window_expr.len());
        let (mut rows, mut calls) = (LogicalPlanBuilder::from(input.clone()), Vec::new());
        for (call, id) in window_expr.into_iter().zip(&ids) {
            let call = read(call.unalias(), input.schema())?;
            if let Some(doubt) = first_of(doubts(input.schema())) {
                let mut any = WindowFunction::new(max_udaf(), vec![doubt]);
                if let Expr::WindowFunction(call) = &call {
                    any.params.partition_by.clone_from(&call.params.partition_by);
                }
                rows = rows.window([Expr::from(any).alias(failure_name(id))])?;
            }
            calls.push(call.alias(&id.name));
        }
        rows.window(calls)?.build()
    }

    /// A list that has failed gives one row, in doubt.
    fn unnest(&mut self, Unnest { input, exec_columns: lists, options, .. }: Unnest) -> Result<LogicalPlan> {
        let schema = input.schema().clone();
        let failure = first_of(lists.iter().filter_map(|id| failure_of(id, &schema)).collect());
        let stand_in = |id: &Column| match &failure {
            Some(failure) if lists.contains(id) && is_correlated(&input) => {
                let DataType::List(element) = schema.data_type(id)? else { return read(id.clone().into(), &schema) };
                let null = ScalarValue::new_list_nullable(&[element.data_type().try_into()?], element.data_type());
                when(failure.clone().is_null(), id.clone().into()).otherwise(lit(ScalarValue::List(null)))
            }
            _ if lists.contains(id) => read(id.clone().into(), &schema),
            _ => Ok(id.clone().into()),
        };
        let kept = schema.columns().into_iter().filter(|id| lists.iter().all(|list| failure_name(list) != id.name));
        let mut columns = kept.map(|id| Ok(named(stand_in(&id)?, &id))).collect::<Result<Vec<_>>>()?;
        if let Some(failure) = failure.filter(|_| is_correlated(&input)) {
            let names = lists.iter().map(failure_name).chain([self.new_doubt()]);
            columns.extend(names.map(|name| failure.clone().alias(name)));
        }
        LogicalPlanBuilder::from(project(input, columns)?).unnest_columns_with_options(lists, options)?.build()
    }

    fn union(&mut self, Union { inputs, schema }: Union) -> Result<LogicalPlan> {
        let (ids, doubt) = (schema.columns(), self.new_doubt());
        let failure = |arm: &LogicalPlan, index: usize| failure_of(&own_columns(arm.schema())[index], arm.schema());
        let failing = Vec::from_iter((0..ids.len()).filter(|&at| inputs.iter().any(|arm| failure(arm, at).is_some())));
        let has_doubts = inputs.iter().any(|arm| !doubts(arm.schema()).is_empty());
        let aligned = |arm: &Arc<LogicalPlan>| {
            let values = own_columns(arm.schema()).into_iter().zip(&ids).map(|(own, id)| named(own.into(), id));
            let failures =
                failing.iter().map(|&at| failure(arm, at).unwrap_or_else(no_failure).alias(failure_name(&ids[at])));
            let doubt = has_doubts.then(|| first_of(doubts(arm.schema())).unwrap_or_else(no_failure).alias(&doubt));
            project(arm.clone(), values.chain(failures).chain(doubt).collect()).map(Arc::new)
        };
        Union::try_new_with_loose_types(inputs.iter().map(aligned).collect::<Result<_>>()?).map(LogicalPlan::Union)
    }
}

/// If the match of a left join is in doubt, so is whether its columns are NULL.
fn join_of(join: Join) -> Result<LogicalPlan> {
    let [left, right] = [&join.left, &join.right].map(|side| LogicalPlan::clone(side));
    let left = if matches!(join.join_type, Right | Full) { certain(left)? } else { left };
    let right = if matches!(join.join_type, Inner | Left | Right) { right } else { certain(right)? };
    let (theirs, their_doubts) = (own_columns(right.schema()), doubts(right.schema()));
    let (is_left, has_one_match) = (join.join_type == Left, has_one_match(&join));
    let rows = over(&LogicalPlan::Join(join), vec![left, right])?;
    if !is_left || their_doubts.is_empty() {
        return Ok(rows);
    }
    let failure = |id: &Column| {
        let failures = their_doubts.iter().cloned().chain(failure_of(id, rows.schema())).collect();
        first_of(failures).map(|it| it.alias(failure_name(id)))
    };
    let is_kept = |column: &Expr| {
        !(has_one_match && their_doubts.contains(column))
            && theirs.iter().all(|id| failure_of(id, rows.schema()).as_ref() != Some(column))
    };
    let kept = rows.schema().columns().into_iter().map(Expr::Column).filter(is_kept);
    let columns = kept.chain(theirs.iter().filter_map(failure)).collect();
    project(rows.into(), columns)
}

/// Only an aggregate of a correlated subquery is joined with no projection above it, and that by all of its keys.
fn has_one_match(join: &Join) -> bool {
    matches!(&*join.right, LogicalPlan::Aggregate(groups) if groups.group_expr.iter().all(|it| it.try_as_col().is_some_and(is_key)))
}

/// `node`, which reads all that it names.
fn over(node: &LogicalPlan, inputs: Vec<LogicalPlan>) -> Result<LogicalPlan> {
    let read_all = |expr| inputs.iter().try_fold(expr, |expr, input| read(expr, input.schema()));
    let exprs = node.expressions().into_iter().map(read_all).collect::<Result<_>>()?;
    node.with_new_exprs(exprs, inputs)
}

fn read(expr: Expr, input: &DFSchema) -> Result<Expr> {
    let read = expr.transform_up(|node| {
        Ok(match node.try_as_col().and_then(|id| failure_of(id, input)) {
            Some(failure) => Transformed::yes(raised(node, failure)),
            None => Transformed::no(node),
        })
    });
    Ok(read?.data)
}

/// Fails at a row in doubt. The condition is an opaque column, so that it stays above the steps that may drop that row.
fn certain(rows: LogicalPlan) -> Result<LogicalPlan> {
    let Some(doubt) = first_of(doubts(rows.schema())) else { return Ok(rows) };
    let kept = rows.schema().columns().into_iter().filter(|id| !is_added(id, DOUBT)).map(Expr::Column);
    let rows = extended(rows, vec![opaque(raised(lit(true), doubt)).alias(DOUBT)])?;
    LogicalPlanBuilder::from(rows).filter(Expr::Column(Column::new_unqualified(DOUBT)))?.project(kept)?.build()
}

/// With only the columns that it had at first.
fn settled(rows: LogicalPlan) -> Result<LogicalPlan> {
    let ids = own_columns(rows.schema());
    if ids.len() == rows.schema().fields().len() {
        return Ok(rows);
    }
    let columns = ids.iter().map(|id| Ok(named(read(id.clone().into(), rows.schema())?, id))).collect::<Result<_>>()?;
    project(certain(rows)?.into(), columns)
}

fn project(rows: Arc<LogicalPlan>, columns: Vec<Expr>) -> Result<LogicalPlan> {
    Projection::try_new(columns, rows).map(LogicalPlan::Projection)
}

fn extended(rows: LogicalPlan, added: Vec<Expr>) -> Result<LogicalPlan> {
    if added.is_empty() {
        return Ok(rows);
    }
    let columns = rows.schema().columns().into_iter().map(Expr::Column).chain(added).collect();
    project(rows.into(), columns)
}

fn named(value: Expr, id: &Column) -> Expr {
    if value.try_as_col() == Some(id) { value } else { value.alias(&id.name) }
}

fn is_added(id: &Column, kind: &str) -> bool {
    id.relation.is_none() && id.name.ends_with(kind)
}

fn own_columns(schema: &DFSchema) -> Vec<Column> {
    schema.columns().into_iter().filter(|id| !is_added(id, FAILURE) && !is_added(id, DOUBT)).collect()
}

fn failure_name(id: &Column) -> String {
    format!("{}{FAILURE}", id.name)
}

fn failure_of(id: &Column, schema: &DFSchema) -> Option<Expr> {
    let failure = Column::new_unqualified(failure_name(id));
    (id.relation.is_none() && schema.has_column(&failure)).then(|| failure.into())
}

fn doubts(schema: &DFSchema) -> Vec<Expr> {
    schema.columns().into_iter().filter(|id| is_added(id, DOUBT)).map(Expr::Column).collect()
}

fn first_of(mut failures: Vec<Expr>) -> Option<Expr> {
    if failures.len() > 1 { Some(first_known(failures)) } else { failures.pop() }
}

fn is_correlated(rows: &LogicalPlan) -> bool {
    rows.schema().columns().iter().any(is_key)
}

fn is_branching(expr: &Expr) -> bool {
    matches!(expr, Expr::Case(_)) || matches!(expr, Expr::AggregateFunction(call) if call.params.filter.is_some())
}

fn may_join(condition: &Expr) -> bool {
    matches!(condition, Expr::BinaryExpr(BinaryExpr { left, op: Operator::Eq, right })
        if left.any_column_refs() && right.any_column_refs())
}
