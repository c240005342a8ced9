//! The copy that a replica holds for the sake of a table that is set aside: how long it stays, and what else it has.

use std::path::PathBuf;

use super::super::lost_in_restores::LOST;
use super::super::{ORDERS, Trio};
use super::{kept_by, salvage};
use crate::harness::{Node, Shows, expect_failure, wait_for, within};

fn held_by(replica: &Node) -> Vec<PathBuf> {
    let entries = std::fs::read_dir(replica.data.join("outdated")).into_iter().flatten().flatten();
    entries.map(|entry| entry.path()).filter(|copy| copy.join("kept-copy").exists()).collect()
}

async fn set_orders_aside(trio: &Trio) {
    trio.assert_returns("orders").await;
    trio.run("INSERT INTO orders VALUES (0, repeat('x', 17000000))").await;
    trio.wait_until_set_aside("orders").await;
    wait_for("a whole copy", async || held_by(&trio.replica).pop()).await;
}

#[tokio::test]
async fn a_table_that_is_renamed_while_it_is_set_aside_can_be_salvaged() {
    let mut trio = Trio::start(&format!("{ORDERS} CREATE TABLE other (id int PRIMARY KEY)")).await;
    let backup = trio.back_up().await;
    trio.run(LOST).await;
    set_orders_aside(&trio).await;
    trio.run("ALTER TABLE orders RENAME TO purchases").await;
    trio.wait_until_set_aside("purchases").await;
    trio.restore(&backup).await;
    trio.decoder.restart().await;
    trio.assert_returns("orders").await;

    let first = kept_by(&trio.replica).await.remove(0);
    let has_orders = salvage(first.clone(), "SELECT count(*) = 2 FROM freshet_tables WHERE state = 'streaming'").await;
    expect_failure("renamed-table-that-awaits-its-copy-is-in-no-kept-copy", Shows::Saying("lacks a table"), async {
        assert_eq!(has_orders, ["t"], "the oldest copy lacks a table");
        assert_eq!(salvage(first, "SELECT note FROM orders").await, ["lost"]);
    })
    .await;
}

#[tokio::test]
async fn a_copy_does_not_outlast_the_exclusion_of_another_tables_column() {
    let users = "CREATE TABLE users (id int PRIMARY KEY, password text); INSERT INTO users VALUES (1, 'hunter')";
    let mut trio = Trio::start(&format!("{ORDERS} {users}")).await;
    set_orders_aside(&trio).await;
    let copy = held_by(&trio.replica).remove(0);
    trio.decoder.flags.extend(["--exclude-columns", "users.password"].map(String::from));
    trio.decoder.restart().await;
    let reader = trio.catch_up(&trio.replica).await;
    let is_excluded = async || reader.query_one("TABLE users", &[]).await.ok().filter(|row| row.len() == 1);
    wait_for("the exclusion", is_excluded).await;

    let gone = wait_for("the copy to go", async || (!copy.exists()).then_some(()));
    let promise = within(5, "the passwords to go", gone);
    expect_failure("set-aside-table-keeps-later-excluded-values-for-ever", Shows::Saying("the passwords"), promise)
        .await;
}
