//! Counts what runs really reach. A check proves nothing about a situation that never arises.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::path::Path;

use freshet_env::sim::Machine;
use freshet_net::status::{NodeStatus, Role};
use freshet_types::Xid;

use crate::node::{DATA, address};
use crate::scene::Scene;

macro_rules! events {
    ($($(#[$doc:meta])* $name:ident,)*) => {
        #[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
        pub enum Event {
            $($(#[$doc])* $name,)*
        }

        impl Event {
            pub const ALL: &[Event] = &[$(Event::$name,)*];
        }
    };
}

events! {
    Commit,
    CommitWithDdl,
    Abort,
    RollbackToSavepoint,
    KeyChange,
    Conflict,
    CancelledStatement,
    /// A crash of the primary came between a commit's place in the log and its acknowledgement.
    DoubtfulCommitKept,
    DoubtfulCommitLost,
    Read,
    OldSnapshotRead,
    NotReady,
    /// A read was held to the promise of freshness, with a commit to be late for.
    FreshRead,
    /// A transaction whose rollback voided chunks that a replica had spooled.
    CutIntoSealedChunks,
    PrimaryCrashMidTransaction,
    DecoderCrashMidTransaction,
    ReplicaCrashMidTransaction,
    UpstreamChangeMidTransaction,
    /// Such a change, to an upstream that comes earlier on the replica's list.
    ReturnMidTransaction,
    BaseBackup,
    BaseBackupMidTransaction,
    LaterBaseBackup,
    /// A decoder or a replica threw its stream away.
    Refill,
    Promotion,
    /// A node that was to be the primary found a decoder ahead of it.
    PrimaryLevelled,
    /// A primary that was running became a replica.
    DeposedWhileRunning,
    /// A deposed primary had not yet heard of it, and gave a commit a place in its log.
    CommitOnDeposedPrimary,
    /// A replica, or a deposed primary, held commits that the next epoch did without.
    PastTheEndOfAnEpoch,
    HaltOnFailedSync,
    /// A statement was refused with 53100.
    WriteOnFullDisk,
    /// A node said that its disk is full.
    WaitOnFullDisk,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Coverage(BTreeMap<Event, u64>);

impl Coverage {
    pub fn count(&self, event: Event) -> u64 {
        self.0.get(&event).copied().unwrap_or(0)
    }

    pub(crate) fn add(&mut self, event: Event, count: u64) {
        *self.0.entry(event).or_default() += count;
    }

    pub(crate) fn merge(&mut self, other: &Coverage) {
        other.0.iter().for_each(|(&event, &count)| self.add(event, count));
    }
}

impl fmt::Display for Coverage {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        Event::ALL.iter().try_for_each(|&event| writeln!(f, "{:>12} {event:?}", self.count(event)))
    }
}

/// Tells events from the changes in one node's status. It misses those that pass between two looks.
#[derive(Default)]
pub struct Watcher {
    /// Over all the node's lives.
    pub base_backups: u64,
    pub refills: u64,
    last: NodeStatus,
    /// The last upstream that it received from.
    source: Option<String>,
    cut: BTreeSet<Xid>,
}

impl Watcher {
    pub fn observe(&mut self, scene: &Scene, machine: &Machine, status: NodeStatus) {
        let open = &status.open_transactions;
        for _ in self.last.totals.base_backups..status.totals.base_backups {
            scene.count(if self.base_backups == 0 { Event::BaseBackup } else { Event::LaterBaseBackup });
            self.base_backups += 1;
            if open.iter().any(|open| stream_start(machine).is_some_and(|start| open.xid.0.0 < start)) {
                scene.count(Event::BaseBackupMidTransaction);
            }
        }
        for _ in self.last.totals.refills..status.totals.refills {
            scene.count(Event::Refill);
            self.refills += 1;
        }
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
        let says = |status: &NodeStatus, words| status.cause.as_ref().is_some_and(|cause| cause.contains(words));
        for (words, event) in [("until level", Event::PrimaryLevelled), ("gone on from", Event::PastTheEndOfAnEpoch)] {
            if says(&status, words) && !says(&self.last, words) {
                scene.count(event);
            }
        }
        if self.last.role == Role::Primary && self.last.ready && status.role == Role::Replica {
            scene.count(Event::DeposedWhileRunning);
        }
        self.last = status;
    }

    pub fn note_crash(&mut self, scene: &Scene) {
        if self.is_mid_transaction() {
            scene.count(match self.last.role {
                Role::Primary => Event::PrimaryCrashMidTransaction,
                Role::Decoder => Event::DecoderCrashMidTransaction,
                Role::Replica => Event::ReplicaCrashMidTransaction,
            });
        }
        self.last = NodeStatus::default();
    }

    fn is_mid_transaction(&self) -> bool {
        self.last.open_transactions.iter().any(|open| open.received_bytes > 0)
    }
}

/// A segment of the commit log is named after its first position.
fn stream_start(machine: &Machine) -> Option<u64> {
    let names = machine.env().disk.list(&Path::new(DATA).join("stream/commits")).ok()?;
    names.iter().find_map(|name| u64::from_str_radix(name.strip_suffix(".log")?, 16).ok())
}
