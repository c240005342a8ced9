//! Why a node is behind, and what to do about it: a pure function of what was measured.
//!
//! The role says *where* work piles up, as a [`Holdup`]. The threads that should be doing that work say *why*:
//! they wait for a core, or for the disk, or for flushes that a small budget makes too frequent. If they wait for
//! none of those, the work has not reached them, and the upstream's own status report tells it from the link.

use freshet_net::status::{Holdup, Limit, NOTABLE_BACKLOG_BYTES, NodeStatus, ThreadTime, TransactionStatus};
use freshet_net::status_report::StatusReport;

use crate::text::size;

/// Waiting counts once it keeps this many threads from their work, on average,
const WAITING_THREADS_MIN: f64 = 0.4;
/// and takes longer than the work itself.
const WAITING_SHARE_MIN: f64 = 0.5;
/// A node whose receiving threads run this much of the time is not waiting for its link.
const BUSY_THREADS_MIN: f64 = 0.8;
const STALLED_SHARE_MIN: f64 = 0.25;
/// With less, the store spends most of its effort on merging small files. The default budget gives twice as much.
const MEMTABLE_BYTES_MIN: u64 = 12 << 20;
/// A lag that is shorter than this may have begun since the upstream's last status report.
const REPORT_SECONDS_MAX: f64 = 3.0;

/// Fills in `limit` and `advice`, and adds the evidence to `cause`. A silent upstream has no status report.
pub fn explain(status: &mut NodeStatus, upstream: Option<&StatusReport>) {
    // A decoder that reads PostgreSQL still hears from the one that it followed before it took over.
    let upstream = upstream.filter(|_| status.disk.source_retained_bytes.is_none());
    if status.cause.is_none() {
        status.holdup = status.holdup.or_else(|| undelivered(status, upstream?));
        status.cause = status.holdup.map(|holdup| holdup.to_string());
    }
    let limits = find_limits(status, upstream);
    status.limit = limits.first().copied();
    let (evidence, advice): (Vec<_>, Vec<_>) =
        limits.into_iter().filter_map(|limit| put_in_words(limit, status, upstream)).unzip();
    if let Some(cause) = status.cause.as_mut().filter(|_| !evidence.is_empty()) {
        *cause = format!("{cause}: {}", evidence.join(", and "));
        status.advice = Some(advice.join("; "));
    }
}

/// The upstream's status report is the older of the two, so this errs on the quiet side.
fn undelivered(status: &NodeStatus, upstream: &StatusReport) -> Option<Holdup> {
    let is_far_ahead = |theirs: &&TransactionStatus| {
        let ours = status.open_transactions.iter().find(|ours| ours.xid == theirs.xid && !ours.is_partial);
        ours.is_some_and(|ours| theirs.received_bytes > ours.received_bytes + theirs.cut_bytes + NOTABLE_BACKLOG_BYTES)
    };
    upstream.status.open_transactions.iter().find(is_far_ahead).map(|open| Holdup::OpenDelivery(open.xid))
}

/// A small budget multiplies the work for cores and disk, so it is named first, and what runs short after it.
fn find_limits(status: &NodeStatus, upstream: Option<&StatusReport>) -> Vec<Limit> {
    let pressure = status.pressure;
    let is_cramped = pressure.stalled >= STALLED_SHARE_MIN && status.memory.memtable_bytes < MEMTABLE_BYTES_MIN;
    let found = match status.holdup {
        _ if status.disk.is_full => return vec![Limit::FullDisk],
        _ if status.base_backup.is_some() => return vec![Limit::BaseBackup],
        None | Some(Holdup::Quorum) => return Vec::new(),
        Some(holdup) if holdup.is_inbound() => {
            return Vec::from_iter(inbound_limit(status, upstream.map(|upstream| &upstream.status)));
        }
        Some(holdup) => [
            (status.applies_at_commit && holdup != Holdup::Backlog).then_some(Limit::ApplyMode),
            is_cramped.then_some(Limit::Memory),
            shortage(pressure.storing),
        ],
    };
    let found: Vec<_> = found.into_iter().flatten().collect();
    if found.is_empty() { vec![Limit::Volume] } else { found }
}

