//! A statement reads one snapshot: with its subqueries, as a portal, and after its transaction's own DDL.

use std::cell::Cell;

use crate::node::Node;

#[tokio::test]
async fn a_write_by_key_and_its_subquery_see_the_same_commits() {
    const ORDERS: i32 = 300;
    let node = Node::start().await;
    let (seller, cleaner, next) = (node.client().await, node.client().await, Cell::new(1));
    let tables = "CREATE TABLE orders (id int PRIMARY KEY, n bigint); CREATE TABLE lines (id int PRIMARY KEY)";
    seller.batch_execute(tables).await.unwrap();
    let selling = async {
        for id in 1..=ORDERS {
            let order = format!("INSERT INTO orders VALUES ({id}, 1); INSERT INTO lines VALUES ({id})");
            seller.batch_execute(&order).await.unwrap();
            next.set(id + 1);
        }
    };
    let cleaning = async {
        for round in (0..).take_while(|_| next.get() <= ORDERS) {
            let (id, lines) = (next.get(), format!("FROM lines WHERE id = {}", next.get()));
            let write = match round % 2 {
                0 => format!("DELETE FROM orders WHERE id = {id} AND NOT EXISTS (SELECT 1 {lines})"),
                _ => format!("UPDATE orders SET n = (SELECT count(*) {lines}) WHERE id = {id}"),
            };
            cleaner.batch_execute(&write).await.unwrap();
        }
    };
    tokio::join!(selling, cleaning);
    let expected = format!("({ORDERS},1); SELECT 1; idle");
    node.wire().await.says("SELECT count(*), min(n) FROM orders", &expected).await;
}

#[tokio::test]
async fn a_portal_shows_nothing_that_its_transaction_does_after_the_bind() {
    let node = Node::start().await;
    let mut wire = node.wire().await;
    for query in ["SELECT * FROM t ORDER BY k", "SELECT * FROM t ORDER BY v", "SELECT * FROM t ORDER BY k FOR UPDATE"] {
        for limit in [0, 10] {
            wire.says("BEGIN", "BEGIN; open").await;
            wire.parse("", query).bind("p", "", &[]).run("INSERT INTO t VALUES (4, 'd')").execute("p", limit).sync();
            wire.hears("INSERT 0 1; (1,a); (2,b); (3,c); SELECT 3; open").await;
            wire.says("ROLLBACK", "ROLLBACK; idle").await;
        }
    }
}

#[tokio::test]
async fn a_portal_has_the_names_of_its_bind_and_the_settings_of_its_execute() {
    let node = Node::start().await;
    let mut wire = node.wire().await;
    wire.says("CREATE SCHEMA s; CREATE TABLE s.t (k int PRIMARY KEY)", "CREATE SCHEMA; CREATE TABLE; idle").await;
    for rest in ["WHERE k = 1", "WHERE v = 'a' ORDER BY v", "WHERE k = 1 FOR UPDATE"] {
        for limit in [0, 10] {
            wire.says("BEGIN; SET TIME ZONE 'UTC'", "BEGIN; SET; open").await;
            let query = format!("SELECT to_timestamp(k)::text FROM t {rest}");
            wire.parse("", &query).bind("p", "", &[]).sync().hears("open").await;
            wire.says("SET search_path = s; SET TIME ZONE 'Asia/Tokyo'", "SET; SET; open").await;
            wire.execute("p", limit).sync().hears("(1970-01-01 09:00:01+09); SELECT 1; open").await;
            wire.says("ROLLBACK", "ROLLBACK; idle").await;
        }
    }
}

