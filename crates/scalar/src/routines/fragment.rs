//! One query or expression of a function's body, with the plans that it has had.

use std::borrow::Cow;
use std::sync::{Arc, OnceLock};

use freshet_context::BodyPlan;
use freshet_context::Context;
use freshet_context::hidden::{is_restricted, without_values};
use freshet_context::memory::{Tally, footprint};
use freshet_syntax::parse_query;
use freshet_syntax::setting::bears_on_answers;
use freshet_types::{Declared, ErrorCause, SqlError, SqlResult, SqlState, Type, Value};
use freshet_value::typing::is_collatable;
use parking_lot::RwLock;
use sqlparser::ast;

use super::certainty::{
    counts_of_rows, first_parts, first_parts_beneath, is_passed_on, may_drop_part, may_read_view, only_function,
};
use super::descriptor::{Descriptor, Member};
use super::folding::{is_simple, may_drop_operand};
use super::origin::Origin;
use super::sql_body::expression_of;

/// A fragment keeps plans for so many types of its variables, or users.
const PLANS_MAX: usize = 4;
/// Each of the reports that run within each other has a thread.
const NESTED_REPORTS_MAX: u32 = 32;
/// A plan by row may fail on a row that PostgreSQL would not have looked at, so a report gets the
/// last word. Below this depth it does not, or one error would double the work at every level.
pub const RETRY_DEPTH_MAX: u32 = 3;

/// A query whose parameters are a function's variables.
pub struct Fragment {
    statement: ast::Statement,
    origin: Origin,
    /// Whether the query's LIMIT is from [`Fragment::stop_after`].
    is_stopped: bool,
    /// Whether it is from [`Fragment::first_row`].
    is_first_row: bool,
    /// Whether it is a [simple](is_simple) expression of PL/pgSQL.
    is_simple: bool,
    plans: RwLock<Vec<Arc<dyn BodyPlan>>>,
    folded_parts: OnceLock<Vec<Fragment>>,
    counts_of_rows: OnceLock<Option<Vec<Fragment>>>,
    with_second_row: OnceLock<Box<Fragment>>,
}

/// The first rows of a fragment.
pub struct Rows {
    pub columns: Arc<[Member]>,
    pub rows: Vec<Vec<Value>>,
    _tally: Tally,
}

impl Fragment {
    /// With no plan yet.
    pub fn new(query: ast::Query, origin: Origin) -> Fragment {
        Fragment {
            statement: ast::Statement::Query(Box::new(query)),
            origin,
            is_stopped: false,
            is_first_row: false,
            is_simple: false,
            plans: RwLock::default(),
            folded_parts: OnceLock::new(),
            counts_of_rows: OnceLock::new(),
            with_second_row: OnceLock::new(),
        }
    }

    /// The query of an expression in PL/pgSQL.
    pub fn of_expression(query: ast::Query, origin: Origin) -> Fragment {
        let is_simple = is_simple(&query);
        let folded_parts = if is_simple { OnceLock::from(Vec::new()) } else { OnceLock::new() };
        Fragment { is_simple, folded_parts, ..Fragment::new(query, origin) }
    }

    /// Has the query stop after so many rows, as the source stops its run. A later row may fail.
    pub fn stop_after(&mut self, rows: usize) {
        let ast::Statement::Query(query) = &mut self.statement else { unreachable!("a fragment is made of a query") };
        let has_table = query.body.as_select().is_some_and(|select| !select.from.is_empty());
        if has_table && query.limit_clause.is_none() && query.fetch.is_none() {
            let limit = Some(ast::Expr::value(ast::Value::Number(rows.to_string(), false)));
            query.limit_clause = Some(ast::LimitClause::LimitOffset { limit, offset: None, limit_by: Vec::new() });
            self.is_stopped = true;
        }
    }

    /// The same query for only its first row, if it can be stopped there.
    pub fn first_row(&self) -> Option<Fragment> {
        let ast::Statement::Query(query) = &self.statement else { return None };
        let mut query = ast::Query::clone(query);
        query.limit_clause.take_if(|it| matches!(it, ast::LimitClause::LimitOffset { offset: None, .. }));
        let mut first = Fragment { is_first_row: true, ..Fragment::new(query, self.origin.clone()) };
        first.stop_after(1);
        first.is_stopped.then_some(first)
    }

