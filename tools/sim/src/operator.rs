//! The person who starts nodes and changes the voters; and the one limit on what the nemesis may destroy.
//!
//! The operator is not careful. They change the voters whatever else is going on, several changes at once, leave `--init`
//! on, and mistype lists. They keep only to what the documents demand: `--trust-disk` is said only of a disk that is
//! the right one, and a wrong list never comes with `--init`. When told to, they restart the only voter with a list
//! that names a newcomer, and restore it if they have given it an old disk.
//!
//! A whole group that says that it is behind is told to trust its disks from then on.
//!
//! The limit is that of the promises: at most one *voter's* disk is bad at a time. It stays bad until that voter has
//! caught up, or for as long as a flipped bit may lie on it. Any other node's disk may go at any time.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use freshet_consensus::admin;
use freshet_env::{Priority, Task};
use freshet_net::status::{NodeStatus, Role};
use freshet_types::Lsn;
use parking_lot::Mutex;
use tracing::info;

use crate::hosts::address;
use crate::node::Node;
use crate::process::Flags;
use crate::scene::Scene;
use crate::watcher::is_forked;
use crate::{Event, FaultKind};

const RETRY_PAUSE: Duration = Duration::from_millis(300);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Change {
    Add,
    Remove,
    Lead,
}

struct Command {
    change: Change,
    task: Task,
    last_error: Arc<Mutex<String>>,
}

struct BadDisk {
    host: String,
    /// Whoever has synced this holds all that was committed before the loss.
    mark: Option<Lsn>,
}

pub struct Operator {
    scene: Arc<Scene>,
    /// The hosts that vote, as far as commands have returned.
    members: BTreeSet<String>,
    /// At most one for each host.
    commands: BTreeMap<String, Command>,
    bad_disk: Option<BadDisk>,
    /// The voters that have ever been seen to hold each database.
    holders: BTreeMap<String, BTreeSet<String>>,
    /// The databases that have ever been seen to have a leader.
    led: BTreeSet<String>,
    /// After which fork the group was told to go on without the commits that it lacks.
    trusted_since: Option<usize>,
    /// Rises whenever a change of the members is asked for, and when it is done.
    pub era: u64,
}

impl Operator {
    pub fn new(scene: &Arc<Scene>) -> Operator {
        let members = scene.plan.voters().filter(|node| !node.is_spare).map(|node| node.host.clone()).collect();
        let (commands, holders, led) = Default::default();
        Operator { scene: scene.clone(), members, commands, bad_disk: None, holders, led, trusted_since: None, era: 0 }
    }

    /// Whether the node is meant to keep up.
    pub fn is_in_service(&self, node: &Node) -> bool {
        node.plan.role != Role::Primary || self.members.contains(&node.plan.host)
    }

    pub fn wants_running(&self, node: &Node) -> bool {
        let host = &node.plan.host;
        self.is_in_service(node) || self.commands.contains_key(host) || self.scene.retired.lock().contains(host)
    }

    pub fn waiting_for(&self) -> Option<String> {
        let (host, Command { change, last_error, .. }) = self.commands.first_key_value()?;
        Some(format!("{change:?} {host} has still not succeeded: {}", last_error.lock()))
    }

    pub fn flags(&self, node: &Node) -> Flags {
        let (scene, own) = (&self.scene, &node.plan.host);
        let mut hosts: Vec<_> = match node.plan.role {
            Role::Primary => self.members.iter().chain([own]).cloned().collect::<BTreeSet<_>>().into_iter().collect(),
            _ => node.plan.upstreams.clone(),
        };
        if self.has_one_voter() && self.members.contains(own) {
            hosts.extend(self.commands.iter().filter(|(_, it)| it.change == Change::Add).map(|(host, _)| host.clone()));
        }
        let has_bad_disk = self.bad_disk.as_ref().is_some_and(|bad| bad.host == *own);
        // A disk and a command line that are both from when it was alone fork any group.
        if node.is_unlisted && node.has_had_store && !has_bad_disk {
            scene.count(Event::UnlistedStart);
            hosts.clear();
        } else if node.is_mistyped && !(scene.plan.is_reckless && has_bad_disk) {
            scene.count(Event::MistypedStart);
            let kept =
                scene.pick(&hosts.iter().filter(|&host| host != own || hosts.len() == 1).cloned().collect::<Vec<_>>());
            hosts.retain(|host| *host == kept || scene.chance(0.5));
            hosts.extend([scene.pick(&scene.plan.nodes).host, "typo".into()].into_iter().filter(|_| scene.chance(0.2)));
        }
        let is_founder = node.plan.role == Role::Primary && !node.plan.is_spare;
        let is_sound = node.plan.role == Role::Primary
            && node.has_had_store
            && self.bad_disk.as_ref().is_none_or(|bad| bad.host != *own);
        Flags {
            init: is_founder && !node.is_mistyped,
            trust_disk: is_sound && scene.chance(scene.plan.share_of_trusted_starts) || self.trusts_group(),
            restore: node.is_to_be_restored,
            hosts,
        }
    }

