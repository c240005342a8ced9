//! psql describes a primary and a replica just as it describes PostgreSQL. `PSQL` chooses another psql.

use std::process::Command;

use crate::harness::{Node, Postgres, assert_mentions, connect, output_of, sql};

const TABLES: &str = r#"
    CREATE SCHEMA billing;
    CREATE SCHEMA "Old Data";
    CREATE TABLE orders (
        id bigint PRIMARY KEY, note varchar(20) NOT NULL DEFAULT 'none', amount numeric(10,2) DEFAULT 0,
        placed timestamptz DEFAULT now(), paid bool, doc jsonb
    );
    CREATE TABLE invoices (anything text);
    CREATE TABLE billing.invoices (line int, "Number" uuid, currency char(3), PRIMARY KEY ("Number", line));
    CREATE TABLE "Old Data"."a.b" (day date PRIMARY KEY);
    INSERT INTO invoices VALUES ('in public');
    INSERT INTO billing.invoices VALUES (1, gen_random_uuid(), 'EUR');
"#;

const COMMANDS: [&str; 16] = [
    r"\d",
    r"\dt",
    r"\dt billing.*",
    r"\dt *.inv?ices",
    r"\di",
    r"\d orders",
    r"\d invoices",
    r"\d billing.*",
    r#"\d "Old Data"."a.b""#,
    r"\dn billing",
    r"\l freshet",
    "SET search_path = billing, public",
    r"\dt",
    r"\d invoices",
    "SELECT currency FROM invoices",
    "SELECT 'public.invoices'::regclass",
];

/// The queries that psql 18 sends for the same commands, where they differ from those of psql 15.
const NEWER_QUERIES: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/e2e/psql_newer.sql");

fn psql(url: &str, commands: &[&str]) -> String {
    let mut psql = Command::new(std::env::var_os("PSQL").unwrap_or("psql".into()));
    psql.args([url, "--no-psqlrc", "--set=ON_ERROR_STOP=1"]);
    output_of(psql.args(commands.iter().flat_map(|command| ["--command", command])))
}

#[tokio::test]
async fn psql_describes_primary_and_replica_as_it_describes_postgres() {
    let (postgres, primary) = tokio::join!(Postgres::start(), Node::primary(&[]));
    let decoder = Node::decoder(&primary, &[]).await;
    let replica = Node::replica(&[&decoder], &[]).await;
    postgres.create_database("freshet").await;
    let postgres_url = format!("postgres://freshet@{}/freshet", postgres.address);
    for url in [&postgres_url, &primary.url()] {
        sql(&connect(url).await.unwrap(), TABLES).await;
    }
    replica.catch_up_with(&primary).await;

    let newer = format!(r"\i {NEWER_QUERIES}");
    let commands = [&[newer.as_str()], &COMMANDS[..]].concat();
    let expected = psql(&postgres_url, &commands);
    assert_mentions(&expected, &[r#""invoices_pkey" PRIMARY KEY, btree ("Number", line)"#, "EUR"]);
    for node in [&primary, &replica] {
        let described = psql(&node.url(), &commands);
        assert!(described == expected, "the {} says\n{described}\nand PostgreSQL\n{expected}", node.role);

        // Sizes, storage and the owner of `public` are our own.
        let own = psql(&node.url(), &[r"\dt+ orders", r"\dn"]);
        assert_mentions(&own, &["public | orders | table | freshet | permanent   | lsm ", " bytes", "Old Data"]);
        let details = psql(&node.url(), &[r"\d+ orders", r"\du+", r"\d+", r"\dn+", r"\di+"]);
        assert_mentions(&details, &["| plain ", "Access method: lsm", "freshet   | Superuser"]);
    }
}

#[tokio::test]
async fn a_prepared_statement_follows_the_search_path() {
    let primary = Node::primary(&[]).await;
    let client = connect(&format!("{}?options=-c%20search_path%3Dbilling,public", primary.url())).await.unwrap();
    sql(&client, "CREATE TABLE t (id int PRIMARY KEY, v text); INSERT INTO t VALUES (1, 'public')").await;
    let by_key = client.prepare("SELECT v FROM t WHERE id = 1").await.unwrap();
    let report = client.prepare("SELECT max(v) FROM t").await.unwrap();

    let shadow =
        "CREATE SCHEMA billing; CREATE TABLE t (id int PRIMARY KEY, v text); INSERT INTO t VALUES (1, 'billing')";
    for (change, expected) in [("", "public"), (shadow, "billing"), ("SET search_path = public", "public")] {
        sql(&client, change).await;
        for statement in [&by_key, &report] {
            assert_eq!(client.query_one(statement, &[]).await.unwrap().get::<_, &str>(0), expected);
        }
    }
}
