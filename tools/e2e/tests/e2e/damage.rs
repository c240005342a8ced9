//! A bit flips in a real file. A decoder or a replica fetches what it held again, a primary stops and
//! names the file, and nobody is shown a wrong row.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use freshet_net::status::Role;

use crate::harness::{Budgets, Chain, Node, Postgres, assert_mentions, connect, sql, wait_for};

const TOTALS: &str = "SELECT count(*), sum(id), sum(ascii(md5(v))) FROM t";

/// Where a replica keeps the rows of a large transaction.
#[derive(Clone, Copy)]
struct RowFiles {
    kind: &'static str,
    replica_flags: &'static [&'static str],
    /// How far into such a file a bit is flipped.
    percent: u64,
}

type Damage = fn(&Path);

const IN_ROCKSDB: RowFiles = RowFiles { kind: ".sst", replica_flags: &["--seal-size", "0"], percent: 50 };
const IN_COLUMNS: RowFiles = RowFiles { kind: "segment-", replica_flags: &[], percent: 20 };
const IN_ROW_PAGES: RowFiles = RowFiles { percent: 70, ..IN_COLUMNS };

async fn insert(primary: &Node, first: u64, rows: u64) {
    let values = format!("SELECT g, md5(g::text) FROM generate_series({first}, {}) g", first + rows - 1);
    sql(&primary.connect().await, &format!("INSERT INTO t {values}")).await;
}

/// Each node has rows in its stream and in its store's files, and none in its store's cache.
async fn filled(rows: RowFiles) -> Chain {
    let mut chain = Chain::start(Budgets { replica: rows.replica_flags, ..Budgets::default() }).await;
    sql(&chain.primary.connect().await, "CREATE TABLE t (id int PRIMARY KEY, v text)").await;
    insert(&chain.primary, 0, 50_000).await;
    chain.agree_on(TOTALS).await;
    for node in [&mut chain.primary].into_iter().chain(&mut chain.replicas) {
        assert!(node.terminate().await.success());
        node.restart().await;
    }
    chain
}

fn files(dir: &Path) -> Vec<PathBuf> {
    let paths = fs::read_dir(dir).into_iter().flatten().flatten().map(|entry| entry.path());
    paths.flat_map(|path| if path.is_dir() { files(&path) } else { vec![path] }).collect()
}

/// The node's largest file that has `kind` in its path.
fn largest(node: &Node, kind: &str) -> PathBuf {
    let is_of_kind = |path: &PathBuf| path.strip_prefix(&node.data).unwrap().to_str().unwrap().contains(kind);
    let found = files(&node.data).into_iter().filter(is_of_kind).max_by_key(|path| size(path));
    found.unwrap_or_else(|| panic!("the {} has no {kind}", node.role))
}

fn size(path: &Path) -> u64 {
    fs::metadata(path).map_or(0, |metadata| metadata.len())
}

fn flip_bit(path: &Path, offset: u64) {
    let (file, mut byte) = (File::options().read(true).write(true).open(path).unwrap(), [0]);
    file.read_exact_at(&mut byte, offset).unwrap();
    file.write_all_at(&[byte[0] ^ 4], offset).unwrap();
}

/// Returns the file's name.
fn damage_rows(node: &Node, rows: RowFiles) -> String {
    let path = largest(node, rows.kind);
    flip_bit(&path, size(&path) * rows.percent / 100);
    path.file_name().unwrap().to_str().unwrap().to_owned()
}

async fn refilled(replica: &Node) {
    replica.wait_until("has a new base backup", |status| status.ready && status.totals.base_backups == 1).await;
}

#[tokio::test]
async fn a_report_that_meets_damage_fails_and_the_replica_refills_itself() {
    tokio::join!(query_meets_damage(IN_ROCKSDB, TOTALS), query_meets_damage(IN_COLUMNS, TOTALS));
}

#[tokio::test]
async fn a_read_by_key_that_meets_damage_fails_and_the_replica_refills_itself() {
    let of_every_page = (0..50_000).step_by(40).map(|id| format!("SELECT v FROM t WHERE id = {id};"));
    query_meets_damage(IN_ROW_PAGES, &String::from_iter(of_every_page)).await;
}

