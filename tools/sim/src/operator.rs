//! The person who promotes a replica; and the limit on what the nemesis may destroy.
//!
//! Two copies survive the loss of either, not of both. So the primary's disk is lost only while all
//! is whole, and then nothing else is until the primary and every decoder are whole again. A decoder's
//! copy is only a stream, so "whole" also takes a replica whose store that stream goes on from.

use std::sync::Arc;
use std::time::Duration;

use freshet_env::{Priority, Task};
use freshet_net::status::Role;
use freshet_types::Lsn;
use tracing::info;

use crate::checks::delivery::has_passed;
use crate::hosts::address;
use crate::node::Node;
use crate::scene::Scene;
use crate::{Event, FaultKind};

const RETRY_PAUSE: Duration = Duration::from_millis(300);

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Loss {
    OfAFollower,
    OfThePrimary,
}

pub struct Operator {
    scene: Arc<Scene>,
    /// The nodes that are or have been meant as the primary, the newest last.
    owners: Vec<usize>,
    promotion: Option<Task>,
    /// The worst that has not been made good.
    loss: Option<Loss>,
    /// Whoever has passed this holds all that was committed before that loss.
    mark: Option<Lsn>,
}

impl Operator {
    pub fn new(scene: &Arc<Scene>) -> Operator {
        Operator { scene: scene.clone(), owners: vec![0], promotion: None, loss: Some(Loss::OfAFollower), mark: None }
    }

    pub fn owner(&self) -> usize {
        self.owners[self.owners.len() - 1]
    }

    pub fn has_promoted(&self) -> bool {
        self.owners.len() > 1
    }

    pub fn is_promoting(&self) -> bool {
        self.promotion.as_ref().is_some_and(|promotion| !promotion.has_ended())
    }

    /// Notices when a loss has been made good.
    pub fn look(&mut self, nodes: &[Node]) {
        let primary = &nodes[self.owner()];
        if self.is_promoting() || has_passed(primary, Lsn::ZERO).is_err() {
            return;
        }
        let Some(status) = primary.status().filter(|status| status.role == Role::Primary) else { return };
        let last_commit = self.scene.history.lock().commits().last().map_or(Lsn::ZERO, |commit| commit.at);
        let mark = *self.mark.get_or_insert(status.position.max(last_commit));
        if nodes.iter().filter(|node| node.plan.role == Role::Decoder).all(|node| has_passed(node, mark).is_ok()) {
            self.loss = None;
        }
    }

    /// Whether the promises are meant to hold through this fault. If so, it is taken as dealt.
    pub fn allows(&mut self, fault: FaultKind, victim: usize, nodes: &[Node]) -> bool {
        let loss = if victim == self.owner() { Loss::OfThePrimary } else { Loss::OfAFollower };
        // Once there is a deposed primary, only the decoders' fences keep it from going on.
        let loses_fence = nodes[victim].plan.role == Role::Decoder && self.has_promoted();
        let is_allowed = match fault {
            _ if self.loss == Some(Loss::OfThePrimary) => false,
            // Damage may lie unnoticed for any time, and a primary halts on it.
            FaultKind::FlippedBit => !self.owners.contains(&victim) && !loses_fence,
            _ if loss == Loss::OfThePrimary => self.is_whole(nodes),
            _ => !loses_fence || self.loss.is_none() && self.scene.plan.decoders().len() > 1,
        };
        if is_allowed {
            (self.loss, self.mark) = (self.loss.max(Some(loss)), None);
        }
        is_allowed
    }

    fn is_whole(&self, nodes: &[Node]) -> bool {
        let (plan, decoders) = (&self.scene.plan, self.scene.plan.decoders());
        let is_salvage = |(index, node): (usize, &Node)| {
            let is_known = index == 0 || node.plan.upstreams.iter().any(|upstream| decoders.contains(upstream));
            let is_current = self.mark.is_some_and(|mark| has_passed(node, mark).is_ok());
            index != self.owner() && node.plan.role != Role::Decoder && is_known && is_current
        };
        plan.two_copies
            && self.loss.is_none()
            && nodes.iter().all(|node| !node.may_be_damaged)
            && nodes.iter().enumerate().any(is_salvage)
    }

    /// Runs `freshet promote` until it succeeds.
    pub fn promote(&mut self, heir: usize) {
        let scene = self.scene.clone();
        let (env, host) = (scene.world.machine("operator").env(), scene.plan.nodes[heir].host.clone());
        info!("the operator promotes {host}");
        self.owners.push(heir);
        self.promotion = Some(env.clone().spawn("operator", Priority::Normal, async move {
            let decoders: Vec<_> = scene.plan.decoders().iter().map(address).collect();
            while let Err(why) = freshet_member::promote(&env, &address(&host), decoders.clone(), drop).await {
                info!("{host} is not promoted: {why}");
                tokio::time::sleep(RETRY_PAUSE).await;
            }
            scene.count(Event::Promotion);
            Ok(())
        }));
    }
}
