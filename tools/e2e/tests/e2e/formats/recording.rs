//! How the sample directories come about, and what they then hold.
//!
//! ```text
//! first job    BEGIN  write  cut  write  |  cut  write  COMMIT
//! second job                             |                      BEGIN  write  cut  write  |
//!                            the replica stops                  the decoder stops; the primary is killed
//! ```

use std::fs;
use std::path::{Path, PathBuf};

use freshet_net::credentials::{Access, Users};
use freshet_net::status::{Role, TransactionStatus};
use tokio_postgres::Client;

use crate::harness::{Node, Postgres, sql};

pub const PASSWORD: &str = "only-a-sample";
pub const SMALL_FILES: [&str; 2] = ["--segment-size", "8kB"];

/// A column of each type, all in the key too if they can be.
const EVERY_TYPE: &str = r#"
    CREATE SCHEMA "Odd Schema";
    CREATE TABLE "Odd Schema".types (
        a bool, b smallint, c int, d bigint, e real, f float8, g numeric(12,2), h numeric(38,4), i text, j varchar(9),
        k char(3), l bytea, m date, n timestamp, o timestamptz, p uuid, q json, r jsonb, s int,
        PRIMARY KEY (a, b, c, d, e, f, g, h, i, j, k, l, m, n, o, p));
    INSERT INTO "Odd Schema".types VALUES (
        true, -2, 3, 4000000000, 0.5, -1e300, 19.99, 1234567890123456789012345678901234.5678, 'é', 'nine', 'ab',
        '\x00ff', '2024-02-29', '1969-07-20 20:17:40', '2027-01-04 12:00:00.25+00',
        'a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11', '{"a": 1}', '[false]', NULL)"#;

const ORDERS: &str = "CREATE TABLE orders (id int PRIMARY KEY, note text);
    INSERT INTO orders SELECT g, 'ordered' FROM generate_series(1, 600) g";
const FIRST_JOB: [&str; 2] = [
    "BEGIN; UPDATE orders SET note = 'billed' WHERE id <= 300; SAVEPOINT s; UPDATE orders SET note = 'cut'",
    "ROLLBACK TO s; SELECT id FROM orders WHERE id > 550 FOR UPDATE;
     SAVEPOINT t; UPDATE orders SET note = 'cut later' WHERE id <= 550",
];
const END_OF_FIRST_JOB: &str = "ROLLBACK TO t; DELETE FROM orders WHERE id > 500; COMMIT";
const SECOND_JOB: [&str; 2] = [
    "BEGIN; UPDATE orders SET note = 'open'; SAVEPOINT s; DELETE FROM orders",
    "ROLLBACK TO s; UPDATE orders SET note = 'still open'",
];
const SMALL_COMMITS: [&str; 3] = [
    "CREATE TABLE keyless (id int); INSERT INTO keyless VALUES (1), (1), (2); DELETE FROM keyless WHERE id = 2",
    "ALTER TABLE keyless ADD COLUMN added int DEFAULT 7",
    "CREATE TABLE wide (id int PRIMARY KEY, note text); INSERT INTO wide VALUES (1, repeat('w', 300000))",
];

/// Each question, and its answer. The last finds its row by the key's bytes.
pub const ANSWERS: [(&str, &[&str]); 5] = [
    ("SELECT note, min(id), count(*) FROM orders GROUP BY 1 ORDER BY 1", &["billed|1|300", "ordered|301|200"]),
    ("SELECT * FROM keyless", &["1|7", "1|7"]),
    ("SELECT length(note) FROM wide WHERE id = 1", &["300000"]),
    (
        r#"SELECT * FROM "Odd Schema".types"#,
        &["t|-2|3|4000000000|0.5|-1e+300|19.99|1234567890123456789012345678901234.5678|é|nine|ab |\\x00ff|2024-02-29|\
           1969-07-20 20:17:40|2027-01-04 12:00:00.25+00|a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11|{\"a\": 1}|[false]|"],
    ),
    (
        r#"SELECT c FROM "Odd Schema".types WHERE a = true AND b = -2 AND c = 3 AND d = 4000000000 AND e = '0.5'
           AND f = '-1e300' AND g = 19.99 AND h = 1234567890123456789012345678901234.5678 AND i = 'é' AND j = 'nine'
           AND k = 'ab' AND l = '\x00ff' AND m = '2024-02-29' AND n = '1969-07-20 20:17:40'
           AND o = '2027-01-04 12:00:00.25+00' AND p = 'a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11'"#,
        &["3"],
    ),
];

