//! Statements on data and schema: planned once, and run many times.
//!
//! Writes, DDL and queries that reach each table by its key run here, a row at a time, on the session's thread.
//! Every other query, and every subquery of a write, goes to the [`QueryEngine`](crate::statement::QueryEngine).
//!
//! ```text
//! a query ─bind→ tree ─short→ nested loops, or one table that select streams
//! WHERE ─access→ keys or ranges ─cursor→ batches of rows, locked if need be ─→ select, modify
//! VALUES, a query, COPY ──────────────────────────────────────────────────────→ insert
//! ```
//!
//! A plan holds the definitions of the tables that it names. Each execution finds those anyway, when it locks
//! a table or takes its view, and plans again if any differs. So sessions can [share](shared) plans.
//!
//! Rows move in bounded batches, so memory does not grow with the number that a statement touches.

mod access;
mod ahead;
mod answer;
mod assignment;
mod backwards;
mod bind;
mod bound;
pub mod clauses;
mod conflict;
mod cursor;
mod ddl;
mod execution;
mod exists;
mod explain;
mod filter;
mod insert;
mod inserter;
mod load;
mod login_trigger;
mod lookups;
mod modify;
mod narrowest;
mod nested;
mod order;
mod output;
mod outset;
mod read;
mod reads;
mod rewrite;
mod rows;
mod search;
mod select;
mod shared;
mod short;
mod simple_query;
mod source;
mod stepping;
mod subquery;
mod target;
mod templated;
mod tree;

use std::fmt;
use std::sync::Arc;

pub use ddl::relations::{each_named_in as each_relation_named_in, named_in as relations_named_in};
pub use freshet_context::helpers::Helpers;
pub(crate) use freshet_scalar::walk;
use freshet_types::database::{Transaction, View};
use freshet_types::{SqlError, SqlResult, SqlState, Table, Value};
pub use load::Loader;
use parking_lot::Mutex;
use sqlparser::ast::Statement;

pub use self::answer::UNCLAIMED_BYTES_MAX;
use self::bound::Bound;
use self::execution::Execution;
pub use self::exists::simplified_exists;
pub use self::explain::Explain;
pub use self::login_trigger::run_login_trigger;
pub use self::narrowest::{Narrowest, narrowest_probe};
pub use self::outset::Outset;
pub use self::shared::{Plans, SessionKey};
use self::target::Subject;
pub use self::target::{blame_copy_to, check_copy_of_table};
pub use self::templated::{PreparedTemplate, Templated};
use crate::error::no_parameter;
use crate::memory::Claim;
use crate::scalar::LiteralLabels;
use crate::statement::{Context, RowSink, Signature};
use crate::syntax::{self, Wording};
use crate::table_wait::TableWait;

/// A prepared statement.
pub struct Plan {
    statement: Arc<Statement>,
    subject: Subject<'static>,
    signature: Signature,
    first: Bound,
    /// `None` if it has no literal labels.
    labels: Option<Arc<LiteralLabels>>,
    /// With the same signature, for a table that has changed since.
    latest: Mutex<Option<Arc<Bound>>>,
}

impl Plan {
    fn new(
        statement: Arc<Statement>,
        signature: Signature,
        first: Bound,
        labels: Arc<LiteralLabels>,
    ) -> SqlResult<Plan> {
        let subject = Subject::of(&statement)?.into_owned();
        let labels = Some(labels).filter(|labels| !labels.is_empty());
        Ok(Plan { statement, subject, signature, first, labels, latest: Mutex::default() })
    }

    /// Takes no locks. `statement` is what `wording` says. Also returns the view that the plan fits, if one was taken.
    pub async fn prepare(
        wording: &Wording,
        statement: Arc<Statement>,
        txn: &mut dyn Transaction,
        context: &Context,
    ) -> SqlResult<(Arc<Plan>, Option<Arc<dyn View>>)> {
        let mut wait = TableWait::default();
        loop {
            match Plan::prepare_once(wording, statement.clone(), txn, context).await {
                Err(error) => wait.after(error, txn, context).await?,
                prepared => return prepared,
            }
        }
    }

