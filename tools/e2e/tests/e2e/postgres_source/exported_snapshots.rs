//! One snapshot for several sessions of a replica, as `pg_dump --jobs` needs.

use tempfile::TempDir;

use super::locales::answer;
use super::{ORDERS, Trio};
use crate::harness::needs::{path_with_recent_clients, tool};
use crate::harness::{assert_mentions, output_of, sql};

#[tokio::test]
async fn a_session_reads_an_exported_snapshot_with_its_own_present_rights() {
    let trio = Trio::start(&format!(
        "{ORDERS} INSERT INTO orders VALUES (1); CREATE ROLE ann LOGIN; GRANT SELECT ON orders TO ann"
    ))
    .await;
    trio.assert_returns("orders").await;
    let (exporter, ann) = (trio.replica.connect().await, trio.replica_as("ann").await);
    let name = sql(&exporter, "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT pg_export_snapshot()").await.remove(0);
    trio.run("INSERT INTO orders VALUES (2)").await;
    let other = trio.catch_up(&trio.replica).await;

    let (begin, import) = ("BEGIN ISOLATION LEVEL REPEATABLE READ", format!("SET TRANSACTION SNAPSHOT '{name}'"));
    assert_eq!(sql(&ann, &format!("{begin}; {import}; SELECT id FROM orders")).await, ["1"]);
    let fails_with = async |statements: &str, code| {
        assert_mentions(&answer(&other, statements).await.unwrap_err(), &[code]);
        sql(&other, "ROLLBACK").await;
    };
    fails_with(&format!("BEGIN; {import}"), "0A000").await;
    fails_with(&format!("{begin}; SELECT 1; {import}"), "25001").await;
    assert_eq!(sql(&exporter, "SELECT id FROM orders; COMMIT").await, ["1"]);
    fails_with(&format!("{begin}; {import}"), "42704").await;
    assert_eq!(sql(&ann, "SELECT count(*) FROM orders").await, ["1"], "the snapshot outlasts its exporter");

    trio.run("REVOKE SELECT ON orders FROM ann").await;
    trio.catch_up(&trio.replica).await;
    assert_mentions(&answer(&ann, "SELECT id FROM orders").await.unwrap_err(), &["42501"]);
}

#[tokio::test]
async fn pg_dump_has_every_table_with_several_jobs() {
    let table = |name| {
        format!(
            "CREATE TABLE {name} (id serial PRIMARY KEY, note text); INSERT INTO {name} (note) VALUES ('of {name}');"
        )
    };
    let trio = Trio::start(&["a", "b", "c"].map(table).concat()).await;
    for name in ["a", "b", "c"] {
        trio.assert_returns(name).await;
    }
    let directory = TempDir::with_prefix("freshet-dump-").unwrap();
    let run = |program, arguments: &[&str]| {
        output_of(tool(program).env("PATH", path_with_recent_clients()).args(arguments).current_dir(directory.path()))
    };
    run(
        "pg_dump",
        &[
            &trio.replica.url(),
            "--no-subscriptions",
            "--no-publications",
            "--format=directory",
            "--jobs=3",
            "--file=dump",
        ],
    );
    assert_mentions(&run("pg_restore", &["--file=-", "dump"]), &["1\tof a\n", "1\tof b\n", "1\tof c\n"]);
}