    /// Notices what has been done or made good, and empties the nodes that ask for it. `statuses` are of those that are up.
    pub fn look(&mut self, nodes: &mut [Node], statuses: &[Option<NodeStatus>], is_fault_phase: bool) {
        for (host, Command { change, .. }) in self.commands.extract_if(.., |_, command| command.task.has_ended()) {
            info!("{change:?} {host} has succeeded");
            self.era += 1;
            match change {
                Change::Add => drop(self.members.insert(host)),
                Change::Remove => {
                    self.members.remove(&host);
                    (self.members.len() == 1).then(|| self.scene.count(Event::ShrunkToOneVoter));
                    self.scene.retired.lock().extend(self.scene.chance(0.3).then_some(host));
                }
                Change::Lead => {}
            }
        }
        for (node, status) in nodes.iter().zip(statuses).filter(|(node, _)| node.plan.role == Role::Primary) {
            if let Some(status @ NodeStatus { database: Some(database), .. }) = status {
                self.holders.entry(database.clone()).or_default().insert(node.plan.host.clone());
                self.led.extend(status.is_leader().then(|| database.clone()));
            }
        }
        for (node, status) in nodes.iter_mut().zip(statuses) {
            if !self.wants_running(node) && node.machine.is_up() {
                node.machine.kill();
            } else if status.as_ref().is_some_and(is_forked)
                && self.may_give_up_commits()
                && (!is_fault_phase || self.scene.chance(0.1))
            {
                info!("the operator empties {}, which is on a lost history", node.plan.host);
                node.wipe();
            } else if status.as_ref().is_some_and(|it| self.is_told_to_empty(node, it) && self.is_uncopied(node, it)) {
                info!("the operator empties {}, as it says", node.plan.host);
                node.wipe();
            } else if status.as_ref().is_some_and(|it| self.is_rightly_behind_with_its_group(it)) {
                info!("the operator accepts the loss of what the group of {} lacks", node.plan.host);
                self.scene.count(Event::GroupStopped);
                self.trusted_since = Some(self.scene.history.lock().abandoned.len());
                node.machine.kill();
            } else if status.as_ref().is_some_and(|it| self.is_rightly_behind(it)) {
                info!("the operator accepts the loss of what {} lacks", node.plan.host);
                node.is_to_be_restored = true;
                node.machine.kill();
            } else if status.as_ref().is_some_and(|it| it.is_leader() && self.is_told_to_list_a_newcomer()) {
                info!("the operator restarts {} with a longer list", node.plan.host);
                node.machine.kill();
            } else if status.as_ref().is_some_and(|it| self.is_removed_and_behind(node, it)) {
                info!("the operator empties {}, which lacks what was committed after its removal", node.plan.host);
                node.wipe();
            } else if status.iter().flat_map(|it| &it.cause).any(|it| it.contains("no other has a copy")) {
                node.put_sound_disk_back();
            } else if status.as_ref().is_some_and(|it| self.is_told_to_correct_its_list(it)) {
                info!("the operator restarts {} with the present list", node.plan.host);
                node.machine.kill();
            }
        }
        self.look_at_bad_disk(nodes, statuses);
    }

    /// A voter that says so though it has had no old disk since it was last restored is left waiting, and the run fails.
    fn is_rightly_behind(&self, status: &NodeStatus) -> bool {
        let says_so = status.cause.as_ref().is_some_and(|cause| cause.contains("its disk is behind"));
        let history = self.scene.history.lock();
        says_so
            && (self.has_one_voter() || self.scene.plan.is_reckless)
            && history.abandoned.len() > history.accepted_forks
    }

