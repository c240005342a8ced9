//! Several voters. Each is known to the others by the address of a [`Link`] in front of it, so a test can cut one off.

use std::process::Command;

use freshet_net::status::Role;

use super::link::{Link, State};
use super::{Node, freshet, wait_for};

/// As docs/primary.md gives them.
pub const FINDING_THE_LEADER: &str = "options=--leader_only%3Don&target_session_attrs=read-write&connect_timeout=2\
     &tcp_user_timeout=2000&keepalives_idle=1&keepalives_interval=1";

#[derive(Default)]
pub struct Group {
    pub voters: Vec<Node>,
    links: Vec<Link>,
}

impl Group {
    /// A new database, with every voter ready. Each keeps `--init` for good, which must be harmless.
    pub async fn start(count: usize, flags: &[&str]) -> Group {
        let mut group = Group::default();
        for _ in 0..count {
            group.push(&[&["--init"], flags].concat()).await;
        }
        let addresses = group.addresses();
        for voter in &mut group.voters {
            voter.flags.extend(["--voters".into(), addresses.clone()]);
            voter.start();
        }
        group.until_ready().await;
        group
    }

    /// One more node, which is not started and does not belong to the group yet.
    pub async fn push(&mut self, flags: &[&str]) -> usize {
        let name = format!("v{}", self.voters.len());
        let voter = Node::new(Role::Primary, &[&["--name", &name], flags].concat());
        self.links.push(Link::to(&voter.peer_address).await);
        self.voters.push(voter);
        self.voters.len() - 1
    }

    pub fn address(&self, voter: usize) -> &str {
        &self.links[voter].address
    }

    /// It carries the connections that others make to that voter.
    pub fn link(&self, voter: usize) -> &Link {
        &self.links[voter]
    }

    pub fn addresses(&self) -> String {
        self.links.iter().map(|link| link.address.as_str()).collect::<Vec<_>>().join(",")
    }

    pub fn write_url(&self) -> String {
        write_url(&self.voters)
    }

    pub async fn until_ready(&self) {
        for voter in &self.voters {
            voter.wait_until("is ready", |status| status.ready).await;
        }
    }

    pub async fn leader(&self) -> usize {
        self.leader_among(0..self.voters.len()).await
    }

    /// Waits until one of these takes writes. A paused voter is best left out, since it answers only with a timeout.
    pub async fn leader_among(&self, voters: impl IntoIterator<Item = usize> + Clone) -> usize {
        wait_for("a leader", async || {
            for voter in voters.clone() {
                if self.voters[voter].is_leader().await {
                    return Some(voter);
                }
            }
            None
        })
        .await
    }

    /// Of three: the leader, and then the followers.
    pub async fn roles(&self) -> [usize; 3] {
        let leader = self.leader().await;
        [0, 1, 2].map(|step| (leader + step) % 3)
    }

    /// No node hears it, and it hears no other voter. Its SQL clients still reach it.
    pub fn isolate(&self, voter: usize) {
        self.links.iter().for_each(|link| link.set(State::CutFrom(self.voters[voter].pid())));
        self.links[voter].set(State::Cut);
    }

    pub fn heal(&self) {
        self.links.iter().for_each(|link| link.set(State::Open));
    }

    /// `freshet voters VERB`, about that voter.
    pub fn change(&self, verb: &str, voter: usize) -> Command {
        let mut command = freshet();
        command.args(["voters", verb, self.address(voter), "--voters", &self.addresses()]);
        command
    }
}

pub fn write_url<'a>(voters: impl IntoIterator<Item = &'a Node>) -> String {
    let hosts: Vec<&str> = voters.into_iter().map(|voter| voter.sql_address.as_str()).collect();
    format!("postgresql://{}/freshet?user=freshet&{FINDING_THE_LEADER}", hosts.join(","))
}
