//! The order of upgrade in docs/operate.md, behind each kind of source. Nodes are killed with two
//! jobs open, and one decoder is behind the other by a migration.
//!
//! `OLD_FRESHET` is the binary that they run until then, and `make upgrade` builds the last release
//! for that. Without it they run the binary under test, which still tries the order.

use std::path::PathBuf;
use std::time::Duration;

use freshet_env::Env;
use freshet_log::control;
use freshet_net::status::Role;
use freshet_translate::choices::Choices;
use freshet_translate::protections::Protections;
use freshet_types::{DISK_VERSION, crc32c};
use serde_json::Value;
use tokio_postgres::Client;

use super::recording::{SMALL_FILES, copy_directory, files};
use super::{SAMPLED, is_recording, samples};
use crate::harness::{
    Node, Postgres, Tap, assert_mentions, connect, error_of, freshet, freshet_at, output_of, sql, wait_for,
};

const TABLES: &str = "
    CREATE TABLE orders (id int PRIMARY KEY, note text);
    INSERT INTO orders SELECT g, 'ordered' FROM generate_series(1, 6000) g;
    CREATE TABLE invoices (id int PRIMARY KEY, note text);
    CREATE TABLE keyless (id int);
    INSERT INTO keyless VALUES (1), (1), (2);
    CREATE VIEW notes AS SELECT note, count(*) FROM orders GROUP BY 1";

/// Enough to put something in each part of a decoder's catalog.
const ONLY_IN_POSTGRES: &str = r#"
    ALTER TABLE keyless REPLICA IDENTITY FULL;
    CREATE TYPE mood AS ENUM ('calm', 'cross');
    CREATE DOMAIN price AS numeric(8, 2);
    CREATE FUNCTION lower(mood) RETURNS text LANGUAGE sql AS 'SELECT $1::text';
    CREATE TABLE people (
        id int PRIMARY KEY, mood mood, moods mood[], owes price, name text COLLATE "POSIX", secret text,
        twice int GENERATED ALWAYS AS (2 * id) STORED);
    INSERT INTO people VALUES (1, 'cross', '{calm}', 2.5, 'Ada', 'hidden');
    CREATE TABLE parts (id int PRIMARY KEY) PARTITION BY RANGE (id);
    CREATE TABLE low_parts PARTITION OF parts FOR VALUES FROM (0) TO (10);
    INSERT INTO parts VALUES (1)"#;

const MIGRATION: &str = "ALTER TABLE orders ADD COLUMN added int DEFAULT 7";
const JOBS: [&str; 2] = [
    "BEGIN; UPDATE orders SET note = repeat('billed', 20); SAVEPOINT s; DELETE FROM orders; ROLLBACK TO s",
    "BEGIN; INSERT INTO invoices SELECT g, repeat('never', 20) FROM generate_series(1, 6000) g",
];
const AFTERWARDS: &str = "DELETE FROM keyless WHERE id = 2; INSERT INTO invoices VALUES (0, 'afterwards')";
const QUESTIONS: [&str; 4] = [
    "SELECT * FROM notes ORDER BY 1",
    "SELECT * FROM invoices ORDER BY 1",
    "SELECT * FROM keyless ORDER BY 1",
    "SELECT * FROM orders WHERE id = 9",
];
const POSTGRES_QUESTIONS: [&str; 4] = [
    "SELECT id, mood, moods, owes, name, twice FROM people",
    "SELECT * FROM parts",
    "SELECT timestamptz '2020-07-01 12:00+00' AT TIME ZONE 'Europe/Paris'",
    "SELECT relname, relkind FROM pg_class WHERE relname IN ('notes', 'parts') ORDER BY 1",
];
/// What 0.1.0 did not tell replicas, as a question and its answer.
const GAINED: [(&str, &str); 2] = [
    ("SELECT index_name FROM freshet_indexes WHERE table_name = 'orders'", "orders_pkey"),
    ("SELECT bound FROM freshet_partitions", "FOR VALUES FROM ('0') TO ('10')"),
];
/// What a source logs when a table's rows are read.
const READS_OF_ROWS: [&str; 2] = ["SELECT ctid", "COPY "];
/// What it logs when a slot or a publication is replaced.
const REPLACEMENTS: [&str; 4] =
    ["CREATE_REPLICATION_SLOT", "DROP_REPLICATION_SLOT", "CREATE PUBLICATION", "DROP PUBLICATION"];

/// Two decoders, and two replicas of both.
struct Followers {
    decoders: [Node; 2],
    replicas: [Node; 2],
}

