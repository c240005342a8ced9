//! What a seed decides before its run begins: the cluster's shape, its budgets, and which kinds of
//! fault it will meet. Each seed leaves out many kinds, so that the others strike often and together.
//!
//! Budgets are mostly tiny, so that a few rows take the path of a huge transaction.

use std::fmt;
use std::time::Duration;

use freshet_net::status::Role;
use freshet_replica::Apply;
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};

use crate::{FaultKind, ScriptedFault};

#[derive(Clone, Debug)]
pub struct Plan {
    pub seed: u64,
    /// The voters, then the decoders, then the replicas.
    pub nodes: Vec<NodePlan>,
    pub retention: Retention,
    pub election_timeout: Duration,
    /// See [`Plan::reckless`].
    pub is_reckless: bool,
    /// Of the starts of a voter whose disk is sound, how many are given `--trust-disk`.
    pub share_of_trusted_starts: f64,
    /// Now and then the leader leaves out up to so many positions, as if a job had written that much.
    pub skip_bytes_max: u64,
    pub large_bytes: u64,
    pub clients: u8,
    /// Of the clients' transactions, how many are jobs.
    pub share_of_jobs: f64,
    /// The longest that a client rests between transactions.
    pub think: Duration,
    /// The longest one-way delay of a healthy link.
    pub distance: Duration,
    pub faults: Vec<FaultKind>,
    /// The mean time between two faults.
    pub fault_gap: Duration,
    /// Faults that are not left to chance, in order of time.
    pub script: Vec<ScriptedFault>,
    pub fault_phase: Duration,
    pub calm: Duration,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Retention {
    /// What each role keeps unless it is told otherwise. Here that is everything.
    Default,
    /// Each node keeps its own `retain_bytes`: seconds of the log, or less.
    Tight,
}

#[derive(Clone, Debug)]
pub struct NodePlan {
    pub host: String,
    pub role: Role,
    /// A voter's host that does not belong to the group at first.
    pub is_spare: bool,
    /// The hosts that it calls; for a replica, in order of preference.
    pub upstreams: Vec<String>,
    pub joins_at: Duration,
    pub memory_bytes: u64,
    pub retain_bytes: u64,
    pub segment_bytes: u64,
    pub chunk_bytes: u64,
    pub chunk_age: Duration,
    pub apply: Apply,
    pub seal_bytes: u64,
}

impl Plan {
    pub fn draw(seed: u64) -> Plan {
        let dice = &mut StdRng::seed_from_u64(!seed);
        let fault_phase = Duration::from_secs(pick(dice, &[3, 6, 6, 12, 24]));
        let share_of_faults = pick(dice, &[0.0, 0.15, 0.15, 0.3, 0.3, 0.3, 0.5, 0.5, 1.0]);
        let voters = pick(dice, &[1, 1, 1, 3, 3, 3, 3, 3, 3, 5]);
        let mut plan = Plan {
            seed,
            nodes: draw_nodes(dice, voters, fault_phase),
            election_timeout: Duration::from_millis(pick(dice, &[500, 1000])),
            is_reckless: false,
            share_of_trusted_starts: pick(dice, &[0.0, 0.0, 0.5, 1.0]),
            skip_bytes_max: pick(dice, &[0, 0, 1 << 20, 3 << 30]),
            retention: pick(dice, &[Retention::Default, Retention::Default, Retention::Tight]),
            large_bytes: pick(dice, &[1, 100, 100, 300, 300, 1000]),
            clients: dice.random_range(1..=4),
            share_of_jobs: pick(dice, &[0.15, 0.15, 0.15, 0.7]),
            think: Duration::from_millis(pick(dice, &[100, 300, 600])),
            distance: Duration::from_millis(pick(dice, &[0, 5, 40])),
            faults: FaultKind::ALL.into_iter().filter(|_| dice.random_bool(share_of_faults)).collect(),
            fault_gap: Duration::from_millis(pick(dice, &[200, 600, 600, 2000])),
            script: Vec::new(),
            fault_phase,
            calm: Duration::from_secs(3),
        };
        if dice.random_bool(0.6) {
            plan.draw_failovers(dice);
        }
        draw_seal_sizes(dice, &mut plan.nodes);
        plan
    }

