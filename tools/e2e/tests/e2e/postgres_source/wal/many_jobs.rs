//! Many jobs, and jobs with many savepoints or tables: what they remember is spilled, and bookmarks carry it once.

use super::super::{ORDERS, Trio};
use crate::harness::{assert_mentions, freshet, output_of, sql};

/// Inserts each row under a savepoint of its own.
fn orders(first: u32, count: u32) -> String {
    format!(
        "DO $$ BEGIN FOR i IN {first}..{first} + {count} - 1 LOOP
             BEGIN INSERT INTO orders VALUES (i); EXCEPTION WHEN unique_violation THEN END;
         END LOOP; END $$;"
    )
}

#[tokio::test]
async fn a_bookmark_holds_only_the_savepoints_that_are_new() {
    let mut trio = Trio::reading_wal(ORDERS).await;
    let job = trio.begin("").await;
    for part in 0..3 {
        sql(&job, &format!("SAVEPOINT part_{part}; {}", orders(part * 100_000, 10_000))).await;
        trio.pass_rounds(2).await;
    }
    let spooled_bytes = async || {
        trio.wait_for_synced_spools().await;
        trio.decoder.status().await.totals.spool_written_bytes
    };
    let before = spooled_bytes().await;
    sql(&job, &orders(300_000, 10)).await;
    trio.pass_rounds(1).await;
    // Four bytes remain for each id that is in memory. All that is known of a savepoint takes over thirty.
    let grown_bytes = spooled_bytes().await - before;
    println!("the spool has grown by {grown_bytes} bytes");
    assert!((1..30_000 * 8).contains(&grown_bytes), "{grown_bytes} bytes");

    // This voids bookmarks that carry some of the savepoints which survive.
    sql(&job, &format!("ROLLBACK TO part_2; {}", orders(400_000, 100))).await;
    trio.pass_rounds(2).await;
    trio.reconnect().await;
    trio.wait_for_synced_spools().await;
    trio.decoder.kill();
    sql(&job, &format!("ROLLBACK TO part_1; {}", orders(500_000, 100))).await;
    trio.decoder.restart().await;
    trio.reconnect().await;
    sql(&job, "COMMIT").await;
    trio.assert_streamed("orders").await;
    assert_eq!(trio.resumptions(), 3, "{}", trio.decoder.log());
}

#[tokio::test]
async fn the_least_decoder_parks_and_resumes_what_jobs_know_of_their_tables() {
    let partitions = (0..200).map(|n| format!("CREATE TABLE lines_{n} PARTITION OF lines FOR VALUES IN ({n});"));
    let schema = "CREATE TABLE lines (id int) PARTITION BY LIST ((id % 200));";
    let mut trio = Trio::reading_wal(&format!("{schema} {}", String::from_iter(partitions))).await;
    trio.assert_returns("lines").await;
    trio.decoder.flags.extend(["--memory".into(), "64MB".into()]);
    trio.decoder.restart().await;
    let rows = |first: u32| format!("INSERT INTO lines SELECT generate_series({first}, {first} + 2999);");
    let mut jobs = Vec::new();
    for job in 0..20 {
        jobs.push(trio.begin(&format!("SAVEPOINT a; {} SAVEPOINT b", rows(job * 10_000))).await);
    }
    for (job, session) in (0..).zip(&jobs) {
        sql(session, &rows(job * 10_000 + 5000)).await;
    }
    trio.pass_rounds(2).await;
    trio.reconnect().await;
    for (session, ending) in jobs.iter().zip(["ROLLBACK TO a;", "ROLLBACK TO b;", ""].iter().cycle()) {
        sql(session, &format!("{ending} COMMIT")).await;
    }
    trio.assert_streamed("lines").await;
    assert!(trio.resumptions() == 1 && !trio.decoder.log().contains("will be copied"), "{}", trio.decoder.log());
}

#[tokio::test]
async fn the_benchmark_of_open_jobs_passes_a_replica() {
    let trio = Trio::reading_wal(ORDERS).await;
    trio.assert_returns("orders").await;
    let small = "--jobs 5 --savepoints 250 --purge-rows 1000 --other-wal 1 --length 2 --catch-up 120 --fault true";
    let servers = ["--primary", &trio.postgres.url(), "--replica", &trio.replica.url()];
    let said = output_of(freshet().args(["bench", "open-jobs"]).args(servers).args(small.split(' ')));
    assert_mentions(&said, &["all rows are right"]);
    assert_eq!(trio.read("SELECT count(*) FROM open_jobs.lines").await, [(5 * (1 + 225 + 50)).to_string()]);
}
