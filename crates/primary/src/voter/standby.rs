//! What a follower offers to SQL sessions: reads of its store, as on PostgreSQL's hot standby.

use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use freshet_consensus::Group;
use freshet_net::peer::{Broken, RETRY_PAUSE, STALE_AFTER};
use freshet_store::Store;
use freshet_types::database::{Database, Isolation, ReadOnly, Transaction, View};
use freshet_types::{Fault, Lsn, SqlError, SqlResult, SqlState};
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;

const REPLAY_WAIT_MAX: Duration = Duration::from_millis(100);

#[derive(Clone)]
pub struct Standby {
    store: Store,
    group: Group,
    ended: CancellationToken,
}

impl Standby {
    pub fn new(store: Store, group: Group) -> Standby {
        Standby { store, group, ended: CancellationToken::new() }
    }

    /// Waits until it shows every commit that was acknowledged before this call.
    pub async fn catch_up(&self) -> Result<(), Broken> {
        self.reach(self.group.confirm().await?).await;
        Ok(())
    }

    pub fn end(&self) {
        self.ended.cancel();
    }

    async fn reach(&self, lsn: Lsn) {
        self.store.watch_applied().wait_for(|&applied| applied >= lsn).await.expect("we keep the store");
    }
}

#[async_trait]
impl Database for Standby {
    fn begin(&self, isolation: Isolation) -> SqlResult<Box<dyn Transaction>> {
        Ok(Box::new(Reading { standby: self.clone(), isolation, view: None }))
    }

    fn is_replica(&self) -> bool {
        true
    }

    fn position(&self) -> SqlResult<Lsn> {
        Ok(self.store.applied())
    }

    fn term_at(&self, lsn: Lsn) -> SqlResult<Option<u64>> {
        Ok(self.store.history().tip(lsn).term.map(|term| term.id))
    }

    fn check_has_used(&self, lsn: Lsn) -> SqlResult<()> {
        self.store.history().check_has_used(lsn)
    }

    async fn durable(&self, _: Lsn) -> SqlResult<()> {
        Ok(())
    }

    async fn await_replay(&self, lsn: Lsn) {
        let _ = timeout(REPLAY_WAIT_MAX, self.reach(lsn)).await;
    }

    async fn confirm_history(&self, _: Duration) -> SqlResult<()> {
        while self.catch_up().await.is_err() {
            sleep(RETRY_PAUSE).await;
        }
        Ok(())
    }

    async fn await_fresh(&self, _: Duration) -> SqlResult<()> {
        let caught_up = timeout(2 * STALE_AFTER, self.catch_up()).await;
        caught_up.ok().and_then(Result::ok).ok_or_else(|| {
            SqlError::new(SqlState::CANNOT_CONNECT_NOW, "this voter may be staler than max_staleness allows")
                .with_hint("Try again shortly, or use another node. `freshet status` shows what holds it up.")
        })
    }

    async fn ended(&self) {
        self.ended.cancelled().await;
    }
}

struct Reading {
    standby: Standby,
    isolation: Isolation,
    /// Kept only under REPEATABLE READ.
    view: Option<Arc<dyn View>>,
}

impl ReadOnly for Reading {
    fn snapshot(&mut self) -> SqlResult<Arc<dyn View>> {
        if self.standby.ended.is_cancelled() {
            return Err(Fault::Stopping.into());
        }
        let view = self.view.clone().unwrap_or_else(|| Arc::new(self.standby.store.snapshot()));
        self.view = (self.isolation == Isolation::RepeatableRead).then(|| view.clone());
        Ok(view)
    }

    fn refusal(&self) -> SqlError {
        SqlError::new(SqlState::READ_ONLY_SQL_TRANSACTION, "cannot write on a voter that is not the leader")
            .with_hint("Name every voter in the URL, with target_session_attrs=read-write.")
    }
}
