//! How a replica looks to people. It says where its work piles up; what is short, a disk or a core or a
//! link, only the process around it can tell.

use std::sync::atomic::Ordering::Relaxed;

use freshet_net::status::{Holdup, NOTABLE_BACKLOG_BYTES, NOTABLE_LAG_SECONDS, NodeStatus, Role};
use freshet_store::Store;
use freshet_stream::lanes::Consumer;
use freshet_types::{Lsn, TableState, Xid};

use crate::Apply;
use crate::node::{Node, Parts};

/// A healthy replica shows a commit within this time. One with a full disk will not, until something changes.
const FULL_DISK_LAG_SECONDS_MAX: f64 = 10.0;

impl Node {
    pub fn status(&self) -> NodeStatus {
        let (Parts { stream, store, is_ready, copied_by, .. }, activity) =
            (self.parts.read().clone(), self.activity.lock().clone());
        let applied = store.as_ref().map_or(Lsn::ZERO, Store::applied);
        let staged = |xid: Xid| store.as_ref().and_then(|store| store.staged(xid)).map_or(xid.0, |it| it.through);
        let store_status = store.as_ref().map(Store::status).unwrap_or_default();

        let mut status = stream.as_ref().map(|stream| stream.status(applied, staged)).unwrap_or_default();
        let arrival_lag = status.lag_seconds.unwrap_or_default();
        status.lag_seconds = activity.heartbeat.map(|time| self.env.clock.now().seconds_since(time));
        status.commit_times = Some(self.slow_commits.lock().status());
        status.applies_at_commit = self.options.apply == Apply::AtCommit;
        let is_behind = status.lag_seconds.is_none_or(|lag| lag > NOTABLE_LAG_SECONDS);
        let is_spooled = |xid, end| stream.iter().flat_map(|it| it.spool(xid)).any(|it| it.progress().through >= end);
        let has_backlog = self.unapplied_bytes.load(Relaxed) > 0
            && (status.lag_seconds > Some(2.0 * arrival_lag) || !self.has_room_for_commits());
        let holdup = match activity.awaited {
            _ if !is_behind => falling_behind(&status),
            Some((xid, end)) if !is_spooled(xid, end) => Some(Holdup::Delivery(xid)),
            Some((xid, _)) => Some(Holdup::Staging(xid)),
            None if has_backlog => Some(Holdup::Backlog),
            None => Some(Holdup::Arrival),
        };

        let full = self.env.room.check().err().map(|full| full.to_string());
        // Over a quota the disk shows no sign, and only writes fail.
        let is_full = full.is_some() || self.has_met_full_disk.load(Relaxed);
        let is_stuck = is_full && status.lag_seconds.is_some_and(|lag| lag > FULL_DISK_LAG_SECONDS_MAX);
        let fork = stream.as_ref().and_then(|stream| stream.watch_fork().borrow().clone());
        let stopped_by =
            fork.or(full).or(activity.base_backup.map(|_| "copying a base backup".into())).or(self.trouble.latest());
        let silence = self.silence_beyond(self.options.source_silence_max).filter(|_| is_ready);
        let is_ready = is_ready && silence.is_none();
        let stopped_by = match (silence, stopped_by) {
            (Some(silence), Some(other)) => Some(format!("it refuses queries, because {silence}; {other}")),
            (Some(silence), None) => Some(format!("it refuses queries, because {silence}; see the decoders")),
            (None, other) => other,
        };
        status.source_silence_seconds = self.vouch.age(&*self.env.clock).map(|age| age.as_secs_f64());
        let bound = Some(self.options.source_silence_max).filter(|bound| !bound.is_zero());
        status.source_silence_max_seconds =
            bound.filter(|_| self.source_history.is_behind_postgres()).map(|bound| bound.as_secs_f64());
        status.holdup = holdup.filter(|_| stopped_by.is_none());
        status.cause = stopped_by
            .or(holdup.map(|holdup| holdup.to_string()))
            .or((!is_ready).then(|| "waiting to hear how far the primary is".into()));
        (status.role, status.ready, status.position) = (Role::Replica, is_ready && !is_stuck, applied);
        (status.upstream, status.base_backup, status.totals.base_backups) =
            (activity.upstream, activity.base_backup, activity.base_backups);
        let snapshot = store.as_ref().map(Store::snapshot);
        let troubled = store.as_ref().and_then(|store| store.troubled_tables().ok()).unwrap_or_default();
        let not_streaming = troubled.iter().filter(|table| table.state != TableState::Streaming);
        status.tables = not_streaming.map(|table| (table.name.clone(), table.state.clone())).collect();
        // It answers for the tables that are whole, but a load balancer should not count on it yet. A kept copy gets no more.
        let is_following = !self.options.is_salvage;
        let uncopied = status.tables.not_streaming.iter().filter(|it| it.reason.starts_with(TableState::AMONG_ALL));
        if let (true, count @ 1..) = (status.ready && is_following, uncopied.count()) {
            (status.ready, status.cause) =
                (false, Some(format!("the first copy has yet to bring {count} of its tables")));
        }
        // That copy's commits come before their rows. A later copy of one table does not count.
        if let Some(store) = store.as_ref().filter(|_| status.ready && is_following) {
            let copied_by = *copied_by.get_or_init(|| store.applied());
            if store.snapshot().lacks_copies_committed_by(copied_by) {
                (status.ready, status.cause) = (false, Some("it is still storing the rows of a copy".into()));
            } else if store.snapshot().awaits_counts(copied_by) {
                (status.ready, status.cause) = (false, Some("it is still counting the rows of a copy".into()));
            }
        }
        status.tables.refused_columns = troubled.into_iter().flat_map(|table| table.refused_columns).collect();
        let indexes = self.options.indexes.iter().zip(&snapshot);
        status.index_problems = indexes.flat_map(|(indexes, snapshot)| indexes.problems(snapshot)).collect();
        status.collations = snapshot.map(|it| self.collation_problems.as_of(&it)).unwrap_or_default();
        status.kept_copies = self.kept_copies.list().iter().map(|dir| dir.display().to_string()).collect();
        status.totals.refills = activity.refills;
        status.memory.budget_bytes = self.options.memory_bytes;
        status.memory.memtable_bytes = store_status.memtable_bytes;
        status.disk.store_bytes = store_status.disk_bytes;
        (status.disk.segments, status.disk.segment_bytes) = (store_status.segments, store_status.segment_disk_bytes);
        (status.totals.sealed_segments, status.totals.folds) = (store_status.sealed_segments, store_status.folds);
        status.pressure.stalled = store_status.throttled.into();
        status
    }
}

/// There is no lag yet, but there will be at the commit.
fn falling_behind(status: &NodeStatus) -> Option<Holdup> {
    let open = &status.open_transactions;
    let worst = open.iter().max_by_key(|open| open.unstaged_bytes())?;
    let is_notable = open.iter().map(|open| open.unstaged_bytes()).sum::<u64>() > NOTABLE_BACKLOG_BYTES;
    (is_notable && !status.applies_at_commit).then_some(Holdup::OpenStaging(worst.xid))
}
