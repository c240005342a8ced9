//! Rewrites of the [typed tree](super::tree) that keep its meaning, and give the planner more choice.
//!
//! - Outputs that nothing reads are [dropped](unused), and so cannot fail, unless they must run.
//! - A subquery in FROM that only joins and filters is [merged](merge) into its parent.
//! - So is a security barrier that has [nothing to hold back](barriers).
//! - Into any other, the planner may [move conditions](pushdown).
//! - `IN` and `EXISTS` can become [joins](semi_joins), so that their subquery may be read first.
//! - Several `min` and `max` can be [found apart](extremes).
//!
//! Each may change how often an expression is evaluated, so none is for a volatile tree.

mod barriers;
mod extremes;
mod merge;
pub mod pushdown;
mod semi_joins;
mod unused;

use freshet_types::SqlResult;

use super::tree::{Condition, Tree, Usage};

impl Tree {
    /// Drops unused outputs and merges plain subqueries. Fails if that makes the tree too large.
    pub fn simplify(&mut self) -> SqlResult<()> {
        unused::drop_outputs(self);
        merge::merge_plain_queries(self)?;
        // Merging has copied some uses.
        unused::drop_outputs(self);
        self.find_needs();
        if barriers::lift_idle(self) { self.simplify() } else { Ok(()) }
    }

    /// The same query with its `IN` and `EXISTS` as joins, unless it has none that can be.
    pub fn with_semi_joins(&self) -> Option<Tree> {
        let may_join = self.subqueries.iter().any(|it| matches!(it.usage, Usage::Exists | Usage::Any { .. }));
        let mut tree = may_join.then(|| self.clone())?;
        (semi_joins::convert(&mut tree) && tree.simplify().is_ok()).then_some(tree)
    }

    fn find_needs(&mut self) {
        for index in 0..self.subqueries.len() {
            let (earlier, [subquery, ..]) = self.subqueries.split_at_mut(index) else {
                unreachable!("it has this index")
            };
            subquery.outer_slots = subquery.query.find_needs(&self.slots, earlier);
            if let Usage::Any { test, .. } = &mut subquery.usage {
                *test = Condition::new(test.expr.clone(), &self.slots, earlier);
            }
        }
        self.query.find_needs(&self.slots, &self.subqueries);
    }
}
