//! The copy that a replica holds for the sake of a table that is set aside: how long it stays, and what else it has.

use std::path::PathBuf;

use freshet_net::status::Role;

use super::super::lost_in_restores::LOST;
use super::super::{ORDERS, Trio};
use super::{kept_by, salvage};
use crate::harness::{Machine, Node, Setting, assert_mentions, rows_or_refusal, sql, wait_for};
use crate::security::refusal;

/// A value that sets its table aside.
const LONG: &str = "repeat('x', 17000000)";

fn held_by(replica: &Node) -> Vec<PathBuf> {
    let entries = std::fs::read_dir(replica.data.join("outdated")).into_iter().flatten().flatten();
    entries.map(|entry| entry.path()).filter(|copy| copy.join("kept-copy").exists()).collect()
}

async fn set_orders_aside(trio: &Trio) {
    trio.assert_returns("orders").await;
    trio.run(&format!("INSERT INTO orders (id, note) VALUES (0, {LONG})")).await;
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
    assert_eq!(has_orders, ["t"], "the oldest copy lacks a table");
    assert_eq!(salvage(first, "SELECT note FROM orders").await, ["lost"]);
}

#[tokio::test]
async fn so_can_one_that_is_renamed_as_it_halts_and_whose_name_a_new_table_takes() {
    let mut trio = Trio::start(ORDERS).await;
    let backup = trio.back_up().await;
    trio.run(LOST).await;
    trio.assert_returns("orders").await;
    trio.run(&format!(
        "ALTER TABLE orders RENAME TO purchases; CREATE TABLE orders (id int PRIMARY KEY, note text);
         ALTER TABLE purchases ADD scan text DEFAULT {LONG} || random()"
    ))
    .await;
    trio.wait_until_set_aside("purchases").await;
    trio.assert_returns("orders").await;
    trio.restore(&backup).await;
    trio.decoder.restart().await;
    trio.assert_returns("orders").await;
    assert_eq!(salvage(kept_by(&trio.replica).await.remove(0), "SELECT note FROM orders").await, ["lost"]);
}

#[tokio::test]
async fn the_copy_of_a_renamed_table_goes_once_that_is_back_or_dropped() {
    for remedy in ["DELETE FROM purchases WHERE id = 0", "DROP TABLE purchases"] {
        let trio = Trio::start(ORDERS).await;
        set_orders_aside(&trio).await;
        trio.run("ALTER TABLE orders RENAME TO purchases").await;
        trio.wait_until_set_aside("purchases").await;
        trio.run(remedy).await;
        wait_for("the copy to go", async || held_by(&trio.replica).is_empty().then_some(())).await;
        assert!(kept_by(&trio.replica).await.is_empty());
    }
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

    wait_for("the passwords to go", async || (!copy.exists()).then_some(())).await;
    let reader = read(sole_copy(&trio.replica).await).await;
    assert_mentions(&refusal(reader.connect().await.simple_query("TABLE users").await), &["55000", "other tables"]);
}

async fn sole_copy(replica: &Node) -> PathBuf {
    wait_for("one copy", async || <[_; 1]>::try_from(held_by(replica)).ok().map(|[copy]| copy)).await
}

async fn read(copy: PathBuf) -> Node {
    let mut reader = Node::new(Role::Replica, &["--salvage"]);
    reader.data = copy;
    reader.restart().await;
    reader
}

/// The table has no key, a dropped column, equal rows and a wide one.
#[tokio::test]
async fn a_copy_loses_its_own_tables_excluded_columns_and_keeps_the_rest_through_a_restore() {
    let mut trio = Trio::start(
        "CREATE TABLE orders (id int, gone int, card text, pin text, note text, late int DEFAULT 7);
         ALTER TABLE orders REPLICA IDENTITY FULL, DROP gone",
    )
    .await;
    let backup = trio.back_up().await;
    trio.run(
        "INSERT INTO orders SELECT g / 2, 'hunter', 'hunter', md5((g / 2)::text) FROM generate_series(2, 40001) g;
         INSERT INTO orders VALUES (-1, 'hunter', 'hunter', repeat('y', 3000000))",
    )
    .await;
    let rest = "SELECT count(*), sum(id), sum(late), md5(string_agg(note, '' ORDER BY id)) FROM orders";
    let expected = trio.run(rest).await;
    set_orders_aside(&trio).await;
    for (migration, column) in [("SELECT", "card"), ("ALTER TABLE orders RENAME pin TO code", "code")] {
        trio.run(migration).await;
        trio.decoder.flags.extend(["--exclude-columns".into(), format!("orders.{column}")]);
        trio.decoder.restart().await;
        // A copy's contents name the columns that it has been narrowed by.
        wait_for("the copy to be replaced", async || {
            let contents = std::fs::read(sole_copy(&trio.replica).await.join("contents")).ok()?;
            String::from_utf8_lossy(&contents).contains(column).then_some(())
        })
        .await;
    }
    trio.restore(&backup).await;
    trio.decoder.restart().await;
    trio.replica.wait_until("has kept a copy", |status| !status.kept_copies.is_empty()).await;
    let reader = read(kept_by(&trio.replica).await.remove(0)).await;
    let client = reader.connect().await;
    assert_eq!(sql(&client, rest).await, expected);
    assert_eq!(sql(&client, "SELECT * FROM orders WHERE id = 1").await, ["1|c4ca4238a0b923820dcc509a6f75849b|7"; 2]);
}

