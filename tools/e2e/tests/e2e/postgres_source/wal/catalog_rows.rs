//! The follower of the catalog's rows, alone: after random DDL in three sessions, its rows must be the server's.
//!
//! `PG_BIN` chooses the server, and `STATEMENTS` and `SEED` a longer or another run.

use std::collections::HashMap;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;

use freshet_pgwal::Version;
use freshet_pgwal::event::Event;
use freshet_pgwal::pages::Pages;
use freshet_translate::following::{CatalogLayout, CatalogReading, Follower};
use freshet_translate::system_catalog::{Cell, MissingValue, Overlay, Row, SystemCatalog, SystemTable, View};
use freshet_translate::{Budget, Encoding, SourceSnapshot};
use freshet_types::Lsn;
use rand::prelude::*;
use tokio_postgres::{Client, SimpleQueryMessage};

use crate::harness::{Postgres, sql, wait_for};

const SEGMENT_BYTES: u64 = 16 << 20;
const SETTINGS: [&str; 4] =
    ["wal_level=logical", "max_prepared_transactions=4", "wal_log_hints=on", "wal_keep_size=1GB"];

/// A follower, and its place in the server's own files of the WAL.
struct Reader {
    follower: Follower,
    pages: Pages,
    folder: PathBuf,
    at: u64,
    tops: HashMap<u32, u32>,
    commits_with_ddl: usize,
}

impl Reader {
    async fn start(postgres: &Postgres, client: &Client) -> Reader {
        let layout: CatalogLayout = serde_json::from_str(&sql(client, &CatalogLayout::query()).await[0]).unwrap();
        let major = sql(client, "SELECT current_setting('server_version_num')::int / 10000").await[0].parse().unwrap();
        // So little memory that pages are spilled all the time.
        let budget = Budget { share_bytes: 64 << 10, ..Budget::default() };
        let follower = Follower::new(&layout, &Encoding::Utf8, &budget);
        let (from, folder) = (follower.redo_point(), postgres.data.join("pg_wal"));
        let pages = Pages::new(Version::new(major).unwrap(), SEGMENT_BYTES, from);
        Reader { follower, pages, folder, at: Pages::page_of(from).0, tops: HashMap::new(), commits_with_ddl: 0 }
    }

    async fn catch_up(&mut self, client: &Client) -> freshet_translate::Result<()> {
        let end = flushed(client).await.0;
        while self.at < end {
            let (segment, offset) = (self.at / SEGMENT_BYTES, self.at % SEGMENT_BYTES);
            let file = self.folder.join(format!("00000001{:08X}{:08X}", segment / 256, segment % 256));
            let mut bytes = vec![0; (end - self.at).min(SEGMENT_BYTES - offset) as usize];
            std::fs::File::open(file).unwrap().read_exact_at(&mut bytes, offset).unwrap();
            let start = Lsn(self.at);
            self.at += bytes.len() as u64;
            self.pages.push(start, bytes.into()).unwrap();
            self.read_records()?;
        }
        Ok(())
    }

    fn read_records(&mut self) -> freshet_translate::Result<()> {
        while let Some(record) = self.pages.next_record().unwrap() {
            self.tops.extend(record.top_xid.map(|top| (record.xid, top)));
            self.follower.read(&record, || Ok(*self.tops.get(&record.xid).unwrap_or(&record.xid)))?;
            match Event::of(&record).unwrap() {
                Some(Event::Commit(ending)) => {
                    let committed = self.follower.commit(ending.xid);
                    self.commits_with_ddl += usize::from(committed.is_some_and(|it| !it.touched.is_empty()));
                    self.follower.drop_files(ending.dropped_files());
                }
                Some(Event::Abort(ending)) => {
                    self.follower.abort(&Vec::from_iter(ending.subxids().chain([ending.xid])));
                    self.follower.drop_files(ending.dropped_files());
                }
                _ => {}
            }
        }
        Ok(())
    }

    async fn join(&mut self, client: &Client) {
        sql(client, "BEGIN ISOLATION LEVEL REPEATABLE READ").await;
        let next = sql(client, "SELECT pg_snapshot_xmax(pg_current_snapshot())").await[0].parse().unwrap();
        let running = sql(client, "SELECT pg_snapshot_xip(pg_current_snapshot())").await;
        let snapshot = SourceSnapshot { next, running: running.iter().map(|xid| xid.parse().unwrap()).collect() };
        let catalog = read_by_sql(client).await;
        sql(client, "COMMIT").await;
        let until = flushed(client).await;
        self.follower.learn(CatalogReading { catalog, snapshot, until, used_by_views: Vec::new() });
    }

