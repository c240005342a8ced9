//! Partitions, and tables that inherit. Each is a table of its own, and its parent includes its rows.

use tokio_postgres::error::SqlState;

use super::{ORDERS, Trio, many_orders, reads_wal};
use crate::harness::{Node, assert_mentions, connect, freshet, only_pgoutput, output_of, sql};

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
    assert_eq!(trio.copies_of("day3"), usize::from(!reads_wal()), "only while it was empty");
}

/// Here a partition is published only while it is attached.
#[tokio::test]
async fn a_partition_that_was_changed_while_it_was_out_of_the_publication_is_copied() {
    let schema = format!("{VOYAGES} CREATE PUBLICATION reports FOR TABLE voyages");
    let trio = Trio::start_with(&schema, &["--read", "pgoutput", "--publication", "reports"]).await;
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
    let _front_end = only_pgoutput();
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

/// The parent has a child of one row from `arrival` to `departure`, and for just that time there is an order 0. The
/// decoder sees neither, and `bring_back` ends its absence.
async fn a_child_comes_and_goes_unseen(
    trio: &mut Trio,
    parent: &str,
    [arrival, departure]: [&str; 2],
    bring_back: impl AsyncFnOnce(&mut Node),
) {
    let (replica, source) = (connect(&trio.replica.url()).await.unwrap(), trio.postgres.connect().await);
    let query = format!("SELECT (SELECT min(id) FROM orders WHERE id <= 0), count(*) FROM {parent}");
    let own_rows: i64 = sql(&source, &format!("SELECT count(*) FROM {parent}")).await[0].parse().unwrap();
    sql(&source, &format!("{arrival}; INSERT INTO orders VALUES (0)")).await;
    for batch in 0..5 {
        sql(&source, &many_orders(1 + batch * 20000)).await;
    }
    sql(&source, &format!("{departure}; DELETE FROM orders WHERE id = 0; INSERT INTO orders VALUES (-1)")).await;
    let watch = async {
        loop {
            match replica.query_one(&query, &[]).await {
                Ok(row) => match (row.get::<_, Option<i32>>(0), row.get::<_, i64>(1) - own_rows) {
                    (None, 0) | (Some(0), 1) => {}
                    shown => break assert_eq!(shown, (Some(-1), 0)),
                },
                Err(error) => assert_eq!(error.code(), Some(&SqlState::OBJECT_IN_USE), "{error:?}"),
            }
        }
    };
    tokio::join!(watch, bring_back(&mut trio.decoder));
}

const DAY_3: [&str; 2] = [
    "CREATE TABLE day3 (LIKE voyages); INSERT INTO day3 VALUES (100, 3, 1);
     ALTER TABLE voyages ATTACH PARTITION day3 FOR VALUES IN (3)",
    "DROP TABLE day3",
];

#[tokio::test]
async fn a_parent_never_lacks_a_partition_that_came_and_went_between_two_readings() {
    let mut trio = Trio::start(&format!("{VOYAGES} {ORDERS}")).await;
    trio.assert_returns("voyages").await;
    trio.decoder.pause();
    a_child_comes_and_goes_unseen(&mut trio, "voyages", DAY_3, async |decoder| decoder.resume()).await;
    assert_eq!(["day1", "day2"].map(|table| trio.copies_of(table)), [0, 0]);
}

#[tokio::test]
async fn a_parent_never_lacks_a_partition_that_came_and_went_while_the_decoder_was_down() {
    let mut trio = Trio::start(&format!("{VOYAGES} {ORDERS}")).await;
    trio.assert_returns("voyages").await;
    trio.decoder.kill();
    a_child_comes_and_goes_unseen(&mut trio, "voyages", DAY_3, async |decoder| decoder.restart().await).await;
}

/// It has had a child before, so another does not even change its row in `pg_class`.
#[tokio::test]
async fn a_childless_table_never_lacks_a_child_that_came_and_went_between_two_readings() {
    let mut trio = Trio::start(&format!(
        "{ORDERS} CREATE TABLE vessels (id int PRIMARY KEY); CREATE TABLE tugs () INHERITS (vessels); DROP TABLE tugs"
    ))
    .await;
    trio.assert_returns("vessels").await;
    trio.decoder.pause();
    let barges = ["CREATE TABLE barges () INHERITS (vessels); INSERT INTO barges VALUES (3)", "DROP TABLE barges"];
    a_child_comes_and_goes_unseen(&mut trio, "vessels", barges, async |decoder| decoder.resume()).await;
    assert_eq!(trio.copies_of("vessels"), 0);
}

/// Meanwhile the source sends the partitions' rows as the parent's own, and those must not stay there.
#[tokio::test]
async fn partitions_that_are_published_via_their_root_are_set_aside_and_return_with_the_remedy() {
    let publication = "CREATE PUBLICATION reports FOR TABLE voyages, orders WITH (publish_via_partition_root)";
    let trio = Trio::start_with(&format!("{VOYAGES} {ORDERS} {publication}"), &["--publication", "reports"]).await;
    let remedy = "ALTER PUBLICATION reports SET (publish_via_partition_root = false)";
    let check = ["source", "check", "--running", "--source", &trio.postgres.url(), "--publication", "reports"];
    assert_mentions(&output_of(freshet().args(check)), &["day1", "day2", "set aside", remedy, "subscribers"]);
    assert_mentions(&trio.wait_until_set_aside("voyages").await, &[remedy]);
    trio.run("INSERT INTO voyages VALUES (100, 1, 1); INSERT INTO orders VALUES (1)").await;
    trio.assert_same("orders").await;
    trio.run(remedy).await;
    trio.assert_returns("voyages").await;

    trio.decoder.pause();
    trio.run(&remedy.replace("false", "true")).await;
    trio.run("UPDATE voyages SET miles = 0").await;
    trio.run(remedy).await;
    trio.decoder.resume();
    trio.assert_returns("voyages").await;
}

#[tokio::test]
async fn a_query_that_prunes_a_partition_does_not_wait_for_its_copy() {
    let trio = Trio::start(VOYAGES).await;
    trio.assert_returns("voyages").await;
    let writer = trio.begin("LOCK day1 IN ROW EXCLUSIVE MODE").await;
    output_of(freshet().args(["source", "recopy", "day1", &trio.decoder.http_address]));
    trio.replica.wait_until("lacks it", |status| !status.tables.not_streaming.is_empty()).await;

    let (replica, report) = (trio.replica.connect().await, "SELECT sum(miles) FROM voyages");
    let pruning = format!("{report} WHERE day = 2 GROUP BY CUBE (day)");
    assert_mentions(&sql(&replica, &format!("EXPLAIN {pruning}")).await.concat(), &["HierarchyScan"]);
    assert_eq!(sql(&replica, &pruning).await, ["625", "625"]);
    assert_eq!(replica.query(&pruning, &[]).await.unwrap().len(), 2);
    assert_eq!(sql(&replica, "SELECT miles FROM voyages WHERE day = 2 AND id = 1").await, ["1"]);
    let whole = format!("{report} GROUP BY CUBE (day) ORDER BY 1");
    let timed_out = replica.simple_query(&format!("SET statement_timeout = '100ms'; {whole}")).await.unwrap_err();
    assert_eq!(timed_out.code(), Some(&SqlState::QUERY_CANCELED), "it waits");

    // These keep the snapshot that they are planned in, and so must wait before they know what they prune.
    let declare = format!("BEGIN; SET statement_timeout = '100ms'; DECLARE listed CURSOR FOR {whole}");
    let timed_out = trio.replica.connect().await.simple_query(&declare).await.expect_err("the cursor waits");
    assert_eq!(timed_out.code(), Some(&SqlState::QUERY_CANCELED));
    let in_snapshot = trio.replica.connect().await;
    sql(&in_snapshot, "BEGIN ISOLATION LEVEL REPEATABLE READ; SET statement_timeout = '100ms'").await;
    let timed_out = in_snapshot.prepare(&whole).await.expect_err("the first statement waits");
    assert_eq!(timed_out.code(), Some(&SqlState::QUERY_CANCELED));

    sql(&writer, "COMMIT").await;
    trio.assert_returns("voyages").await;
}

/// The table has no key until it is attached, and so is published only then.
#[tokio::test]
async fn a_table_that_is_attached_and_then_loaded_by_a_job_answers_meanwhile() {
    let trio = Trio::start_with(VOYAGES, &["--read", "pgoutput"]).await;
    trio.run("CREATE TABLE day3 (LIKE voyages); INSERT INTO day3 VALUES (0, 3, 0)").await;
    trio.assert_returns("voyages").await;
    trio.decoder.pause();
    trio.run("ALTER TABLE voyages ATTACH PARTITION day3 FOR VALUES IN (3)").await;
    let job =
        trio.begin("UPDATE day3 SET id = -1; INSERT INTO day3 SELECT g, 3, g FROM generate_series(100, 20000) g").await;
    trio.decoder.resume();
    trio.assert_returns("voyages").await;
    sql(&job, "COMMIT").await;
    trio.assert_same("voyages").await;
}
