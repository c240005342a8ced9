//! One query or expression of a function's body, with the plans that it has had.

use std::sync::Arc;

use freshet_types::{SqlError, SqlResult, SqlState, Type, Value};
use parking_lot::RwLock;
use sqlparser::ast;

use super::origin::Origin;
use super::output::charge;
use super::sql_body::expression_of;
use crate::memory::{Tally, footprint};
use crate::plan::NestedPlan;
use crate::statement::{Context, OutputColumn};

/// A fragment keeps plans for so many types of its variables, or users.
const PLANS_MAX: usize = 4;
/// Each of the reports that run within each other has a thread.
const NESTED_REPORTS_MAX: u32 = 32;
/// A plan by row may fail on a row that PostgreSQL would not have looked at, so a report gets the
/// last word. Below this depth it does not, or one error would double the work at every level.
const RETRY_DEPTH_MAX: u32 = 3;

/// A query whose parameters are a function's variables.
pub struct Fragment {
    statement: ast::Statement,
    origin: Origin,
    plans: RwLock<Vec<Arc<NestedPlan>>>,
}

/// The first rows of a fragment.
pub struct Rows {
    pub columns: Arc<[OutputColumn]>,
    pub rows: Vec<Vec<Value>>,
    _tally: Tally,
}

impl Fragment {
    /// With no plan yet.
    pub fn new(query: ast::Query, origin: Origin) -> Fragment {
        Fragment { statement: ast::Statement::Query(Box::new(query)), origin, plans: RwLock::default() }
    }

    /// The columns of a fragment that has no parameters. It is not run.
    pub fn columns(&self, context: &Context) -> SqlResult<Arc<[OutputColumn]>> {
        self.plan(&[], context)?.columns(&self.statement, context)
    }

    /// Gives at most `rows_max` rows, for parameters of these types and values.
    pub fn run(&self, types: &[Type], values: &[Value], rows_max: usize, context: &Context) -> SqlResult<Rows> {
        let context = &*self.origin.context(context);
        let (plan, mut tally) = (self.plan(types, context)?, Tally::default());
        let bytes = |rows: &[Vec<Value>]| size_of_val(rows) + rows.iter().flatten().map(footprint).sum::<usize>();
        match plan.run(values, context) {
            Ok(Some(mut rows)) => {
                rows.truncate(rows_max);
                charge(&mut tally, bytes(&rows), context)?;
                return Ok(Rows { columns: plan.columns(&self.statement, context)?, rows, _tally: tally });
            }
            Err(error) if plan.is_expression() || !may_succeed_as_report(&error, context) => return Err(error),
            Ok(None) | Err(_) => {}
        }
        context.frame.check_may_be_long()?;
        let calls = context.frame.calls.as_ref().ok_or_else(|| SqlError::unsupported("a query in a function here"))?;
        let mut inner = context.clone();
        inner.frame.reports += 1;
        if inner.frame.reports > NESTED_REPORTS_MAX {
            return Err(too_deep());
        }
        let (parameters, mut rows) = (Vec::from_iter(types.iter().copied().zip(values.iter().cloned())), Vec::new());
        let mut take = |mut batch: Vec<Vec<Value>>| {
            batch.truncate(rows_max - rows.len());
            charge(&mut tally, bytes(&batch), context)?;
            rows.extend(batch);
            Ok(rows.len() < rows_max)
        };
        let columns =
            context.query_engine.run_nested(&self.statement, &parameters, calls.view.clone(), &inner, &mut take)?;
        Ok(Rows { columns: columns.into(), rows, _tally: tally })
    }

    fn plan(&self, types: &[Type], context: &Context) -> SqlResult<Arc<NestedPlan>> {
        if let Some(plan) = self.plans.read().iter().find(|plan| plan.is_current(types, context)) {
            return Ok(plan.clone());
        }
        let ast::Statement::Query(query) = &self.statement else { unreachable!("a fragment is made of a query") };
        let plan = Arc::new(NestedPlan::new(query, expression_of(query), types, context)?);
        let mut plans = self.plans.write();
        plans.retain(|kept| kept.may_be_current());
        plans.truncate(PLANS_MAX - 1);
        plans.insert(0, plan.clone());
        Ok(plan)
    }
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
    pub fn types(&self) -> impl Iterator<Item = Type> {
        self.columns.iter().map(|column| column.ty)
    }
}
