//! SELECT. Its clauses are all bound against FROM's columns first; only then is it known whether the
//! query groups, and the plan is stacked: filter, group, having, windows, sets, outputs, distinct, sort.

use std::sync::Arc;

use datafusion::logical_expr::{SortExpr, lit};
use freshet_sql::error::syntax_error;
use freshet_sql::namespace::Reference;
use freshet_sql::routines::fields_of_star;
use freshet_sql::scalar::{Purpose, alias_name, output_name_given};
use freshet_sql::statement::check_width;
use freshet_types::{SqlError, SqlResult, Type};
use sqlparser::ast::{self, Distinct, SelectItem, SelectItemQualifiedWildcardKind};

use super::drawn::with_drawn;
use super::effects::{acts, hold, hold_keys};
use super::guards::any_can_fail;
use super::keys::GroupKeys;
use super::lateral_guards::guard_laterals;
use super::order::{bad_reference, named_output};
use super::places::shows_order;
use super::relation::{Attribute, Relation, Typed, build};
use super::scope::{Clause, seen_from};
use super::set_functions::unnested;
use super::unnest::has_subquery;
use super::window::{reorders, row_number, with_windows};
use super::{Binder, refuse};
use crate::error::Explained;
use crate::functions::fence::fenced;

/// What a SELECT computes. The first `shown` values are its answer; the rest only order it.
struct Outputs {
    values: Vec<(String, Typed)>,
    shown: usize,
    untyped: Vec<Option<Arc<ast::Expr>>>,
    /// The places of the values that are computed even if nothing reads them.
    held: Vec<usize>,
}

impl Outputs {
    fn settle(&mut self, index: usize) {
        self.untyped.get_mut(index).map(Option::take);
    }

    fn index_of(&mut self, value: Typed) -> usize {
        self.values.iter().position(|(_, known)| *known == value).unwrap_or_else(|| {
            self.values.push(("sort".to_owned(), value));
            self.values.len() - 1
        })
    }
}

