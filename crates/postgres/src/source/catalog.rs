//! Reads the source's catalog: which tables are chosen, and their schemas.
//!
//! The stream says nothing of a table until a row of it changes, and never that it was made or dropped. So
//! a [`CatalogPoller`] looks again and again.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::time::Duration;

use freshet_types::TableName;
use postgres_protocol::escape::escape_literal;
use tokio::sync::mpsc;
use tokio::time::Instant;

use super::prober::{Finding, Probe};
use super::{Connection, array, wal};
use crate::translate::Catalog;
use crate::translate::pgoutput::Oid;
use crate::translate::schema::TableSchema;
use crate::{Interruption, Result, Selection, Source};

const PAUSE_MIN: Duration = Duration::from_millis(500);
const PAUSE_MAX: Duration = Duration::from_secs(10);
/// With a catalog so large that a survey is slow, the pause is this many times as long.
const PAUSE_FACTOR: u32 = 20;

pub(crate) async fn schemas(sql: &mut Connection, source: &Source, oids: &[Oid]) -> Result<Vec<TableSchema>> {
    if oids.is_empty() {
        return Ok(Vec::new());
    }
    let query = include_str!("schemas.sql").replace("$OIDS", &array(oids));
    sql.ask(&query.replace("$PUBLICATION", &escape_literal(source.publication()))).await
}

/// The chosen tables, whether or not they can be replicated. For a publication, this waits for any of its
/// tables that is being altered or truncated.
pub(crate) async fn chosen(sql: &mut Connection, source: &Source) -> Result<Vec<TableSchema>> {
    let oids = chosen_oids(sql, source).await?;
    schemas(sql, source, &oids).await
}

async fn chosen_oids(sql: &mut Connection, source: &Source) -> Result<Vec<Oid>> {
    let among = |names: &[String]| {
        let names = names.iter().filter_map(|name| TableName::parse(name));
        let pairs = names.map(|name| format!(", ({}, {})", escape_literal(&name.schema), escape_literal(&name.table)));
        format!("(nspname, relname) IN (('', ''){})", pairs.collect::<String>())
    };
    let condition = match &source.selection {
        Selection::All => "NOT relispartition AND nspname NOT IN ('pg_catalog', 'information_schema')".to_owned(),
        Selection::Tables(names) => among(names),
        Selection::Publication(name) => format!(
            "(nspname, relname) IN (SELECT schemaname, tablename FROM pg_publication_tables WHERE pubname = {})",
            escape_literal(name)
        ),
    };
    let query = format!(
        "SELECT to_json(ARRAY(SELECT class.oid::int8 FROM pg_class AS class
                              JOIN pg_namespace AS schema ON schema.oid = relnamespace
                              WHERE relkind IN ('r', 'p') AND relpersistence = 'p' AND {condition}))"
    );
    sql.ask_patiently(&query).await
}

pub(crate) struct CatalogPoller<'a> {
    source: &'a Source,
    pub(super) sql: Connection,
    last_seen: BTreeMap<Oid, TableSchema>,
    /// Columns that the stream has yet to be told of.
    news: BTreeMap<Oid, TableSchema>,
}

impl CatalogPoller<'_> {
    /// Fails if the stream cannot go on from this catalog.
    pub async fn start<'a>(source: &'a Source, catalog: &Catalog) -> Result<CatalogPoller<'a>> {
        let sql = Connection::for_sql(&source.server).await?;
        let last_seen = catalog.tables.iter().map(|(&oid, table)| (oid, table.definition.clone())).collect();
        let unshown = catalog.tables.values().filter(|table| table.width < table.definition.columns.len());
        let mut poller = CatalogPoller {
            source,
            sql,
            last_seen,
            news: unshown.map(|it| (it.definition.oid, it.definition.clone())).collect(),
        };
        poller.look_at_replicated().await?;
        Ok(poller)
    }

    pub async fn run(mut self, probes: mpsc::Sender<Probe>) -> Result<Infallible> {
        loop {
            let began = Instant::now();
            self.look_at_replicated().await?;
            let pause = (began.elapsed() * PAUSE_FACTOR).clamp(PAUSE_MIN, PAUSE_MAX);
            for definition in std::mem::take(&mut self.news).into_values() {
                let probe = Probe {
                    lsn: wal::inserted(&mut self.sql).await?,
                    finding: Finding::TableSchema(definition.into()),
                };
                let _ = probes.send(probe).await;
            }
            self.look_at_choice().await?;
            tokio::time::sleep(pause).await;
        }
    }

    pub(super) async fn look_at_replicated(&mut self) -> Result<()> {
        let oids: Vec<Oid> = self.last_seen.keys().copied().collect();
        let now = schemas(&mut self.sql, self.source, &oids).await?;
        let mut now: BTreeMap<Oid, TableSchema> =
            now.into_iter().map(|definition| (definition.oid, definition)).collect();
        for (oid, seen) in &mut self.last_seen {
            seen.check_successor(now.get(oid))?;
            if let Some(now) = now.remove(oid).filter(|now| now != seen) {
                self.news.insert(*oid, now.clone());
                *seen = now;
            }
        }
        Ok(())
    }

    async fn look_at_choice(&mut self) -> Result<()> {
        let chosen = chosen_oids(&mut self.sql, self.source).await?;
        let (known, others): (Vec<Oid>, _) = chosen.iter().partition(|oid| self.last_seen.contains_key(oid));
        match schemas(&mut self.sql, self.source, &others).await?.iter().find(|definition| definition.is_keyed()) {
            Some(new) => Err(Interruption::Recopy(format!("table {} is new", new.name()))),
            None if known.len() < self.last_seen.len() => {
                Err(Interruption::Recopy("a table is no longer among the chosen".into()))
            }
            None => Ok(()),
        }
    }
}
