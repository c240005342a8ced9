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

const AMPLE_BYTES: u64 = 1 << 30;

#[derive(Clone, Debug)]
pub struct Plan {
    pub seed: u64,
    /// The primary, then the decoders, then the replicas.
    pub nodes: Vec<NodePlan>,
    pub retention: Retention,
    /// If not, the primary is told of no decoder.
    pub two_copies: bool,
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
    /// Nothing is ever trimmed.
    Ample,
    /// Each node keeps its own `retain_bytes`: seconds of the log, or less.
    Tight,
}

#[derive(Clone, Debug)]
pub struct NodePlan {
    pub host: String,
    pub role: Role,
    /// Hosts, in order of preference.
    pub upstreams: Vec<String>,
    pub joins_at: Duration,
    pub memory_bytes: u64,
    pub retain_bytes: u64,
    pub segment_bytes: u64,
    pub chunk_bytes: u64,
    pub chunk_age: Duration,
    pub apply: Apply,
}

impl Plan {
    pub fn draw(seed: u64) -> Plan {
        let dice = &mut StdRng::seed_from_u64(!seed);
        let fault_phase = Duration::from_secs(pick(dice, &[3, 6, 6, 12, 24]));
        let share_of_faults = pick(dice, &[0.0, 0.15, 0.15, 0.3, 0.3, 0.3, 0.5, 0.5, 1.0]);
        let mut plan = Plan {
            seed,
            two_copies: false,
            nodes: draw_nodes(dice, fault_phase),
            retention: pick(dice, &[Retention::Ample, Retention::Ample, Retention::Tight]),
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
        if dice.random_bool(0.7) {
            plan.draw_succession(dice);
        }
        plan
    }

    /// A primary can be lost only from a cluster that is whole, so plans that are to lose one are longer,
    /// and strike often enough at it and seldom enough elsewhere.
    fn draw_succession(&mut self, dice: &mut StdRng) {
        self.two_copies = true;
        self.nodes.iter_mut().filter(|node| node.role == Role::Decoder).for_each(|node| node.joins_at = Duration::ZERO);
        if dice.random_bool(0.7) {
            self.faults.retain(|&fault| fault != FaultKind::FlippedBit && dice.random_bool(0.7));
            let weight = 1 + self.faults.len() / 4;
            self.faults.extend(std::iter::repeat_n(FaultKind::LostPrimary, weight));
            self.faults
                .extend([FaultKind::EmptyDisk, FaultKind::OldDisk].into_iter().filter(|_| dice.random_bool(0.5)));
            self.fault_phase = self.fault_phase.max(Duration::from_secs(12));
        }
    }

    pub(crate) fn decoders(&self) -> Vec<String> {
        self.nodes.iter().filter(|node| node.role == Role::Decoder).map(|node| node.host.clone()).collect()
    }

    /// For a story about one cluster: each host after the primary, with its upstreams. All join at
    /// once, nothing is trimmed and nothing strikes; the rest is drawn.
    pub fn shaped(seed: u64, hosts: &[(&str, &[&str])]) -> Plan {
        let dice = &mut StdRng::seed_from_u64(seed);
        let mut nodes = vec![NodePlan::draw(dice, "primary", Role::Primary, Vec::new())];
        for &(host, upstreams) in hosts {
            let role = if upstreams == ["primary"] { Role::Decoder } else { Role::Replica };
            nodes.push(NodePlan::draw(dice, host, role, upstreams.iter().map(|&host| host.into()).collect()));
        }
        Plan {
            nodes,
            retention: Retention::Ample,
            two_copies: false,
            faults: Vec::new(),
            fault_phase: Duration::from_secs(12),
            ..Plan::draw(seed)
        }
    }

    pub fn node(&mut self, host: &str) -> &mut NodePlan {
        self.nodes.iter_mut().find(|node| node.host == host).expect("the plan has that host")
    }

    pub(crate) fn retain_bytes(&self, node: &NodePlan) -> u64 {
        match self.retention {
            Retention::Ample => AMPLE_BYTES,
            Retention::Tight => node.retain_bytes,
        }
    }
}

fn pick<T: Copy>(dice: &mut StdRng, choices: &[T]) -> T {
    *choices.choose(dice).expect("there is a choice")
}

fn draw_nodes(dice: &mut StdRng, fault_phase: Duration) -> Vec<NodePlan> {
    let decoders = (1..=dice.random_range(1..=2)).map(|number| (format!("d{number}"), Role::Decoder));
    let is_tree = dice.random_bool(0.25);
    let count = if is_tree { dice.random_range(3..=6) } else { dice.random_range(1..=4) };
    let replicas = (1..=count).map(|number| (format!("r{number}"), Role::Replica));
    let feeders: Vec<_> = decoders.chain(replicas).collect();

    let mut nodes = vec![NodePlan::draw(dice, "primary", Role::Primary, Vec::new())];
    for (index, (host, role)) in feeders.iter().enumerate() {
        let upstreams = match role {
            Role::Decoder => vec!["primary".into()],
            _ if is_tree => draw_branch(dice, &nodes[1..]),
            _ => draw_upstreams(dice, &feeders, index),
        };
        let joins_at = if dice.random_bool(0.3) { fault_phase.mul_f64(dice.random()) } else { Duration::ZERO };
        nodes.push(NodePlan { joins_at, ..NodePlan::draw(dice, host, *role, upstreams) });
    }
    nodes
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
            upstreams,
            joins_at: Duration::ZERO,
            memory_bytes: pick(dice, &[2 << 10, 16 << 10, 256 << 20]),
            retain_bytes: pick(dice, &[8 << 10, 32 << 10, 256 << 10, 1 << 20]),
            segment_bytes: pick(dice, &[512, 2 << 10, 8 << 10]),
            chunk_bytes: pick(dice, &[1, 200, 1000, 1 << 20]),
            chunk_age: Duration::from_millis(pick(dice, &[0, 20, 200, 2000])),
            apply: pick(dice, &[Apply::Eager, Apply::Eager, Apply::AtCommit]),
        }
    }
}

impl fmt::Display for Plan {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "{:?}", Plan { nodes: Vec::new(), ..self.clone() })?;
        self.nodes.iter().try_for_each(|node| writeln!(f, "{node:?}"))
    }
}