    /// The same query, which stops after two rows if this one [stops](Fragment::stop_after) at all.
    pub fn with_second_row(&self) -> &Fragment {
        self.with_second_row.get_or_init(|| {
            let mut query = self.query().clone();
            query.limit_clause.take_if(|_| self.is_stopped);
            let mut longer = self.part(query);
            longer.stop_after(2);
            Box::new(longer)
        })
    }

    fn query(&self) -> &ast::Query {
        let ast::Statement::Query(query) = &self.statement else { unreachable!("a fragment is made of a query") };
        query
    }

    /// A fragment with the same parameters.
    fn part(&self, query: ast::Query) -> Fragment {
        Fragment::new(query, self.origin.clone())
    }

    /// A fragment for each part that [the source computes while it plans](super::folding).
    fn folded_parts(&self, context: &Context) -> &[Fragment] {
        let find = || first_parts(self.query(), &self.origin, false, context);
        self.folded_parts.get_or_init(|| find().into_iter().map(|it| self.part(it)).collect())
    }

    /// The same for its views and policies. Those may change, and differ by role, so they are not kept.
    fn parts_beneath(&self, context: &Context) -> Vec<Fragment> {
        let all = if self.is_simple { Vec::new() } else { first_parts_beneath(self.query(), &self.origin, 0, context) };
        all.into_iter().map(|(part, origin)| Fragment::new(part, origin)).collect()
    }

    /// The type of the first column of a fragment that has no parameters. It is not run.
    pub fn first_type(&self, context: &Context) -> SqlResult<Type> {
        Ok(self.plan(&[], context)?.columns(&self.statement, context)?[0].of.ty)
    }

    /// Gives at most `rows_max` rows, for parameters of these types and values.
    ///
    /// Beneath a handler it fails, in doubt, wherever the source might fail otherwise than it does.
    pub fn run(&self, types: &[Descriptor], values: &[Value], rows_max: usize, context: &Context) -> SqlResult<Rows> {
        match self.rows(types, values, rows_max, context) {
            outcome if !context.frame.guard.is_on() => outcome,
            Ok(rows) => self.check_planning(types, values, context).map(|()| rows),
            Err(error) if !error.is_the_sources() || self.fails_alike(&error, types, values, context)? => Err(error),
            Err(error) => Err(error.in_doubt()),
        }
    }

    /// Fails if the source may have had an error while it planned the query.
    fn check_planning(&self, types: &[Descriptor], values: &[Value], context: &Context) -> SqlResult<()> {
        for part in self.folded_parts(context).iter().chain(&self.parts_beneath(context)) {
            match part.rows(types, values, 1, context) {
                Err(error) if error.is_the_sources() => return Err(error.in_doubt()),
                // It is no expression by itself, as when a name in it is a column's.
                Err(error) if ["0A", "42"].contains(&&error.state.code()[..2]) => {}
                outcome => drop(outcome?),
            }
        }
        Ok(())
    }

    /// Whether the source [is sure to come to](super::certainty) the operation that has failed with `error`.
    fn fails_alike(
        &self,
        error: &SqlError,
        types: &[Descriptor],
        values: &[Value],
        context: &Context,
    ) -> SqlResult<bool> {
        let (query, counts) = (self.query(), self.counts_of_rows());
        let is_expression = counts.is_some_and(<[_]>::is_empty);
        if !is_expression || error.state == SqlState::INSUFFICIENT_PRIVILEGE {
            let context = &*self.context(types, context);
            // The source has an error of binding too, but it checks grants only after it has planned.
            if self.plan(types, context)?.columns(&self.statement, context).is_err_and(|it| it.state == error.state) {
                let is_of_call = error.message.starts_with("permission denied for function");
                return Ok(error.state != SqlState::INSUFFICIENT_PRIVILEGE || !may_drop_part(query, is_of_call));
            }
        }
        // Deeper calls run nothing again, or one error would double the work at every level.
        if is_expression || context.frame.depth > RETRY_DEPTH_MAX {
            return Ok(is_expression && !may_drop_operand(query, self.is_simple));
        }
        let outcome_of = |part: &Fragment| match part.rows(types, values, 1, context) {
            Err(other) if is_passed_on(&other, context) && other.state != SqlState::FEATURE_NOT_SUPPORTED => Err(other),
            outcome => Ok(outcome.map(drop)),
        };
        if let Some(counts) = counts.filter(|_| !may_read_view(query, context))
            && counts.iter().map(outcome_of).collect::<SqlResult<SqlResult<()>>>()?.is_ok()
        {
            return Ok(true);
        }
        let own = first_parts(query, &self.origin, true, context).into_iter().chain(only_function(query));
        for part in self.parts_beneath(context).into_iter().chain(own.map(|it| self.part(it))) {
            if let Err(first) = outcome_of(&part)?
                && first.is_the_sources()
            {
                return Ok(first.state == error.state);
            }
        }
        Ok(false)
    }