#[tokio::test]
async fn a_portal_for_update_leaves_out_what_its_transaction_has_changed_since_the_bind() {
    let node = Node::start().await;
    let mut wire = node.wire().await;
    // This sends the changes before it to the store.
    let bulk = "INSERT INTO t SELECT g, repeat('x', 10000) FROM generate_series(10, 400) g";
    for begin in ["BEGIN", "BEGIN ISOLATION LEVEL REPEATABLE READ"] {
        for (change, tag) in [
            ("DELETE FROM t WHERE k = 2", "DELETE 1"),
            ("UPDATE t SET v = 'new' WHERE k = 2", "UPDATE 1"),
            ("UPDATE t SET k = 7 WHERE k = 2", "UPDATE 1"),
            ("DELETE FROM t WHERE k = 2; INSERT INTO t VALUES (2, 'new')", "DELETE 1; INSERT 0 1"),
        ] {
            for is_large in [false, true] {
                wire.says(begin, "BEGIN; open").await;
                wire.parse("", "SELECT * FROM t ORDER BY k FOR UPDATE").bind("all", "", &[]);
                wire.parse("", "SELECT * FROM t WHERE k = 2 FOR UPDATE").bind("one", "", &[]);
                wire.sync().hears("open").await;
                wire.says(change, &format!("{tag}; open")).await;
                if is_large {
                    wire.says(bulk, "INSERT 0 391; open").await;
                }
                wire.execute("all", 0).execute("one", 10).sync().hears("(1,a); (3,c); SELECT 2; SELECT 0; open").await;
                wire.says("ROLLBACK", "ROLLBACK; idle").await;
            }
        }
    }
}

#[tokio::test]
async fn a_portal_for_update_follows_a_row_from_a_key_that_its_transaction_has_written_since() {
    let node = Node::start().await;
    let (mut wire, mut other) = (node.wire().await, node.wire().await);
    wire.says("BEGIN", "BEGIN; open").await;
    wire.parse("", "SELECT * FROM t ORDER BY k FOR UPDATE").bind("p", "", &[]).sync().hears("open").await;
    other.says("UPDATE t SET k = 7 WHERE k = 2; UPDATE t SET k = 2 WHERE k = 3", "UPDATE 1; UPDATE 1; idle").await;
    wire.says("UPDATE t SET v = 'new' WHERE k = 2", "UPDATE 1; open").await;
    wire.execute("p", 0).sync().hears("(1,a); (7,b); SELECT 2; open").await;
}

#[tokio::test]
async fn a_portal_for_update_locks_its_rows_only_when_it_is_executed() {
    let node = Node::start().await;
    let (mut wire, mut other) = (node.wire().await, node.wire().await);
    other.says("BEGIN; UPDATE t SET v = 'new' WHERE k = 1", "BEGIN; UPDATE 1; open").await;
    wire.says("BEGIN", "BEGIN; open").await;
    wire.parse("", "SELECT * FROM t ORDER BY k FOR UPDATE").bind("p", "", &[]).sync().hears("open").await;
    let rest = "DELETE FROM t WHERE k = 2; INSERT INTO t VALUES (4, 'd'); COMMIT";
    other.says(rest, "DELETE 1; INSERT 0 1; COMMIT; idle").await;
    wire.execute("p", 0).sync().hears("(1,new); (3,c); SELECT 2; open").await;

    wire.parse("", "SELECT * FROM t FOR UPDATE").bind("q", "", &[]).sync().hears("open").await;
    wire.says("TRUNCATE t", "TRUNCATE TABLE; open").await;
    wire.execute("q", 0).sync().hears("ERROR 0A000; failed").await;
}

#[tokio::test]
async fn a_portal_shows_no_commit_that_comes_after_the_bind() {
    let node = Node::start().await;
    let (mut wire, mut other) = (node.wire().await, node.wire().await);
    wire.says("BEGIN", "BEGIN; open").await;
    wire.parse("", "SELECT count(*) FROM t").bind("", "", &[]).sync().hears("open").await;
    other.says("DELETE FROM t WHERE k = 1", "DELETE 1; idle").await;
    wire.execute("", 0).sync().hears("(3); SELECT 1; open").await;

    // As in PostgreSQL, a write takes its snapshot when it is executed.
    wire.parse("", "DELETE FROM t RETURNING k").bind("p", "", &[]).sync().hears("open").await;
    other.says("DELETE FROM t WHERE k = 2", "DELETE 1; idle").await;
    wire.execute("p", 0).sync().hears("(3); DELETE 1; open").await;
}

