//! From an existing database to a replica and back, as a person would do it.

use std::fs;
use std::os::unix::fs::PermissionsExt;

use super::{ORDERS, Trio, source_with};
use crate::cluster::Site;
use crate::harness::{Postgres, assert_mentions, connect, error_of, freshet, only_pgoutput, output_of, sql, wait_for};

#[tokio::test]
async fn the_check_lists_all_that_must_change_and_changes_nothing() {
    let _front_end = only_pgoutput();
    let postgres = Postgres::start_with(&["wal_level=minimal", "max_wal_senders=0"]).await;
    let source = postgres.connect().await;
    let tables = "
        CREATE ROLE ann LOGIN; CREATE TABLE keyless (n int); CREATE TABLE deferred (n int PRIMARY KEY DEFERRABLE);
        CREATE TABLE nameless (n int PRIMARY KEY); ALTER TABLE nameless REPLICA IDENTITY NOTHING;
        CREATE TABLE indexed (n int NOT NULL UNIQUE);
        CREATE TABLE papers (n int PRIMARY KEY, body text); ALTER TABLE papers ENABLE ROW LEVEL SECURITY;
        CREATE TABLE whole (n int PRIMARY KEY) PARTITION BY LIST (n);
        CREATE UNLOGGED TABLE fleeting PARTITION OF whole DEFAULT;
        CREATE TABLE part PARTITION OF whole FOR VALUES IN (1);
        CREATE PUBLICATION inserts FOR TABLE papers WITH (publish = 'insert')";
    sql(&source, tables).await;
    let (site, url) = (Site::new(), format!("postgres://ann@{}/postgres", postgres.address));
    let advice = [
        "ALTER SYSTEM SET wal_level = logical",
        "ALTER ROLE ann REPLICATION",
        "ALTER TABLE public.keyless REPLICA IDENTITY FULL",
        "ALTER TABLE public.deferred REPLICA IDENTITY FULL",
        "ALTER TABLE public.nameless REPLICA IDENTITY DEFAULT",
        "ALTER TABLE public.indexed REPLICA IDENTITY USING INDEX indexed_n_key",
        "ALTER TABLE public.fleeting SET LOGGED",
        "GRANT SELECT ON public.part TO ann",
        "GRANT CREATE ON DATABASE postgres TO ann",
    ];
    assert_mentions(&error_of(&mut site.up(&format!("--source {url}"))), &advice);
    sql(&source, "GRANT SELECT ON papers, part TO ann").await;
    let check = |flags: &str| error_of(&mut site.freshet(&format!("source check --source {url} {flags}")));
    assert_mentions(&check(""), &["ALTER ROLE ann BYPASSRLS", "have freshet make a publication"]);
    assert_mentions(&check("--tables papers,typo"), &["no permanent table typo"]);
    assert_mentions(&check("--exclude fleeting"), &["whole would be set aside", "fleeting, which is excluded"]);
    assert_mentions(&check("--publication inserts"), &["publication inserts leaves changes out"]);
    assert_mentions(&check("--publication typo"), &["CREATE PUBLICATION typo"]);
    assert_eq!(sql(&source, "SELECT pubname FROM pg_publication").await, ["inserts"]);

    // A filter would turn updates into inserts and deletes. Version 14 has none.
    if sql(&source, "SELECT current_setting('server_version_num')::int >= 150000").await == ["t"] {
        for part in ["WHERE (n > 0)", "(n)"] {
            sql(&source, &format!("ALTER PUBLICATION inserts SET TABLE part {part}")).await;
            assert_mentions(
                &check("--publication inserts"),
                &["part would be set aside", "filters its rows or columns"],
            );
        }
    }
}

/// What PostgreSQL lets a published table do depends on its version.
#[tokio::test]
async fn a_table_passes_the_check_only_if_publishing_it_leaves_it_writable() {
    let trio = Trio::start(ORDERS).await;
    let has_virtual = trio.run("SELECT current_setting('server_version_num')::int >= 180000").await == ["t"];
    for kind in ["STORED"].into_iter().chain(has_virtual.then_some("VIRTUAL")) {
        let columns = format!("id int PRIMARY KEY, n int, twice int GENERATED ALWAYS AS (2 * n) {kind}");
        trio.run(&format!("CREATE TABLE sums ({columns}); ALTER TABLE sums REPLICA IDENTITY FULL")).await;
        let check = output_of(freshet().args(["source", "check", "--running", "--source", &trio.postgres.url()]));
        assert_eq!(check.contains("set aside"), kind == "VIRTUAL", "{check}");
        match kind {
            "STORED" => trio.assert_returns("sums").await,
            _ => drop(trio.wait_until_set_aside("sums").await),
        }
        trio.run("UPDATE sums SET n = 1; DROP TABLE sums").await;
    }
}

