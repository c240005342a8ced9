//! A statement whose names and types are resolved, and the choice of who runs it.

use std::sync::Arc;

use freshet_net::status::ReportReason;
use freshet_types::database::View;
use freshet_types::{SqlError, SqlResult, SqlState, Table, TableState, Type};
use freshet_value::locale::LocaleStamp;
use sqlparser::ast::Statement;

use super::execution::Execution;
use super::insert::Insert;
use super::modify::Modify;
use super::read::Read;
use super::reads::{Meaning, TableRead};
use super::select::Select;
use super::simple_query::SimpleQuery;
use super::{Tag, ddl, result_type_changed, subquery};
use crate::access::RoleStamp;
use crate::activity::Detour;
use crate::placement::{Length, take_long_poll};
use crate::scalar::{Binder, SetSource};
use crate::statement::{Context, OutputColumn, RowSink, Signature};
use crate::table_wait::TableWait;

pub struct Bound {
    /// The table that it writes or locks.
    pub table: Option<Arc<Table>>,
    /// Its literals were read, and its comparisons chosen, in this one.
    locale: LocaleStamp,
    role: Option<RoleStamp>,
    pub parameters: Vec<Option<Type>>,
    /// An analytical query's are known only once it is described, or started.
    pub columns: Option<Vec<OutputColumn>>,
    sets: Vec<SetSource>,
    /// Their types rest on tables that the plan does not watch.
    has_subqueries: bool,
    action: Action,
}

enum Action {
    /// A query of tables that is run by row. It may still turn into an analytical one.
    Read(Box<Read>),
    Select(Box<Select>),
    Insert(Box<Insert>),
    Modify(Box<Modify>),
    /// With the reason why it is not run by row.
    Analytical(Detour),
    Ddl,
}

type Planned = (Action, Option<Vec<OutputColumn>>);

impl Bound {
    /// Tries our own evaluator first. A query that is beyond it, whether the statement or an INSERT's
    /// source, is then left to the query engine.
    pub async fn new(
        statement: &Statement,
        table: Option<Arc<Table>>,
        declared: &[Option<Type>],
        execution: &mut Execution<'_>,
    ) -> SqlResult<Bound> {
        let obstacle =
            match execution.taken_view().map(|view| Bound::of_read(statement, declared, execution.context, view)) {
                Some(Ok(bound)) => return Ok(bound),
                // The count may end before the reports' binder looks, which would then take a short query.
                Some(Err(error)) if TableState::is_counting(&error) => return Err(error),
                other => other.and_then(Result::err),
            };
        let is_read = matches!(statement, Statement::Query(query) if query.locks.is_empty());
        let (mut parameters, mut subqueries, mut by_engine) = (declared.to_vec(), Vec::new(), false);
        let (locale, labels) = (&execution.context.locale, execution.context.labels.as_deref());
        loop {
            let mut binder = Binder::new(&parameters, &subqueries, locale);
            binder.labels = labels;
            let planned = plan(statement, table.as_ref(), by_engine, &mut binder);
            let (inferred, sets, undescribed) = binder.finish();
            match (planned, undescribed) {
                (Ok((mut action, columns)), _) => {
                    if let (Action::Analytical(detour), Some(obstacle)) = (&mut action, obstacle) {
                        *detour = detour_for(&obstacle);
                    }
                    let has_subqueries = !subqueries.is_empty();
                    return Ok(Bound {
                        table,
                        locale: LocaleStamp::of(locale),
                        role: RoleStamp::of(execution.context, execution.taken_view()),
                        parameters: inferred,
                        columns,
                        sets,
                        has_subqueries,
                        action,
                    });
                }
                (Err(_), Some((query, around))) if !is_read => {
                    parameters = inferred;
                    let described = subquery::describe(query, around, table.as_deref(), &mut parameters, execution);
                    match Box::pin(described).await {
                        Ok(subquery) => subqueries.push(subquery),
                        // It may refer to the rows of an INSERT's source.
                        Err(_) if !by_engine => {
                            (parameters, subqueries, by_engine) = (declared.to_vec(), Vec::new(), true)
                        }
                        Err(error) => return Err(error),
                    }
                }
                (Err(error), _) if !by_engine && is_beyond_us(&error) => {
                    (parameters, subqueries, by_engine) = (declared.to_vec(), Vec::new(), true);
                }
                (Err(error), _) => return Err(error),
            }
        }
    }

    /// `None` unless the statement is a query of tables that can be run by row.
    pub fn read(
        statement: &Statement,
        declared: &[Option<Type>],
        context: &Context,
        view: Option<&dyn View>,
    ) -> Option<Bound> {
        Bound::of_read(statement, declared, context, view?).ok()
    }

