//! What monitors and load balancers ask of a standby.

use std::process::Stdio;

use super::locales::answer;
use super::{ORDERS, Trio, many_orders};
use crate::harness::needs::tool;
use crate::harness::{Node, Shows, assert_mentions, expect_failure, sql, wait_for};

const ROLES: &str = "CREATE ROLE watcher LOGIN IN ROLE pg_monitor; CREATE ROLE ann LOGIN;";

#[tokio::test]
async fn what_has_arrived_and_is_not_shown_yet_counts_as_lag() {
    let trio = Trio::start(ORDERS).await;
    let late = Node::replica(&[&trio.decoder], &["--apply", "at-commit"]).await;
    let replica = trio.catch_up(&late).await;
    let lag = "SELECT CASE WHEN pg_last_wal_receive_lsn() = pg_last_wal_replay_lsn() THEN 0 ELSE 1 END";
    wait_for("no lag", async || (sql(&replica, lag).await == ["0"]).then_some(())).await;
    // Such a replica has a job's commit for a while before it shows that.
    let mut first = 0;
    wait_for("a position to have arrived before it shows", async || {
        first += 20_000;
        let end =
            trio.run(&format!("BEGIN; {} COMMIT; SELECT pg_current_wal_lsn()", many_orders(first))).await.remove(0);
        let both = format!("SELECT pg_last_wal_receive_lsn() >= '{end}', pg_last_wal_replay_lsn() >= '{end}'");
        let arrived =
            wait_for("it to arrive", async || sql(&replica, &both).await.pop().filter(|it| it.starts_with('t'))).await;
        (arrived == "t|f").then_some(())
    })
    .await;
    let received = sql(&replica, "SELECT pg_last_wal_receive_lsn()").await.remove(0);
    assert_eq!(trio.run(&format!("SELECT '{received}' <= pg_current_wal_insert_lsn()")).await, ["t"]);
}

#[tokio::test]
async fn the_receiver_is_listed_only_while_word_of_the_source_arrives() {
    let mut trio = Trio::start(ROLES).await;
    trio.catch_up(&trio.replica).await;
    let (watcher, ann) = (trio.replica_as("watcher").await, trio.replica_as("ann").await);
    let receiver = "SELECT status, sender_host || ':' || sender_port, received_tli FROM pg_stat_wal_receiver";
    let streaming = [format!("streaming|{}|1", trio.decoder.peer_address)];
    wait_for("the receiver", async || (sql(&watcher, receiver).await == streaming).then_some(())).await;
    wait_for("its row without details", async || (sql(&ann, receiver).await == ["||"]).then_some(())).await;
    trio.decoder.kill();
    wait_for("it to go", async || sql(&watcher, receiver).await.is_empty().then_some(())).await;
}

