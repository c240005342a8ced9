//! One SELECT, clause by clause.

use freshet_types::{SqlError, SqlResult, Type};
use freshet_value::format::oid::named_kind;
use sqlparser::ast::{
    self, FunctionArg, FunctionArgExpr, SelectItem, SelectItemQualifiedWildcardKind, WildcardAdditionalOptions,
};

use super::grouping_sets::has_sets;
use super::windows::WINDOWS_MAX;
use super::{Block, Level, QueryBinder};
use crate::plan::order::{SortKey, named_output};
use crate::plan::output::Item;
use crate::plan::refuse;
use crate::plan::rewrite::pushdown::only_compares;
use crate::plan::simple_query::Clauses;
use crate::plan::source::{is_named, plain_call};
use crate::plan::tree::{Condition, Joined, NODES_MAX, Query, Slot, Source};
use crate::plan::walk::{each_part, is_same};
use crate::routines::RoutineUse;
use crate::scalar::{Expr, Purpose, Typed, alias_name, output_name};
use crate::statement::check_width;

impl QueryBinder<'_> {
    /// Binds the clauses in the order of PostgreSQL's `transformSelectStmt`, which decides the
    /// type of a parameter that is used twice.
    pub(super) fn select(&mut self, clauses: &Clauses<'_>) -> SqlResult<Block> {
        refuse(&[(clauses.windows.len() > WINDOWS_MAX, "so many windows here")])?;
        self.levels.push(Level { named_windows: clauses.windows.to_vec(), ..Level::default() });
        let reads = self.reads.len();
        self.tables(clauses.from)?;
        let unnested = self.unnested_item(clauses)?;
        let has_set = unnested.is_some();
        let mut held_outputs = Vec::new();
        self.level().takes_sets = true;
        let mut items =
            unnested.map_or_else(|| self.with_aggregates(|it| it.items(clauses.items, &mut held_outputs)), Ok)?;
        (self.level().takes_sets, self.level().bars_windows) = (false, true);
        let conditions = self.conditions(clauses.filter)?;
        let having = self.with_aggregates(|binder| binder.conditions(clauses.having))?;
        self.level().bars_windows = false;
        let mut sorted = self.outputs_or_exprs(clauses.order.iter().map(|key| &key.expr), &items)?;
        let may_guard = self.calls_since(reads).any(RoutineUse::may_guard);
        let mut distinct_on = self.outputs_or_exprs(clauses.distinct_on.iter(), &items)?;
        let shown = items.iter().map(|item| &item.value).chain(&sorted).chain(&distinct_on);
        let shown: Vec<_> = shown.map(|value| &value.expr).collect();
        check_width(shown.len())?;
        check_width(clauses.groups.len())?;
        let may_stream = self.sources <= 1 && clauses.groups.is_empty() && !clauses.is_distinct;
        refuse(&[(self.nodes > NODES_MAX && !may_stream, "so large a query here")])?;
        let grouping = if has_sets(clauses.groups) {
            Some(self.grouping_by_sets(
                clauses.groups,
                having,
                &mut items,
                sorted.iter_mut().chain(&mut distinct_on),
            )?)
        } else {
            self.grouping(clauses.groups, clauses.having.map(|_| having), &items, &shown)?
        };
        let distinct = clauses.is_distinct.then(|| self.distinct(&items, distinct_on, &sorted)).transpose()?;
        let windows = self.take_windows()?;
        let Level { tables, mut filter, unnested, .. } = self.levels.pop().expect("it was pushed above");
        // PostgreSQL decides by its plan when it calls the other functions, and when it applies DISTINCT ON.
        let may_precede_sets = !clauses.distinct_on.is_empty() || self.calls_since(reads).any(RoutineUse::may_guard);
        refuse(&[
            ((has_set || !unnested.is_empty()) && (grouping.is_some() || !windows.is_empty()), "a set of groups here"),
            (!unnested.is_empty() && may_precede_sets, "a set beside these here"),
            // Which form of the source's own aggregate runs depends on its frame, and the scalar binder is not told of these.
            (!clauses.windows.is_empty() && self.calls_since(reads).next().is_some(), "a call beside WINDOW here"),
        ])?;
        filter.extend(conditions);
        if !self.inexact_keys.is_empty() {
            // PostgreSQL asks such a condition before it groups, and so does a report.
            let computes =
                |all: &[Condition], slot: usize| all.iter().any(|it| !only_compares(&it.expr, &(slot..slot + 1)));
            let tells_apart = |table: &Joined| {
                table.slots.clone().any(|slot| {
                    self.inexact_keys.contains(&slot) && grouping.iter().any(|it| computes(&it.having, slot))
                        || computes(&filter, slot) && comes_from(slot, table, &self.inexact_keys)
                })
            };
            refuse(&[(tables.iter().any(tells_apart), "a condition that may tell equal keys apart here")])?;
        }
        let holds_order = may_guard && sorted.iter().any(|key| has_guard(&key.expr, &tables, &self.slots));
        let query = Query {
            tables,
            filter,
            grouping,
            windows,
            unnested,
            held_outputs,
            holds_order,
            distinct,
            ..Query::default()
        };
        let block = Block { query: self.ordered_and_cut(query, clauses, sorted)?, items };
        // DISTINCT has compared each literal as text.
        if clauses.is_distinct { self.settle(block) } else { Ok(block) }
    }

    /// Gives a query its ORDER BY, whose values are `sorted`, and its OFFSET and LIMIT.
    pub(super) fn ordered_and_cut(
        &mut self,
        query: Query,
        clauses: &Clauses<'_>,
        sorted: Vec<Typed>,
    ) -> SqlResult<Query> {
        let keys = clauses.order.iter().zip(sorted);
        let order = self.convert(|scalar| keys.map(|(key, value)| SortKey::new(key, value, scalar)).collect())?;
        let (offset, limit) = (self.row_count(clauses.offset, "OFFSET")?, self.row_count(clauses.limit, "LIMIT")?);
        refuse(&[(offset.is_some() && self.changes_settings, "set_config beside OFFSET here")])?;
        // Even if it has been inlined, a call is made for the rows that are skipped.
        self.runs_routines |= offset.is_some() && self.calls_since(0).any(RoutineUse::may_guard);
        Ok(Query { order, offset, limit, ..query })
    }

    /// Gives the query its outputs. One whose type is still open is text.
    pub(super) fn settle(&mut self, Block { mut query, mut items }: Block) -> SqlResult<Block> {
        for Item { value, .. } in &mut items {
            let (expr, ty) = self.convert(|scalar| scalar.settle(value.clone()))?;
            refuse(&[(named_kind(ty).is_some(), "an oid that is shown as a name here")])?;
            (value.expr, value.ty, value.number) = (expr, Some(ty), None);
        }
        query.outputs = items.iter().map(|item| item.value.expr.clone()).collect();
        Ok(Block { query, items })
    }

    /// The select list of a subquery that is just `unnest(array)`, which is bound as a join with that function.
    fn unnested_item(&mut self, clauses: &Clauses<'_>) -> SqlResult<Option<Vec<Item>>> {
        let ([item], [], [_, _, ..]) = (clauses.items, clauses.distinct_on, &self.levels[..]) else { return Ok(None) };
        let call = plain_call(item).filter(|(function, ..)| is_named(function, "unnest"));
        let Some((_, [FunctionArg::Unnamed(FunctionArgExpr::Expr(array))], alias)) = call else { return Ok(None) };
        // The elements of one row must come together, and so the function's loop must be the innermost.
        refuse(&[(self.level().tables.len() > 1, "unnest after a join here")])?;
        self.function("unnest", &[array], false, None)?;
        if let [table, Joined { source: Source::Arrays(arrays), .. }] =
            &self.levels.last().expect("it is a query's").tables[..]
        {
            refuse(&[(
                table.source.table().is_none() || !self.needs(arrays).reads(table),
                "unnest of this array here",
            )])?;
        }
        let names = &mut self.level().names;
        let (_, column) = (names.relations.pop(), names.columns.pop().expect("it has just been added"));
        let Item { name, value } = column.used(&mut self.slots)?;
        Ok(Some(vec![Item { name: alias.map_or(name, Into::into), value }]))
    }

    /// Binds a select list, and adds to `held` the place of each item that has a call which must run.
    fn items(&mut self, items: &[SelectItem], held: &mut Vec<usize>) -> SqlResult<Vec<Item>> {
        let is_plain = |options: &WildcardAdditionalOptions| *options == WildcardAdditionalOptions::default();
        let mut bound = Vec::with_capacity(items.len());
        for item in items {
            let (place, reads) = (bound.len(), self.reads.len());
            match item {
                SelectItem::UnnamedExpr(expr) => bound.push(Item { name: output_name(expr), value: self.expr(expr)? }),
                SelectItem::ExprWithAlias { expr, alias } => {
                    bound.push(Item { name: alias_name(alias)?, value: self.expr(expr)? });
                }
                SelectItem::Wildcard(options) if is_plain(options) => bound.extend(self.star(None)?),
                SelectItem::QualifiedWildcard(SelectItemQualifiedWildcardKind::ObjectName(name), options)
                    if is_plain(options) =>
                {
                    bound.extend(self.named_star(name)?);
                }
                other => return Err(SqlError::unsupported(other)),
            }
            held.extend(self.calls_since(reads).any(RoutineUse::must_run).then_some(place));
            check_width(bound.len())?;
        }
        Ok(bound)
    }

    /// Binds the items of ORDER BY or DISTINCT ON, where a bare name or a number means an output.
    fn outputs_or_exprs<'e>(
        &mut self,
        exprs: impl Iterator<Item = &'e ast::Expr>,
        items: &[Item],
    ) -> SqlResult<Vec<Typed>> {
        let bind = |expr| match named_output(expr, items)? {
            Some(item) => Ok(item.value.clone()),
            None => self.with_aggregates(|binder| binder.expr(expr)),
        };
        exprs.map(bind).collect()
    }

    /// The keys of a DISTINCT, or of a DISTINCT ON if `on` has any, under an ORDER BY of `sorted`.
    pub(super) fn distinct(&mut self, items: &[Item], on: Vec<Typed>, sorted: &[Typed]) -> SqlResult<Vec<Expr>> {
        let is_among = |value: &Typed, all: &[Typed]| {
            all.iter().any(|other| is_same(&other.expr, &value.expr) && other.collation == value.collation)
        };
        let has_on = !on.is_empty();
        let keys = if has_on { on } else { items.iter().map(|item| item.value.clone()).collect() };
        let (leading, rest) = sorted.split_at(sorted.iter().take_while(|value| is_among(value, &keys)).count());
        let fits_order = rest.is_empty() || has_on && keys.iter().all(|key| is_among(key, leading));
        refuse(&[(keys.is_empty(), "DISTINCT of nothing"), (!fits_order, "DISTINCT with an order by other values")])?;
        keys.into_iter().map(|key| self.key(key, Purpose::Equality)).collect()
    }

    fn row_count(&mut self, count: Option<&ast::Expr>, clause: &str) -> SqlResult<Option<Expr>> {
        let count = count.map(|count| self.convert(|scalar| scalar.argument(count, Type::Int8, clause))).transpose()?;
        self.is_volatile |= count.as_ref().is_some_and(|count| !count.is_fixed());
        Ok(count)
    }
}