#[tokio::test]
async fn a_copy_loses_an_excluded_column_that_has_taken_a_dropped_ones_name() {
    // The exclusion comes before the rename if the decoder was down. Until that, the first `token` is still to be shown.
    for (is_decoder_down, last_narrowing) in [(false, "token"), (true, "4}) {1, 2}")] {
        let mut trio = Trio::start(
            "CREATE TABLE orders (id int PRIMARY KEY, note text, token text, next_token text);
             INSERT INTO orders VALUES (1, 'first', 'old', 'hunter')",
        )
        .await;
        set_orders_aside(&trio).await;
        if is_decoder_down {
            trio.decoder.kill();
        }
        trio.run("ALTER TABLE orders DROP token; ALTER TABLE orders RENAME next_token TO token").await;
        if !is_decoder_down {
            trio.catch_up(&trio.replica).await;
        }
        trio.decoder.flags.extend(["--exclude-columns", "orders.token"].map(String::from));
        trio.decoder.restart().await;
        let narrowed = wait_for("the copy to be replaced", async || {
            let copy = sole_copy(&trio.replica).await;
            let contents = std::fs::read(copy.join("contents")).ok()?;
            String::from_utf8_lossy(&contents).contains(last_narrowing).then_some(copy)
        });
        assert_eq!(salvage(narrowed.await, "TABLE orders").await, ["1|first"]);
    }
}

#[tokio::test]
async fn a_copy_that_is_held_for_a_namesake_does_not_outlast_the_exclusion_of_its_own_table() {
    for exclusion in [["--exclude", "old_orders"], ["--exclude-columns", "old_orders.note"]] {
        let mut trio = Trio::start(&format!("{ORDERS} INSERT INTO orders VALUES (1, 'hunter')")).await;
        set_orders_aside(&trio).await;
        trio.run(&format!(
            "ALTER TABLE orders RENAME TO old_orders; CREATE TABLE orders (id int PRIMARY KEY, note text);
             INSERT INTO orders VALUES (0, {LONG})"
        ))
        .await;
        trio.wait_until_set_aside("old_orders").await;
        trio.wait_until_set_aside("orders").await;
        trio.decoder.flags.extend(exclusion.map(String::from));
        trio.decoder.restart().await;
        wait_for("the copies to go", async || held_by(&trio.replica).is_empty().then_some(())).await;
    }
}

/// Its files may have values that were excluded before it was made, and that the store had yet to compact.
#[tokio::test]
async fn an_old_copy_is_narrowed_though_nothing_has_been_excluded_since() {
    let mut trio = Trio::start(&format!("{ORDERS} {LOST}; CREATE TABLE other (id int PRIMARY KEY)")).await;
    set_orders_aside(&trio).await;
    trio.replica.terminate().await;
    let old = trio.replica.data.join("outdated/1000000000-1");
    std::fs::rename(sole_copy(&trio.replica).await, &old).unwrap();
    trio.replica.restart().await;
    wait_for("the copy to be replaced", async || (!old.exists()).then_some(())).await;
    let queries = "SELECT note FROM orders WHERE id = 1; SELECT count(*) FROM freshet_tables WHERE state = 'streaming'";
    assert_eq!(salvage(sole_copy(&trio.replica).await, queries).await, ["lost", "1"]);

    trio.run("DELETE FROM orders WHERE id = 0").await;
    wait_for("the copy to go", async || held_by(&trio.replica).is_empty().then_some(())).await;
}

