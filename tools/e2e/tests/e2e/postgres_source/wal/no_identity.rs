//! Tables with no replica identity, whose rows are known by their places.

use super::super::Trio;
use crate::harness::sql;

const VISITS: &str = "CREATE TABLE visits (page int, note text) WITH (autovacuum_enabled = off);
                      ALTER TABLE visits ALTER note SET STORAGE EXTERNAL;";

impl Trio {
    /// With no key to sort by, rows are compared as a bag. `verify` also compares their places.
    async fn assert_same_bag(&self, table: &str) {
        self.assert_returns(&format!("(SELECT count(*) FROM {table}) AS counted")).await;
        let query = format!("SELECT * FROM {table}");
        let (mut held, mut wanted) = (self.read(&query).await, self.run(&query).await);
        held.sort();
        wanted.sort();
        assert!(held == wanted, "the rows of {table} differ");
        self.verify();
    }
}

#[tokio::test]
async fn equal_rows_long_values_and_places_that_are_used_again_stream_with_no_copy() {
    let rows = "INSERT INTO visits SELECT g % 50, repeat(md5(g::text), 1 + 200 * (g % 7 = 0)::int)
                FROM generate_series(1, 1000) g; INSERT INTO visits VALUES (-1), (-1), (-1)";
    let mut trio =
        Trio::reading_wal(&format!("{VISITS} CREATE UNIQUE INDEX ON visits (page) WHERE page > 999; {rows}")).await;
    let upsert =
        "INSERT INTO visits VALUES (1000, 'new') ON CONFLICT (page) WHERE page > 999 DO UPDATE SET note = 'met'";
    for statements in [
        &["DELETE FROM visits WHERE ctid = (SELECT min(ctid) FROM visits WHERE page = -1)"][..],
        &["UPDATE visits SET page = page + 1; UPDATE visits SET page = page + 1", "UPDATE visits SET page = page - 2"],
        &["VACUUM visits", "CHECKPOINT", "UPDATE visits SET page = page + 1 WHERE page % 2 = 0"],
        &["DELETE FROM visits WHERE page % 3 = 0", "VACUUM visits", "COPY visits (page) FROM PROGRAM 'seq -9000 900'"],
        &[upsert, upsert],
        &["BEGIN; SAVEPOINT s; UPDATE visits SET page = 0 WHERE page < 9; ROLLBACK TO s;
           UPDATE visits SET page = page - 1 WHERE page < 20; COMMIT"],
        &["ALTER TABLE visits ADD seen int DEFAULT 7", "UPDATE visits SET seen = 8 WHERE page % 2 = 0"],
        &["ALTER TABLE visits DROP seen", "DELETE FROM visits WHERE page < -100"],
    ] {
        trio.run_each(statements).await;
        trio.assert_same_bag("visits").await;
    }
    trio.run_unseen(&["VACUUM visits", "UPDATE visits SET page = page + 1", rows]).await;
    trio.replica.restart().await;
    trio.assert_same_bag("visits").await;
    assert_eq!((trio.decoder.log().matches("the copy is whole").count(), trio.copies_of("visits")), (1, 0));
    assert_eq!(trio.run("SELECT relreplident FROM pg_class WHERE relname = 'visits'").await, ["d"]);
}

#[tokio::test]
async fn others_take_the_places_that_an_open_job_has_rolled_back() {
    let trio = Trio::reading_wal(VISITS).await;
    let fill = |note| format!("INSERT INTO visits SELECT g, '{note}' FROM generate_series(1, 20000) g;");
    let job = trio.begin(&format!("{} SAVEPOINT s; {}", fill("kept"), fill("void"))).await;
    trio.wait_for_staging().await;
    sql(&job, "ROLLBACK TO s").await;
    trio.run_each(&["VACUUM (TRUNCATE false) visits", &fill("other"), "DELETE FROM visits WHERE page % 2 = 0"]).await;
    trio.reconnect().await;
    sql(&job, "UPDATE visits SET page = -page WHERE page % 3 = 0; COMMIT").await;
    trio.assert_same_bag("visits").await;
    assert_eq!(trio.copies_of("visits"), 0);
}

#[tokio::test]
async fn rows_stay_right_when_all_move_and_when_a_key_comes_or_goes() {
    let rows = "INSERT INTO visits SELECT g, repeat(md5(g::text), 100) FROM generate_series(1, 300) g";
    let mut trio = Trio::reading_wal(&format!("{VISITS} CREATE INDEX down ON visits (page DESC); {rows}")).await;
    let writes = "DELETE FROM visits WHERE page = (SELECT min(page) FROM visits);
                  UPDATE visits SET page = page + 1000 WHERE page % 5 = 0";
    for is_seen in [true, false] {
        for change in [
            "VACUUM FULL visits",
            "CLUSTER visits USING down",
            &format!("{writes}; CLUSTER visits USING down; {writes}"),
            "ALTER TABLE visits ADD PRIMARY KEY (page)",
            "ALTER TABLE visits REPLICA IDENTITY NOTHING",
            &format!("{writes}; ALTER TABLE visits REPLICA IDENTITY DEFAULT; {writes}"),
            &format!("{writes}; ALTER TABLE visits DROP CONSTRAINT visits_pkey; {writes}"),
            "ALTER TABLE visits REPLICA IDENTITY FULL",
            "ALTER TABLE visits REPLICA IDENTITY DEFAULT",
            "ALTER TABLE visits ALTER page TYPE bigint USING page + 1",
            &format!("TRUNCATE visits; {rows}; {writes}"),
        ] {
            match is_seen {
                true => trio.run_each(&[writes, change, writes]).await,
                false => trio.run_unseen(&[writes, change, writes]).await,
            }
            trio.assert_same_bag("visits").await;
        }
    }
}
