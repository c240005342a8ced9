//! A slot may have the name that the decoder was given, and yet be somebody else's.

use freshet_net::status::Role;

use super::{ORDERS, Trio, decoder_at, source_with};
use crate::harness::{Node, Postgres, assert_mentions, error_of, freshet, only_pgoutput, output_of, sql, wait_for};

const REPORTS: &str = "CREATE PUBLICATION reports FOR TABLE orders";
const PLACE: &str =
    "SELECT confirmed_flush_lsn FROM pg_replication_slots WHERE slot_type = 'logical' AND NOT temporary";

fn beside(slot: &str) -> [&str; 6] {
    ["--read", "pgoutput", "--publication", "reports", "--slot", slot]
}

/// Returns what it says, unless it has taken the slot.
async fn refusal(decoder: &Node) -> String {
    let is_settled = |cause: &String| cause.contains("--slot") || cause.contains("is active");
    let status = decoder.wait_until("refuses or starts", |it| it.ready || it.cause.iter().any(is_settled)).await;
    status.cause.unwrap_or_default()
}

#[tokio::test]
async fn an_idle_slot_that_is_not_known_to_be_ours_is_left_as_it_is() {
    let postgres = source_with(&format!("{ORDERS} {REPORTS}")).await;
    let source = postgres.connect().await;
    sql(&source, "SELECT pg_create_logical_replication_slot('reports', 'pgoutput')").await;
    sql(&source, "INSERT INTO orders SELECT g, repeat('x', 100) FROM generate_series(1, 50000) g").await;
    let place = sql(&source, PLACE).await;

    // It holds more than the cap, which is for our own slot.
    let mut decoder = decoder_at(&postgres.address, &[&beside("reports")[..], &["--max-source-wal", "4MB"]].concat());
    decoder.start();
    assert_mentions(&refusal(&decoder).await, &["the slot reports", "source remove"]);
    assert_eq!(sql(&source, PLACE).await, place);
    decoder.kill();

    // The physical WAL needs no slot of that name, neither for its first copy nor for a later one.
    let mut decoder = decoder_at(&postgres.address, &["--read", "wal", "--slot", "reports"]);
    for _ in 0..2 {
        decoder.restart().await;
        decoder.kill();
        assert_eq!(sql(&source, PLACE).await, place);
        let drop_ours =
            "SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots WHERE slot_name ~ '_wal_'";
        wait_for("our slot to be idle", async || source.simple_query(drop_ours).await.ok()).await;
    }
}

#[tokio::test]
async fn a_subscribers_slot_is_refused_whatever_its_name_and_also_once_the_subscriber_stops() {
    let (postgres, mut subscriber) = (source_with(&format!("{ORDERS} {REPORTS}")).await, Postgres::start().await);
    let (source, other) = (postgres.connect().await, subscriber.connect().await);
    sql(&other, ORDERS).await;
    let connection = format!("CONNECTION '{}' PUBLICATION reports WITH (copy_data = false)", postgres.url());
    sql(&other, &format!("CREATE SUBSCRIPTION freshet {connection}")).await;
    wait_for("it to read", async || sql(&source, "SELECT FROM pg_replication_slots WHERE active").await.pop()).await;

    let check = error_of(freshet().args(["source", "check", "--source", &postgres.url()]).args(beside("freshet")));
    assert_mentions(&check, &["the slot freshet", "--slot"]);
    let mut decoder = decoder_at(&postgres.address, &beside("freshet"));
    decoder.start();
    assert_mentions(&refusal(&decoder).await, &["--slot"]);
    subscriber.crash();
    sql(&source, "INSERT INTO orders VALUES (1)").await;
    let says_so = |cause: &String| cause.contains("source remove");
    decoder.wait_until("looks again", |it| it.ready || it.cause.iter().any(says_so)).await;
    decoder.kill();

    subscriber.restart().await;
    sql(&source, "INSERT INTO orders VALUES (2)").await;
    let other = subscriber.connect().await;
    wait_for("the last row", async || sql(&other, "SELECT FROM orders WHERE id = 2").await.pop()).await;
    assert_eq!(sql(&other, "SELECT id FROM orders ORDER BY 1").await, ["1", "2"]);
}

