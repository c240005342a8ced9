//! Plays a story on a real PostgreSQL, and keeps its WAL with all that a decoder could have asked after each step.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use freshet_pgwal::Version;
use freshet_pgwal::pages::Pages;
use freshet_translate::following::CatalogLayout;
use freshet_translate::pgoutput::{Oid, SourceXid};
use freshet_translate::system_catalog::SystemCatalog;
use freshet_translate::{SourceSnapshot, WalFormat};
use freshet_types::Lsn;
use serde::Deserialize;
use serde::de::DeserializeOwned;
use tokio_postgres::{Client, SimpleQueryMessage};

use super::super::catalog_rows::read_by_sql;
use crate::harness::{Postgres, sql};

const SEGMENT_BYTES: u64 = 16 << 20;

/// A row as the source prints it.
pub type TextRow = Vec<Option<String>>;

pub struct Recording {
    pub story: String,
    pub major_version: u32,
    pub format: WalFormat,
    /// The source before the story, and after each step.
    pub scenes: Vec<Scene>,
    /// The scene in which the decoder makes its slot.
    pub slot_made: usize,
    /// The checkpoint before the story, to which a crash puts the slot back.
    pub redo: Lsn,
    /// From the page of that checkpoint on.
    wal: Vec<u8>,
}

/// The source between two steps. No step has more than one commit.
pub struct Scene {
    /// Of the last record in the WAL.
    pub end: Lsn,
    /// How often the server has restarted.
    pub restarts: usize,
    pub activity: Activity,
    pub layout: CatalogLayout,
    /// Scenes share it for as long as it is the same.
    pub catalog: Arc<SystemCatalog>,
    /// Each table's committed rows, with their `ctid` first.
    pub tables: BTreeMap<String, Vec<TextRow>>,
}

#[derive(Deserialize)]
pub struct Activity {
    pub snapshot: SourceSnapshot,
    /// The transactions that are open, and not prepared.
    pub in_sessions: Vec<SourceXid>,
    pub aborted: Vec<SourceXid>,
    /// Each lock for writing: its table, the virtual id of its holder, and unless it keeps readers out, that one's ids.
    pub writers: Vec<(Oid, String, Vec<SourceXid>)>,
    /// Each table's name, and whether it is locked against readers.
    tables: Vec<(String, bool)>,
    catalog_digest: i64,
}

impl Recording {
    /// A story has a step on each line: `SLOT`, `RESTART`, or a session's name, a colon and its statements.
    pub async fn of(postgres: &mut Postgres, schema: &str, story: &str) -> Recording {
        let (mut observer, mut sessions) = (postgres.connect().await, BTreeMap::new());
        sql(&observer, &format!("DROP SCHEMA public CASCADE; CREATE SCHEMA public; {schema}")).await;
        sql(&observer, "CHECKPOINT").await;
        let (mut scenes, mut slot_made, mut restarts) = (vec![Scene::take(&observer, None, 0).await], 0, 0);
        // Two idle steps let every copy end.
        for step in story.lines().map(str::trim).chain(["idle:"; 2]) {
            match step.split_once(':') {
                Some((name, statements)) => {
                    if !sessions.contains_key(name) {
                        sessions.insert(name, postgres.connect().await);
                    }
                    sql(&sessions[name], statements).await;
                }
                None if step == "SLOT" => slot_made = scenes.len(),
                None => {
                    assert_eq!(step, "RESTART");
                    sql(&observer, "SELECT pg_logical_emit_message(true, 'flush', '')").await;
                    postgres.restart().await;
                    (observer, sessions, restarts) = (postgres.connect().await, BTreeMap::new(), restarts + 1);
                }
            }
            scenes.push(Scene::take(&observer, scenes.last(), restarts).await);
        }
        sql(&observer, "SELECT pg_logical_emit_message(true, 'flush', '')").await;
        let server = "SELECT json_build_array(current_setting('server_version_num')::int / 10000, oid::int8)
                      FROM pg_database WHERE datname = current_database()";
        let (major_version, database) = ask(&observer, server).await;
        let format =
            WalFormat { version: Version::new(major_version).unwrap(), segment_bytes: SEGMENT_BYTES, database };
        let redo = Lsn(scenes[0].layout.redo.unwrap());
        let wal = read_wal(postgres, Pages::page_of(redo), scenes[scenes.len() - 1].end);
        Recording { story: format!("{schema}\n{story}"), major_version, format, scenes, slot_made, redo, wal }
    }

    /// The number of the scene that has every commit up to this place, and no later one.
    pub fn scene_at(&self, lsn: Lsn) -> usize {
        self.scenes.partition_point(|scene| scene.end < lsn)
    }

    /// A sender's message with the WAL from `sent` to the next scene. Moves `sent` there.
    pub fn next_message(&self, sent: &mut Lsn) -> Bytes {
        self.message_up_to(self.scenes[self.scene_at(*sent + 1)].end, sent)
    }

    /// The same up to any place.
    pub fn message_up_to(&self, end: Lsn, sent: &mut Lsn) -> Bytes {
        let start = std::mem::replace(sent, end);
        let [from, to] = [start, *sent].map(|lsn| (lsn.0 - Pages::page_of(self.redo).0) as usize);
        [b"w", &start.0.to_be_bytes()[..], &[0; 16], &self.wal[from..to]].concat().into()
    }
}

impl Scene {
    async fn take(observer: &Client, last: Option<&Scene>, restarts: usize) -> Scene {
        let layout: CatalogLayout = ask(observer, &CatalogLayout::query()).await;
        let query = include_str!("activity.sql").replace("$NEXT_XID", &layout.next_xid.to_string());
        let activity: Activity = ask(observer, &query).await;
        let catalog = match last.filter(|last| last.activity.catalog_digest == activity.catalog_digest) {
            Some(last) => last.catalog.clone(),
            None => Arc::new(read_by_sql(observer).await),
        };
        let mut tables = BTreeMap::new();
        for (name, is_locked) in &activity.tables {
            let rows = if *is_locked { last.unwrap().tables[name].clone() } else { rows_of(observer, name).await };
            tables.insert(name.clone(), rows);
        }
        let end = sql(observer, "SELECT pg_logical_emit_message(false, 'scene', '')").await[0].parse().unwrap();
        Scene { end, restarts, activity, layout, catalog, tables }
    }
}

async fn ask<T: DeserializeOwned>(observer: &Client, query: &str) -> T {
    serde_json::from_str(&sql(observer, query).await[0]).unwrap()
}

async fn rows_of(observer: &Client, table: &str) -> Vec<TextRow> {
    let values = |message| match message {
        SimpleQueryMessage::Row(row) => Some((0..row.len()).map(|at| row.get(at).map(str::to_owned)).collect()),
        _ => None,
    };
    observer
        .simple_query(&format!("SELECT ctid, * FROM {table}"))
        .await
        .unwrap()
        .into_iter()
        .filter_map(values)
        .collect()
}

fn read_wal(postgres: &Postgres, start: Lsn, end: Lsn) -> Vec<u8> {
    let read = |segment: u64| {
        let name = format!("pg_wal/00000001{:08X}{:08X}", segment / 256, segment % 256);
        std::fs::read(postgres.data.join(name)).unwrap()
    };
    let segments = Vec::from_iter((start.0 / SEGMENT_BYTES..=end.0 / SEGMENT_BYTES).map(read)).concat();
    segments[(start.0 % SEGMENT_BYTES) as usize..][..(end.0 - start.0) as usize].to_vec()
}
