//! Groups and aggregates in a short plan.
//!
//! As in PostgreSQL, a group keeps its first row, and its outputs are evaluated on that. The binder
//! has made sure that they use only what the whole group has in common.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::mem::take;

use freshet_types::row::Field;
use freshet_types::{SqlResult, Type, Value};
use freshet_value::arithmetic::Arithmetic;
use freshet_value::cast::{Coercion, cast};
use freshet_value::compare::compare;
use freshet_value::error::mistyped;
use freshet_value::interval;
use freshet_value::locale::Locale;

use super::key::{Fields, Key};
use super::run::{Nest, Run, Visit, compare_rows};
use crate::plan::tree::{Aggregate, Fold, Grouping};
use crate::scalar::Moments;

struct Group<'a> {
    /// The slots of each loop in turn, as the group's first row had them.
    first_row: Fields<'a>,
    /// One for each aggregate.
    states: Vec<State<'a>>,
}

/// What an aggregate has made of its values so far.
pub struct State<'a> {
    count: i64,
    sum: Value,
    moments: Moments,
    /// The best value of a `min` or `max`, and the key that it is compared by.
    best: Field<'a>,
    best_key: Field<'a>,
    /// The values of an aggregate with DISTINCT.
    seen: BTreeSet<Key<'a>>,
    /// Each value that is collected, after its sort keys.
    collected: Vec<(Fields<'a>, Field<'a>)>,
}

/// What one row gives an aggregate: its argument, and the key by which that is compared, if it has one.
#[derive(Clone, Copy)]
pub struct Input<'a> {
    pub value: Field<'a>,
    pub key: Field<'a>,
}

impl Default for State<'_> {
    fn default() -> Self {
        let (moments, seen, collected) = Default::default();
        State { count: 0, sum: Value::Null, moments, best: Field::Null, best_key: Field::Null, seen, collected }
    }
}

impl<'a> Run<'a> {
    /// Visits each group that passes HAVING, with its aggregates in their slots.
    pub fn each_group(&mut self, nest: Nest<'a>, grouping: &'a Grouping, visit: Visit<'_, 'a>) -> SqlResult<()> {
        if !grouping.sets.is_empty() {
            return self.each_group_of_sets(nest, grouping, visit);
        }
        let mut groups = BTreeMap::new();
        // With no keys there is one group, even of no rows.
        if grouping.keys.is_empty() {
            groups.insert(Key(&[]), self.new_group(&[], grouping)?);
        }
        self.each_row(nest, &mut |run| {
            run.answer_subqueries(&grouping.subqueries)?;
            let key = Key(run.fields(grouping.keys.iter())?);
            if nest.loops.groups_in_turn && !groups.is_empty() && !groups.contains_key(&key) {
                let current = run.save_slots(nest)?;
                if !run.visit_groups(take(&mut groups), &[], nest, grouping, visit)? {
                    return Ok(false);
                }
                run.restore_slots(nest, current);
                run.answer_subqueries(&grouping.subqueries)?;
            }
            let group = match groups.entry(key) {
                Entry::Occupied(entry) => entry.into_mut(),
                Entry::Vacant(entry) => {
                    let first_row = run.save_slots(nest)?;
                    entry.insert(run.new_group(first_row, grouping)?)
                }
            };
            let counted_ahead = take(&mut run.counted_ahead) as i64;
            for (state, aggregate) in group.states.iter_mut().zip(&grouping.aggregates) {
                state.count += counted_ahead;
                run.feed(aggregate, state)?;
            }
            Ok(!nest.loops.needs_one_row)
        })?;
        self.visit_groups(groups, &[], nest, grouping, visit).map(drop)
    }

    /// The same for the groups of each grouping set in turn. No output reads a group's first row then.
    fn each_group_of_sets(&mut self, nest: Nest<'a>, grouping: &'a Grouping, visit: Visit<'_, 'a>) -> SqlResult<()> {
        let mut all = Vec::from_iter(grouping.sets.iter().map(|set| (set, BTreeMap::new())));
        for (_, groups) in all.iter_mut().filter(|(set, _)| set.is_empty()) {
            groups.insert(Key(&[]), self.new_group(&[], grouping)?);
        }
        self.each_row(nest, &mut |run| {
            run.answer_subqueries(&grouping.subqueries)?;
            for (set, groups) in &mut all {
                let group = match groups.entry(Key(run.fields(set.iter().map(|&key| &grouping.keys[key]))?)) {
                    Entry::Occupied(entry) => entry.into_mut(),
                    Entry::Vacant(entry) => entry.insert(run.new_group(&[], grouping)?),
                };
                group.states.iter_mut().zip(&grouping.aggregates).try_for_each(|(state, it)| run.feed(it, state))?;
            }
            Ok(true)
        })?;
        for (set, groups) in all {
            if !self.visit_groups(groups, set, nest, grouping, visit)? {
                break;
            }
        }
        Ok(())
    }

    /// Visits groups that have had all their rows, and are of this grouping `set`. Returns whether more are wanted.
    fn visit_groups(
        &mut self,
        groups: BTreeMap<Key<'a>, Group<'a>>,
        set: &[usize],
        nest: Nest<'a>,
        grouping: &'a Grouping,
        visit: Visit<'_, 'a>,
    ) -> SqlResult<bool> {
        for Group { first_row, states } in groups.into_values() {
            self.restore_slots(nest, first_row);
            for (mut state, aggregate) in states.into_iter().zip(&grouping.aggregates) {
                self.row[aggregate.slot] = self.result(aggregate, &mut state, set)?;
            }
            if self.all_hold(&grouping.having)? && !visit(self)? {
                return Ok(false);
            }
        }
        Ok(true)
    }

