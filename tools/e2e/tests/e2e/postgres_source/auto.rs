//! `--read auto`: which front end it chooses, what it says of that, and that the choice lasts.

use freshet_net::status::Duty;

use super::{ORDERS, Trio, decoder_as, decoder_at, source_with};
use crate::cluster::Site;
use crate::harness::{Node, Postgres, assert_mentions, freshet, output_of, sql, wait_for};

const AUTO: [&str; 2] = ["--read", "auto"];
const UNREADABLE: &str = "CREATE EXTENSION seg; CREATE TABLE places (id int PRIMARY KEY, at seg);
                          INSERT INTO places VALUES (1, '1 .. 2');";

fn check(url: &str, flags: &[&str]) -> String {
    output_of(freshet().args(["source", "check", "--running", "--source", url]).args(AUTO).args(flags))
}

impl Trio {
    /// Checks that a commit arrives, through the source's only lasting slot, which is of this type.
    async fn assert_reads_through(&self, slot_type: &str) {
        self.run("INSERT INTO orders SELECT count(*) FROM orders").await;
        self.assert_returns("orders").await;
        assert_eq!(self.run("SELECT slot_type FROM pg_replication_slots WHERE NOT temporary").await, [slot_type]);
    }

    async fn assert_says(&self, phrases: &[&str]) {
        assert_mentions(&self.decoder.log(), phrases);
        assert_mentions(&output_of(freshet().args(["status", &self.decoder.http_address])), phrases);
    }
}

#[tokio::test]
async fn with_no_flag_a_new_cluster_reads_the_wal_and_an_old_one_keeps_pgoutput() {
    for (first_flags, slot_type) in [("", "physical"), ("--read pgoutput", "logical")] {
        let (postgres, site) = (source_with(&format!("{ORDERS} INSERT INTO orders VALUES (1)")).await, Site::new());
        let up = |flags| {
            output_of(site.up(&format!("--detach --source {} {flags}", postgres.url())).env_remove("FRESHET_READ"))
        };
        let check =
            output_of(freshet().env_remove("FRESHET_READ").args(["source", "check", "--source", &postgres.url()]));
        assert_mentions(&check, &["would read the physical WAL"]);
        up(first_flags);
        site.down();
        up("");
        assert_mentions(&output_of(&mut site.freshet("verify")), &["r1 agrees"]);
        let slots = "SELECT slot_type FROM pg_replication_slots WHERE NOT temporary";
        assert_eq!(sql(&postgres.connect().await, slots).await, [slot_type]);
        site.down();
    }
}

#[tokio::test]
async fn the_wal_is_chosen_and_kept_even_when_a_new_cluster_would_not_take_it() {
    let mut trio = Trio::start_with(ORDERS, &AUTO).await;
    trio.assert_reads_through("physical").await;
    trio.assert_says(&["the physical WAL, because the server and the link allow it"]).await;
    assert_eq!(trio.run("SELECT count(*) FROM pg_publication").await, ["0"]);

    trio.run(UNREADABLE).await;
    assert_mentions(&check(&trio.postgres.url(), &[]), &["would read the physical WAL"]);
    assert_mentions(&check(&trio.postgres.url(), &["--slot", "other"]), &["would read pgoutput", "places.at"]);
    trio.decoder.restart().await;
    trio.assert_reads_through("physical").await;
    assert_eq!(trio.copies().await, 0);

    trio.decoder.wipe();
    trio.decoder.restart().await;
    trio.assert_reads_through("physical").await;
}

