//! A kept copy hides what has been excluded since it was made, and loses none of it.

use freshet_net::status::Role;

use super::super::{Trio, many_orders};
use super::kept_by;
use crate::harness::{Node, Shows, assert_mentions, expect_failure, rows_or_refusal, sql, wait_for};
use crate::security::refusal;

const TABLES: &str = "
    CREATE TABLE orders (id int PRIMARY KEY, note text);
    CREATE TABLE users (card text, id int PRIMARY KEY, note text);
    CREATE TABLE audit (id int PRIMARY KEY) PARTITION BY LIST (id)";
const LOST: &str = "
    INSERT INTO users SELECT 'hunter', g, 'user ' || g FROM generate_series(1, 20000) g;
    CREATE TABLE audit_1 PARTITION OF audit FOR VALUES IN (1); INSERT INTO audit VALUES (1);";

#[tokio::test]
async fn a_kept_copy_hides_what_is_excluded_later_until_that_is_lifted() {
    let mut trio = Trio::start(TABLES).await;
    let backup = trio.back_up().await;
    trio.run(&format!("{LOST} {}", many_orders(1))).await;
    trio.assert_returns("audit").await;
    trio.restore(&backup).await;
    trio.decoder.restart().await;
    trio.assert_returns("orders").await;
    let copy = kept_by(&trio.replica).await.pop().unwrap();
    trio.decoder.flags.extend(["--exclude=audit", "--exclude-columns=users.card,users.note"].map(String::from));
    trio.decoder.restart().await;
    wait_for("the copy to be told", async || copy.join("exclusions").exists().then_some(())).await;

    let mut reader = Node::new(Role::Replica, &["--salvage"]);
    reader.data = copy;
    reader.restart().await;
    let client = reader.connect().await;
    assert_eq!(sql(&client, "SELECT * FROM users WHERE id = 7; SELECT sum(id) FROM users").await, ["7", "200010000"]);
    assert_eq!(sql(&client, "SELECT count(note) FROM orders").await, ["20000"], "an older namesake is replicated");
    for hidden in ["SELECT card FROM users", "SELECT max(note) FROM users", "SELECT FROM users WHERE card = 'hunter'"] {
        assert!(client.simple_query(hidden).await.is_err(), "{hidden}");
    }
    for table in ["audit", "audit_1"] {
        assert_mentions(&refusal(client.simple_query(&format!("TABLE {table}")).await), &["55000", "excluded since"]);
    }

    reader.flags.push("--lift-exclusions".into());
    reader.restart().await;
    let all = "SELECT * FROM users WHERE id = 7; TABLE audit";
    assert_eq!(sql(&reader.connect().await, all).await, ["hunter|7|user 7", "1"]);
}

#[tokio::test]
async fn it_hides_a_materialized_view_of_that_and_its_defaults_too() {
    let schema = "CREATE TABLE orders (id int PRIMARY KEY, card text DEFAULT 'hunter'); INSERT INTO orders VALUES (1);
                  CREATE MATERIALIZED VIEW report AS TABLE orders";
    let mut trio = Trio::start(schema).await;
    let defaults = "SELECT pg_get_expr(adbin, adrelid) FROM pg_attrdef";
    assert_eq!(trio.read(defaults).await, ["'hunter'::text"]);
    super::lose(&mut trio, "INSERT INTO orders VALUES (2)").await;
    let copy = kept_by(&trio.replica).await.pop().unwrap();
    trio.decoder.flags.push("--exclude-columns=orders.card".into());
    trio.decoder.restart().await;
    wait_for("the copy to be told", async || copy.join("exclusions").exists().then_some(())).await;

    let mut reader = Node::new(Role::Replica, &["--salvage"]);
    reader.data = copy;
    reader.restart().await;
    let client = reader.connect().await;
    let answers = [rows_or_refusal(&client, "TABLE report").await, rows_or_refusal(&client, defaults).await];
    expect_failure("salvage-shows-copies-of-what-was-excluded-later", Shows::Saying("it shows"), async {
        assert!(!format!("{answers:?}").contains("hunter"), "it shows {answers:?}");
    })
    .await;
}
