//! `freshet bench application`: it passes a replica and a standby, and catches a server that lies.

use std::process::{Command, Stdio};

use serde_json::Value;
use tempfile::tempdir;

use super::{decoder_at, source_with};
use crate::harness::{Node, Postgres, assert_mentions, error_of, freshet, output_of, sql, wait_for};

const SMALL: &str = "--accounts 300 --tenants 2 --invoices 6000 --jobs 2 --rate 200 --connections 4 --read-rate 200 \
                     --read-connections 4 --migration-rate 5 --before 2 --after 2 --report-pause 0.1 --catch-up 120";

fn bench(primary: &Postgres, flags: &[&str]) -> Command {
    bench_at(&primary.url(), flags)
}

fn bench_at(url: &str, flags: &[&str]) -> Command {
    let mut command = freshet();
    command.args(["bench", "application", "--primary", url]).args(SMALL.split_whitespace()).args(flags);
    command
}

async fn loaded_source() -> Postgres {
    let postgres = source_with("").await;
    output_of(&mut bench(&postgres, &["--load-only"]));
    postgres
}

/// Runs the load, which must find every answer right, and must have had some to check.
fn assert_passes(primary: &Postgres, replica: &str) {
    let directory = tempdir().unwrap();
    let json = directory.path().join("run.json");
    let said = output_of(bench(primary, &["--skip-load", "--replica", replica, "--json"]).arg(&json));
    let summary: Value = serde_json::from_slice(&std::fs::read(json).unwrap()).unwrap();
    let replica = &summary["replicas"][0];
    assert!(replica["answers"]["count"].as_u64() > Some(0) && replica["lag"]["count"].as_u64() > Some(0), "{said}");
    assert!(!replica["reports"].as_object().unwrap().is_empty(), "{said}");
    // A query may be refused while its table is being migrated, but none may be beyond the replica's SQL.
    let is_temporary = |state: &String| state.starts_with("55") || state == "40001";
    assert!(replica["errors"].as_object().unwrap().keys().all(is_temporary), "{said}");
}

#[tokio::test]
async fn a_replica_answers_the_application_rightly_through_either_front_end() {
    for front_end in ["pgoutput", "wal"] {
        let postgres = loaded_source().await;
        let mut decoder = decoder_at(&postgres.address, &["--read", front_end]);
        decoder.restart().await;
        let replica = Node::replica(&[&decoder], &[]).await;
        assert_passes(&postgres, &replica.url());
    }
}

#[tokio::test]
async fn a_standby_passes_too_and_a_load_serves_one_run() {
    let mut postgres = loaded_source().await;
    let standby = postgres.standby().await;
    assert_passes(&postgres, &standby.url());
    assert_mentions(&error_of(&mut bench(&postgres, &["--skip-load"])), &["load them again"]);
}

/// The standby replays each commit before that is acknowledged. Once it pauses, commits reach it and stay in doubt.
#[tokio::test]
async fn the_load_goes_on_through_a_failover_with_commits_in_doubt() {
    let mut postgres = loaded_source().await;
    let standby = postgres.standby().await;
    postgres.restart_with("synchronous_commit=remote_apply").await;
    postgres.restart_with("synchronous_standby_names=*").await;
    standby.wait_until_streamed_from(&postgres).await;
    let both = format!("postgres://freshet@{},{}/postgres", postgres.address, standby.address);
    let run = bench_at(&both, &["--skip-load", "--replica", &standby.url()]).stdout(Stdio::piped()).spawn().unwrap();

    let (on_primary, on_standby) = (postgres.connect().await, standby.connect().await);
    wait_for("the run", async || sql(&on_primary, "SELECT FROM shop.heartbeat WHERE beat > 0").await.pop()).await;
    sql(&on_standby, "SELECT pg_wal_replay_pause()").await;
    let in_doubt = "SELECT FROM pg_stat_activity WHERE wait_event = 'SyncRep' AND query = 'COMMIT' HAVING count(*) > 1";
    wait_for("commits in doubt", async || sql(&on_primary, in_doubt).await.pop()).await;
    postgres.crash();
    standby.promote().await;

    let output = run.wait_with_output().unwrap();
    assert_mentions(&String::from_utf8_lossy(&output.stdout), &["Every answer was right."]);
}

/// The source stands in for its own replica, with rows that have been spoilt.
#[tokio::test]
async fn wrong_rows_void_the_run() {
    let lies = [
        ("UPDATE shop.accounts SET name = 'Nobody'", "FROM shop.accounts"),
        ("UPDATE shop.invoices SET billed = 1 WHERE number = 1077", "reported billed invoices"),
        ("UPDATE shop.events SET payload = '{}' WHERE payload->>'reference' = 'ref-7-0'", "reported events"),
    ];
    for (lie, complaint) in lies {
        let postgres = loaded_source().await;
        sql(&postgres.connect().await, lie).await;
        let output = bench(&postgres, &["--skip-load", "--replica", &postgres.url()]).output().unwrap();
        assert_eq!(output.status.code(), Some(1));
        assert_mentions(&String::from_utf8_lossy(&output.stdout), &["The run is void.", complaint]);
    }
}

#[tokio::test]
async fn the_queries_of_frameworks_are_answered_rightly_and_a_wrong_answer_is_caught() {
    let queries = |primary: &Postgres, flags: &[&str]| {
        let mut command = freshet();
        command.args([
            "bench",
            "queries",
            "--primary",
            &primary.url(),
            "--people=500",
            "--connections=2",
            "--each=0.05",
        ]);
        command.args(flags);
        command
    };
    let postgres = source_with("").await;
    output_of(&mut queries(&postgres, &[]));
    let mut decoder = decoder_at(&postgres.address, &[]);
    decoder.restart().await;
    let replica = Node::replica(&[&decoder], &[]).await;
    let flags = ["--skip-load", "--replica", &replica.url()];
    assert_mentions(&output_of(&mut queries(&postgres, &flags)), &["gitlab-ancestors", "all mixed"]);

    drop(decoder);
    sql(&postgres.connect().await, "UPDATE tracker.sessions SET data = 'later'").await;
    assert_mentions(&error_of(&mut queries(&postgres, &flags)), &["did not give the source's answer"]);
}
