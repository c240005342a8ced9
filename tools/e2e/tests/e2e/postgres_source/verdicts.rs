//! What `freshet verify` and `freshet source check` conclude can be relied on.

use freshet_net::status::Role;

use super::failover::follow;
use super::right_or_refused::PGOUTPUT;
use super::{ORDERS, Trio, decoder_as, source_with};
use crate::harness::{Node, assert_mentions, error_of, freshet, output_of, sql};
use crate::verify::verify_nodes;

#[tokio::test]
async fn verify_names_a_table_that_it_could_not_compare() {
    let trio =
        Trio::start_with(&format!("{ORDERS} INSERT INTO orders SELECT generate_series(1, 1000)"), &PGOUTPUT).await;
    trio.run("ALTER TABLE orders DROP CONSTRAINT orders_pkey").await;
    trio.wait_until_set_aside("orders").await;
    let verify = async |flags: &[&str]| verify_nodes([&trio.decoder, &trio.replica], flags).await;
    let (passed, report) = verify(&[]).await;
    assert_mentions(&report, &["orders was skipped: set aside", "--allow-skipped"]);
    assert!(!passed && !report.contains("agrees"), "{report}");

    trio.run("CREATE TABLE others (id int PRIMARY KEY); INSERT INTO others VALUES (1)").await;
    trio.assert_returns("others").await;
    let (passed, report) = verify(&[]).await;
    assert!(!passed && report.contains("agrees in the other tables"), "{report}");
    let (passed, report) = verify(&["--allow-skipped", "--json"]).await;
    assert!(passed, "{report}");
    assert_eq!(serde_json::from_str::<serde_json::Value>(&report).unwrap()["skipped"][0]["name"], "orders");
}

#[tokio::test]
async fn verify_compares_the_other_tables_beside_a_row_that_has_grown_too_large() {
    let grown = "CREATE TABLE grown (id int PRIMARY KEY, a text, b text); INSERT INTO grown VALUES (1)";
    let trio = Trio::start_with(&format!("{grown}; {ORDERS} INSERT INTO orders VALUES (1)"), &PGOUTPUT).await;
    trio.catch_up(&trio.replica).await;
    for column in ["a", "b"] {
        trio.run(&format!("UPDATE grown SET {column} = repeat('x', 9000000)")).await;
    }
    let verify = async |flags: &[&str]| verify_nodes([&trio.decoder, &trio.replica], flags).await;
    let (passed, report) = verify(&[]).await;
    assert_mentions(
        &report,
        &["grown was skipped: unreadable, because one row takes", "orders", "agrees in the other"],
    );
    assert!(!passed, "{report}");
    assert!(verify(&["--allow-skipped"]).await.0);

    trio.run("UPDATE grown SET a = NULL").await;
    let (passed, report) = verify(&[]).await;
    assert!(passed, "{report}");
}

/// Replicas never show a `regclass`, so no answer of theirs is wrong.
#[tokio::test]
async fn verify_finds_no_fault_when_the_table_that_a_regclass_names_is_renamed() {
    let audit = "CREATE TABLE audit (id int PRIMARY KEY, changed regclass); INSERT INTO audit VALUES (1, 'orders')";
    let trio = Trio::start_with(&format!("{ORDERS} {audit}"), &PGOUTPUT).await;
    trio.catch_up(&trio.replica).await;
    trio.run("ALTER TABLE orders RENAME TO orders_old").await;
    trio.assert_returns("orders_old").await;
    let (agree, report) = verify_nodes([&trio.decoder, &trio.replica], &[]).await;
    assert!(agree, "{report}");
}

#[tokio::test]
async fn verify_finds_no_fault_when_a_type_is_altered_after_its_snapshot() {
    let places = "CREATE TYPE spot AS (x int); CREATE TABLE places (id int PRIMARY KEY, at spot);
        INSERT INTO places VALUES (1, ROW(1))";
    let trio = Trio::start_with(&format!("{ORDERS} {places}"), &PGOUTPUT).await;
    trio.assert_returns("places").await;
    trio.wait_on_source("count(*) = 0 FROM pg_replication_slots WHERE temporary").await;
    let verify = async || verify_nodes([&trio.decoder, &trio.replica], &[]).await;
    let job = trio.begin("INSERT INTO orders VALUES (1)").await;
    let alter = async {
        trio.wait_on_source("count(*) > 0 FROM pg_replication_slots WHERE temporary").await;
        trio.replica.pause();
        sql(&job, "COMMIT").await;
        trio.wait_on_source("count(confirmed_flush_lsn) > 0 FROM pg_replication_slots WHERE temporary").await;
        trio.run("ALTER TYPE spot ADD ATTRIBUTE y int").await;
        trio.replica.resume();
    };
    let ((_, report), ()) = tokio::join!(verify(), alter);
    assert!(!report.contains("differs"), "{report}");

    for change in ["ADD ATTRIBUTE z int", "RENAME ATTRIBUTE x TO w"] {
        trio.run(&format!("ALTER TYPE spot {change}")).await;
        trio.catch_up(&trio.replica).await;
        trio.assert_returns("places").await;
        let (agree, report) = verify().await;
        assert!(agree, "{report}");
    }
}

