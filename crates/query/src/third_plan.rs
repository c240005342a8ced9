//! The last try of a report that has failed on its data, and has a correlated subquery, or a guard with any subquery.
//!
//! Its first two plans make a join of such a subquery, for all outer rows at once. The [second](crate::bind::carry_failures)
//! keeps most failures as values, but not that of a key of a sort, a group or a join. So
//!
//! ```sql
//! SELECT other FROM (SELECT id, (SELECT id FROM b WHERE b.id = note::int LIMIT 1) AS other FROM a) q WHERE id = 1
//! ```
//!
//! fails in both for any row of `a` whose `note` is no number. The third plan runs the subquery
//! [for each outer row](crate::functions::per_row), as a `SubPlan` of PostgreSQL's does. It is then an expression like any other.
//!
//! Cost: a statement for each row. So after [`RUNS_MAX`] of those, the first error stands.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use freshet_sql::interrupt::Interrupt;
use freshet_sql::memory::RowReservation;
use freshet_sql::statement::Context;
use freshet_types::database::View;
use freshet_types::{SqlError, SqlResult, Type, Value};
use sqlparser::ast;

use crate::bind;
use crate::engine::{Batches, Engine};

/// For all the subqueries of a statement together.
const RUNS_MAX: usize = 1000;

/// What it takes to bind a statement again, and to start it.
pub struct ThirdPlan {
    pub engine: Arc<Engine>,
    pub statement: ast::Statement,
    pub parameters: Vec<(Type, Value)>,
    pub view: Arc<dyn View>,
    pub context: Context,
    pub row_reservation: Arc<RowReservation>,
    /// Raised once the statement's rows are no longer wanted.
    pub interrupt: Interrupt,
}

impl ThirdPlan {
    /// Starts the statement again, in the same snapshot.
    pub fn start(self) -> SqlResult<Batches> {
        let (run, runs) = (self.engine.runner(&self.context, self.interrupt), AtomicUsize::new(0));
        let runner = Arc::new(move |plan| match runs.fetch_add(1, Relaxed) {
            ..RUNS_MAX => run(plan),
            _ => Err(SqlError::unsupported("so many runs of a subquery")),
        });
        let report = bind::bind(&self.statement, &self.parameters, self.view, &self.context, Some(runner))?;
        Ok(self.engine.start(report.plan, self.row_reservation, &self.context))
    }
}
