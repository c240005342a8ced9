//! `freshet verify`, on replicas that agree while writes go on, and on one that has been tampered with.

use std::cell::Cell;
use std::fs;

use freshet_env::Env;
use freshet_store::{EngineKind, Store, StoreOptions};
use freshet_types::database::View;
use freshet_types::{Change, KeyRange, Op, Table, TableId, Value, row};
use serde_json::Value as Json;
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpListener;

use crate::harness::{Budgets, Chain, Node, assert_mentions, freshet, sql};

async fn verify(chain: &Chain, flags: &[&str]) -> (bool, String) {
    verify_nodes(chain.followers().chain([&chain.primary]), flags).await
}

/// Whether it succeeded, and what it printed.
pub async fn verify_nodes(nodes: impl IntoIterator<Item = &Node>, flags: &[&str]) -> (bool, String) {
    let mut command = freshet();
    command.arg("verify").args(flags).args(nodes.into_iter().map(|node| &node.http_address));
    let output = tokio::task::spawn_blocking(move || command.output().unwrap()).await.unwrap();
    assert!(matches!(output.status.code(), Some(0 | 1)));
    (output.status.success(), String::from_utf8([output.stdout, output.stderr].concat()).unwrap())
}

#[tokio::test]
async fn replicas_agree_while_small_and_large_transactions_and_ddl_go_on() {
    let chain = Chain::start(Budgets::TINY).await;
    let setup =
        "CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t SELECT g, 0 FROM generate_series(1, 70000) g";
    sql(&chain.primary.connect().await, setup).await;

    let is_done = Cell::new(false);
    let write = async |statements: &str| {
        let client = chain.primary.connect().await;
        while !is_done.get() {
            sql(&client, statements).await;
        }
    };
    let check = async {
        let mut checksums = Vec::new();
        while checksums.len() < 10 {
            let (agree, report) = verify(&chain, &["--json"]).await;
            assert!(agree, "{report}");
            let report: Json = serde_json::from_str(&report).unwrap();
            let table = report["tables"].as_array().unwrap().iter().find(|table| table["name"] == "t").unwrap();
            assert_eq!((&table["rows"], report["replicas"].as_array().unwrap().len()), (&70000.into(), 2));
            checksums.push(table["checksum"].clone());
            checksums.dedup();
        }
        is_done.set(true);
    };
    tokio::join!(
        check,
        write("UPDATE t SET n = n + 1 WHERE id = 1"),
        write("UPDATE t SET n = n + 1 WHERE id = 70000"),
        write(
            "BEGIN; UPDATE t SET n = n + 1 WHERE id BETWEEN 32000 AND 33000; SAVEPOINT s; DELETE FROM t WHERE id BETWEEN 2 AND 500; ROLLBACK TO s; COMMIT"
        ),
        write("BEGIN; CREATE TABLE brief (n int); INSERT INTO brief VALUES (1); COMMIT; DROP TABLE brief"),
    );
}

/// Writes to a stopped replica's store behind the stream's back.
struct Tamperer(Store);

impl Tamperer {
    fn open(replica: &Node) -> Tamperer {
        let dir = fs::read_dir(replica.data.join("store")).unwrap().next().unwrap().unwrap().path();
        let options = StoreOptions { memory_bytes: 64 << 20, engine: EngineKind::Rocks, segment_bytes: 0 };
        Tamperer(Store::open(&Env::system(), &dir, options).unwrap())
    }

    fn write(&self, op: Op, table: &str, values: &[Value]) {
        let (table, mut row) = (self.0.snapshot().table(table).unwrap().unwrap(), Vec::new());
        if op != Op::Delete {
            row::encode(values, &mut row);
        }
        self.apply(Change { op, table: table.id, key: &table.key_of(values), row: &row });
    }

    fn delete_first_row(&self, table: &str) {
        let snapshot = self.0.snapshot();
        let table = snapshot.table(table).unwrap().unwrap().id;
        let mut scan = snapshot.scan(table, &KeyRange::default()).unwrap();
        self.apply(Change { op: Op::Delete, table, key: scan.next().unwrap().unwrap().0, row: &[] });
    }

    fn apply(&self, change: Change) {
        let mut encoded = Vec::new();
        change.encode(&mut encoded);
        self.0.apply(&[(self.0.applied(), encoded.into())]).unwrap();
        self.0.flush().unwrap();
    }
}

