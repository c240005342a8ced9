//! What `postgres --single` makes just after `initdb` has oids below 16384, as PostgreSQL's own objects do.

use super::promises::{PGOUTPUT, WAL, log_in, wait_for_answer};
use super::right_or_refused::{Answers, assert_right, assert_right_or_refused};
use super::{ORDERS, Trio, decoder_at};
use crate::harness::{Node, Postgres, assert_mentions, sql};

/// `schema` must fit in one line.
async fn provisioned(schema: &str, settings: &[&str], flags: &[&str]) -> Trio {
    let mut postgres = Postgres::start_with(&[&["wal_level=logical"], settings].concat()).await;
    postgres.run_alone(&format!("{schema}; CREATE SCHEMA last")).await;
    let mut decoder = decoder_at(&postgres.address, flags);
    decoder.restart().await;
    let trio = Trio { replica: Node::replica(&[&decoder], &[]).await, decoder, postgres };
    assert_eq!(trio.run("SELECT 'last'::regnamespace < 16384").await, ["t"]);
    trio
}

#[tokio::test]
async fn pgoutput_sets_its_tables_aside() {
    let trio = provisioned(ORDERS, &[], &PGOUTPUT).await;
    assert_mentions(&trio.wait_until_set_aside("orders").await, &["single-user mode", "--read wal"]);
}

#[tokio::test]
async fn a_polled_catalog_follows_the_migrations_of_its_tables() {
    let trio = provisioned(ORDERS, &["full_page_writes=off"], &WAL).await;
    trio.assert_returns("orders").await;
    trio.run("ALTER TABLE orders ADD n int DEFAULT 4; INSERT INTO orders VALUES (1, '', 5)").await;
    trio.assert_returns("orders").await;
    trio.run("VACUUM FULL orders").await;
    trio.run("INSERT INTO orders VALUES (2)").await;
    trio.assert_returns("orders").await;
}

#[tokio::test]
async fn its_enum_gets_new_labels() {
    let trio = provisioned("CREATE TYPE mood AS ENUM ('a'); CREATE DOMAIN temper AS mood", &[], &[]).await;
    trio.run("CREATE TABLE t (id int PRIMARY KEY, m mood, d temper); INSERT INTO t VALUES (1, 'a', 'a')").await;
    trio.assert_returns("t").await;
    trio.run("ALTER TYPE mood ADD VALUE 'c'").await;
    trio.run("INSERT INTO t VALUES (2, 'c', 'c')").await;
    trio.assert_returns("t").await;
}

#[tokio::test]
async fn its_views_functions_collations_and_extensions_are_the_databases_own() {
    let schema = "CREATE FUNCTION f() RETURNS int LANGUAGE sql RETURN 1; CREATE VIEW v AS SELECT f() AS n; \
                  CREATE COLLATION plain (locale = 'C'); CREATE EXTENSION hstore";
    let trio = provisioned(schema, &[], &[]).await;
    wait_for_answer(&trio.replica, "SELECT n FROM v", "1").await;
    trio.run("CREATE OR REPLACE FUNCTION f() RETURNS int LANGUAGE sql RETURN 2").await;
    wait_for_answer(&trio.replica, "SELECT n FROM v", "2").await;
    trio.run("CREATE OR REPLACE VIEW v AS SELECT f() + 1 AS n").await;
    wait_for_answer(&trio.replica, "SELECT n FROM v", "3").await;
    trio.run("CREATE TABLE t (k text COLLATE plain PRIMARY KEY, h hstore); INSERT INTO t VALUES ('a', 'a=>b')").await;
    wait_for_answer(&trio.replica, "SELECT h -> 'a' FROM t WHERE k > 'B' COLLATE plain", "b").await;
}

#[tokio::test]
async fn a_policy_on_its_table_hides_what_it_hides_on_the_source() {
    let trio = provisioned(ORDERS, &[], &WAL).await;
    trio.run(
        "CREATE ROLE ann LOGIN IN ROLE pg_read_all_data; INSERT INTO orders VALUES (1), (2);
         ALTER TABLE orders ENABLE ROW LEVEL SECURITY; CREATE POLICY few ON orders USING (id < 2)",
    )
    .await;
    trio.assert_returns("orders").await;
    let (ann, count) = (log_in(&trio.postgres, "ann", "postgres").await, "SELECT count(*) FROM orders");
    let replica = trio.replica_as("ann").await;
    for query in [count, "SELECT row_security_active('orders')", &format!("SET row_security = off; {count}")] {
        assert_eq!(sql(&replica, query).await, sql(&ann, query).await, "{query}");
    }
}

#[tokio::test]
async fn a_type_of_the_information_schema_is_not_taken_for_one_of_its_types() {
    let trio = Trio::start(
        "CREATE TABLE t (id int PRIMARY KEY, role information_schema.enabled_roles, page pg_largeobject, zone pg_timezone_names);
        INSERT INTO t VALUES (1, '(a)', '(1,2,abc)', '(a,b,1 hour,f)')",
    )
    .await;
    trio.assert_returns("t").await;
    for style in ["SET bytea_output = escape", "SET IntervalStyle = iso_8601"] {
        assert_right(&[Answers::to(&trio, &[style, "SELECT role FROM t"]).await]);
        for query in ["SELECT page FROM t", "SELECT zone FROM t"] {
            assert_right_or_refused(&[Answers::to(&trio, &[style, query]).await]);
        }
    }
}