    /// The seed's cluster, with an operator who does more to voters and their disks: shrinks the group to one and grows
    /// it again, gives each start its own election timeout, leaves lists out, mangles files and puts whole snapshots back.
    pub fn reckless(seed: u64) -> Plan {
        use FaultKind::*;
        let (mut plan, dice) = (Plan::draw(seed), &mut StdRng::seed_from_u64(seed.rotate_left(32)));
        plan.faults.retain(|_| dice.random_bool(0.3));
        let own =
            [MangledFile, Rewind, Unlisted, OldDisk, OldDisk, EmptyDisk, Reconfigure, Reconfigure, Partition, Kill];
        plan.faults.extend(own.into_iter().filter(|_| dice.random_bool(0.5)));
        Plan {
            is_reckless: true,
            fault_phase: plan.fault_phase.max(Duration::from_secs(pick(dice, &[12, 24]))),
            ..plan
        }
    }

    /// Each election takes a second or two, so plans that are about them are longer, and strike often enough at the
    /// voters and seldom enough elsewhere.
    fn draw_failovers(&mut self, dice: &mut StdRng) {
        use FaultKind::*;
        self.faults.retain(|_| dice.random_bool(0.5));
        let favourites = [Partition, Partition, PowerCut, EmptyDisk, OldDisk, OldDisk, Reconfigure, Mistype];
        self.faults.extend(favourites.into_iter().filter(|_| dice.random_bool(0.5)));
        self.fault_phase = self.fault_phase.max(Duration::from_secs(12));
    }

    pub(crate) fn voters(&self) -> impl Iterator<Item = &NodePlan> {
        self.nodes.iter().filter(|node| node.role == Role::Primary)
    }

    /// For a story about one cluster whose only voter is called `primary`: each other host, with its upstreams. All join
    /// at once, nothing is trimmed and nothing strikes; the rest is drawn.
    pub fn shaped(seed: u64, hosts: &[(&str, &[&str])]) -> Plan {
        let dice = &mut StdRng::seed_from_u64(seed);
        let mut nodes = vec![NodePlan::draw(dice, "primary", Role::Primary, Vec::new())];
        for &(host, upstreams) in hosts {
            let role = if upstreams == ["primary"] { Role::Decoder } else { Role::Replica };
            nodes.push(NodePlan::draw(dice, host, role, upstreams.iter().map(|&host| host.into()).collect()));
        }
        draw_seal_sizes(dice, &mut nodes);
        let (retention, fault_phase) = (Retention::Default, Duration::from_secs(12));
        Plan { nodes, retention, faults: Vec::new(), fault_phase, ..Plan::draw(seed) }
    }

    pub fn node(&mut self, host: &str) -> &mut NodePlan {
        self.nodes.iter_mut().find(|node| node.host == host).expect("the plan has that host")
    }