impl Followers {
    async fn start(decoder_flags: &[&str]) -> Followers {
        let mut decoders = [(); 2].map(|()| old_node(Role::Decoder, decoder_flags));
        let both = addresses(&decoders);
        let mut replicas = [(); 2].map(|()| old_node(Role::Replica, &["--upstream", &both, "--seal-size", "8kB"]));
        if decoder_flags.contains(&"--read") {
            decoders.iter_mut().for_each(|decoder| decoder.flags.extend(["--decoders".into(), both.clone()]));
        }
        for node in decoders.iter_mut().chain(&mut replicas) {
            node.start();
            wait_for_status(node, "is ready", |status| status["ready"] == true).await;
        }
        Followers { decoders, replicas }
    }

    /// Returns the jobs' sessions, once the first replica has some rows of each on its disk.
    async fn open_jobs(&mut self, source: &str) -> [Client; 2] {
        self.decoders[1].synced().await;
        self.decoders[1].kill();
        let client = connect(source).await.unwrap();
        sql(&client, MIGRATION).await;
        self.agree_with(&client, &QUESTIONS).await;
        let jobs = [connect(source).await.unwrap(), connect(source).await.unwrap()];
        for (job, statements) in jobs.iter().zip(JOBS) {
            sql(job, statements).await;
        }
        sql(&client, "INSERT INTO keyless VALUES (3)").await;
        let is_staged = |job: &&Value| job["staged_bytes"].as_u64() > Some(0);
        wait_for_status(&self.replicas[0], "stages both jobs", |status| {
            status["open_transactions"].as_array().unwrap().iter().filter(is_staged).count() == 2
        })
        .await;
        self.agree_with(&client, &QUESTIONS).await;
        self.replicas[0].synced().await;
        jobs
    }

    /// The documented order. `after_the_kill` sees the directories that the old binary has left.
    async fn upgrade(&mut self, voters: &mut [Node], after_the_kill: impl FnOnce(&Node, &Node)) {
        let urls = self.replicas.each_ref().map(Node::url);
        let [first, second] = &mut self.replicas;
        let steps = async {
            first.kill();
            voters.iter_mut().chain(&mut self.decoders).for_each(Node::kill);
            after_the_kill(&self.decoders[0], first);
            for node in voters.iter_mut().chain(&mut self.decoders).chain([&mut *first]) {
                node.program = None;
                node.start();
            }
            first.wait_until("is ready", |status| status.ready).await;
            second.program = None;
            second.restart().await;
        };
        tokio::select! {
            () = steps => {}
            () = insist_on_answers(&urls) => {}
        }
    }

    async fn agree_with(&self, source: &Client, questions: &[&str]) {
        for question in questions {
            let expected = sql(source, question).await;
            for replica in &self.replicas {
                let client = replica.connect().await;
                let agrees = async || (sql(&client, question).await == expected).then_some(());
                wait_for(&format!("{question} to give {expected:.5?}"), agrees).await;
            }
        }
    }

    async fn assert_nothing_was_filled_again(&self) {
        for node in self.decoders.iter().chain(&self.replicas) {
            let totals = node.wait_until("is ready", |status| status.ready).await.totals;
            assert_eq!((totals.base_backups, totals.refills), (0, 0), "a {} filled itself again", node.role);
        }
    }

    fn verify(&self, voters: &[Node]) {
        let nodes = voters.iter().chain(&self.decoders).chain(&self.replicas);
        let report = output_of(freshet().arg("verify").args(nodes.map(|node| &node.http_address)));
        assert!(report.matches("agrees").count() >= self.replicas.len(), "{report}");
    }

    fn into_nodes(self) -> impl Iterator<Item = Node> {
        self.decoders.into_iter().chain(self.replicas)
    }
}

fn old_program() -> Option<PathBuf> {
    std::env::var_os("OLD_FRESHET").map(Into::into)
}

fn old_node(role: Role, flags: &[&str]) -> Node {
    let mut node = Node::new(role, &[flags, &SMALL_FILES].concat());
    node.program = old_program();
    node
}

fn addresses(nodes: &[Node]) -> String {
    Vec::from_iter(nodes.iter().map(|node| node.peer_address.as_str())).join(",")
}

/// As [`Node::wait_until`], but an earlier release's status may lack fields.
async fn wait_for_status(node: &Node, what: &str, condition: impl Fn(&Value) -> bool) {
    let status = async || serde_json::from_str(&node.get("/status").await?.1).ok().filter(&condition);
    wait_for(&format!("the {} until it {what}", node.role), status).await;
}

/// Panics as soon as neither replica answers. The second is asked first, since it stops only once the first is back.
async fn insist_on_answers([first, second]: &[String; 2]) {
    let ask = async |url| connect(url).await?.query_one("SELECT count(*) FROM orders", &[]).await;
    loop {
        let row = match ask(second).await {
            Ok(row) => row,
            Err(why) => ask(first).await.unwrap_or_else(|also| panic!("no replica answers: {why:?}, and {also:?}")),
        };
        assert_eq!(row.get::<_, i64>(0), 6000);
        tokio::time::sleep(Duration::from_millis(5)).await;
    }
}