    fn counts_of_rows(&self) -> Option<&[Fragment]> {
        let find = || Some(counts_of_rows(self.query())?.into_iter().map(|it| self.part(it)).collect());
        self.counts_of_rows.get_or_init(find).as_deref()
    }

    fn rows(&self, types: &[Descriptor], values: &[Value], rows_max: usize, context: &Context) -> SqlResult<Rows> {
        if context.session.user.is_logging_in {
            check_may_go_on(context)?;
        }
        let context = &*self.context(types, context);
        let (plan, mut tally) = (self.plan(types, context)?, Tally::default());
        if let Some(calls) = context.frame.calls.as_ref().filter(|_| !plan.is_expression()) {
            calls.polling.note_read()?;
        }
        let bytes = |rows: &[Vec<Value>]| size_of_val(rows) + rows.iter().flatten().map(footprint).sum::<usize>();
        let has_failed_by_row = match plan.run(values, context) {
            Ok(Some(mut rows)) => {
                rows.truncate(rows_max);
                charge(&mut tally, bytes(&rows), context)?;
                return Ok(Rows { columns: plan.columns(&self.statement, context)?, rows, _tally: tally });
            }
            Err(error) if plan.is_expression() || !may_succeed_as_report(&error, context) => {
                return Err(if plan.may_hide_rows() && is_restricted(context) { without_values(error) } else { error });
            }
            Ok(None) => false,
            Err(error) => error.state != SqlState::PROGRAM_LIMIT_EXCEEDED,
        };
        context.frame.check_may_be_long()?;
        let calls = context.frame.calls.as_ref().ok_or_else(|| SqlError::unsupported("a query in a function here"))?;
        let mut inner = context.clone();
        inner.frame.reports += 1;
        if inner.frame.reports > NESTED_REPORTS_MAX {
            return Err(SqlError::unsupported(format_args!(
                "nesting more than {NESTED_REPORTS_MAX} reports in functions"
            ))
            .with_hint("Write the recursion as a WITH RECURSIVE query."));
        }
        let (parameters, mut rows) =
            (Vec::from_iter(types.iter().map(|it| it.ty).zip(values.iter().cloned())), Vec::new());
        let mut take = |mut batch: Vec<Vec<Value>>| {
            batch.truncate(rows_max - rows.len());
            charge(&mut tally, bytes(&batch), context)?;
            rows.extend(batch);
            Ok(rows.len() < rows_max)
        };
        match context.runtime.query_engine.run_nested(
            &self.statement,
            &parameters,
            calls.view.clone(),
            &inner,
            &mut take,
        ) {
            Ok(columns) => Ok(Rows { columns: columns.into(), rows, _tally: tally }),
            // A report computes many rows at a time.
            Err(error) if !has_failed_by_row && self.may_be_of_later_row(&error, rows_max, &parameters, &inner) => {
                Err(error.in_doubt())
            }
            Err(error) => Err(error),
        }
    }