    async fn assert_equals_server(&mut self, client: &Client, after: &[String]) {
        self.catch_up(client).await.unwrap_or_else(|why| panic!("{why}, after {after:#?}"));
        let (theirs, ours) = (read_by_sql(client).await, self.follower.view_at(self.pages.end()).unwrap());
        for &table in SystemTable::ALL {
            let (ours, theirs) = (comparable_rows(ours, table), comparable_rows(theirs.view(), table));
            let difference = (0..ours.len().max(theirs.len())).find(|&at| ours.get(at) != theirs.get(at));
            assert_eq!(difference.map(|at| (ours.get(at), theirs.get(at))), None, "ours and theirs, after {after:#?}");
        }
    }
}

async fn flushed(client: &Client) -> Lsn {
    sql(client, "SELECT pg_logical_emit_message(true, 'test', '')").await;
    sql(client, "SELECT pg_current_wal_flush_lsn()").await[0].parse().unwrap()
}

pub(super) async fn read_by_sql(client: &Client) -> SystemCatalog {
    let (mut catalog, mut overlay) = (SystemCatalog::default(), Overlay::default());
    for &table in SystemTable::ALL {
        let names = sql(client, &format!("SELECT attname FROM pg_attribute WHERE attrelid = {}", table.oid())).await;
        let has = |name: &str| name != "cmin" && names.iter().any(|it| it == name);
        let columns =
            Vec::from_iter(table.columns().iter().map(|it| if has(it.name) { it.sql() } else { "NULL".into() }));
        if names.is_empty() {
            continue;
        }
        let mut rows = Vec::new();
        for message in
            client.simple_query(&format!("SELECT {} FROM {}", columns.join(", "), table.name())).await.unwrap()
        {
            if let SimpleQueryMessage::Row(row) = message {
                let cell = |at| row.get(at).map_or(Cell::Null, |text: &str| Cell::Text(text.as_bytes()));
                rows.push(Row::read(table, &Vec::from_iter((0..row.len()).map(cell)), None, &Encoding::Utf8).unwrap());
            }
        }
        overlay.write_all(1, [], &rows);
    }
    catalog.commit(&overlay);
    catalog
}

/// SQL prints a column's stored default, and the WAL has its bytes. So only its presence is compared.
fn comparable_rows(view: View, table: SystemTable) -> Vec<Row> {
    let mut rows = Vec::from_iter(view.keys(table, 0..=u32::MAX).into_iter().filter_map(|key| view.row(key)));
    for row in &mut rows {
        if let Row::PgAttribute(column) = row
            && column.attmissingval != MissingValue::default()
        {
            column.attmissingval = MissingValue::Stored(Default::default());
        }
    }
    rows
}

/// One of `random_ddl.sql`. `compressions` are values for `wal_compression`.
pub(super) fn random_statement(random: &mut StdRng, compressions: &[String]) -> String {
    let templates = Vec::from_iter(include_str!("random_ddl.sql").lines().filter(|line| !line.starts_with("--")));
    let mut statement = templates.choose(random).unwrap().to_string();
    for (placeholder, prefix, count) in [("$T", "t", 6), ("$U", "t", 6), ("$C", "c", 4), ("$D", "c", 4), ("$K", "", 3)]
    {
        statement = statement.replace(placeholder, &format!("{prefix}{}", random.random_range(0..count)));
    }
    let long_text: String = (0..1000).map(|_| format!("{:x}", random.random::<u32>())).collect();
    statement
        .replace("$N", &random.random_range(0..1_000_000).to_string())
        .replace("$LONG", &long_text)
        .replace("$SYSTEM", SystemTable::built_in().choose(random).unwrap().name())
        .replace("$METHOD", compressions.choose(random).unwrap())
}

pub(super) fn variable(name: &str, default: u64) -> u64 {
    std::env::var(name).map_or(default, |value| value.parse().unwrap())
}

