//! The servers that `--read wal` follows. What it cannot do, it refuses with a reason.

use super::super::{ORDERS, Trio, decoder_at, many_orders, source_with};
use crate::harness::{Node, Postgres, assert_mentions, error_of, freshet, output_of, sql, wait_for};

#[tokio::test]
async fn a_type_or_a_server_that_cannot_be_read_is_named_and_pgoutput_takes_over() {
    let places = "CREATE EXTENSION isn; CREATE TABLE places (id int, at ean13, PRIMARY KEY (id, at))";
    let mut trio = Trio::reading_wal(&format!("{ORDERS} {places}")).await;
    trio.run("INSERT INTO places VALUES (1, '9780393040029'); INSERT INTO orders VALUES (1)").await;
    assert_mentions(
        &trio.wait_until_set_aside("places").await,
        &["the column at", "the type ean13", "--read pgoutput"],
    );
    trio.assert_streamed("orders").await;

    trio.run("CREATE DATABASE latin ENCODING LATIN1 TEMPLATE template0").await;
    let check = |database: &str| {
        let (mut command, url) = (freshet(), format!("postgres://freshet@{}/{database}", trio.postgres.address));
        command.args(["source", "check", "--running", "--read", "wal", "--source", &url]);
        command
    };
    assert_mentions(&output_of(&mut check("postgres")), &["places, because its key has the column at"]);
    assert_mentions(&error_of(&mut check("latin")), &["LATIN1", "--read pgoutput"]);

    let by_pgoutput = ["source", "check", "--running", "--read", "pgoutput", "--source", &trio.postgres.url()];
    assert_mentions(&output_of(freshet().args(by_pgoutput)), &["would read pgoutput", "would set more tables aside"]);

    *trio.decoder.flags.last_mut().unwrap() = "pgoutput".into();
    trio.decoder.restart().await;
    trio.assert_returns("places").await;
    assert_eq!(trio.run("SELECT slot_type FROM pg_replication_slots").await, ["logical"]);
}

#[tokio::test]
async fn the_slot_of_a_database_that_has_been_dropped_is_removed_with_any_other() {
    let postgres = source_with(ORDERS).await;
    postgres.create_database("brief").await;
    let (source, mut decoder) = (postgres.connect().await, decoder_at(&postgres.address, &["--read", "wal"]));
    decoder.flags[1] = format!("postgres://freshet@{}/brief", postgres.address);
    decoder.start();
    wait_for("the copy", async || decoder.log().contains("the copy is whole").then_some(())).await;
    decoder.kill();
    let slots = "SELECT active FROM pg_replication_slots";
    wait_for("the slot to be idle", async || (sql(&source, slots).await == ["f"]).then_some(())).await;
    sql(&source, "DROP DATABASE brief WITH (FORCE)").await;

    assert_mentions(&output_of(freshet().args(["source", "remove", "--source", &postgres.url()])), &["freshet_wal_"]);
    assert!(sql(&source, slots).await.is_empty());
}

/// The job keeps the place to start from on the old timeline, in an earlier segment than the switch.
#[tokio::test]
async fn a_prepared_job_is_followed_through_a_failover_and_a_restart_after_it() {
    let mut postgres = Postgres::start_at_least(17, &["wal_level=logical", "max_prepared_transactions=1"]).await;
    sql(&postgres.connect().await, ORDERS).await;
    let mut other = postgres.standby().await;
    postgres.restart_with("synchronized_standby_slots=standby").await;
    let mut decoder = decoder_at(&format!("{},{}", other.address, postgres.address), &["--read", "wal"]);
    decoder.restart().await;
    let mut trio = Trio { replica: Node::replica(&[&decoder], &[]).await, decoder, postgres };
    let on_standby = other.connect().await;
    wait_for("a slot there", async || {
        sql(&on_standby, "SELECT FROM pg_replication_slots WHERE slot_name ~ '_wal_'").await.pop()
    })
    .await;

    trio.run(&format!("BEGIN; {} PREPARE TRANSACTION 'job'", many_orders(0))).await;
    let _lost = trio.begin(&many_orders(100_000)).await;
    for id in 1..=4 {
        trio.run_each(&["SELECT pg_switch_wal()", &format!("INSERT INTO orders VALUES (-{id})")]).await;
        trio.assert_streamed("orders").await;
    }
    trio.postgres.crash();
    other.promote().await;
    std::mem::swap(&mut trio.postgres, &mut other);
    for change in ["INSERT INTO orders VALUES (100000)", "COMMIT PREPARED 'job'"] {
        trio.run(change).await;
        trio.assert_streamed("orders").await;
        trio.decoder.restart().await;
    }
}

/// A physical sender does not wait for standbys, and they keep no copy of its slot.
#[tokio::test]
async fn after_a_failover_the_rows_that_the_standby_never_got_are_given_up() {
    let mut postgres = source_with(ORDERS).await;
    let mut standby = postgres.standby().await;
    let mut trio = Trio::reading_wal_of(postgres).await;
    let url = standby.url();
    standby.crash();
    trio.run("INSERT INTO orders VALUES (1, 'lost')").await;
    trio.assert_streamed("orders").await;

    trio.postgres.crash();
    standby.restart().await;
    let promoted = standby.connect().await;
    standby.promote().await;
    sql(&promoted, "INSERT INTO orders VALUES (2, 'new')").await;
    trio.decoder.flags[1] = url;
    trio.postgres = standby;
    trio.decoder.restart().await;
    wait_for("a fresh copy", async || (trio.copies().await == 1).then_some(())).await;
    trio.assert_returns("orders").await;
}