/// A primary and its decoder, not yet started.
pub fn pair() -> (Node, Node) {
    let primary = Node::new(Role::Primary, &[&["--large-transaction", "3kB"], &SMALL_FILES[..]].concat());
    let decoder = Node::new(Role::Decoder, &[&["--source", &primary.peer_address], &SMALL_FILES[..]].concat());
    (primary, decoder)
}

pub async fn record(into: &Path) {
    tokio::join!(record_cluster(into), record_postgres_decoder(into));

    let credentials = into.join("credentials");
    fs::create_dir(&credentials).unwrap();
    Users::change(&credentials, |users| {
        users.set("analyst", Access::ReadOnly, PASSWORD);
        users.set("billing", Access::ReadWrite, PASSWORD);
        Ok(())
    })
    .unwrap();
}

async fn record_cluster(into: &Path) {
    let (mut primary, mut decoder) = pair();
    primary.flags.push("--init".into());
    decoder.start();
    primary.restart().await;
    for statements in [EVERY_TYPE, ORDERS].iter().chain(&SMALL_COMMITS) {
        sql(&primary.connect().await, statements).await;
    }
    // The base backup has the primary's store write its files.
    let mut replica = Node::replica(&[&decoder], &[&["--seal-size", "8kB"], &SMALL_FILES[..]].concat()).await;

    let job = primary.connect().await;
    stream_and_stop(&primary, &job, FIRST_JOB, &mut replica).await;
    sql(&job, END_OF_FIRST_JOB).await;
    stream_and_stop(&primary, &job, SECOND_JOB, &mut decoder).await;
    primary.kill();

    for node in [primary, decoder, replica] {
        copy_directory(&node.data, &into.join(node.role.to_string()));
    }
}

/// The follower takes in each step before the next, so that it mostly holds what is then cut.
async fn stream_and_stop(primary: &Node, job: &Client, steps: [&str; 2], follower: &mut Node) {
    let surviving = |job: &TransactionStatus| job.received_bytes - job.cut_bytes;
    for step in steps {
        sql(job, step).await;
        sql(&primary.connect().await, "UPDATE keyless SET id = id").await;
        let logged = primary.status().await.open_transactions[0];
        let is_level = |held: &TransactionStatus| {
            let is_staged = follower.role == Role::Decoder || held.unstaged_bytes() == 0;
            held.xid == logged.xid && surviving(held) >= surviving(&logged) && is_staged
        };
        follower.wait_until("holds the job", |status| status.open_transactions.iter().any(is_level)).await;
    }
    follower.synced().await;
    assert!(follower.terminate().await.success());
}

async fn record_postgres_decoder(into: &Path) {
    let postgres = Postgres::start_with(&["wal_level=logical"]).await;
    let client = postgres.connect().await;
    sql(&client, ORDERS).await;
    let mut decoder = Node::new(Role::Decoder, &[&["--source", &postgres.url()], &SMALL_FILES[..]].concat());
    decoder.restart().await;
    sql(&client, "ALTER TABLE orders ADD COLUMN added int; INSERT INTO orders VALUES (601, 'streamed', 7)").await;
    // It answers only once the decoder has caught up.
    Node::replica(&[&decoder], &[]).await;
    decoder.synced().await;
    assert!(decoder.terminate().await.success());
    copy_directory(&decoder.data, &into.join("postgres-decoder"));
}

/// All that a node reads at its next start, relative to `directory`. RocksDB's `LOG` and `OPTIONS` are for people.
pub fn files(directory: &Path) -> Vec<PathBuf> {
    let mut found = Vec::new();
    for entry in fs::read_dir(directory).unwrap().map(Result::unwrap) {
        let name = entry.file_name().into_string().unwrap();
        if entry.path().is_dir() {
            found.extend(files(&entry.path()).iter().map(|file| Path::new(&name).join(file)));
        } else if !["lock", "LOCK", "LOG", "OPTIONS", ".spare", ".draft"].iter().any(|part| name.contains(part)) {
            found.push(name.into());
        }
    }
    found
}

pub fn copy_directory(from: &Path, to: &Path) {
    for file in files(from) {
        fs::create_dir_all(to.join(&file).parent().unwrap()).unwrap();
        fs::copy(from.join(&file), to.join(&file)).unwrap();
    }
}