    fn is_rightly_behind_with_its_group(&self, status: &NodeStatus) -> bool {
        let history = self.scene.history.lock();
        status.cause.as_ref().is_some_and(|cause| cause.contains("as does its whole group"))
            && history.abandoned.len() > history.accepted_forks
    }

    /// In a reckless plan not until the voters have stopped, so the run fails if they go on regardless.
    fn may_give_up_commits(&self) -> bool {
        !self.scene.plan.is_reckless || self.trusts_group() || self.scene.history.lock().accepted_forks > 0
    }

    /// It can be shown so only while the one voter that is left is damaged, and cannot tell it of its removal.
    fn is_removed_and_behind(&self, node: &Node, status: &NodeStatus) -> bool {
        let was_damaged = self.members.iter().all(|host| self.scene.damaged_voters.lock().contains(host));
        self.scene.plan.is_reckless
            && self.has_one_voter()
            && was_damaged
            && !self.members.contains(&node.plan.host)
            && status.cause.as_ref().is_some_and(|cause| cause.contains("its disk is behind"))
    }

    fn is_told_to_correct_its_list(&self, status: &NodeStatus) -> bool {
        let says = |words| status.cause.as_ref().is_some_and(|cause| cause.contains(words));
        self.scene.plan.is_reckless
            && (says("start it again with a --voters") || says("shorten that") && self.scene.chance(0.1))
    }

    /// The members, if they are several, are not being changed, and have no bad disk.
    pub fn sound_group(&self) -> Option<BTreeSet<String>> {
        (self.members.len() > 1 && self.commands.is_empty() && self.bad_disk.is_none()).then(|| self.members.clone())
    }

    pub fn rewind(&mut self, members: BTreeSet<String>) {
        self.scene.retired.lock().clear();
        (self.members, self.era) = (members, self.era + 1);
    }

    fn trusts_group(&self) -> bool {
        self.trusted_since == Some(self.scene.history.lock().abandoned.len())
    }

    fn is_told_to_list_a_newcomer(&self) -> bool {
        let is_refused = |command: &&Command| command.last_error.lock().contains("--voters of the only voter");
        self.commands.values().find(is_refused).map(|command| command.last_error.lock().clear()).is_some()
    }

    /// The one case in which the documents call for a person: a founder's disk went bad before any other voter had copied
    /// it. No node's word is taken for that, so a voter that wrongly asks to be emptied waits, and the run fails.
    /// A reckless operator does not even do that.
    fn is_uncopied(&self, node: &Node, status: &NodeStatus) -> bool {
        if self.scene.plan.is_reckless {
            return false;
        }
        let is_unused = |database: &String| self.holders[database].len() == 1 && !self.led.contains(database);
        node.has_had_bad_disk
            && match &status.database {
                Some(database) => is_unused(database),
                None => node.may_be_damaged && self.holders.keys().all(is_unused),
            }
    }

    fn is_told_to_empty(&self, node: &Node, status: &NodeStatus) -> bool {
        let says = |words| status.cause.as_ref().is_some_and(|cause| cause.contains(words));
        let is_refused = |command: &Command| std::mem::take(&mut *command.last_error.lock()).contains("holds database");
        let host = &node.plan.host;
        self.commands.get(host).filter(|it| it.last_error.lock().contains("empty it")).is_some_and(is_refused)
            || self.bad_disk.as_ref().is_some_and(|bad| bad.host == *host)
                && (says("it holds database") || says("no other has a copy") && self.scene.history.lock().term == 0)
    }