#[tokio::test]
async fn the_rows_that_differ_are_named_so_that_they_can_be_queried() {
    let mut chain = Chain::start(Budgets::default()).await;
    let client = chain.primary.connect().await;
    let setup =
        "CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t SELECT 2 * g, 0 FROM generate_series(1, 70000) g;
        CREATE TABLE pairs (\"Name\" text, day date, PRIMARY KEY (\"Name\", day));
        INSERT INTO pairs VALUES ('a', '2030-01-01'), ('o''b', '2030-01-02'), ('z', '2030-01-03');
        CREATE TABLE keyless (n int); INSERT INTO keyless VALUES (1), (2); CREATE TABLE lost (n int)";
    sql(&client, setup).await;
    chain.agree_on("SELECT count(*) FROM t").await;
    assert!(chain.replicas[0].terminate().await.success());

    let (agree, report) = verify(&chain, &[]).await;
    assert!(!agree);
    assert_mentions(&report, &["could not be compared: no answer from", "agrees"]);

    let tamperer = Tamperer::open(&chain.replicas[0]);
    let pair = |id, n| [Value::Int(id), Value::Int(n)];
    tamperer.write(Op::Update, "t", &pair(500, 1));
    (65536..=65540).step_by(2).for_each(|id| tamperer.write(Op::Delete, "t", &pair(id, 0)));
    tamperer.write(Op::Insert, "t", &pair(999_999, 0));
    tamperer.write(Op::Insert, "pairs", &[Value::Text("p".into()), Value::Date(0)]);
    tamperer.delete_first_row("keyless");
    tamperer.apply(Change { op: Op::Delete, table: TableId::CATALOG, key: &Table::catalog_key("lost"), row: &[] });
    drop(tamperer);
    // The forged commits show once the log has passed them.
    sql(&client, "CREATE TABLE later (v text); INSERT INTO later VALUES (repeat('x', 1000))").await;
    chain.replicas[0].restart().await;

    let (agree, report) = verify(&chain, &[]).await;
    let differences: Vec<_> = report.lines().filter_map(|line| line.strip_prefix("  ")).collect();
    let expected = [
        "lost is missing, extra or differently defined",
        "keyless OFFSET 0 LIMIT 1  -- rows: 1 on the primary, 0 here",
        "pairs WHERE (\"Name\", day) >= ('o''b', '2030-01-02') AND (\"Name\", day) < ('z', '2030-01-03')  -- rows: 1 on the primary, 2 here",
        "t WHERE id >= 500 AND id < 502  -- rows: 1 on the primary, 1 here",
        "t WHERE id >= 65536 AND id < 65542  -- rows: 3 on the primary, 0 here",
        "t WHERE id >= 140000  -- rows: 1 on the primary, 2 here",
    ];
    assert_eq!((agree, &differences[..]), (false, &expected[..]), "{report}");
    let replica = chain.replicas[0].connect().await;
    for range in &differences[1..] {
        let query = format!("SELECT * FROM {range}");
        assert_ne!(sql(&client, &query).await, sql(&replica, &query).await, "{query}");
    }
    assert_mentions(&report, &[&format!("{} agrees", chain.replicas[1].http_address)]);
}

#[tokio::test]
async fn a_table_that_a_replica_cannot_read_is_named_and_its_other_tables_are_compared() {
    let mut chain = Chain::start(Budgets::default()).await;
    let client = chain.primary.connect().await;
    sql(&client, "CREATE TABLE broken (id int PRIMARY KEY); CREATE TABLE stray (id int PRIMARY KEY)").await;
    chain.agree_on("SELECT count(*) FROM stray").await;
    assert!(chain.replicas[0].terminate().await.success());
    let tamperer = Tamperer::open(&chain.replicas[0]);
    let broken = tamperer.0.snapshot().table("broken").unwrap().unwrap();
    tamperer.apply(Change { op: Op::Insert, table: broken.id, key: &broken.key_of(&[Value::Int(1)]), row: &[0xFF] });
    tamperer.write(Op::Insert, "stray", &[Value::Int(1)]);
    drop(tamperer);
    sql(&client, "CREATE TABLE later (v text); INSERT INTO later VALUES (repeat('x', 1000))").await;
    chain.replicas[0].restart().await;

    let (agree, report) = verify(&chain, &["--allow-skipped"]).await;
    assert!(!agree, "{report}");
    assert_mentions(&report, &["cannot read table broken", "  stray ", "agrees"]);
}

/// As when two machines' replicas both listen on loopback. Here the second's name for its peer port leads to the first.
#[tokio::test]
async fn a_replica_is_not_said_to_agree_when_another_node_answers_at_its_address() {
    let chain = Chain::start(Budgets::default()).await;
    let [near, far] = &chain.replicas[..] else { unreachable!() };
    let page = far.get("/status").await.unwrap().1.replace(&far.peer_address, &near.peer_address);
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let far_http = listener.local_addr().unwrap().to_string();
    tokio::spawn(async move {
        while let Ok((socket, _)) = listener.accept().await {
            let mut lines = BufReader::new(socket).lines();
            while lines.next_line().await.unwrap().is_some_and(|line| !line.is_empty()) {}
            let reply = format!("HTTP/1.1 200 OK\r\nContent-Length: {}\r\n\r\n{page}", page.len());
            lines.get_mut().write_all(reply.as_bytes()).await.unwrap();
        }
    });

    let mut command = freshet();
    command.args(["verify", &chain.primary.http_address, &near.http_address, &far_http]);
    let output = tokio::task::spawn_blocking(move || command.output().unwrap()).await.unwrap();
    let report = String::from_utf8(output.stdout).unwrap();
    assert!(!output.status.success(), "{report}");
    assert_mentions(&report, &["agrees", "another node answers", "--peer-listen"]);
}
