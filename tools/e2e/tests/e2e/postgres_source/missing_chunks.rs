//! PostgreSQL's `VACUUM FULL` fails if a snapshot ends that has made it keep deleted rows. That snapshot must not be ours.

use super::promises::allow_for;
use super::{ORDERS, Trio};
use crate::harness::{Shows, expect_failure, freshet, output_of, sql};

const TABLES: &str = "
    INSERT INTO orders SELECT generate_series(1, 1000000);
    CREATE TABLE letters (id int PRIMARY KEY, body text) WITH (autovacuum_enabled = off, toast.autovacuum_enabled = off);
    ALTER TABLE letters ALTER body SET STORAGE EXTERNAL;
    INSERT INTO letters SELECT g, repeat(md5(g::text), 124) FROM generate_series(1, 20000) g";

/// The copy and the vacuum may each be over before they are seen, so neither is waited for.
#[tokio::test]
async fn the_end_of_a_copy_fails_no_vacuum_full_of_another_table() {
    let mut trio = Trio::start(&format!("{ORDERS} {TABLES}")).await;
    let (watcher, vacuum) = (trio.postgres.connect().await, trio.postgres.connect().await);
    let look_for = async |rows| allow_for(10, async { while sql(&watcher, rows).await.is_empty() {} }).await;
    output_of(freshet().args(["source", "recopy", "orders", &trio.decoder.http_address]));
    look_for("SELECT FROM pg_locks JOIN pg_stat_activity USING (pid) WHERE relation = 'orders'::regclass AND application_name = 'freshet'").await;
    sql(&watcher, "DELETE FROM letters WHERE id % 2 = 0").await;

    let migration = trio.begin("SELECT pg_current_xact_id()").await;
    let end_the_copy = async {
        look_for("SELECT FROM pg_stat_progress_cluster WHERE heap_tuples_scanned > 0").await;
        trio.decoder.kill();
        let old_snapshots = "SELECT FROM pg_stat_activity WHERE application_name = 'freshet'";
        allow_for(10, async { while !sql(&watcher, old_snapshots).await.is_empty() {} }).await;
        // Its invalidation has the vacuum take a new snapshot.
        sql(&migration, "CREATE PUBLICATION other FOR ALL TABLES; COMMIT").await;
    };
    let (vacuumed, ()) = tokio::join!(vacuum.batch_execute("VACUUM FULL letters"), end_the_copy);
    expect_failure("copy-can-fail-a-vacuum-full", Shows::SometimesSaying("chunk"), async { vacuumed.unwrap() }).await;
}