fn assert_old_program_refuses(nodes: impl IntoIterator<Item = Node>) {
    for mut node in nodes.into_iter().filter(|_| old_program().is_some()) {
        node.kill();
        node.program = old_program();
        let read = |file: PathBuf| (std::fs::read(node.data.join(&file)).unwrap(), file);
        let contents = || std::collections::BTreeSet::from_iter(files(&node.data).into_iter().map(read));
        let before = contents();
        assert_mentions(&error_of(&mut node.command()), &["has format version", "run the release that wrote it"]);
        assert!(contents() == before, "the old {} has changed its directory", node.role);
    }
}

async fn upgrade_behind_postgres(front_end: &str) {
    let settings = ["wal_level=logical", "logical_decoding_work_mem=64kB", "log_statement=all"];
    let postgres = Postgres::start_with(&[&settings[..], &["log_replication_commands=on"]].concat()).await;
    let (client, url) = (postgres.connect().await, postgres.url());
    sql(&client, &format!("{TABLES}; {ONLY_IN_POSTGRES}")).await;
    let mut site =
        Followers::start(&["--source", &url, "--read", front_end, "--exclude-columns", "people.secret"]).await;
    site.agree_with(&client, &POSTGRES_QUESTIONS).await;
    let [committing, aborting] = site.open_jobs(&url).await;
    let objects = "SELECT slot_name, slot_type FROM pg_replication_slots WHERE NOT temporary
                   UNION SELECT pubname, oid::text FROM pg_publication ORDER BY 1";
    let (objects_before, log_before) = (sql(&client, objects).await, postgres.log());
    assert!(READS_OF_ROWS.iter().any(|sign| log_before.contains(sign)), "the log would not show a copy");

    site.upgrade(&mut [], |decoder, replica| {
        let sample = samples("disk", DISK_VERSION).join(front_end);
        if is_recording() && old_program().is_none() && SAMPLED.contains(&DISK_VERSION) && !sample.exists() {
            copy_directory(&decoder.data, &sample.join("decoder"));
            copy_directory(&replica.data, &sample.join("replica"));
        }
    })
    .await;
    sql(&committing, "COMMIT").await;
    sql(&aborting, "ROLLBACK").await;
    sql(&client, AFTERWARDS).await;
    site.agree_with(&client, &[&QUESTIONS[..], &POSTGRES_QUESTIONS].concat()).await;
    for (replica, (question, answer)) in site.replicas.iter().flat_map(|replica| GAINED.map(|it| (replica, it))) {
        let client = replica.connect().await;
        wait_for(question, async || (sql(&client, question).await == [answer]).then_some(())).await;
        let by_excluded = "SELECT 1 AS secret FROM people GROUP BY secret";
        let refusal =
            wait_for("the excluded column's name", async || client.simple_query(by_excluded).await.err()).await;
        assert_eq!(refusal.code().map(|state| state.code()), Some("42703"));
    }

    site.assert_nothing_was_filled_again().await;
    assert_eq!(sql(&client, objects).await, objects_before);
    let log = postgres.log().split_off(log_before.len());
    let is_a_sign = |line: &&str| READS_OF_ROWS.iter().chain(&REPLACEMENTS).any(|sign| line.contains(sign));
    let signs = Vec::from_iter(log.lines().filter(is_a_sign));
    assert!(signs.is_empty(), "the upgrade has cost a copy: {signs:#?}");
    site.verify(&[]);
    assert_old_program_refuses(site.into_nodes());
}

#[tokio::test]
async fn behind_pgoutput() {
    upgrade_behind_postgres("pgoutput").await;
}

#[tokio::test]
async fn behind_the_physical_wal() {
    upgrade_behind_postgres("wal").await;
}

#[tokio::test]
async fn behind_three_voters() {
    let mut voters = [(); 3].map(|()| old_node(Role::Primary, &["--init"]));
    let all = addresses(&voters);
    for voter in &mut voters {
        voter.flags.extend(["--voters".into(), all.clone()]);
        voter.start();
    }
    let leader = leader_of(&voters).await;
    sql(&connect(&leader).await.unwrap(), TABLES).await;
    let mut site = Followers::start(&["--source", &all]).await;
    let _jobs = site.open_jobs(&leader).await;

    site.upgrade(&mut voters, |_, _| {}).await;
    let client = connect(&leader_of(&voters).await).await.unwrap();
    sql(&client, AFTERWARDS).await;
    assert_eq!(sql(&client, QUESTIONS[0]).await, ["ordered|6000"], "the jobs have died with their leader");
    assert_eq!(sql(&client, QUESTIONS[2]).await, ["1", "1", "3"]);
    site.agree_with(&client, &QUESTIONS).await;

    site.assert_nothing_was_filled_again().await;
    for voter in &voters {
        assert_eq!(voter.status().await.totals.base_backups, 0);
    }
    site.verify(&voters);
    assert_old_program_refuses(site.into_nodes().chain(voters));
}