    async fn prepare_once(
        wording: &Wording,
        statement: Arc<Statement>,
        txn: &mut dyn Transaction,
        context: &Context,
    ) -> SqlResult<(Arc<Plan>, Option<Arc<dyn View>>)> {
        let mut execution = Execution::new(txn, context);
        let renewed = execution.context_of_view().await?;
        let context = renewed.as_deref().unwrap_or(context);
        let mut execution = execution.with_context(context);
        let table = Subject::of(&statement)?.look_up(&mut execution).await?;
        if let Some(plan) = Plans::of(context)
            .get(wording, SessionKey::of(context))
            .filter(|plan| plan.first.is_current(&table, &execution))
        {
            return Ok((plan, execution.into_view()));
        }
        let labels = Arc::new(context.labels.as_deref().map(LiteralLabels::copied).unwrap_or_default());
        let labelled = context.with_labels(&labels);
        let mut execution = execution.with_context(&labelled);
        let mut bound = Box::pin(Bound::new(&statement, table, &wording.declared, &mut execution)).await?;
        let signature = Box::pin(bound.describe(&statement, &mut execution)).await?;
        let has_former_name = labels.has_recalled();
        let plan = Plan::new(statement, signature, bound, labels)?;
        if has_former_name {
            return Ok((Arc::new(plan), execution.into_view()));
        }
        Ok((
            Plans::of(context).keep(wording, plan, SessionKey::of(context), &context.runtime.memory),
            execution.into_view(),
        ))
    }

    pub fn statement(&self) -> Arc<Statement> {
        self.statement.clone()
    }

    /// What its literal labels mean. A plan that is prepared in a context that has these keeps their meanings.
    pub fn labels(&self) -> Option<Arc<LiteralLabels>> {
        self.labels.clone()
    }

    /// Fails if a literal label means something else in a later plan of the same statement.
    pub fn check_labels(&self, later: &Plan) -> SqlResult<()> {
        self.labels.as_ref().zip(later.labels.as_ref()).map_or(Ok(()), |(ours, later)| ours.check_all(later))
    }

    /// Whether it is sure to meet no value that a time zone or an output style bears on: it reads only plain columns of
    /// tables, and has no call, cast, string or clock from which another could come.
    pub fn has_only_plain_values(&self) -> bool {
        use freshet_types::Type::{self, Bool, Int2, Int4, Int8, Text, Uuid};
        let is_plain = |ty: &Type| matches!(ty, Bool | Int2 | Int4 | Int8 | Text | Uuid);
        let reads_plain = |read: &reads::TableRead| {
            let are_plain = |table: &Arc<Table>| {
                table.columns.iter().zip(&read.is_used).all(|(it, is_used)| !is_used || is_plain(&it.ty))
            };
            read.policy.is_none() && read.table().is_some_and(are_plain)
        };
        let (text, latest) = (self.statement.to_string().to_ascii_lowercase(), self.latest.lock());
        let reads = latest.as_deref().unwrap_or(&self.first).reads();
        !reads.is_empty()
            && reads.iter().all(reads_plain)
            && self.signature.parameters.iter().all(is_plain)
            && !["(", "'", "$$", "::", "current_", "localtime"].iter().any(|mark| text.contains(mark))
    }

    /// Whether it neither writes nor locks.
    pub fn only_reads(&self) -> bool {
        syntax::only_reads(&self.statement)
    }

    /// Whether it is a query whose answer depends on when its view is taken.
    pub fn is_query_of_tables(&self) -> bool {
        matches!(*self.statement, Statement::Query(_)) && self.first.may_read_tables()
    }

    pub fn signature(&self) -> &Signature {
        &self.signature
    }

