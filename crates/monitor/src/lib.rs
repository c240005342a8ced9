//! What a node's process knows of its own health and of the cluster's.
//!
//! ```text
//!   the role's status ─┬─→ diagnosis ─→ its own report ─→ known nodes ←─ gossip ─→ other nodes
//!   /proc ─→ pressure ─┘       ↑                               │
//!                              └──── the upstream's report ────┘
//! ```
//!
//! All of it runs on two threads of its own, and decides nothing: replication never reads it.

mod dashboard;
mod diagnosis;
mod gossip;
mod history;
pub mod http;
mod http_port;
mod known_nodes;
mod memory;
mod metrics;
pub mod overview;
mod pressure;
pub mod quorum;
mod statements;
pub mod text;
mod warnings;

use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytesize::ByteSize;
use freshet_env::{Env, Priority, Task};
use freshet_net::status::{MemoryStatus, NodeStatus, Pressure, Role};
use freshet_net::status_report::StatusReport;
use freshet_sql::statistics::Statistics;
use freshet_types::{Fault, Lsn, Xid};
use parking_lot::Mutex;

use self::history::{LagHistory, Rate};
use self::known_nodes::KnownNodes;
use self::pressure::PressureMeter;
use self::quorum::Quorum;
use self::statements::RecentTotals;
use self::warnings::LagWarnings;

const SAMPLE_INTERVAL: Duration = Duration::from_millis(200);
/// A status report names the oldest open transactions, and counts the rest.
const TRANSACTIONS_LISTED_MAX: usize = 8;
/// The same for tables that are not streaming. A node's own status lists them all.
const TABLES_LISTED_MAX: usize = 8;

/// Which node a monitor speaks for, as its flags say.
pub struct Identity {
    pub name: Option<String>,
    pub region: Option<String>,
    pub peer_listen: String,
    pub http: String,
    pub data: PathBuf,
}

pub struct Monitor {
    env: Env,
    name: String,
    peer: String,
    region: Option<String>,
    http: String,
    data: PathBuf,
    budget: ByteSize,
    role_status: Box<dyn Fn() -> NodeStatus + Send + Sync>,
    pressure: Mutex<Pressure>,
    history: Mutex<LagHistory>,
    commit_rate: Mutex<Rate>,
    statistics: Arc<Statistics>,
    recent_statements: Mutex<RecentTotals>,
    known_nodes: Mutex<KnownNodes>,
    /// When the upstream last told us of the whole cluster. Locked while we ask.
    refreshed: tokio::sync::Mutex<Option<Instant>>,
}

impl Monitor {
    /// `budget` is what the whole process may keep resident.
    pub fn new(
        env: &Env,
        node: Identity,
        budget: ByteSize,
        role_status: impl Fn() -> NodeStatus + Send + Sync + 'static,
    ) -> Arc<Monitor> {
        let name = node.name.unwrap_or_else(|| public(&node.peer_listen));
        Arc::new(Monitor {
            env: env.clone(),
            known_nodes: Mutex::new(KnownNodes::new(&name)),
            name,
            peer: node.peer_listen,
            region: node.region,
            http: public(&node.http),
            data: node.data,
            budget,
            role_status: Box::new(role_status),
            pressure: Mutex::default(),
            history: Mutex::default(),
            commit_rate: Mutex::default(),
            statistics: Arc::new(Statistics { started: env.clock.now(), ..Statistics::default() }),
            recent_statements: Mutex::default(),
            refreshed: Default::default(),
        })
    }

    pub fn start(self: &Arc<Monitor>) -> [Task; 2] {
        [
            self.env.spawn("monitor", Priority::Normal, self.clone().keep_sampling()),
            self.env.spawn("gossip", Priority::Normal, self.clone().keep_telling()),
        ]
    }

    pub fn name(&self) -> &str {
        &self.name
    }

    /// Where the node's sessions are to record what they do.
    pub fn statistics(&self) -> Arc<Statistics> {
        self.statistics.clone()
    }

