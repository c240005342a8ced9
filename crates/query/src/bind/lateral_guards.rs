//! A WHERE clause [guards](super::guards) the LATERAL subqueries in FROM, by its conditions on the tables before them. So does an ON.
//!
//! Such a subquery has been joined to a [copy](super::domain) of those tables by the time that WHERE is bound. DataFusion moves
//! a condition down only to the original, so here it is put on both. It is put on the tables that have been [kept](super::kept), too.

use std::collections::BTreeMap;

use datafusion::common::JoinType::{Inner, Left, Right};
use datafusion::common::Result;
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::logical_expr::utils::{conjunction, split_conjunction};
use datafusion::logical_expr::{Expr, LogicalPlan, MaterializedCteId};
use freshet_types::SqlResult;

use super::guards::{Guards, can_fail, rows_can_fail};
use super::kept::Kept;
use super::lower::is_repeatable;
use super::relation::filtered;
use super::shared::{as_mark, kept_scan, mark};
use crate::error::Explained;

pub fn guard_laterals(from: LogicalPlan, filter: &Expr, kept: &mut Kept) -> SqlResult<LogicalPlan> {
    // Rows that a subquery or a WITH query has kept have other ids than its columns, so only this FROM's own gain a condition.
    for scan in unfilled(&from).into_iter().filter_map(kept_scan) {
        let index = kept.iter().position(|(id, _)| *id == scan.id).expect("rows are kept before they are scanned");
        let guards = conditions_on(&kept[index].1, &from, filter);
        if let Some(all) = conjunction(guards) {
            kept[index].1 = filtered(guard_laterals(kept[index].1.clone(), &all, kept)?, vec![all])?;
        }
    }
    guard_copies(from, filter)
}

/// [`guard_laterals`], but for the tables that have been kept.
pub fn guard_copies(mut from: LogicalPlan, filter: &Expr) -> SqlResult<LogicalPlan> {
    for tables in copied_tables(&from) {
        let guarded = filtered(tables.clone(), conditions_on(&tables, &from, filter))?;
        from = replace_all(from, &tables, &guarded)?;
    }
    Ok(from)
}

/// `plan` with `new` in the place of each copy of `old`.
pub fn replace_all(plan: LogicalPlan, old: &LogicalPlan, new: &LogicalPlan) -> SqlResult<LogicalPlan> {
    if old == new { Ok(plan) } else { Ok(replaced(plan, old, new, &mut BTreeMap::new()).explained()?.data) }
}

/// A [mark](super::shared)'s id stands for its rows in the whole query, so a mark whose plan changes gets a new one.
/// `marks` has what each has become, so that its copies within `plan` remain copies.
fn replaced(
    plan: LogicalPlan,
    old: &LogicalPlan,
    new: &LogicalPlan,
    marks: &mut BTreeMap<MaterializedCteId, Option<LogicalPlan>>,
) -> Result<Transformed<LogicalPlan>> {
    plan.transform_down(|node| {
        let replacement = match as_mark(&node) {
            _ if node == *old => Some(new.clone()),
            Some(marked) if let Some(known) = marks.get(&marked.id) => known.clone(),
            Some(marked) => {
                let rows = replaced(LogicalPlan::clone(&marked.cte), old, new, marks)?;
                marks.entry(marked.id).or_insert(rows.transformed.then(|| mark(rows.data))).clone()
            }
            None => return Ok(Transformed::no(node)),
        };
        let has_changed = replacement.is_some();
        Ok(Transformed::new(replacement.unwrap_or(node), has_changed, TreeNodeRecursion::Jump))
    })
}

/// What WHERE asks of `tables`. If that can fail, what the inner joins ask of them comes first, as in PostgreSQL.
fn conditions_on(tables: &LogicalPlan, from: &LogicalPlan, filter: &Expr) -> Vec<Expr> {
    let of_side = |condition: &Expr| guards_of_side(condition, tables).exprs().to_vec();
    let own = of_side(filter);
    if !own.iter().any(can_fail) {
        return own;
    }
    let on = |node: &LogicalPlan| match node {
        LogicalPlan::Join(join) if join.join_type == Inner => join.filter.as_ref().map(of_side),
        _ => None,
    };
    unfilled(from).into_iter().rev().filter_map(on).flatten().chain(own).collect()
}

/// Those parts of a condition that can be asked again, of `tables` alone.
pub fn guards_of_side(condition: &Expr, tables: &LogicalPlan) -> Guards {
    let is_theirs = |it: &&Expr| {
        let names_them = it.any_column_refs() && it.column_refs().iter().all(|id| tables.schema().has_column(id));
        names_them && is_repeatable(it) && !it.contains_outer()
    };
    split_conjunction(condition).into_iter().filter(is_theirs).cloned().fold(Guards::default(), Guards::and)
}

/// What lies before each LATERAL subquery that can fail, largest first.
pub fn copied_tables(plan: &LogicalPlan) -> Vec<LogicalPlan> {
    let copied = |node: &LogicalPlan| match node {
        LogicalPlan::Join(join) if matches!(join.join_type, Inner | Left) => {
            let is_copied = matches!(join.right.exists(|node| Ok(*node == *join.left)), Ok(true));
            (is_copied && rows_can_fail(&join.right)).then(|| LogicalPlan::clone(&join.left))
        }
        _ => None,
    };
    unfilled(plan).into_iter().filter_map(copied).collect()
}

/// It and its parts, largest first, but for those that an outer join may fill with NULLs.
fn unfilled(plan: &LogicalPlan) -> Vec<&LogicalPlan> {
    let parts = match plan {
        LogicalPlan::Projection(_) | LogicalPlan::Unnest(_) => plan.inputs(),
        LogicalPlan::Join(join) if join.join_type == Inner => plan.inputs(),
        LogicalPlan::Join(join) if join.join_type == Left => vec![&*join.left],
        LogicalPlan::Join(join) if join.join_type == Right => vec![&*join.right],
        _ => Vec::new(),
    };
    [plan].into_iter().chain(parts.into_iter().flat_map(unfilled)).collect()
}
