//! A query's outer layer: WITH, the body, and LIMIT.

use std::collections::BTreeMap;
use std::ops::ControlFlow;
use std::sync::Arc;

use datafusion::arrow::datatypes::{Field, Schema};
use datafusion::catalog::cte_worktable::CteWorkTable;
use datafusion::logical_expr::{Expr, LogicalPlan, lit};
use freshet_sql::error::syntax_error;
use freshet_sql::namespace::Reference;
use freshet_sql::scalar::{Purpose, refuse_nondeterministic};
use freshet_sql::syntax::walk;
use freshet_types::{SqlError, SqlResult, SqlState, Type, Value};
use freshet_value::format::type_name;
use sqlparser::ast::{self, LimitClause, SetExpr, SetOperator, SetQuantifier};

use super::domain::is_correlated;
use super::effects::{check_acts_for_all, cut, hold, hold_all, may_guard};
use super::excluded::check_alias;
use super::failures::has_effects;
use super::limits::QUERY_DEPTH;
use super::order::named_output;
use super::recursion::check_recursion;
use super::relation::{Attribute, Relation, Typed, build};
use super::scope::{Clause, outer_columns_within};
use super::set::{common_collation, keeps_columns};
use super::shared::{ROWS_MAX, is_volatile, share};
use super::{Binder, identifier, refuse, window};
use crate::columns::data_type;
use crate::error::Explained;
use crate::functions::comparable::sorts_as_stored;
use crate::functions::fence::computed_here;
use crate::functions::whole_row::{column_of, whole_row};

/// A WITH query. Each use has a copy of its plan.
pub struct CommonTable {
    name: String,
    relation: Relation,
    uses: usize,
    /// Whether it has a call that may guard, which each use must count again.
    has_guard: bool,
}

