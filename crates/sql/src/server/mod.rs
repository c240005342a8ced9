//! Accepts connections, and gives each a task of its own.

mod login;
mod registry;

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use freshet_log::env::{Connection, Env, Listener, Priority, Task};
use freshet_types::database::Database;
use freshet_types::{Fault, Lsn, SqlResult, SqlState, Timestamp};
use registry::Registry;
use tokio::sync::Semaphore;
use tokio::time::timeout;

use crate::client::{Client, Severity};
use crate::plan::Helpers;
use crate::report::Reports;
use crate::session::Session;
use crate::statement::{Context, Interrupt};

/// Connections beyond `connections_max`, so that a full node can still hear a cancel or say why it refuses.
const SPARE_CONNECTIONS: usize = 64;
const LOGIN_TIMEOUT: Duration = Duration::from_secs(20);
const FAREWELL_TIMEOUT: Duration = Duration::from_secs(5);
const ACCEPT_PAUSE: Duration = Duration::from_millis(100);

#[derive(Clone, Debug)]
pub struct SqlOptions {
    /// What all running reports may use together.
    pub query_memory_bytes: u64,
    pub query_threads: usize,
    /// Where reports put what does not fit in memory.
    pub spill_dir: PathBuf,
    pub connections_max: usize,
}

/// Serves SQL clients until the task is stopped, which ends every session and rolls its transaction back.
pub fn serve(
    env: &Env,
    listener: Box<dyn Listener>,
    database: Arc<dyn Database>,
    options: SqlOptions,
) -> Result<Task, Fault> {
    let reports = Arc::new(Reports::new(options.query_memory_bytes, options.query_threads, &options.spill_dir)?);
    let helpers = Arc::new(Helpers::new(options.query_threads));
    let server =
        Server { env: env.clone(), database, reports, helpers, registry: Registry::new(options.connections_max) };
    let connections_max = options.connections_max + SPARE_CONNECTIONS;
    Ok(env.spawn("sql-listener", Priority::Normal, Arc::new(server).accept(listener, connections_max)))
}

struct Server {
    env: Env,
    database: Arc<dyn Database>,
    reports: Arc<Reports>,
    helpers: Arc<Helpers>,
    registry: Registry,
}

impl Server {
    async fn accept(self: Arc<Self>, mut listener: Box<dyn Listener>, connections_max: usize) -> Result<(), Fault> {
        let places = Arc::new(Semaphore::new(connections_max));
        let mut connections = Connections { server: self.clone(), tasks: Vec::new() };
        loop {
            let place = places.clone().acquire_owned().await.expect("the semaphore is never closed");
            let (socket, peer) = match listener.accept().await {
                Ok(accepted) => accepted,
                Err(error) => {
                    tracing::warn!(%error, "cannot accept a SQL client; check the limit on open files");
                    tokio::time::sleep(ACCEPT_PAUSE).await;
                    continue;
                }
            };
            let server = self.clone();
            connections.tasks.retain(|task| !task.has_ended());
            connections.tasks.push(self.env.spawn("session", Priority::Normal, async move {
                server.converse(socket, &peer).await;
                drop(place);
                Ok(())
            }));
        }
    }

    async fn converse(&self, socket: Connection, peer: &str) {
        let mut client = Client::new(socket, self.database.clone());
        if let Err(error) = self.run_session(&mut client).await {
            tracing::debug!(peer, %error, "a SQL connection ended");
            if error.state != SqlState::CONNECTION_FAILURE {
                client.replies.report(Severity::Fatal, &error);
            }
        }
        let _ = timeout(FAREWELL_TIMEOUT, client.replies.flush()).await;
    }

    async fn run_session(&self, client: &mut Client) -> SqlResult<()> {
        let login = timeout(LOGIN_TIMEOUT, login::log_in(client, self)).await;
        let Some((settings, seat)) = login.map_err(|_| login::timed_out())?? else { return Ok(()) };
        Session::new(client, settings, self.context(seat.interrupt()), self.env.clock.clone()).run().await
    }

    fn context(&self, interrupt: Interrupt) -> Context {
        Context {
            transaction_time: Timestamp::default(),
            statement_time: Timestamp::default(),
            random: self.env.random.clone(),
            database: self.database.clone(),
            interrupt,
            reports: self.reports.clone(),
            helpers: self.helpers.clone(),
            read_only: false,
            after: Lsn::ZERO,
        }
    }
}

/// Waits for its tasks when dropped, so that no transaction outlives the server.
struct Connections {
    server: Arc<Server>,
    tasks: Vec<Task>,
}

impl Drop for Connections {
    fn drop(&mut self) {
        let stopped = futures::future::join_all(self.tasks.drain(..).map(Task::stop));
        let interrupt_the_busy = async { self.server.registry.stop_all() };
        futures::executor::block_on(tokio::task::unconstrained(futures::future::join(stopped, interrupt_the_busy)));
    }
}