#[tokio::test]
async fn a_name_that_only_begins_like_ours_is_no_proof() {
    let postgres = source_with(&format!("{ORDERS} {REPORTS}")).await;
    let source = postgres.connect().await;
    sql(&source, "SELECT pg_create_logical_replication_slot('freshet_trial', 'pgoutput')").await;
    let place = sql(&source, PLACE).await;
    let mut decoder = decoder_at(&postgres.address, &beside("freshet_trial"));
    decoder.start();
    assert_mentions(&refusal(&decoder).await, &["the slot freshet_trial", "source remove"]);
    assert_eq!(sql(&source, PLACE).await, place);
}

#[tokio::test]
async fn nor_is_the_name_that_ours_has_by_default() {
    let postgres = source_with(&format!("{ORDERS} {REPORTS}")).await;
    let source = postgres.connect().await;
    sql(&source, "SELECT pg_create_logical_replication_slot('freshet', 'pgoutput')").await;
    let place = sql(&source, PLACE).await;
    for flags in [&beside("freshet")[..], &["--read", "pgoutput"]] {
        let mut decoder = decoder_at(&postgres.address, flags);
        decoder.start();
        assert_mentions(&refusal(&decoder).await, &["the slot freshet", "source remove"]);
        assert_eq!(sql(&source, PLACE).await, place);
    }
    decoder_at(&postgres.address, &["--read", "wal"]).restart().await;
    assert_eq!(sql(&source, PLACE).await, place);
}

#[tokio::test]
async fn a_reader_of_the_physical_wal_leaves_a_subscriber_its_slot_whatever_its_name() {
    let (postgres, mut subscriber) = (source_with(&format!("{ORDERS} {REPORTS}")).await, Postgres::start().await);
    let (source, other) = (postgres.connect().await, subscriber.connect().await);
    sql(&other, ORDERS).await;
    let connection = format!("CONNECTION '{}' PUBLICATION reports WITH (copy_data = false)", postgres.url());
    sql(&other, &format!("CREATE SUBSCRIPTION freshet {connection}")).await;
    let active = "SELECT FROM pg_replication_slots WHERE active";
    wait_for("it to read", async || sql(&source, active).await.pop()).await;

    let (job, mut decoder) = (postgres.connect().await, decoder_at(&postgres.address, &["--read", "wal"]));
    sql(&job, "BEGIN; INSERT INTO orders VALUES (1)").await;
    decoder.start();
    let is_settled = |cause: &String| cause.contains("a copy must wait") || cause.contains("is active");
    let mut status =
        decoder.wait_until("begins or not", |it| it.base_backup.is_some() || it.cause.iter().any(is_settled)).await;
    assert!(!status.cause.iter().any(|cause| cause.contains("is active")), "{:?}", status.cause);
    // The first of these writes may have begun before the copy did.
    for _ in 0..2 {
        status = decoder.wait_until("writes", |it| it.received > status.received).await;
    }

    // The next process has never seen the subscriber.
    decoder.kill();
    subscriber.crash();
    sql(&job, "COMMIT").await;
    wait_for("both to go", async || sql(&source, active).await.is_empty().then_some(())).await;
    let place = sql(&source, PLACE).await;
    decoder.start();
    wait_for("the copy", async || decoder.log().contains("the copy is whole").then_some(())).await;
    assert_eq!(sql(&source, PLACE).await, place);
}

/// Each begins with the other's slot on the source, and with no proof but its own stream.
#[tokio::test]
async fn a_change_of_front_end_leaves_one_slot() {
    let mut trio = Trio::start_with(&format!("{ORDERS} {REPORTS}"), &beside("east")).await;
    for (from, to, kind) in [("pgoutput", "wal", "physical"), ("wal", "pgoutput", "logical")] {
        trio.decoder.flags.iter_mut().filter(|flag| *flag == from).for_each(|flag| *flag = to.into());
        trio.decoder.restart().await;
        trio.run(&format!("INSERT INTO orders VALUES ({})", to.len())).await;
        trio.assert_returns("orders").await;
        assert_eq!(trio.run("SELECT slot_type FROM pg_replication_slots WHERE NOT temporary").await, [kind]);
    }
}

#[tokio::test]
async fn a_decoder_on_an_empty_disk_recovers_by_any_one_proof() {
    let own_publication = ["--read", "pgoutput", "--slot", "east"];
    for (flags, keeps_replica) in [(&own_publication[..], false), (&beside("freshet"), true), (&beside("east"), true)] {
        let mut trio = Trio::start_with(&format!("{ORDERS} {REPORTS}"), flags).await;
        trio.decoder.wipe();
        if !keeps_replica {
            trio.replica.wipe();
            trio.replica.start();
        }
        trio.run("INSERT INTO orders VALUES (1)").await;
        trio.decoder.restart().await;
        trio.assert_same("orders").await;
    }
}

