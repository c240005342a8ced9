//! Opens a side connection again, so that its loss does not end the session. That would cost the
//! sender too, whose successor sends every open job again while commits wait.
//!
//! What may be done again depends on what the connection held:
//!
//! | It held | What follows its loss |
//! |---|---|
//! | Nothing, or what one statement sets up | It [repeats](Connection::repeat_if_lost) the query by itself |
//! | Prepared statements, or work of several steps | Its task asks a [`Reopener`] for another, and starts over |
//! | A transaction, and so a snapshot | Nothing is repeated. The copy that needed it fails |
//! | The claim to the slot | It is the sender's own connection, and the session ends |
//!
//! Invariant: a new connection reaches the very server that the session is pinned to. If that has
//! restarted, is shutting down or will not let us in, the session ends within a second, as it must:
//! the next one judges the server's history, and a shutdown waits for our sender.

use std::time::Duration;

use freshet_net::sql_client::Server;
use futures::FutureExt;
use futures::future::BoxFuture;
use tokio::time::{Instant, sleep, timeout};
use tracing::info;

use super::Connection;
use crate::{Interruption, Result};

/// Before each login. A server that is full has room again once the lost connection's process has gone.
const LOGIN_PAUSES: [Duration; 3] = [Duration::from_millis(10), Duration::from_millis(100), Duration::from_millis(300)];
/// It allows for name servers that are down.
const LOGIN_TIMEOUT: Duration = Duration::from_secs(12);
/// Work that fails on every new connection for this long ends the session, which reports why.
const PATIENCE: Duration = Duration::from_secs(5);

/// Replaces one task's connection whenever that fails.
pub(crate) struct Reopener {
    server: Server,
    is_for_replication: bool,
    /// Runs first on each new connection.
    setup: String,
    /// The first failure since the task last got anything done.
    failing_since: Option<Instant>,
}

impl Reopener {
    /// For ordinary connections to a session's server.
    pub fn new(server: &Server) -> Reopener {
        Reopener { server: server.clone(), is_for_replication: false, setup: String::new(), failing_since: None }
    }

    /// The same for replication connections that do not stream.
    pub fn for_replication(server: &Server) -> Reopener {
        Reopener { is_for_replication: true, ..Reopener::new(server) }
    }

    /// Call this after each round of work that has succeeded.
    pub fn note_progress(&mut self) {
        self.failing_since = None;
    }

    /// A connection in place of one that has failed, or `why` again if the session must end.
    ///
    /// It is boxed because a login runs queries, which may come here.
    pub fn after(&mut self, why: Interruption) -> BoxFuture<'_, Result<Connection>> {
        async move {
            let has_patience = self.failing_since.get_or_insert_with(Instant::now).elapsed() < PATIENCE;
            if !matches!(why, Interruption::Reconnect(_)) || !has_patience || self.server.pin().is_none() {
                return Err(why);
            }
            for pause in LOGIN_PAUSES {
                sleep(pause).await;
                match timeout(LOGIN_TIMEOUT, self.open()).await {
                    Ok(Ok(connection)) => {
                        info!("a side connection has been opened again: {why}");
                        return Ok(connection);
                    }
                    Ok(Err(Interruption::Reconnect(_))) => {}
                    Ok(Err(_)) | Err(_) => break,
                }
            }
            Err(why)
        }
        .boxed()
    }

    async fn open(&self) -> Result<Connection> {
        let mut connection = match self.is_for_replication {
            true => Connection::for_replication(&self.server).await?,
            false => Connection::for_sql(&self.server).await?,
        };
        if !self.setup.is_empty() {
            connection.execute(&self.setup).await?;
        }
        Ok(connection)
    }
}

impl Connection {
    /// From now on `ask`, `ask_each` and `execute` run again on a new connection if this one fails outside a
    /// transaction. So each must be harmless if it runs twice, and rely on no state but that of [`Connection::set_up`].
    pub fn repeat_if_lost(self, reopener: Reopener) -> Connection {
        Connection { reopener: Some(reopener.into()), ..self }
    }

    /// Runs statements now, and again on each connection that replaces this one.
    pub async fn set_up(&mut self, statements: &str) -> Result<()> {
        self.execute(statements).await?;
        if let Some(reopener) = &mut self.reopener {
            reopener.setup += &format!("{statements};");
        }
        Ok(())
    }

    /// Passes on a query's outcome, or gives `None` if there is a new connection on which to repeat it.
    pub async fn settle<T>(&mut self, outcome: Result<T>) -> Result<Option<T>> {
        let Some(reopener) = self.reopener.as_mut().filter(|_| !self.is_in_transaction) else {
            return outcome.map(Some);
        };
        match outcome {
            Ok(answer) => {
                reopener.note_progress();
                Ok(Some(answer))
            }
            Err(why) => {
                self.socket.close();
                let connection = reopener.after(why).await?;
                *self = Connection { reopener: self.reopener.take(), ..connection };
                Ok(None)
            }
        }
    }

    /// Replaces this connection after its task has failed, or gives `why` again if the session must end.
    pub async fn reopen(&mut self, reopener: &mut Reopener, why: Interruption) -> Result<()> {
        // Its process may still hold a snapshot, or the last place under a limit on connections.
        self.socket.close();
        *self = reopener.after(why).await?;
        Ok(())
    }
}
