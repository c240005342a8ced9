//! Copies from a standby, which must leave its own rows as they are.

use super::super::many_orders;
use super::{ON_A_STANDBY, flags_for, follow, servers};
use crate::harness::{Shows, expect_failure, freshet, only_pgoutput, output_of, sql, wait_for};
use crate::verify::verify_nodes;

/// Only some versions lose the rows, such as 16.10 and 17.6. What sets that off shows in the log of any.
#[tokio::test]
async fn a_copy_beside_a_savepoint_shares_no_snapshot_and_the_standby_keeps_its_rows() {
    let (primary, standby) = servers(&["log_statement=all"]).await;
    let trio = follow(flags_for(&[&primary, &standby], ON_A_STANDBY), primary).await;
    let looks_for_writers = || standby.log().matches("'on_standby'").count();

    // The copy waits for the earlier transaction, and the job begins meanwhile.
    let earlier = trio.begin("INSERT INTO ticks DEFAULT VALUES").await;
    trio.catch_up(&trio.replica).await;
    let looks = looks_for_writers();
    output_of(freshet().args(["source", "recopy", "orders", &trio.decoder.http_address]));
    wait_for("the copy to await writers", async || (looks_for_writers() > looks + 1).then_some(())).await;
    let job = trio.begin("SAVEPOINT first; INSERT INTO orders SELECT generate_series(1, 100)").await;
    trio.run("INSERT INTO ticks DEFAULT VALUES").await;
    sql(&earlier, "COMMIT").await;
    wait_for("the copy", async || (trio.copies_of("orders") > 0).then_some(())).await;
    sql(&job, "COMMIT").await;

    trio.assert_returns("orders").await;
    assert_eq!(sql(&standby.connect().await, "SELECT count(*) FROM orders").await, ["101"]);
    assert!(!standby.log().contains("SET TRANSACTION SNAPSHOT"), "a reader imported a snapshot");
}

/// Only a session that reads `pgoutput` outlasts the promotion.
#[tokio::test]
async fn a_copy_goes_on_waiting_for_a_prepared_job_when_its_standby_is_promoted() {
    let _pgoutput = only_pgoutput();
    let (primary, standby) = servers(&["log_statement=all", "max_prepared_transactions=1"]).await;
    sql(&primary.connect().await, &many_orders(1)).await;
    let mut flags = flags_for(&[&primary, &standby], ON_A_STANDBY);
    flags.push("--copy-range=200kB".into());
    let mut trio = follow(flags, primary).await;
    let await_looks = async || {
        let looks = || standby.log().matches("'on_standby'").count();
        let before = looks();
        wait_for("the copy to await writers", async || (looks() > before + 4).then_some(())).await;
    };

    // The job's rows are left out, and the copy in ranges then waits for it.
    let earlier = trio.begin("INSERT INTO ticks DEFAULT VALUES").await;
    trio.catch_up(&trio.replica).await;
    output_of(freshet().args(["source", "recopy", "orders", &trio.decoder.http_address]));
    await_looks().await;
    trio.run(&format!("BEGIN; {} PREPARE TRANSACTION 'job'", many_orders(100_000))).await;
    sql(&earlier, "COMMIT").await;
    trio.catch_up(&trio.replica).await;
    await_looks().await;
    trio.postgres.stop().await;
    standby.promote().await;
    await_looks().await;
    assert_eq!(trio.copies_of("orders"), 0, "the copy has not waited for the job");
    trio.postgres = standby;
    trio.run("COMMIT PREPARED 'job'").await;
    trio.assert_returns("orders").await;
}

/// Each loader's transaction lasts until another's has rolled back its savepoints, so one is always open.
#[tokio::test]
async fn tables_are_compared_behind_a_standby_beside_many_rolled_back_savepoints() {
    let (primary, standby) = servers(&[]).await;
    let trio = follow(flags_for(&[&primary, &standby], ON_A_STANDBY), primary).await;
    let roll_back = "SAVEPOINT a; INSERT INTO ticks DEFAULT VALUES; ROLLBACK TO a; RELEASE a;".repeat(1200);
    let mut open = trio.begin(&roll_back).await;
    let overlap = async {
        loop {
            let earlier = std::mem::replace(&mut open, trio.begin(&roll_back).await);
            trio.run("INSERT INTO ticks DEFAULT VALUES").await;
            sql(&earlier, "COMMIT; SELECT pg_log_standby_snapshot()").await;
        }
    };
    let verifying = verify_nodes([&trio.decoder, &trio.replica], &[]);
    let (agree, report) = tokio::select! { it = verifying => it, never = overlap => never };
    let shows = Shows::SometimesSaying("so many savepoints");
    expect_failure("verify-fails-behind-a-standby-beside-savepoints", shows, async { assert!(agree, "{report}") })
        .await;
}