#[tokio::test]
async fn a_disk_that_was_once_full_costs_no_later_copy() {
    let mut trio = Trio::start(&format!("{ORDERS} CREATE TABLE other (id int PRIMARY KEY, note text)")).await;
    let machine = Machine::under(&mut trio.replica, &[(Setting::DiskBytes, 1 << 40)]);
    trio.replica.flags.extend(["--reserve".into(), "10MB".into()]);
    trio.replica.restart().await;
    let backup = trio.back_up().await;
    machine.set(Setting::DiskBytes, 1 << 20);
    wait_for("a write to find the disk full", async || {
        trio.run("INSERT INTO other SELECT count(*), 'more' FROM other").await;
        trio.replica.log().lines().any(|line| line.contains("trouble") && line.contains("is full")).then_some(())
    })
    .await;
    machine.set(Setting::DiskBytes, 1 << 40);
    trio.run(LOST).await;
    set_orders_aside(&trio).await;
    // Once a later copy has come and gone, this one has been judged too.
    let first = held_by(&trio.replica);
    trio.run(&format!("INSERT INTO other VALUES (-1, {LONG})")).await;
    let later =
        wait_for("a later copy", async || held_by(&trio.replica).into_iter().find(|it| !first.contains(it))).await;
    trio.run("DROP TABLE other").await;
    wait_for("the later copy to go", async || (!later.exists()).then_some(())).await;

    trio.restore(&backup).await;
    trio.decoder.restart().await;
    trio.assert_returns("orders").await;
    assert_eq!(salvage(kept_by(&trio.replica).await.remove(0), "SELECT note FROM orders").await, ["lost"]);
}

/// A column of an excluded table's type sets each aside.
#[tokio::test]
async fn each_of_many_tables_that_halt_one_after_another_has_its_copy() {
    let tables = Vec::from_iter((0..34).map(|number| format!("t{number}")));
    let schema = String::from_iter(tables.iter().map(|table| format!("CREATE TABLE {table} (id int PRIMARY KEY);")));
    let trio = Trio::start_with(&format!("{schema} CREATE TABLE secrets (id int)"), &["--exclude", "secrets"]).await;
    let reader = trio.catch_up(&trio.replica).await;
    for table in &tables {
        trio.run(&format!("ALTER TABLE {table} ADD secret secrets")).await;
        wait_for("the halt", async || reader.simple_query(&format!("TABLE {table}")).await.err()).await;
    }
    wait_for("every copy", async || (held_by(&trio.replica).len() == tables.len()).then_some(())).await;
}

#[tokio::test]
async fn a_copy_that_is_held_for_a_namesake_outlasts_the_rotation_of_an_excluded_table() {
    let audit = "CREATE TABLE audit (id int PRIMARY KEY)";
    let mut trio = Trio::start_with(&format!("{ORDERS} {audit}"), &["--exclude", "audit"]).await;
    let backup = trio.back_up().await;
    trio.run(LOST).await;
    set_orders_aside(&trio).await;
    let whole = sole_copy(&trio.replica).await;
    trio.run(
        "CREATE TABLE rebuilt (LIKE orders INCLUDING ALL); INSERT INTO rebuilt TABLE orders;
         DROP TABLE orders; ALTER TABLE rebuilt RENAME TO orders",
    )
    .await;
    trio.catch_up(&trio.replica).await;
    trio.wait_until_set_aside("orders").await;
    trio.run(&format!("ALTER TABLE audit RENAME TO old_audit; {audit}")).await;
    wait_for("the copy to be replaced", async || (!whole.exists()).then_some(())).await;
    trio.restore(&backup).await;
    trio.decoder.restart().await;
    trio.assert_returns("orders").await;

    let mut answers = Vec::new();
    for copy in kept_by(&trio.replica).await {
        let reader = read(copy).await;
        answers.push(rows_or_refusal(&reader.connect().await, "SELECT note FROM orders").await);
    }
    assert!(answers.contains(&Ok(vec!["lost".to_owned()])), "no copy has the row: {answers:?}");
}

#[tokio::test]
async fn a_held_copy_keeps_a_column_that_is_dropped_beside_an_excluded_one() {
    let mut trio = Trio::start(
        "CREATE TABLE orders (id int PRIMARY KEY, note text, total int, card text);
         INSERT INTO orders VALUES (1, 'first', 7, 'hunter')",
    )
    .await;
    set_orders_aside(&trio).await;
    trio.run("ALTER TABLE orders DROP total").await;
    trio.catch_up(&trio.replica).await;
    trio.decoder.flags.push("--exclude-columns=orders.card".into());
    trio.decoder.restart().await;
    let has_lost_card = async || {
        let copy = sole_copy(&trio.replica).await;
        String::from_utf8_lossy(&std::fs::read(copy.join("contents")).ok()?).contains("card").then_some(copy)
    };
    assert_eq!(salvage(wait_for("the copy to be replaced", has_lost_card).await, "TABLE orders").await, ["1|first|7"]);
}
