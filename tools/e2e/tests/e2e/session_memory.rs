//! What sessions gather, row by row or statement by statement, is within their node's budget.

use futures::future::join_all;
use tokio_postgres::Client;

use crate::harness::{Node, assert_right_or_refused, rows_or_refusal, sql};

async fn least_primary(setup: &str) -> (Node, Client) {
    let primary = Node::primary(&["--memory", "256MB"]).await;
    let client = primary.connect().await;
    sql(&client, setup).await;
    (primary, client)
}

async fn assert_refused(client: &Client, statements: &str, state: &str) {
    let refusal = rows_or_refusal(client, statements).await.expect_err("a refusal");
    assert!(refusal.starts_with(state), "{refusal}");
}

#[tokio::test]
async fn writes_whose_subqueries_fit_only_one_at_a_time_take_turns() {
    let table = "CREATE TABLE t (s int, id int, v int, PRIMARY KEY (s, id));
        INSERT INTO t SELECT s, id, 0 FROM generate_series(0, 6) s, generate_series(0, 700001, 100000) id";
    let (primary, client) = least_primary(table).await;
    let updates = (0..6).map(async |s| {
        let ids =
            "SELECT g FROM generate_series(100000, 600000) g UNION ALL SELECT g FROM generate_series(100000, 300000) g";
        let update = format!("UPDATE t SET v = v + 1 WHERE s = {s} AND id IN ({ids})");
        rows_or_refusal(&primary.connect().await, &update).await.unwrap()
    });
    primary.watch_memory().await.during(join_all(updates)).await;
    let changed = "SELECT count(*), sum(v), max(s), min(id), max(id) FROM t WHERE v > 0";
    assert_eq!(sql(&client, changed).await, ["36|36|5|100000|600000"]);
}

#[tokio::test]
async fn an_upsert_knows_its_own_rows_among_more_than_a_million_out_of_order() {
    let (_primary, client) = least_primary("CREATE TABLE t (id int PRIMARY KEY, v int)").await;
    let upsert = |rows: &str| format!("INSERT INTO t {rows} ON CONFLICT (id) DO UPDATE SET v = t.v + 1");
    sql(&client, "BEGIN; INSERT INTO t SELECT g, 0 FROM generate_series(1, 30000) g; SAVEPOINT loaded").await;
    for count in [3, 100_000] {
        let twice = upsert(&format!("SELECT g % {count} + 1, 0 FROM generate_series(0, {count}) g"));
        assert_refused(&client, &twice, "21000").await;
        sql(&client, "ROLLBACK TO loaded").await;
    }
    rows_or_refusal(&client, &upsert("SELECT g, 0 FROM generate_series(1100000, 1, -1) g")).await.unwrap();
    sql(&client, &upsert("VALUES (2, 0), (1, 0)")).await;
    assert_eq!(sql(&client, "SELECT v FROM t WHERE id IN (1, 3, 30000, 30001)").await, ["2", "1", "1", "0"]);
}

#[tokio::test]
async fn locks_on_long_keys_fit() {
    let table = "CREATE TABLE t (s int, k text, PRIMARY KEY (s, k))";
    let (primary, client) = least_primary(table).await;
    let mut lockers = Vec::new();
    for s in 0..12 {
        sql(&client, &format!("INSERT INTO t SELECT {s}, g || repeat('x', 2000) FROM generate_series(1, 4000) g"))
            .await;
        lockers.push(primary.connect().await);
    }
    let watch = primary.watch_memory().await;
    for (s, locker) in lockers.iter().enumerate() {
        let lock = format!("BEGIN; SELECT s FROM t WHERE s = {s} FOR UPDATE");
        assert_eq!(watch.during(sql(locker, &lock)).await.len(), 4000);
    }
}

#[tokio::test]
async fn savepoints_fit_and_give_their_memory_back() {
    let (primary, client) = least_primary(&format!("SET app.note = '{}'", "x".repeat(8000))).await;
    let watch = primary.watch_memory().await;
    for step in ["SET work_mem = 1; SAVEPOINT s;", &format!("SAVEPOINT {};", "s".repeat(60))] {
        sql(&client, "BEGIN; SAVEPOINT first").await;
        let (steps, mut rounds) = (step.repeat(1000), 0);
        let refusal = loop {
            match watch.during(rows_or_refusal(&client, &steps)).await {
                Ok(_) => rounds += 1,
                Err(refusal) => break refusal,
            }
        };
        assert!(refusal.starts_with("53200") && rounds > 1, "{refusal}, after {rounds}");
        sql(&client, &format!("ROLLBACK TO first; {steps}")).await;
        sql(&client, "COMMIT").await;
    }
}

#[tokio::test]
async fn open_cursors_fit() {
    let table = "CREATE TABLE t (id int PRIMARY KEY, s text);
        INSERT INTO t SELECT g, md5(g::text) FROM generate_series(1, 100000) g";
    let (primary, client) = least_primary(table).await;
    let watch = primary.watch_memory().await;
    for (query, least) in [
        ("SELECT id, id * 2, s || s FROM t WHERE id % 2 = 1", 8),
        ("SELECT id, repeat(s, 200) FROM t WHERE id > 0", 8),
        ("SELECT id, s FROM t WHERE id < 10", 500),
    ] {
        sql(&client, "BEGIN").await;
        for name in 0..500 {
            let open = format!("DECLARE c{name} CURSOR FOR {query}; MOVE 1 FROM c{name}");
            if let Err(refusal) = watch.during(rows_or_refusal(&client, &open)).await {
                assert!(refusal.starts_with("53200") && name >= least, "{query}: {refusal}, after {name}");
                break;
            }
        }
        sql(&client, "ROLLBACK").await;
    }
}

