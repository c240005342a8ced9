//! No term has two leaders, and a healthy group holds no election: each one aborts every open transaction.

use std::collections::BTreeMap;

use freshet_net::status::{NodeStatus, VoterState};

use super::{Verdict, ensure};
use crate::Event;
use crate::scene::Scene;

/// The host that was seen to lead each term, on each history.
#[derive(Default)]
pub struct Leaders(BTreeMap<(usize, u64), String>);

impl Leaders {
    pub fn check(&mut self, scene: &Scene, host: &str, status: &NodeStatus) -> Verdict {
        let Some(group) = status.group.as_ref().filter(|group| group.state == VoterState::Leader) else {
            return Ok(());
        };
        let (forks, term) = (scene.history.lock().abandoned.len(), group.term);
        if let Some(known) = self.0.get(&(forks, term)) {
            ensure!(known == host, "both {known} and {host} have led term {term}");
            return Ok(());
        }
        if !self.0.is_empty() {
            let has_faults = !scene.plan.faults.is_empty() || !scene.plan.script.is_empty();
            let is_healthy = scene.healthy_since.get().is_some() && scene.damaged_voters.lock().is_empty();
            ensure!(has_faults && !is_healthy, "{host} was elected for term {term}, though nothing had gone wrong");
            scene.count(Event::Election);
        }
        self.0.insert((forks, term), host.to_owned());
        Ok(())
    }
}
