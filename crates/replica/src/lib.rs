//! A replica follows the stream, applies it to a store, and serves snapshots of that store.
//!
//! ```text
//!   commit lane ─→ commit log ─→ applier ──── commits, and moves the snapshot ───→ store ─→ reports
//!   bulk lane ───→ spools ─────→ stagers ──── invisible versions ────────────────↗
//!                     └─→ other replicas
//! ```
//!
//! All that it holds can be fetched again, so nothing on the way to a reader waits for a sync. In
//! return, after a start it answers only once it has reached a position that the primary gave after
//! that start: whatever it lost, nobody sees it go back in time.

#![cfg_attr(not(test), warn(clippy::disallowed_methods, clippy::disallowed_types))]

mod applier;
mod backlog_limit;
mod collations;
mod comparing;
mod counting;
mod directory;
mod halted_tables;
mod held_place;
mod kept_copies;
mod last_copy;
mod later_exclusions;
mod moved_aside;
mod narrow_store;
mod narrowed_copies;
mod node;
pub mod offline;
mod passing;
mod peers;
mod readiness;
mod reads;
mod salvage;
mod shared_question;
mod silence;
mod slow_commits;
mod source_history;
mod staging;
mod staleness;
mod status;
mod stopgap;
mod supervisor;
mod upstreams;

use std::fmt;
use std::path::PathBuf;
use std::str::FromStr;
use std::sync::Arc;
use std::time::Duration;

use freshet_env::{Env, Listener, Priority, Task};
use freshet_log::LogOptions;
use freshet_log::names::KeptNames;
use freshet_net::peer;
use freshet_net::status::NodeStatus;
use freshet_store::EngineKind;
use freshet_types::Fault;
use freshet_types::database::{Database, IndexSource};

use crate::node::Node;
use crate::reads::Reads;

/// A commit may have to wait while this much is sealed, which takes a tenth of a second or less.
const SEAL_BYTES_MAX: u64 = 16 << 20;
/// The default of [`ReplicaOptions::source_silence_max`], which outlasts an ordinary failover.
pub const SOURCE_SILENCE_MAX: Duration = Duration::from_secs(5 * 60);

#[derive(Clone)]
pub struct ReplicaOptions {
    pub data: PathBuf,
    /// Decoders or other replicas, in order of preference.
    pub upstreams: Vec<String>,
    pub memory_bytes: u64,
    /// How many threads the machine can run at once.
    pub processors: u64,
    /// `None` follows the free disk.
    pub retain_bytes: Option<u64>,
    pub apply: Apply,
    /// How much of a large transaction is sealed at a time. `None` suits it to the memory, and zero seals nothing.
    pub seal_bytes: Option<u64>,
    /// Behind PostgreSQL, the replica calls itself not ready once it has had no vouch for this long.
    /// Zero is no bound. Each session passes its own bound to [`Database::check_silence`].
    pub source_silence_max: Duration,
    /// The files in `data` that a copy of lost commits needs too, to be a data directory.
    pub inherited_files: &'static [&'static str],
    /// `data` is such a copy, which is to be served as it is.
    pub is_salvage: bool,
    /// That copy shows even what has been excluded since it was made.
    pub lifts_exclusions: bool,
    /// The names that the source's roles have had, which the replica shares with its peers.
    pub role_names: Arc<KeptNames>,
    /// Says which indexes the store builds ahead of the queries that use them.
    pub indexes: Option<Arc<dyn IndexSource>>,
    pub engine: EngineKind,
    pub log: LogOptions,
    /// Answers [`peer::Request::StatusReports`].
    pub gossip: Option<Arc<dyn peer::Service>>,
}

impl ReplicaOptions {
    pub fn new(data: PathBuf, upstreams: Vec<String>) -> ReplicaOptions {
        ReplicaOptions {
            data,
            upstreams,
            memory_bytes: 512_000_000,
            processors: 1,
            retain_bytes: None,
            apply: Apply::default(),
            seal_bytes: None,
            source_silence_max: SOURCE_SILENCE_MAX,
            inherited_files: &[],
            is_salvage: false,
            lifts_exclusions: false,
            role_names: Arc::default(),
            indexes: None,
            engine: EngineKind::Rocks,
            log: LogOptions::default(),
            gossip: None,
        }
    }

    fn batch_bytes(&self) -> u64 {
        self.seal_bytes.unwrap_or((self.memory_bytes / 32).min(SEAL_BYTES_MAX))
    }

    /// How many more threads apply a backlog, and how many more stage one, than on a small machine. Each takes two
    /// processors beyond the first four, and two gibibytes of memory.
    fn further_workers(&self) -> u64 {
        (self.processors.saturating_sub(4) / 2).min(self.memory_bytes >> 31).min(4)
    }

    /// How many more stagers there are for tables' copies alone: one for each gibibyte of memory, up to six.
    fn copy_stagers(&self) -> u64 {
        (self.memory_bytes >> 30).min(6)
    }
}

/// When a large transaction's rows are written to the store.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Apply {
    /// As they arrive, so that its commit has nothing left to do.
    #[default]
    Eager,
    /// Once it has committed. Every later commit waits meanwhile.
    AtCommit,
}

impl fmt::Display for Apply {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Apply::Eager => "eager",
            Apply::AtCommit => "at-commit",
        })
    }
}

impl FromStr for Apply {
    type Err = String;

    fn from_str(text: &str) -> Result<Apply, String> {
        match text {
            "eager" => Ok(Apply::Eager),
            "at-commit" => Ok(Apply::AtCommit),
            _ => Err("expected eager or at-commit".into()),
        }
    }
}

pub struct Replica {
    node: Arc<Node>,
    peers: Task,
    runner: Task,
}

impl Replica {
    pub fn start(env: &Env, options: ReplicaOptions, peers: Box<dyn Listener>) -> Result<Replica, Fault> {
        let refusal = match (options.is_salvage, kept_copies::is_kept_copy(env, &options.data)) {
            (true, false) if !matches!(directory::DataDirectory::new(env, &options).current_store(), Ok(Some(_))) => {
                Some(
                    "--salvage serves only a kept copy, as `freshet status` names them, or a stopped replica's directory",
                )
            }
            (false, true) => Some("--data is a kept copy of lost commits; pass --salvage to read it"),
            (false, false) if options.upstreams.is_empty() => {
                Some("a replica needs a decoder or another replica to follow; pass --upstream")
            }
            _ => None,
        };
        if let Some(why) = refusal {
            return Err(Fault::Setup(why.into()));
        }
        let node = Arc::new(Node::new(env, options, peers.address()));
        let runner = match node.options.is_salvage {
            true => env.spawn("replica", Priority::Normal, salvage::run(node.clone(), salvage::open(&node)?)),
            false => env.spawn("replica", Priority::Normal, supervisor::run(node.clone())),
        };
        Ok(Replica { peers: peer::serve(env, peers, node.clone()), runner, node })
    }

    pub fn database(&self) -> Arc<dyn Database> {
        Arc::new(Reads(self.node.clone()))
    }

    pub fn status(&self) -> NodeStatus {
        self.node.status()
    }

    pub async fn stop(mut self) {
        self.peers.stop().await;
        self.node.stopping.cancel();
        self.runner.join().await;
    }
}
