//! The kinds of fault. The [nemesis](crate::nemesis) deals them.

use std::time::Duration;

use freshet_env::sim::Machine;

use crate::scene::Scene;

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
    /// Its disk is emptied or swapped, or another node is promoted, whether or not it is still running.
    LostPrimary,
}

impl FaultKind {
    /// Those that any plan may have.
    pub const ALL: [FaultKind; 19] = {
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
        ]
    };

    /// Recovery takes no simulated time, so a crash within it has to be arranged beforehand.
    pub(crate) fn strike_recovery(scene: &Scene, machine: &Machine) {
        let strikes = |fault| scene.plan.faults.contains(&fault) && scene.chance(0.15);
        if strikes(FaultKind::PowerCutAtWrite) {
            machine.power_cut_after(1 + scene.world.random(DOOM_WRITES_MAX));
        } else if strikes(FaultKind::KillAtWrite) {
            machine.kill_after(1 + scene.world.random(DOOM_WRITES_MAX));
        }
    }

    /// The [operator](crate::operator) limits these.
    pub(crate) fn loses_data(self) -> bool {
        matches!(self, FaultKind::EmptyDisk | FaultKind::OldDisk | FaultKind::FlippedBit)
    }

    pub(crate) fn strikes_a_link(self) -> bool {
        matches!(
            self,
            FaultKind::Cut | FaultKind::OneWayCut | FaultKind::Reset | FaultKind::SlowLink | FaultKind::ThinLink
        )
    }
}

/// A fault in a script. One that is for a link strikes between the host and one of its upstreams.
#[derive(Clone, Copy, Debug)]
pub struct ScriptedFault {
    pub at: Duration,
    pub fault: FaultKind,
    pub host: &'static str,
    pub lasts: Duration,
}