    /// Whether a report may have had this error for a row beyond the first `rows_max`.
    fn may_be_of_later_row(
        &self,
        error: &SqlError,
        rows_max: usize,
        parameters: &[(Type, Value)],
        context: &Context,
    ) -> bool {
        let (ast::Statement::Query(query), Some(calls)) = (&self.statement, &context.frame.calls) else { return true };
        let is_of_data = error.cause == ErrorCause::Raised || error.state.code().starts_with(['2', 'P']);
        if rows_max == usize::MAX || !is_of_data || query.body.as_select().is_some_and(|it| it.from.is_empty()) {
            return false;
        }
        if error.cause == ErrorCause::InDoubt || context.frame.depth > RETRY_DEPTH_MAX {
            return true;
        }
        // The rows are counted without their columns.
        let count = format!("WITH \"its rows\" AS (SELECT 1) SELECT 1 FROM \"its rows\" OFFSET {rows_max} LIMIT 1");
        let (mut count, mut has_more) = (parse_query(&count).expect("it is a plain query"), false);
        let all_rows = &mut count.with.as_mut().expect("it has a WITH").cte_tables[0].query;
        all_rows.clone_from(query);
        all_rows.limit_clause.take_if(|_| self.is_stopped);
        let mut take = |_| {
            has_more = true;
            Ok(false)
        };
        let count = ast::Statement::Query(count.into());
        match context.runtime.query_engine.run_nested(&count, parameters, calls.view.clone(), context, &mut take) {
            Ok(_) => has_more,
            // The source too runs a function in FROM to its end.
            Err(_) => error.cause != ErrorCause::Raised || !reads_only_functions(query),
        }
    }

    /// The context in which the fragment is bound and run, with parameters of these types.
    fn context<'a>(&self, types: &[Descriptor], outer: &'a Context) -> Cow<'a, Context> {
        let has_own_facts = |it: &Descriptor| {
            let has_collation = is_collatable(it.ty) && it.facts.collation.is_some();
            it.facts.declared != Declared::Base || has_collation && it.collation() != outer.frame.collation
        };
        let mut context = Cow::Borrowed(outer);
        if self.origin.within().is_some() {
            context.to_mut().frame.origin = self.origin.clone();
        }
        if self.is_first_row {
            context.to_mut().frame.tries_first_row = true;
        }
        if types.iter().any(has_own_facts) {
            context.to_mut().frame.parameter_facts = Some(types.iter().map(|it| it.facts.clone()).collect());
        }
        context
    }

    fn plan(&self, types: &[Descriptor], context: &Context) -> SqlResult<Arc<dyn BodyPlan>> {
        if let Some(plan) = self.plans.read().iter().find(|plan| plan.is_current(types, context)) {
            return Ok(plan.clone());
        }
        let plan = context.runtime.planner.plan(self.query(), expression_of(self.query()), types, context)?;
        let mut plans = self.plans.write();
        plans.retain(|kept| kept.may_be_current());
        plans.truncate(PLANS_MAX - 1);
        plans.insert(0, plan.clone());
        Ok(plan)
    }
}

/// Counts `bytes` more against the node's memory for statements.
pub fn charge(tally: &mut Tally, bytes: usize, context: &Context) -> SqlResult<()> {
    if tally.try_add(bytes, &context.runtime.memory) {
        return Ok(());
    }
    Err(SqlError::new(SqlState::OUT_OF_MEMORY, "out of memory for the rows and variables of a function")
        .with_hint("Give it fewer rows, or start the node with a larger --query-memory."))
}

/// Fails if a login trigger has changed a setting that its next step would go by on the source.
fn check_may_go_on(context: &Context) -> SqlResult<()> {
    let changes = context.session.setting_changes.lock();
    let Some(change) = changes.iter().find(|it| bears_on_answers(&it.name) || it.name == "row_security") else {
        return Ok(());
    };
    Err(SqlError::unsupported(format_args!("a login trigger that goes on after it has set {}", change.name))
        .with_hint("Make that its last step, or a trigger of its own."))
}

fn reads_only_functions(query: &ast::Query) -> bool {
    let is_call = |from: &ast::TableWithJoins| {
        from.joins.is_empty() && matches!(from.relation, ast::TableFactor::Table { args: Some(_), .. })
    };
    query.body.as_select().is_some_and(|select| select.from.iter().all(is_call))
}

fn may_succeed_as_report(error: &SqlError, context: &Context) -> bool {
    error.state == SqlState::PROGRAM_LIMIT_EXCEEDED
        || context.frame.depth <= RETRY_DEPTH_MAX
            && !["54", "57"].iter().any(|class| error.state.code().starts_with(class))
}

/// PostgreSQL's error for a recursion that does not end.
pub fn too_deep() -> SqlError {
    SqlError::new(SqlState::STATEMENT_TOO_COMPLEX, "stack depth limit exceeded")
        .with_hint("Functions call each other too deeply.")
}

impl Rows {
    /// The type of each column.
    pub fn types(&self) -> impl Iterator<Item = &Descriptor> {
        self.columns.iter().map(|column| &column.of)
    }
}
