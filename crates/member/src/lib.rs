//! A member is a node with a store. It acts as the primary or as a replica, behind one [`Database`]
//! and one peer address, and is the only code that knows of both.
//!
//! ```text
//!                     promote               fenced, and level with every decoder
//!   no claim: replica ───────→ claimant ─────────────────────────────────────────→ primary
//!          ↑                      │  a decoder is ahead: runs as a replica meanwhile   │
//!          └──────────────────────┴──────── a decoder knows a later owner ─────────────┘
//! ```
//!
//! The decoders decide who the primary is. A primary's start, its return with an old or empty disk,
//! and a promotion are all the same procedure: [fence](fencing) them, get level, begin an epoch.

#![cfg_attr(not(test), warn(clippy::disallowed_methods, clippy::disallowed_types))]

mod claim;
mod fencing;
mod jumps;
mod node;
mod promotion;
mod relay;
mod succession;

use std::sync::Arc;

use freshet_env::{Env, Listener, Priority, Task};
use freshet_net::peer;
use freshet_net::status::NodeStatus;
use freshet_primary::{PrimaryOptions, Recovered};
use freshet_replica::ReplicaOptions;
use freshet_types::Fault;
use freshet_types::database::Database;
pub use promotion::promote;

use crate::claim::Claim;
use crate::node::Node;
use crate::succession::Succession;

#[derive(Clone)]
pub struct MemberOptions {
    /// Whether a new directory is that of the database's first primary. A used one remembers what it is.
    pub is_founder: bool,
    /// Those that a primary must fence. If there are none, a promoted directory remembers its own.
    pub decoders: Vec<String>,
    /// Its `two_copies` counts only if there are decoders.
    pub primary: PrimaryOptions,
    /// With no upstreams, it follows the decoders.
    pub replica: ReplicaOptions,
    /// Answers [`peer::Request::StatusReports`].
    pub gossip: Option<Arc<dyn peer::Service>>,
}

pub struct Member {
    node: Arc<Node>,
    peers: Task,
    runner: Task,
}

impl Member {
    /// Returns once the directory is recovered, which is before the member has taken up a role.
    pub async fn start(env: &Env, mut options: MemberOptions, peers: Box<dyn Listener>) -> Result<Member, Fault> {
        options.replica.address = peers.address();
        let (claim, recovered) = (Claim::read(env, &options)?, Recovered::open(env, &options.primary).await?);
        let node = Arc::new(Node::new(env, options, claim));
        let runner = env.spawn("member", Priority::Normal, Succession::new(node.clone(), recovered).run());
        Ok(Member { peers: peer::serve(env, peers, node.clone()), runner, node })
    }

    pub fn database(&self) -> Arc<dyn Database> {
        self.node.clone()
    }

    pub fn status(&self) -> NodeStatus {
        self.node.status()
    }

    /// Peers are served to the last, since a primary's last commits wait for a decoder.
    pub async fn stop(mut self) {
        self.node.stopping.cancel();
        self.runner.join().await;
        self.peers.stop().await;
    }
}
