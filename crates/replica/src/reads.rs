//! The replica as the SQL front sees it. A transaction here is only a snapshot: it takes no lock, is
//! never cancelled by replication, and holds nothing back upstream.

use std::sync::Arc;

use async_trait::async_trait;
use freshet_store::Store;
use freshet_types::database::{Database, Isolation, Savepoint, Transaction, View, Writer};
use freshet_types::{Lsn, SqlError, SqlResult, SqlState};

use crate::node::Node;

#[derive(Clone)]
pub(crate) struct Reads(pub Arc<Node>);

impl Reads {
    fn when_ready<T>(&self, read: impl FnOnce(&Store) -> T) -> SqlResult<T> {
        let parts = self.0.parts.read();
        parts.store.as_ref().filter(|_| parts.is_ready).map(read).ok_or_else(|| {
            SqlError::new(SqlState::CANNOT_CONNECT_NOW, "this replica has not caught up with the primary yet")
                .with_hint("Try again shortly, or use another replica. `freshet status` shows its progress.")
        })
    }
}

#[async_trait]
impl Database for Reads {
    fn begin(&self, isolation: Isolation) -> SqlResult<Box<dyn Transaction>> {
        self.when_ready(|_| Box::new(Reading { reads: self.clone(), isolation, view: None }) as _)
    }

    fn is_replica(&self) -> bool {
        true
    }

    fn position(&self) -> Lsn {
        self.0.parts.read().store.as_ref().map_or(Lsn::ZERO, Store::applied)
    }

    async fn durable(&self, _: Lsn) -> SqlResult<()> {
        Ok(())
    }
}

struct Reading {
    reads: Reads,
    isolation: Isolation,
    /// Kept only under REPEATABLE READ.
    view: Option<Arc<dyn View>>,
}

#[async_trait]
impl Transaction for Reading {
    async fn view(&mut self, _: Lsn) -> SqlResult<Arc<dyn View>> {
        if let Some(view) = &self.view {
            return Ok(view.clone());
        }
        let view: Arc<dyn View> = Arc::new(self.reads.when_ready(Store::snapshot)?);
        self.view = (self.isolation == Isolation::RepeatableRead).then(|| view.clone());
        Ok(view)
    }

    fn writer(&mut self) -> SqlResult<&mut dyn Writer> {
        Err(SqlError::new(SqlState::READ_ONLY_SQL_TRANSACTION, "cannot write on a replica")
            .with_hint("Send this statement to the primary."))
    }

    fn savepoint(&mut self) -> Savepoint {
        Savepoint::default()
    }

    async fn rollback_to(&mut self, _: Savepoint) -> SqlResult<()> {
        Ok(())
    }

    fn rests_on(&self) -> Lsn {
        Lsn::ZERO
    }

    async fn commit(self: Box<Self>) -> SqlResult<Lsn> {
        Ok(Lsn::ZERO)
    }
}