#[tokio::test]
async fn one_open_cursor_in_each_of_many_sessions_fits() {
    let table = "CREATE TABLE t (id int PRIMARY KEY, s text);
        INSERT INTO t SELECT g, repeat(md5(g::text), 30) FROM generate_series(1, 5000) g";
    for (query, count) in [
        ("SELECT id, s FROM t", 200),
        ("SELECT id, upper(s) FROM t WHERE length(s) > 1", 100),
        ("SELECT id, s FROM t ORDER BY s", 100),
    ] {
        let (primary, client) = least_primary(table).await;
        let (watch, mut sessions) = (primary.watch_memory().await, Vec::new());
        for _ in 0..count {
            let session = primary.connect().await;
            watch.during(sql(&session, &format!("BEGIN; DECLARE c CURSOR FOR {query}; MOVE 1 FROM c"))).await;
            sessions.push(session);
        }
        // The first has waited in memory, and the last on disk.
        let answer = sql(&client, query).await;
        for session in [&sessions[0], &sessions[count - 1]] {
            assert!(watch.during(sql(session, "FETCH ALL FROM c")).await == answer[1..], "{query}");
        }
    }
}

#[tokio::test]
async fn cursors_on_reports_that_fill_the_files_too_are_refused_and_the_others_go_on() {
    let table = "CREATE TABLE t (id int PRIMARY KEY, s text);
        INSERT INTO t SELECT g, repeat(md5(g::text), 30) FROM generate_series(1, 10000) g";
    let (primary, client) = least_primary(table).await;
    let (watch, mut sessions) = (primary.watch_memory().await, Vec::new());
    let open = |query: &str| format!("BEGIN; DECLARE c CURSOR FOR {query}; MOVE 1 FROM c");
    let report = open("SELECT id + 1, upper(s) FROM t WHERE length(s) > 1");
    let refusal = loop {
        let session = primary.connect().await;
        match watch.during(rows_or_refusal(&session, &report)).await {
            Ok(_) => sessions.push(session),
            Err(refusal) => break refusal,
        }
    };
    assert!(refusal.starts_with("53200") && sessions.len() >= 3, "{refusal}, after {}", sessions.len());
    // Cursors on a table still find room.
    for _ in 0..16 {
        let session = primary.connect().await;
        watch.during(sql(&session, &open("SELECT * FROM t"))).await;
        sessions.push(session);
    }
    // Those that are open go on, and those that have ended make room.
    for session in &sessions {
        assert_eq!(watch.during(sql(session, "FETCH ALL FROM c")).await.len(), 9999);
    }
    sql(&client, &report).await;
}

#[tokio::test]
async fn a_cursor_that_has_run_ahead_to_disk_keeps_long_rows_and_an_error_in_their_places() {
    let table = "CREATE TABLE t (id int PRIMARY KEY, s text);
        INSERT INTO t SELECT g, repeat(md5(g::text), CASE g % 500 WHEN 0 THEN 20000 ELSE 30 END) FROM generate_series(1, 2000) g";
    let (_primary, client) = least_primary(table).await;
    let answer = sql(&client, "SELECT s, 0 FROM t WHERE id <= 1500").await;
    sql(&client, "BEGIN").await;
    for name in 0..30 {
        sql(&client, &format!("DECLARE c{name} CURSOR FOR SELECT s, 0 / (2000 - id) FROM t; MOVE 1 FROM c{name}"))
            .await;
    }
    assert!(sql(&client, "FETCH 1499 FROM c29").await == answer[1..]);
    assert_refused(&client, "FETCH ALL FROM c29", "22012").await;
}

#[tokio::test]
async fn values_that_are_many_times_larger_unpacked_fit() {
    let (primary, client) = least_primary("").await;
    let watch = primary.watch_memory().await;
    for (value, length) in [
        ("array_fill(NULL::int, ARRAY[8000000])::text", "40000001"),
        ("to_char(date '2024-01-01', repeat('-', 8000000))", "8000000"),
    ] {
        let answer = watch.during(rows_or_refusal(&client, &format!("SELECT length({value})"))).await;
        assert_right_or_refused(answer, &[length], &["54000", "0A000"]);
    }
    assert_eq!(watch.during(sql(&client, "SELECT length(array_fill(1, ARRAY[2000000])::text)")).await, ["4000001"]);
}

#[tokio::test]
async fn rows_of_nearly_the_greatest_size_from_several_sessions_fit() {
    let (primary, client) = least_primary("CREATE TABLE t (id int PRIMARY KEY, body bytea)").await;
    let noise = (0..15_u64 << 17).flat_map(|word| word.wrapping_mul(0x9e37_79b9_7f4a_7c15).to_le_bytes());
    let body = Vec::from_iter(noise);
    let inserts = (0..6).map(async |session: i32| {
        let client = primary.connect().await;
        for turn in 0..3 {
            client.execute("INSERT INTO t VALUES ($1, $2)", &[&(10 * session + turn), &body]).await.unwrap();
        }
    });
    primary.watch_memory().await.during(join_all(inserts)).await;
    assert_eq!(sql(&client, "SELECT max(id) FROM t").await, ["52"]);
}
