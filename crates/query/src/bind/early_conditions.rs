//! Copies a condition into the subqueries and views beneath it, where PostgreSQL moves it and the answer shows that
//! (`set_subquery_pathlist`, and `subquery_planner` for HAVING). DataFusion moves conditions only for speed, and not to these places:
//!
//! - The tables before a [LATERAL subquery or function](super::lateral_guards) that can fail.
//! - Beneath a grouping or a window, if the condition names only its keys. It may tell apart values that are one key, as
//!   `span::text = '1 day'` does `1 day` and `24 hours`.
//!
//! Invariant: the condition also stays where it is. No copy passes a limit, and so none passes a policy's barrier.

use std::collections::HashSet;
use std::sync::Arc;

use datafusion::common::Column;
use datafusion::common::JoinType::{Inner, Left, Right};
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::logical_expr::utils::{conjunction, split_conjunction};
use datafusion::logical_expr::{Expr, LogicalPlan};
use freshet_sql::scalar::Purpose;
use freshet_types::SqlResult;

use super::Binder;
use super::effects::calls_routine;
use super::guards::can_fail;
use super::lateral_guards::{copied_tables, guard_copies, replace_all};
use super::lower::is_repeatable;
use super::relation::{Attribute, filtered};
use super::shared::count_nodes;
use crate::error::Explained;
use crate::functions::attempt::attempt;
use crate::functions::fence::is_fence;

/// The windows of one SELECT, or that of its DISTINCT ON.
pub struct Partitioning {
    /// The columns that hold the windows' results.
    results: Vec<Column>,
    /// The columns by which all of them are partitioned.
    keys: HashSet<Column>,
}

impl Binder<'_> {
    /// Remembers those of `columns` by which all `windows` are partitioned, if any has equal values that look different.
    pub fn note_partitioning(&mut self, windows: &[(Attribute, Expr)], columns: &[Attribute]) {
        let Some((_, Expr::WindowFunction(first))) = windows.first() else { return };
        let is_named =
            |column: &&Attribute| first.params.partition_by.iter().any(|it| it.column_refs().contains(&column.id));
        let (mut keys, mut has_twins) = (HashSet::new(), false);
        for column in columns.iter().filter(is_named) {
            let Ok(key) = self.key(Purpose::Equality, column.typed()) else { continue };
            if windows
                .iter()
                .all(|(_, it)| matches!(it, Expr::WindowFunction(it) if it.params.partition_by.contains(&key)))
            {
                has_twins |= key != column.expr();
                keys.insert(column.id.clone());
            }
        }
        let results = windows.iter().map(|(result, _)| result.id.clone()).collect();
        self.partitionings.extend(has_twins.then_some(Partitioning { results, keys }));
    }

    /// `rows`, of which `filter` is about to be asked, with the copies of its parts.
    pub fn with_early_conditions(&self, rows: LogicalPlan, filter: &Expr) -> SqlResult<LogicalPlan> {
        let has_place = |node: &LogicalPlan| match node {
            LogicalPlan::Aggregate(_) => !chosen_keys(node).is_empty(),
            LogicalPlan::Join(_) => !copied_tables(node).is_empty(),
            _ => self.partitioning_of(node).is_some(),
        };
        if count_nodes(&rows, has_place) == 0 {
            return Ok(rows);
        }
        let conditions = Vec::from_iter(split_conjunction(filter).into_iter().cloned());
        Ok(self.copied_into(&rows, &conditions)?.unwrap_or(rows))
    }

    /// `None` if no condition has found a place.
    fn copied_into(&self, rows: &LogicalPlan, conditions: &[Expr]) -> SqlResult<Option<LogicalPlan>> {
        crate::patience::check().explained()?;
        let conditions = naming_only(conditions, |id| rows.schema().has_column(id));
        let input = match rows {
            _ if conditions.is_empty() => None,
            LogicalPlan::Projection(projection) => {
                let values = Vec::from_iter(projection.expr.iter().map(|it| it.clone().unalias()));
                let inner = in_terms_of(&conditions, rows, &values)?;
                // Conditions that already name the tables' own columns have been put on them.
                let renamed = conjunction(inner.iter().filter(|it| !conditions.contains(it)).cloned());
                match renamed.filter(|_| !copied_tables(beneath_filters(&projection.input)).is_empty()) {
                    Some(all) => {
                        let guarded = guard_beneath_filters(&projection.input, &all)?;
                        Some(self.copied_into(&guarded, &inner)?.unwrap_or(guarded))
                    }
                    None => self.copied_into(&projection.input, &inner)?,
                }
            }
            LogicalPlan::Filter(fence) if is_fence(rows) => match self.partitioning_of(beneath_filters(&fence.input)) {
                Some(windows) => {
                    windows.filter_input(&fence.input, naming_only(&conditions, |id| windows.keys.contains(id)))?
                }
                None => None,
            },
            LogicalPlan::Filter(_) | LogicalPlan::Sort(_) => self.copied_into(rows.inputs()[0], &conditions)?,
            LogicalPlan::Aggregate(groups) => {
                let (mut of_keys, chosen) =
                    (naming_only(&conditions, |id| groups.input.schema().has_column(id)), chosen_keys(rows));
                let last = of_keys.iter().rposition(|it| it.column_refs().iter().any(|id| chosen.contains(id)));
                of_keys.truncate(last.map_or(0, |last| last + 1));
                last.map(|_| filtered_unless_failing((*groups.input).clone(), of_keys)).transpose()?
            }
            LogicalPlan::Join(join) => {
                let mut all = None;
                for (side, kept_by) in [(&join.right, Right), (&join.left, Left)] {
                    if [Inner, kept_by].contains(&join.join_type)
                        && let Some(narrowed) = self.copied_into(side, &conditions)?
                    {
                        // The right side may have copies of the left.
                        all = Some(replace_all(all.unwrap_or_else(|| rows.clone()), side, &narrowed)?);
                    }
                }
                return Ok(all);
            }
            LogicalPlan::Union(union) => {
                let (mut union, mut has_changed) = (union.clone(), false);
                for arm in &mut union.inputs {
                    let columns = Vec::from_iter(arm.schema().columns().into_iter().map(Expr::Column));
                    if let Some(narrowed) = self.copied_into(arm, &in_terms_of(&conditions, rows, &columns)?)? {
                        (*arm, has_changed) = (Arc::new(narrowed), true);
                    }
                }
                return Ok(has_changed.then_some(LogicalPlan::Union(union)));
            }
            _ => None,
        };
        input.map(|input| over(rows, input)).transpose()
    }

    fn partitioning_of(&self, node: &LogicalPlan) -> Option<&Partitioning> {
        let LogicalPlan::Window(window) = node else { return None };
        let last = window.schema.columns().pop()?;
        self.partitionings.iter().find(|it| it.results.contains(&last))
    }
}

