//! The nodes under test, and what is done to them.

use std::time::Duration;

use freshet_net::status::Duty;
use rand::prelude::*;
use tokio::time::sleep;

use super::super::{Trio, decoder_at};
use super::Run;
use crate::harness::{Node, Postgres, freshet, output_of, sql, wait_for};

const RETAIN: [&str; 2] = ["--retain", "128MB"];

pub struct Nodes {
    pub trio: Trio,
    /// It has staged nothing of a copy by its commit, and so always defers that.
    late_replica: Node,
    other_decoder: Option<Node>,
}

impl Nodes {
    pub async fn start(schema: &str, decoders: u64) -> Nodes {
        let postgres = Postgres::start_with(&["wal_level=logical", "max_wal_size=256MB"]).await;
        sql(&postgres.connect().await, schema).await;
        Nodes::behind(postgres, decoders, &[]).await
    }

    pub async fn behind(postgres: Postgres, decoders: u64, decoder_flags: &[&str]) -> Nodes {
        let flags = [&RETAIN, decoder_flags].concat();
        let mut decoders: Vec<_> = (0..decoders).map(|_| decoder_at(&postgres.address, &flags)).collect();
        if let [one, other] = &mut decoders[..] {
            let both = format!("{},{}", one.peer_address, other.peer_address);
            [one, other].into_iter().for_each(|node| node.flags.extend(["--decoders".into(), both.clone()]));
        }
        decoders.iter_mut().for_each(Node::start);
        let mut upstreams: Vec<_> = decoders.iter().collect();
        let replica = Node::replica(&upstreams, &RETAIN).await;
        upstreams.reverse();
        let late_replica = Node::replica(&upstreams, &[RETAIN, ["--apply", "at-commit"]].concat()).await;
        let nodes = Nodes {
            trio: Trio { replica, decoder: decoders.remove(0), postgres },
            late_replica,
            other_decoder: decoders.pop(),
        };
        nodes.active_decoder().await;
        nodes
    }

    pub fn replicas(&self) -> [&Node; 2] {
        [&self.trio.replica, &self.late_replica]
    }

    fn decoders(&self) -> impl Iterator<Item = &Node> {
        [&self.trio.decoder].into_iter().chain(&self.other_decoder)
    }

    /// Waits until the other is in sync with it, if there is another.
    async fn active_decoder(&self) -> &Node {
        let Some(other) = &self.other_decoder else { return &self.trio.decoder };
        wait_for("a standby that is in sync", async || {
            match (self.trio.decoder.status().await.duty?, other.status().await.duty?) {
                (Duty::Active, Duty::Standby) => Some(&self.trio.decoder),
                (Duty::Standby, Duty::Active) => Some(other),
                _ => None,
            }
        })
        .await
    }

    pub fn count_in_decoders_logs(&self, line: &str) -> usize {
        self.decoders().map(|decoder| decoder.log().matches(line).count()).sum()
    }

    /// Tables with no replica identity are set aside, and every other has been seen to answer.
    pub async fn verify(&self) {
        let nodes = [self.active_decoder().await].into_iter().chain(self.replicas());
        output_of(freshet().args(["verify", "--allow-skipped"]).args(nodes.map(|node| &node.http_address)));
    }

    /// Returns the number of faults. Time is counted in commits, so that a slow machine gets as much done between two
    /// faults as a fast one.
    pub async fn break_things(&mut self, run: &Run, mut dice: StdRng) -> u64 {
        let commits_pass = async |commits| {
            let target = run.record.borrow().commits() + commits;
            while run.record.borrow().commits() < target && !run.is_over() {
                sleep(Duration::from_millis(10)).await;
            }
        };
        let end_sessions = |which| format!("SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE {which}");
        let mut faults = 0;
        while !run.is_over() {
            commits_pass(dice.random_range(20..80)).await;
            assert!(!self.decoders().chain(self.replicas()).any(Node::has_ended), "a restart would hide a halt");
            let Nodes { trio, late_replica, other_decoder } = self;
            let node = match dice.random_range(0..8) {
                0 => {
                    trio.run(&end_sessions("backend_type = 'walsender'")).await;
                    None
                }
                1 => {
                    trio.run(&end_sessions("application_name = 'freshet' AND random() < 0.4")).await;
                    None
                }
                2 => Some(&mut trio.replica),
                3 | 4 => Some(late_replica),
                _ => Some(other_decoder.as_mut().filter(|_| dice.random()).unwrap_or(&mut trio.decoder)),
            };
            match (node, dice.random_range(0..3)) {
                (None, _) => {}
                (Some(node), 0) => node.restart().await,
                (Some(node), 1) => {
                    node.kill();
                    commits_pass(dice.random_range(10..100)).await;
                    node.restart().await;
                }
                (Some(node), _) => {
                    node.pause();
                    commits_pass(20).await;
                    node.resume();
                }
            }
            faults += 1;
        }
        faults
    }
}
