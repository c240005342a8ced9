//! Voters that are started again as they once were, where no node that knows better reaches them.

use std::fs;
use std::process::Command;
use std::time::Duration;

use super::orders::{Taken, execute};
use super::{Cluster, TABLE};
use crate::harness::{Group, Shows, assert_mentions, connect, expect_failure, output_of, wait_for};

/// An election may come in between, so it is run until it succeeds.
pub(super) async fn change(group: &Group, verb: &str, voter: usize) {
    wait_for(&format!("voters {verb}"), async || {
        let mut command = group.change(verb, voter);
        tokio::task::spawn_blocking(move || command.output().unwrap()).await.unwrap().status.success().then_some(())
    })
    .await;
}

/// Voters 0, 1 and 2 become 0, 3 and 4. Then 0 has an old disk, 2 an empty one, and none hears from the newcomers.
#[tokio::test]
async fn removed_voters_elect_no_leader_of_their_own() {
    let mut group = Group::start(3, &[]).await;
    execute(&group.write_url(), TABLE).await;
    group.voters.iter_mut().for_each(|voter| voter.flags.retain(|flag| flag != "--init"));
    let backup = group.voters[0].data.with_extension("old");
    group.voters[0].kill();
    output_of(Command::new("cp").arg("-a").args([&group.voters[0].data, &backup]));
    group.voters[0].restart().await;

    group.voters[1].kill();
    let newcomers = [group.push(&[]).await, group.push(&[]).await];
    let members = [0, 3, 4].map(|voter| group.address(voter)).join(",");
    for newcomer in newcomers {
        group.voters[newcomer].flags.extend(["--voters".into(), members.clone()]);
        group.voters[newcomer].start();
    }
    for (verb, voter) in [("remove", 1), ("add", 3), ("add", 4), ("remove", 2)] {
        change(&group, verb, voter).await;
    }
    execute(&group.write_url(), "INSERT INTO orders VALUES (1) ON CONFLICT DO NOTHING").await;

    group.voters[0].wipe();
    group.voters[2].wipe();
    fs::rename(backup, &group.voters[0].data).unwrap();
    newcomers.iter().for_each(|&newcomer| group.voters[newcomer].pause());
    group.voters[..3].iter_mut().for_each(|voter| voter.start());
    let leader = tokio::time::timeout(Duration::from_secs(15), group.leader_among(0..3)).await.ok();
    expect_failure("old-members-elect-a-second-leader", Shows::SometimesSaying("lacks an acknowledged order"), async {
        assert_eq!(leader, None, "one that lacks an acknowledged order takes writes");
    })
    .await;
}

/// The decoder is away for far longer than voters that have had none would wait.
#[tokio::test]
async fn voters_on_old_disks_that_have_had_a_decoder_wait_for_it() {
    let Cluster { mut group, decoder, replica } = Cluster::start(3).await;
    for voter in &group.voters {
        wait_for("the decoder's call", async || voter.data.join("followed").exists().then_some(())).await;
    }
    group.voters.iter_mut().for_each(|voter| voter.kill());
    for voter in &mut group.voters {
        output_of(Command::new("cp").arg("-a").args([&voter.data, &voter.data.with_extension("old")]));
        voter.start();
    }
    Taken::one(&group.write_url()).await.are_all_on(&replica).await;
    decoder.pause();

    group.voters.iter_mut().for_each(|voter| voter.wipe());
    for voter in &mut group.voters {
        fs::rename(voter.data.with_extension("old"), &voter.data).unwrap();
        voter.start();
    }
    let leader = tokio::time::timeout(Duration::from_secs(6), group.leader()).await.ok();
    assert_eq!(leader, None, "one that lacks an acknowledged order takes writes");
    decoder.resume();
    for voter in &group.voters {
        voter.wait_until("has stopped", |status| status.cause.iter().any(|it| it.contains("disk is behind"))).await;
    }
}

#[tokio::test]
async fn a_trust_in_the_disk_that_stays_among_the_flags_counts_once() {
    let mut group = Group::start(3, &[]).await;
    execute(&group.write_url(), TABLE).await;
    group.voters[0].kill();
    let voter = &mut group.voters[1];
    voter.flags.push("--trust-disk".into());
    voter.restart().await;
    voter.kill();
    voter.start();
    voter.wait_until("asks the others", |status| status.cause.iter().any(|it| it.contains("waiting to hear"))).await;
    assert_mentions(&voter.log(), &["--trust-disk is ignored"]);
}

#[tokio::test]
async fn nor_does_it_count_again_for_a_disk_from_before_its_first_use() {
    let mut group = Group::start(3, &[]).await;
    execute(&group.write_url(), TABLE).await;
    group.voters[0].kill();
    let voter = &mut group.voters[1];
    voter.kill();
    output_of(Command::new("cp").arg("-a").args([&voter.data, &voter.data.with_extension("old")]));
    voter.flags.push("--trust-disk".into());
    voter.restart().await;
    execute(&group.write_url(), "INSERT INTO orders VALUES (1) ON CONFLICT DO NOTHING").await;
    group.voters[2].kill();
    let voter = &mut group.voters[1];
    voter.wipe();
    fs::rename(voter.data.with_extension("old"), &voter.data).unwrap();
    voter.start();
    voter.wait_until("has started", |_| true).await;
    expect_failure("trust-disk-that-stays-counts-for-an-older-disk", Shows::Saying("it is trusted"), async {
        assert!(voter.log().contains("--trust-disk is ignored"), "it is trusted");
    })
    .await;
}

#[tokio::test]
async fn nor_do_voters_whose_disks_are_all_old() {
    let mut group = Group::start(3, &[]).await;
    execute(&group.write_url(), TABLE).await;
    group.voters.iter_mut().for_each(|voter| voter.kill());
    for voter in &mut group.voters {
        output_of(Command::new("cp").arg("-a").args([&voter.data, &voter.data.with_extension("old")]));
        voter.start();
    }
    execute(&group.write_url(), "INSERT INTO orders VALUES (1) ON CONFLICT DO NOTHING").await;

    group.voters.iter_mut().for_each(|voter| voter.wipe());
    for voter in &mut group.voters {
        fs::rename(voter.data.with_extension("old"), &voter.data).unwrap();
        voter.start();
    }
    expect_failure("voters-on-old-disks-lead-until-a-follower-calls", Shows::Saying("an acknowledged order"), async {
        let orders = async || connect(&group.write_url()).await.ok()?.query("SELECT FROM orders", &[]).await.ok();
        assert_eq!(wait_for("a leader", orders).await.len(), 1, "it lacks an acknowledged order");
    })
    .await;
}
