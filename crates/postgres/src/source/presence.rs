//! Until when a primary is known to have run, by its own clock. That is a [proof](super::history) after a failover.
//!
//! A promoted server tells the time of the last commit that it replayed. If that lies between our last commit and the last
//! that we heard of the old primary, it was the old primary that wrote it: one that was restored could have begun only later.
//! So the new one has replayed our commit too.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};

use freshet_types::CommitRecord;
use parking_lot::Mutex;

/// No server is stopped, put back, started and written to in so short a time.
pub(super) const RESTORE_MICROS_MIN: u64 = 20_000;
const SERVERS_MAX: usize = 8;

/// SQL for a time as the WAL has it.
pub(super) fn micros_in_sql(time: &str) -> String {
    format!("((extract(epoch FROM {time}) - 946684800) * 1000000)::int8")
}

/// Of one server, from a start to a stop.
#[derive(Default)]
pub(crate) struct Presence {
    heard_at: AtomicU64,
    is_primary: AtomicBool,
    /// `pgoutput` gives a subscription's commits the publisher's time, which is too early.
    has_had_origins: AtomicBool,
}

impl Presence {
    pub(super) fn note_probe(&self, time: u64, is_primary: bool, has_origins: bool) {
        self.has_had_origins.fetch_or(has_origins, Relaxed);
        self.is_primary.store(is_primary, Relaxed);
        self.heard_at.fetch_max(time, Relaxed);
    }

    /// `message` is the body of a CopyData from its sender.
    pub(super) fn note_message(&self, message: &[u8]) {
        let place = if message.first() == Some(&b'w') { 17 } else { 9 };
        if let Some(&time) = message.get(place..).and_then(<[u8]>::first_chunk) {
            self.heard_at.fetch_max(u64::from_be_bytes(time), Relaxed);
        }
    }

    /// Whether it wrote a commit of this `time`, and no sooner than `ours`.
    pub(super) fn has_written(&self, time: u64, ours: CommitRecord) -> bool {
        let is_known = self.is_primary.load(Relaxed) && !self.has_had_origins.load(Relaxed);
        let until = if is_known { self.heard_at.load(Relaxed).saturating_add(RESTORE_MICROS_MIN) } else { 0 };
        // An origin may have been dropped before we looked.
        let since = if ours.may_have_origin { ours.sent_at } else { ours.time };
        ours.start < ours.end && (time == ours.time || (since..=until).contains(&time))
    }
}

/// By the times at which the servers started.
#[derive(Default)]
pub(crate) struct Presences(Mutex<BTreeMap<String, Arc<Presence>>>);

impl Presences {
    /// Nothing is remembered of a server whose start is not known.
    pub fn of(&self, start: Option<&str>) -> Arc<Presence> {
        let (Some(start), mut known) = (start, self.0.lock()) else { return Arc::default() };
        if known.len() == SERVERS_MAX && !known.contains_key(start) {
            known.pop_first();
        }
        known.entry(start.into()).or_default().clone()
    }
}

#[cfg(test)]
mod tests {
    use freshet_types::Lsn;

    use super::*;

    #[test]
    fn only_a_primary_without_subscriptions_vouches_for_more_than_our_own_commit() {
        let ours = CommitRecord { start: Lsn(8), end: Lsn(16), time: 1_000_000, ..CommitRecord::default() };
        let vouched = |is_primary, has_origins| {
            let presence = Presence::default();
            presence.note_probe(1_500_000, is_primary, has_origins);
            presence.note_message(&[&b"k"[..], &[0; 8], &2_000_000u64.to_be_bytes(), &[0]].concat());
            [999_999, 1_000_000, 2_000_000, 2_100_000].map(|time| presence.has_written(time, ours))
        };
        assert_eq!(vouched(true, false), [false, true, true, false]);
        assert_eq!([vouched(false, false), vouched(true, true)], [[false, true, false, false]; 2]);
    }

    #[test]
    fn nor_does_it_for_commits_from_before_one_with_an_origin_was_sent() {
        let (ours, presence) = (CommitRecord::from_pgoutput(Lsn(8), Lsn(16), 1, 1_000_000, true), Presence::default());
        presence.note_probe(1_500_000, true, false);
        assert_eq!([999_999, 1_000_000].map(|time| presence.has_written(time, ours)), [false, true]);
    }
}