async fn query_meets_damage(rows: RowFiles, query: &str) {
    let chain = filled(rows).await;
    let (replica, expected) = (&chain.replicas[0], sql(&chain.primary.connect().await, TOTALS).await);
    let client = replica.connect().await;
    let file = damage_rows(replica, rows);
    // A compaction or a vacuum may get there first.
    match client.simple_query(query).await.map_err(|error| error.as_db_error().cloned().unwrap()) {
        Err(error) if error.code().code() == "XX001" => assert_mentions(error.message(), &[&file]),
        Err(error) => assert_eq!(error.code().code(), "57P03"),
        Ok(_) => assert_eq!(replica.status().await.totals.base_backups, 1),
    }
    refilled(replica).await;
    assert_mentions(&replica.log(), &["taking a new base backup", &file]);
    assert_eq!(sql(&client, TOTALS).await, expected);
}

#[tokio::test]
async fn damage_that_no_query_meets_is_found_by_the_store_itself() {
    let mut chain = filled(IN_ROCKSDB).await;
    let replica = &mut chain.replicas[0];
    replica.flags.extend(["--memory".into(), "128MB".into()]);
    replica.restart().await;
    // A compaction that has read the file already would carry the damage away.
    wait_for("the store's files to settle", async || {
        let before = files(&replica.data.join("store"));
        tokio::time::sleep(std::time::Duration::from_secs(3)).await;
        (files(&replica.data.join("store")) == before).then_some(())
    })
    .await;
    damage_rows(replica, IN_ROCKSDB);
    let client = chain.primary.connect().await;
    wait_for("a compaction to reach the file", async || {
        sql(&client, "UPDATE t SET v = md5(v)").await;
        (replica.status().await.totals.base_backups == 1).then_some(())
    })
    .await;
    chain.agree_on(TOTALS).await;
}

#[tokio::test]
async fn a_replica_that_starts_with_any_file_of_its_store_damaged_or_missing_refills_itself() {
    let damages: [(&str, Damage); 6] = [
        ("copy", |path| flip_bit(path, size(path) / 2)),
        ("CURRENT", |path| flip_bit(path, 12)),
        ("MANIFEST", |path| flip_bit(path, 10)),
        (".sst", |path| flip_bit(path, size(path) - 1)),
        (".sst", |path| fs::remove_file(path).unwrap()),
        ("CURRENT", |path| fs::remove_file(path).unwrap()),
    ];
    let of_segments: [(&str, Damage); 1] = [("segment-", |path| fs::remove_file(path).unwrap())];
    tokio::join!(starts_damaged(IN_ROCKSDB, &damages), starts_damaged(IN_COLUMNS, &of_segments));
}

async fn starts_damaged(rows: RowFiles, damages: &[(&str, Damage)]) {
    let mut chain = filled(rows).await;
    let expected = chain.agree_on(TOTALS).await;
    for (kind, damage) in damages {
        let replica = &mut chain.replicas[0];
        assert!(replica.terminate().await.success());
        damage(&largest(replica, kind));
        replica.start();
        let answer = wait_for("an answer", async || {
            replica.status().await;
            let client = connect(&replica.url()).await.ok()?;
            client.simple_query(TOTALS).await.ok()?;
            Some(sql(&client, TOTALS).await)
        });
        assert_eq!((answer.await, replica.status().await.totals.base_backups), (expected.clone(), 1), "{kind}");
    }
}

#[tokio::test]
async fn a_base_backup_from_a_damaged_replica_is_refused_and_both_get_a_sound_one() {
    tokio::join!(
        base_backup_is_damaged(IN_ROCKSDB),
        base_backup_is_damaged(IN_COLUMNS),
        base_backup_is_damaged(IN_ROW_PAGES)
    );
}

async fn base_backup_is_damaged(rows: RowFiles) {
    let mut chain = filled(rows).await;
    damage_rows(&chain.replicas[0], rows);
    let joined = Node::replica(&[&chain.replicas[0]], &[]).await;
    refilled(&chain.replicas[0]).await;
    chain.replicas.push(joined);
    chain.agree_on(TOTALS).await;
}

