//! Counts what runs really reach. A check proves nothing about a situation that never arises.

use std::collections::BTreeMap;
use std::fmt;

macro_rules! events {
    ($($(#[$doc:meta])* $name:ident,)* ; $($(#[$rare_doc:meta])* $rare:ident,)*) => {
        #[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
        pub enum Event {
            $($(#[$doc])* $name,)*
            $($(#[$rare_doc])* $rare,)*
        }

        impl Event {
            pub const ALL: &[Event] = &[$(Event::$name,)*];
            /// Those that only [reckless](crate::Plan::reckless) plans are meant to reach.
            pub const RECKLESS: &[Event] = &[$(Event::$rare,)*];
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
    /// The loss of a leader came between a commit's place in the log and its acknowledgement.
    DoubtfulCommitKept,
    DoubtfulCommitLost,
    Read,
    OldSnapshotRead,
    /// A table was read through an index that was all built.
    IndexedRead,
    BoundedStalenessRead,
    NotReady,
    /// A read was held to the promise of freshness, with a commit to be late for.
    FreshRead,
    /// A transaction whose rollback voided chunks that a replica had spooled.
    CutIntoSealedChunks,
    SealedSegment,
    Fold,
    ReplicaCrashWithSegments,
    BaseBackupWithSegments,
    FlippedBitInSegment,
    ReadOfDamagedSegment,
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
    /// After the first.
    Election,
    /// A leader that went on running became a follower.
    DeposedWhileRunning,
    /// A deposed leader had not yet heard of it, and gave a commit a place in its log.
    CommitOnDeposedLeader,
    VoterBaseBackup,
    VoterRecoveredFromBadDisk,
    VoterAdded,
    VoterRemoved,
    LeadHandedOver,
    MistypedStart,
    DecoderChangeOfVoter,
    /// The only voter was given an old disk, which lacked this commit.
    CommitLostWithOnlyVoter,
    /// An answer came while nobody knew how much that disk held, and was checked once that was known.
    ReadDuringFork,
    /// A decoder or a replica stopped, because it held such commits.
    StoppedOnLostHistory,
    /// A node's log passed a multiple of 4 GiB, where an LSN's upper half changes.
    PastFourGigabytes,
    HaltOnFailedSync,
    /// A statement was refused with 53100.
    WriteOnFullDisk,
    /// A node said that its disk is full.
    WaitOnFullDisk,
    ;
    GroupRewound,
    /// A voter said that its whole group is behind.
    GroupStopped,
    ShrunkToOneVoter,
    MangledFile,
    /// The only voter halted on a WAL that had lost its end.
    HaltOnMangledWal,
    UnlistedStart,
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
        Event::ALL
            .iter()
            .chain(Event::RECKLESS)
            .try_for_each(|&event| writeln!(f, "{:>12} {event:?}", self.count(event)))
    }
}
