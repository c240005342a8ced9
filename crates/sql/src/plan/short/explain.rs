//! A short plan as EXPLAIN shows it. The loops of a join are listed outermost first.
//!
//! ```text
//! Sort
//!   Nested Loop
//!     Key Lookup on orders o (id)
//!     Left Key Range on lines l (order_id)
//! ```

use super::ShortPlan;
use super::loops::{Feed, Loops, Step};
use crate::plan::tree::{Query, Source, Usage};
use crate::quote::quote_name;

impl ShortPlan {
    /// The lines of EXPLAIN.
    pub fn explain(&self) -> Vec<String> {
        let mut lines = Vec::new();
        describe(&self.tree.query, &self.loops, 0, &mut lines);
        let subqueries = self.tree.subqueries.iter().zip(&self.subqueries).filter(|(subquery, _)| subquery.uses > 0);
        for (number, (subquery, loops)) in (1..).zip(subqueries) {
            let kind = if subquery.outer_slots.is_empty() { "InitPlan" } else { "SubPlan" };
            let usage = match subquery.usage {
                Usage::Exists => "EXISTS",
                Usage::Scalar => "one value",
                Usage::Array => "ARRAY",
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
        (query.is_cut(), "Limit"),
        (query.distinct.is_some(), "Unique"),
        (loops.sorts, "Sort"),
        (!query.unnested.is_empty(), "ProjectSet"),
        (!query.windows.is_empty(), "WindowAgg"),
        (query.grouping.is_some(), if loops.needs_one_row { "Aggregate of First Row" } else { "Aggregate" }),
        (loops.steps.len() > 1, "Nested Loop"),
        (loops.steps.is_empty(), "Result"),
    ];
    for (_, stage) in stages.into_iter().filter(|(applies, _)| *applies) {
        lines.push("  ".repeat(depth) + stage);
        depth += 1;
    }
    loops.steps.iter().for_each(|step| describe_step(query, step, depth, lines));
}

fn describe_step(query: &Query, Step { table, feed, .. }: &Step, depth: usize, lines: &mut Vec<String>) {
    let joined = &query.tables[*table];
    let start = "  ".repeat(depth) + if joined.is_left_joined { "Left " } else { "" };
    let alias =
        |before: &str| joined.alias.as_deref().map_or(String::new(), |it| format!("{before}{}", quote_name(it)));
    match feed {
        Feed::Table(way) => lines.push(start + &way.describe(joined.alias.as_deref())),
        Feed::Partitions(partitions) => {
            lines.push(format!("{start}Partitions of {}{}", quote_name(&partitions.parent.names().table), alias(" ")));
            lines.push(format!("{}Each like {}", "  ".repeat(depth + 1), partitions.sample.describe(None)));
        }
        Feed::Queries(arms) => {
            let name = match joined.source {
                Source::Recursion { .. } => "Recursive Union",
                _ if arms.len() == 1 => "Subquery Scan",
                _ => "Append",
            };
            lines.push(start + name + &alias(" on "));
            arms.iter().for_each(|arm| describe(&arm.query, &arm.loops, depth + 1, lines));
        }
        Feed::Computed { .. } => {
            let name = if let Source::Values(_) = joined.source { "Values Scan" } else { "Function Scan" };
            lines.push(start + name + &alias(" on "));
        }
    }
}