#[tokio::test]
async fn probes_get_the_replicas_own_state() {
    let trio = Trio::start(&format!("{ORDERS} {ROLES} {}", many_orders(1))).await;
    trio.assert_returns("orders").await;
    let _follower = Node::replica(&[&trio.replica], &["--name", "far"]).await;
    let (watcher, ann, chief) =
        (trio.replica_as("watcher").await, trio.replica_as("ann").await, trio.replica.connect().await);
    sql(&ann, "SELECT pg_try_advisory_lock(4294967298), pg_try_advisory_lock_shared(-1, 5)").await;
    for (query, expected) in [
        ("SELECT coalesce(pg_last_wal_replay_lsn(), pg_last_wal_receive_lsn()) - '0/0'::pg_lsn > 0", "t"),
        ("SELECT (SELECT timeline_id FROM pg_control_checkpoint()), pg_is_wal_replay_paused()", "1|f"),
        ("SELECT started < now() FROM pg_postmaster_start_time() AS started", "t"),
        ("SELECT pg_database_size(current_database()) > 0, pg_database_size('template1')", "t|0"),
        ("SELECT setting::int > 0, vartype FROM pg_settings WHERE name = 'max_connections'", "t|integer"),
        (
            "SELECT query LIKE '%advisory%', usesysid::regrole, backend_xmin FROM pg_stat_activity JOIN pg_database ON oid = datid WHERE usename = 'ann'",
            "t|ann|",
        ),
        (
            "SELECT concat_ws(' ', classid, objid, objsubid, mode) FROM pg_locks JOIN pg_stat_get_activity(NULL) USING (pid) ORDER BY 1",
            "1 2 1 ExclusiveLock,4294967295 5 2 ShareLock",
        ),
        ("SELECT relname, seq_scan FROM pg_stat_user_tables", "orders|"),
        (
            "SELECT (SELECT count(*) FROM pg_ls_waldir()), (SELECT count(*) FROM pg_stat_progress_vacuum), wal_bytes FROM pg_stat_wal",
            "0|0|0",
        ),
        ("SELECT count(*) > 0 FROM pg_stat_statements(false)", "t"),
    ] {
        assert_eq!(sql(&watcher, query).await.join(","), expected, "{query}");
    }
    let followers = "SELECT application_name, state, replay_lag >= '0 seconds' FROM pg_stat_replication";
    wait_for("the follower", async || (sql(&watcher, followers).await == ["far|streaming|t"]).then_some(())).await;

    let counts = async || {
        let row = sql(&watcher, "SELECT xact_commit, xact_rollback FROM pg_stat_database").await.remove(0);
        Vec::from_iter(row.split('|').map(|count| count.parse::<u64>().unwrap()))
    };
    let before = counts().await;
    sql(&ann, "BEGIN; COMMIT; BEGIN; ROLLBACK").await;
    assert_eq!(counts().await, [before[0] + 2, before[1] + 1], "the first reading is a transaction too");

    // A balancer asks whether it may read the origins, and then prefers them to the position.
    let may = "SELECT has_table_privilege('pg_replication_origin_status', 'select')
               AND has_function_privilege('pg_show_replication_origin_status()', 'execute')";
    let position = "SELECT pg_wal_lsn_diff('0/0', CASE WHEN (SELECT true FROM pg_replication_origin_status)
                    THEN (SELECT remote_lsn FROM pg_replication_origin_status) WHEN pg_is_in_recovery() THEN pg_last_wal_replay_lsn()
                    ELSE pg_current_wal_insert_lsn() END)::float < 0";
    assert_eq!(sql(&chief, &format!("{may}; {position}")).await, ["t", "t"]);
    assert_eq!(sql(&ann, may).await, ["f"]);
    assert_mentions(&answer(&ann, position).await.unwrap_err(), &["42501"]);
}

#[tokio::test]
async fn postgres_exporter_scrapes_a_replica_without_an_error() {
    let trio = Trio::start(&format!("{ORDERS} {ROLES}")).await;
    trio.assert_returns("orders").await;
    // It is never started, and only lends its port.
    let stand_in = Node::new(freshet_net::status::Role::Replica, &[]);
    let mut exporter = tokio::process::Command::from(tool("prometheus-postgres-exporter"));
    exporter
        .env("DATA_SOURCE_NAME", format!("postgres://watcher@{}/postgres?sslmode=disable", trio.replica.sql_address));
    exporter.arg(format!("--web.listen-address={}", stand_in.http_address)).stderr(Stdio::null());
    let _exporter = exporter.kill_on_drop(true).spawn().unwrap();
    let (_, page) = wait_for("a scrape", async || stand_in.get("/metrics").await).await;
    let failures = "SELECT query, last_error FROM pg_stat_statements WHERE user_name = 'watcher' AND errors > 0";
    assert_eq!(sql(&trio.replica.connect().await, failures).await, [""; 0]);
    let families =
        ["pg_stat_database_xact_commit{", "pg_stat_activity_count{", "pg_locks_count{", "pg_settings_max_connections{"];
    assert_mentions(&page, &[&["\npg_up 1", "pg_exporter_last_scrape_error 0"], &families[..]].concat());
}

#[tokio::test]
async fn what_a_replica_does_not_know_is_not_made_up() {
    let trio = Trio::start(ROLES).await;
    trio.catch_up(&trio.replica).await;
    let sessions = trio.sessions_of("ann").await;
    for query in [
        "SELECT count(*) FROM pg_ls_waldir()",
        "SELECT short_desc FROM pg_settings WHERE name = 'work_mem'",
        "SELECT pg_database_size('template1') > 0",
    ] {
        let (wanted, given) = (answer(&sessions.source, query).await.ok(), answer(&sessions.replica, query).await.ok());
        let right_or_refused = async { assert!(given.is_none() || given == wanted, "{query} makes up {given:?}") };
        expect_failure("three-answers-for-monitors-are-placeholders", Shows::Saying("makes up"), right_or_refused)
            .await;
    }
}