impl Binder<'_> {
    pub fn query(&mut self, query: &ast::Query) -> SqlResult<Relation> {
        self.deeper(QUERY_DEPTH, |binder| binder.clauses(query, &[]))
    }

    /// An ORDER BY after parentheses belongs to the query in them, and so comes before its LIMIT.
    fn clauses(&mut self, query: &ast::Query, outer_order: &[ast::OrderByExpr]) -> SqlResult<Relation> {
        let ast::Query { with, body, order_by, limit_clause, fetch, locks, for_clause, settings, .. } = query;
        if let Some(lock) = locks.first() {
            return Err(SqlError::unsupported(format!("{lock} in this query"))
                .with_hint("Rows can be locked only by a plain SELECT from one table."));
        }
        let foreign = for_clause.is_some() || settings.is_some() || query.format_clause.is_some();
        if foreign || !query.pipe_operators.is_empty() {
            return Err(syntax_error("the query ends in a clause that PostgreSQL does not have"));
        }
        let order = match order_by {
            None => outer_order,
            Some(_) if !outer_order.is_empty() => return Err(syntax_error("multiple ORDER BY clauses not allowed")),
            Some(ast::OrderBy { kind: ast::OrderByKind::Expressions(order), interpolate: None }) => order,
            Some(order) => return Err(SqlError::unsupported(order)),
        };
        check_clauses_after_parentheses(query)?;
        self.count_relations(1)?;
        let (outer_tables, before) = (self.common_tables.len(), self.calls);
        if let Some(with) = with {
            self.as_tables(true, |binder| binder.with(with, query))?;
        }
        let relation = match &**body {
            SetExpr::Select(select) => self.select(select, order)?,
            SetExpr::Query(inner) => self.deeper(QUERY_DEPTH, |binder| binder.clauses(inner, order))?,
            body => {
                let relation = self.body(body)?;
                // With these clauses PostgreSQL cannot merge a union into its reader, and so drops none of its columns.
                let stands_apart = with.is_some() || !order.is_empty() || limit_clause.is_some() || fetch.is_some();
                let is_held = stands_apart && self.is_table && self.calls.guards > before.guards;
                let relation = if is_held { hold_all(relation)? } else { relation };
                self.order(relation, order, matches!(body, SetExpr::SetOperation { .. }))?
            }
        };
        self.common_tables.truncate(outer_tables);
        if !self.scopes.is_empty() {
            super::limits::check_copies(&relation.plan)?;
        }
        let may_guard = self.calls.guards > before.guards;
        self.limit(relation, limit_clause.as_ref(), fetch.as_ref(), order.len(), may_guard)
    }

    pub fn body(&mut self, body: &SetExpr) -> SqlResult<Relation> {
        match body {
            SetExpr::Select(select) => self.select(select, &[]),
            SetExpr::Query(query) => self.query(query),
            SetExpr::Values(values) => {
                // PostgreSQL merges only a lone row into its reader.
                let (before, rows) = (self.calls, self.values(values)?);
                let is_held =
                    self.calls.volatile > before.volatile || self.calls.guards > before.guards && values.rows.len() > 1;
                if is_held && self.is_table { hold_all(rows) } else { Ok(rows) }
            }
            SetExpr::SetOperation { .. } => {
                let (relation, has_duplicates) = self.set_operations(body)?;
                let relation = if has_duplicates { self.distinct(relation)? } else { relation };
                if admits_no_condition(body) { relation.fenced() } else { Ok(relation) }
            }
            SetExpr::Table(_) => Err(SqlError::unsupported("TABLE").with_hint("Write SELECT * FROM instead.")),
            _ => Err(SqlError::unsupported("a write inside a query")),
        }
    }

    /// Also whether the duplicates have yet to be removed. A chain of UNIONs does that once, as long as equality stays the same.
    fn set_operations(&mut self, body: &SetExpr) -> SqlResult<(Relation, bool)> {
        let SetExpr::SetOperation { left, op, set_quantifier, right } = body else {
            return Ok((self.body(body)?, false));
        };
        let ((mut left, is_due), right) =
            self.deeper(1, |binder| Ok((binder.set_operations(left)?, binder.body(right)?)))?;
        let all = keeps_duplicates(*set_quantifier)?;
        if is_due && (all || *op != SetOperator::Union || !keeps_columns(&left, &right)) {
            self.count_relations(1)?;
            left = self.distinct(left)?;
        }
        Ok((self.set_operation(left, *op, all, right)?, !all))
    }

    fn with(&mut self, with: &ast::With, query: &ast::Query) -> SqlResult<()> {
        let (first, mentions) = (self.common_tables.len(), count_mentions(query));
        for (index, cte) in with.cte_tables.iter().enumerate() {
            refuse(
                with.recursive && uses_any(cte, &with.cte_tables[index + 1..]),
                "a WITH query that uses a later one",
            )?;
            let name = identifier(&cte.alias.name);
            if self.common_tables[first..].iter().any(|table| table.name == name) {
                let message = format!("WITH query name \"{name}\" specified more than once");
                return Err(SqlError::new(SqlState::DUPLICATE_ALIAS, message));
            }
            let (before, stars_before) = (self.calls, self.partial_stars);
            let recursive = if with.recursive { self.recursive(cte)? } else { None };
            let is_recursive = recursive.is_some();
            let relation = recursive.map_or_else(|| self.query(&cte.query), Ok)?.aliased(Some(&cte.alias))?;
            check_alias(Some(&cte.alias), self.partial_stars > stars_before)?;
            let relation = Relation { plan: share(self.unnest(relation.plan)?)?, ..relation };
            let is_materialized = match cte.materialized {
                _ if self.calls.volatile > before.volatile => true,
                Some(ast::CteAsMaterialized::Materialized) => true,
                Some(ast::CteAsMaterialized::NotMaterialized) => is_volatile(&relation.plan),
                None => mentions.get(&name).is_some_and(|&count| count > 1) || is_volatile(&relation.plan),
            };
            // PostgreSQL computes all the columns of a materialized query. A recursion does so here too.
            let held = if is_materialized && !is_recursive && may_guard(&relation.plan) {
                relation.attributes.len()
            } else {
                0
            };
            let relation = hold(relation, 0..held)?;
            // No condition moves into a recursion anyway.
            let relation = if is_materialized && !is_recursive { relation.fenced()? } else { relation };
            self.common_tables.push(CommonTable {
                name,
                relation,
                uses: 0,
                has_guard: self.calls.guards > before.guards,
            });
        }
        Ok(())
    }

    /// `None` if the query does not use itself after all.
    fn recursive(&mut self, cte: &ast::Cte) -> SqlResult<Option<Relation>> {
        let mut layers = vec![&*cte.query];
        while let SetExpr::Query(inner) = &*layers[layers.len() - 1].body {
            layers.push(inner);
        }
        let body = &*layers[layers.len() - 1].body;
        let SetExpr::SetOperation { left, op: SetOperator::Union, set_quantifier, right } = body else {
            return Ok(None);
        };
        if !uses_any(cte, std::slice::from_ref(cte)) {
            return Ok(None);
        }
        for ast::Query { with, order_by, limit_clause, fetch, locks, .. } in layers {
            let plain = with.is_none() && order_by.is_none() && limit_clause.is_none() && fetch.is_none();
            refuse(!plain || !locks.is_empty(), "WITH, ORDER BY, LIMIT or FOR UPDATE around a recursive UNION")?;
        }

        let name = identifier(&cte.alias.name);
        check_recursion(&name, left, right)?;
        let start = self.body(left)?.aliased(Some(&cte.alias))?;
        let work_name = self.attribute(&name, Type::Bool).id.name;
        let field = |column: &Attribute| Field::new(&column.id.name, data_type(column.ty), true);
        let distinct = !keeps_duplicates(*set_quantifier)?;
        // DataFusion tells the new rows from the old by the order in which it numbers them, which is theirs only in one column.
        let whole = (distinct && start.attributes.len() > 1).then(|| self.attribute("row", Type::Bytea));
        let carried = whole.as_ref().map_or(&start.attributes[..], std::slice::from_ref);
        let schema = Arc::new(Schema::new(carried.iter().map(field).collect::<Vec<_>>()));
        let columns = carried.iter().map(|column| (column.name.clone(), column.ty));
        let mut relation = self.scan(&work_name, Arc::new(CteWorkTable::new(&work_name, schema)), columns)?;
        if whole.is_some() {
            let plan = taken_apart(relation.plan, &relation.attributes[0], &start.attributes)?;
            relation = self.renumber(Relation { plan, attributes: start.attributes.clone() })?;
        }
        let relation = relation.collated(start.attributes.iter().map(|column| column.collation.weakened()));
        let relation = relation.declared(start.attributes.iter().map(|column| column.declared));
        self.common_tables.push(CommonTable { name: name.clone(), relation, uses: 0, has_guard: false });
        let step = self.body(right)?;
        match self.common_tables.pop().map_or(0, |table| table.uses) {
            0 => return Ok(None),
            1 => {}
            _ => {
                let message = format!("recursive reference to query \"{name}\" must not appear more than once");
                return Err(SqlError::new(SqlState::INVALID_RECURSION, message));
            }
        }

        let types = super::set::common_types(&start, &step, "UNION")?;
        for (index, (column, ty)) in start.attributes.iter().zip(&types).enumerate() {
            if column.ty != *ty {
                let message = format!(
                    "recursive query \"{name}\" column {} has type {} in non-recursive term but type {} overall",
                    index + 1,
                    type_name(column.ty),
                    type_name(*ty),
                );
                return Err(SqlError::new(SqlState::DATATYPE_MISMATCH, message));
            }
        }
        for (first, next) in start.attributes.iter().zip(&step.attributes) {
            let is_kept = common_collation(first, next)?.weakened() == first.collation.weakened();
            refuse(!is_kept, "a recursive query whose terms have different collations")?;
            if distinct && let Some(collation) = self.collation_for(Purpose::Equality, &first.typed())? {
                refuse_nondeterministic(collation, "a recursive UNION")?;
            }
        }
        let inexact = types.iter().find(|ty| distinct && !sorts_as_stored(**ty));
        inexact.map_or(Ok(()), |ty| Err(SqlError::unsupported(format!("a recursive UNION of {}", type_name(*ty)))))?;
        let step = self.convert(step, &start.attributes)?;
        let recursion = |start, step| build(start, |plan| plan.to_recursive_query(work_name, step, distinct));
        let plan = match &whole {
            Some(whole) => {
                let made_whole = |plan| made_whole(plan, whole, &start.attributes);
                taken_apart(recursion(made_whole(start.plan)?, made_whole(step)?)?, whole, &start.attributes)?
            }
            None => recursion(start.plan, step)?,
        };
        Ok(Some(Relation { plan, attributes: start.attributes }))
    }

    pub fn common_table(&mut self, name: &str) -> SqlResult<Option<Relation>> {
        let Some(table) = self.common_tables.iter_mut().rfind(|table| table.name == name) else { return Ok(None) };
        table.uses += 1;
        self.calls.guards += usize::from(table.has_guard);
        let relation = table.relation.clone();
        self.count_copy(&relation.plan)?;
        self.renumber(relation).map(Some)
    }

    /// ORDER BY on anything but a SELECT.
    fn order(&mut self, relation: Relation, order: &[ast::OrderByExpr], names_only: bool) -> SqlResult<Relation> {
        if order.is_empty() {
            return Ok(relation);
        }
        let outputs: Vec<(String, Typed)> =
            relation.attributes.iter().map(|column| (column.name.clone(), column.typed())).collect();
        let sorts = self.in_scope(relation.attributes.clone(), Clause::Rows("ORDER BY"), |binder| {
            let key = |item: &ast::OrderByExpr| {
                let value = match named_output(&item.expr, &outputs, "ORDER BY")? {
                    Some(index) => outputs[index].1.clone(),
                    None => binder.expr(&item.expr)?,
                };
                refuse(names_only && !matches!(value.expr, Expr::Column(_)), "an expression in a UNION's ORDER BY")?;
                binder.sort(value, item)
            };
            order.iter().map(key).collect::<SqlResult<Vec<_>>>()
        })?;
        Ok(Relation { plan: build(relation.plan, |plan| plan.sort(sorts))?, ..relation })
    }

    fn limit(
        &mut self,
        relation: Relation,
        clause: Option<&LimitClause>,
        fetch: Option<&ast::Fetch>,
        sort_keys: usize,
        may_guard: bool,
    ) -> SqlResult<Relation> {
        let (limit, offset) = match clause {
            None => (None, None),
            Some(LimitClause::LimitOffset { limit, offset, limit_by }) if limit_by.is_empty() => {
                (limit.as_ref(), offset.as_ref().map(|offset| &offset.value))
            }
            Some(_) => return Err(syntax_error("write LIMIT count OFFSET start")),
        };
        let skip = self.row_count(offset, "OFFSET", SqlState::INVALID_ROW_COUNT_IN_OFFSET)?;
        let mut count = |expr| self.row_count(expr, "LIMIT", SqlState::INVALID_ROW_COUNT_IN_LIMIT);
        let take = match fetch {
            None => count(limit)?,
            Some(_) if limit.is_some() => return Err(syntax_error("multiple LIMIT clauses not allowed")),
            Some(ast::Fetch { with_ties: false, percent: false, quantity: None }) => Some(1),
            Some(ast::Fetch { with_ties: false, percent: false, quantity }) => count(quantity.as_ref())?,
            Some(ast::Fetch { with_ties: true, percent: false, quantity }) if skip.is_none() && sort_keys > 0 => {
                let count = if quantity.is_some() { count(quantity.as_ref())? } else { Some(1) };
                return self.with_ties(relation, count.unwrap_or(ROWS_MAX), sort_keys);
            }
            Some(fetch) => return Err(SqlError::unsupported(fetch)),
        };
        if skip.unwrap_or(0) == 0 && take.is_none() {
            return if clause.is_some() || fetch.is_some() { relation.fenced() } else { Ok(relation) };
        }
        // Once its own subqueries are joins, a correlated query may be shared, and can then gain no column.
        let uses_outer_rows = is_correlated(&relation.plan) || !outer_columns_within(&relation.plan).is_empty();
        let rows = if uses_outer_rows { self.in_own_order(relation.plan)? } else { relation.plan };
        let plan = match skip {
            Some(skip @ 1..) if may_guard && !has_effects(&rows) => self.skip_computed(rows, skip, take)?,
            _ => cut(rows, skip.unwrap_or(0), take)?,
        };
        Ok(Relation { plan, ..relation })
    }

    /// Applies OFFSET and LIMIT, and has the outputs computed for the rows that are skipped too.
    fn skip_computed(&mut self, rows: LogicalPlan, skip: usize, take: Option<usize>) -> SqlResult<LogicalPlan> {
        let shown = rows.schema().columns().into_iter().map(Expr::Column);
        let reached = if let Some(take) = take { cut(rows, 0, Some(skip + take))? } else { rows };
        let (reached, order) = self.with_sort_keys(reached)?;
        let mut computed = computed_here(reached).explained()?;
        if !order.is_empty() {
            computed = build(computed, |plan| plan.sort(order))?;
        }
        build(computed, |plan| plan.limit(skip, take)?.project(shown))
    }

    /// The first rows, and those that its ORDER BY cannot tell from the last of them.
    fn with_ties(&mut self, relation: Relation, count: usize, keys: usize) -> SqlResult<Relation> {
        check_acts_for_all(&relation.plan, Some(count))?;
        let (plan, order) = self.with_sort_keys(relation.plan)?;
        let rank = self.attribute("rank", Type::Int8);
        let (ranked, shown) =
            (rank.defined_as(window::rank(order[..keys].to_vec())), relation.attributes.iter().map(Attribute::expr));
        let plan = build(plan, |plan| {
            plan.window([ranked])?.filter(rank.expr().lt_eq(lit(count as u64)))?.sort(order)?.project(shown)
        })?;
        Relation { plan, ..relation }.fenced()
    }

    fn row_count(
        &mut self,
        expr: Option<&ast::Expr>,
        clause: &'static str,
        state: SqlState,
    ) -> SqlResult<Option<usize>> {
        let Some(expr) = expr else { return Ok(None) };
        let (value, ty) = self.constant(expr, Type::Int8, clause)?;
        match freshet_value::cast::cast(
            value,
            ty,
            Type::Int8,
            freshet_value::cast::Coercion::Assignment,
            &self.context.locale,
        )? {
            Value::Int(count) if count < 0 => Err(SqlError::new(state, format!("{clause} must not be negative"))),
            Value::Int(count) => Ok(Some(ROWS_MAX.min(count as usize))),
            _ => Ok(None),
        }
    }
}