    /// A follower's `--retain`. With `None` its retention follows the free disk.
    pub(crate) fn retain_bytes(&self, node: &NodePlan) -> Option<u64> {
        (self.retention == Retention::Tight).then_some(node.retain_bytes)
    }
}

fn pick<T: Copy>(dice: &mut StdRng, choices: &[T]) -> T {
    *choices.choose(dice).expect("there is a choice")
}

fn draw_nodes(dice: &mut StdRng, voters: usize, fault_phase: Duration) -> Vec<NodePlan> {
    let decoders = (1..=dice.random_range(1..=2)).map(|number| (format!("d{number}"), Role::Decoder));
    let is_tree = dice.random_bool(0.25);
    let count = if is_tree { dice.random_range(3..=6) } else { dice.random_range(1..=4) };
    let replicas = (1..=count).map(|number| (format!("r{number}"), Role::Replica));
    let feeders: Vec<_> = decoders.chain(replicas).collect();

    let hosts: Vec<_> = (1..=(voters + dice.random_range(0..=2)).min(6)).map(|number| format!("v{number}")).collect();
    let mut nodes = Vec::new();
    for (index, host) in hosts.iter().enumerate() {
        let others = hosts.iter().filter(|&other| other != host).cloned().collect();
        nodes.push(NodePlan { is_spare: index >= voters, ..NodePlan::draw(dice, host, Role::Primary, others) });
    }
    for (index, (host, role)) in feeders.iter().enumerate() {
        let upstreams = match role {
            Role::Decoder => hosts.choose_multiple(dice, hosts.len()).cloned().collect(),
            _ if is_tree => draw_branch(dice, &nodes[hosts.len()..]),
            _ => draw_upstreams(dice, &feeders, index),
        };
        let joins_at = if dice.random_bool(0.3) { fault_phase.mul_f64(dice.random()) } else { Duration::ZERO };
        nodes.push(NodePlan { joins_at, ..NodePlan::draw(dice, host, *role, upstreams) });
    }
    nodes
}

/// A replica that makes no segments may still get some in a base backup.
fn draw_seal_sizes(dice: &mut StdRng, nodes: &mut [NodePlan]) {
    for node in nodes.iter_mut().filter(|node| node.role == Role::Replica) {
        node.seal_bytes = pick(dice, &[0, 100, 500, 500, 2000, 8000]);
    }
}

/// As in a region: a parent, then the parent's earlier children, then the parent's own upstreams.
fn draw_branch(dice: &mut StdRng, earlier: &[NodePlan]) -> Vec<String> {
    let parent = earlier.choose(dice).expect("the decoders come first");
    let hosts = |is_chosen: &dyn Fn(&NodePlan) -> bool| -> Vec<String> {
        earlier.iter().filter(|node| is_chosen(node)).map(|node| node.host.clone()).collect()
    };
    match parent.role {
        Role::Decoder => hosts(&|node| node.role == Role::Decoder),
        _ => [vec![parent.host.clone()], hosts(&|node| node.upstreams[0] == parent.host), parent.upstreams.clone()]
            .concat(),
    }
}

/// One is always nearer to the primary, so there is a way to it. The rest may form cycles.
fn draw_upstreams(dice: &mut StdRng, feeders: &[(String, Role)], follower: usize) -> Vec<String> {
    let nearer = dice.random_range(0..follower);
    let chosen = (0..feeders.len()).filter(|&index| index == nearer || index != follower && dice.random_bool(0.4));
    let mut upstreams: Vec<_> = chosen.map(|index| feeders[index].0.clone()).collect();
    upstreams.shuffle(dice);
    upstreams
}

impl NodePlan {
    /// From so little that most writes meet the very end of a full disk, to more than any leaves free.
    pub(crate) fn reserve_bytes(&self) -> u64 {
        self.segment_bytes.pow(2) / 8192
    }

    fn draw(dice: &mut StdRng, host: &str, role: Role, upstreams: Vec<String>) -> NodePlan {
        NodePlan {
            host: host.into(),
            role,
            is_spare: false,
            upstreams,
            joins_at: Duration::ZERO,
            memory_bytes: pick(dice, &[2 << 10, 16 << 10, 256 << 20]),
            retain_bytes: pick(dice, &[8 << 10, 32 << 10, 256 << 10, 1 << 20]),
            segment_bytes: pick(dice, &[512, 2 << 10, 8 << 10]),
            chunk_bytes: pick(dice, &[1, 200, 1000, 1 << 20]),
            chunk_age: Duration::from_millis(pick(dice, &[0, 20, 200, 2000])),
            apply: pick(dice, &[Apply::Eager, Apply::Eager, Apply::AtCommit]),
            seal_bytes: 0,
        }
    }
}

impl fmt::Display for Plan {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "{:?}", Plan { nodes: Vec::new(), ..self.clone() })?;
        self.nodes.iter().try_for_each(|node| writeln!(f, "{node:?}"))
    }
}