    fn of_read(
        statement: &Statement,
        declared: &[Option<Type>],
        context: &Context,
        view: &dyn View,
    ) -> SqlResult<Bound> {
        let context = &context.for_planning();
        let read = Read::plan(statement, declared, context, view)?;
        Ok(Bound {
            table: None,
            locale: LocaleStamp::of(&context.locale),
            role: RoleStamp::of(context, Some(view)),
            parameters: read.parameters.clone(),
            columns: Some(read.columns.clone()),
            sets: Vec::new(),
            has_subqueries: false,
            action: Action::Read(Box::new(read)),
        })
    }

    /// `None` if the statement is in error, or its plan could not be [shared](Bound::is_shareable).
    pub fn shareable(
        statement: &Statement,
        table: Option<Arc<Table>>,
        declared: &[Option<Type>],
        context: &Context,
        view: Option<&dyn View>,
    ) -> Option<Bound> {
        if let Some(bound) = Bound::read(statement, declared, context, view) {
            return Some(bound);
        }
        let locale = &context.locale;
        let mut binder = Binder::new(declared, &[], locale);
        binder.labels = context.labels.as_deref();
        let (action, columns) = plan(statement, table.as_ref(), false, &mut binder).ok()?;
        let (parameters, sets, _) = binder.finish();
        let role = RoleStamp::of(context, view);
        Some(Bound {
            table,
            locale: LocaleStamp::of(locale),
            role,
            parameters,
            columns,
            sets,
            has_subqueries: false,
            action,
        })
        .filter(Bound::is_shareable)
    }

    /// Whether it rests on nothing but its statement, and what [`Bound::is_current`] checks.
    pub fn is_shareable(&self) -> bool {
        !self.has_subqueries && !matches!(self.action, Action::Analytical(_) | Action::Ddl)
    }

    /// Whether the query engine is to run it.
    pub fn is_analytical(&self) -> bool {
        matches!(self.action, Action::Analytical(_))
    }

    /// Whether it can be run without its statement's syntax tree.
    pub fn is_self_contained(&self) -> bool {
        self.is_shareable() && !matches!(self.action, Action::Read(_))
    }

    /// The definitions that it holds.
    pub fn tables(&self) -> impl Iterator<Item = &Arc<Table>> {
        self.table.iter().chain(self.reads().iter().filter_map(TableRead::table))
    }

    /// Whether a table that it reads may be found unavailable only once it runs: a partition, an heir,
    /// or one that a function reads.
    pub fn reads_descendants(&self) -> bool {
        self.reads().iter().any(|read| matches!(read.meaning, Meaning::Parent(_) | Meaning::Routine(_)))
    }

    /// Tells `sink` the columns of a statement that was not prepared. A query of tables does that
    /// itself, once it knows that it need not wait for one and start again.
    pub fn announce(&self, sink: &mut dyn RowSink) {
        if let Some(columns) = self.columns.as_ref().filter(|_| self.reads().is_empty()) {
            sink.describe(columns);
        }
    }

    /// The tables and views that a query names, if it is run by row.
    pub fn reads(&self) -> &[TableRead] {
        if let Action::Read(read) = &self.action { &read.tables } else { &[] }
    }

    pub fn may_read_tables(&self) -> bool {
        !matches!(&self.action, Action::Select(select) if !select.has_table()) || self.has_subqueries
    }

    pub async fn describe(&mut self, statement: &Statement, execution: &mut Execution<'_>) -> SqlResult<Signature> {
        if let Action::Analytical(_) = self.action {
            let (view, context) = (execution.view().await?, execution.context);
            take_long_poll(Length::Long).await;
            let signature = context.runtime.query_engine.describe(statement, &self.parameters, view, context)?;
            self.columns.clone_from(&signature.columns);
            return Ok(signature);
        }
        self.signature()
    }

    /// Not for an analytical query.
    pub fn signature(&self) -> SqlResult<Signature> {
        let parameters = self.parameters.iter().zip(1..).map(|(ty, number)| {
            ty.ok_or_else(|| {
                let message = format!("could not determine data type of parameter ${number}");
                SqlError::new(SqlState::INDETERMINATE_DATATYPE, message)
            })
        });
        Ok(Signature { parameters: parameters.collect::<SqlResult<_>>()?, columns: self.columns.clone() })
    }

    /// Whether this execution may use the plan. `table` is the one that it has locked, if any.
    pub fn is_current(&self, table: &Option<Arc<Table>>, execution: &Execution<'_>) -> bool {
        let holds = |read: &TableRead| execution.taken_view().is_some_and(|view| read.holds(execution.context, view));
        let same = |(ours, theirs): (&Arc<Table>, &Arc<Table>)| Arc::ptr_eq(ours, theirs);
        !self.has_subqueries
            && self.locale.fits(&execution.context.locale)
            && self.role == RoleStamp::of(execution.context, execution.taken_view())
            && self.reads().iter().all(holds)
            && (self.table.as_ref().zip(table.as_ref()).is_some_and(same) || self.table == *table)
    }