#[tokio::test]
async fn a_primary_stops_and_names_the_file_whether_a_query_or_a_base_backup_meets_the_damage() {
    let mut chain = filled(IN_ROCKSDB).await;
    let file = damage_rows(&chain.primary, IN_ROCKSDB);
    assert!(chain.primary.connect().await.simple_query(TOTALS).await.is_err());
    assert!(!chain.primary.exit().await.success());
    assert_mentions(&chain.primary.log(), &["halting", &file]);

    chain.primary.start();
    let mut joining = Node::new(Role::Replica, &["--upstream", &chain.decoder.peer_address]);
    joining.start();
    assert!(!chain.primary.exit().await.success());
    assert_eq!(chain.primary.log().lines().filter(|line| line.contains("halting") && line.contains(&file)).count(), 2);
    assert!(!joining.status().await.ready);
}

#[tokio::test]
async fn each_file_of_a_stream_is_fetched_again_when_a_follower_needs_it() {
    let mut chain = Chain::start(Budgets::TINY).await;
    sql(&chain.primary.connect().await, "CREATE TABLE t (id int PRIMARY KEY, v text)").await;
    // A replica that feeds another, so that its files are read too.
    chain.replicas[1] = Node::replica(&[&chain.replicas[0]], Budgets::TINY.replica).await;
    let mut rows = 0;
    for kind in ["checkpoint", "commits/", ".index", ".0"] {
        for role in [Role::Decoder, Role::Replica] {
            let (holder, follower) = match &mut chain.replicas[..] {
                [first, _] if role == Role::Decoder => (&mut chain.decoder, first),
                [first, second] => (first, second),
                _ => unreachable!("a chain has two replicas"),
            };
            follower.kill();
            let known = files(&holder.data);
            insert(&chain.primary, rows, 2000).await;
            for row in (rows + 2000..rows + 3000).step_by(25) {
                insert(&chain.primary, row, 25).await;
            }
            rows += 3000;
            holder.catch_up_with(&chain.primary).await;
            holder.synced().await;
            holder.kill();

            let is_hit = |path: &PathBuf| {
                let name = path.strip_prefix(&holder.data).unwrap().to_str().unwrap();
                let is_needed = kind == "checkpoint" || !known.contains(path) && !name.ends_with(".spare");
                name.starts_with("stream/") && name.contains(kind) && is_needed && size(path) > 0
            };
            let hit: Vec<_> = files(&holder.data).into_iter().filter(is_hit).collect();
            assert!(!hit.is_empty(), "the {role} has no new {kind}");
            hit.iter().for_each(|path| flip_bit(path, (size(path) / 2).min(200)));
            holder.start();
            follower.start();
            holder.wait_until(&format!("fetches {kind} again"), |status| status.totals.refills > 0).await;
            assert!(chain.agree_on(TOTALS).await[0].starts_with(&format!("{rows}|")));
        }
    }
}

/// RocksDB takes that for a torn write, and opens the store as it was while it was being made.
#[tokio::test]
async fn a_young_replica_whose_manifest_has_lost_its_end_fills_itself_again() {
    let postgres = Postgres::start_with(&["wal_level=logical"]).await;
    sql(&postgres.connect().await, "CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1)").await;
    let mut decoder = Node::new(Role::Decoder, &["--source", &postgres.url()]);
    decoder.restart().await;
    let mut replica = Node::replica(&[&decoder], &[]).await;
    for length in [170, 280, 400] {
        replica.terminate().await;
        let is_manifest = |file: &PathBuf| file.to_str().unwrap().contains("MANIFEST-");
        let manifest = files(&replica.data.join("store")).into_iter().find(is_manifest).unwrap();
        File::options().write(true).open(manifest).unwrap().set_len(length).unwrap();
        replica.restart().await;
        assert_eq!(sql(&replica.connect().await, "SELECT id FROM t").await, ["1"]);
    }
}
