//! Digests of the source's catalog rows, which tell what has changed without reading it.
//!
//! A row's hash is of its key and its `xmin`, so it changes even if the row is put back as it was. An
//! object's digest is the sum of its rows' hashes, and that of a range of oids is the sum of its objects'.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use freshet_translate::pgoutput::Oid;
use freshet_translate::system_catalog::SystemTable;
use serde::Deserialize;

use super::without_comments;
use crate::Result;
use crate::connection::{Connection, array};

/// The statistics of catalogs that have just grown would have the planner scan them for each range.
pub(crate) const BY_INDEX: &str = "SET LOCAL enable_seqscan = off";

/// By the object's oid.
pub(crate) type Digests = BTreeMap<Oid, i64>;

/// Changes with any catalog row that tables are judged by, or that the overrides rest on.
#[derive(Default, PartialEq, Deserialize)]
pub(crate) struct Fingerprint {
    pub relations: i64,
    pub types: i64,
    shared: BTreeMap<Shared, i64>,
}

/// A group of the catalogs whose rows belong to no table or type.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Deserialize)]
pub(crate) enum Shared {
    Schemas,
    /// Functions, operators, casts, extensions, and what text search goes by.
    Routines,
    DomainChecks,
    /// Collations and operator classes.
    Orders,
    Publications,
    Roles,
}

impl Shared {
    /// The followed catalogs that are read again when the group has changed.
    pub fn tables(self) -> &'static [SystemTable] {
        use SystemTable::*;
        match self {
            Shared::Schemas => &[PgNamespace],
            Shared::Routines => &[PgProc, PgCast, PgExtension],
            Shared::DomainChecks => &[],
            Shared::Orders => &[PgCollation, PgOpclass, PgAm],
            Shared::Publications => &[PgPublication, PgPublicationNamespace],
            Shared::Roles => &[PgAuthid, PgAuthMembers, PgDatabase],
        }
    }
}

/// The fingerprint of the whole catalog. The connection must be in a transaction.
pub(crate) async fn of_all(sql: &mut Connection) -> Result<Fingerprint> {
    let first = sql.first_own_oid().await?;
    let query = query(sql, first, &[]).await?;
    sql.ask(&format!("{BY_INDEX}; {query}")).await
}

/// A query for a [`Fingerprint`]. Of the relations, types, schemas and routines below the oid
/// `first_scanned`, it covers only `older_types`.
pub(crate) async fn query(sql: &mut Connection, first_scanned: Oid, older_types: &[Oid]) -> Result<String> {
    Ok(without_comments(include_str!("fingerprint.sql"))
        .replace("$RELATION_ROWS", &relation_rows())
        .replace("$TYPE_ROWS", &type_rows(first_scanned, older_types))
        .replace("$SHARED_ROWS", &shared_rows(sql, first_scanned).await?)
        .replace("$FIRST_SCANNED", &format!("'{first_scanned}'")))
}

/// A query for the digest of all the rows in each [`Shared`] group.
pub(crate) async fn query_of_shared(sql: &mut Connection) -> Result<String> {
    let first = sql.first_own_oid().await?;
    shared_rows(sql, first).await
}

/// The digest of all the relations in each of these ranges.
pub(crate) async fn of_ranges(sql: &mut Connection, ranges: &[RangeInclusive<Oid>]) -> Result<Vec<i64>> {
    let total = format!("SELECT coalesce(sum(hash), 0) FROM ({}) AS rows", relation_rows());
    sql.ask(&format!("{BY_INDEX}; SELECT json_agg(({total}) ORDER BY place) FROM {}", unnest(ranges))).await
}

/// The digest of each relation in these ranges.
pub(crate) async fn of_relations(sql: &mut Connection, ranges: &[RangeInclusive<Oid>]) -> Result<Digests> {
    by_owner(sql, &format!("{}, LATERAL ({}) AS rows", unnest(ranges), relation_rows())).await
}

/// The digest of each of the database's own types, but for arrays and row types.
pub(crate) async fn of_types(sql: &mut Connection) -> Result<Digests> {
    let rows = type_rows(sql.first_own_oid().await?, &[]);
    by_owner(sql, &format!("({rows}) AS rows")).await
}

async fn by_owner(sql: &mut Connection, rows: &str) -> Result<Digests> {
    let query = format!("{BY_INDEX}; SELECT json_build_array(owner::int8, sum(hash)) FROM {rows} GROUP BY owner");
    let mut digests = Vec::new();
    sql.ask_rows(&query, |digest| digests.push(digest)).await?;
    Ok(Digests::from_iter::<Vec<(Oid, i64)>>(digests))
}

fn unnest(ranges: &[RangeInclusive<Oid>]) -> String {
    let (lows, highs) = (array(ranges.iter().map(|it| it.start())), array(ranges.iter().map(|it| it.end())));
    format!("unnest({lows}::oid[], {highs}::oid[]) WITH ORDINALITY AS range (low, high, place)")
}

fn relation_rows() -> String {
    without_comments(include_str!("relation-rows.sql"))
}

fn type_rows(first_scanned: Oid, older_types: &[Oid]) -> String {
    without_comments(include_str!("type-rows.sql"))
        .replace("$FIRST_SCANNED", &format!("'{first_scanned}'"))
        .replace("$OLDER_TYPES", &array(older_types))
}

async fn shared_rows(sql: &mut Connection, first_scanned: Oid) -> Result<String> {
    // Publications of whole schemas came with PostgreSQL 15.
    let listed_schemas = "SELECT to_json(coalesce(to_regclass('pg_publication_namespace'), 'pg_publication'))";
    Ok(without_comments(&sql.of_own_objects(include_str!("shared-rows.sql")).await?)
        .replace("$LISTED_SCHEMAS", &sql.ask::<String>(listed_schemas).await?)
        .replace("$FIRST_SCANNED", &format!("'{first_scanned}'")))
}
