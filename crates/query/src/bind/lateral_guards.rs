//! A WHERE clause [guards](super::guards) the LATERAL subqueries in FROM, by its conditions on the tables before them. So does an ON.
//!
//! Such a subquery has been joined to a [copy](super::domain) of those tables by the time that WHERE is bound. DataFusion moves
//! a condition down only to the original, so here it is put on both.

use datafusion::common::JoinType::{Inner, Left, Right};
use datafusion::common::tree_node::{Transformed, TreeNode, TreeNodeRecursion};
use datafusion::logical_expr::utils::split_conjunction;
use datafusion::logical_expr::{Expr, LogicalPlan};
use freshet_types::SqlResult;

use super::guards::{Guards, rows_can_fail};
use super::lower::is_repeatable;
use super::relation::filtered;
use crate::error::Explained;

pub fn guard_laterals(mut from: LogicalPlan, filter: &Expr) -> SqlResult<LogicalPlan> {
    for tables in copied_tables(&from) {
        let guarded = filtered(tables.clone(), guards_of_side(filter, &tables).exprs().to_vec())?;
        let replaced = from.transform_down(|node| {
            Ok(if node == tables {
                Transformed::new(guarded.clone(), true, TreeNodeRecursion::Jump)
            } else {
                Transformed::no(node)
            })
        });
        from = replaced.explained()?.data;
    }
    Ok(from)
}

/// Those parts of a condition that can be asked again, of `tables` alone.
pub fn guards_of_side(condition: &Expr, tables: &LogicalPlan) -> Guards {
    let is_theirs = |it: &&Expr| {
        let names_them = it.any_column_refs() && it.column_refs().iter().all(|id| tables.schema().has_column(id));
        names_them && is_repeatable(it) && !it.contains_outer()
    };
    split_conjunction(condition).into_iter().filter(is_theirs).cloned().fold(Guards::default(), Guards::and)
}

/// What lies before each LATERAL subquery that can fail, largest first, unless an outer join may fill it with NULLs.
fn copied_tables(plan: &LogicalPlan) -> Vec<LogicalPlan> {
    match plan {
        LogicalPlan::Projection(_) | LogicalPlan::Unnest(_) => copied_tables(plan.inputs()[0]),
        LogicalPlan::Join(join) => {
            let mut all = Vec::new();
            if matches!(join.join_type, Inner | Left) {
                let is_copied = matches!(join.right.exists(|node| Ok(*node == *join.left)), Ok(true));
                all.extend((is_copied && rows_can_fail(&join.right)).then(|| LogicalPlan::clone(&join.left)));
                all.extend(copied_tables(&join.left));
            }
            if matches!(join.join_type, Inner | Right) {
                all.extend(copied_tables(&join.right));
            }
            all
        }
        _ => Vec::new(),
    }
}