    fn look_at_bad_disk(&mut self, nodes: &[Node], statuses: &[Option<NodeStatus>]) {
        let Some(bad) = &mut self.bad_disk else { return };
        // A commit from before the loss may be known to no leader but the next, so the mark is a later heartbeat.
        let leader = statuses.iter().flatten().filter(|status| status.is_leader()).max_by_key(|status| status.position);
        let Some(leader) = leader else { return };
        let mark = *bad.mark.get_or_insert(leader.position.max(self.scene.history.lock().last_acknowledged()));
        let is_member = self.members.contains(&bad.host);
        let has_caught_up = |status: &NodeStatus| {
            let mut voters = status.group.iter().flat_map(|group| &group.voters);
            status.ready && status.position > mark && voters.any(|voter| voter.is_self && voter.synced > mark)
        };
        let is_good = nodes.iter().zip(statuses).all(|(node, status)| {
            let is_bad = node.plan.host == bad.host;
            let must_catch_up = if is_member { is_bad } else { self.members.contains(&node.plan.host) };
            !(is_bad && node.may_be_damaged) && (!must_catch_up || status.as_ref().is_some_and(has_caught_up))
        });
        if is_good {
            info!("the loss of {}'s disk has been made good", bad.host);
            self.scene.count(Event::VoterRecoveredFromBadDisk);
            self.bad_disk = None;
        }
    }

    pub fn has_one_voter(&self) -> bool {
        self.members.len() == 1
    }

    /// Whether the promises are meant to hold through this fault. If so, it is taken as dealt.
    pub fn allows(&mut self, fault: FaultKind, victim: &Node) -> bool {
        let host = &victim.plan.host;
        if victim.plan.role != Role::Primary {
            return true;
        }
        if self.scene.plan.is_reckless {
            if self.has_one_voter() {
                let is_its_own =
                    matches!(fault, FaultKind::OldDisk | FaultKind::MangledFile) && self.members.contains(host);
                return is_its_own && self.commands.is_empty() && victim.has_had_store;
            }
            // After a fork the group may come to trust its disks.
            if self.staying() < 2 || !self.scene.history.lock().abandoned.is_empty() {
                return false;
            }
        } else if self.scene.plan.voters().filter(|node| !node.is_spare).count() == 1 {
            // No promise survives this. What is checked then is that every follower stops or follows, and none mixes.
            return fault == FaultKind::OldDisk && self.has_one_voter() && self.commands.is_empty();
        }
        let is_allowed = self.bad_disk.as_ref().is_none_or(|bad| bad.host == *host);
        if is_allowed {
            self.bad_disk = Some(BadDisk { host: host.clone(), mark: None });
        }
        is_allowed
    }

    fn staying(&self) -> usize {
        self.members.len() - self.commands.values().filter(|command| command.change == Change::Remove).count()
    }

    /// Adds the host if it is not a voter, and else removes it or hands the lead to it. Two voters are always left, or
    /// in a reckless plan one whose disk is sound.
    pub fn reconfigure(&mut self, host: &str) {
        let left_min = if self.scene.plan.is_reckless && self.bad_disk.is_none() { 1 } else { 2 };
        let change = match self.members.contains(host) {
            _ if self.commands.contains_key(host) => return,
            false => Change::Add,
            true if self.staying() > left_min && self.scene.chance(0.6) => Change::Remove,
            true => Change::Lead,
        };
        info!("the operator asks: {change:?} {host}");
        self.era += 1;
        self.scene.retired.lock().remove(host);
        let (scene, target, last_error) = (self.scene.clone(), address(host), Arc::<Mutex<String>>::default());
        let (env, noted) = (scene.world.machine("operator").env(), last_error.clone());
        let via: Vec<_> = scene.plan.voters().map(|node| address(&node.host)).collect();
        let task = env.clone().spawn("operator", Priority::Normal, async move {
            loop {
                let (outcome, event) = match change {
                    Change::Add => (admin::add(&env, &via, &target).await.map(drop), Event::VoterAdded),
                    Change::Remove => (admin::remove(&env, &via, &target).await.map(drop), Event::VoterRemoved),
                    Change::Lead => (admin::lead(&env, &via, &target).await.map(drop), Event::LeadHandedOver),
                };
                match outcome {
                    Ok(()) => break scene.count(event),
                    // Two of these could take the lead from each other for ever.
                    Err(_) if change == Change::Lead => break,
                    Err(why) => *noted.lock() = why.to_string(),
                }
                info!("{change:?} {target} has failed: {}", noted.lock());
                tokio::time::sleep(RETRY_PAUSE).await;
            }
            Ok(())
        });
        self.commands.insert(host.to_owned(), Command { change, task, last_error });
    }
}
