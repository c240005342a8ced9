//! A node's files are its owner's alone, and SQL reaches none of the machine's.

use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use freshet_net::status::Role;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tempfile::TempDir;

use super::{Secrets, refusal};
use crate::harness::{Node, assert_mentions, error_of, sql};

#[track_caller]
fn assert_private(path: &Path) {
    let Ok(metadata) = fs::metadata(path) else { return };
    assert_eq!(metadata.permissions().mode() & 0o077, 0, "{} is open to others", path.display());
    fs::read_dir(path).into_iter().flatten().flatten().for_each(|entry| assert_private(&entry.path()));
}

#[tokio::test]
async fn data_and_keys_are_private() {
    let secrets = Secrets::new();
    let mut primary = secrets.node(Role::Primary, &["--init"]);
    for name in ["node.key", "users.toml"] {
        assert_private(&secrets.file(name));
        fs::set_permissions(secrets.file(name), Permissions::from_mode(0o644)).unwrap();
        assert_mentions(&error_of(&mut primary.command()), &[name, "chmod 600"]);
        fs::set_permissions(secrets.file(name), Permissions::from_mode(0o600)).unwrap();
    }
    assert_private(&secrets.file("ca.key"));

    fs::set_permissions(&primary.data, Permissions::from_mode(0o755)).unwrap();
    primary.restart().await;
    assert_private(&primary.data);
}

#[tokio::test]
async fn a_decoder_dumps_no_core() {
    let maximum = getrlimit(Resource::Core).maximum;
    let primary = Node::primary(&[]).await;
    setrlimit(Resource::Core, Rlimit { current: maximum, maximum }).unwrap();
    let decoder = Node::decoder(&primary, &[]).await;
    let limits = fs::read_to_string(format!("/proc/{}/limits", decoder.pid().as_raw_nonzero())).unwrap();
    let soft = limits.split_once("Max core file size").unwrap().1.split_whitespace().next();
    assert_eq!(soft, Some(if maximum == Some(0) { "0" } else { "1" }));
}

#[tokio::test]
async fn sql_neither_reads_nor_writes_the_machines_files() {
    let (primary, directory) = (Node::primary(&[]).await, TempDir::new().unwrap());
    fs::write(directory.path().join("secret.csv"), "password\nswordfish\n").unwrap();
    let client = primary.connect().await;
    sql(&client, "CREATE TABLE t (word text); INSERT INTO t VALUES ('mine')").await;

    let routes = [
        "COPY t FROM '@/secret.csv'",
        "COPY t FROM PROGRAM 'cat @/secret.csv'",
        "COPY t TO '@/out.csv'",
        "COPY t TO PROGRAM 'touch @/out.csv'",
        "COPY (SELECT * FROM t) TO '@/out' STORED AS CSV",
        "COPY t TO 'file://@/out/' STORED AS PARQUET PARTITIONED BY (word)",
        "COPY (COPY t TO '@/out.csv') TO STDOUT",
        "COPY (SELECT * FROM '@/secret.csv') TO STDOUT",
        "COPY \"@/secret.csv\" TO STDOUT",
        "CREATE EXTERNAL TABLE x STORED AS CSV LOCATION '@/secret.csv'",
        "CREATE EXTERNAL TABLE x (word text) STORED AS TEXTFILE LOCATION '@/'",
        "CREATE UNBOUNDED EXTERNAL TABLE x STORED AS CSV LOCATION '@/secret.csv'",
        "CREATE TABLE x (word text) LOCATION '@/'",
        "CREATE TABLE x (word text) WITH (location = '@/secret.csv')",
        "CREATE TABLE x AS SELECT * FROM '@/secret.csv'",
        "CREATE VIEW x AS SELECT * FROM '@/secret.csv'",
        "CREATE FOREIGN TABLE x (word text) SERVER files OPTIONS (filename '@/secret.csv')",
        "CREATE EXTENSION file_fdw",
        "CREATE FUNCTION x() RETURNS int AS '@/secret.csv' LANGUAGE c",
        "CREATE DATABASE x LOCATION '@/out'",
        "CREATE TABLESPACE x LOCATION '@/out'",
        "SELECT * FROM '@/secret.csv'",
        "SELECT * FROM \"@/secret.csv\"",
        "SELECT count(*) FROM t, \"file://@/secret.csv\"",
        "SELECT count(*) FROM t, read_csv('@/secret.csv')",
        "SELECT * FROM read_parquet('@/secret.csv')",
        "SELECT * FROM parquet_metadata('@/secret.csv')",
        "SELECT * FROM information_schema.df_settings",
        "SELECT pg_read_file('@/secret.csv')",
        "SELECT pg_read_binary_file('@/secret.csv')",
        "SELECT pg_stat_file('@/secret.csv')",
        "SELECT pg_ls_dir('@')",
        "SELECT lo_import('@/secret.csv')",
        "SELECT lo_export(1, '@/out.csv')",
        "INSERT INTO t SELECT * FROM '@/secret.csv'",
        "INSERT INTO \"@/out.csv\" SELECT * FROM t",
        "INSERT OVERWRITE DIRECTORY '@/out' SELECT * FROM t",
        "DESCRIBE '@/secret.csv'",
        "LOAD '@/secret.csv'",
        "ATTACH DATABASE '@/out.db' AS x",
        "SET datafusion.runtime.temp_directory = '@/out'",
        "ALTER SYSTEM SET data_directory = '@/out'",
    ];
    for route in routes {
        for prefix in ["", "EXPLAIN ", "EXPLAIN ANALYZE ", "PREPARE p AS "] {
            let statement = format!("{prefix}{}", route.replace('@', directory.path().to_str().unwrap()));
            for outcome in [client.batch_execute(&statement).await, client.execute(&statement, &[]).await.map(drop)] {
                assert!(outcome.is_err(), "{statement} has run");
                let said = refusal(outcome);
                assert!(
                    (said.starts_with("0A000") || said.starts_with("42")) && !said.contains("swordfish"),
                    "{statement}: {said}"
                );
            }
        }
    }
    assert_eq!(fs::read_dir(&directory).unwrap().count(), 1);
    assert_eq!(sql(&client, "SELECT * FROM t").await, ["mine"]);
}
