//! A voter: a WAL, a store, and a part in the group's Raft. It replays the WAL while it follows, and runs a
//! [`Primary`] on the same store for each term that it leads.
//!
//! Positions that a deposed leader gave out, and that were never committed, are used again by the next. So a session
//! keeps the [`Database`] that it logged in to, and ends with it.

mod base_backup;
pub(crate) mod behind;
mod lifecycle;
mod peers;
mod standby;
mod status;
mod term;

use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use freshet_consensus::{Group, GroupOptions};
use freshet_env::{Env, Listener, Priority, Task};
use freshet_net::peer::{self, Broken, Link, Request, Service};
use freshet_net::status::{CopyProgress, NodeStatus, Totals};
use freshet_store::Store;
use freshet_stream::Trouble;
use freshet_types::database::{Database, Sessions};
use freshet_types::{DatabaseId, Fault, SqlError, SqlResult, SqlState};
use parking_lot::{Mutex, RwLock};
use tokio::sync::{oneshot, watch};
use tokio_util::sync::CancellationToken;

use self::behind::Followers;
use self::lifecycle::Lifecycle;
use self::standby::Standby;
use crate::{Primary, PrimaryOptions, budget};

pub struct Voter {
    node: Arc<Node>,
    peers: Option<Task>,
    lifecycle: Task,
}

/// What a voter's tasks, sessions and peers share.
struct Node {
    env: Env,
    options: PrimaryOptions,
    listening_at: String,
    group: Group,
    /// While it takes part.
    store: RwLock<Option<Store>>,
    database: Mutex<Option<DatabaseId>>,
    role: watch::Sender<Role>,
    followers: Followers,
    trouble: Trouble,
    copying: Mutex<Option<CopyProgress>>,
    /// Of its base backups, and of the terms that it has led before the present one.
    totals: Mutex<Totals>,
    stopping: CancellationToken,
}

#[derive(Clone, Default)]
enum Role {
    /// It has yet to catch up.
    #[default]
    None,
    Standby(Standby),
    Primary(Primary),
}

impl Voter {
    /// Returns at once. A fault that the voter cannot mend by itself halts the node.
    pub fn start(env: &Env, options: PrimaryOptions, peers: Box<dyn Listener>) -> Result<Voter, Fault> {
        // The receiver goes first, or a fault that came at once would be sent to it and lost.
        let (nobody, _) = oneshot::channel();
        let mut voter = Voter::launch(env, options, Some(peers.address()), nobody);
        voter.peers = Some(peer::serve(env, peers, voter.node.clone()));
        Ok(voter)
    }

    /// A lone voter that no other node can reach. Returns once it leads.
    pub(crate) async fn start_alone(env: &Env, options: PrimaryOptions) -> Result<(Voter, Primary), Fault> {
        let (report, fault) = oneshot::channel();
        let voter = Voter::launch(env, options, None, report);
        let mut role = voter.node.role.subscribe();
        tokio::select! {
            biased;
            fault = fault => return Err(fault.unwrap_or(Fault::Stopping)),
            _ = role.wait_for(|role| matches!(role, Role::Primary(_))) => {}
        }
        let primary = voter.primary().ok_or(Fault::Stopping)?;
        Ok((voter, primary))
    }

    /// A fault goes to `report` for as long as its receiver is kept, and halts the node after.
    fn launch(env: &Env, options: PrimaryOptions, address: Option<String>, report: oneshot::Sender<Fault>) -> Voter {
        let (is_reachable, listening_at) = (address.is_some(), address.unwrap_or("nowhere".into()));
        let group = GroupOptions {
            listening_at: listening_at.clone(),
            voters: options.voters.clone(),
            election_timeout: options.election_timeout,
            cache_bytes: budget::entry_cache_bytes(&options),
            is_restoring: options.is_restoring,
        };
        let node = Arc::new(Node {
            env: env.clone(),
            options,
            listening_at,
            group: Group::new(env, group),
            store: RwLock::default(),
            database: Mutex::default(),
            role: watch::Sender::default(),
            followers: Followers::default(),
            trouble: Trouble::default(),
            copying: Mutex::default(),
            totals: Mutex::default(),
            stopping: CancellationToken::new(),
        });
        let lifecycle = Lifecycle::new(node.clone(), is_reachable);
        let running = async move { lifecycle.run().await.or_else(|fault| report.send(fault)) };
        Voter { node, peers: None, lifecycle: env.spawn("voter", Priority::Normal, running) }
    }

    pub fn sessions(&self) -> Arc<dyn Sessions> {
        self.node.clone()
    }

    pub fn status(&self) -> NodeStatus {
        self.node.status()
    }

    /// While it leads.
    pub fn primary(&self) -> Option<Primary> {
        self.node.primary()
    }

    /// A leader finishes the commits in its log and hands over. The store is flushed, so that the next start has
    /// nothing to replay. Open transactions are lost.
    pub async fn stop(mut self) {
        self.node.stopping.cancel();
        self.lifecycle.join().await;
        if let Some(peers) = self.peers {
            peers.stop().await;
        }
    }
}

impl Node {
    fn primary(&self) -> Option<Primary> {
        match &*self.role.borrow() {
            Role::Primary(primary) => Some(primary.clone()),
            _ => None,
        }
    }

    fn store(&self) -> Result<Store, Broken> {
        self.store.read().clone().ok_or_else(|| Broken::Peer("it has not joined its group yet".into()))
    }

    /// Ends the sessions of the role before.
    fn take_role(&self, role: Role) {
        if let Role::Standby(standby) = self.role.send_replace(role) {
            standby.end();
        }
    }

    /// The database that a session would get, if the voter is ready to answer.
    fn ready_database(&self) -> Option<Arc<dyn Database>> {
        let role = self.role.borrow().clone();
        match role {
            Role::Primary(primary) if primary.node.lease.holds() => Some(Arc::new(primary)),
            Role::Standby(standby) if self.group.is_following() => Some(Arc::new(standby)),
            _ => None,
        }
    }
}

impl Sessions for Node {
    fn open(&self) -> SqlResult<Arc<dyn Database>> {
        self.ready_database().ok_or_else(|| {
            SqlError::new(SqlState::CANNOT_CONNECT_NOW, "this voter is catching up, or has no leader")
                .with_hint("Try again shortly, or use another voter. `freshet status` shows what it is waiting for.")
        })
    }

    fn note_queueing(&self, wait: Duration) {
        if let Role::Primary(primary) = &*self.role.borrow() {
            primary.node.admission.note_queueing(wait);
        }
    }
}

#[async_trait]
impl Service for Node {
    fn database(&self) -> Option<DatabaseId> {
        *self.database.lock()
    }

    async fn answer(&self, request: Request, link: &mut Link) -> Result<(), Broken> {
        let answered = match request {
            Request::StatusReports => peer::refer(&self.options.gossip, request, link).await,
            Request::Group { .. } => self.group.answer(link).await,
            _ => peers::answer(self, request, link).await,
        };
        match answered {
            Err(Broken::Local(damage @ Fault::Damaged { .. })) => {
                self.group.fail(damage);
                Err(Broken::Peer("its WAL is damaged".into()))
            }
            answered => answered,
        }
    }
}
