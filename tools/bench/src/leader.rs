//! Which host of the primary's URL takes writes, so that a night outlasts a failover.
//!
//! Invariant: a writer gives a session up only once the server has ended it, or another host leads. Nothing that the
//! session was sent can commit after that, so the writer can look up what did. With one host nothing is waited out.

use std::convert::Infallible;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::future::select_ok;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};
use tokio_postgres::{Client, SimpleQueryMessage};

use crate::node::{Node, RETRY_PAUSE, retry};

/// A leader that acknowledges no heartbeat for this long may have been replaced.
const SUSPECT_AFTER: Duration = Duration::from_millis(200);
const SEARCH_TIMEOUT: Duration = Duration::from_millis(500);

/// The session is gone, and what it had in flight is in doubt.
#[derive(Debug)]
pub struct SessionLost;

impl std::fmt::Display for SessionLost {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("the session with the primary was lost")
    }
}

impl std::error::Error for SessionLost {}

/// Whether an error with this SQLSTATE ends or refuses a session because its node does not lead.
pub fn ends_session(state: &str) -> bool {
    state.starts_with("08") || state.starts_with("57P")
}

fn is_session_lost(error: &anyhow::Error) -> bool {
    match error.downcast_ref::<tokio_postgres::Error>() {
        Some(error) => error.code().is_none_or(|state| ends_session(state.code())),
        None => error.is::<SessionLost>() || error.is::<std::io::Error>(),
    }
}

#[derive(Clone)]
pub struct Leader {
    hosts: Vec<Node>,
    /// An index into `hosts`.
    current: watch::Sender<usize>,
    patience: Duration,
}

/// A connection, with the host that it goes to.
pub struct Session<T> {
    connection: T,
    host: usize,
}

impl Leader {
    pub async fn find(primary: &Node, patience: Duration) -> Result<Leader> {
        let leader = Leader { hosts: primary.hosts(), current: watch::Sender::new(0), patience };
        if leader.may_change() {
            let found = retry(patience, |_| true, || leader.search()).await;
            leader.current.send_replace(found.context("no host of --primary takes writes")?);
        }
        Ok(leader)
    }

    fn may_change(&self) -> bool {
        self.hosts.len() > 1
    }

    /// Asks all hosts at once, so that a silent one costs nothing.
    async fn search(&self) -> Result<usize> {
        let asks = self.hosts.iter().enumerate().map(|(index, host)| {
            Box::pin(async move {
                let replies = host.connect().await?.simple_query("SHOW transaction_read_only").await?;
                let says_off = |reply: &_| matches!(reply, SimpleQueryMessage::Row(row) if row.get(0) == Some("off"));
                ensure!(replies.iter().any(says_off), "{host} is read-only");
                Ok(index)
            })
        });
        Ok(select_ok(asks).await?.0)
    }

    /// Looks for the leader whenever the heartbeat stalls. One that is paused or powerless closes no connection.
    ///
    /// `silence` says how long ago the last heartbeat was acknowledged.
    pub async fn keep_track(&self, silence: impl Fn() -> Duration) -> Infallible {
        loop {
            sleep(RETRY_PAUSE).await;
            if self.may_change()
                && silence() > SUSPECT_AFTER
                && let Ok(Ok(found)) = timeout(SEARCH_TIMEOUT, self.search()).await
            {
                self.current.send_if_modified(|current| std::mem::replace(current, found) != found);
            }
        }
    }

    /// Calls `open` on the leader, and waits out an election.
    pub async fn open<T, F: Future<Output = Result<T>>>(&self, open: impl Fn(Node) -> F) -> Result<Session<T>> {
        let attempt = || async {
            let host = *self.current.borrow();
            Ok(Session { connection: self.while_led_by(host, open(self.hosts[host].clone())).await?, host })
        };
        if self.may_change() { retry(self.patience, |_| true, attempt).await } else { attempt().await }
    }

    /// Runs `work` on the session. `None` if a failover ended that first, and so another must be opened.
    pub async fn attempt<T, R, F: Future<Output = Result<R>>>(
        &self,
        session: Session<T>,
        work: impl FnOnce(T) -> F,
    ) -> Result<Option<R>> {
        match self.while_led_by(session.host, work(session.connection)).await {
            Err(error) if self.may_change() && is_session_lost(&error) => Ok(None),
            outcome => outcome.map(Some),
        }
    }

    async fn while_led_by<T>(&self, host: usize, work: impl Future<Output = Result<T>>) -> Result<T> {
        let mut current = self.current.subscribe();
        tokio::select! {
            biased;
            outcome = work => outcome,
            _ = current.wait_for(|current| *current != host) => Err(SessionLost.into()),
        }
    }

    /// For work that may be done twice: repeats it, on a new connection each time, until no failover gets in its way.
    pub async fn insist<R, F: Future<Output = Result<R>>>(&self, work: impl Fn(Client) -> F) -> Result<R> {
        loop {
            if let Some(done) = self.attempt(self.connect().await?, &work).await? {
                return Ok(done);
            }
        }
    }

    pub async fn connect(&self) -> Result<Session<Client>> {
        self.open(|host| async move { host.connect().await }).await
    }
}
