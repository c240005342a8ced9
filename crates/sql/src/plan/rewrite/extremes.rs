//! Gives each `min` and `max` of a query a subquery of its own, as PostgreSQL's
//! `preprocess_minmax_aggregates` does. Each can then read just one end of a key or an index.
//!
//! ```text
//! SELECT max(at) - min(at) FROM t WHERE k = 7
//! SELECT b - a FROM (SELECT min(at) a FROM t WHERE k = 7), (SELECT max(at) b FROM t WHERE k = 7)
//! ```
//!
//! The subqueries share the table's slots, since each has ended before the next begins.

use std::mem::take;

use crate::plan::tree::{Admits, Aggregate, Fold, Grouping, Joined, NODES_MAX, Query, Slot, Source, Tree};
use crate::scalar::Expr;

const EXTREMES_MAX: usize = 8;

impl Tree {
    /// The same query with its extremes apart, if it has several of one table and no other aggregate.
    pub fn with_extremes_apart(&self) -> Option<Tree> {
        let (Some(Grouping { keys, aggregates, .. }), [table]) = (&self.query.grouping, &self.query.tables[..]) else {
            return None;
        };
        let is_extreme = |it: &Aggregate| matches!(it, Aggregate { fold: Fold::Extreme { .. }, filter: None, .. });
        let are_extremes = (2..=EXTREMES_MAX).contains(&aggregates.len()) && aggregates.iter().all(is_extreme);
        let is_plain = self.subqueries.is_empty() && !self.is_volatile && self.nodes <= NODES_MAX;
        if !are_extremes || !keys.is_empty() || table.source.table().is_none() || !is_plain {
            return None;
        }
        let mut tree = self.clone();
        let Grouping { aggregates, having, .. } = tree.query.grouping.take()?;
        let rows =
            Query { tables: take(&mut tree.query.tables), filter: take(&mut tree.query.filter), ..Query::default() };
        for aggregate @ Aggregate { slot, .. } in aggregates {
            let grouping = Some(Grouping { aggregates: vec![aggregate], ..Grouping::default() });
            let arms = vec![Query { grouping, outputs: vec![Expr::Column(slot)], ..rows.clone() }];
            tree.slots[slot] = Slot::Column { is_used: true };
            tree.query.tables.push(Joined::new(Source::Queries { arms, admits: Admits::Nothing }, slot..slot + 1));
        }
        tree.query.filter = having;
        Some(tree)
    }
}
