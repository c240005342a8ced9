//! The shortest whole cluster: a primary, a decoder, and a replica for each way of applying.

use std::fs;
use std::path::PathBuf;

use freshet_net::status::NodeStatus;

use super::{Node, sql, wait_for};

pub const APPLY_MODES: [&str; 2] = ["eager", "at-commit"];

/// Flags for each role.
#[derive(Clone, Copy, Default)]
pub struct Budgets {
    pub primary: &'static [&'static str],
    pub decoder: &'static [&'static str],
    pub replica: &'static [&'static str],
}

impl Budgets {
    /// A few rows take the path of a huge transaction.
    pub const TINY: Budgets = Budgets {
        primary: &["--large-transaction", "3kB", "--segment-size", "64kB"],
        decoder: &["--chunk-size", "8kB", "--chunk-age", "10ms", "--segment-size", "16kB"],
        replica: &["--segment-size", "16kB", "--seal-size", "32kB"],
    };
}

pub struct Chain {
    pub primary: Node,
    pub decoder: Node,
    pub replicas: Vec<Node>,
}

impl Chain {
    pub async fn start(budgets: Budgets) -> Chain {
        let primary = Node::primary(budgets.primary).await;
        let decoder = Node::decoder(&primary, budgets.decoder).await;
        let mut replicas = Vec::new();
        for mode in APPLY_MODES {
            replicas.push(Node::replica(&[&decoder], &[&["--apply", mode], budgets.replica].concat()).await);
        }
        Chain { primary, decoder, replicas }
    }

    pub fn followers(&self) -> impl Iterator<Item = &Node> {
        self.replicas.iter().chain([&self.decoder])
    }

    /// Waits until every follower has spooled all that the primary has logged of the one open large
    /// transaction, and returns the primary's count of its bytes.
    pub async fn streamed(&self) -> u64 {
        let received = |status: &NodeStatus| status.open_transactions.first().map(|open| open.received_bytes);
        wait_for("the open transaction to be spooled everywhere", async || {
            let logged = received(&self.primary.status().await).filter(|&bytes| bytes > 0)?;
            for follower in self.followers() {
                received(&follower.status().await).filter(|&bytes| bytes == logged)?;
            }
            Some(logged)
        })
        .await
    }

    /// Lets the replicas catch up, checks that they answer as the primary does, and returns the answer.
    pub async fn agree_on(&self, query: &str) -> Vec<String> {
        let expected = sql(&self.primary.connect().await, query).await;
        for replica in &self.replicas {
            replica.catch_up_with(&self.primary).await;
            assert_eq!(sql(&replica.connect().await, query).await, expected, "{query} on {:?}", replica.flags);
        }
        expected
    }
}

impl Node {
    /// The second checkpoint from now began after all that the node has received so far.
    pub async fn synced(&self) {
        for _ in 0..2 {
            let read = || fs::read(self.data.join("stream/checkpoint")).unwrap();
            let before = read();
            wait_for("a checkpoint", async || (read() != before).then_some(())).await;
        }
    }

    pub fn spool_files(&self) -> Vec<PathBuf> {
        let entries = fs::read_dir(self.data.join("stream/spools")).unwrap();
        entries.map(|entry| entry.unwrap().path()).collect()
    }
}