#[tokio::test]
async fn the_rows_that_the_wal_gives_are_the_servers_under_random_ddl() {
    let postgres = Postgres::start_with(&SETTINGS).await;
    let (client, mut random) = (postgres.connect().await, StdRng::seed_from_u64(variable("SEED", 1)));
    let sessions = [postgres.connect().await, postgres.connect().await, postgres.connect().await];
    let methods = "SELECT unnest(coalesce(enumvals, '{on,off}')) FROM pg_settings WHERE name = 'wal_compression'";
    let compressions = sql(&client, methods).await;
    sql(&client, "CREATE TABLE p (id int PRIMARY KEY, c0 int) PARTITION BY RANGE (id)").await;

    let mut reader = Reader::start(&postgres, &client).await;
    sql(&client, "CREATE SCHEMA before_the_reading").await;
    sql(&sessions[0], "BEGIN; ALTER TABLE p ADD c1 text DEFAULT 'open at the reading'").await;
    reader.catch_up(&client).await.unwrap();
    sql(&client, "ALTER SCHEMA before_the_reading RENAME TO not_yet_read_in_the_wal").await;
    reader.join(&client).await;
    sql(&client, "VACUUM FULL pg_class, pg_attribute, pg_attrdef").await;
    sql(&sessions[0], "ALTER TABLE p ALTER c1 SET DEFAULT 'open during a rewrite', ALTER c1 SET NOT NULL").await;
    for session in &sessions {
        sql(session, "COMMIT; SET lock_timeout = 3").await;
    }

    let mut recent = Vec::new();
    for _ in 0..variable("STATEMENTS", 3000) {
        let (session, statement) =
            (sessions.choose(&mut random).unwrap(), random_statement(&mut random, &compressions));
        // PostgreSQL itself loses a row if it rewrites the catalog while the row's writer is open, and
        // has rolled back a later update of it.
        if statement.starts_with("VACUUM FULL pg_") {
            for session in &sessions {
                sql(session, "COMMIT").await;
            }
            let _ = client.batch_execute("COMMIT PREPARED 'g'").await;
        }
        let is_in_block = session.batch_execute("SAVEPOINT guard").await.is_ok();
        if session.batch_execute(&statement).await.is_ok() {
            recent.push(statement.chars().take(200).collect());
        } else if !is_in_block || session.batch_execute("ROLLBACK TO guard").await.is_err() {
            sql(session, "ROLLBACK").await;
        }
        if recent.len() == 40 {
            reader.assert_equals_server(&client, &std::mem::take(&mut recent)).await;
        }
    }
    reader.assert_equals_server(&client, &recent).await;
    assert!(reader.commits_with_ddl > 100, "only {} commits have changed the catalog", reader.commits_with_ddl);
}

#[tokio::test]
async fn temporary_tables_and_statistics_change_no_row() {
    let postgres = Postgres::start_with(&SETTINGS).await;
    let client = postgres.connect().await;
    sql(&client, "CREATE TABLE t AS SELECT generate_series(1, 1000) AS id").await;
    let mut reader = Reader::start(&postgres, &client).await;
    reader.join(&client).await;
    let temporary = "CREATE TEMP TABLE x (id serial PRIMARY KEY, note text DEFAULT '')";
    for statement in [temporary, "TRUNCATE x", "ALTER TABLE x ADD more int", "DISCARD TEMP", "ANALYZE", "VACUUM"] {
        sql(&client, statement).await;
    }
    reader.assert_equals_server(&client, &[]).await;
    assert_eq!(reader.commits_with_ddl, 0);
}

#[tokio::test]
async fn a_page_that_comes_with_no_image_is_noticed() {
    let postgres = Postgres::start_with(&SETTINGS[..1]).await;
    let client = postgres.connect().await;
    sql(&client, "CREATE TABLE t (id int)").await;
    let mut reader = Reader::start(&postgres, &client).await;
    reader.join(&client).await;
    sql(&client, "ALTER SYSTEM SET full_page_writes = off").await;
    sql(&client, "SELECT pg_reload_conf()").await;
    // Pages are kept through one checkpoint.
    let is_off = "CHECKPOINT; CHECKPOINT; SELECT FROM pg_control_checkpoint() WHERE NOT full_page_writes";
    wait_for("a checkpoint without images", async || sql(&client, is_off).await.pop()).await;
    sql(&client, "ALTER TABLE t RENAME id TO number").await;
    assert!(reader.catch_up(&client).await.unwrap_err().to_string().contains("full_page_writes"));
}
