//! `freshet bench application`: it passes a replica and a standby, and catches a server that lies.

use std::process::Command;

use serde_json::Value;
use tempfile::tempdir;

use super::{decoder_at, source_with};
use crate::harness::{Node, Postgres, assert_mentions, error_of, freshet, output_of, sql};

const SMALL: &str = "--accounts 300 --tenants 2 --invoices 6000 --jobs 2 --rate 200 --connections 4 --read-rate 200 \
                     --read-connections 4 --migration-rate 5 --before 2 --after 2 --report-pause 0.1 --catch-up 120";

fn bench(primary: &Postgres, flags: &[&str]) -> Command {
    let mut command = freshet();
    command.args(["bench", "application", "--primary", &primary.url()]).args(SMALL.split_whitespace()).args(flags);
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
