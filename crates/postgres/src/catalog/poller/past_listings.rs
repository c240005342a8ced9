//! Finds the tables that the user's publication may have listed between two readings, although neither shows that.
//!
//! Such a listing overrides a membership that has lasted. It can filter a partition whose parent is listed, and from
//! PostgreSQL 19 it can except a table from `FOR ALL TABLES`. It leaves an entry with no row in an index of
//! `pg_publication_rel`, which the slot keeps there until the stream has passed its end, however long we are away.
//! The entry outlasts that, so it counts only when its table has been [touched](super::parents).
//!
//! The exception of a partitioned table also covers any table that is attached to it for a while. That leaves no entry, but
//! writes the rows of that table's columns.
//!
//! While there is no such entry, this costs one query at each reading that has had word of a change.

use std::collections::{BTreeMap, BTreeSet};

use freshet_translate::pgoutput::Oid;
use freshet_translate::schema::TableSchema;
use freshet_translate::system_catalog::View;
use freshet_translate::system_catalog::rows::{PgClass, PgInherits, PgPublicationRel};
use tokio::sync::watch;

use super::parents::ParentWatch;
use crate::connection::{Connection, array};
use crate::{Result, Source};

/// The first `server_version_num` with row filters, and the first with `EXCEPT`.
const FILTERS: u32 = 150_000;
const EXCEPTIONS: u32 = 190_000;

/// How many entries this transaction has met in the index of `(prrelid, prpubid)`.
const MET: &str = "pg_stat_get_xact_tuples_returned('pg_publication_rel_prrelid_prpubid_index'::regclass)";

pub(super) struct PastListings {
    /// Zero if no listing can override another membership.
    version: u32,
    /// Of the tables that such an entry may bear on.
    watch: ParentWatch,
}

impl PastListings {
    pub async fn start(sql: &mut Connection, source: &Source) -> Result<PastListings> {
        if source.reads_wal() || !source.is_given_publication() {
            return Ok(PastListings { version: 0, watch: ParentWatch::default() });
        }
        let version = sql.ask("SELECT current_setting('server_version_num')").await?;
        Ok(PastListings { version, watch: ParentWatch::start(sql, "overridden").await? })
    }

    /// Call this once for each reading, after its snapshot. Unless it `has_word` of a change, no listing can have come.
    pub async fn in_doubt(
        &mut self,
        sql: &mut Connection,
        publication: Oid,
        (view, tables): (View<'_>, watch::Receiver<BTreeMap<Oid, TableSchema>>),
        reattached: &BTreeSet<Oid>,
        has_word: bool,
    ) -> Result<BTreeSet<Oid>> {
        let mut has_dead_entries = false;
        if has_word && self.version >= FILTERS {
            let (mut suspects, mut listable) = (BTreeSet::new(), Vec::new());
            // No other index can serve a comparison of these rows.
            has_dead_entries =
                ask(sql, &format!("SELECT to_json({})", lacks_rows("(prrelid, prpubid) >= (0, 0)"))).await?;
            if has_dead_entries {
                listable.extend(tables.borrow().values().flat_map(|table| self.listable(view, table)));
                let of_one = format!(
                    "(prrelid, prpubid) >= (listed, {publication}) AND (prrelid, prpubid) <= (listed, {publication})"
                );
                let query = format!(
                    "SELECT to_json(ARRAY(SELECT listed::int8 FROM unnest({}::oid[]) AS listed WHERE {}))",
                    array(BTreeSet::from_iter(listable.iter().map(|&(listed, _)| listed))),
                    lacks_rows(&of_one)
                );
                let found: BTreeSet<Oid> = ask(sql, &query).await?;
                suspects.extend(listable.iter().filter(|(listed, _)| found.contains(listed)).map(|&(_, table)| table));
            }
            self.watch.choose(sql, &suspects).await?;
        }
        let mut in_doubt = self.watch.probe_if_any(sql).await?;
        if self.version >= EXCEPTIONS
            && !reattached.is_empty()
            && (has_dead_entries || excepts_a_parent(view, publication))
        {
            let mut pending = Vec::from_iter(reattached.iter().copied());
            while let Some(oid) = pending.pop() {
                in_doubt.insert(oid);
                pending.extend(view.children(oid).iter().map(|link| link.inhrelid));
            }
        }
        Ok(in_doubt)
    }

    /// Each relation whose listing would override the table's membership, paired with that table.
    fn listable(&self, view: View, table: &TableSchema) -> Vec<(Oid, Oid)> {
        let mut listable = Vec::new();
        if table.file.is_some() && table.is_among_all_tables() && self.version >= EXCEPTIONS {
            let parent = |&oid: &Oid| view.of::<PgInherits>(oid).first().map(|link| link.inhparent);
            listable.extend(std::iter::successors(Some(table.oid), parent));
        } else if table.file.is_some() && table.is_published_by_a_listing() {
            listable.push(table.oid);
        }
        listable.into_iter().map(|listed| (listed, table.oid)).collect()
    }
}

fn excepts_a_parent(view: View, publication: Oid) -> bool {
    let mut is_found = false;
    view.for_each(|it: PgPublicationRel| {
        is_found |= it.prpubid == publication
            && it.prexcept
            && view.get::<PgClass>(it.prrelid).is_some_and(|class| class.relkind == b'p');
    });
    is_found
}

/// SQL for whether a scan meets other entries than those of its rows. The elements of an array are computed in order.
/// A server that counts nothing may have any.
fn lacks_rows(condition: &str) -> String {
    format!(
        "(SELECT counts[3] - counts[1] <> counts[2] OR NOT current_setting('track_counts')::bool FROM (
             SELECT ARRAY[{MET}, (SELECT count(*) FROM pg_publication_rel WHERE {condition}), {MET}] AS counts OFFSET 0
         ) AS counted)"
    )
}

async fn ask<T: serde::de::DeserializeOwned>(sql: &mut Connection, query: &str) -> Result<T> {
    sql.ask(&format!("SET LOCAL enable_seqscan = off; SET LOCAL enable_bitmapscan = off; {query}")).await
}