    /// Leaves the transaction with a snapshot in which the query's tables can be read. Any other error is left to the query.
    pub async fn await_tables(&self, txn: &mut dyn Transaction, context: &Context) -> SqlResult<()> {
        let (mut wait, context) = (TableWait::default(), &Context { needs_all_partitions: true, ..context.clone() });
        loop {
            let mut execution = Execution::new(txn, context);
            let bound = async {
                let table = self.subject.look_up(&mut execution).await?;
                let declared: Vec<_> = self.signature.parameters.iter().copied().map(Some).collect();
                let mut reads_descendants = self.first.reads_descendants();
                if !(self.first.is_shareable() && self.first.is_current(&table, &execution)) {
                    let mut bound = Bound::new(&self.statement, table, &declared, &mut execution).await?;
                    bound.describe(&self.statement, &mut execution).await?;
                    reads_descendants = bound.reads_descendants();
                }
                if reads_descendants {
                    // Which partitions it will read is not known yet. The reports' binder asks for all.
                    context.runtime.query_engine.describe(
                        &self.statement,
                        &declared,
                        execution.view().await?,
                        context,
                    )?;
                }
                Ok(())
            };
            match bound.await {
                Err(error) if TableWait::may_help(&error) => wait.after(error, txn, context).await?,
                _ => return Ok(()),
            }
        }
    }

    /// For a query that will be executed later.
    pub async fn outset(&self, txn: &mut dyn Transaction, context: &Context) -> SqlResult<Outset> {
        Outset::take(&self.subject, &mut Execution::new(txn, context)).await
    }

    /// The parameters must be those of the signature. Waiting for a table is left to the caller: see [`TableWait`].
    pub async fn execute(
        &self,
        parameters: &[Value],
        outset: Option<&Outset>,
        txn: &mut dyn Transaction,
        context: &Context,
        sink: &mut dyn RowSink,
    ) -> SqlResult<Tag> {
        assert_eq!(parameters.len(), self.signature.parameters.len(), "the session checks what is bound");
        let labelled = self.labels.as_ref().map(|labels| context.with_labels(labels));
        let context = labelled.as_deref().unwrap_or(context);
        let as_bound = outset.and_then(|outset| outset.context(context));
        let context = as_bound.as_deref().unwrap_or(context);
        let mut execution = Execution::new(txn, context).with_parameters(&self.signature.parameters, parameters);
        if let Some(outset) = outset {
            execution.go_back_to(outset.view.clone());
            execution.stepping = outset.stepping.as_ref();
        }
        let renewed = execution.context_of_view().await?;
        let context = renewed.as_deref().unwrap_or(context);
        let mut execution = execution.with_context(context);
        let table = self.subject.open(&mut execution).await?;
        outset.map_or(Ok(()), |outset| outset.check_table(table.as_deref()))?;
        let latest = match self.first.is_current(&table, &execution) {
            true => None,
            false => Some(Box::pin(self.bind_again(table, &mut execution)).await?),
        };
        let bound = latest.as_deref().unwrap_or(&self.first);
        let by_row = if bound.is_analytical() { self.now_by_row(&execution) } else { None };
        by_row.as_deref().unwrap_or(bound).execute(&self.statement, &mut execution, sink).await
    }

    /// For a query that was planned as a report: a short plan, if a new index has made one possible.
    /// Trying costs far less than the report, which is planned at each execution anyway.
    fn now_by_row(&self, execution: &Execution<'_>) -> Option<Arc<Bound>> {
        let latest = self.latest.lock().clone();
        latest.filter(|it| !it.is_analytical() && it.is_current(&None, execution)).or_else(|| {
            let declared: Vec<_> = self.signature.parameters.iter().copied().map(Some).collect();
            let bound = Bound::read(&self.statement, &declared, execution.context, execution.taken_view())?;
            (bound.signature().ok()? == self.signature).then(|| self.latest.lock().insert(Arc::new(bound)).clone())
        })
    }

    async fn bind_again(&self, table: Option<Arc<Table>>, execution: &mut Execution<'_>) -> SqlResult<Arc<Bound>> {
        if let Some(latest) = self.latest.lock().clone().filter(|latest| latest.is_current(&table, execution)) {
            return Ok(latest);
        }
        let declared: Vec<_> = self.signature.parameters.iter().copied().map(Some).collect();
        let mut again = Bound::new(&self.statement, table, &declared, execution).await?;
        if again.describe(&self.statement, execution).await? != self.signature {
            return Err(result_type_changed());
        }
        Ok(self.latest.lock().insert(Arc::new(again)).clone())
    }
}

