//! The one task that starts and stops a member's roles. It goes in steps, each from the claim and the
//! decoders' latest answers. Only the waiting within a step can be cancelled, never a change of role.
//!
//! The store stays open and passes from role to role. On disk, the directory is a primary's exactly while
//! it has a primary's identity: that is written after all else that a primary needs, and removed
//! after all that a replica needs. So a crash leaves one or the other.

use std::sync::Arc;
use std::time::Duration;

use freshet_net::peer::{FULL_DISK_PAUSE, Owner, Service};
use freshet_primary::{Primary, PrimaryOptions, Recovered};
use freshet_replica::{Replica, ReplicaOptions};
use freshet_store::Handover;
use freshet_types::{Epoch, Fault, Lsn};
use tracing::{info, warn};

use crate::claim::Claim;
use crate::fencing::{Fenced, Fencing, Setback};
use crate::jumps;
use crate::node::Node;

const STEP_PAUSE: Duration = Duration::from_millis(100);
const RENEWAL_PAUSE: Duration = Duration::from_millis(400);

pub(crate) struct Succession {
    node: Arc<Node>,
    /// The claim that is on disk, and being acted on.
    claim: Option<Claim>,
    /// For as long as that claim names an owner.
    fencing: Option<Fencing>,
    /// A primary's directory that has not begun its epoch.
    recovered: Option<Recovered>,
    /// Whether the replica that is running is there to get a claimant level.
    is_levelling: bool,
}

impl Succession {
    pub fn new(node: Arc<Node>, recovered: Option<Recovered>) -> Succession {
        Succession { node, claim: None, fencing: None, recovered, is_levelling: false }
    }

    pub async fn run(mut self) -> Result<(), Fault> {
        loop {
            let stepped = match self.step().await {
                Err(fault) if fault.is_full_disk() => self.begin_again(fault).await,
                stepped => stepped,
            };
            match stepped {
                Ok(()) => {}
                Err(Fault::Stopping) => break,
                Err(fault) => return Err(fault),
            }
        }
        self.stop_replica().await;
        match self.node.primary() {
            Some(primary) => primary.stop().await,
            None => Ok(()),
        }
    }

    /// A change of role that finds the disk full is taken up from the directory, as after a crash.
    async fn begin_again(&mut self, fault: Fault) -> Result<(), Fault> {
        self.node.trouble.report_full_disk(&fault);
        self.pause(FULL_DISK_PAUSE).await?;
        let is_idle = matches!(&*self.node.office.read(), it if it.primary.is_none() && it.replica.is_none());
        if is_idle && self.recovered.is_none() {
            self.recovered = Recovered::open(&self.node.env, &self.node.options.primary).await?;
        }
        Ok(())
    }

    async fn step(&mut self) -> Result<(), Fault> {
        let (node, claim) = (self.node.clone(), self.node.claim.lock().clone());
        if self.claim.as_ref() != Some(&claim) {
            self.resign().await?;
            claim.write(&node.env, &node.options.primary.data)?;
            let logged = self.recovered.as_ref().map_or(Lsn::ZERO, Recovered::position);
            let is_new_promotion = claim.owner.as_ref().is_some_and(|owner| logged < owner.since().first());
            let fencing = |owner| Fencing::new(&node.env, claim.decoders.clone(), owner, is_new_promotion);
            self.fencing = claim.owner.clone().map(fencing);
            self.claim = Some(claim.clone());
        }
        let Some(fencing) = &mut self.fencing else {
            let own = &node.options.replica.upstreams;
            self.follow(if own.is_empty() { claim.decoders } else { own.clone() }, false).await?;
            node.trouble.clear();
            return self.pause(STEP_PAUSE).await;
        };

        let primary = node.primary();
        let asking = async {
            match (&primary, &self.recovered) {
                (Some(primary), _) => fencing.renew(primary.database(), || primary.logged()).await,
                (_, Some(recovered)) => fencing.raise(Some(recovered.database()), recovered.position()).await,
                _ => fencing.raise(node.database(), replica_reach(&node)).await,
            }
        };
        match (node.stopping.run_until_cancelled(asking).await.ok_or(Fault::Stopping)?, &primary) {
            (Ok(fenced), Some(primary)) => {
                primary.count_as_copies(fenced.incarnations());
                node.trouble.clear();
            }
            (Ok(fenced), None) => self.succeed(&claim, fenced).await?,
            (Err(Setback::Unanswered(why)), _) => node.trouble.report(why),
            (Err(Setback::Outbid), _) => self.resign().await?,
            (Err(Setback::Deposed(successor)), _) => {
                warn!("{successor} has been promoted; this node goes on as a replica");
                let mut newest = node.claim.lock();
                if *newest == claim {
                    newest.owner = None;
                }
                return Ok(());
            }
        }
        self.pause(if primary.is_some() { RENEWAL_PAUSE } else { STEP_PAUSE }).await
    }

