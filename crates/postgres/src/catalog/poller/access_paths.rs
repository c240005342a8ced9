//! Follows the tables' indexes and partition bounds. Only those of the tables whose catalog rows
//! have changed are read, under the snapshot that showed the change.

use std::collections::BTreeMap;
use std::sync::Arc;

use freshet_translate::Catalog;
use freshet_translate::access_paths::{AccessPaths, Described, DescribedBound, DescribedKey};
use freshet_translate::pgoutput::Oid;
use freshet_translate::schema::TableSchema;
use serde::Deserialize;

use crate::Result;
use crate::catalog::{built_in_types, printed, without_comments};
use crate::connection::{Connection, HANG_UP_IF_UNREAD, array};

/// So many tables are asked about at once, so that an answer usually fits in the socket's buffers.
const PART_TABLES: usize = 250;

/// A row of `access-paths.sql`, with the table that it is about.
#[derive(Deserialize)]
enum Row {
    Key(Oid, DescribedKey),
    Bound(Oid, DescribedBound),
}

pub(super) struct PathWatch {
    /// As of the last reading, for the tables that have any.
    known: BTreeMap<Oid, Arc<AccessPaths>>,
    /// The changes in `known` that the mailbox has yet to get. They outlast a reading that is cut short.
    pub undelivered: BTreeMap<Oid, Arc<AccessPaths>>,
}

impl PathWatch {
    pub fn start(catalog: &Catalog) -> PathWatch {
        let known = catalog.tables.iter().map(|(&oid, table)| (oid, table.access_paths.clone()));
        let known = known.filter(|(_, paths)| **paths != AccessPaths::default()).collect();
        PathWatch { known, undelivered: BTreeMap::new() }
    }

    /// Takes what [`read`] has found. `schemas` are those of all chosen tables, at the same snapshot.
    pub fn note(&mut self, described: BTreeMap<Oid, Described>, schemas: &BTreeMap<Oid, TableSchema>) {
        let gone = self.known.extract_if(.., |oid, _| !schemas.contains_key(oid));
        self.undelivered.extend(gone.map(|(oid, _)| (oid, Arc::default())));
        for (oid, described) in described {
            let Some(schema) = schemas.get(&oid) else { continue };
            let paths =
                Arc::new(AccessPaths::new(schema, described, |name| is_excluded_beneath(schema, name, schemas)));
            let is_empty = *paths == AccessPaths::default();
            if self.known.get(&oid).map_or(is_empty, |known| *known == paths) {
                continue;
            }
            if is_empty {
                self.known.remove(&oid);
            } else {
                self.known.insert(oid, paths.clone());
            }
            self.undelivered.insert(oid, paths);
        }
    }
}

/// Describes each of the tables, as the connection's snapshot shows it.
pub(super) async fn read(sql: &mut Connection, tables: &[Oid]) -> Result<BTreeMap<Oid, Described>> {
    let query = without_comments(include_str!("access-paths.sql"))
        .replace("$PRINTED_EXPRESSIONS", &printed("expressions", "relation"))
        .replace("$PRINTED_PREDICATE", &printed("predicate", "relation"))
        .replace("$BUILT_IN", &built_in_types());
    let mut described: BTreeMap<_, _> = tables.iter().map(|&oid| (oid, Described::default())).collect();
    for part in tables.chunks(PART_TABLES) {
        let query = format!("{HANG_UP_IF_UNREAD}; {}", query.replace("$TABLES", &array(part)));
        let take = |row| match row {
            Row::Key(table, key) => described.entry(table).or_default().keys.push(key),
            Row::Bound(table, bound) => described.entry(table).or_default().bounds.push(bound),
        };
        sql.ask_rows_of_names(&query, take).await?;
    }
    Ok(described)
}

/// Whether a partition of the table, at any depth, is excluded or excludes the column. Its bounds
/// would tell of those values.
fn is_excluded_beneath(parent: &TableSchema, name: &str, schemas: &BTreeMap<Oid, TableSchema>) -> bool {
    parent.children.iter().any(|(child, _)| {
        schemas.get(child).is_none_or(|child| {
            let excludes = || child.columns.clone().iter().any(|column| column.is_excluded && column.name == name);
            child.columns.has_excluded() && excludes() || is_excluded_beneath(child, name, schemas)
        })
    })
}