impl Partitioning {
    /// Puts `conditions` beneath all of the windows, of which `node` is one. `None` if there are no conditions.
    fn filter_input(&self, node: &LogicalPlan, conditions: Vec<Expr>) -> SqlResult<Option<LogicalPlan>> {
        if self.results.iter().any(|id| node.schema().has_column(id)) {
            return self.filter_input(node.inputs()[0], conditions)?.map(|input| over(node, input)).transpose();
        }
        (!conditions.is_empty()).then(|| filtered_unless_failing(node.clone(), conditions)).transpose()
    }
}

/// Drops the rows of which a condition is not true, but keeps one that it fails for: its guards may have stayed above.
fn filtered_unless_failing(rows: LogicalPlan, conditions: Vec<Expr>) -> SqlResult<LogicalPlan> {
    let harmless = |condition: Expr| match can_fail(&condition) {
        true => attempt(condition, rows.schema()).map(|(holds, failure)| holds.or(failure.is_not_null())).explained(),
        false => Ok(condition),
    };
    let conditions = conditions.into_iter().filter(|it| !calls_routine(it)).map(harmless).collect::<SqlResult<_>>()?;
    filtered(rows, conditions)
}

/// The columns of which an aggregate shows any one of a group's values. They keep their ids.
fn chosen_keys(node: &LogicalPlan) -> Vec<Column> {
    let LogicalPlan::Aggregate(groups) = node else { return Vec::new() };
    let results = groups.schema.columns().into_iter().skip(groups.group_expr.len());
    results.filter(|id| groups.input.schema().has_column(id)).collect()
}

/// Those of `conditions` that can be asked twice, and whose columns all pass `is_at_hand`.
fn naming_only(conditions: &[Expr], is_at_hand: impl Fn(&Column) -> bool) -> Vec<Expr> {
    let fits = |it: &&Expr| it.any_column_refs() && it.column_refs().into_iter().all(&is_at_hand);
    conditions.iter().filter(fits).filter(|it| is_repeatable(it) && !it.contains_outer()).cloned().collect()
}

/// `conditions`, with each column of `rows` replaced by the value at its place.
fn in_terms_of(conditions: &[Expr], rows: &LogicalPlan, values: &[Expr]) -> SqlResult<Vec<Expr>> {
    let replace = |expr: Expr| {
        let place = expr.try_as_col().and_then(|id| rows.schema().maybe_index_of_column(id));
        Ok(place.map_or(Transformed::no(expr), |place| Transformed::yes(values[place].clone())))
    };
    conditions.iter().map(|it| Ok(it.clone().transform_up(replace).explained()?.data)).collect()
}

fn beneath_filters(rows: &LogicalPlan) -> &LogicalPlan {
    match rows {
        LogicalPlan::Filter(filter) if !is_fence(rows) => beneath_filters(&filter.input),
        _ => rows,
    }
}

fn guard_beneath_filters(rows: &LogicalPlan, condition: &Expr) -> SqlResult<LogicalPlan> {
    let from = beneath_filters(rows);
    replace_all(rows.clone(), from, &guard_copies(from.clone(), condition)?)
}

fn over(node: &LogicalPlan, input: LogicalPlan) -> SqlResult<LogicalPlan> {
    node.with_new_exprs(node.expressions(), vec![input]).explained()
}
