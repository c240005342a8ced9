//! A primary of several voters, as its operator and its clients meet it.
//!
//! A busy machine may cause an election at any time. So these stories never count on a leader's staying one: their
//! writers connect again, and what is checked is that every acknowledged order is there in the end.

mod clients;
mod crowds;
mod failover;
mod leases;
mod locks;
mod membership;
mod mishaps;
mod night;
mod old_files;
mod old_members;
mod orders;
mod parting;
mod restore;
mod spare;

use std::process::Command;

use freshet_net::status::Role;
use orders::{Orders, execute};

use crate::harness::{Budgets, Group, Node, output_of};

const TABLE: &str = "CREATE TABLE IF NOT EXISTS orders (id int PRIMARY KEY)";
/// Its rows must never show, since it never commits.
const OPEN_JOB: &str = "BEGIN; INSERT INTO orders SELECT -g FROM generate_series(1, 20000) g";

struct Cluster {
    group: Group,
    decoder: Node,
    replica: Node,
}

impl Cluster {
    async fn start(voters: usize) -> Cluster {
        let group = Group::start(voters, Budgets::TINY.primary).await;
        execute(&group.write_url(), TABLE).await;
        let mut decoder = Node::new(Role::Decoder, &["--source", &group.addresses()]);
        decoder.restart().await;
        let replica = Node::replica(&[&decoder], &[]).await;
        Cluster { group, decoder, replica }
    }

    /// Ends the orders. Every voter that is named, and the replica, must then have them all.
    async fn holds_all(&self, orders: Orders, voters: impl IntoIterator<Item = usize>) {
        let taken = orders.finish().await;
        for node in voters.into_iter().map(|voter| &self.group.voters[voter]).chain([&self.replica]) {
            taken.are_all_on(node).await;
        }
    }
}

/// The links and the writers run on this thread, so a command that may wait for them runs on another.
async fn run(mut command: Command) -> String {
    tokio::task::spawn_blocking(move || output_of(&mut command)).await.unwrap()
}