#[tokio::test]
async fn with_none_it_waits_until_a_person_has_removed_the_slot() {
    for slot in ["east", "freshet"] {
        let mut trio = Trio::start_with(&format!("{ORDERS} {REPORTS}"), &beside(slot)).await;
        trio.decoder.wipe();
        trio.replica.wipe();
        trio.replica.start();
        trio.decoder.start();
        let says_so = |cause: &String| cause.contains("source remove");
        assert!(!trio.decoder.wait_until("refuses", |it| it.ready || it.cause.iter().any(says_so)).await.ready);
        trio.decoder.kill();
        trio.wait_on_source("NOT EXISTS (SELECT FROM pg_stat_activity WHERE backend_type = 'walsender')").await;
        output_of(freshet().args(["source", "remove", "--slot", slot, "--source", &trio.postgres.url()]));
        trio.decoder.restart().await;
        trio.assert_same("orders").await;
    }
}

#[tokio::test]
async fn a_stream_that_came_through_the_physical_slot_is_no_proof_for_the_logical_one() {
    for keeps_disk in [false, true] {
        let postgres = source_with(&format!("{ORDERS} {REPORTS}")).await;
        let source = postgres.connect().await;
        sql(&source, "SELECT pg_create_logical_replication_slot('reports', 'pgoutput')").await;
        let place = sql(&source, PLACE).await;
        let mut decoder =
            decoder_at(&postgres.address, &["--read", "wal", "--publication", "reports", "--slot", "reports"]);
        decoder.restart().await;
        let _replica = Node::replica(&[&decoder], &[]).await;
        sql(&source, "INSERT INTO orders VALUES (1)").await;

        if keeps_disk {
            decoder.kill()
        } else {
            decoder.wipe()
        }
        decoder.flags.iter_mut().filter(|flag| *flag == "wal").for_each(|flag| *flag = "pgoutput".into());
        // Nor does the first attempt leave a proof for the next.
        for _ in 0..2 {
            decoder.start();
            let says_so = |cause: &String| cause.contains("may be another subscriber's");
            assert!(!decoder.wait_until("refuses", |it| it.ready || it.cause.iter().any(says_so)).await.ready);
            decoder.kill();
            assert_eq!(sql(&source, PLACE).await, place);
        }
    }
}

#[tokio::test]
async fn a_change_of_front_end_on_an_empty_disk_leaves_one_slot() {
    let mut trio = Trio::start_with(&format!("{ORDERS} {REPORTS}"), &beside("freshet")).await;
    trio.decoder.wipe();
    trio.decoder.flags.iter_mut().filter(|flag| *flag == "pgoutput").for_each(|flag| *flag = "wal".into());
    trio.decoder.restart().await;
    assert_eq!(trio.run("SELECT slot_type FROM pg_replication_slots WHERE NOT temporary").await, ["physical"]);
}

#[tokio::test]
async fn a_replica_is_proof_though_the_first_copy_is_not_whole() {
    let _front_end = only_pgoutput();
    let postgres = source_with(&format!("{ORDERS} {REPORTS}")).await;
    let (source, job) = (postgres.connect().await, postgres.connect().await);
    sql(&job, "BEGIN; INSERT INTO orders VALUES (1)").await;
    let mut decoder = decoder_at(&postgres.address, &beside("east"));
    decoder.start();
    let mut replica = Node::new(Role::Replica, &["--upstream", &decoder.peer_address]);
    replica.start();
    let is_waiting = |cause: &String| cause.contains("a copy must wait");
    let begun = decoder.wait_until("makes its slot", |it| it.cause.iter().any(is_waiting)).await.received;
    let begun = decoder.wait_until("writes", |it| it.received > begun).await.received;
    replica.wait_until("follows", |it| Some(it.position) >= begun).await;

    // As if the source had finished the slot just then.
    decoder.wipe();
    sql(&job, "COMMIT").await;
    let is_gone = "SELECT WHERE NOT EXISTS (SELECT FROM pg_stat_activity WHERE application_name = 'freshet')";
    wait_for("its sender to end", async || sql(&source, is_gone).await.pop()).await;
    let make = "SELECT pg_create_logical_replication_slot('east', 'pgoutput')
                WHERE NOT EXISTS (SELECT FROM pg_replication_slots)";
    sql(&source, make).await;
    decoder.restart().await;
    Trio { replica, decoder, postgres }.assert_returns("orders").await;
}