#[tokio::test]
async fn a_cluster_follows_over_tls_with_a_password_that_it_shows_nobody() {
    let _front_end = only_pgoutput();
    const PASSWORD: &str = "tide-table-77";
    let user =
        format!("CREATE ROLE ann LOGIN REPLICATION PASSWORD '{PASSWORD}'; GRANT CREATE ON DATABASE postgres TO ann;");
    let mut postgres = source_with(&format!("{user} {ORDERS} ALTER TABLE orders OWNER TO ann")).await;
    let site = Site::new();
    output_of(&mut site.freshet("certify --credentials secrets"));
    let directory = site.manifest_path().parent().unwrap().to_owned();
    for (ours, theirs) in [("node.crt", "server.crt"), ("node.key", "server.key")] {
        postgres.install(theirs, &fs::read(directory.with_file_name("secrets").join(ours)).unwrap());
    }
    postgres.install("pg_hba.conf", b"hostssl all ann all scram-sha-256\nhost all freshet all trust\n");
    sql(&postgres.connect().await, "ALTER SYSTEM SET ssl = on").await;
    postgres.restart().await;
    let source = postgres.connect().await;
    sql(&source, "INSERT INTO orders VALUES (1, 'first')").await;

    let url = |password| format!("postgres://ann:{password}@{}/postgres?sslrootcert=secrets/ca.crt", postgres.address);
    assert_mentions(&error_of(&mut site.up(&format!("--source {}", url("guess")))), &["authentication failed"]);
    let unchecked = format!("postgres://ann:{PASSWORD}@{}/postgres?sslmode=require", postgres.address);
    output_of(&mut site.freshet(&format!("source check --source {unchecked}")));
    let mut shown = output_of(&mut site.up(&format!("--replicas 2 --detach --source {}", url(PASSWORD))));
    for replica in 1..=2 {
        assert_eq!(sql(&connect(&site.url(replica)).await.unwrap(), "SELECT * FROM orders").await, ["1|first"]);
    }
    assert_eq!(sql(&source, "SELECT count(*) FROM pg_stat_replication").await, ["1"]);
    shown += &output_of(&mut site.freshet("status --json"));
    assert_mentions(&output_of(&mut site.freshet("verify")), &["r1 agrees", "r2 agrees"]);
    shown += &error_of(&mut site.freshet(&format!("source check --source {}&typo=1", url(PASSWORD))));
    shown.extend(["cluster.json", "d1.log", "r1.log"].map(|name| fs::read_to_string(directory.join(name)).unwrap()));
    shown.extend(site.nodes().iter().map(|node| fs::read_to_string(format!("/proc/{}/cmdline", node["pid"])).unwrap()));
    assert!(!shown.contains(PASSWORD), "{shown}");
    assert_eq!(fs::metadata(directory.join("source.toml")).unwrap().permissions().mode() & 0o077, 0);

    let remove = || site.freshet(&format!("source remove --source {}", url(PASSWORD)));
    assert_mentions(&error_of(&mut remove()), &["a decoder is using the slot"]);
    site.down();
    wait_for("the sender to end", async || {
        sql(&source, "SELECT FROM pg_stat_activity WHERE usename = 'ann'").await.is_empty().then_some(())
    })
    .await;
    assert_mentions(&output_of(&mut remove()), &["slot freshet and publication freshet"]);
    let left = "SELECT slot_name FROM pg_replication_slots UNION SELECT pubname FROM pg_publication";
    assert!(sql(&source, left).await.is_empty());
}

#[tokio::test]
async fn an_existing_publication_says_what_to_replicate_and_is_left_as_it_was() {
    let lines = "CREATE TABLE lines (id int PRIMARY KEY); INSERT INTO lines VALUES (1);";
    let schema = format!("{ORDERS} {lines} CREATE PUBLICATION \"Reports\" FOR TABLE orders");
    let mut trio =
        Trio::start_with(&schema, &["--read", "pgoutput", "--publication", "Reports", "--slot", "east"]).await;
    trio.run("INSERT INTO orders VALUES (1)").await;
    trio.assert_same("orders").await;
    assert!(trio.replica.connect().await.simple_query("SELECT * FROM lines").await.is_err());
    trio.run("ALTER PUBLICATION \"Reports\" ADD TABLE lines").await;
    trio.assert_returns("lines").await;

    // Nobody sees the publication as it is while the row is deleted.
    let publish = |what| format!("ALTER PUBLICATION \"Reports\" SET (publish = '{what}');");
    trio.run(&format!("{} DELETE FROM lines; {}", publish("insert"), publish("insert, update, delete, truncate")))
        .await;
    trio.assert_same("lines").await;

    trio.decoder.kill();
    trio.wait_on_source("NOT EXISTS (SELECT FROM pg_stat_activity WHERE application_name = 'freshet')").await;
    let removed = output_of(freshet().args(["source", "remove", "--slot", "east", "--source", &trio.postgres.url()]));
    assert_eq!(removed, "Dropped slot east.\n");
}

#[tokio::test]
async fn tables_are_chosen_by_name_in_any_schema() {
    let billing = "CREATE SCHEMA billing; CREATE TABLE billing.orders (id int PRIMARY KEY);";
    let trio = Trio::start_with(&format!("{ORDERS} {billing}"), &["--tables", "billing.orders"]).await;
    trio.run("INSERT INTO orders VALUES (1); INSERT INTO billing.orders VALUES (2)").await;
    trio.assert_same("billing.orders").await;
    assert!(trio.replica.connect().await.simple_query("SELECT * FROM orders").await.is_err());
}

#[tokio::test]
async fn tables_are_added_and_taken_away_while_the_replica_keeps_its_sessions() {
    let others = "CREATE TABLE lines (id int PRIMARY KEY); CREATE TABLE notes (id int PRIMARY KEY); INSERT INTO lines VALUES (1)";
    let (postgres, site) = (source_with(&format!("{ORDERS} {others}")).await, Site::new());
    let up = |flags: &str| site.up(&format!("--replicas 1 --detach --source {} {flags}", postgres.url()));
    output_of(&mut up("--tables orders,notes"));
    let reader = connect(&site.url(1)).await.unwrap();

    output_of(&mut up("--tables orders,lines"));
    wait_for("the new table", async || reader.simple_query("TABLE lines").await.ok()).await;
    assert_eq!(sql(&reader, "TABLE lines").await, ["1"]);
    assert!(reader.simple_query("TABLE notes").await.is_err());
    assert_mentions(&error_of(&mut up("--tables orders,lines --slot other")), &["another source"]);
}