    fn new_group(&mut self, first_row: Fields<'a>, grouping: &Grouping) -> SqlResult<Group<'a>> {
        self.budget.bytes.spend(size_of::<Group>() + grouping.aggregates.len() * size_of::<State>())?;
        Ok(Group { first_row, states: grouping.aggregates.iter().map(|_| State::default()).collect() })
    }

    /// Gives the aggregate the current row.
    fn feed(&mut self, aggregate: &'a Aggregate, state: &mut State<'a>) -> SqlResult<()> {
        let Some(input) = self.input(aggregate)? else { return Ok(()) };
        if let Some(key) = &aggregate.distinct
            && !state.seen.insert(Key(self.fields([key].into_iter())?))
        {
            return Ok(());
        }
        self.add(aggregate, state, input)
    }

    /// What the current row gives the aggregate. `None` if that passes it over.
    #[inline]
    pub fn input(&mut self, aggregate: &'a Aggregate) -> SqlResult<Option<Input<'a>>> {
        if let Some(filter) = &aggregate.filter
            && !filter.holds(&self.scope())?
        {
            return Ok(None);
        }
        Ok(match (self.field(&aggregate.argument)?, &aggregate.fold) {
            (value, Fold::Collect) => Some(Input { value, key: Field::Null }),
            (Field::Null, _) => None,
            (value, Fold::Extreme { key, .. }) => Some(Input { value, key: self.field(key)? }),
            (value, _) => Some(Input { value, key: Field::Null }),
        })
    }

    /// Gives the aggregate one value more. The keys of its own order are those of the current row.
    #[inline]
    pub fn add(&mut self, aggregate: &'a Aggregate, state: &mut State<'a>, input: Input<'a>) -> SqlResult<()> {
        let Input { value, key } = input;
        state.count += 1;
        match &aggregate.fold {
            Fold::Key(_) | Fold::Bits(_) if state.count == 1 => state.best = value,
            Fold::Count | Fold::Key(_) | Fold::Grouping(_) => {}
            Fold::Collect => {
                let entry = (self.fields(aggregate.order.iter().map(|key| &key.value))?, value);
                self.budget.bytes.spend(size_of_val(&entry))?;
                state.collected.push(entry);
            }
            Fold::Sum(_) if state.count == 1 => state.sum = value.to_value()?,
            // PostgreSQL begins a mean's sum at zero, so that of `-0` is `0`.
            Fold::Mean(ty) if state.count == 1 => {
                state.sum = Arithmetic::Add.apply(&number(0, *ty)?, &value.to_value()?, *ty)?
            }
            Fold::Sum(_) if let (Value::Interval(sum), Field::Interval(next)) = (&state.sum, value) => {
                state.sum = Value::Interval(interval::add(*sum, next)?)
            }
            Fold::Sum(ty) | Fold::Mean(ty) => state.sum = Arithmetic::Add.apply(&state.sum, &value.to_value()?, *ty)?,
            Fold::Floats(statistic) => {
                let Field::Float(value) = value else { return Err(mistyped()) };
                state.moments = statistic.add(state.moments, value)?;
            }
            Fold::Bits(combine) => {
                let (Field::Int(bits), Field::Int(value)) = (state.best, value) else { return Err(mistyped()) };
                state.best = Field::Int(combine(bits, value));
            }
            Fold::Extreme { beats, .. } => {
                // Of two that are equal, PostgreSQL's `numeric_larger` and its kin keep the later.
                if state.count == 1 || !beats.holds(compare(state.best_key, key)) {
                    (state.best, state.best_key) = (value, key);
                }
            }
        }
        Ok(())
    }

    /// What the aggregate makes of its values so far, in a group of this grouping `set`.
    pub fn result(&mut self, aggregate: &Aggregate, state: &mut State<'a>, set: &[usize]) -> SqlResult<Field<'a>> {
        match aggregate.fold {
            Fold::Count => Ok(Field::Int(state.count)),
            Fold::Sum(_) => self.keep(&state.sum),
            Fold::Mean(ty) => self.keep(&Arithmetic::Divide.apply(&state.sum, &number(state.count, ty)?, ty)?),
            Fold::Floats(statistic) => Ok(statistic.of(state.moments).map_or(Field::Null, Field::Float)),
            Fold::Key(key) if !set.contains(&key) => Ok(Field::Null),
            Fold::Grouping(ref keys) => {
                Ok(Field::Int(keys.iter().fold(0, |bits, key| bits << 1 | i64::from(!set.contains(key)))))
            }
            Fold::Extreme { .. } | Fold::Bits(_) | Fold::Key(_) => Ok(state.best),
            Fold::Collect => {
                state.collected.sort_by(|(left, _), (right, _)| compare_rows(&aggregate.order, left, right));
                self.collected(state.collected.iter().map(|&(_, value)| value))
            }
        }
    }
}

fn number(integer: i64, ty: Type) -> SqlResult<Value> {
    cast(Value::Int(integer), Type::Int8, ty, Coercion::Implicit, Locale::c())
}
