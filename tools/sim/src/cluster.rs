//! The nodes of one run, and the passing of time.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::sleep;

use crate::checks::{Verdict, budgets, delivery, refetch};
use crate::node::Node;
use crate::operator::Operator;
use crate::scene::Scene;

const TICK_MAX: Duration = Duration::from_millis(150);
/// How long a cluster with no faults left may take over anything that is asked of it.
const PATIENCE: Duration = Duration::from_secs(60);

pub struct Cluster {
    pub scene: Arc<Scene>,
    pub nodes: Vec<Node>,
    pub operator: Operator,
    /// Some disk has been emptied, swapped or damaged, or the primary has changed.
    pub has_lost_data: bool,
}

impl Cluster {
    pub fn new(scene: &Arc<Scene>) -> Cluster {
        let nodes = scene.plan.nodes.iter().map(|plan| Node::new(scene, plan.clone())).collect();
        let cluster = Cluster { scene: scene.clone(), nodes, operator: Operator::new(scene), has_lost_data: false };
        for (a, b) in cluster.links() {
            cluster.mend(&a, &b);
        }
        cluster
    }

    /// The pairs of hosts that may talk to each other.
    fn links(&self) -> Vec<(String, String)> {
        let nodes = self.scene.plan.nodes.iter();
        nodes.flat_map(|node| node.upstreams.iter().map(|upstream| (node.host.clone(), upstream.clone()))).collect()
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

    /// Lets a moment pass.
    pub async fn tick(&mut self) -> Verdict {
        let is_fault_phase = self.is_fault_phase();
        for node in &mut self.nodes {
            if let Some(status) = node.status() {
                budgets::check_memory(&node.plan, &status)?;
                refetch::check_cause(node, &status)?;
            }
            node.tend(is_fault_phase)?;
        }
        self.operator.look(&self.nodes);
        refetch::check(&self.scene, &self.nodes, self.has_lost_data)?;
        sleep(self.scene.up_to(TICK_MAX)).await;
        self.scene.verdict()
    }

    pub async fn await_promotion(&mut self) -> Verdict {
        let deadline = self.scene.now() + PATIENCE;
        while self.operator.is_promoting() {
            self.tick().await?;
            if self.scene.now() > deadline {
                return Err(delivery::is_not_promoted(&self.nodes[self.operator.owner()]));
            }
        }
        Ok(())
    }

    /// Waits until every node meets the demand at once. If that never happens, says what was lacking.
    pub async fn demand(&mut self, demand: impl Fn(&Scene, &Node) -> Verdict) -> Verdict {
        self.until(|cluster| cluster.nodes.iter().try_for_each(|node| demand(&cluster.scene, node))).await
    }

    pub async fn until(&mut self, holds: impl Fn(&Cluster) -> Verdict) -> Verdict {
        let deadline = self.scene.now() + PATIENCE;
        loop {
            self.tick().await?;
            let verdict = holds(self);
            if verdict.is_ok() || self.scene.now() > deadline {
                return verdict;
            }
        }
    }
}