/// Waits for a leader, and returns its URL.
async fn leader_of(voters: &[Node]) -> String {
    wait_for("a leader", async || {
        for voter in voters {
            if voter.is_leader().await {
                return Some(voter.url());
            }
        }
        None
    })
    .await
}

/// Unless `OLD_FRESHET` is 0.1.0, the decoder's directory has only the file in which such a stream leaves its protections.
/// Gives a new decoder the protections that an emptied stream of 0.1.0 leaves. The file has version 8, the
/// first whose release applies policies, so that every such release reads it.
pub fn inherit_row_security(decoder: &Node) {
    let choices = Choices { heeds_row_security: true, ..Choices::default() };
    std::fs::create_dir_all(&decoder.data).unwrap();
    std::fs::copy(samples("disk", 7).join("postgres-decoder/role"), decoder.data.join("role")).unwrap();
    let path = decoder.data.join("protections");
    control::write(&Env::system(), &path, &Protections { choices, ..Protections::default() }).unwrap();
    let written = std::fs::read(&path).unwrap();
    let covered = [&written[..8], &8u16.to_le_bytes(), &written[10..written.len() - 4]].concat();
    std::fs::write(&path, [&covered[..], &crc32c(&[&covered]).to_le_bytes()].concat()).unwrap();
}

#[tokio::test]
async fn tables_that_were_kept_off_for_their_row_security_stay_off_until_that_is_lifted() {
    let postgres = Postgres::start_with(&["wal_level=logical"]).await;
    let guarded = "CREATE TABLE pay (id int PRIMARY KEY, note text); INSERT INTO pay VALUES (1, 'hunter');
                   ALTER TABLE pay ENABLE ROW LEVEL SECURITY";
    sql(&postgres.connect().await, guarded).await;
    let mut decoder = old_node(Role::Decoder, &["--source", &postgres.url()]);
    let mut replica = old_node(Role::Replica, &["--upstream", &decoder.peer_address]);
    let applies_policies =
        |old: PathBuf| output_of(freshet_at(&old).args(["decoder", "--help"])).contains("--source-passwords");
    if old_program().is_none_or(applies_policies) {
        inherit_row_security(&decoder);
    }
    for (flag, wanted) in [
        (None, "row security"),
        (None, "--lift row-security"),
        (Some("--lift=row-security"), "hunter"),
        (None, "hunter"),
    ] {
        decoder.flags.retain(|flag| !flag.starts_with("--lift"));
        decoder.flags.extend(flag.map(Into::into));
        decoder.start();
        replica.start();
        let answer = async || {
            Some(format!(
                "{:?}",
                connect(&replica.url())
                    .await
                    .ok()?
                    .query_one("SELECT note FROM pay", &[])
                    .await
                    .map(|row| row.get::<_, String>(0))
            ))
        };
        wait_for(wanted, async || answer().await.filter(|answer| answer.contains(wanted))).await;
        for node in [&mut decoder, &mut replica] {
            node.kill();
            node.program = None;
        }
        let stream = output_of(freshet().args(["inspect", "--rows"]).arg(&decoder.data));
        assert!(wanted == "hunter" || !stream.contains("hunter"));
    }
}

#[tokio::test]
async fn midway_through_the_first_copy() {
    for front_end in ["pgoutput", "wal"] {
        let postgres = Postgres::start_with(&["wal_level=logical"]).await;
        sql(
            &postgres.connect().await,
            &format!("{TABLES}; DROP TABLE keyless; UPDATE orders SET note = repeat(md5(id::text), 50)"),
        )
        .await;
        let tap = Tap::to(&postgres.address).await;
        let url = format!("postgres://freshet@{}/postgres", tap.address);
        let mut decoder = old_node(Role::Decoder, &["--source", &url, "--read", front_end]);
        let mut replica = old_node(Role::Replica, &["--upstream", &decoder.peer_address]);
        decoder.start();
        replica.start();
        wait_for_status(&replica, "stages", |status| {
            tap.top_up(40_000);
            status["open_transactions"][0]["staged_bytes"].as_u64() > Some(200_000)
        })
        .await;
        for node in [&mut decoder, &mut replica] {
            node.kill();
            node.program = None;
        }
        tap.allow(1 << 30);
        decoder.restart().await;
        replica.restart().await;
        assert_eq!(
            sql(&replica.connect().await, "SELECT count(*), sum(length(note)) FROM orders").await,
            ["6000|9600000"]
        );
    }
}
