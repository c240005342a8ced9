//! How a member looks to sessions and to peers: like whichever role it is acting in.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::time::Duration;

use async_trait::async_trait;
use freshet_env::Env;
use freshet_net::peer;
use freshet_net::peer::{Broken, Link, Owner, RETRY_PAUSE, Request, Service};
use freshet_net::status::{NodeStatus, Role};
use freshet_primary::Primary;
use freshet_replica::Replica;
use freshet_stream::Trouble;
use freshet_types::database::{Database, Isolation, Transaction};
use freshet_types::{DatabaseId, Fault, Lsn, SqlError, SqlResult, SqlState};
use parking_lot::{Mutex, RwLock};
use tokio_util::sync::CancellationToken;

use crate::claim::Claim;
use crate::{MemberOptions, promotion, relay};

pub(crate) struct Node {
    pub env: Env,
    pub options: MemberOptions,
    /// What the member is to be. [`Succession`](crate::succession::Succession) makes it so.
    pub claim: Mutex<Claim>,
    pub office: RwLock<Office>,
    /// Counts through the decoders: see [`relay`].
    pub relay_turn: AtomicUsize,
    pub trouble: Trouble,
    pub stopping: CancellationToken,
}

/// At most one of the two roles.
#[derive(Default)]
pub(crate) struct Office {
    pub primary: Option<Primary>,
    pub replica: Option<Replica>,
    /// What each primary of this process had logged, but not made durable, when it was deposed. A
    /// session may still ask about such a commit, and no later role can answer for it.
    pub doubtful: Vec<Range<Lsn>>,
}

impl Node {
    pub fn new(env: &Env, options: MemberOptions, claim: Claim) -> Node {
        Node {
            env: env.clone(),
            options,
            claim: Mutex::new(claim),
            office: RwLock::default(),
            relay_turn: AtomicUsize::new(0),
            trouble: Trouble::default(),
            stopping: CancellationToken::new(),
        }
    }

    pub fn primary(&self) -> Option<Primary> {
        self.office.read().primary.clone()
    }

    fn replica_database(&self) -> Option<Arc<dyn Database>> {
        self.office.read().replica.as_ref().map(Replica::database)
    }

    fn service(&self) -> Option<Arc<dyn Service>> {
        match &*self.office.read() {
            Office { primary: Some(primary), .. } => Some(Arc::new(primary.clone())),
            Office { replica, .. } => replica.as_ref().map(Replica::service),
        }
    }

    pub fn status(&self) -> NodeStatus {
        let role = if self.claim.lock().owner.is_some() { Role::Primary } else { Role::Replica };
        let status = match &*self.office.read() {
            Office { primary: Some(primary), .. } => primary.status(),
            Office { replica: Some(replica), .. } => replica.status(),
            _ => NodeStatus { role, cause: Some("starting".into()), ..NodeStatus::default() },
        };
        let ours = self.trouble.latest();
        let is_pacing = status.is_pacing && ours.is_none();
        let cause = match (ours, status.cause) {
            (Some(ours), Some(theirs)) if status.role == Role::Replica => Some(format!("{ours}; {theirs}")),
            (Some(ours), Some(theirs)) if status.holdup.is_some() => Some(format!("{theirs}; {ours}")),
            (ours, theirs) => ours.or(theirs),
        };
        NodeStatus { cause, is_pacing, ..status }
    }
}

#[async_trait]
impl Database for Node {
    fn begin(&self, isolation: Isolation) -> SqlResult<Box<dyn Transaction>> {
        match &*self.office.read() {
            Office { primary: Some(primary), .. } => primary.begin(isolation),
            Office { replica: Some(replica), .. } => replica.database().begin(isolation),
            _ => Err(between_roles()),
        }
    }

    fn is_replica(&self) -> bool {
        self.office.read().primary.is_none()
    }

    fn position(&self) -> Lsn {
        match &*self.office.read() {
            Office { primary: Some(primary), .. } => primary.position(),
            Office { replica, .. } => replica.as_ref().map_or(Lsn::ZERO, |replica| replica.database().position()),
        }
    }

    async fn durable(&self, lsn: Lsn) -> SqlResult<()> {
        let primary = {
            let office = self.office.read();
            if office.doubtful.iter().any(|logged| logged.start < lsn && lsn <= logged.end) {
                return Err(Fault::Stopping.into());
            }
            office.primary.as_ref().filter(|primary| primary.position() < lsn).cloned()
        };
        match primary {
            Some(primary) => primary.durable(lsn).await,
            None => Ok(()),
        }
    }

    async fn await_replay(&self, lsn: Lsn) {
        match self.replica_database() {
            Some(replica) => replica.await_replay(lsn).await,
            None => tokio::time::sleep(RETRY_PAUSE).await,
        }
    }

    async fn await_fresh(&self, bound: Duration) -> SqlResult<()> {
        match self.replica_database() {
            Some(replica) => replica.await_fresh(bound).await,
            None => self.primary().ok_or_else(between_roles)?.await_fresh(bound).await,
        }
    }
}

fn between_roles() -> SqlError {
    SqlError::new(SqlState::CANNOT_CONNECT_NOW, "this node is starting, or changing its role")
        .with_hint("Try again shortly. `freshet status` shows what it is waiting for.")
}

#[async_trait]
impl Service for Node {
    fn database(&self) -> Option<DatabaseId> {
        self.service()?.database()
    }

    async fn answer(&self, request: Request, link: &mut Link) -> Result<(), Broken> {
        let Claim { owner, decoders } = self.claim.lock().clone();
        let is_promoted = matches!(owner, Some(Owner::Promoted { .. })) && self.primary().is_some();
        match request {
            Request::StatusReports => peer::refer(&self.options.gossip, request, link).await,
            Request::Promote { address, decoders } => promotion::answer(self, address, decoders, link).await,
            Request::Commits { .. } | Request::Spools(_) if is_promoted => {
                relay::lane(self, &decoders, request, link).await
            }
            Request::Watch { .. } if is_promoted => relay::reports(self, link).await,
            _ => {
                let service = self.service().ok_or_else(|| Broken::Peer("it is changing its role".into()))?;
                service.answer(request, link).await
            }
        }
    }
}