/// Whether `key` has a subquery or a call that may guard, be it within a column of a subquery among `tables`.
fn has_guard(key: &Expr, tables: &[Joined], slots: &[Slot]) -> bool {
    let column_has_guard = |slot: usize| {
        let Some(table) = tables.iter().find(|table| table.slots.contains(&slot)) else {
            return matches!(slots[slot], Slot::Subquery(_));
        };
        let output_has_guard = |arm: &Query| has_guard(&arm.outputs[slot - table.slots.start], &arm.tables, slots);
        matches!(&table.source, Source::Queries { arms, .. } if arms.iter().any(output_has_guard))
    };
    let mut found = false;
    each_part(key, &mut |part| match part {
        Expr::Routine(call, _) => found |= call.routine.volatility != 'i',
        &Expr::Column(slot) => found = found || column_has_guard(slot),
        _ => {}
    });
    found
}

/// Whether `slot` is a column of the subquery `table` that is computed from any of the slots `keys`.
fn comes_from(slot: usize, table: &Joined, keys: &[usize]) -> bool {
    let (Source::Queries { arms, .. }, true) = (&table.source, table.slots.contains(&slot)) else { return false };
    let mut found = false;
    for arm in arms {
        each_part(&arm.outputs[slot - table.slots.start], &mut |part| {
            if let &Expr::Column(inner) = part {
                found = found || keys.contains(&inner) || arm.tables.iter().any(|it| comes_from(inner, it, keys));
            }
        });
    }
    found
}
