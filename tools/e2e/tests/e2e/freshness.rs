//! Reading one's own writes on a replica, and refusing to read from a stale one.

use std::time::{Duration, Instant};

use tokio_postgres::{Client, NoTls};

use crate::harness::{Group, Machine, Node, Setting, Shows, connect, expect_failure, sql, wait_for, write_url};

const NEVER: &str = "FFFF/0";

/// A primary with a table, its decoder, a replica of that, and a replica of the replica.
async fn start() -> [Node; 4] {
    let primary = Node::primary(&[]).await;
    sql(&primary.connect().await, "CREATE TABLE orders (id int PRIMARY KEY)").await;
    let decoder = Node::decoder(&primary, &[]).await;
    let lead = Node::replica(&[&decoder], &[]).await;
    let leaf = Node::replica(&[&lead], &[]).await;
    [primary, decoder, lead, leaf]
}

/// Commits an order, and returns a position to wait for. The commit is not yet durable when that is taken.
async fn order(primary: &Client, id: u32) -> String {
    sql(primary, &format!("BEGIN; INSERT INTO orders VALUES ({id}); COMMIT; SELECT pg_current_wal_lsn()"))
        .await
        .remove(0)
}

async fn state_of(client: &Client, statement: &str) -> String {
    client.simple_query(statement).await.expect_err(statement).code().expect("a SQLSTATE").code().to_owned()
}

/// A cancel that comes before its statement is lost, so this sends them until one has had its effect.
async fn cancel(client: &Client, statement: &str) -> String {
    let cancelling = wait_for("a cancel", async || client.cancel_token().cancel_query(NoTls).await.err());
    tokio::select! {
        state = state_of(client, statement) => state,
        error = cancelling => panic!("cannot cancel: {error}"),
    }
}

#[tokio::test]
async fn a_session_reads_its_own_writes_two_replicas_away() {
    let [primary, decoder, _lead, leaf] = start().await;
    let (writer, reader) = (primary.connect().await, leaf.connect().await);
    for id in 1..=100 {
        let lsn = order(&writer, id).await;
        let wait = match id % 2 {
            0 => reader.query_one(&format!("WAIT FOR LSN '{lsn}'"), &[]).await,
            _ => reader.query_one("SELECT wait_for_lsn($1, $2)", &[&lsn, &"2min"]).await,
        };
        assert_eq!(wait.unwrap().get::<_, &str>(0), "success");
        assert_eq!(sql(&reader, "SELECT max(id) FROM orders").await, [id.to_string()]);
    }

    decoder.pause();
    let lsn = order(&writer, 101).await;
    assert_eq!(sql(&reader, &format!("WAIT FOR LSN '{lsn}' WITH (TIMEOUT '20ms', NO_THROW)")).await, ["timeout"]);
    sql(&reader, "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1").await;
    decoder.resume();
    assert_eq!(state_of(&reader, &format!("SELECT wait_for_lsn('{lsn}', '0')")).await, "55000");
    let read =
        format!("ROLLBACK; BEGIN ISOLATION LEVEL REPEATABLE READ; WAIT FOR LSN '{lsn}'; SELECT max(id) FROM orders");
    assert_eq!(sql(&reader, &read).await, ["success", "101"]);
    assert_eq!(state_of(&reader, &format!("WAIT FOR LSN '{lsn}'")).await, "55000");
}

/// The states and statuses are those of PostgreSQL 19, but for the modes that we lack.
#[tokio::test]
async fn a_wait_that_cannot_succeed_says_why_and_can_be_cancelled() {
    let [primary, _decoder, _lead, leaf] = start().await;
    let (writer, reader) = (primary.connect().await, leaf.connect().await);
    for (rest, state) in [
        ("'FFFF/0' WITH (TIMEOUT 10)", "57014"),
        ("'FFFF/0' WITH (TIMEOUT '0.01s', NO_THROW false, MODE 'standby_replay')", "57014"),
        ("'zz'", "22P02"),
        ("$1", "42601"),
        ("'0/1' (TIMEOUT 1)", "42601"),
        ("'0/1' WITH (TIMEOUT 1, TIMEOUT 2)", "42601"),
        ("'0/1' WITH (patience)", "42601"),
        ("'0/1' WITH (TIMEOUT '-1')", "22023"),
        ("'0/1' WITH (MODE 'x')", "22023"),
        ("'0/1' WITH (MODE standby_flush)", "0A000"),
    ] {
        assert_eq!(state_of(&reader, &format!("WAIT FOR LSN {rest}")).await, state, "{rest}");
    }
    assert_eq!(sql(&reader, &format!("SELECT wait_for_lsn('{NEVER}', '10ms')")).await, ["timeout"]);
    assert_eq!(state_of(&writer, "WAIT FOR LSN '0/1'").await, "55000");
    assert_eq!(sql(&writer, "WAIT FOR LSN '0/1' WITH (NO_THROW)").await, ["not in recovery"]);
    assert_eq!(cancel(&reader, &format!("WAIT FOR LSN '{NEVER}'")).await, "57014");
    assert_eq!(cancel(&leaf.connect().await, &format!("SELECT wait_for_lsn('{NEVER}', '0')")).await, "57014");
}

