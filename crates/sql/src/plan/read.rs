//! A query that is planned to run by row, or the EXPLAIN of one.

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use async_trait::async_trait;
use freshet_types::database::View;
use freshet_types::row::Field;
use freshet_types::{Lsn, SqlResult, Type, Value};
use freshet_value::compare::ValueSet;
use sqlparser::ast::Statement;

use super::bind::{BoundQuery, bind};
use super::execution::Execution;
use super::explain::Explain;
use super::nested::run_with_calls;
use super::reads::TableRead;
use super::select::Select;
use super::short::{Answered, Planning, RowPlan, ShortPlan};
use super::{Tag, refuse, subquery};
use crate::placement::{Length, Lengths, take_long_poll};
use crate::scalar::SetSource;
use crate::statement::{Context, OutputColumn, RowSink};

/// After so many runs in a row have been given up, the next is made among the long statements. A
/// wasted budget costs as much as a hundred short queries, which should not queue behind it.
const GIVEN_UP_IN_A_ROW_MAX: u32 = 2;
/// After a try has been given up for streaming, so many executions make none.
const UNTRIED_AFTER_A_MISS: u32 = 16;

pub struct Read {
    plan: RowPlan,
    sets: Vec<SetSource>,
    pub tables: Vec<TableRead>,
    pub parameters: Vec<Option<Type>>,
    pub columns: Vec<OutputColumn>,
    explanation: Option<Explanation>,
    /// How many of the last runs, by any session, have been given up for a report.
    given_up_in_a_row: AtomicU32,
    /// How many more executions are to be streamed without a try.
    untried: AtomicU32,
    lengths: Lengths,
}

struct Explanation {
    lines: Vec<String>,
    options: Explain,
    /// Whether a run [takes as long](ShortPlan::is_bounded) however many rows the tables have.
    is_bounded: bool,
}

impl Read {
    /// Fails for a statement that is in error, that reads no table, or that cannot be run by row.
    pub fn plan(
        statement: &Statement,
        declared: &[Option<Type>],
        context: &Context,
        view: &dyn View,
    ) -> SqlResult<Read> {
        let (query, explain) = Explain::of(statement)?;
        let BoundQuery { tree, columns, parameters, sets, reads } = bind(query, declared, context, view)?;
        refuse(&[(reads.is_empty(), "a query of no table here")])?;
        // Whether a run is given up would tell how many hidden rows it has met.
        let has_policy = reads.iter().any(|read| read.policy.is_some());
        refuse(&[(has_policy && explain.is_some_and(|it| it.analyzes), "EXPLAIN ANALYZE under a policy")])?;
        let plan = ShortPlan::new(tree, Planning { context, view })?;
        let explanation =
            explain.map(|options| Explanation { lines: plan.explain(), options, is_bounded: plan.is_bounded() });
        let plan = plan.into_row_plan(parameters.len())?;
        // A report takes such a parameter for text, and clients rely on that.
        refuse(&[(
            matches!(plan, RowPlan::Short { .. }) && parameters.contains(&None),
            "a parameter of no type here",
        )])?;
        let columns = columns.into_iter().map(|it| OutputColumn { name: it.name, ty: it.of.ty }).collect();
        let columns = explain.map_or(columns, Explain::columns);
        Ok(Read {
            plan,
            sets,
            tables: reads,
            parameters,
            columns,
            explanation,
            given_up_in_a_row: 0.into(),
            untried: 0.into(),
            lengths: Lengths::default(),
        })
    }

    /// `None` if the statement must be run as a report instead. Nothing has then been sent.
    pub async fn execute(&self, execution: &mut Execution<'_>, sink: &mut dyn RowSink) -> SqlResult<Option<Tag>> {
        if matches!(self.plan, RowPlan::Short { .. }) && !execution.context.session.allows_nested_loops {
            return Ok(None);
        }
        match &self.explanation {
            Some(explanation) => Box::pin(self.explain(explanation, execution, sink)).await,
            None => self.run(execution, sink).await,
        }
    }

