//! Whether a search's entries can be counted without asking the query's conditions of each.
//!
//! ```text
//! index   (shop, placed) WHERE state = 'open'
//! query   count(*) WHERE state = $1 AND shop = $2 AND placed >= $3
//! ```
//!
//! All the entries have one `state` and one `shop`, so what holds of those for one entry holds for
//! all. And their range is exactly that of the bound on `placed`.

use freshet_types::Table;
use freshet_value::compare::Comparison;

use super::ordering::is_never_cut;
use super::terms::{Bound, Side};
use super::{Search, Sought};
use crate::indexes::{Form, Part, is_exact};
use crate::plan::walk::{each_column, is_same};
use crate::scalar::Expr;

impl Search {
    /// Whether `condition` holds for all the rows that the search finds by their entries, if it does for one.
    /// It must have no subquery.
    pub fn is_alike_for_all(&self, condition: &Expr, table: &Table) -> bool {
        let Sought::Branches(branches) = &self.sought else { return false };
        let [branch] = &branches[..] else { return false };
        if branch.leading.len() != self.constant_parts || branch.skipped.is_some() {
            return false;
        }
        let is_part = |part: &Part, slot: usize| {
            part.form == Form::Plain
                && matches!(part.value, Expr::Column(input) if self.first + self.index.columns[input] == slot)
        };
        let (constants, rest) = self.index.parts.split_at(self.constant_parts);
        // One key may stand for values that a condition can tell apart, as `1.0` and `1.00`.
        let has_one_value = |slot| constants.iter().any(|part| is_part(part, slot) && is_exact(part.ty));
        let mut reads_only_constants = true;
        each_column(condition, |slot| {
            let own = slot.checked_sub(self.first).filter(|&column| column < table.columns.len());
            reads_only_constants &= own.is_none_or(|column| self.index.fixes(column)) || has_one_value(slot);
        });
        let is_bound = |own: &Expr, asked: Comparison, limit: &Expr| {
            let is_that = |bound: &Bound| matches!(bound, Bound::Compare { comparison, side: Side::Key, value } if *comparison == asked && is_same(value, limit));
            matches!((own, rest), (Expr::Column(slot), [part, ..]) if is_part(part, *slot) && is_never_cut(part.ty))
                && branch.bounds.iter().any(is_that)
        };
        reads_only_constants
            || matches!(condition, Expr::Compare { comparison, operands }
                if is_bound(&operands[0], *comparison, &operands[1])
                    || is_bound(&operands[1], comparison.mirrored(), &operands[0]))
    }
}
