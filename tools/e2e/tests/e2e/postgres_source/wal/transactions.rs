//! Which changes commit. Savepoints and COPY's races are in `rollbacks` and `keys`, for both front ends.

use super::super::{ORDERS, Trio, decoder_at, many_orders, source_with};
use crate::harness::{Node, output_of, sql, wait_for};

#[tokio::test]
async fn a_savepoint_that_wrote_only_through_its_children_takes_their_rows() {
    let trio = Trio::reading_wal(ORDERS).await;
    for rows in [|first| format!("INSERT INTO orders VALUES ({first});"), many_orders as fn(u32) -> String] {
        let [kept, child, sibling, later] = [0, 100_000, 200_000, 300_000].map(rows);
        trio.run(&format!(
            "BEGIN; DELETE FROM orders; SAVEPOINT a; SAVEPOINT b; {kept} RELEASE a;
             SAVEPOINT c; SAVEPOINT d; {child} RELEASE d; SAVEPOINT e; {sibling} RELEASE e; ROLLBACK TO c;
             {later} COMMIT"
        ))
        .await;
        trio.assert_streamed("orders").await;
    }
}

#[tokio::test]
async fn a_crash_ends_the_open_transactions_but_for_the_prepared() {
    let mut trio = Trio::reading_wal_with(ORDERS, &["max_prepared_transactions=4"]).await;
    let _lost = trio.begin(&many_orders(0)).await;
    for (name, rows) in [
        ("large", many_orders(100_000)),
        ("small", "INSERT INTO orders VALUES (-1);".into()),
        ("undone", many_orders(200_000)),
    ] {
        trio.run(&format!("BEGIN; SAVEPOINT a; {rows} PREPARE TRANSACTION '{name}'")).await;
    }
    trio.wait_for_staging().await;
    trio.postgres.restart().await;
    trio.run("INSERT INTO orders VALUES (1, 'its key is free again')").await;
    trio.assert_streamed("orders").await;

    trio.run("COMMIT PREPARED 'small'").await;
    trio.assert_streamed("orders").await;
    trio.decoder.restart().await;
    trio.run_each(&["COMMIT PREPARED 'large'", "ROLLBACK PREPARED 'undone'"]).await;
    trio.assert_streamed("orders").await;
    trio.replica.wait_until("has no open transaction", |status| status.open_transactions.is_empty()).await;
    let now = &trio.run("SELECT pg_current_wal_lsn()").await[0];
    trio.wait_on_source(&format!("restart_lsn >= '{now}' FROM pg_replication_slots")).await;
}

/// The first index makes the upsert wait after it has logged its row, until another session has taken the key.
#[tokio::test]
async fn an_upsert_that_loses_its_race_leaves_no_row() {
    let trio = Trio::reading_wal(
        "CREATE TABLE items (id int NOT NULL, code int NOT NULL, body text);
         ALTER TABLE items ALTER body SET STORAGE EXTERNAL;
         CREATE FUNCTION held(int) RETURNS int IMMUTABLE LANGUAGE plpgsql
             AS 'BEGIN PERFORM pg_advisory_xact_lock_shared($1); RETURN $1; END';
         CREATE INDEX ON items (held(id));
         ALTER TABLE items ADD PRIMARY KEY (id), ADD UNIQUE (code)",
    )
    .await;
    let (holder, loser) = (trio.begin("SELECT pg_advisory_xact_lock(1)").await, trio.postgres.connect().await);
    let upsert = "INSERT INTO items VALUES (1, 7, repeat('lost', 2000)), (3, 8, repeat('kept', 2000))
                  ON CONFLICT (code) DO UPDATE SET code = 9";
    tokio::join!(sql(&loser, upsert), async {
        trio.wait_on_source("EXISTS (SELECT FROM pg_locks WHERE NOT granted)").await;
        trio.run("INSERT INTO items VALUES (2, 7, repeat('won', 2000))").await;
        sql(&holder, "COMMIT").await;
    });
    assert_eq!(trio.read("SELECT id, code FROM items ORDER BY id").await.len(), 2);
    trio.assert_streamed("items").await;
}

/// A physical slot is made at once, and holds nothing of what came before.
#[tokio::test]
async fn the_first_copy_waits_for_a_job_that_began_before_the_slot() {
    let postgres = source_with(ORDERS).await;
    let (job, other) = (postgres.connect().await, postgres.connect().await);
    sql(&job, &format!("BEGIN; {}", many_orders(0))).await;
    sql(&other, "CHECKPOINT").await;
    let mut decoder = decoder_at(&postgres.address, &["--read", "wal"]);
    decoder.start();
    let wait = "orders waits for the open transaction";
    decoder.wait_until("waits for the job", |status| status.cause.as_ref().is_some_and(|it| it.contains(wait))).await;
    sql(&job, &format!("{} COMMIT", many_orders(100_000))).await;
    let trio = Trio { replica: Node::replica(&[&decoder], &[]).await, decoder, postgres };
    trio.assert_streamed("orders").await;
    assert_eq!(
        trio.run("SELECT slot_type FROM pg_replication_slots UNION ALL SELECT pubname FROM pg_publication").await,
        ["physical"]
    );
}