    async fn run(&self, execution: &mut Execution<'_>, sink: &mut dyn RowSink) -> SqlResult<Option<Tag>> {
        let given_up = self.given_up_in_a_row.load(Relaxed);
        if given_up >= GIVEN_UP_IN_A_ROW_MAX {
            execution.pause().await?;
        }
        let (plan, streamed) = match &self.plan {
            RowPlan::Tried { plan, select } if self.may_try(execution) => (plan, Some(select)),
            RowPlan::Streamed(select) | RowPlan::Tried { select, .. } => {
                return Box::pin(self.stream(select, execution, sink)).await;
            }
            RowPlan::Short { plan, streamed } => (plan, streamed.as_ref()),
        };
        if let length @ (Length::Long | Length::VeryLong) = self.lengths.expected()
            && given_up < GIVEN_UP_IN_A_ROW_MAX
        {
            take_long_poll(length).await;
        }
        let view = execution.view().await?;
        let sets = if plan.runs_routines() { None } else { subquery::sets(&self.sets, execution).await.ok() };
        let answered = self.lengths.measure(|| match plan.runs_routines() {
            true => run_with_calls(plan, &self.sets, &view, execution.scope(&[])).ok().map(Answered::Gathered),
            false => sets.and_then(|sets| self.answer(plan, &view, &sets, execution, sink)),
        });
        let Some(answered) = answered else {
            if matches!(self.plan, RowPlan::Short { .. }) {
                self.given_up_in_a_row.store(given_up.saturating_add(1), Relaxed);
            }
            execution.context.interrupt.check()?;
            let Some(select) = streamed else { return Ok(None) };
            return Box::pin(self.stream(select, execution, sink)).await;
        };
        // Every thread reads the plan, so it is not written without need.
        if given_up > 0 {
            self.given_up_in_a_row.store(0, Relaxed);
        }
        let sent = match answered {
            Answered::Sent(sent) => sent,
            Answered::Gathered(rows) => Box::pin(self.send(rows, execution, sink)).await,
        };
        sent.map(|rows| Some(Tag::counted("SELECT", rows as u64)))
    }

    /// A cursor is always streamed, since it may want only its first rows.
    fn may_try(&self, execution: &Execution<'_>) -> bool {
        execution.context.first_rows.is_none()
            && self.untried.fetch_update(Relaxed, Relaxed, |left| left.checked_sub(1)).is_err()
    }

    /// `None` if the run has been given up.
    fn answer(
        &self,
        plan: &ShortPlan,
        view: &Arc<dyn View>,
        sets: &[ValueSet],
        execution: &Execution<'_>,
        sink: &mut dyn RowSink,
    ) -> Option<Answered> {
        let offer = &mut |rows: &[&[Field<'_>]]| sink.take_answer(&self.columns, rows, execution.txn.rests_on());
        match self.plan {
            RowPlan::Short { .. } => plan.answer(view, execution.scope(sets), offer).ok(),
            RowPlan::Streamed(_) | RowPlan::Tried { .. } => {
                let tried = plan.try_to_answer(view, execution.scope(sets), offer)?;
                tried.inspect_err(|_| self.untried.store(UNTRIED_AFTER_A_MISS, Relaxed)).ok()
            }
        }
    }

    async fn send(
        &self,
        rows: Vec<Vec<Value>>,
        execution: &mut Execution<'_>,
        sink: &mut dyn RowSink,
    ) -> SqlResult<usize> {
        sink.describe(&self.columns);
        let sent = if rows.is_empty() { Ok(()) } else { execution.send(&rows, None, sink).await };
        let sent = sent.map(|()| rows.len());
        drop(rows);
        execution.finish(sent, sink).await
    }

    async fn stream(
        &self,
        select: &Select,
        execution: &mut Execution<'_>,
        sink: &mut dyn RowSink,
    ) -> SqlResult<Option<Tag>> {
        sink.describe(&self.columns);
        let sets = subquery::sets(&self.sets, execution).await?;
        let outcome = select.execute(execution.scope(&sets), execution, sink).await;
        execution.finish(outcome, sink).await.map(Some)
    }

    async fn explain(
        &self,
        explanation: &Explanation,
        execution: &mut Execution<'_>,
        sink: &mut dyn RowSink,
    ) -> SqlResult<Option<Tag>> {
        let mut rows_given = None;
        if explanation.options.analyzes {
            // Whether a run is given up would tell how many hidden rows it has met. A report knows whether it hides any.
            if !explanation.is_bounded && self.tables.iter().any(|read| read.may_hide_rows(execution.context)) {
                return Ok(None);
            }
            let Some(tag) = self.run(execution, &mut Discard).await? else { return Ok(None) };
            rows_given = Some(tag.rows());
        }
        let rows = explanation.options.rows(explanation.lines.clone(), rows_given, execution.context.began.elapsed());
        sink.describe(&self.columns);
        sink.rows(&rows, execution.txn.rests_on()).await.map(|()| Some(Tag::plain("EXPLAIN")))
    }
}

/// Takes rows that no client gets, such as those of an EXPLAIN ANALYZE's query.
pub(super) struct Discard;

#[async_trait]
impl RowSink for Discard {
    async fn rows(&mut self, _: &[Vec<Value>], _: Lsn) -> SqlResult<()> {
        Ok(())
    }

    fn notice(&mut self, _: String) {}
}