fn made_whole(plan: LogicalPlan, whole: &Attribute, columns: &[Attribute]) -> SqlResult<LogicalPlan> {
    let (values, types) = columns.iter().map(|column| (column.expr(), column.ty)).unzip();
    build(plan, |plan| plan.project([whole.defined_as(whole_row(values, types))]))
}

fn taken_apart(plan: LogicalPlan, whole: &Attribute, columns: &[Attribute]) -> SqlResult<LogicalPlan> {
    let value = |(index, column): (usize, &Attribute)| column.defined_as(column_of(whole.expr(), index, column.ty));
    build(plan, |plan| plan.project(columns.iter().enumerate().map(value)))
}

/// Counts how often each bare name stands in a `FROM`. One that an inner query hides counts too, which costs only a fence.
fn count_mentions(query: &ast::Query) -> BTreeMap<String, usize> {
    let mut counts = BTreeMap::new();
    let _ = walk::visit_relations(query, |name| {
        if let Ok(Reference { schema: None, table }) = Reference::of(name) {
            *counts.entry(table.to_string()).or_default() += 1;
        }
        ControlFlow::<()>::Continue(())
    });
    counts
}

/// Whether PostgreSQL moves no condition into any arm of a set operation, since there is an `EXCEPT` or a limit in it.
fn admits_no_condition(body: &SetExpr) -> bool {
    match body {
        SetExpr::SetOperation { left, op, right, .. } => {
            *op == SetOperator::Except || admits_no_condition(left) || admits_no_condition(right)
        }
        SetExpr::Query(arm) => arm.limit_clause.is_some() || arm.fetch.is_some() || admits_no_condition(&arm.body),
        _ => false,
    }
}