/// The slot is confirmed only to the start of the oldest open job, which is before where the old disk had come to.
#[tokio::test]
async fn an_old_disk_does_not_go_on_without_the_first_rows_of_a_job() {
    let mut trio = Trio::reading_wal(ORDERS).await;
    let early = trio.begin("INSERT INTO orders VALUES (1)").await;
    let late = trio.begin("INSERT INTO orders VALUES (2)").await;
    trio.catch_up(&trio.replica).await;
    trio.decoder.kill();
    let (data, old) = (trio.decoder.data.clone(), trio.decoder.data.with_extension("old"));
    output_of(std::process::Command::new("cp").arg("-a").args([&data, &old]));
    trio.decoder.restart().await;
    let held = trio.run("SELECT restart_lsn FROM pg_replication_slots").await.remove(0);
    sql(&early, "COMMIT").await;
    trio.wait_on_source(&format!("restart_lsn > '{held}' FROM pg_replication_slots")).await;

    trio.decoder.wipe();
    trio.replica.wipe();
    std::fs::rename(old, data).unwrap();
    sql(&late, "COMMIT").await;
    trio.decoder.restart().await;
    trio.replica.restart().await;
    trio.assert_same("orders").await;
}

/// The job's latest savepoint began long ago, so its later records do not say whose it is.
#[tokio::test]
async fn after_a_restart_a_job_is_read_again_beside_new_commits() {
    let mut trio = Trio::reading_wal(ORDERS).await;
    let pad = "SELECT pg_logical_emit_message(false, 'test', repeat('x', 1000000)) FROM generate_series(1, 40)";
    for (round, ending) in [(1, "ROLLBACK TO b; COMMIT"), (2, "COMMIT"), (3, "COMMIT")] {
        let [first, second, third, last] = [0, 1, 2, 3].map(|part| many_orders(round * 1_000_000 + part * 100_000));
        let job = trio.begin(&format!("{first} SAVEPOINT a; {second} ROLLBACK TO a; SAVEPOINT b; {third}")).await;
        trio.run(pad).await;
        for id in 0..3 {
            trio.run(&format!("INSERT INTO orders VALUES ({round}{id})")).await;
            trio.catch_up(&trio.replica).await;
        }
        trio.decoder.kill();
        sql(&job, &last).await;
        // In the last round its commit comes while it is being read again, and must wait for that.
        if round == 3 {
            sql(&job, ending).await;
        }
        trio.run(&format!("INSERT INTO orders VALUES (-{round})")).await;
        trio.decoder.restart().await;
        trio.assert_streamed("orders").await;
        let has_caught_up = || trio.decoder.log().matches("jobs have been read again").count() == round as usize;
        wait_for("the backlog", async || has_caught_up().then_some(())).await;
        sql(&job, ending).await;
        trio.assert_streamed("orders").await;
        trio.replica.wait_until("has no open transaction", |status| status.open_transactions.is_empty()).await;
    }
}

/// A commit that waits for a synchronous standby is in the WAL, and no reading of the catalog or copy would see it yet.
#[tokio::test]
async fn a_commit_is_passed_on_only_once_it_shows_on_the_source() {
    let trio = Trio::reading_wal(ORDERS).await;
    let replica = trio.catch_up(&trio.replica).await;
    trio.run_each(&["ALTER SYSTEM SET synchronous_standby_names = 'absent'", "SELECT pg_reload_conf()"]).await;
    // Commits wait only once the checkpointer has taken the setting in.
    trio.wait_on_source("current_setting('synchronous_standby_names') = 'absent'").await;
    trio.run("CHECKPOINT").await;

    tokio::join!(trio.run("INSERT INTO orders VALUES (1)"), async {
        trio.wait_on_source("EXISTS (SELECT FROM pg_stat_activity WHERE wait_event = 'SyncRep')").await;
        let committed = &trio.run("SELECT pg_current_wal_lsn()").await[0];
        trio.wait_on_source(&format!("sent_lsn >= '{committed}' FROM pg_stat_replication")).await;
        assert_eq!(sql(&replica, &format!("SELECT wait_for_lsn('{committed}', '500ms')")).await, ["timeout"]);
        assert_eq!(sql(&replica, "SELECT count(*) FROM orders").await, ["0"]);
        trio.run_each(&["ALTER SYSTEM RESET synchronous_standby_names", "SELECT pg_reload_conf()"]).await;
    });
    trio.assert_streamed("orders").await;
}
