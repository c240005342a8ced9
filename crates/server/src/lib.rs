//! PostgreSQL's wire protocol, and sessions. One server fronts primary and replica alike, through [`Database`].
//!
//! ```text
//! login, authentication        from a socket to a user
//! binding, revocations         a login as a source's role; taking rights from open sessions
//! registry, limits             how many sessions, how long, and how to cancel one
//! scheduler                    which thread a session runs on
//! client                       a socket as messages; holds replies until they are durable
//! session                      the simple and extended protocols, transaction blocks, settings
//! source_defaults              what a session behind PostgreSQL starts with
//! copy                         COPY in both directions
//! ```

mod authentication;
mod binding;
mod client;
mod copy;
mod limits;
mod login;
mod registry;
mod revocations;
mod scheduler;
mod session;
mod source_defaults;

use std::panic::AssertUnwindSafe;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use freshet_env::{Acceptor, Connection, Env, HandshakeQueue, Listener, Priority, Task};
use freshet_log::names::KeptNames;
use freshet_net::credentials::Logins;
use freshet_query::Reports;
use freshet_sql::activity::Activity;
use freshet_sql::indexes::Indexes;
use freshet_sql::memory::{Backlogs, Memory};
use freshet_sql::plan::{Helpers, Plans};
use freshet_sql::rights::MirroredGrants;
use freshet_sql::statement::{Cluster, Context, Runtime, SessionState, User};
use freshet_sql::statistics::Statistics;
use freshet_types::database::{Database, Sessions};
use freshet_types::{Fault, SqlError, SqlResult, SqlState};
use futures::future::OptionFuture;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
pub use limits::Limits;
use login::Login;
use registry::Registry;
use scheduler::Scheduler;
use tokio::time::{Instant, timeout, timeout_at};

use crate::client::{Client, Severity};
use crate::revocations::Revocations;
use crate::session::Session;
use crate::source_defaults::{Binding, SourceDefaultsCache};

/// Connections beyond `connections_max`, so that a full node can still hear a cancel or say why it refuses.
const SPARE_CONNECTIONS: usize = 64;
const HANDSHAKES: HandshakeQueue = HandshakeQueue { length_max: 256, wait_max: Duration::from_secs(5) };
const FAREWELL_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Clone)]
pub struct SqlOptions {
    /// What all analytical queries and sessions may use together.
    pub query_memory_bytes: u64,
    pub query_threads: usize,
    /// Where analytical queries and sessions put what does not fit in memory.
    pub spill_dir: PathBuf,
    /// The names of a PostgreSQL source's roles, past and present.
    pub role_names: Arc<KeptNames>,
    /// The database is a kept copy of lost commits, which no source will add to.
    pub is_salvage: bool,
    pub cluster: Cluster,
    /// Where sessions record what they do.
    pub statistics: Arc<Statistics>,
    /// `None` on a node that keeps no indexes.
    pub indexes: Option<Arc<Indexes>>,
    pub limits: Limits,
    /// Without them there is no TLS, and any of [`Env::callers`] may log in and write.
    pub logins: Option<Logins>,
}

/// Serves SQL clients until the task is stopped, which ends every session and rolls its transaction back.
pub fn serve(
    env: &Env,
    listener: Box<dyn Listener>,
    sessions: Arc<dyn Sessions>,
    options: SqlOptions,
) -> Result<Task, Fault> {
    let reports = Arc::new(Reports::new(options.query_memory_bytes, options.query_threads, &options.spill_dir)?);
    let answers = Backlogs::new(env, options.spill_dir.clone(), "answer");
    let memory = Memory::new(options.query_memory_bytes as usize, reports.reservation("sessions"), answers);
    let node = Arc::downgrade(&sessions);
    let report = move |wait| node.upgrade().into_iter().for_each(|node| node.note_queueing(wait));
    let env_of_sessions = Scheduler::within(env, options.query_threads, options.query_memory_bytes, report)?;
    let (helpers, plans) = (
        Arc::new(Helpers::new(options.query_threads)),
        Arc::new(Plans::new(options.indexes, options.query_memory_bytes as usize)),
    );
    let SqlOptions { cluster, statistics, limits, logins, spill_dir, role_names, is_salvage, .. } = options;
    let binding = match (is_salvage, &logins) {
        (false, _) => Binding::ToSource,
        (true, Some(_)) => Binding::AsKept,
        (true, None) => Binding::Off,
    };
    let (registry, logins) = (Arc::new(Registry::new(limits.connections_max)), logins.map(Arc::new));
    let server = Server {
        env: env_of_sessions,
        memory,
        backlogs: Backlogs::new(env, spill_dir, "input"),
        sessions,
        cluster,
        statistics,
        reports,
        helpers,
        plans,
        source_defaults: Arc::new(SourceDefaultsCache::new(role_names, binding)),
        mirrored_grants: Arc::default(),
        registry,
        limits,
        logins,
    };
    let revocations = Revocations {
        sessions: server.sessions.clone(),
        registry: server.registry.clone(),
        logins: server.logins.clone(),
        source_defaults: server.source_defaults.clone(),
    };
    let revocations = env.spawn("revocations", Priority::Normal, revocations.run());
    Ok(env.spawn("session-logins", Priority::Normal, Arc::new(server).accept(listener, revocations)))
}

