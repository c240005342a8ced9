//! Plans a query that stands in FROM and could not be merged into its parent.
//!
//! It is run each time its loop begins, so a join's condition narrows it just as a constant's does.
//! The conditions that move into it are still asked of its rows afterwards.

use freshet_types::SqlResult;
use freshet_value::compare::Comparison;

use super::loops::{Arm, Partial, Planner, Wanted, is_volatile};
use crate::plan::refuse;
use crate::plan::rewrite::pushdown::{moved_into, over_outputs};
use crate::plan::tree::{Admits, Condition, Joined, NODES_MAX, Needs, Query};
use crate::plan::walk::{each_part, is_same, size};
use crate::scalar::Expr;

impl Planner<'_> {
    /// Plans one `arm` of `joined`, for a place at which `conditions` can be asked of its rows.
    pub fn arm(
        &self,
        arm: &Query,
        admits: Admits,
        joined: &Joined,
        conditions: &[&Condition],
        parent: &Partial<'_>,
    ) -> SqlResult<Arm> {
        let (mut query, mut wanted) = (arm.clone(), Wanted::All);
        let movable = conditions.iter().filter(|condition| self.can_leave(&condition.expr, joined, arm));
        let moved: Vec<_> = movable.filter_map(|it| moved_into(arm, admits, &joined.slots, &it.expr)).collect();
        let has_all = moved.len() == conditions.len();
        if has_all && self.takes_limit(arm, admits, joined, parent) {
            query.order.clone_from(&parent.query.order);
            query.order.iter_mut().for_each(|key| key.value = over_outputs(&key.value, arm, &joined.slots));
            wanted = Wanted::UpToLimit;
        } else if arm.distinct.as_ref().is_some_and(|keys| keys.iter().all(|key| self.is_pinned(key, &moved, arm))) {
            wanted = Wanted::One;
        }
        query.filter.extend(moved.into_iter().map(|expr| Condition { expr, needs: Needs::default() }));
        let nodes: usize = query.exprs_mut().into_iter().map(|expr| size(expr)).sum();
        refuse(&[(nodes > NODES_MAX, "so large a query here")])?;
        let is_constant = query.find_needs(&self.tree.slots, &self.tree.subqueries).is_empty();
        Ok(Arm { loops: self.loops(&query, wanted)?, query, wanted, is_constant })
    }

    /// Whether `expr` can be put in terms of `arm`. A subquery of its own would read the slots of
    /// `joined`, which are not filled there. And with copies of outputs it must still be small.
    fn can_leave(&self, expr: &Expr, joined: &Joined, arm: &Query) -> bool {
        const MOVED_NODES_MAX: usize = 500;
        let mut nodes = 0;
        each_part(expr, &mut |part| {
            nodes += match part {
                Expr::Column(slot) if joined.slots.contains(slot) && nodes <= MOVED_NODES_MAX => {
                    size(&arm.outputs[slot - joined.slots.start])
                }
                _ => 1,
            }
        });
        let mut read = self.needs([expr]).subqueries.into_iter().flat_map(|it| self.tree.subqueries[it].slots_read());
        nodes <= MOVED_NODES_MAX && !read.any(|slot| joined.slots.contains(&slot))
    }

    /// Whether the parent's first rows are among the arm's first rows in the parent's order.
    fn takes_limit(&self, arm: &Query, admits: Admits, joined: &Joined, parent: &Partial<'_>) -> bool {
        let may_move = |value: &Expr| match admits {
            Admits::Any => !is_volatile(value) && self.can_leave(value, joined, arm),
            Admits::Leakproof => matches!(value, Expr::Column(slot) if joined.slots.contains(slot)),
            Admits::Nothing => false,
        };
        let is_all_of_parent =
            parent.query.tables.len() == 1 && !joined.is_left_joined && parent.query.distinct.is_none();
        // Under DISTINCT ON an order would also decide which row of each group stays.
        let are_groups_alike = |keys: &Vec<Expr>| arm.outputs.iter().all(|it| keys.iter().any(|key| is_same(key, it)));
        is_all_of_parent
            && arm.distinct.as_ref().is_none_or(are_groups_alike)
            && parent.is_limited
            && arm.order.is_empty()
            && (arm.held_outputs.is_empty() || parent.query.order.is_empty())
            && !arm.is_cut()
            && parent.query.order.iter().all(|key| may_move(&key.value))
    }

    /// Whether one of `conditions` leaves `key` a single value for all the rows of `arm`.
    fn is_pinned(&self, key: &Expr, conditions: &[Expr], arm: &Query) -> bool {
        let is_outer = |value: &Expr| !arm.tables.iter().any(|table| self.needs([value]).reads(table));
        conditions.iter().any(|condition| {
            matches!(condition, Expr::Compare { comparison: Comparison::Equal, operands }
                if (0..2).any(|side| is_same(&operands[side], key) && is_outer(&operands[1 - side])))
        })
    }
}
