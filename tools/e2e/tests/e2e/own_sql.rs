//! Corners of SQL in which a primary must do as PostgreSQL does, or refuse.

use crate::harness::{Node, assert_right_or_refused, rows_or_refusal, sql};

#[tokio::test]
async fn after_a_rollback_a_session_sees_no_less_than_it_has_seen() {
    let primary = Node::primary(&[]).await;
    let (counter, reader) = (primary.connect().await, primary.connect().await);
    sql(&counter, "CREATE TABLE counter (id int PRIMARY KEY, n int); INSERT INTO counter VALUES (1, 0)").await;
    let count = async {
        loop {
            sql(&counter, "UPDATE counter SET n = n + 1 WHERE id = 1").await;
        }
    };
    let read = async {
        let twice =
            "BEGIN; SELECT n FROM counter WHERE id = 1 FOR UPDATE; ROLLBACK; SELECT n FROM counter WHERE id = 1";
        for _ in 0..500 {
            let seen: Vec<u32> = sql(&reader, twice).await.iter().map(|n| n.parse().unwrap()).collect();
            assert!(seen.is_sorted(), "the counter went back: {seen:?}");
        }
    };
    tokio::select! { () = count => {}, () = read => {} }
}

#[tokio::test]
async fn an_update_that_waits_for_a_new_key_holds_no_later_row() {
    let primary = Node::primary(&[]).await;
    let (holder, mover) = (primary.connect().await, primary.connect().await);
    sql(&holder, "CREATE TABLE t (k int PRIMARY KEY, v int); INSERT INTO t VALUES (1, 0), (2, 0)").await;
    sql(&holder, "BEGIN; INSERT INTO t VALUES (11, 0)").await;
    let holding = async {
        primary.wait_until("has a waiter", |status| status.lock_waits > 0).await;
        let updated = holder.batch_execute("UPDATE t SET v = 1 WHERE k = 2").await;
        sql(&holder, "ROLLBACK").await;
        updated
    };
    let (moved, updated) = tokio::join!(mover.batch_execute("UPDATE t SET k = k + 10"), holding);
    let errors: Vec<_> = [moved, updated].into_iter().filter_map(Result::err).collect();
    assert!(errors.is_empty(), "{errors:?}");
    assert_eq!(sql(&mover, "SELECT k * 10 + v FROM t ORDER BY k").await, ["110", "120"]);
}

#[tokio::test]
async fn copy_names_a_schema_that_does_not_exist() {
    let primary = Node::primary(&[]).await;
    let client = primary.connect().await;
    sql(&client, "CREATE SCHEMA empty").await;
    let state = async |copy: &str| client.batch_execute(copy).await.unwrap_err().code().unwrap().code().to_owned();
    for direction in ["FROM STDIN", "TO STDOUT"] {
        for (table, expected) in [("nowhere.t", "3F000"), ("empty.t", "42P01"), ("public.t", "42P01"), ("t", "42P01")] {
            assert_eq!(state(&format!("COPY {table} {direction}")).await, expected, "{table} {direction}");
        }
    }
    assert_eq!(state("COPY (SELECT * FROM nowhere.t) TO STDOUT").await, "42P01");
}

#[tokio::test]
async fn a_literal_default_is_read_once_when_its_table_is_made() {
    let primary = Node::primary(&[]).await;
    let client = primary.connect().await;
    let dated = "CREATE TABLE contracts (id int PRIMARY KEY, starts date DEFAULT '01/02/2024');
        SET DateStyle = 'ISO, DMY'; INSERT INTO contracts (id) VALUES (1); SELECT starts FROM contracts";
    let marked = "CREATE TABLE marks (id int PRIMARY KEY, made timestamptz DEFAULT 'now')";
    assert_right_or_refused(rows_or_refusal(&client, dated).await, &["2024-01-02"], &["0A000"]);
    match rows_or_refusal(&client, marked).await {
        Ok(_) => {
            sql(&client, "INSERT INTO marks (id) VALUES (1)").await;
            sql(&client, "INSERT INTO marks (id) VALUES (2)").await;
            assert_eq!(sql(&client, "SELECT count(DISTINCT made) FROM marks").await, ["1"]);
        }
        refusal => assert_right_or_refused(refusal, &[], &["0A000"]),
    }
}

#[tokio::test]
async fn a_writes_subquery_does_not_take_a_table_for_the_column_of_the_same_name() {
    let primary = Node::primary(&[]).await;
    let client = primary.connect().await;
    let tables = "CREATE TABLE region (code text PRIMARY KEY, tax int); INSERT INTO region VALUES ('default', 20);
        CREATE TABLE orders (id int PRIMARY KEY, region text, receipt jsonb);
        INSERT INTO orders VALUES (1, 'north'), (2, 'south')";
    sql(&client, tables).await;
    let update = "UPDATE orders
        SET receipt = (SELECT jsonb_build_object('region', region, 'tax', tax) FROM region WHERE code = 'default');
        SELECT receipt ->> 'region' FROM orders ORDER BY id";
    let stored = rows_or_refusal(&client, update).await;
    assert_right_or_refused(stored, &["north", "south"], &["0A000"]);
    let of_function =
        "UPDATE orders SET region = (SELECT region || '!' FROM unnest(ARRAY['x']) region (name)) RETURNING region";
    assert_right_or_refused(rows_or_refusal(&client, of_function).await, &["north!", "south!"], &["0A000"]);

    // An INSERT's values are not in the scope of its table, and an inner column comes before an outer one.
    let insert =
        "INSERT INTO orders VALUES (3, 'east', (SELECT to_jsonb(region) FROM region)) RETURNING receipt -> 'tax'";
    assert_eq!(sql(&client, insert).await, ["20"]);
    let inner = "UPDATE orders SET receipt = (SELECT to_jsonb(region) FROM orders region WHERE id = 3) WHERE id = 1 RETURNING receipt";
    assert_eq!(sql(&client, inner).await, ["\"east\""]);
}