    /// Becomes the primary if this node has all that the fenced decoders have, and else works towards that.
    async fn succeed(&mut self, claim: &Claim, fenced: Fenced) -> Result<(), Fault> {
        let (node, target, epoch) = (self.node.clone(), fenced.position(), fenced.epoch);
        let options = &node.options.primary;
        let options =
            PrimaryOptions { two_copies: options.two_copies && !claim.decoders.is_empty(), ..options.clone() };
        let applied = node.office.read().replica.as_ref().map(Replica::recovery_point);

        let is_new = applied.is_none() && claim.owner == Some(Owner::Founder) && fenced.are_all_empty();
        if is_new && self.recovered.is_none() {
            self.recovered = Some(Recovered::create(&node.env, &options)?);
        }
        let (env, data) = (&node.env, &node.options.primary.data);
        let own = self.recovered.as_ref().map_or_else(|| replica_reach(&node), Recovered::position);
        if jumps::leave_out(env, data, own, target)? {
            node.trouble.alarm(format!(
                "a decoder has commits through {target} that this directory's log left out; if this directory has served \
                 clients since, empty that decoder's, and else empty this one"
            ));
            return Ok(());
        }
        let primary = if let Some(recovered) = self.recovered.take_if(|recovered| recovered.position() >= target) {
            jumps::remember(env, data, own, epoch)?;
            recovered.begin(options, epoch)?
        } else if applied.flatten().is_some_and(|point| point.applied >= target) {
            // It has gone on applying since it was asked, and may even have heard from a later primary.
            let is_fit = |handover: &Handover| {
                let point = handover.store.recovery_point();
                point.applied >= target && Epoch::after(point.reach()) <= epoch
            };
            let Some(handover) = self.stop_replica().await else { return Ok(()) };
            if !is_fit(&handover) {
                return self.start_replica(Some(handover), levelling_upstreams(&node, &fenced), true);
            }
            jumps::remember(env, data, handover.store.applied(), epoch)?;
            Primary::take_over(&node.env, options, handover, epoch)?
        } else {
            jumps::forget(env, data)?;
            node.trouble.report(format!("a decoder is ahead, at {target}; running as a replica until level with it"));
            return self.follow(levelling_upstreams(&node, &fenced), true).await;
        };
        primary.count_as_copies(fenced.incarnations());
        node.office.write().primary = Some(primary);
        Replica::forget(&node.env, &node.options.replica)?;
        node.trouble.clear();
        info!(%epoch, "this node is the primary");
        Ok(())
    }

    /// Leaves no primary running. Its store goes to a replica, which the next step may start anew.
    async fn resign(&mut self) -> Result<(), Fault> {
        let Some(primary) = self.node.primary() else { return Ok(()) };
        let (handover, doubtful) = primary.resign().await;
        {
            let mut office = self.node.office.write();
            office.doubtful.push(doubtful);
            office.primary = None;
        }
        let (own, decoders) = (&self.node.options.replica.upstreams, self.node.claim.lock().decoders.clone());
        self.demote(handover, if own.is_empty() { decoders } else { own.clone() }, false)
    }

    /// Has a replica running, of the kind that is asked for.
    async fn follow(&mut self, upstreams: Vec<String>, is_levelling: bool) -> Result<(), Fault> {
        if let Some(recovered) = self.recovered.take() {
            return self.demote(recovered.resign(), upstreams, is_levelling);
        }
        if self.node.office.read().replica.is_some() && self.is_levelling == is_levelling {
            return Ok(());
        }
        let handover = self.stop_replica().await;
        self.start_replica(handover, upstreams, is_levelling)
    }

    fn demote(&mut self, handover: Handover, upstreams: Vec<String>, is_levelling: bool) -> Result<(), Fault> {
        let Node { env, options, .. } = &*self.node;
        Replica::inherit(env, &options.replica, &handover)?;
        Primary::forget(env, &options.primary.data)?;
        self.start_replica(Some(handover), upstreams, is_levelling)
    }

    fn start_replica(
        &mut self,
        open: Option<Handover>,
        upstreams: Vec<String>,
        is_levelling: bool,
    ) -> Result<(), Fault> {
        let options = ReplicaOptions { upstreams, salvages: is_levelling, ..self.node.options.replica.clone() };
        let replica = Replica::start(&self.node.env, options, open.map(|handover| handover.store))?;
        self.node.office.write().replica = Some(replica);
        self.is_levelling = is_levelling;
        Ok(())
    }

    async fn stop_replica(&self) -> Option<Handover> {
        let replica = self.node.office.write().replica.take();
        replica?.stop().await
    }

    async fn pause(&self, pause: Duration) -> Result<(), Fault> {
        self.node.stopping.run_until_cancelled(tokio::time::sleep(pause)).await.ok_or(Fault::Stopping)
    }
}

fn replica_reach(node: &Node) -> Lsn {
    let point = node.office.read().replica.as_ref().and_then(Replica::recovery_point);
    point.map_or(Lsn::ZERO, |point| point.reach())
}

/// The decoder that is furthest comes first. Other replicas may go further back than any decoder.
fn levelling_upstreams(node: &Node, fenced: &Fenced) -> Vec<String> {
    let mut upstreams: Vec<_> = fenced.decoders.iter().map(|(address, _)| address.clone()).collect();
    let others: Vec<_> = node.options.replica.upstreams.iter().filter(|it| !upstreams.contains(it)).cloned().collect();
    upstreams.extend(others);
    upstreams
}
