//! Partitions, and tables that inherit. Each is a table of its own, and its parent includes its rows.

use super::Trio;
use crate::harness::{assert_mentions, sql};

const VOYAGES: &str = "
    CREATE TABLE voyages (id int, day int, miles int, PRIMARY KEY (id, day)) PARTITION BY LIST (day);
    CREATE TABLE day1 PARTITION OF voyages FOR VALUES IN (1);
    CREATE TABLE day2 (scrap int, miles int, day int NOT NULL, id int NOT NULL);
    ALTER TABLE day2 DROP scrap; ALTER TABLE voyages ATTACH PARTITION day2 FOR VALUES IN (2);
    INSERT INTO voyages SELECT g, 1 + g % 2, g FROM generate_series(1, 50) g;";

#[tokio::test]
async fn partitions_come_and_go_and_none_that_was_there_is_copied() {
    let trio = Trio::start(VOYAGES).await;
    let changes = [
        "CREATE TABLE day3 PARTITION OF voyages FOR VALUES IN (3); INSERT INTO voyages VALUES (100, 3, 1)",
        "UPDATE voyages SET day = 3 - day WHERE id < 10",
        "ALTER TABLE voyages ADD port text DEFAULT 'Hull'; UPDATE voyages SET port = 'Leith' WHERE id % 3 = 0",
        "ALTER TABLE voyages DETACH PARTITION day1; UPDATE day1 SET miles = -miles; DELETE FROM day1 WHERE id < 20;
         ALTER TABLE voyages ATTACH PARTITION day1 FOR VALUES IN (1)",
        "ALTER TABLE voyages DETACH PARTITION day2 CONCURRENTLY",
        "UPDATE day2 SET miles = 0",
        "ALTER TABLE voyages ATTACH PARTITION day2 FOR VALUES IN (2)",
        "ALTER TABLE day2 RENAME TO tuesday",
        "TRUNCATE day1",
        "DROP TABLE tuesday",
    ];
    for change in changes {
        trio.run(change).await;
        trio.assert_returns("voyages").await;
    }
    let copies = ["day1", "day2", "tuesday"].map(|table| trio.copies_of(table));
    assert_eq!((trio.copies().await, copies), (1, [0; 3]));
}

#[tokio::test]
async fn a_job_that_fills_a_new_partition_streams_and_the_parent_answers_meanwhile() {
    let trio = Trio::start(VOYAGES).await;
    trio.decoder.pause();
    trio.run("CREATE TABLE day3 PARTITION OF voyages FOR VALUES IN (3)").await;
    let job = trio.begin("INSERT INTO voyages SELECT g, 3, g FROM generate_series(100, 40000) g").await;
    trio.decoder.resume();
    trio.assert_returns("voyages").await;
    trio.wait_for_staging().await;
    sql(&job, "COMMIT").await;
    trio.assert_same("voyages").await;
    assert_eq!(trio.copies_of("day3"), 1, "only while it was empty");
}

/// Here a partition is published only while it is attached.
#[tokio::test]
async fn a_partition_that_was_changed_while_it_was_out_of_the_publication_is_copied() {
    let schema = format!("{VOYAGES} CREATE PUBLICATION reports FOR TABLE voyages");
    let trio = Trio::start_with(&schema, &["--publication", "reports"]).await;
    trio.run(
        "ALTER TABLE voyages DETACH PARTITION day1; UPDATE day1 SET miles = miles * 100;
         ALTER TABLE voyages ATTACH PARTITION day1 FOR VALUES IN (1)",
    )
    .await;
    trio.assert_returns("voyages").await;
    assert_eq!(["day1", "day2"].map(|table| trio.copies_of(table)), [1, 0]);
}

#[tokio::test]
async fn a_parent_includes_its_children_or_is_refused() {
    let trio = Trio::start(
        "CREATE TABLE vessels (id int PRIMARY KEY); INSERT INTO vessels VALUES (1);
         CREATE TABLE tugs (pull int, PRIMARY KEY (id)) INHERITS (vessels); INSERT INTO tugs VALUES (2, 9)",
    )
    .await;
    trio.assert_same("vessels").await;
    trio.run("CREATE TABLE barges () INHERITS (vessels); INSERT INTO barges VALUES (3)").await;
    assert_mentions(&trio.wait_until_set_aside("vessels").await, &["table barges is set aside"]);
    assert_eq!(trio.read("SELECT id FROM ONLY vessels").await, ["1"]);
    trio.run("ALTER TABLE barges NO INHERIT vessels").await;
    trio.assert_returns("vessels").await;
}
