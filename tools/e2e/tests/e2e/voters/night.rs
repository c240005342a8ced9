//! `freshet bench` goes on through failovers, and still checks every answer and every total.

use super::{Cluster, run};
use crate::harness::{connect, freshet, wait_for};

const NIGHT: &str = "--rate 2000 --connections 4 --customers 1000 --recycle-orders 2000 --job-rows 5000 --savepoints 10 \
                     --job-seconds 8 --before 0.2 --after 0.2";

#[tokio::test]
async fn a_night_outlasts_a_leader_that_is_paused_and_one_that_is_killed() {
    let mut cluster = Cluster::start(3).await;
    let (url, mut bench) = (cluster.group.write_url(), freshet());
    bench.args(["bench", "--primary", &url, "--replica", &cluster.replica.sql_address]).args(NIGHT.split_whitespace());
    let night = tokio::spawn(run(bench));
    let in_mid_job = async |cluster: &Cluster, voters: Vec<usize>| {
        wait_for("the job to be under way", async || {
            let leader = cluster.group.leader_among(voters.clone()).await;
            let client = connect(&crate::harness::write_url([&cluster.group.voters[leader]])).await.ok()?;
            // The load also has open transactions, and inserts orders, but those are worth nothing.
            let taken = "SELECT count(*) FROM tidewater_orders WHERE amount > 0";
            let ordered = client.query_one(taken, &[]).await.ok()?.get::<_, i64>(0);
            let is_open = !cluster.group.voters[leader].status().await.open_transactions.is_empty();
            (ordered > 0 && is_open).then_some(leader)
        })
        .await
    };

    let paused = in_mid_job(&cluster, vec![0, 1, 2]).await;
    cluster.group.voters[paused].pause();
    let killed = in_mid_job(&cluster, (0..3).filter(|&voter| voter != paused).collect()).await;
    cluster.group.voters[paused].resume();
    cluster.group.voters[killed].kill();

    let report = night.await.unwrap();
    assert!(report.contains("Failovers: ") && report.contains("Every answer was right"), "{report}");
}