impl Binder<'_> {
    pub fn select(&mut self, select: &ast::Select, order: &[ast::OrderByExpr]) -> SqlResult<Relation> {
        check_clauses(select)?;
        if select.from.is_empty() && select.projection.iter().any(|item| matches!(item, SelectItem::Wildcard(_))) {
            return Err(syntax_error("SELECT * with no tables specified is not valid"));
        }
        self.count_relations(select.named_window.len())?;
        let before = self.calls;
        let Relation { plan, attributes } = self.as_tables(true, |binder| binder.from(&select.from))?;
        let (mut plan, mut input_order) = self.with_sort_keys(plan)?;
        if input_order.is_empty() && shows_order(select, &plan, has_subquery) {
            (plan, input_order) = self.with_places(plan)?;
        }
        self.in_scope(attributes, Clause::Output, |binder| {
            binder.scope().named_windows = select.named_window[..].into();
            binder.scope().input_order = input_order.clone();
            let mut outputs = binder.outputs(&select.projection)?;
            if let Some(filter) = &select.selection {
                let filter = binder.in_clause(Clause::Rows("WHERE"), |binder| binder.condition(filter, "WHERE"))?;
                plan = guard_laterals(plan, &filter, &mut binder.kept)?;
                plan = build(binder.with_early_conditions(plan, &filter)?, |plan| plan.filter(filter))?;
            }
            let having =
                |binder: &mut Self| select.having.as_ref().map(|it| binder.condition(it, "HAVING")).transpose();
            let having = binder.in_clause(Clause::Having, having)?;
            let sorted = binder.place(order.iter().map(|item| &item.expr), &mut outputs, "ORDER BY")?;
            let distinct_on = match &select.distinct {
                Some(Distinct::On(exprs)) => binder.place(exprs.iter(), &mut outputs, "DISTINCT ON")?,
                _ => Vec::new(),
            };
            binder.check_unused_windows(select)?;

            let keys = binder.group_keys(&select.group_by, &mut outputs.values[..outputs.shown])?;
            let named = keys.iter().flat_map(|keys| &keys.named).chain(&sorted).chain(&distinct_on);
            binder.denied_outputs.check_keys(&select.projection, named.copied())?;
            // To be grouped by, a quoted literal has become text.
            keys.iter().flat_map(|keys| &keys.named).for_each(|&index| outputs.settle(index));
            if let Some(keys) = keys.as_ref().filter(|keys| keys.sets.len() > 1) {
                binder.check_spelling(
                    select,
                    order,
                    &Vec::from_iter(keys.keys.iter().map(|key| key.value.expr.clone())),
                )?;
            }
            let mut windows = std::mem::take(&mut binder.scope().windows);
            let mut drawn = std::mem::take(&mut binder.scope().drawn_for_windows);
            let aggregates = !binder.scope().aggregates.is_empty() || !binder.scope().groupings.is_empty();
            let mut sets = std::mem::take(&mut binder.scope().sets);
            if let Some(keys) = &keys {
                let is_key = |(set, _): &mut (Attribute, _)| {
                    keys.keys.iter().any(|it| it.value.expr.column_refs().contains(&set.id))
                };
                let grouped: Vec<_> = sets.extract_if(.., is_key).collect();
                binder.scope().attributes.extend(grouped.iter().map(|(set, _)| set.clone()));
                plan = unnested(plan, grouped, None, true)?;
            }
            if keys.is_some() || having.is_some() || aggregates {
                let (grouped, grouping) = binder.group(plan, keys.unwrap_or_else(GroupKeys::none))?;
                plan = grouped;
                input_order.clear();
                if let Some(having) = having {
                    let having = grouping.rewrite(having)?;
                    plan = build(binder.with_early_conditions(plan, &having)?, |plan| plan.filter(having))?;
                }
                let values = outputs.values.iter_mut().map(|(_, value)| &mut value.expr);
                let values = values.chain(sets.iter_mut().map(|(_, array)| &mut array.expr));
                for expr in values.chain(windows.iter_mut().chain(&mut drawn).map(|(_, call)| call)) {
                    *expr = grouping.rewrite(std::mem::take(expr))?;
                }
            }
            let keeps_order =
                !matches!(select.distinct, Some(Distinct::Distinct)) && !windows.iter().any(|(_, call)| reorders(call));
            let has_windows = !windows.is_empty();
            binder.outputs_make_rows = aggregates || has_windows || !sets.is_empty();
            if has_windows {
                let columns = binder.scope().attributes.clone();
                binder.note_partitioning(&windows, &columns);
            }
            plan = hold_keys(with_drawn(plan, drawn)?, windows.iter().map(|(_, call)| call))?;
            plan = with_windows(plan, windows, &input_order)?;
            // A window keeps conditions out even if nothing reads it, and DataFusion then drops it.
            if has_windows {
                plan = fenced(plan).explained()?;
            }

            let (mut ties, first_tie) = (if keeps_order { input_order } else { Vec::new() }, outputs.values.len());
            if !sets.is_empty() {
                refuse(!distinct_on.is_empty(), "a set-returning function beside DISTINCT ON")?;
                let is_sorted = !order.is_empty() || !ties.is_empty() || select.from.is_empty();
                let place = (is_sorted && select.distinct.is_none()).then(|| binder.attribute("place", Type::Int8));
                plan = unnested(plan, sets, place.as_ref(), true)?;
                ties.extend(place.map(|place| place.expr().sort(true, false)));
            }
            outputs
                .values
                .extend(ties.iter().map(|tie| ("sort".to_owned(), Typed::new(tie.expr.clone(), Type::Bytea))));
            let relation = binder.project(plan, outputs.values)?;
            if binder.calls.guards > before.guards {
                let may_fail =
                    |&key: &usize| any_can_fail(&[relation.attributes[key].id.clone()].into(), &relation.plan);
                outputs.held.extend(sorted.iter().copied().filter(may_fail));
            }
            let mut relation = hold(relation, outputs.held)?;
            let sorts =
                sorted.iter().zip(order).map(|(&index, item)| binder.sort(relation.attributes[index].typed(), item));
            let mut sorts = sorts.collect::<SqlResult<Vec<_>>>()?;
            sorts
                .extend(ties.iter().zip(&relation.attributes[first_tie..]).map(|(tie, key)| tie.with_expr(key.expr())));
            match &select.distinct {
                Some(Distinct::Distinct) if relation.attributes.len() > outputs.shown => {
                    return Err(bad_reference("for SELECT DISTINCT, ORDER BY expressions must appear in select list"));
                }
                Some(Distinct::Distinct) => relation = binder.distinct(relation)?,
                Some(Distinct::On(_)) => relation = binder.distinct_on(relation, &distinct_on, &sorted, &sorts)?,
                _ => relation.attributes.iter_mut().zip(outputs.untyped).for_each(|(it, untyped)| it.untyped = untyped),
            }
            let Relation { mut plan, mut attributes } = relation;
            if !sorts.is_empty() {
                plan = build(plan, |plan| plan.sort(sorts))?;
            }
            attributes.truncate(outputs.shown);
            if plan.schema().fields().len() > attributes.len() || select.distinct.is_some() {
                plan = build(plan, |plan| plan.project(attributes.iter().map(Attribute::expr)))?;
            }
            Ok(Relation { plan, attributes })
        })
    }

    fn outputs(&mut self, items: &[SelectItem]) -> SqlResult<Outputs> {
        let (mut values, mut untyped, mut held) = (Vec::new(), Vec::new(), Vec::new());
        for item in items {
            check_width(values.len())?;
            let plain =
                |options: &ast::WildcardAdditionalOptions| *options == ast::WildcardAdditionalOptions::default();
            let (alias, expr) = match item {
                SelectItem::UnnamedExpr(expr) => (None, expr),
                SelectItem::ExprWithAlias { expr, alias } => (Some(alias_name(alias)?), expr),
                SelectItem::Wildcard(options) if plain(options) => {
                    self.check_star(items, None)?;
                    values.extend(self.expand(None)?);
                    continue;
                }
                SelectItem::QualifiedWildcard(SelectItemQualifiedWildcardKind::ObjectName(table), options)
                    if plain(options) =>
                {
                    if let Some(fields) = self.fields_of_variable(table)? {
                        values.extend(fields);
                        continue;
                    }
                    self.check_star(items, Some(&Reference::of(table)?))?;
                    values.extend(self.expand(Some(&Reference::of(table)?))?);
                    continue;
                }
                _ => return Err(SqlError::unsupported(item)),
            };
            untyped.resize(values.len(), None);
            untyped.push(self.is_untyped(expr).then(|| Arc::new(expr.clone())));
            let (before, value) = (self.calls, self.output(expr, items, values.len())?);
            if self.is_table && (self.calls.volatile > before.volatile || acts(&value.expr)) {
                held.push(values.len());
            }
            if has_subquery(&value.expr) {
                self.scope().subquery_outputs.push((values.len(), expr.clone()));
            }
            let bound_name = |query: &ast::Query| self.subquery_names.get(&std::ptr::from_ref(query).addr()).cloned();
            values.push((alias.unwrap_or_else(|| output_name_given(expr, &bound_name)), value));
        }
        check_width(values.len())?;
        Ok(Outputs { shown: values.len(), values, untyped, held })
    }

    /// What `name.*` stands for, if it means a variable of the enclosing function.
    fn fields_of_variable(&mut self, name: &ast::ObjectName) -> SqlResult<Option<Vec<(String, Typed)>>> {
        let has_table = !self.columns_of_star(Some(&Reference::of(name)?))?.1.is_empty();
        let Some(fields) = fields_of_star(name, &self.parameter_types, has_table)? else { return Ok(None) };
        fields.into_iter().map(|(name, field)| Ok((name, self.expr(&field)?))).collect::<SqlResult<_>>().map(Some)
    }

    fn expand(&mut self, table: Option<&Reference<'_>>) -> SqlResult<Vec<(String, Typed)>> {
        let (depth, columns) = self.columns_of_star(table)?;
        let columns = columns
            .into_iter()
            .filter(|column| !column.is_system)
            .map(|column| Ok((column.name.clone(), seen_from(depth, column.if_granted()?))));
        match (columns.collect::<SqlResult<Vec<_>>>()?, table) {
            (columns, _) if !columns.is_empty() => Ok(columns),
            (_, Some(table)) => Err(table.not_in_from()),
            (none, None) => Ok(none),
        }
    }

    /// Finds each expression among the outputs, or adds it as a hidden one.
    fn place<'e>(
        &mut self,
        exprs: impl Iterator<Item = &'e ast::Expr>,
        outputs: &mut Outputs,
        clause: &str,
    ) -> SqlResult<Vec<usize>> {
        let place = |expr| {
            let index = match named_output(expr, &outputs.values[..outputs.shown], clause)?
                .or_else(|| self.repeated_output(expr))
            {
                Some(index) => {
                    outputs.settle(index);
                    index
                }
                None => {
                    let index = outputs.index_of(self.expr(expr)?);
                    if has_subquery(&outputs.values[index].1.expr) {
                        self.scope().subquery_outputs.push((index, expr.clone()));
                    }
                    index
                }
            };
            check_width(outputs.values.len()).map(|()| index)
        };
        exprs.map(place).collect()
    }

    fn distinct_on(
        &mut self,
        rows: Relation,
        on: &[usize],
        sorted: &[usize],
        sorts: &[SortExpr],
    ) -> SqlResult<Relation> {
        let leading = sorted.iter().take_while(|index| on.contains(index)).count();
        if leading < sorted.len() && !on.iter().all(|index| sorted[..leading].contains(index)) {
            return Err(bad_reference("SELECT DISTINCT ON expressions must match initial ORDER BY expressions"));
        }
        let keys = on.iter().map(|&index| self.key(Purpose::Equality, rows.attributes[index].typed()));
        let keys = keys.collect::<SqlResult<_>>()?;
        let rank = self.attribute("rank", Type::Int8);
        let numbering = row_number(keys, sorts[leading..].to_vec());
        self.note_partitioning(&[(rank.clone(), numbering.clone())], &rows.attributes);
        let ranked = rank.defined_as(numbering);
        let plan = build(rows.plan, |plan| plan.window([ranked])?.filter(rank.expr().eq(lit(1_u64))))?;
        Relation { plan, ..rows }.fenced()
    }
}

/// The parser knows other databases' clauses too.
fn check_clauses(select: &ast::Select) -> SqlResult<()> {
    refuse(select.into.is_some(), "SELECT INTO")?;
    let foreign = select.select_modifiers.is_some()
        || select.top.is_some()
        || select.exclude.is_some()
        || select.prewhere.is_some()
        || select.qualify.is_some()
        || select.value_table_mode.is_some()
        || select.flavor != ast::SelectFlavor::Standard
        || !(select.lateral_views.is_empty() && select.connect_by.is_empty() && select.cluster_by.is_empty())
        || !(select.distribute_by.is_empty() && select.sort_by.is_empty());
    if foreign { Err(syntax_error("the SELECT has a clause that PostgreSQL does not have")) } else { Ok(()) }
}
