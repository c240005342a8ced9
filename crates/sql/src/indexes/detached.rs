//! The context in which an index's expressions are evaluated. It belongs to no session, and has no
//! database, so an entry can depend on nothing but its row and the locale.

use std::path::PathBuf;
use std::sync::Arc;

use async_trait::async_trait;
use freshet_env::Env;
use freshet_types::database::{Database, Isolation, Transaction, View};
use freshet_types::{Lsn, SqlError, SqlResult, Type, Value};
use sqlparser::ast::Statement;

use crate::memory::{Backlogs, Memory, Reservation, RowReservation};
use crate::plan::{Helpers, Plans};
use crate::statement::{Context, QueryEngine, QueryRows, Runtime, Signature};

/// Stands for each service that a session has, and refuses whatever it is asked.
struct Absent;

/// A context in the locale C.
pub fn context(env: &Env) -> Context {
    let memory = Memory::new(0, Box::new(Absent), Backlogs::new(env, PathBuf::new(), "index"));
    Context::new(Runtime::new(
        env.random.clone(),
        Arc::new(Absent),
        Arc::new(Absent),
        Arc::new(Helpers::new(1)),
        Arc::new(Plans::new(None, 0)),
        memory,
    ))
}

fn refusal<T>() -> SqlResult<T> {
    Err(SqlError::unsupported("reading the database in an index's expression"))
}

#[async_trait]
impl Database for Absent {
    fn begin(&self, _: Isolation) -> SqlResult<Box<dyn Transaction>> {
        refusal()
    }

    fn is_replica(&self) -> bool {
        true
    }

    fn position(&self) -> SqlResult<Lsn> {
        refusal()
    }

    async fn durable(&self, _: Lsn) -> SqlResult<()> {
        refusal()
    }
}

impl QueryEngine for Absent {
    fn describe(&self, _: &Statement, _: &[Option<Type>], _: Arc<dyn View>, _: &Context) -> SqlResult<Signature> {
        refusal()
    }

    fn run(
        &self,
        _: &Statement,
        _: &[(Type, Value)],
        _: Arc<dyn View>,
        _: &Context,
        _: Arc<RowReservation>,
    ) -> SqlResult<Box<dyn QueryRows>> {
        refusal()
    }
}

impl Reservation for Absent {
    fn size(&self) -> usize {
        0
    }

    fn grow(&mut self, _: usize) {}

    fn shrink(&mut self, _: usize) {}
}
