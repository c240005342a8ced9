//! Finds the columns and subqueries that the answer depends on, and drops the outputs that it does not.

use std::mem::take;

use freshet_types::Value;

use crate::plan::tree::{Query, Slot, Source, Subquery, Tree, Usage};
use crate::plan::walk::each_part;
use crate::scalar::Expr;

/// Afterwards a column or a subquery counts as used only if it is read.
pub fn drop_outputs(Tree { query, slots, subqueries, .. }: &mut Tree) {
    for slot in slots.iter_mut() {
        if let Slot::Column { is_used } = slot {
            *is_used = false;
        }
    }
    subqueries.iter_mut().for_each(|subquery| subquery.uses = 0);
    Uses { slots, subqueries }.note_query(query);
    for subquery in subqueries.iter_mut().filter(|subquery| subquery.uses == 0) {
        (subquery.query, subquery.usage) = (Query::default(), Usage::Scalar);
    }
}

struct Uses<'t> {
    slots: &'t mut [Slot],
    subqueries: &'t mut [Subquery],
}

impl Uses<'_> {
    fn note_query(&mut self, query: &mut Query) {
        query.exprs_mut().into_iter().for_each(|expr| self.note_expr(expr));
        // Backwards, since a LATERAL subquery reads the columns of those before it.
        for joined in query.tables.iter_mut().rev() {
            // A recursion reads its own columns.
            if let Source::Recursion { .. } = joined.source {
                self.slots[joined.slots.clone()].fill(Slot::Column { is_used: true });
            }
            for arm in joined.source.arms_mut() {
                for (place, (output, slot)) in arm.outputs.iter_mut().zip(joined.slots.clone()).enumerate() {
                    if matches!(self.slots[slot], Slot::Column { is_used: false }) && !arm.held_outputs.contains(&place)
                    {
                        *output = Expr::Constant(Value::Null);
                    }
                }
                self.note_query(arm);
            }
        }
    }

    fn note_expr(&mut self, expr: &Expr) {
        each_part(expr, &mut |part| {
            let Expr::Column(slot) = *part else { return };
            match &mut self.slots[slot] {
                Slot::Column { is_used } => *is_used = true,
                &mut Slot::Subquery(index) => self.note_subquery(index),
                _ => {}
            }
        });
    }

    fn note_subquery(&mut self, index: usize) {
        self.subqueries[index].uses += 1;
        if self.subqueries[index].uses > 1 {
            return;
        }
        let mut query = take(&mut self.subqueries[index].query);
        match self.subqueries[index].usage.clone() {
            Usage::Any { test, .. } => self.note_expr(&test.expr),
            // PostgreSQL's `simplify_EXISTS_query` drops them in the same cases.
            Usage::Exists if query.grouping.is_none() && query.offset.is_none() => query.outputs.clear(),
            _ => {}
        }
        self.note_query(&mut query);
        self.subqueries[index].query = query;
    }
}
