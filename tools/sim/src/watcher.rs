//! Tells events from the changes in one node's status. It misses those that pass between two looks.

use std::collections::BTreeSet;
use std::path::Path;

use freshet_env::sim::Machine;
use freshet_net::status::{GroupStatus, NodeStatus, Role, VoterState};
use freshet_types::{Lsn, Xid};

use crate::coverage::Event;
use crate::hosts::{DATA, address};
use crate::scene::Scene;

#[derive(Default)]
pub struct Watcher {
    /// Over all the node's lives.
    pub base_backups: u64,
    pub refills: u64,
    /// Since the last check.
    pub refetch: Option<Refetch>,
    /// The latest position at which its WAL or its stream has been seen to start.
    pub log_start: Lsn,
    /// The earliest position that it may ask an upstream for. Zero while that is not known, as after a crash.
    needs_from: Lsn,
    last: NodeStatus,
    /// The last upstream that it received from.
    source: Option<String>,
    cut: BTreeSet<Xid>,
}

/// A node has thrown away something that it had.
pub struct Refetch {
    pub what: &'static str,
    pub needed_from: Lsn,
}

impl Watcher {
    pub fn observe(&mut self, scene: &Scene, machine: &Machine, status: NodeStatus) {
        let open = &status.open_transactions;
        for _ in self.last.totals.base_backups..status.totals.base_backups {
            scene.count(match status.role {
                Role::Primary => Event::VoterBaseBackup,
                _ if self.base_backups == 0 => Event::BaseBackup,
                _ => Event::LaterBaseBackup,
            });
            if self.base_backups > 0 || status.role == Role::Decoder {
                self.refetch = Some(Refetch { what: "took another base backup", needed_from: self.needs_from });
            }
            self.base_backups += 1;
            if status.disk.segments > 0 && status.totals.sealed_segments + status.totals.folds == 0 {
                scene.count(Event::BaseBackupWithSegments);
            }
            if open.iter().any(|open| stream_start(machine).is_some_and(|start| open.xid.0.0 < start)) {
                scene.count(Event::BaseBackupMidTransaction);
            }
        }
        for _ in self.last.totals.refills..status.totals.refills {
            scene.count(Event::Refill);
            self.refills += 1;
            self.refetch = Some(Refetch { what: "threw its stream away", needed_from: self.needs_from });
        }
        (self.last.totals.sealed_segments..status.totals.sealed_segments)
            .for_each(|_| scene.count(Event::SealedSegment));
        (self.last.totals.folds..status.totals.folds).for_each(|_| scene.count(Event::Fold));
        let stage = |it: &NodeStatus| (it.ready, it.position == Lsn::ZERO, it.totals.base_backups, it.totals.refills);
        if stage(&status) != stage(&self.last) {
            self.note_log_start(status.role, machine);
        }
        self.note_needs(&status);
        if status.role == Role::Replica {
            for _ in open.iter().filter(|open| open.cut_bytes > 0 && self.cut.insert(open.xid)) {
                scene.count(Event::CutIntoSealedChunks);
            }
            if status.received > self.last.received {
                let source = std::mem::replace(&mut self.source, status.upstream.clone());
                if source != self.source && self.is_mid_transaction() {
                    scene.count(Event::UpstreamChangeMidTransaction);
                    let listed =
                        scene.plan.nodes.iter().filter(|it| it.host == machine.host()).flat_map(|it| &it.upstreams);
                    let rank = |upstream: &Option<String>| listed.clone().position(|it| Some(address(it)) == *upstream);
                    if rank(&self.source) < rank(&source) {
                        scene.count(Event::ReturnMidTransaction);
                    }
                }
            }
        }
        let state = |status: &NodeStatus| status.group.as_ref().map(|group| group.state);
        let has_turned =
            status.role == Role::Decoder && status.ready && self.last.ready && status.upstream != self.last.upstream;
        for (has_happened, event) in [
            (is_forked(&status) && !is_forked(&self.last), Event::StoppedOnLostHistory),
            (
                state(&self.last) == Some(VoterState::Leader) && state(&status) == Some(VoterState::Follower),
                Event::DeposedWhileRunning,
            ),
            (has_turned, Event::DecoderChangeOfVoter),
            (self.last.ready && status.position.0 >> 32 > self.last.position.0 >> 32, Event::PastFourGigabytes),
        ] {
            if has_happened {
                scene.count(event);
            }
        }
        self.last = status;
    }

    fn note_needs(&mut self, status: &NodeStatus) {
        let oldest_open = status.open_transactions.iter().map(|open| open.xid.0);
        // A voter's store may be ahead of its WAL, after a base backup. That WAL may not even name it yet.
        let own_end = |group: &GroupStatus| group.voters.iter().find(|it| it.is_self).map_or(Lsn::ZERO, |it| it.synced);
        let wal_end = status.group.as_ref().map(own_end);
        let is_known = match (status.role, self.last.received, status.received) {
            // A decoder that opens its stream reads again from its checkpoint, which its status does not show.
            (Role::Decoder, Some(before), Some(now)) => now > before,
            (Role::Decoder, ..) => return self.needs_from = Lsn::ZERO,
            _ => status.position > Lsn::ZERO,
        };
        if is_known {
            self.needs_from = oldest_open.chain(wal_end).fold(status.position, Lsn::min);
        }
    }

    pub fn note_crash(&mut self, scene: &Scene) {
        if self.is_mid_transaction() {
            scene.count(match self.last.role {
                Role::Primary => Event::PrimaryCrashMidTransaction,
                Role::Decoder => Event::DecoderCrashMidTransaction,
                Role::Replica => Event::ReplicaCrashMidTransaction,
            });
        }
        if self.last.disk.segments > 0 {
            scene.count(Event::ReplicaCrashWithSegments);
        }
        (self.last, self.needs_from) = (NodeStatus::default(), Lsn::ZERO);
    }

    pub fn note_log_start(&mut self, role: Role, machine: &Machine) {
        let start = if role == Role::Primary { wal_start(machine) } else { stream_start(machine) };
        self.log_start = self.log_start.max(Lsn(start.unwrap_or(0)));
    }

    fn is_mid_transaction(&self) -> bool {
        self.last.open_transactions.iter().any(|open| open.received_bytes > 0)
    }
}

/// It says that it holds commits which the primary has lost.
pub fn is_forked(status: &NodeStatus) -> bool {
    status.cause.as_ref().is_some_and(|cause| cause.contains("give those"))
}

fn stream_start(machine: &Machine) -> Option<u64> {
    log_start(machine, "stream/commits")
}

fn wal_start(machine: &Machine) -> Option<u64> {
    let names = machine.env().disk.list(Path::new(DATA)).ok()?;
    names.iter().filter(|name| name.starts_with("wal")).filter_map(|name| log_start(machine, name)).max()
}

/// A segment of a log is named after its first position.
fn log_start(machine: &Machine, dir: &str) -> Option<u64> {
    let names = machine.env().disk.list(&Path::new(DATA).join(dir)).ok()?;
    names.iter().find_map(|name| u64::from_str_radix(name.strip_suffix(".log")?, 16).ok())
}