#[tokio::test]
async fn under_repeatable_read_a_new_primary_key_brings_in_no_later_commit() {
    let node = Node::start().await;
    let (mut migration, mut other) = (node.wire().await, node.wire().await);
    other.says("CREATE TABLE u (k int, v int); INSERT INTO u VALUES (1, 100)", "CREATE TABLE; INSERT 0 1; idle").await;
    let (begin, alter) = ("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1", "ALTER TABLE u ADD PRIMARY KEY (k)");
    for (write, tag) in [
        ("UPDATE u SET v = 150", "UPDATE 1"),
        ("INSERT INTO u VALUES (2, 7)", "INSERT 0 1"),
        ("DELETE FROM u WHERE k = 2", "DELETE 1"),
    ] {
        migration.says(begin, "BEGIN; (1); SELECT 1; open").await;
        other.says(write, &format!("{tag}; idle")).await;
        migration.says(&format!("{alter}; SAVEPOINT s"), "ALTER TABLE; SAVEPOINT; open").await;
        for statement in [
            "SELECT * FROM u WHERE k = 1",
            "SELECT sum(v) FROM u",
            "SELECT max(k) FROM u",
            "UPDATE u SET v = 90 WHERE k = 1",
            "DELETE FROM u",
            "INSERT INTO u VALUES (2, 0) ON CONFLICT DO NOTHING",
        ] {
            migration.says(statement, "ERROR 40001; failed").await;
            migration.says("ROLLBACK TO s", "ROLLBACK; open").await;
        }
        migration.says("ROLLBACK", "ROLLBACK; idle").await;
    }

    // Neither its own writes nor commits to other tables are in the way.
    migration.says(begin, "BEGIN; (1); SELECT 1; open").await;
    other.says("DELETE FROM t", "DELETE 3; idle").await;
    migration.says(&format!("INSERT INTO u VALUES (3, 0); {alter}"), "INSERT 0 1; ALTER TABLE; open").await;
    migration.says("SELECT * FROM u", "(1,150); (3,0); SELECT 2; open").await;
}

#[tokio::test]
async fn a_session_sees_the_row_for_which_its_insert_has_just_failed() {
    let node = Node::start().await;
    let (mut first, mut second) = (node.wire().await, node.wire().await);
    for k in 4..300 {
        let (insert, select) = (format!("INSERT INTO t VALUES ({k})"), format!("SELECT k FROM t WHERE k = {k}"));
        first.query(&insert).query(&select).send().await;
        second.query(&insert).query(&select).send().await;
        for wire in [&mut first, &mut second] {
            let heard = wire.listen(|word, count| word == "idle" && count > 2).await;
            assert!(heard.ends_with(&format!("({k}); SELECT 1; idle")), "{heard}");
        }
    }
}

#[tokio::test]
async fn a_portal_for_update_that_is_older_than_its_savepoint_locks_each_row_as_it_gives_it() {
    let node = Node::start().await;
    let (mut wire, mut other) = (node.wire().await, node.wire().await);
    other.says("INSERT INTO t VALUES (4, 'd'), (5, 'e'), (6, 'f'), (7, 'g')", "INSERT 0 4; idle").await;
    wire.says("BEGIN", "BEGIN; open").await;
    let query = "SELECT * FROM t WHERE v <> $1 ORDER BY v DESC LIMIT 4 OFFSET 1 FOR UPDATE";
    wire.parse("", query).bind("p", "", &["x"]).run("SAVEPOINT s").run("DELETE FROM t WHERE k = 3");
    wire.execute("p", 1)
        .run("ROLLBACK TO s")
        .sync()
        .hears("SAVEPOINT; DELETE 1; (6,f); suspended; ROLLBACK; open")
        .await;
    let changes = "UPDATE t SET v = 'x' WHERE k >= 5; UPDATE t SET k = 9, v = 'new' WHERE k = 4";
    other.says(changes, "UPDATE 3; UPDATE 1; idle").await;
    wire.execute("p", 2).sync().hears("(9,new); (3,c); suspended; open").await;
    let locked = "SET statement_timeout = 50; DELETE FROM t WHERE k = 3";
    other.says(locked, "SET; ERROR 57014; idle").await;
    wire.execute("p", 0).execute("p", 1).sync().hears("(2,b); SELECT 1; SELECT 0; open").await;
}