/// Plans and runs a statement that was not prepared. If it returns rows, `sink` is first told their columns.
pub async fn run(
    statement: &Statement,
    txn: &mut dyn Transaction,
    context: &Context,
    sink: &mut dyn RowSink,
) -> SqlResult<Tag> {
    let mut wait = TableWait::default();
    loop {
        match run_once(statement, txn, context, sink).await {
            Err(error) => wait.after(error, txn, context).await?,
            done => return done,
        }
    }
}

async fn run_once(
    statement: &Statement,
    txn: &mut dyn Transaction,
    context: &Context,
    sink: &mut dyn RowSink,
) -> SqlResult<Tag> {
    let mut execution = Execution::new(txn, context);
    let renewed = execution.context_of_view().await?;
    let mut execution = execution.with_context(renewed.as_deref().unwrap_or(context));
    bind(statement, &mut execution, sink).await?.execute(statement, &mut execution, sink).await
}

/// [`run`] on a primary, for a statement that writes or is long. Thousands may have to wait, so its tree is dropped once it
/// is bound. If it is the last of its text, so is that part of the `claim` for parsing.
pub async fn run_owned(
    statement: Arc<Statement>,
    claim: Option<&mut Claim>,
    txn: &mut dyn Transaction,
    context: &Context,
    sink: &mut dyn RowSink,
) -> SqlResult<Tag> {
    let mut execution = Execution::new(txn, context);
    let bound = bind(&statement, &mut execution, sink).await?;
    if !bound.is_self_contained() {
        return bound.execute(&statement, &mut execution, sink).await;
    }
    drop(statement);
    claim.into_iter().for_each(Claim::keep_only_for_plan);
    bound.execute_alone(&mut execution, sink).await
}

async fn bind(statement: &Statement, execution: &mut Execution<'_>, sink: &mut dyn RowSink) -> SqlResult<Bound> {
    let table = Subject::of(statement)?.open(execution).await?;
    let bound = Bound::new(statement, table, &[], execution).await?;
    if let count @ 1.. = bound.parameters.len() {
        return Err(no_parameter(format_args!("${count}")));
    }
    bound.announce(sink);
    Ok(bound)
}

/// What a client is told that a statement did, such as `INSERT 0 3`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Tag {
    command: &'static str,
    rows: Option<u64>,
}

impl Tag {
    pub fn plain(command: &'static str) -> Tag {
        Tag { command, rows: None }
    }

    pub fn counted(command: &'static str, rows: u64) -> Tag {
        Tag { command, rows: Some(rows) }
    }

    pub fn rows(&self) -> u64 {
        self.rows.unwrap_or(0)
    }

    /// The same tag with another count, if it has one.
    pub fn with_rows(self, rows: u64) -> Tag {
        Tag { rows: self.rows.map(|_| rows), ..self }
    }
}

impl fmt::Display for Tag {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(self.command)?;
        self.rows.map_or(Ok(()), |rows| write!(f, " {rows}"))
    }
}

const RESULT_TYPE_CHANGED: &str = "cached plan must not change result type";

/// Whether this is [`result_type_changed`].
pub fn is_change_of_result_type(error: &SqlError) -> bool {
    error.state == SqlState::FEATURE_NOT_SUPPORTED && error.message == RESULT_TYPE_CHANGED
}

/// The error of a prepared statement whose columns are no longer those that its client was told.
pub fn result_type_changed() -> SqlError {
    SqlError::new(SqlState::FEATURE_NOT_SUPPORTED, RESULT_TYPE_CHANGED).with_hint("Prepare the statement again.")
}

/// Fails on the first clause that is present. The parser accepts much that we must not pass over.
fn refuse(clauses: &[(bool, &str)]) -> SqlResult<()> {
    clauses.iter().find(|(present, _)| *present).map_or(Ok(()), |(_, clause)| Err(SqlError::unsupported(clause)))
}
