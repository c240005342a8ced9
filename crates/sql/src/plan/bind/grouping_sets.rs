//! ROLLUP, CUBE and GROUPING SETS.
//!
//! A key is NULL in the groups of a set that lacks it. So each key gets a slot, which its group [fills](Fold::Key), and
//! all that is computed of a group reads that slot in the key's place. Keys are taken only if no use of one could be
//! mistaken for a use of another.

use std::mem::{replace, take};

use freshet_types::{SqlError, SqlResult, Type, Value};
use sqlparser::ast;

use super::QueryBinder;
use crate::plan::clauses::{grouping_sets, plain_arguments};
use crate::plan::output::Item;
use crate::plan::refuse;
use crate::plan::tree::{Aggregate, Condition, Fold, Grouping, Slot, Window};
use crate::plan::walk::{is_same, replace_parts};
use crate::scalar::{Expr, Purpose, Typed};

const SETS_MAX: usize = 16;
const KEYS_MAX: usize = 16;

/// Whether the items of GROUP BY are more than keys.
pub(super) fn has_sets(groups: &[ast::Expr]) -> bool {
    groups.iter().any(|it| matches!(it, ast::Expr::Rollup(_) | ast::Expr::Cube(_) | ast::Expr::GroupingSets(_)))
}

impl QueryBinder<'_> {
    /// Binds a call of `grouping`, whose arguments are found among the keys later.
    pub(super) fn grouping_call(&mut self, call: &ast::Function) -> SqlResult<Typed> {
        let arguments = plain_arguments(call)?;
        let is_taken = call.filter.is_none() && (1..=KEYS_MAX).contains(&arguments.len());
        refuse(&[(!is_taken || !replace(&mut self.level().takes_aggregates, false), "grouping here")])?;
        let arguments = arguments.into_iter().map(|it| Ok(self.expr(it)?.expr)).collect::<SqlResult<_>>()?;
        let slot = self.new_slot(Slot::Aggregate);
        self.level().groupings.push((slot, arguments));
        self.level().takes_aggregates = true;
        Ok(Typed::new(Expr::Column(slot), Type::Int4))
    }

    /// The grouping of a query that [has sets](has_sets). Its `items` and its `other` values then read the keys' slots.
    pub(super) fn grouping_by_sets<'v>(
        &mut self,
        groups: &[ast::Expr],
        mut having: Vec<Condition>,
        items: &mut [Item],
        other: impl Iterator<Item = &'v mut Typed>,
    ) -> SqlResult<Grouping> {
        let mut written: Vec<(ast::Expr, Typed)> = Vec::new();
        let mut number_of = |key: &ast::Expr| -> SqlResult<usize> {
            if let Some(known) = written.iter().position(|(other, _)| other == key) {
                return Ok(known);
            }
            written.push((key.clone(), self.group_key(key, items)?));
            refuse(&[(written.len() > KEYS_MAX, "so many keys here")]).map(|()| written.len() - 1)
        };
        let check_count = |count| refuse(&[(count > SETS_MAX, "so many grouping sets here")]);
        let sets = grouping_sets(groups, |keys| keys.iter().map(&mut number_of).collect(), check_count)?;
        let values = Vec::from_iter(written.into_iter().map(|(_, value)| value));
        let own = Vec::from_iter(self.level().tables.iter().flat_map(|table| table.slots.clone()));
        let mut taken = Vec::new();
        for value in &values {
            let slots = self.needs([&value.expr]).slots;
            let is_apart = !slots.is_empty() && slots.iter().all(|slot| own.contains(slot) && !taken.contains(slot));
            refuse(&[(!is_apart, "this key of grouping sets here")])?;
            taken.extend(slots);
        }
        refuse(&[(values.is_empty(), "grouping sets of no keys here")])?;

        let (mut aggregates, first_slot) = (take(&mut self.level().aggregates), self.slots.len());
        for (number, value) in values.iter().enumerate() {
            aggregates.push(Aggregate::new(Fold::Key(number), value.expr.clone(), self.new_slot(Slot::Aggregate)));
        }
        let number_of = |expr: &Expr| values.iter().position(|key| is_same(&key.expr, expr));
        for (slot, arguments) in take(&mut self.level().groupings) {
            let numbers = arguments.iter().map(number_of).collect::<Option<_>>();
            let fold = Fold::Grouping(numbers.ok_or_else(|| SqlError::unsupported("grouping of what is no key"))?);
            aggregates.push(Aggregate::new(fold, Expr::Constant(Value::Null), slot));
        }
        let mut windows = take(&mut self.level().windows);
        let read_keys = |expr: &mut Expr| {
            replace_parts(expr, &mut |part| number_of(part).map(|number| Expr::Column(first_slot + number)));
            refuse(&[(self.needs([&*expr]).slots.iter().any(|it| own.contains(it)), "a column that is not grouped")])
        };
        items.iter_mut().try_for_each(|item| read_keys(&mut item.value.expr))?;
        other.map(|value| &mut value.expr).try_for_each(read_keys)?;
        having.iter_mut().try_for_each(|condition| read_keys(&mut condition.expr))?;
        windows.iter_mut().flat_map(Window::exprs_mut).try_for_each(read_keys)?;
        self.level().windows = windows;
        let keys = values.into_iter().map(|value| self.key(value, Purpose::Equality)).collect::<SqlResult<_>>()?;
        Ok(Grouping { subqueries: Vec::new(), keys, sets, aggregates, having })
    }
}
