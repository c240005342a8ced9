//! Reports: any query over a [`View`], answered as PostgreSQL would answer it.
//!
//! DataFusion optimises and executes, but never sees SQL. [`bind`] resolves names and types by
//! PostgreSQL's rules and builds the logical plan itself, out of pieces whose meaning is known to be
//! PostgreSQL's. So whatever it does not know is refused, and no statement can reach a file.
//!
//! ```text
//! statement ─bind→ logical plan ─engine→ Arrow batches ─Rows→ values
//!                   ↑ scan: its leaves, which read tables through the cache
//!                   ↑ functions: its expressions and aggregates, and kernels: the common ones, for a whole array at once
//!
//! columns        how values lie in Arrow arrays      pool   the memory that all queries share
//! numerics       how numerics do                     joins  their order, from samples of the tables
//! collator       a collation that a plan can own
//! dependencies   keeps DataFusion from a false inference
//! ```

#![cfg_attr(not(test), warn(clippy::disallowed_methods))]

mod barrier;
mod bind;
mod cache;
mod collator;
mod columns;
mod dependencies;
mod engine;
mod error;
mod functions;
mod joins;
mod kernels;
mod numerics;
mod patience;
mod pool;
mod scan;
#[cfg(test)]
mod tests;
mod third_plan;

use std::ops::Range;
use std::path::Path;
use std::sync::Arc;

use async_trait::async_trait;
use datafusion::arrow::array::{AsArray, RecordBatch};
use datafusion::execution::memory_pool::MemoryReservation;
use freshet_sql::hidden::without_values;
use freshet_sql::memory::{Reservation, RowReservation};
use freshet_sql::plan::Explain;
use freshet_sql::routines::{CallsGuard, Frame, Member};
use freshet_sql::setting_watch::settings_of_report;
use freshet_sql::statement::{Ahead, Context, OutputColumn, QueryEngine, QueryRows, Signature, TakeRows};
use freshet_types::database::View;
use freshet_types::{Fault, SqlError, SqlResult, Type, Value};
use sqlparser::ast;
use tokio::time::Instant;

use self::columns::Reader;
use self::engine::{Batches, Engine};
use self::error::blames_data;
use self::third_plan::ThirdPlan;

/// Rows handed over at a time.
const ROWS_MAX: usize = 1024;

pub struct Reports {
    engine: Arc<Engine>,
}

impl Reports {
    /// `memory_bytes` is for all queries together. `spill_dir` is emptied.
    pub fn new(memory_bytes: u64, threads: usize, spill_dir: &Path) -> Result<Reports, Fault> {
        Ok(Reports { engine: Engine::new(memory_bytes, threads, spill_dir)?.into() })
    }

    /// For memory that is held outside any query, and that queries are to do without.
    pub fn reservation(&self, name: &str) -> Box<dyn Reservation> {
        Box::new(PoolReservation(self.engine.reservation(name)))
    }
}

impl QueryEngine for Reports {
    fn describe(
        &self,
        statement: &ast::Statement,
        declared: &[Option<Type>],
        view: Arc<dyn View>,
        context: &Context,
    ) -> SqlResult<Signature> {
        bind::describe(statement, declared, view, context)
    }

    fn run(
        &self,
        statement: &ast::Statement,
        parameters: &[(Type, Value)],
        view: Arc<dyn View>,
        context: &Context,
        row_reservation: Arc<RowReservation>,
    ) -> SqlResult<Box<dyn QueryRows>> {
        let (frame, calls) = Frame::of_report(view.clone());
        let mut framed = Context { frame, ..context.clone() };
        framed.session.settings = settings_of_report(statement, parameters, context);
        let report = bind::bind(statement, parameters, view.clone(), &framed, None)?;
        let third_plan = (report.has_third_plan && !row_reservation.is_for_a_write()).then(|| {
            Box::new(ThirdPlan {
                engine: self.engine.clone(),
                statement: statement.clone(),
                parameters: parameters.to_vec(),
                view,
                context: framed.clone(),
                row_reservation: row_reservation.clone(),
                interrupt: calls.interrupt(),
            })
        });
        let columns = report.output_columns();
        let batches = Some(self.engine.start(report.plan, row_reservation, context));
        Ok(Box::new(Rows {
            columns,
            reads_hidden: report.reads_hidden,
            explain: report.explain,
            began: context.began,
            batches,
            unread: None,
            third_plan,
            first_error: None,
            statement: Some(framed.into()),
            _calls: Some(calls),
        }))
    }