#[tokio::test]
async fn a_source_that_passes_the_check_can_be_followed() {
    let few_connections = "CREATE ROLE app LOGIN REPLICATION CONNECTION LIMIT 4; ALTER DATABASE postgres OWNER TO app;
        ALTER TABLE orders OWNER TO app";
    let mut passed = Vec::new();
    for (user, obstacle) in [("freshet", "CREATE PUBLICATION freshet FOR TABLE orders"), ("app", few_connections)] {
        let postgres = source_with(&format!("{ORDERS} {obstacle}")).await;
        let mut decoder = decoder_as(user, &postgres.address, &PGOUTPUT);
        if freshet().args(["source", "check"]).args(&decoder.flags).output().unwrap().status.success() {
            let mut replica = Node::new(Role::Replica, &["--upstream", &decoder.peer_address]);
            decoder.start();
            replica.start();
            passed.push(Trio { replica, decoder, postgres });
        }
    }
    for trio in &passed {
        trio.run("INSERT INTO orders VALUES (1)").await;
        trio.assert_returns("orders").await;
    }
}

#[tokio::test]
async fn the_check_names_each_limit_on_connections_and_its_advice_is_enough() {
    let postgres = source_with(&format!(
        "{ORDERS} CREATE ROLE app LOGIN REPLICATION CONNECTION LIMIT 4; ALTER TABLE orders OWNER TO app;
         ALTER DATABASE postgres OWNER TO app; ALTER DATABASE postgres CONNECTION LIMIT 5; INSERT INTO orders VALUES (1)"
    ))
    .await;
    let decoder = decoder_as("app", &postgres.address, &PGOUTPUT);
    let mut check = freshet();
    check.args(["source", "check"]).args(&decoder.flags);
    let advice = ["ALTER ROLE app CONNECTION LIMIT 18", "ALTER DATABASE postgres CONNECTION LIMIT 18"];
    assert_mentions(&error_of(&mut check), &advice);
    sql(&postgres.connect().await, &advice.join("; ")).await;
    output_of(&mut check);
    follow(postgres, decoder).await.assert_returns("orders").await;
}

#[tokio::test]
async fn the_check_passes_the_fewest_connections_that_will_do() {
    for (front_end, fewest) in [("pgoutput", 8), ("wal", 7)] {
        let postgres = source_with(&format!(
            "{ORDERS} CREATE ROLE app LOGIN REPLICATION CONNECTION LIMIT {}; ALTER TABLE orders OWNER TO app;
             ALTER DATABASE postgres OWNER TO app; GRANT pg_read_all_data, pg_read_all_settings TO app;
             INSERT INTO orders VALUES (1)",
            fewest - 1
        ))
        .await;
        let decoder = decoder_as("app", &postgres.address, &["--read", front_end]);
        let mut check = freshet();
        check.args(["source", "check"]).args(&decoder.flags);
        assert_mentions(&error_of(&mut check), &["CONNECTION LIMIT"]);
        sql(&postgres.connect().await, &format!("ALTER ROLE app CONNECTION LIMIT {fewest}")).await;
        output_of(&mut check);
        follow(postgres, decoder).await.assert_returns("orders").await;
    }
}

#[tokio::test]
async fn the_check_does_not_pass_a_slot_that_another_cluster_reads() {
    let trio = Trio::start_with(ORDERS, &PGOUTPUT).await;
    trio.assert_returns("orders").await;
    let check = freshet().args(["source", "check", "--source", &trio.postgres.url()]).output().unwrap();
    assert!(!check.status.success(), "{check:?}");
    assert_mentions(&String::from_utf8_lossy(&check.stderr), &["--slot", "--running"]);
    for flag in ["--running", "--slot=east"] {
        let check = output_of(freshet().args(["source", "check", flag, "--source", &trio.postgres.url()]));
        assert_mentions(&check, &["Nothing needs to change"]);
    }
}