struct Server {
    env: Env,
    memory: Arc<Memory>,
    backlogs: Arc<Backlogs>,
    sessions: Arc<dyn Sessions>,
    cluster: Cluster,
    statistics: Arc<Statistics>,
    reports: Arc<Reports>,
    helpers: Arc<Helpers>,
    plans: Arc<Plans>,
    source_defaults: Arc<SourceDefaultsCache>,
    mirrored_grants: Arc<MirroredGrants>,
    registry: Arc<Registry>,
    limits: Limits,
    logins: Option<Arc<Logins>>,
}

impl Server {
    async fn accept(self: Arc<Self>, listener: Box<dyn Listener>, revocations: Task) -> Result<(), Fault> {
        let acceptor = Acceptor::new(&self.env, "session", self.limits.connections_max + SPARE_CONNECTIONS, HANDSHAKES);
        let mut connections = Connections { server: self.clone(), acceptor, revocations: Some(revocations) };
        let port = listener.address();
        let greet = |socket, peer: String| {
            let admitted = self.env.callers.admit(&port, &peer);
            AssertUnwindSafe(self.clone().greet(socket, peer, admitted))
                .catch_unwind()
                .map(|outcome| outcome.ok().flatten())
        };
        connections.acceptor.receive(listener, greet).await
    }

    /// Returns the session of a client that has shown who it is. `admitted` is the verdict on its socket's owner.
    async fn greet(
        self: Arc<Self>,
        socket: Connection,
        peer: String,
        admitted: Result<(), String>,
    ) -> Option<impl Future<Output = ()>> {
        let deadline = Instant::now() + self.limits.login_timeout;
        let (socket, identity) = match &self.logins {
            None => (socket, None),
            Some(logins) => timeout_at(deadline, authentication::encrypt(socket, logins)).await.ok()?.ok()?,
        };
        let mut client = Client::new(socket, self.memory.clone(), self.backlogs.clone(), self.limits.send_timeout);
        let identified = timeout_at(deadline, login::identify(&mut client, &self, identity, admitted)).await;
        match identified.unwrap_or_else(|_| Err(login::timed_out())) {
            Ok(Some(login)) => Some(async move {
                let outcome = self.run_session(&mut client, login, &peer).await;
                part(client, &peer, outcome).await;
            }),
            outcome => {
                part(client, &peer, outcome.map(drop)).await;
                None
            }
        }
    }

    async fn run_session(&self, client: &mut Client, mut login: Login, peer: &str) -> SqlResult<()> {
        let (settings, slot) = login.admit(client, self, peer).await?;
        let _claim = self.memory.for_connection()?;
        let _counted = self.statistics.sessions.enter(&slot.activity);
        login.user.name = slot.activity.user.clone();
        let context = self.context(login.user, login.database.clone(), slot.activity.clone());
        // In a set of its own it is polled only when it is woken, and not with each of the session's messages.
        let mut ended = FuturesUnordered::from_iter([async {
            tokio::select! {
                () = login.database.ended() => role_ended(),
                () = slot.activity.terminate.notified() => terminated(),
            }
        }]);
        let mut session = Session::new(client, settings, context, self.env.clock.clone(), &self.source_defaults);
        let outcome = tokio::select! {
            biased;
            ended = ended.next() => Err(ended.expect("the set is not empty")),
            outcome = session.run() => outcome,
        };
        // Its advisory locks and its row in `pg_stat_activity` go with the slot. Whoever sees them gone must see its commits.
        let _ = login.database.durable(session.leave()).await;
        outcome
    }

    fn context(&self, user: User, database: Arc<dyn Database>, activity: Arc<Activity>) -> Context {
        let (random, helpers, plans) = (self.env.random.clone(), self.helpers.clone(), self.plans.clone());
        let runtime = Runtime {
            cluster: self.cluster.clone(),
            statistics: self.statistics.clone(),
            logins: self.logins.clone(),
            activities: self.registry.activities(),
            ..Runtime::new(random, database, self.reports.clone(), helpers, plans, self.memory.clone())
        };
        let interrupt = activity.interrupt.clone();
        Context {
            session: SessionState { user, activity, ..SessionState::default() },
            interrupt,
            ..Context::new(runtime)
        }
    }
}

fn terminated() -> SqlError {
    SqlError::new(SqlState::ADMIN_SHUTDOWN, "terminating connection due to administrator command")
}

fn role_ended() -> SqlError {
    SqlError::new(SqlState::ADMIN_SHUTDOWN, "terminating connection because this node's role has changed").with_hint(
        "Connect again. A URL that names every voter, with target_session_attrs=read-write, finds the leader.",
    )
}

async fn part(client: Client, peer: &str, outcome: SqlResult<()>) {
    if let Err(error) = outcome {
        match error.state {
            // Without the name, which may be a password in the wrong field.
            SqlState::INVALID_PASSWORD => tracing::info!(peer, "a login was refused: wrong user or password"),
            _ => tracing::debug!(peer, %error, "a SQL connection ended"),
        }
        if !error.is_own(SqlState::CONNECTION_FAILURE) {
            client.replies.report(Severity::Fatal, &error);
        }
    }
    let _ = timeout(FAREWELL_TIMEOUT, client.replies.close()).await;
}

/// Waits for its tasks when dropped, so that no transaction outlives the server.
struct Connections {
    server: Arc<Server>,
    acceptor: Acceptor,
    /// `None` once it has been stopped.
    revocations: Option<Task>,
}

impl Drop for Connections {
    fn drop(&mut self) {
        let stopped = self.acceptor.stop();
        let interrupt_the_busy = async {
            self.server.registry.stop_all();
            OptionFuture::from(self.revocations.take().map(Task::stop)).await;
        };
        futures::executor::block_on(tokio::task::unconstrained(futures::future::join(stopped, interrupt_the_busy)));
    }
}
