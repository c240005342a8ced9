//! When the active decoder may show a frame to replicas, and confirm it to the slot. It does no I/O.
//!
//! A standby must be able to go on from all that any replica holds. So a frame waits until the standby has synced it.
//! If the standby is away or too slow we go on alone, but only while the source has lately said that the slot is
//! ours: a decoder that wakes from a pause has been replaced, and must show nothing more.
//!
//! A standby that has missed something this way finds it on the replicas, when it takes over.

use std::time::Duration;

use freshet_types::Lsn;
use tokio::time::Instant;

/// The longest that a frame waits for the standby.
const PATIENCE: Duration = Duration::from_secs(1);
/// A standby that has fallen behind is waited for again once it is no further behind than this.
const REJOIN_WITHIN: Duration = Duration::from_millis(250);

#[derive(Default)]
pub(super) struct ReleaseGate {
    /// Frames wait for the standby.
    pub is_in_sync: bool,
    /// While they do not: a position for it to reach, and since when.
    target: Option<(Lsn, Instant)>,
}

/// What is known at one moment.
#[derive(Clone, Copy)]
pub(super) struct Evidence {
    pub now: Instant,
    /// How far the standby has synced, if it is connected.
    pub acknowledged: Option<Lsn>,
    pub holds_slot: bool,
}

impl ReleaseGate {
    /// The frame ends at `end`, and has been synced here `since` then.
    pub fn may_release(
        &mut self,
        end: Lsn,
        since: Instant,
        Evidence { now, acknowledged, holds_slot }: Evidence,
    ) -> bool {
        let target = self.target.filter(|&(_, set_at)| now - set_at < REJOIN_WITHIN);
        self.is_in_sync = acknowledged.is_some_and(|acknowledged| {
            let has_rejoined = target.is_some_and(|(target, _)| acknowledged >= target);
            acknowledged >= end || ((self.is_in_sync || has_rejoined) && now - since < PATIENCE)
        });
        self.target = (!self.is_in_sync).then(|| target.unwrap_or((end, now)));
        if self.is_in_sync { acknowledged >= Some(end) } else { holds_slot }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each step is a frame's end, when that was synced, the time now, and the standby's acknowledgement.
    fn play(holds_slot: bool, steps: &[(u64, u64, u64, Option<u64>)]) -> Vec<bool> {
        let (mut gate, start) = (ReleaseGate::default(), Instant::now());
        let at = |milliseconds| start + Duration::from_millis(milliseconds);
        let step = |&(end, since, now, acknowledged): &(_, _, _, Option<_>)| {
            gate.may_release(
                Lsn(end),
                at(since),
                Evidence { now: at(now), acknowledged: acknowledged.map(Lsn), holds_slot },
            )
        };
        steps.iter().map(step).collect()
    }

    #[test]
    fn a_frame_waits_for_a_standby_that_keeps_up_but_not_for_ever() {
        let steps = [(1, 0, 0, Some(1)), (2, 10, 10, Some(1)), (2, 10, 20, Some(2)), (3, 30, 900, Some(2))];
        assert_eq!(play(true, &steps), [true, false, true, false]);
        let stalled = [(1, 0, 0, Some(1)), (2, 10, 1010, Some(1)), (3, 1020, 1020, Some(1))];
        assert_eq!(play(true, &stalled), [true, true, true]);
        assert_eq!(play(true, &[(1, 0, 0, Some(1)), (2, 10, 10, None)]), [true, true]);
    }

    #[test]
    fn a_decoder_that_may_have_been_replaced_shows_only_what_the_standby_has() {
        let steps = [(1, 0, 0, Some(1)), (2, 10, 5000, Some(1)), (2, 10, 5001, None), (2, 10, 5002, Some(2))];
        assert_eq!(play(false, &steps), [true, false, false, true]);
    }

    #[test]
    fn a_standby_is_waited_for_again_only_once_it_is_close_behind() {
        let far = [(10, 0, 0, Some(1)), (20, 300, 300, Some(10)), (30, 600, 600, Some(20))];
        assert_eq!(play(true, &far), [true, true, true]);
        assert_eq!(play(true, &[(10, 0, 0, Some(1)), (20, 100, 100, Some(10))]), [true, false]);
    }
}
