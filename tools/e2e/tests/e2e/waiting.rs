//! A session that holds a lock or memory, or waits for one, holds up only those who need the same thing.

use std::cell::RefCell;
use std::time::Duration;

use bytes::BytesMut;
use futures::future::{join_all, select_all};
use postgres_protocol::message::frontend;
use tokio::io::{AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpStream;
use tokio::task::JoinHandle;
use tokio::time::{sleep, timeout};
use tokio_postgres::Client;

use crate::harness::{DEADLINE, Node, assert_right_or_refused, connect, in_fair_time, promptly, rows_or_refusal, sql};

/// For a request to reach a queue for memory, which no status shows. If it is late, the test is only easier.
const TIME_TO_QUEUE: Duration = Duration::from_secs(1);

async fn least_primary(setup: &str) -> (Node, Client) {
    let primary = Node::primary(&["--memory", "256MB"]).await;
    let client = primary.connect().await;
    sql(&client, setup).await;
    (primary, client)
}

/// Each sends the statement, and the first has reached a lock.
async fn start_waiters(primary: &Node, count: u64, statement: &str) -> Vec<JoinHandle<bool>> {
    let mut waiters = Vec::new();
    for _ in 0..count {
        let (client, statement) = (primary.connect().await, statement.to_owned());
        waiters.push(tokio::spawn(async move { client.batch_execute(&statement).await.is_ok() }));
    }
    primary.wait_until("has a waiter", |status| status.lock_waits > 0).await;
    let _ = timeout(TIME_TO_QUEUE, primary.wait_until("has them all", |status| status.lock_waits == count)).await;
    waiters
}

#[tokio::test]
async fn create_table_if_not_exists_does_not_wait_for_a_job_on_that_table() {
    let create = "CREATE TABLE IF NOT EXISTS orders (id bigint PRIMARY KEY, note text)";
    let (primary, job) = least_primary(create).await;
    sql(&job, "BEGIN; INSERT INTO orders SELECT g, md5(g::text) FROM generate_series(1, 50000) g").await;
    let (starting, writer) = (primary.connect().await, primary.connect().await);
    sql(&starting, create).await;
    sql(&writer, "INSERT INTO orders VALUES (-1, 'after')").await;
}

/// Runs the statements side by side, each in a session of its own, until all wait for a lock. Then the holder commits.
async fn wait_together(primary: &Node, holder: &Client, statements: &[String]) {
    let waiters = join_all(statements.iter().map(async |statement| sql(&primary.connect().await, statement).await));
    let holding = async {
        primary.wait_until("has them all", |status| status.lock_waits == statements.len() as u64).await;
        sql(holder, "COMMIT").await;
    };
    tokio::join!(waiters, holding);
}

#[tokio::test]
async fn create_table_if_not_exists_does_not_wait_for_a_job_that_began_while_the_table_was_made() {
    let create = "CREATE TABLE IF NOT EXISTS orders (id bigint PRIMARY KEY)";
    let (primary, first) = least_primary(&format!("BEGIN; {create}")).await;
    let (job, second) = (primary.connect().await, primary.connect().await);
    let waiters = async |count| primary.wait_until("has waiters", |status| status.lock_waits == count).await;
    let creating = async {
        waiters(1).await;
        sql(&second, create).await
    };
    let committing = async {
        waiters(2).await;
        sql(&first, "COMMIT").await
    };
    tokio::join!(sql(&job, "BEGIN; INSERT INTO orders VALUES (1)"), creating, committing);
    sql(&first, "INSERT INTO orders VALUES (2)").await;
}

#[tokio::test]
async fn jobs_with_long_statements_all_wait_for_their_row_and_none_fails() {
    let table = "CREATE TABLE bills (id int PRIMARY KEY, v int); INSERT INTO bills VALUES (45000, 0)";
    let (primary, holder) = least_primary(table).await;
    sql(&holder, "BEGIN; UPDATE bills SET v = 1").await;
    let ids: Vec<_> = (45_000..55_000).map(|id| id.to_string()).collect();
    let update = format!("UPDATE bills SET v = v + 1 WHERE id IN ({})", ids.join(", "));
    wait_together(&primary, &holder, &vec![update; 6]).await;
    assert_eq!(sql(&holder, "SELECT v FROM bills").await, ["7"]);
}

#[tokio::test]
async fn no_kind_of_write_keeps_memory_for_a_wide_row_while_it_waits_for_a_lock() {
    let table = "CREATE TABLE docs (id int PRIMARY KEY, views int, body text);
        INSERT INTO docs VALUES (0, 0, ''), (1, 0, repeat('d', 4000000)), (2, 0, '')";
    let (primary, holder) = least_primary(table).await;
    for (held, statement) in [
        (1, "UPDATE docs SET views = views + 1 WHERE id = 1"),
        (1, "UPDATE docs SET views = views + 1 WHERE id >= 1"),
        (0, "UPDATE docs SET views = views + 1"),
        (1, "INSERT INTO docs VALUES (1) ON CONFLICT (id) DO UPDATE SET views = docs.views + 1"),
        (1, "INSERT INTO docs VALUES (1) ON CONFLICT DO NOTHING"),
        (1, "SELECT id FROM docs WHERE id IN (1, 2) FOR UPDATE"),
    ] {
        sql(&holder, &format!("BEGIN; UPDATE docs SET views = views WHERE id = {held}")).await;
        wait_together(&primary, &holder, &vec![statement.to_owned(); 4]).await;
    }
    assert_eq!(sql(&holder, "SELECT views, length(body) FROM docs").await, ["4|0", "16|4000000", "8|0"]);
}

/// The first row of `docs` is locked, and the others have so many bytes.
async fn with_first_row_locked(row_bytes: &[usize]) -> (Node, Client) {
    let table = "CREATE TABLE docs (id int PRIMARY KEY, views int, body text); INSERT INTO docs VALUES (0, 0, '')";
    let (primary, holder) = least_primary(table).await;
    for (id, bytes) in (1..).zip(row_bytes) {
        sql(&holder, &format!("INSERT INTO docs VALUES ({id}, 0, repeat('d', {bytes}))")).await;
    }
    sql(&holder, "BEGIN; UPDATE docs SET views = views WHERE id = 0").await;
    (primary, holder)
}

async fn assert_waiters_fit(primary: &Node, statement: &str) {
    let watch = primary.watch_memory().await;
    let all_wait = async {
        start_waiters(primary, 250, statement).await;
        primary.wait_until("has them all", |status| status.lock_waits == 250).await;
    };
    watch.during(all_wait).await;
}

#[tokio::test]
async fn writers_that_wait_for_one_row_do_not_keep_the_wide_ones_after_it() {
    let (primary, _holder) = with_first_row_locked(&[1_000_000; 2]).await;
    assert_waiters_fit(&primary, "UPDATE docs SET views = views + 1").await;
}

#[tokio::test]
async fn queries_that_wait_for_the_first_row_in_their_order_do_not_keep_the_others() {
    let (primary, _holder) = with_first_row_locked(&[1_000_000; 2]).await;
    assert_waiters_fit(&primary, "SELECT id FROM docs ORDER BY views, id LIMIT 1 FOR UPDATE").await;
}

#[tokio::test]
async fn writers_that_wait_for_one_row_do_not_keep_the_ordinary_ones_after_it() {
    let (primary, _holder) = with_first_row_locked(&[250_000; 5]).await;
    assert_waiters_fit(&primary, "UPDATE docs SET views = views + 1").await;
}

#[tokio::test]
async fn queries_that_wait_on_their_way_backwards_do_not_keep_the_rows_beyond() {
    let (primary, holder) = with_first_row_locked(&[250_000; 7]).await;
    sql(&holder, "UPDATE docs SET views = views WHERE id = 7").await;
    assert_waiters_fit(&primary, "SELECT id FROM docs ORDER BY id DESC FOR UPDATE").await;
}

#[tokio::test]
async fn inserts_that_wait_with_a_full_batch_are_counted() {
    let (primary, holder) = with_first_row_locked(&[]).await;
    let insert = "INSERT INTO docs SELECT 0, 0, repeat('d', 4000) FROM generate_series(1, 256) ON CONFLICT DO NOTHING";
    let (watch, ended) = (primary.watch_memory().await, RefCell::new(Vec::new()));
    let waiters = join_all((0..250).map(async |_| {
        let outcome = rows_or_refusal(&primary.connect().await, insert).await;
        ended.borrow_mut().push(outcome);
    }));
    let holding = async {
        primary.wait_until("has them all", |status| status.lock_waits + ended.borrow().len() as u64 == 250).await;
        sql(&holder, "COMMIT").await;
    };
    watch.during(async { tokio::join!(waiters, holding) }).await;
    ended.take().into_iter().for_each(|outcome| assert_right_or_refused(outcome, &[], &["53200"]));
}

/// Cursors want the same room, and the holder has a report to insert too.
#[tokio::test]
async fn inserts_of_a_report_that_wait_for_one_row_are_not_refused() {
    let tables = "CREATE TABLE t (id int PRIMARY KEY, body text); CREATE TABLE source (id int PRIMARY KEY, body text);
        INSERT INTO source SELECT g, repeat(md5(g::text), 6) FROM generate_series(0, 19999) g";
    let (primary, holder) = least_primary(tables).await;
    let (watch, reader) = (primary.watch_memory().await, primary.connect().await);
    let insert = |part: u64| {
        let id = format!("CASE WHEN id = 0 THEN 0 ELSE id + {part} * 20000 END");
        format!("INSERT INTO t SELECT {id}, body FROM source WHERE id % 4 = 0 ON CONFLICT DO NOTHING")
    };
    sql(&holder, "BEGIN; INSERT INTO t VALUES (0, md5('0'))").await;
    let inserts = Vec::from_iter((1..=40).map(insert));
    let waiters = join_all(inserts.iter().map(async |insert| sql(&primary.connect().await, insert).await));
    let holding = async {
        primary.wait_until("has them all", |status| status.lock_waits == 40).await;
        sql(&reader, "BEGIN").await;
        for name in 0..10 {
            let report = "SELECT id + 1, upper(body) FROM source WHERE length(body) > 1";
            sql(&reader, &format!("DECLARE c{name} NO SCROLL CURSOR FOR {report}; FETCH 1 FROM c{name}")).await;
        }
        sql(&holder, &format!("{}; COMMIT", insert(0))).await;
    };
    watch.during(async { tokio::join!(waiters, holding) }).await;
    let right = "SELECT count(*) FROM t WHERE body = repeat(md5((id % 20000)::text), 6)";
    assert_eq!(sql(&holder, right).await, [(41 * 4999).to_string()]);
}

#[tokio::test]
async fn a_write_that_is_held_up_again_and_again_changes_each_row_once() {
    let table = "CREATE TABLE t (id int PRIMARY KEY, v int, body text);
        INSERT INTO t SELECT g, 0, repeat('x', CASE WHEN g % 100 = 0 THEN 300000 ELSE 3000 END) FROM generate_series(1, 600) g";
    let (primary, writer) = least_primary(table).await;
    let mut holders = Vec::new();
    for change in [
        "UPDATE t SET v = v + 10 WHERE id = 2",
        "UPDATE t SET id = 1000 WHERE id = 99",
        "UPDATE t SET v = v + 10 WHERE id = 100",
        "DELETE FROM t WHERE id = 101",
        "UPDATE t SET v = -1 WHERE id = 300",
        "SELECT id FROM t WHERE id = 600 FOR UPDATE",
    ] {
        holders.push(primary.connect().await);
        sql(holders.last().unwrap(), &format!("BEGIN; {change}")).await;
    }
    let committing = async {
        for holder in &holders {
            primary.wait_until("has a waiter", |status| status.lock_waits > 0).await;
            sql(holder, "COMMIT").await;
        }
    };
    tokio::join!(sql(&writer, "UPDATE t SET v = v + 1 WHERE v >= 0"), committing);
    assert_eq!(sql(&writer, "SELECT v, count(*) FROM t GROUP BY v ORDER BY v").await, ["-1|1", "1|596", "11|2"]);
}

#[tokio::test]
async fn a_wide_row_that_is_waited_for_is_tested_once() {
    let (primary, holder) = with_first_row_locked(&[300_000]).await;
    sql(&holder, "SELECT id FROM docs WHERE id = 1 FOR UPDATE").await;
    let update = "UPDATE docs SET views = views + 1 WHERE id = 1 AND random() < 0.5 RETURNING id";
    let (mut waits, client) = (0, primary.connect().await);
    while waits < 20 {
        let mut updating = std::pin::pin!(sql(&client, update));
        tokio::select! {
            passed_over = &mut updating => assert!(passed_over.is_empty()),
            _ = primary.wait_until("has a waiter", |status| status.lock_waits > 0) => {
                sql(&holder, "COMMIT").await;
                assert_eq!(updating.await, ["1"]);
                sql(&holder, "BEGIN; SELECT id FROM docs WHERE id = 1 FOR UPDATE").await;
                waits += 1;
            }
        }
    }
}

#[tokio::test]
async fn writers_that_wait_with_a_wide_row_in_hand_do_not_stop_its_readers() {
    let (primary, _holder) = with_first_row_locked(&[4_000_000]).await;
    let copy = "INSERT INTO docs SELECT 0, views, body FROM docs WHERE id = 1 ON CONFLICT DO NOTHING";
    start_waiters(&primary, 2, copy).await;
    let reader = primary.connect().await;
    let read = sql(&reader, "SELECT length(body) FROM docs WHERE id = 1");
    assert_eq!(promptly(3, "a read by key", read).await, ["4000000"]);
}

#[tokio::test]
async fn long_statements_that_wait_for_a_row_do_not_stop_writers_of_another_table() {
    let tables = "CREATE TABLE bills (id int PRIMARY KEY, v int); CREATE TABLE orders (id int PRIMARY KEY, note text);
        INSERT INTO bills SELECT g, 0 FROM generate_series(45000, 55000) g";
    let (primary, job) = least_primary(tables).await;
    let order = |first: u32| {
        let rows: Vec<_> = (first..first + 200).map(|id| format!("({id}, 'note')")).collect();
        format!("INSERT INTO orders VALUES {}", rows.join(", "))
    };
    let writer = primary.connect().await;
    sql(&job, "BEGIN; UPDATE bills SET v = 1 WHERE id <= 50000").await;
    sql(&writer, &order(0)).await;
    let ids: Vec<_> = (45_000..55_000).map(|id| id.to_string()).collect();
    start_waiters(&primary, 2, &format!("UPDATE bills SET v = 2 WHERE id IN ({})", ids.join(", "))).await;
    sql(&writer, &order(1000)).await;
}

#[tokio::test]
async fn writers_that_wait_for_a_wide_row_do_not_stop_readers_of_another() {
    let tables = "CREATE TABLE docs (id int PRIMARY KEY, views int, body text);
        CREATE TABLE users (id int PRIMARY KEY, photo text);
        INSERT INTO docs VALUES (1, 0, repeat('d', 4000000)); INSERT INTO users VALUES (1, repeat('u', 4000000))";
    let (primary, job) = least_primary(tables).await;
    let (reader, read) = (primary.connect().await, "SELECT length(photo) FROM users WHERE id = 1");
    sql(&job, "BEGIN; UPDATE docs SET views = 100 WHERE id = 1").await;
    assert_eq!(sql(&reader, read).await, ["4000000"]);
    start_waiters(&primary, 3, "UPDATE docs SET views = views + 1 WHERE id = 1").await;
    assert_eq!(sql(&reader, read).await, ["4000000"]);
}

#[tokio::test]
async fn a_session_with_a_held_cursor_on_wide_rows_can_look_a_row_up() {
    let table = "CREATE TABLE docs (id int PRIMARY KEY, body text);
        INSERT INTO docs SELECT g, repeat('x', 4000000) FROM generate_series(0, 3) g";
    let (_primary, client) = least_primary(table).await;
    sql(&client, "DECLARE walk CURSOR WITH HOLD FOR SELECT id, body FROM docs ORDER BY id").await;
    sql(&client, "FETCH 1 FROM walk").await;
    assert_eq!(sql(&client, "SELECT length(body) FROM docs WHERE id = 0").await, ["4000000"]);
}

#[tokio::test]
async fn a_session_whose_cursors_have_all_the_memory_does_not_wait_for_itself() {
    let table = "CREATE TABLE docs (id int PRIMARY KEY, body text);
        INSERT INTO docs SELECT g, repeat('x', 15000000) FROM generate_series(0, 1) g";
    let (_primary, client) = least_primary(table).await;
    sql(&client, "DECLARE walk CURSOR WITH HOLD FOR SELECT length(body) || body FROM docs ORDER BY id").await;
    sql(&client, "MOVE 1 FROM walk").await;
    let read = rows_or_refusal(&client, "SELECT length(body) FROM docs WHERE id = 0").await;
    assert_right_or_refused(read, &["15000000"], &["53200"]);
}

#[tokio::test]
async fn an_idle_cursor_on_wide_rows_does_not_stop_other_sessions() {
    let table = "CREATE TABLE docs (id int PRIMARY KEY, body text);
        INSERT INTO docs SELECT g, repeat('x', 4000000) FROM generate_series(0, 3) g";
    let (primary, client) = least_primary(table).await;
    for query in ["SELECT id, body FROM docs ORDER BY id", "SELECT id, body FROM docs WHERE id + 0 >= 0"] {
        sql(&client, &format!("BEGIN; DECLARE walk CURSOR FOR {query}; FETCH 1 FROM walk")).await;
        assert_eq!(sql(&primary.connect().await, "SELECT length(body) FROM docs WHERE id = 0").await, ["4000000"]);
        sql(&client, "COMMIT").await;
    }
}

async fn log_in(node: &Node) -> TcpStream {
    let (mut socket, mut startup) = (TcpStream::connect(&node.sql_address).await.unwrap(), BytesMut::new());
    frontend::startup_message([("user", "freshet"), ("database", "freshet")], &mut startup).unwrap();
    socket.write_all(&startup).await.unwrap();
    let mut greeting = Vec::new();
    while !greeting.ends_with(b"Z\0\0\0\x05I") {
        greeting.push(socket.read_u8().await.unwrap());
    }
    socket
}

/// Each has read one byte of the answer.
async fn stop_reading(primary: &Node, query: &str, clients: usize) -> Vec<TcpStream> {
    let (mut request, mut sockets) = (BytesMut::new(), Vec::new());
    frontend::query(query, &mut request).unwrap();
    for _ in 0..clients {
        let mut socket = log_in(primary).await;
        socket.write_all(&request).await.unwrap();
        socket.read_u8().await.unwrap();
        sockets.push(socket);
    }
    sockets
}

const LONG_TABLE: &str = "CREATE TABLE t (id int PRIMARY KEY, s text);
    INSERT INTO t SELECT g, repeat(md5(g::text), 30) FROM generate_series(1, 20000) g";

/// Their answers are far more than the files take.
#[tokio::test]
async fn clients_that_stop_reading_a_range_of_keys_fit() {
    let (primary, client) = least_primary(LONG_TABLE).await;
    let watch = primary.watch_memory().await;
    let _sockets = watch.during(stop_reading(&primary, "SELECT id, repeat(s, 4) FROM t WHERE id > 0", 400)).await;
    assert_eq!(watch.during(sql(&client, "SELECT sum(length(s)) FROM t")).await, ["19200000"]);
}

/// Of a client from [`stop_reading`]: the first column of each row.
async fn read_on(socket: &mut TcpStream) -> Vec<u32> {
    let (mut socket, mut kind, mut ids) = (BufReader::new(socket), b'T', Vec::new());
    while kind != b'C' {
        let mut body = vec![0; socket.read_u32().await.unwrap() as usize - 4];
        socket.read_exact(&mut body).await.unwrap();
        assert_ne!(kind, b'E', "{}", String::from_utf8_lossy(&body));
        if kind == b'D' {
            ids.push(str::from_utf8(&body[6..6 + usize::from(body[5])]).unwrap().parse().unwrap());
        }
        kind = socket.read_u8().await.unwrap();
    }
    ids
}

/// Together their answers are more than the files may take.
#[tokio::test]
async fn slow_readers_of_a_long_table_all_get_their_rows() {
    let (primary, _client) = least_primary(LONG_TABLE).await;
    let watch = primary.watch_memory().await;
    let mut sockets = watch.during(stop_reading(&primary, "SELECT id, repeat(s, 4) FROM t", 100)).await;
    for socket in sockets.iter_mut().rev().step_by(11) {
        assert!(watch.during(read_on(socket)).await.into_iter().eq(1..=20000));
    }
}

#[tokio::test]
async fn long_scans_beside_idle_cursors_do_not_keep_a_short_one_waiting() {
    let (primary, client) = least_primary(LONG_TABLE).await;
    sql(&client, "BEGIN").await;
    for name in 0..40 {
        sql(&client, &format!("DECLARE c{name} CURSOR FOR SELECT * FROM t; MOVE 1 FROM c{name}")).await;
    }
    let endless = "SELECT g, repeat('x', 1000) FROM generate_series(1, 1000000000000) g WHERE g <= 256";
    let _sockets = stop_reading(&primary, endless, 5).await;
    let short = sql(&client, "SELECT * FROM t WHERE id <= 600").await;
    assert_eq!(short.len(), 600);
}

#[tokio::test]
async fn clients_that_stop_reading_their_reports_fit() {
    let (primary, client) = least_primary(LONG_TABLE).await;
    let (watch, report) = (primary.watch_memory().await, "SELECT id + 1, upper(s) FROM t WHERE length(s) > 1");
    let mut sockets = watch.during(stop_reading(&primary, report, 100)).await;
    assert_eq!(watch.during(sql(&client, "SELECT sum(length(s)) FROM t")).await, ["19200000"]);
    // The first has waited in memory, and the other on disk.
    for socket in sockets.iter_mut().step_by(10).take(2) {
        let mut ids = read_on(socket).await;
        ids.sort();
        assert!(ids.into_iter().eq(2..=20001));
    }
}

#[tokio::test]
async fn reports_that_lengthen_their_rows_fit() {
    let (primary, _client) = least_primary(LONG_TABLE).await;
    let (watch, report) = (primary.watch_memory().await, "SELECT id, repeat(s, 4) FROM t WHERE length(s) > 1");
    let mut sockets = watch.during(stop_reading(&primary, report, 8)).await;
    assert_eq!(watch.during(read_on(&mut sockets[0])).await.len(), 20000);
}

#[tokio::test]
async fn unions_that_lengthen_their_rows_fit() {
    let (primary, _client) = least_primary(LONG_TABLE).await;
    let watch = primary.watch_memory().await;
    let report = "SELECT id, repeat(s, 4) FROM t WHERE length(s) > 1 UNION ALL SELECT 0, ''";
    let mut sockets = watch.during(stop_reading(&primary, report, 8)).await;
    let mut ids = watch.during(read_on(&mut sockets[0])).await;
    ids.sort();
    assert!(ids.into_iter().eq(0..=20000));
}

#[tokio::test]
async fn writes_whose_queries_lengthen_their_rows_fit() {
    let (primary, _client) = least_primary(&format!("{LONG_TABLE}; CREATE TABLE u (id int, s text)")).await;
    let watch = primary.watch_memory().await;
    let clients = join_all((0..8).map(|_| primary.connect())).await;
    let write = "INSERT INTO u SELECT id, repeat(s, 4) FROM t WHERE length(s) > 1";
    watch.during(join_all(clients.iter().map(|client| sql(client, write)))).await;
}

#[tokio::test]
async fn writes_that_compute_rows_of_48_kb_and_then_wait_fit() {
    const WRITERS: u64 = 60;
    let (primary, holder) = least_primary(&format!("{LONG_TABLE}; CREATE TABLE u (id int PRIMARY KEY, s text)")).await;
    sql(&holder, "BEGIN; INSERT INTO u VALUES (1, '')").await;
    let (watch, ended) = (primary.watch_memory().await, std::cell::Cell::new(0));
    let write = "INSERT INTO u SELECT id, repeat(s, 50) FROM t WHERE id < 400 AND length(s) > 1 ON CONFLICT DO NOTHING";
    let writes = join_all((0..WRITERS).map(async |_| {
        assert_right_or_refused(rows_or_refusal(&primary.connect().await, write).await, &[], &["53200"]);
        ended.update(|ended| ended + 1);
    }));
    let all_wait = primary.wait_until("has them all", |status| status.lock_waits + ended.get() == WRITERS);
    watch.during(futures::future::select(std::pin::pin!(writes), std::pin::pin!(all_wait))).await;
}

#[tokio::test]
async fn reports_that_lengthen_their_rows_beneath_a_join_fit() {
    let (primary, _client) = least_primary(LONG_TABLE).await;
    let watch = primary.watch_memory().await;
    let clients = join_all((0..8).map(|_| primary.connect())).await;
    let report = "SELECT sum(length(long)) FROM (SELECT id FROM t WHERE id % 2 = 0) AS even
        JOIN (SELECT id, repeat(s, 16) AS long FROM t WHERE length(s) > 1) AS filled USING (id)";
    for answer in watch.during(join_all(clients.iter().map(|client| sql(client, report)))).await {
        assert_eq!(answer, ["153600000"]);
    }
}

#[tokio::test]
async fn a_lock_holder_waits_only_a_minute_for_the_memory_of_its_waiters_subqueries() {
    let tables = "CREATE TABLE bills (id int PRIMARY KEY, v int); INSERT INTO bills VALUES (1, 0);
        CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t SELECT generate_series(1, 26000)";
    let (primary, holder) = least_primary(tables).await;
    sql(&holder, "BEGIN; UPDATE bills SET v = 1").await;
    let update = "UPDATE bills SET v = v + 1 WHERE md5(id::text) IN (SELECT md5(id::text) FROM t)";
    let minute = sleep(Duration::from_secs(60));
    let waiters = start_waiters(&primary, 60, update).await;
    sleep(3 * TIME_TO_QUEUE).await;
    // On a busy machine the minute is longer, and ends with the first refusal. Each of the others then gathers once more.
    let too_late = async {
        let (first_refusal, ()) = tokio::join!(in_fair_time(DEADLINE, select_all(waiters)), minute);
        assert!(first_refusal.is_some(), "the minute does not end");
        sleep(Duration::from_secs(55)).await;
    };
    let outcome = tokio::select! {
        outcome = holder.batch_execute(update) => outcome,
        () = too_late => panic!("the holder waits for a second minute"),
    };
    assert!(outcome.err().is_none_or(|error| error.code().is_some_and(|state| state.code() == "53200")));
}

/// Logs in, and sends only the five bytes that begin a query of 30 MB.
async fn begin_a_long_message(node: &Node) -> TcpStream {
    let mut socket = log_in(node).await;
    socket.write_all(&[&b"Q"[..], &30_000_000_u32.to_be_bytes()].concat()).await.unwrap();
    socket
}

#[tokio::test]
async fn clients_that_freeze_within_a_long_message_do_not_stop_other_long_messages() {
    let insert = |id| format!("INSERT INTO t VALUES ({id}, '{}')", "x".repeat(100_000));
    let primary = Node::primary(&["--memory", "1GB"]).await;
    let writer = primary.connect().await;
    sql(&writer, &format!("CREATE TABLE t (id int PRIMARY KEY, body text); {}", insert(1))).await;
    let _frozen = [begin_a_long_message(&primary).await, begin_a_long_message(&primary).await];
    sleep(TIME_TO_QUEUE).await;
    sql(&writer, &insert(2)).await;
    // This one needs all that either of them does.
    sql(&writer, &format!("INSERT INTO t VALUES (3, '{}')", "x".repeat(8_000_000))).await;
}

#[tokio::test]
async fn one_sessions_prepared_statements_leave_room_for_a_login() {
    let (primary, leaker) = least_primary("CREATE TABLE t (id int PRIMARY KEY)").await;
    for columns in [1600, 100, 10] {
        for name in 0..5000 {
            let prepare = format!("PREPARE p{columns}_{name} AS SELECT {}", vec!["1"; columns].join(","));
            if rows_or_refusal(&leaker, &prepare).await.is_err() {
                break;
            }
        }
    }
    let other = connect(&primary.url()).await.expect("a login");
    sql(&other, "INSERT INTO t VALUES (1)").await;
    other.execute("INSERT INTO t VALUES ($1)", &[&2]).await.expect("a driver's own prepared statement");
}
