//! The tools that analysts use, unmodified. Each must learn from a replica just what it learns from the source.

use std::process::Command;

use super::Trio;
use crate::clients::python;
use crate::harness::needs::{fetched, java, lacks, tool};
use crate::harness::{Postgres, assert_mentions, connect, output_of, sql};

const DIRECTORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/e2e/postgres_source/tools");
const SHOP: &str = include_str!("shop.sql");

const TABLES: [&str; 7] =
    ["customers", "orders", r#"billing."Invoice Lines""#, "events", "places", "ONLY places", "billing.best"];

const PSQL_COMMANDS: &str = r"\d; \d+ orders; \d customers; \d+ events; \d events_2024; \d ports; \d billing.*; \d+ monthly;
    \d open_orders; \di; \dn+; \df with_tax; \dp; \dx; \dT; \dD+; \du; \l; \sv monthly; \sf with_tax; \dP; \dRp+;
    SELECT oprcode FROM pg_operator ORDER BY oid; SET search_path = billing; \d+ best; \d public.orders";

/// The URLs of the source and of the replica, which are alike but for the port.
async fn shop() -> (Trio, [String; 2]) {
    let publication = if super::reads_wal() { "CREATE PUBLICATION described" } else { "" };
    let trio = Trio::start(&format!("{SHOP}; {publication}")).await;
    trio.catch_up(&trio.replica).await;
    let urls =
        [&trio.postgres.address, &trio.replica.sql_address].map(|at| format!("postgres://freshet@{at}/postgres"));
    (trio, urls)
}

/// Returns what both printed.
#[track_caller]
fn assert_alike(urls: &[String; 2], command: impl Fn(&str) -> Command) -> String {
    let [source, replica] = urls.each_ref().map(|url| output_of(&mut command(url)));
    let first = source.lines().zip(replica.lines()).find(|(source, replica)| source != replica);
    assert_eq!((first, source.lines().count()), (None, replica.lines().count()), "the source, and then the replica");
    source
}

#[tokio::test]
async fn psql_and_drivers_describe_a_replica_as_they_describe_its_source() {
    let (_trio, urls) = shop().await;
    let described = assert_alike(&urls, |url| {
        let mut psql = Command::new(std::env::var_os("PSQL").unwrap_or("psql".into()));
        psql.args([url, "--no-psqlrc", "--set=ON_ERROR_STOP=1"]);
        psql.args(PSQL_COMMANDS.split(';').flat_map(|command| ["--command", command.trim()]));
        psql
    });
    assert_mentions(&described, &["REFERENCES customers(id)", "REFERENCES public.customers(id)", "Before tax"]);

    let reflected = assert_alike(&urls, |url| {
        let mut python = python();
        python.args([&format!("{DIRECTORY}/reflect.py"), url]);
        python
    });
    assert_mentions(&reflected, &["orders_customer_fkey", "What customers have asked for", "customer 50"]);

    let metadata = assert_alike(&urls, |url| {
        let (mut java, url) = (java(), url.replace("postgres://freshet@", "jdbc:postgresql://"));
        java.arg(format!("{DIRECTORY}/Describe.java"));
        java.arg(format!("{url}?user=freshet"));
        java
    });
    assert_mentions(&metadata, &["Invoice Lines|order|2|Invoice Lines_pkey", "open_orders"]);

    let read = assert_alike(&urls, |url| {
        let (mut node, modules) =
            (tool("node"), fetched("node/node_modules").unwrap_or_else(|| lacks("node-postgres")));
        node.args([&format!("{DIRECTORY}/read.js"), url]).env("NODE_PATH", modules);
        node
    });
    assert_mentions(&read, &["C2@example.com"]);
}

#[tokio::test]
async fn a_dump_of_a_replica_restores_and_postgres_fdw_reads_it() {
    let ((mut trio, urls), other) = tokio::join!(shop(), Postgres::start());
    let pg_dump = |url: &str, flags: &[&str]| {
        let mut pg_dump = Command::new("pg_dump");
        pg_dump.args([url, "--no-subscriptions", "--no-publications"]).args(flags);
        pg_dump
    };
    // Newer releases write a random key on these lines.
    let definitions = |url| {
        let dump = output_of(&mut pg_dump(url, &["--schema-only"]));
        dump.lines()
            .filter(|line| !line.starts_with('\\') && !line.contains("Dumped from"))
            .collect::<Vec<_>>()
            .join("\n")
    };
    assert_eq!(definitions(&urls[1]), definitions(&urls[0]));
    let values = |url| {
        Vec::from_iter(
            output_of(&mut pg_dump(url, &[])).lines().filter(|line| line.contains("setval(")).map(str::to_owned),
        )
    };
    assert_eq!(values(&urls[1]), values(&urls[0]));

    let file = tempfile::NamedTempFile::new().unwrap();
    let path = file.path().to_str().unwrap();
    output_of(&mut pg_dump(&urls[1], &["--file", path]));
    let restored = connect(&other.url()).await.unwrap();
    sql(&restored, "CREATE ROLE analysts").await;
    output_of(Command::new("psql").args([&other.url(), "--no-psqlrc", "--set=ON_ERROR_STOP=1", "--file", path]));
    for table in TABLES {
        let query = format!("SELECT * FROM {table} ORDER BY 1, 2");
        assert_eq!(sql(&restored, &query).await, trio.run(&query).await, "{table}");
    }

    // Under root, the other server runs as another user than the replica.
    trio.replica.flags.push("--insecure".into());
    trio.replica.restart().await;
    let port = trio.replica.sql_address.rsplit_once(':').unwrap().1;
    let import = format!(
        "CREATE EXTENSION postgres_fdw; CREATE SCHEMA far;
         CREATE SERVER replica FOREIGN DATA WRAPPER postgres_fdw OPTIONS (host '127.0.0.1', port '{port}');
         CREATE USER MAPPING FOR CURRENT_USER SERVER replica;
         IMPORT FOREIGN SCHEMA public FROM SERVER replica INTO far; SET search_path = far, public"
    );
    sql(&restored, &import).await;
    for query in [
        "SELECT * FROM orders ORDER BY id",
        "SELECT * FROM monthly ORDER BY month",
        "SELECT name, sum(total) FROM customers c JOIN orders ON customer = c.id WHERE c.id < 9 GROUP BY 1 ORDER BY 1",
        "SELECT (SELECT count(*) FROM orders WHERE customer = g) FROM generate_series(1, 3) g",
    ] {
        assert_eq!(sql(&restored, query).await, trio.run(query).await, "{query}");
    }
}