    /// In the last minute.
    pub fn worst_lag_seconds(&self) -> Option<f64> {
        self.history.lock().worst_seconds_within(Duration::from_secs(60))
    }

    /// How far the slowest replica has said that it has staged an open transaction.
    pub fn slowest_staged(&self, xid: Xid) -> Option<Lsn> {
        self.known_nodes.lock().slowest_staged(xid, Instant::now())
    }

    pub fn status(&self) -> NodeStatus {
        let status = self.complete((self.role_status)());
        let statements = (status.role != Role::Decoder).then(|| self.recent_statements.lock().status(&self.statistics));
        NodeStatus { statements, ..status }
    }

    fn complete(&self, mut status: NodeStatus) -> NodeStatus {
        let MemoryStatus { resident_bytes, peak_bytes, .. } = memory::resident();
        status.memory =
            MemoryStatus { budget_bytes: self.budget.as_u64(), resident_bytes, peak_bytes, ..status.memory };
        status.disk.free_bytes = self.env.disk.space(&self.data).map_or(0, |space| space.free_bytes);
        status.disk.is_full = self.env.room.check().is_err();
        (status.peer, status.region) = (Some(self.peer.clone()), self.region.clone());
        status.process_id = Some(self.env.process_id.to_string());
        let led = status.group.as_ref().filter(|_| status.is_leader());
        status.one_more_loss = led.map(|group| Quorum::of(group).one_more_loss().to_owned());
        status.pressure = *self.pressure.lock();
        diagnosis::explain(&mut status, self.known_nodes.lock().upstream(Instant::now()));
        status
    }

    fn report(&self) -> StatusReport {
        let mut status = self.status();
        let open_count = status.open_transactions.len();
        status.open_transactions.sort_by_key(|open| open.xid);
        status.open_transactions.truncate(TRANSACTIONS_LISTED_MAX);
        status.commit_times = None;
        status.tables.not_streaming.truncate(TABLES_LISTED_MAX);
        status.tables.refused_columns.truncate(TABLES_LISTED_MAX);
        let follows = match &status.group {
            Some(group) => group.leader.as_ref().and_then(|leader| self.known_nodes.lock().name_of_voter(leader)),
            None => status.upstream.as_ref().and_then(|_| self.known_nodes.lock().follows()),
        };
        let commits_per_second = self.commit_rate.lock().per_second();
        let lag_ms = self.history.lock().worst_ms();
        let (name, http, made) = (self.name.clone(), self.http.clone(), self.env.clock.now());
        StatusReport { name, http, follows, made, open_count, commits_per_second, lag_ms, status }
    }

    async fn keep_sampling(self: Arc<Self>) -> Result<(), Fault> {
        let (mut meter, mut warnings) = (PressureMeter::default(), LagWarnings::default());
        loop {
            tokio::time::sleep(SAMPLE_INTERVAL).await;
            let (status, now) = ((self.role_status)(), Instant::now());
            self.history.lock().note(now, status.lag_seconds);
            self.commit_rate.lock().note(now, status.totals.commits);
            self.recent_statements.lock().note(now, || self.statistics.statements.totals());
            // An idle node's threads have nothing to tell, and a primary may have thousands.
            let is_at_work = status.holdup.is_some() || !status.open_transactions.is_empty();
            let threads = if is_at_work && status.upstream.is_some() { pressure::read_threads() } else { Vec::new() };
            *self.pressure.lock() = meter.note(now, threads, status.pressure.stalled);
            warnings.log(now, &self.complete(status));
        }
    }
}

/// An address that means "every one of this machine's" tells other people nothing, so its name takes that place.
fn public(address: &str) -> String {
    match address.parse::<SocketAddr>() {
        Ok(any) if any.ip().is_unspecified() => {
            let host = std::fs::read_to_string("/proc/sys/kernel/hostname").unwrap_or_default();
            format!("{}:{}", host.trim(), any.port())
        }
        _ => address.to_owned(),
    }
}
