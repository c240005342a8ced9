//! The nodes of one run, and the passing of time.

use std::sync::Arc;
use std::time::Duration;

use freshet_net::status::VoterState;
use tokio::time::sleep;
use tracing::info;

use crate::checks::elections::Leaders;
use crate::checks::{Verdict, budgets, refetch};
use crate::node::Node;
use crate::operator::Operator;
use crate::scene::Scene;

pub const TICK_MAX: Duration = Duration::from_millis(150);
/// How long a cluster with no faults left may take over anything that is asked of it.
const PATIENCE: Duration = Duration::from_secs(60);

pub struct Cluster {
    pub scene: Arc<Scene>,
    pub nodes: Vec<Node>,
    pub operator: Operator,
    /// Some disk has been emptied, swapped or damaged.
    pub has_lost_data: bool,
    leaders: Leaders,
}

impl Cluster {
    pub fn new(scene: &Arc<Scene>) -> Cluster {
        let nodes = scene.plan.nodes.iter().map(|plan| Node::new(scene, plan.clone())).collect();
        let (operator, leaders) = (Operator::new(scene), Leaders::default());
        let cluster = Cluster { scene: scene.clone(), nodes, operator, has_lost_data: false, leaders };
        for node in &scene.plan.nodes {
            node.upstreams.iter().for_each(|upstream| cluster.mend(&node.host, upstream));
        }
        cluster
    }

    /// Makes a link healthy.
    pub fn mend(&self, a: &str, b: &str) {
        let Scene { world, plan, .. } = &*self.scene;
        world.heal(a, b);
        world.cap(a, b, None);
        world.delay(a, b, self.scene.up_to(plan.distance));
    }

    pub fn is_fault_phase(&self) -> bool {
        self.scene.now() < self.scene.plan.fault_phase
    }

    pub fn in_service(&self) -> impl Iterator<Item = &Node> {
        self.nodes.iter().filter(|node| self.operator.is_in_service(node))
    }

    /// The voter that calls itself the leader of the latest term.
    pub fn leader(&self) -> Option<usize> {
        let groups = self.nodes.iter().enumerate().filter_map(|(index, node)| Some((index, node.status()?.group?)));
        let leaders = groups.filter(|(_, group)| group.state == VoterState::Leader);
        leaders.max_by_key(|(_, group)| group.term).map(|(index, _)| index)
    }

    /// Lets a moment pass.
    pub async fn tick(&mut self) -> Verdict {
        let (scene, is_fault_phase, mut statuses) = (&self.scene, self.is_fault_phase(), Vec::new());
        for node in &mut self.nodes {
            let status = node.status();
            if let Some(status) = &status {
                budgets::check_memory(&node.plan, status)?;
                refetch::check_cause(scene, node, status)?;
                node.observe(status.clone());
            }
            statuses.push(status.filter(|_| node.machine.is_up()));
            if let Some(Some(status)) = statuses.last() {
                self.leaders.check(scene, &node.plan.host, status)?;
            }
            refetch::check_store_is_kept(node)?;
            if node.tend(is_fault_phase)? && self.operator.wants_running(node) {
                node.start(self.operator.flags(node), is_fault_phase);
            }
            if scene.plan.skip_bytes_max > 0 && scene.chance(0.05) {
                node.skip_positions(1 + scene.world.random(scene.plan.skip_bytes_max));
            }
        }
        self.operator.look(&mut self.nodes, &statuses, is_fault_phase);
        refetch::check(scene, &mut self.nodes, self.has_lost_data)?;
        sleep(scene.up_to(TICK_MAX)).await;
        scene.verdict()
    }

    /// Waits until every node in service meets the demand at once. If that never happens, says what was lacking.
    pub async fn demand(&mut self, demand: impl Fn(&Scene, &Node) -> Verdict) -> Verdict {
        self.until(|cluster| cluster.in_service().try_for_each(|node| demand(&cluster.scene, node))).await
    }

    pub async fn until(&mut self, holds: impl Fn(&Cluster) -> Verdict) -> Verdict {
        let deadline = self.scene.now() + PATIENCE;
        loop {
            self.tick().await?;
            let verdict = holds(self);
            if verdict.is_ok() {
                return verdict;
            } else if self.scene.now() > deadline {
                for (host, status) in self.nodes.iter().filter_map(|node| Some((&node.plan.host, node.status()?))) {
                    info!("{host} is at {}: {:?}; {:?}", status.position, status.cause, status.group);
                }
                return verdict;
            }
        }
    }
}