#[tokio::test]
async fn a_unicode_literal_cannot_store_a_zero_byte() {
    let primary = Node::primary(&[]).await;
    let client = primary.connect().await;
    sql(&client, r"CREATE TABLE notes (id int PRIMARY KEY, note text); INSERT INTO notes VALUES (1, U&'a\0041b')")
        .await;
    let inserted = rows_or_refusal(&client, r"INSERT INTO notes VALUES (2, U&'a\0000b')").await;
    assert_eq!(sql(&client, "SELECT note FROM notes").await, ["aAb"]);
    assert!(inserted.is_err());
}

#[tokio::test]
async fn ddl_takes_neither_a_with_query_nor_a_view_for_a_table() {
    let primary = Node::primary(&[]).await;
    let client = primary.connect().await;
    let tables =
        "CREATE TABLE orders (id int PRIMARY KEY); INSERT INTO orders VALUES (1); CREATE TABLE recent (id int);
        CREATE VIEW report AS WITH recent AS (SELECT id FROM orders) SELECT * FROM recent;
        CREATE VIEW plain AS SELECT * FROM orders";
    sql(&client, tables).await;
    sql(&client, "DROP TABLE recent CASCADE").await;
    let altered = rows_or_refusal(&client, "ALTER TABLE plain ADD COLUMN extra int DEFAULT 5").await;
    assert_eq!(sql(&client, "SELECT * FROM report").await, ["1"]);
    assert!(altered.is_err(), "a view was given a column");

    sql(&client, "CREATE TABLE recent (id int)").await;
    for (query, reads_the_table) in [
        ("WITH recent AS (SELECT * FROM recent) SELECT * FROM recent", true),
        ("WITH first AS (SELECT * FROM recent), recent AS (SELECT 1) SELECT * FROM first", true),
        ("WITH recent AS (SELECT 1) SELECT * FROM public.recent", true),
        ("SELECT id FROM (WITH recent AS (SELECT 1 AS n) SELECT * FROM recent) it, recent", true),
        ("WITH recent AS (SELECT 1 AS n), last AS (SELECT (SELECT n FROM recent)) SELECT * FROM last", false),
        ("WITH RECURSIVE recent (n) AS (SELECT 1 UNION SELECT n FROM recent) SELECT * FROM recent", false),
    ] {
        sql(&client, &format!("BEGIN; CREATE VIEW other AS {query}")).await;
        assert_eq!(rows_or_refusal(&client, "DROP TABLE recent").await.is_err(), reads_the_table, "{query}");
        sql(&client, "ROLLBACK").await;
    }
}

#[tokio::test]
async fn a_views_literal_that_is_both_a_date_and_text_keeps_both_meanings() {
    let primary = Node::primary(&[]).await;
    let client = primary.connect().await;
    sql(&client, "CREATE TABLE notes (day date, written text); INSERT INTO notes VALUES ('2019-03-04', '01/02/2020')")
        .await;
    for condition in ["IN (day, written)", "BETWEEN day AND written"] {
        let view = format!(
            "CREATE OR REPLACE VIEW found AS SELECT count(*) FROM notes WHERE '01/02/2020' {condition}; SELECT * FROM found"
        );
        assert_right_or_refused(rows_or_refusal(&client, &view).await, &["1"], &["0A000"]);
    }
}

#[tokio::test]
async fn a_portal_for_update_outlasts_a_savepoint_in_which_it_first_ran() {
    let primary = Node::primary(&[]).await;
    let mut client = primary.connect().await;
    sql(&client, "CREATE TABLE jobs (id int PRIMARY KEY); INSERT INTO jobs VALUES (1), (2)").await;
    let transaction = client.transaction().await.unwrap();
    let portal = transaction.bind("SELECT id FROM jobs ORDER BY id FOR UPDATE", &[]).await.unwrap();
    let next = async || transaction.query_portal(&portal, 1).await.unwrap()[0].get::<_, i32>(0);
    sql(transaction.client(), "SAVEPOINT attempt").await;
    assert_eq!(next().await, 1);
    sql(transaction.client(), "ROLLBACK TO attempt").await;
    assert_eq!(next().await, 2);
}

#[tokio::test]
async fn a_portal_that_locks_step_by_step_tests_each_row_once() {
    let primary = Node::primary(&[]).await;
    let mut client = primary.connect().await;
    sql(&client, "CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t SELECT generate_series(1, 4000)").await;
    let transaction = client.transaction().await.unwrap();
    let portal = transaction.bind("SELECT id FROM t WHERE random() < 0.5 FOR UPDATE", &[]).await.unwrap();
    sql(transaction.client(), "SAVEPOINT attempt").await;
    let rows = transaction.query_portal(&portal, 4000).await.unwrap().len();
    // Fifteen standard deviations.
    assert!((1500..2500).contains(&rows), "{rows} rows");
}