#[tokio::test]
async fn a_column_that_only_pgoutput_shows_decides_unless_it_is_not_wanted() {
    let postgres = source_with(&format!("{ORDERS} {UNREADABLE} CREATE PUBLICATION reports FOR TABLE orders")).await;
    for flags in [["--exclude", "places"], ["--exclude-columns", "places.at"], ["--publication", "reports"]] {
        assert_mentions(&check(&postgres.url(), &flags), &["would read the physical WAL"]);
    }
    assert!(sql(&postgres.connect().await, "SELECT slot_name FROM pg_replication_slots").await.is_empty());

    let mut decoder = decoder_at(&postgres.address, &AUTO);
    decoder.restart().await;
    let mut trio = Trio { replica: Node::replica(&[&decoder], &[]).await, decoder, postgres };
    trio.assert_same("places").await;
    trio.assert_says(&["pgoutput, because the column places.at", "seg"]).await;

    trio.run("DROP TABLE places").await;
    trio.decoder.restart().await;
    trio.assert_reads_through("logical").await;
    assert_eq!(trio.copies().await, 0);
    trio.assert_says(&["pgoutput, because its directory"]).await;

    trio.decoder.wipe();
    trio.decoder.restart().await;
    trio.assert_reads_through("logical").await;

    // With the slot gone, only the directory remembers.
    trio.decoder.kill();
    trio.wait_on_source("count(*) = 0 FROM pg_stat_replication").await;
    output_of(freshet().args(["source", "remove", "--source", &trio.postgres.url()]).args(AUTO));
    trio.decoder.restart().await;
    trio.assert_reads_through("logical").await;
}

#[tokio::test]
async fn a_server_that_withholds_its_wal_is_read_through_pgoutput() {
    let schema = format!(
        "CREATE ROLE app LOGIN REPLICATION; GRANT CREATE ON DATABASE postgres TO app;
         {ORDERS} ALTER TABLE orders OWNER TO app;
         REVOKE EXECUTE ON FUNCTION pg_create_physical_replication_slot FROM PUBLIC"
    );
    let trio = Trio::start_as("app", &schema, &AUTO).await;
    trio.assert_reads_through("logical").await;
    trio.assert_says(&["pgoutput, because", "pg_create_physical_replication_slot"]).await;

    trio.run("CREATE DATABASE latin ENCODING LATIN1 TEMPLATE template0").await;
    let latin = format!("postgres://freshet@{}/latin", trio.postgres.address);
    assert_mentions(&check(&latin, &["--slot", "other"]), &["would read pgoutput", "LATIN1"]);

    let narrow = Postgres::start_with(&["wal_level=logical", "max_replication_slots=1"]).await;
    assert_mentions(&check(&narrow.url(), &[]), &["would read pgoutput", "max_replication_slots"]);
}

#[tokio::test]
async fn a_slot_that_is_taken_for_a_while_does_not_decide() {
    let postgres = Postgres::start_with(&["wal_level=logical", "max_replication_slots=2"]).await;
    let backup = postgres.connect().await;
    sql(&backup, &format!("{ORDERS} SELECT pg_create_physical_replication_slot('backup', false, true)")).await;
    let mut decoder = decoder_at(&postgres.address, &AUTO);
    decoder.start();
    wait_for("a complaint", async || decoder.log().contains("no replication slot is free").then_some(())).await;
    drop(backup);
    decoder.wait_until("is ready", |status| status.ready).await;
    Trio { replica: Node::replica(&[&decoder], &[]).await, decoder, postgres }.assert_reads_through("physical").await;
}

#[tokio::test]
async fn a_standby_decoder_takes_over_with_its_partners_front_end() {
    for (read, schema, slot_type) in [("pgoutput", "", "logical"), ("wal", UNREADABLE, "physical")] {
        let postgres = source_with(&format!("{ORDERS} {schema}")).await;
        let [mut first, mut second] =
            [read, "auto"].map(|read| decoder_as("freshet", &postgres.address, &["--read", read]));
        let both = ["--decoders".to_owned(), format!("{},{}", first.peer_address, second.peer_address)];
        for decoder in [&mut first, &mut second] {
            decoder.flags.extend(both.clone());
            decoder.restart().await;
        }
        let trio = Trio { replica: Node::replica(&[&first, &second], &[]).await, decoder: second, postgres };
        first.wait_until("has its standby in sync", |status| status.duty == Some(Duty::Active)).await;
        trio.decoder.wait_until("could take over", |status| status.cause.is_none()).await;
        first.kill();
        trio.assert_reads_through(slot_type).await;
        assert_eq!(trio.copies().await, 0);
    }
}
