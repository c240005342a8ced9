//! What the stream tells of a PostgreSQL source's commits, beyond what a replica needs to apply them.

use freshet_net::status::Role;

use crate::harness::{Node, Postgres, assert_mentions, freshet, output_of, sql, wait_for};

async fn the_stream_names_commits_and_old_rows(front_end: &str) {
    let settings = ["wal_level=logical", "logical_decoding_work_mem=64kB", "track_commit_timestamp=on"];
    let postgres = Postgres::start_with(&settings).await;
    let client = postgres.connect().await;
    let tables = "CREATE TABLE notes (id int PRIMARY KEY, note text); INSERT INTO notes VALUES (1, 'first');
        CREATE TABLE keyless (id int, note text); ALTER TABLE keyless REPLICA IDENTITY FULL;
        INSERT INTO keyless VALUES (1, 'deleted'), (2, 'replaced')";
    sql(&client, tables).await;
    let mut decoder = Node::new(Role::Decoder, &["--source", &postgres.url(), "--read", front_end]);
    decoder.restart().await;
    let replica = Node::replica(&[&decoder], &[]).await;
    let reader = replica.connect().await;

    let mut expected = Vec::new();
    for (record, statements) in [
        (" Commit, ", "UPDATE notes SET id = 2"),
        ("StreamCommit", "SAVEPOINT s; INSERT INTO notes SELECT g, repeat('x', 99) FROM generate_series(3, 9000) g"),
        (" Commit, ", "DELETE FROM keyless WHERE id = 1; UPDATE keyless SET note = 'new'"),
    ] {
        let xid = sql(&client, &format!("BEGIN; {statements}; SELECT txid_current(); COMMIT")).await.remove(0);
        let micros = format!("SELECT (extract(epoch FROM pg_xact_commit_timestamp('{xid}')) * 1000000)::int8");
        let time = chrono::DateTime::from_timestamp_micros(sql(&client, &micros).await[0].parse().unwrap()).unwrap();
        let end = sql(&client, "SELECT pg_current_wal_insert_lsn()").await.remove(0);
        expected.push((record, format!("the source's transaction {xid} at {time}, ending at "), end));
    }
    let is_applied = async || (sql(&reader, "SELECT * FROM keyless").await == ["2|new"]).then_some(());
    wait_for("the last commit", is_applied).await;

    let log = output_of(freshet().args(["inspect", "--rows"]).arg(decoder.data.join("stream/commits")));
    let lines = Vec::from_iter(log.lines().filter(|line| line.contains("the source's transaction")));
    assert_eq!(lines.len(), expected.len(), "{lines:#?}");
    let mut earlier_end = freshet_types::Lsn::ZERO;
    for (line, (record, source, wal_end)) in lines.into_iter().zip(expected) {
        assert_mentions(line, &[record, &source]);
        let end = line.split(&source).nth(1).unwrap().split(' ').next().unwrap().parse().unwrap();
        assert!(earlier_end < end && end <= wal_end.parse().unwrap(), "{line}");
        earlier_end = wal_end.parse().unwrap();
    }
    let decrements = Vec::from_iter(log.lines().filter(|line| line.contains("Decrement"))).join("\n");
    assert_mentions(&decrements, &["(1, 'deleted')", "(2, 'replaced')"]);
    assert_mentions(&log, &[r"key \x8000000000000001, moved to \x8000000000000002"]);
}

#[tokio::test]
async fn through_pgoutput() {
    the_stream_names_commits_and_old_rows("pgoutput").await;
}

#[tokio::test]
async fn through_the_physical_wal() {
    the_stream_names_commits_and_old_rows("wal").await;
}
