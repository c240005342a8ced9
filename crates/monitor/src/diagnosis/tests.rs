//! The threads' figures here were measured under `scripts/pressure.sh`.

use freshet_net::status::CopyProgress;
use freshet_types::{Lsn, Xid};

use super::*;

const JOB: Xid = Xid(Lsn(7));
const AT_WORK: ThreadTime = ThreadTime { running: 2.22, queued: 0.72, in_io: 0.42 };
const STARVED: ThreadTime = ThreadTime { running: 0.16, queued: 5.25, in_io: 0.0 };
const BLOCKED: ThreadTime = ThreadTime { running: 0.11, queued: 0.05, in_io: 1.0 };

fn behind(holdup: Holdup) -> NodeStatus {
    let cause = Some(holdup.to_string());
    let mut status = NodeStatus { holdup: Some(holdup), cause, lag_seconds: Some(4.0), ..NodeStatus::default() };
    status.memory.memtable_bytes = 28 << 20;
    status
}

fn staging(storing: ThreadTime, stalled: f64) -> NodeStatus {
    let mut status = behind(Holdup::Staging(JOB));
    (status.pressure.storing, status.pressure.stalled) = (storing, stalled);
    status
}

fn cramped(mut status: NodeStatus) -> NodeStatus {
    status.memory.memtable_bytes = 1 << 19;
    status
}

#[track_caller]
fn assert_blames(mut status: NodeStatus, upstream: NodeStatus, limit: Limit, words: &[&str]) {
    explain(&mut status, Some(&StatusReport { name: "d1".into(), status: upstream, ..StatusReport::default() }));
    let said = format!("{:?} {:?}", status.cause, status.advice);
    assert_eq!(status.limit, Some(limit), "{said}");
    assert!(words.iter().all(|word| said.contains(word)), "{said}");
}

fn well() -> NodeStatus {
    NodeStatus { lag_seconds: Some(0.03), ..NodeStatus::default() }
}

#[test]
fn a_node_that_keeps_up_has_no_complaint_however_hard_it_is_pressed() {
    let mut status = NodeStatus { holdup: None, cause: None, ..cramped(staging(STARVED, 1.0)) };
    explain(&mut status, None);
    assert_eq!((status.cause, status.advice, status.limit), (None, None, None));
}

#[test]
fn cores_a_disk_and_a_budget_are_told_apart() {
    assert_blames(staging(STARVED, 0.0), well(), Limit::Processor, &["97% of the time", "more cores"]);
    assert_blames(staging(BLOCKED, 1.0), well(), Limit::Disk, &["86% of the time", "faster disk"]);
    assert_blames(cramped(staging(AT_WORK, 0.58)), well(), Limit::Memory, &["58% of the time", "--memory"]);
    assert_blames(staging(AT_WORK, 0.58), well(), Limit::Volume, &["full speed"]);
}

#[test]
fn a_small_budget_is_blamed_only_if_it_stalls_the_store_and_hides_no_other_cause() {
    assert_blames(cramped(staging(STARVED, 0.0)), well(), Limit::Processor, &[]);
    assert_blames(cramped(staging(BLOCKED, 1.0)), well(), Limit::Memory, &["--memory", "faster disk"]);
}

#[test]
fn a_long_commit_is_put_down_to_the_apply_mode() {
    let status = NodeStatus { applies_at_commit: true, ..staging(AT_WORK, 0.0) };
    assert_blames(status, well(), Limit::ApplyMode, &["still being applied", "--apply eager"]);
}

#[test]
fn what_has_not_arrived_is_held_up_by_the_upstream_the_receiver_or_else_the_link() {
    let late = || behind(Holdup::Delivery(JOB));
    assert_blames(late(), behind(Holdup::Arrival), Limit::Upstream, &["d1, has nothing newer"]);
    assert_blames(late(), staging(BLOCKED, 1.0), Limit::Link, &["the link from d1"]);
    assert_blames(late(), NodeStatus { lag_seconds: Some(0.6), ..behind(Holdup::Arrival) }, Limit::Link, &[]);

    let mut status = late();
    status.pressure.storing = STARVED;
    assert_blames(status.clone(), well(), Limit::Link, &[]);
    status.pressure.receiving = AT_WORK;
    assert_blames(status.clone(), well(), Limit::Volume, &["full speed"]);
    status.pressure.receiving = STARVED;
    assert_blames(status, well(), Limit::Processor, &[]);
}

#[test]
fn late_commits_are_the_links_fault_only_if_the_upstream_has_them() {
    let late = |lag| NodeStatus { received: Some(Lsn(50)), lag_seconds: Some(lag), ..behind(Holdup::Arrival) };
    let at = |position| NodeStatus { position: Lsn(position), ..well() };
    assert_blames(late(4.0), at(90), Limit::Link, &[]);
    assert_blames(late(4.0), at(50), Limit::Upstream, &["clocks"]);

    let mut just_begun = late(0.6);
    explain(&mut just_begun, Some(&StatusReport { status: at(50), ..StatusReport::default() }));
    assert_eq!((just_begun.cause.as_deref(), just_begun.limit), (Some("commits arrive late"), None));
}

#[test]
fn a_thin_link_is_named_before_the_job_commits() {
    let holding = |received_bytes| {
        let open_transactions = vec![TransactionStatus { received_bytes, ..TransactionStatus::begun(JOB) }];
        NodeStatus { open_transactions, ..well() }
    };
    assert_blames(holding(1 << 20), holding(1 << 30), Limit::Link, &["faster than it arrives"]);

    let mut joined_since = holding(1 << 20);
    joined_since.open_transactions[0].is_partial = true;
    explain(&mut joined_since, Some(&StatusReport { status: holding(1 << 30), ..StatusReport::default() }));
    assert_eq!(joined_since.cause, None);
}

#[test]
fn a_base_backup_or_a_full_disk_speaks_for_itself() {
    let mut status = NodeStatus {
        base_backup: Some(CopyProgress::default()),
        cause: Some("copying a base backup".into()),
        ..well()
    };
    assert_blames(status.clone(), well(), Limit::BaseBackup, &["Some(\"copying a base backup\") None"]);
    status.disk.is_full = true;
    assert_blames(status, well(), Limit::FullDisk, &[]);
}

#[test]
fn a_decoder_that_has_taken_over_does_not_blame_its_standby() {
    let mut active = behind(Holdup::Arrival);
    active.disk.source_retained_bytes = Some(0);
    explain(
        &mut active,
        Some(&StatusReport { name: "d1".into(), status: behind(Holdup::Arrival), ..StatusReport::default() }),
    );
    assert_eq!((active.limit, active.advice), (None, None));
}