    pub async fn execute(
        &self,
        statement: &Statement,
        execution: &mut Execution<'_>,
        sink: &mut dyn RowSink,
    ) -> SqlResult<Tag> {
        match &self.action {
            Action::Read(read) if let Some(tag) = read.execute(execution, sink).await? => Ok(tag),
            Action::Read(_) | Action::Analytical(_) => {
                *execution.context.session.activity.detour.lock() = self.detour(execution.context);
                let outcome = Box::pin(self.analytical(statement, execution, sink)).await;
                execution.finish(outcome, sink).await
            }
            Action::Ddl => Box::pin(ddl::execute(statement, execution, sink)).await,
            _ => self.execute_alone(execution, sink).await,
        }
    }

    /// Only for a plan that is [self-contained](Bound::is_self_contained).
    pub async fn execute_alone(&self, execution: &mut Execution<'_>, sink: &mut dyn RowSink) -> SqlResult<Tag> {
        let sets = subquery::sets(&self.sets, execution).await?;
        let scope = execution.scope(&sets);
        let outcome = match &self.action {
            Action::Select(select) => select.execute(scope, execution, sink).await,
            Action::Insert(insert) => insert.execute(scope, execution, sink).await,
            Action::Modify(modify) => modify.execute(scope, execution, sink).await,
            Action::Read(_) | Action::Analytical(_) | Action::Ddl => unreachable!("these run from their trees"),
        };
        execution.finish(outcome, sink).await
    }

    /// Why the query is being run as a report.
    fn detour(&self, context: &Context) -> Option<Detour> {
        let reason = match &self.action {
            Action::Analytical(detour) => return Some(detour.clone()),
            _ if !context.session.allows_nested_loops => ReportReason::Setting,
            // Whether a run is given up would tell how many hidden rows it has met.
            _ if self.reads().iter().any(|read| read.may_hide_rows(context)) => return None,
            _ => ReportReason::Length,
        };
        Some(Detour { reason, obstacle: None })
    }

    async fn analytical(
        &self,
        statement: &Statement,
        execution: &mut Execution<'_>,
        sink: &mut dyn RowSink,
    ) -> SqlResult<Tag> {
        let mut answer = execution.start_query(statement).await?;
        if self.columns.as_ref().is_some_and(|promised| promised != answer.columns()) {
            return Err(result_type_changed());
        }
        answer.keep_place(true);
        // A function may come to a table that it must wait for. The statement can start again only while it has sent nothing.
        let (mut next, mut count) = (answer.next().await?, 0);
        sink.describe(answer.columns());
        while let Some(rows) = next {
            count += rows.len() as u64;
            execution.send(&rows, Some(&mut answer), sink).await?;
            drop(rows);
            next = answer.next().await.map_err(TableWait::too_late)?;
        }
        Ok(if let Statement::Explain { .. } = statement {
            Tag::plain("EXPLAIN")
        } else {
            Tag::counted("SELECT", count)
        })
    }
}

/// The detour of a query that could not be planned to run by row, because of `obstacle`.
fn detour_for(obstacle: &SqlError) -> Detour {
    match obstacle.message.starts_with("a search here") {
        true => Detour { reason: ReportReason::Search, obstacle: None },
        false => Detour { reason: ReportReason::Form, obstacle: Some(obstacle.message.as_str().into()) },
    }
}

/// An aggregate is an error in a write, but not in an analytical query.
fn is_beyond_us(error: &SqlError) -> bool {
    error.state == SqlState::FEATURE_NOT_SUPPORTED || error.state == SqlState::GROUPING_ERROR
}

fn plan<'a>(
    statement: &'a Statement,
    table: Option<&'a Arc<Table>>,
    by_engine: bool,
    binder: &mut Binder<'a>,
) -> SqlResult<Planned> {
    let modify = |(modify, columns)| (Action::Modify(Box::new(modify)), columns);
    match (statement, table) {
        (Statement::Insert(insert), Some(table)) => Insert::bind(insert, table, by_engine, binder)
            .map(|(insert, columns)| (Action::Insert(Box::new(insert)), columns)),
        (Statement::Update(update), Some(table)) => Modify::update(update, table, binder).map(modify),
        (Statement::Delete(delete), Some(table)) => Modify::delete(delete, table, binder).map(modify),
        (Statement::Query(query), _) if !by_engine || !query.locks.is_empty() => {
            let (select, columns) =
                Select::bind(&SimpleQuery::of(query)?, table, binder).map_err(|error| match error.state {
                    SqlState::GROUPING_ERROR => SqlError::unsupported("FOR UPDATE with an aggregate"),
                    _ => error,
                })?;
            Ok((Action::Select(Box::new(select)), Some(columns)))
        }
        (Statement::Query(_) | Statement::Explain { .. }, _) => {
            Ok((Action::Analytical(Detour { reason: ReportReason::Form, obstacle: None }), None))
        }
        _ => Ok((Action::Ddl, None)),
    }
}