/// Under RECURSIVE a later query's name hides a table's.
fn uses_any(cte: &ast::Cte, others: &[ast::Cte]) -> bool {
    let check = |table: &ast::ObjectName| match Reference::of(table) {
        Ok(Reference { schema: None, table }) if others.iter().any(|other| identifier(&other.alias.name) == table) => {
            ControlFlow::Break(())
        }
        _ => ControlFlow::Continue(()),
    };
    walk::visit_relations(&cte.query, check).is_break()
}

/// PostgreSQL's `insertSelectOptions` takes `(… LIMIT 3) OFFSET 1` for one query. That has each clause only once, and skips
/// before it limits.
fn check_clauses_after_parentheses(query: &ast::Query) -> SqlResult<()> {
    let has_offset =
        |it: &ast::Query| matches!(it.limit_clause, Some(LimitClause::LimitOffset { offset: Some(_), .. }));
    let has_limit = |it: &ast::Query| {
        it.fetch.is_some() || matches!(it.limit_clause, Some(LimitClause::LimitOffset { limit: Some(_), .. }))
    };
    let mut body = &*query.body;
    while let SetExpr::Query(inner) = body {
        let clauses = [
            ("OFFSET", has_offset(query) && has_offset(inner)),
            ("LIMIT", has_limit(query) && has_limit(inner)),
            ("WITH", query.with.is_some() && inner.with.is_some()),
        ];
        if let Some((clause, _)) = clauses.iter().find(|(_, is_repeated)| *is_repeated) {
            return Err(syntax_error(format!("multiple {clause} clauses not allowed")));
        }
        refuse(has_offset(query) && has_limit(inner), "OFFSET after a LIMIT in parentheses")?;
        body = &inner.body;
    }
    Ok(())
}

fn keeps_duplicates(quantifier: SetQuantifier) -> SqlResult<bool> {
    match quantifier {
        SetQuantifier::All => Ok(true),
        SetQuantifier::None | SetQuantifier::Distinct => Ok(false),
        _ => Err(SqlError::unsupported(quantifier)),
    }
}
