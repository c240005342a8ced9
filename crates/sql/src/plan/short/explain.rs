//! A short plan as EXPLAIN shows it. The loops of a join are listed outermost first.
//!
//! ```text
//! Sort
//!   Nested Loop
//!     Key Lookup on orders o (id)
//!     Left Key Range on lines l (order_id)
//! ```

use super::ShortPlan;
use super::loops::{Loops, Step};
use crate::plan::tree::{Query, Usage};

impl ShortPlan {
    /// The lines of EXPLAIN.
    pub fn explain(&self) -> Vec<String> {
        let mut lines = Vec::new();
        describe(&self.tree.query, &self.loops, 0, &mut lines);
        for (number, (subquery, loops)) in (1..).zip(self.tree.subqueries.iter().zip(&self.subqueries)) {
            let kind = if subquery.outer_slots.is_empty() { "InitPlan" } else { "SubPlan" };
            let usage = match subquery.usage {
                Usage::Exists => "EXISTS",
                Usage::Scalar => "one value",
                Usage::Any { .. } => "IN",
            };
            lines.push(format!("{kind} {number} ({usage})"));
            describe(&subquery.query, loops, 1, &mut lines);
        }
        lines
    }
}

fn describe(query: &Query, loops: &Loops, mut depth: usize, lines: &mut Vec<String>) {
    let stages = [
        (query.limit.is_some() || query.offset.is_some(), "Limit"),
        (loops.sorts, "Sort"),
        (query.distinct.is_some(), "Unique"),
        (query.grouping.is_some(), if loops.needs_one_row { "Aggregate of First Row" } else { "Aggregate" }),
        (loops.steps.len() > 1, "Nested Loop"),
        (loops.steps.is_empty(), "Result"),
    ];
    for (_, stage) in stages.into_iter().filter(|(applies, _)| *applies) {
        lines.push("  ".repeat(depth) + stage);
        depth += 1;
    }
    lines.extend(loops.steps.iter().map(|step| "  ".repeat(depth) + &describe_step(query, step)));
}

fn describe_step(query: &Query, Step { table, way, .. }: &Step) -> String {
    let joined = &query.tables[*table];
    let side = if joined.is_left_joined { "Left " } else { "" };
    format!("{side}{}", way.describe(joined.alias.as_deref()))
}