#[tokio::test]
async fn a_voter_that_misses_a_commit_does_not_answer_the_sessions_that_mind() {
    const COUNT: &str = "SELECT count(*) FROM pg_class";
    let group = Group::start(3, &[]).await;
    let strict = async |voter: &Node| {
        let client = connect(&voter.url()).await.ok()?;
        client.simple_query(&format!("SET max_staleness = '100ms'; {COUNT}")).await.ok().map(|_| client)
    };
    // First the leader, and then a follower.
    for place in [0, 1] {
        group.until_ready().await;
        let cut_off = group.roles().await[place];
        let client = wait_for("an answer", async || strict(&group.voters[cut_off]).await).await;
        group.isolate(cut_off);
        let others = write_url((0..3).filter(|&voter| voter != cut_off).map(|voter| &group.voters[voter]));
        let commit = format!("CREATE TABLE IF NOT EXISTS missed_{place} (id int); COMMIT; SELECT pg_sleep(0.1)");
        wait_for("a commit", async || connect(&others).await.ok()?.simple_query(&commit).await.ok()).await;

        let error = client.simple_query(COUNT).await.unwrap_err();
        assert!(error.code().is_none_or(|state| ["57P01", "57P03"].contains(&state.code())), "{error:?}");
        group.heal();
    }
}

#[tokio::test]
async fn a_voter_that_has_lost_its_quorum_does_not_answer_the_sessions_that_mind() {
    let mut group = Group::start(3, &[]).await;
    let strict = async |voter: &Node| {
        let client = connect(&voter.url()).await.ok()?;
        let read = "SET max_staleness = '100ms'; SELECT count(*) FROM pg_class";
        client.simple_query(read).await.ok().map(|_| client)
    };
    for survivor in [0, 1] {
        group.until_ready().await;
        let roles = group.roles().await;
        let client = wait_for("an answer", async || strict(&group.voters[roles[survivor]]).await).await;
        let others = || roles.into_iter().filter(|&voter| voter != roles[survivor]);
        others().for_each(|voter| group.voters[voter].kill());
        tokio::time::sleep(std::time::Duration::from_millis(100)).await;
        let error = client.simple_query("SELECT count(*) FROM pg_class").await.unwrap_err();
        assert!(error.code().is_none_or(|state| ["57P01", "57P03"].contains(&state.code())), "{error:?}");
        others().for_each(|voter| group.voters[voter].start());
    }
}

#[tokio::test]
async fn a_replica_that_may_be_too_stale_refuses_only_the_sessions_that_mind() {
    const COUNT: &str = "SELECT count(*) FROM orders";
    let [primary, decoder, _lead, leaf] = start().await;
    let (writer, strict, lax) = (primary.connect().await, leaf.connect().await, leaf.connect().await);
    sql(&strict, "SET max_staleness = '100ms'").await;
    sql(&lax, "SET max_staleness = '1h'").await;
    let is_answered = async |client: &Client| client.simple_query(COUNT).await.ok().map(drop);
    wait_for("an answer", async || is_answered(&strict).await).await;

    decoder.pause();
    order(&writer, 1).await;
    sql(&writer, "SELECT pg_sleep(0.1)").await;
    assert_eq!(state_of(&strict, COUNT).await, "57P03");
    assert_eq!(state_of(&strict, "COPY orders TO STDOUT").await, "57P03");
    assert_eq!(sql(&lax, COUNT).await, ["0"]);
    let impatient = format!("SET LOCAL statement_timeout = 1; {COUNT}");
    wait_for("a timeout", async || (state_of(&strict, &impatient).await == "57014").then_some(())).await;

    decoder.resume();
    let count = wait_for("an answer", async || strict.query_one(COUNT, &[]).await.ok()).await;
    assert_eq!(count.get::<_, i64>(0), 1);
}

#[tokio::test]
async fn a_proof_of_freshness_runs_out_while_the_replicas_machine_is_suspended() {
    let primary = Node::primary(&[]).await;
    let writer = primary.connect().await;
    sql(&writer, "CREATE TABLE orders (id int PRIMARY KEY)").await;
    let decoder = Node::decoder(&primary, &[]).await;
    let mut replica = Node::replica(&[&decoder], &[]).await;
    let machine = Machine::under(&mut replica, &[]);
    replica.restart().await;
    let (reader, bound) = (replica.connect().await, Duration::from_secs(1));
    sql(&reader, "SET max_staleness = '1s'").await;
    wait_for("a proof", async || reader.simple_query("SELECT count(*) FROM orders").await.ok()).await;

    replica.pause();
    let paused = Instant::now();
    decoder.pause();
    order(&writer, 1).await;
    tokio::time::sleep(bound).await;
    machine.set(Setting::SuspendedNanoseconds, paused.elapsed().as_nanos() as u64);
    replica.resume();
    assert_eq!(state_of(&reader, "SELECT count(*) FROM orders").await, "57P03");
}

/// On a machine so busy that the proof runs out before the pause, the bug does not show.
#[tokio::test]
async fn so_it_does_if_the_time_of_day_stands_still_too() {
    let [primary, decoder, mut replica, _] = start().await;
    let machine = Machine::under(&mut replica, &[(Setting::StoppedClock, 1_800_000_000)]);
    replica.restart().await;
    let (reader, bound) = (replica.connect().await, Duration::from_secs(4));
    sql(&reader, "SET max_staleness = '4s'").await;
    wait_for("a proof", async || reader.simple_query("SELECT count(*) FROM orders").await.ok()).await;

    replica.pause();
    let paused = Instant::now();
    decoder.pause();
    order(&primary.connect().await, 1).await;
    tokio::time::sleep(bound).await;
    machine.set(Setting::SuspendedNanoseconds, paused.elapsed().as_nanos() as u64);
    replica.resume();
    let is_answered = reader.simple_query("SELECT count(*) FROM orders").await.is_ok();
    let is_refused = async { assert!(!is_answered, "a stale answer") };
    expect_failure("stopped-clocks-pass-max-staleness", Shows::SometimesSaying("a stale answer"), is_refused).await;
}
