//! The kinds of fault. The [nemesis](crate::nemesis) deals them.

use std::time::Duration;

/// The longest that a task is stalled, or a link slow. One such wait may outlast its fault.
pub const DELAY_MAX: Duration = Duration::from_secs(1);
/// A doomed process dies within this many writes to its disk.
pub const DOOM_WRITES_MAX: u64 = 40;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FaultKind {
    Stop,
    Kill,
    KillAtWrite,
    PowerCut,
    PowerCutAtWrite,
    /// Of every machine at once.
    Blackout,
    Pause,
    /// Of single tasks, while the others run on.
    Stall,
    ClockJump,
    FailedSync,
    FullDisk,
    EmptyDisk,
    OldDisk,
    FlippedBit,
    Cut,
    OneWayCut,
    Reset,
    SlowLink,
    ThinLink,
    /// A voter, and perhaps a second, is cut off from the other voters, and sometimes from the decoders.
    Partition,
    /// A voter or a decoder is started with a wrong list of voters.
    Mistype,
    /// A voter is added, removed, or made the leader.
    Reconfigure,
    /// One of a voter's files is deleted, cut short or zeroed. The only voter loses the end of its WAL.
    MangledFile,
    /// Every voter is put back to one snapshot, and perhaps the decoders are too, or are emptied.
    Rewind,
    /// A voter is started with no list at all.
    Unlisted,
}

impl FaultKind {
    /// Those that any plan may have. The rest are for [reckless](crate::Plan::reckless) ones.
    pub const ALL: [FaultKind; 22] = {
        use FaultKind::*;
        [
            Stop,
            Kill,
            KillAtWrite,
            PowerCut,
            PowerCutAtWrite,
            Blackout,
            Pause,
            Stall,
            ClockJump,
            FailedSync,
            FullDisk,
            EmptyDisk,
            OldDisk,
            FlippedBit,
            Cut,
            OneWayCut,
            Reset,
            SlowLink,
            ThinLink,
            Partition,
            Mistype,
            Reconfigure,
        ]
    };

    /// The [operator](crate::operator) limits these.
    pub(crate) fn loses_data(self) -> bool {
        matches!(self, FaultKind::EmptyDisk | FaultKind::OldDisk | FaultKind::FlippedBit | FaultKind::MangledFile)
    }

    pub(crate) fn strikes_a_link(self) -> bool {
        matches!(
            self,
            FaultKind::Cut | FaultKind::OneWayCut | FaultKind::Reset | FaultKind::SlowLink | FaultKind::ThinLink
        )
    }
}

/// A fault in a script. One that is for a link strikes between the host and a node that it calls.
#[derive(Clone, Copy, Debug)]
pub struct ScriptedFault {
    pub at: Duration,
    pub fault: FaultKind,
    pub host: &'static str,
    pub lasts: Duration,
}