    fn run_nested(
        &self,
        statement: &ast::Statement,
        parameters: &[(Type, Value)],
        view: Arc<dyn View>,
        context: &Context,
        take: TakeRows<'_>,
    ) -> SqlResult<Vec<Member>> {
        engine::on_own_thread(&context.interrupt, async || {
            let report = bind::bind(statement, parameters, view, context, None)?;
            let (columns, bind::Report { plan, columns: members, reads_hidden, explain, .. }) =
                (report.output_columns(), report);
            // The caller may hold memory for wide rows itself, so this must not wait for that for ever.
            let batches = Some(self.engine.start_nested(
                plan,
                RowReservation::new(context.runtime.memory.clone(), true),
                context,
            ));
            let mut rows = Rows {
                columns,
                reads_hidden,
                explain,
                began: context.began,
                batches,
                unread: None,
                third_plan: None,
                first_error: None,
                statement: None,
                _calls: None,
            };
            while let Some(next) = rows.next().await?
                && take(next)?
            {}
            Ok(members)
        })
    }
}

struct PoolReservation(MemoryReservation);

impl Reservation for PoolReservation {
    fn size(&self) -> usize {
        self.0.size()
    }

    fn grow(&mut self, bytes: usize) {
        self.0.grow(bytes);
    }

    fn shrink(&mut self, bytes: usize) {
        self.0.shrink(bytes);
    }
}

struct Rows {
    columns: Vec<OutputColumn>,
    reads_hidden: bool,
    explain: Option<Explain>,
    /// When its statement did.
    began: Instant,
    batches: Option<Batches>,
    unread: Option<(RecordBatch, Range<usize>)>,
    /// Kept until the first batch comes.
    third_plan: Option<Box<ThirdPlan>>,
    /// The error for which the third plan was started.
    first_error: Option<SqlError>,
    /// Its context, unless it is a function's query, whose rows go to no client.
    statement: Option<Box<Context>>,
    _calls: Option<CallsGuard>,
}

impl Rows {
    async fn next_batch(&mut self) -> SqlResult<Option<RecordBatch>> {
        let Some(batches) = &mut self.batches else { return Ok(None) };
        loop {
            match (batches.next().await, self.third_plan.take()) {
                (Err(error), Some(third_plan)) if blames_data(&error) => {
                    let Ok(again) = third_plan.start() else { return Err(error) };
                    batches.replace_with(again);
                    self.first_error = Some(error);
                }
                (Err(error), _) if !blames_data(&error) => return Err(self.first_error.take().unwrap_or(error)),
                (outcome, _) => return outcome,
            }
        }
    }
}

#[async_trait]
impl QueryRows for Rows {
    fn columns(&self) -> &[OutputColumn] {
        &self.columns
    }

    fn ahead(&self) -> Ahead {
        self.batches.as_ref().map(Batches::ahead).unwrap_or_default()
    }

    fn keep_place(&mut self, keeps: bool) {
        self.batches.iter_mut().for_each(|batches| batches.keep_place(keeps));
    }

    async fn next(&mut self) -> SqlResult<Option<Vec<Vec<Value>>>> {
        loop {
            if let Some((batch, rows)) = self.unread.as_mut().filter(|(_, rows)| rows.start < rows.end) {
                let rows = rows.take(ROWS_MAX);
                return Ok(Some(match self.explain {
                    Some(explain) => {
                        explain.rows(rows.flat_map(|row| plan_lines(batch, row)), None, self.began.elapsed())
                    }
                    None => values(batch, rows, &self.columns)?,
                }));
            }
            self.unread = None;
            let next = self.next_batch().await;
            // An error may tell of a row too, unless it is a cancel or the like.
            if let Some(context) = &self.statement
                && !next.as_ref().is_err_and(|error| error.state.code().starts_with('5') && !error.is_the_sources())
            {
                context.confirm_mirror().await?;
            }
            match next.map_err(|it| if self.reads_hidden { without_values(it) } else { it })? {
                Some(batch) => self.unread = Some((batch.clone(), 0..batch.num_rows())),
                None => {
                    self.batches = None;
                    return Ok(None);
                }
            }
        }
    }
}

fn values(
    batch: &RecordBatch,
    rows: impl Iterator<Item = usize>,
    columns: &[OutputColumn],
) -> SqlResult<Vec<Vec<Value>>> {
    let readers: Vec<_> =
        batch.columns().iter().zip(columns).map(|(array, column)| Reader::new(array, column.ty)).collect();
    rows.map(|row| readers.iter().map(|reader| Ok(reader.field(row).to_value()?)).collect()).collect()
}

/// DataFusion explains a plan in one row, as a title and a text.
fn plan_lines(batch: &RecordBatch, row: usize) -> Vec<String> {
    batch.column(1).as_string::<i32>().value(row).lines().map(str::to_owned).collect()
}
