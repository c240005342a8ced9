//! What a statement gives, where its rows go, and the engine that runs analytical queries.

use std::sync::Arc;

use async_trait::async_trait;
use freshet_types::database::View;
use freshet_types::row::Field;
use freshet_types::{Lsn, SqlError, SqlResult, SqlState, Type, Value};
use sqlparser::ast::Statement;

use crate::Context;
use crate::memory::RowReservation;
use crate::routines::Member;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct OutputColumn {
    pub name: String,
    pub ty: Type,
}

/// PostgreSQL's limit on a select list, with what is sorted or grouped by.
pub fn check_width(columns: usize) -> SqlResult<()> {
    const COLUMNS_MAX: usize = 1664;
    if columns <= COLUMNS_MAX {
        return Ok(());
    }
    Err(SqlError::new(SqlState::TOO_MANY_COLUMNS, format!("target lists can have at most {COLUMNS_MAX} entries")))
}

/// What a statement takes and what it gives.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Signature {
    pub parameters: Vec<Type>,
    /// `None` if the statement returns no rows.
    pub columns: Option<Vec<OutputColumn>>,
}

/// Where a statement's rows go.
#[async_trait]
pub trait RowSink: Send {
    /// Announces the columns, before the first row. A sink that knows them already ignores this.
    fn describe(&mut self, _columns: &[OutputColumn]) {}

    /// Waits while the client is slow. The rows leave only once `rests_on` is durable.
    async fn rows(&mut self, rows: &[Vec<Value>], rests_on: Lsn) -> SqlResult<()>;

    /// Takes the columns and all the rows of a small answer, with no copy and no wait. `None` if it cannot.
    fn take_answer(
        &mut self,
        _columns: &[OutputColumn],
        _rows: &[&[Field<'_>]],
        _rests_on: Lsn,
    ) -> Option<SqlResult<()>> {
        None
    }

    /// If so, it has taken a single row as soon as [`RowSink::rows`] is polled, and the wait after that may be given up.
    fn is_client(&self) -> bool {
        false
    }

    fn notice(&mut self, message: String);
}

/// Takes some rows, and says whether it wants more.
pub type TakeRows<'a> = &'a mut (dyn FnMut(Vec<Vec<Value>>) -> SqlResult<bool> + Send);

/// Runs analytical queries: all those that cannot be run by row, or turn out too long for that.
pub trait QueryEngine: Send + Sync {
    fn describe(
        &self,
        statement: &Statement,
        declared: &[Option<Type>],
        view: Arc<dyn View>,
        context: &Context,
    ) -> SqlResult<Signature>;

    fn run(
        &self,
        statement: &Statement,
        parameters: &[(Type, Value)],
        view: Arc<dyn View>,
        context: &Context,
        reservation: Arc<RowReservation>,
    ) -> SqlResult<Box<dyn QueryRows>>;

    /// Runs a function's query while this thread waits, and returns its columns. `take` is handed
    /// some rows at a time, and says whether it wants more.
    fn run_nested(
        &self,
        _statement: &Statement,
        _parameters: &[(Type, Value)],
        _view: Arc<dyn View>,
        _context: &Context,
        _take: TakeRows<'_>,
    ) -> SqlResult<Vec<Member>> {
        Err(SqlError::unsupported("a query in a function here"))
    }
}

/// About what a running query has in memory that no pool counts.
#[derive(Clone, Copy, Default)]
pub struct Ahead {
    pub rows: usize,
    /// Beside those.
    pub bytes: usize,
}

/// A running query's answer. Dropping it stops the query.
#[async_trait]
pub trait QueryRows: Send {
    fn columns(&self) -> &[OutputColumn];

    /// Known once it has given some rows.
    fn ahead(&self) -> Ahead;

    /// Unless it is told to keep it, a query gives up its place among the running ones with its first rows.
    fn keep_place(&mut self, keeps: bool);

    /// The next rows, at least one.
    async fn next(&mut self) -> SqlResult<Option<Vec<Vec<Value>>>>;
}