/// The link is blamed only for what the upstream is known to have had, or if not even its status reports get through.
fn inbound_limit(status: &NodeStatus, upstream: Option<&NodeStatus>) -> Option<Limit> {
    let has_it_all = |upstream: &NodeStatus| {
        status.holdup == Some(Holdup::Arrival) && status.received >= upstream.received.or(Some(upstream.position))
    };
    match (upstream, shortage(status.pressure.receiving)) {
        (Some(upstream), _) if cannot_forward(upstream, status) => Some(Limit::Upstream),
        (_, Some(limit)) => Some(limit),
        (Some(upstream), None) if has_it_all(upstream) => {
            (status.lag_seconds > Some(REPORT_SECONDS_MAX)).then_some(Limit::Upstream)
        }
        // PostgreSQL sends no status reports, so a slow one cannot be told from a thin link.
        _ if status.disk.source_retained_bytes.is_some() => None,
        _ if status.pressure.receiving.running >= BUSY_THREADS_MIN => Some(Limit::Volume),
        _ => Some(Limit::Link),
    }
}

/// A replica forwards what it has received, so one that is only slow to apply holds nobody else back.
fn cannot_forward(upstream: &NodeStatus, follower: &NodeStatus) -> bool {
    let is_as_late = upstream.lag_seconds.map(|lag| 2.0 * lag) >= follower.lag_seconds;
    upstream.disk.is_full || upstream.holdup.is_some_and(Holdup::is_inbound) && is_as_late
}

fn shortage(time: ThreadTime) -> Option<Limit> {
    let (limit, waiting) =
        if time.queued >= time.in_io { (Limit::Processor, time.queued) } else { (Limit::Disk, time.in_io) };
    (waiting >= WAITING_THREADS_MIN && waiting / (waiting + time.running) >= WAITING_SHARE_MIN).then_some(limit)
}

fn put_in_words(limit: Limit, status: &NodeStatus, upstream: Option<&StatusReport>) -> Option<(String, &'static str)> {
    let time = if status.holdup?.is_inbound() { status.pressure.receiving } else { status.pressure.storing };
    let percent = |part: f64| (100.0 * part / (time.running + time.queued + time.in_io)).round();
    let upstream = upstream.map(|upstream| &upstream.name).or(status.upstream.as_ref()).map_or("", String::as_str);
    Some(match limit {
        Limit::FullDisk | Limit::BaseBackup => return None,
        Limit::Upstream => (
            format!("its upstream, {upstream}, has nothing newer"),
            "see that node's status; if it is well, compare the machines' clocks",
        ),
        Limit::Link => (
            format!("the link from {upstream} is too thin, or {upstream} too busy to fill it"),
            "give the link more bandwidth, or follow a nearer node",
        ),
        Limit::Processor => (
            format!("the node is starved of CPU (its threads wait for a core {}% of the time)", percent(time.queued)),
            "give it more cores, or move reports and other programs off its machine",
        ),
        Limit::Disk => (
            format!("the disk is too slow (its threads wait for I/O {}% of the time)", percent(time.in_io)),
            "put --data on a faster disk, or on one that nothing else uses",
        ),
        Limit::Memory => (
            format!(
                "the memory budget is too small (flushing every {} stalls the store {}% of the time)",
                size(status.memory.memtable_bytes),
                (100.0 * status.pressure.stalled).round()
            ),
            "raise --memory to 512MB or more",
        ),
        Limit::ApplyMode => ("this replica stages nothing before a commit".into(), "start it with --apply eager"),
        Limit::Volume => ("the node is working at full speed".into(), "it will catch up once writes slow down"),
    })
}

#[cfg(test)]
mod tests;
