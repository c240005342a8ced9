//! Replicas that feed replicas, and what their followers do when they fail.

use freshet_net::status::{NodeStatus, Role, TransactionStatus};

use crate::harness::{Budgets, Machine, Node, Setting, sql, wait_for};

const TOTAL: &str = "SELECT count(*), sum(id) FROM invoices";

fn insert(first: u32, last: u32) -> String {
    format!("INSERT INTO invoices SELECT g, md5(g::text) FROM generate_series({first}, {last}) g")
}

async fn start_source() -> (Node, Node) {
    let primary = Node::primary(Budgets::TINY.primary).await;
    let decoder = Node::decoder(&primary, Budgets::TINY.decoder).await;
    sql(&primary.connect().await, "CREATE TABLE invoices (id int PRIMARY KEY, note text)").await;
    (primary, decoder)
}

async fn follows(replica: &Node, upstream: &Node) {
    let what = format!("follows {}", upstream.peer_address);
    replica.wait_until(&what, |status| status.upstream.as_ref() == Some(&upstream.peer_address)).await;
}

/// Waits until the replica has staged all that the primary has logged of the open job, and not cut. What was cut
/// before it arrived is never fetched.
async fn has_staged(replica: &Node, primary: &Node) {
    let surviving = |job: TransactionStatus| job.received_bytes - job.cut_bytes;
    wait_for("the job to be staged", async || {
        let logged = *primary.status().await.open_transactions.first()?;
        let held = *replica.status().await.open_transactions.first()?;
        (surviving(held) == surviving(logged) && held.unstaged_bytes() == 0).then_some(())
    })
    .await;
}

#[tokio::test]
async fn a_replica_passes_on_what_it_has_not_applied_itself() {
    let (primary, decoder) = start_source().await;
    let lead = Node::replica(&[&decoder], &["--apply", "at-commit"]).await;
    let middle = Node::replica(&[&lead], &["--apply", "at-commit"]).await;
    let leaf = Node::replica(&[&middle], &[]).await;

    let job = primary.connect().await;
    sql(&job, &format!("BEGIN; {}", insert(1, 2000))).await;
    has_staged(&leaf, &primary).await;
    assert_eq!(lead.status().await.open_transactions[0].staged_bytes, 0);
    sql(&job, "COMMIT").await;
    leaf.catch_up_with(&primary).await;
    assert_eq!(sql(&leaf.connect().await, TOTAL).await, ["2000|2001000"]);
    assert_eq!(decoder.status().await.followers, 1);
}

#[tokio::test]
async fn a_replica_leaves_a_relay_whose_disk_lets_commits_only_trickle() {
    let primary = Node::primary(&[]).await;
    let decoder = Node::decoder(&primary, &[]).await;
    let mut lead = Node::new(Role::Replica, &["--upstream", &decoder.peer_address]);
    let machine = Machine::under(&mut lead, &[]);
    lead.restart().await;
    let (leaf, writer) = (Node::replica(&[&lead, &decoder], &[]).await, primary.connect().await);
    sql(&writer, "CREATE TABLE invoices (id int PRIMARY KEY, note text)").await;
    follows(&leaf, &lead).await;

    // No write is long enough to pass for a stall by itself, and each brings the leaf some commits.
    machine.set(Setting::SlowLogWrites, 3);
    let writing = async {
        for first in (0..).step_by(500) {
            sql(&writer, &insert(first, first + 499)).await;
            tokio::time::sleep(std::time::Duration::from_millis(20)).await;
        }
    };
    tokio::select! {
        () = writing => {}
        () = follows(&leaf, &decoder) => {}
    }
    machine.set(Setting::SlowLogWrites, 0);
    follows(&leaf, &lead).await;
}

#[tokio::test]
async fn a_replica_that_is_not_ready_itself_passes_on_both_lanes() {
    let (primary, decoder) = start_source().await;
    let mut lead = Node::replica(&[&decoder], &[]).await;
    let mut leaf = Node::replica(&[&lead], &[]).await;
    leaf.kill();
    lead.kill();
    sql(&primary.connect().await, &insert(1, 2000)).await;
    decoder.catch_up_with(&primary).await;
    let committed = decoder.status().await.position;

    primary.pause();
    lead.start();
    leaf.start();
    leaf.wait_until("has applied the commit", |status| status.position >= committed).await;
    assert!(!lead.status().await.ready);
}

#[tokio::test]
async fn followers_leave_a_lost_lead_in_the_middle_of_a_job_and_return_to_it() {
    let (primary, decoder) = start_source().await;
    let mut lead = Node::replica(&[&decoder], &[]).await;
    let deputy = Node::replica(&[&lead, &decoder], &[]).await;
    let leaf = Node::replica(&[&lead, &deputy, &decoder], &[]).await;
    let job = primary.connect().await;
    sql(&job, &format!("BEGIN; {}; SAVEPOINT retry; {}", insert(1, 1000), insert(5001, 6000))).await;
    has_staged(&leaf, &primary).await;

    lead.pause();
    sql(&job, &format!("ROLLBACK TO retry; {}", insert(1001, 2000))).await;
    follows(&deputy, &decoder).await;
    follows(&leaf, &deputy).await;
    has_staged(&leaf, &primary).await;

    lead.restart().await;
    follows(&deputy, &lead).await;
    follows(&leaf, &lead).await;
    sql(&job, &format!("{}; COMMIT", insert(2001, 3000))).await;
    for replica in [&lead, &deputy, &leaf] {
        replica.catch_up_with(&primary).await;
        assert_eq!(sql(&replica.connect().await, TOTAL).await, ["3000|4501500"]);
    }
    let (NodeStatus { totals, .. }, sent) = (leaf.status().await, decoder.status().await.totals);
    assert_eq!((totals.base_backups, totals.refills), (1, 0));
    assert!(totals.chunk_change_bytes <= sent.chunk_change_bytes, "no change is spooled twice");
}

#[tokio::test]
async fn a_replica_goes_on_answering_while_it_replaces_a_store_that_is_only_behind() {
    let primary = Node::primary(&[]).await;
    let decoder = Node::decoder(&primary, &[]).await;
    let mut relay = Node::replica(&[&decoder], &[]).await;
    let leaf = Node::replica(&[&relay], &[]).await;
    let (writer, reader) = (primary.connect().await, leaf.connect().await);
    sql(&writer, "CREATE TABLE t (id int PRIMARY KEY)").await;
    leaf.catch_up_with(&primary).await;

    // Filled from a store, the relay has no log from before it.
    relay.wipe();
    sql(&writer, "INSERT INTO t VALUES (1)").await;
    let donor = Node::replica(&[&decoder], &[]).await;
    relay.flags = vec!["--upstream".into(), donor.peer_address.clone()];
    relay.restart().await;

    wait_for("the row", async || (sql(&reader, "SELECT count(*) FROM t").await == ["1"]).then_some(())).await;
}
