//! The tables that the replicas hold, and the state of each. With a source position, this is all that a decoder
//! must know to go on after a restart.
//!
//! Invariant: the replicas' catalog is [`Catalog::definitions`]. Nothing else writes it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use freshet_types::mirror::PageId;
use freshet_types::overrides::Overrides;
use freshet_types::{Column, Lsn, Table, TableId, TableState, Value};
use serde::{Deserialize, Serialize};

use super::access_paths::AccessPaths;
use super::choices::Choices;
use super::copies::{Filling, RangedCopy};
use super::key_orders::KeyOrder;
use super::lineage::Lineage;
use super::migrations::{LogicalSender, Migrations};
use super::pgoutput::{Oid, SourceXid};
use super::protections::{KeptOff, Protections, kept_off_among};
use super::schema::{ColumnNumber, Obstacle, TableSchema};
use super::table_map::TableMap;
use super::type_parts::WrittenParts;
use super::whereabouts::Whereabouts;

/// Stands for the expression of a generated column. It does not parse, so a query that uses the column is refused.
const UNREADABLE: &str = "not known here";
/// Follows an expression, to the same end.
const UNSUPPORTED: &str = ", as a type that is not supported here";

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Catalog {
    /// Where the last copy of all tables began. An empty store that follows the stream from here ends up like any other.
    pub origin: Option<Lsn>,
    /// Whether that copy has its slot and its list of tables, and no rows have been disowned since.
    pub is_whole: bool,
    /// `None` while replicas show no rows.
    pub lineage: Option<Lineage>,
    /// Where the stream ended before the last session that disowned the rows. A replica that is further back may show lost commits.
    pub disowned_after: Option<Lsn>,
    /// The one that the slot has been read through since then.
    pub publication: Oid,
    /// The operator's, as the last session had them.
    pub choices: Choices,
    pub whereabouts: Whereabouts,
    /// By a stream before this one. The next copy of all tables heeds that.
    pub kept_off_before: KeptOff,
    /// Of the source's settings, as replicas have them.
    pub settings_digest: u64,
    /// As replicas have them. Versions share them, since they may name every table.
    pub overrides: Arc<Overrides>,
    pub tables: TableMap<Replicated>,
    /// Those of the last index that replicas have. Versions share them, since there is one for each table or so.
    pub mirror_pages: Arc<BTreeSet<PageId>>,
    /// Of all the [patches](super::catalog_patch) that have led to this version. Zero before the first.
    #[serde(default)]
    pub history_digest: u64,
    /// What replicas [store](freshet_types::decoder_catalog) of this version. `None` if they have no whole one.
    #[serde(default)]
    pub stored_patches: Option<StoredPatches>,
    #[serde(default)]
    pub copy_of_all: Option<CopyOfAll>,
    /// A physical slot waits for nobody, so of earlier transactions than this it may have only the end.
    #[serde(default)]
    pub first_whole_xid: Option<u64>,
    /// The position from which the tables have been taken from the WAL alone, by one session after another. It names
    /// the [checkpoints](crate::following::CatalogCheckpoint) that fit them. It is left out while `None`, so that
    /// earlier releases' patches find the bytes that they were made for.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub follows_wal_since: Option<Lsn>,
}

/// A copy of all tables that is under way.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct CopyOfAll {
    /// If it is hidden, the names and ids in the catalog that replicas have meanwhile.
    pub shown_tables: Option<Vec<(String, TableId)>>,
    /// The size on the source of the tables that are whole. `None` before the first of them.
    pub whole_bytes: Option<u64>,
}

/// The patches since the last whole version of the catalog that replicas were sent.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct StoredPatches {
    pub count: u32,
    pub bytes: usize,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Replicated {
    /// A new one is taken whenever the rows are given up, so that replicas can drop them.
    pub id: TableId,
    pub schema: TableSchema,
    /// Counts the changes of `schema`, and the ends of transitions.
    pub version: u64,
    /// For columns that are newer than some of the rows. The source forgets these when it rewrites the table.
    pub missing: BTreeMap<ColumnNumber, Value>,
    /// Names that the labels of its enums have had since it was last copied. A transaction that was open then sends
    /// its rows under those.
    pub former_labels: BTreeSet<String>,
    pub written_parts: WrittenParts,
    pub rows: Rows,
    pub transition: Option<Transition>,
    #[serde(default)]
    pub access_paths: Arc<AccessPaths>,
    /// Whether its definition on the replicas names its excluded columns. One that 0.1.0 sent does not.
    #[serde(default)]
    pub names_excluded_columns: bool,
    #[serde(default)]
    pub filling: Option<Filling>,
    /// For how many more tries at its copy the [copy of all tables](CopyOfAll) waits.
    #[serde(default)]
    pub tries_among_all: u8,
    /// Its last or next copy has all that images have done to its pages, up to here in the WAL of the running server.
    #[serde(default)]
    pub images_covered: Option<Lsn>,
    /// How the collations of its key have ordered text.
    #[serde(default)]
    pub key_orders: Vec<KeyOrder>,
    /// The file that its key's index had when a replica's rows last did not [add up](freshet_types::balance).
    #[serde(default)]
    pub miscounted_key_file: Option<u32>,
    /// A file of its key's index that is taken for [broken](crate::broken_keys).
    #[serde(default)]
    pub distrusted_key_file: Option<u32>,
    /// It may have got its key beside open writers, as when an index is made valid again. Their updates
    /// then name no old key, and so must not be streamed.
    #[serde(default)]
    pub copy_awaits_all_writers: bool,
    #[serde(default)]
    pub migrations: Option<Box<Migrations>>,
    /// The open streams that have written it, and [may never commit](crate::polling::orphans).
    #[serde(default)]
    pub unlisted_writers: Vec<SourceXid>,
    /// How many extensions the source had made when its rows were last copied or counted. With
    /// any other number, or none, it is due for [a count](crate::copies::Counts::next_due).
    #[serde(default)]
    pub counted_after: Option<u64>,
    /// It has no key, and a polled catalog has shown it with another file. Unless the stream brings a
    /// `TRUNCATE` before its transition ends, that [may have been `CLUSTER`](crate::clustering).
    #[serde(default)]
    pub awaits_truncation: bool,
}

/// What the replicas hold of a table.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Rows {
    Current,
    /// It needs a copy, for this reason.
    Stale(String),
    /// A copy has met a row that replicas cannot hold. Another is tried once the table has been written. Or the
    /// source refuses to publish it.
    Unfit(Obstacle),
}

/// The stream is somewhere between an earlier schema and the table's latest.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Transition {
    /// `None` if the table is new.
    pub from: Option<TableSchema>,
    /// In the source's WAL.
    pub until: Lsn,
    pub is_drop: bool,
    pub alterations: Alterations,
}

/// How far a transition has come, by the physical WAL. It tells which rows were written under a known replica identity.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub enum Alterations {
    #[default]
    NoneYet,
    Committed,
    /// They are right only if no other alteration follows.
    FollowedByUpdates,
}

impl Catalog {
    /// The origin, if the stream can go on from its slot. Its tables may still be [filling](CopyOfAll).
    pub fn whole_copy(&self) -> Option<Lsn> {
        self.origin.filter(|_| self.is_whole)
    }

    pub fn is_before_first_copy(&self) -> bool {
        self.lineage.is_none() && self.tables.is_empty()
    }

    /// Those of every table that has had any.
    pub(crate) fn migrations(&self) -> impl Iterator<Item = &Migrations> {
        self.tables.values().filter_map(|table| table.migrations.as_deref())
    }

    pub fn protections(&self) -> Protections {
        self.protections_of(self.tables.values())
    }

    fn protections_of<'a>(&self, tables: impl Iterator<Item = &'a Replicated>) -> Protections {
        let mut kept_off = self.kept_off_before.clone();
        kept_off.merge(kept_off_among(tables.map(|table| &table.schema), &self.choices));
        let server_start = self.lineage.as_ref().map(|lineage| lineage.server_start.clone());
        Protections { choices: self.choices.clone(), kept_off, server_start }
    }

    /// False if its protections are sure to be those of an `earlier` version. Only the tables that
    /// differ are looked at.
    pub fn may_protect_otherwise(&self, earlier: &Catalog) -> bool {
        let (old, new): (Vec<_>, Vec<_>) = self.tables.since(&earlier.tables).map(|it| (it.old, it.new)).unzip();
        earlier.protections_of(old.into_iter().flatten()) != self.protections_of(new.into_iter().flatten())
    }

    pub fn definitions(&self) -> Vec<Table> {
        let named = by_name(self.tables.values()).into_iter();
        named.map(|(name, table)| table.definition(name, |child| self.tables.get(&child))).collect()
    }
}

/// The names in the replicas' catalog that these tables have. One in transition also holds the name that it is about to have.
pub(super) fn by_name<'a>(tables: impl Iterator<Item = &'a Replicated> + Clone) -> BTreeMap<String, &'a Replicated> {
    let coming = tables.clone().filter(|table| table.transition.is_some()).map(|table| (table.schema.name(), table));
    coming.chain(tables.filter_map(|table| Some((table.held_name()?, table)))).collect()
}

impl Replicated {
    pub fn new(id: TableId, schema: TableSchema, rows: Rows) -> Replicated {
        let rows = if schema.file.is_some() { rows } else { Rows::Current };
        Replicated {
            id,
            schema,
            version: 0,
            missing: BTreeMap::new(),
            former_labels: BTreeSet::new(),
            written_parts: WrittenParts::default(),
            rows,
            transition: None,
            access_paths: Arc::default(),
            names_excluded_columns: true,
            filling: None,
            tries_among_all: 0,
            images_covered: None,
            key_orders: Vec::new(),
            miscounted_key_file: None,
            distrusted_key_file: None,
            copy_awaits_all_writers: false,
            migrations: None,
            unlisted_writers: Vec::new(),
            counted_after: None,
            awaits_truncation: false,
        }
    }

    /// The progress of its copy, if that is under way in ranges.
    #[inline]
    pub fn ranged_copy(&self) -> Option<&RangedCopy> {
        if let Some(Filling::InRanges(copy)) = &self.filling { Some(copy) } else { None }
    }

    /// Whether replicas have its rows, and only [a count](RangedCopy::recount) keeps readers from them.
    pub fn is_being_recounted(&self) -> bool {
        self.ranged_copy().is_some_and(RangedCopy::is_recount)
    }

    /// Whether it lacks its rows because it is not published.
    pub(super) fn is_unpublished(&self) -> bool {
        self.schema.file.is_some() && self.schema.memberships.is_empty()
    }

    /// Whether this sender may leave out or misprint its rows.
    pub(super) fn is_unsafe_with(&self, sender: &LogicalSender) -> bool {
        self.schema.file.is_some() && sender.may_be_stale_for(&self.schema, self.migrations.as_deref())
    }

    /// Whether a clone would take less memory.
    pub(super) fn has_unpacked_columns(&self) -> bool {
        let earlier = self.transition.as_ref().and_then(|transition| transition.from.as_ref());
        earlier.into_iter().chain([&self.schema]).any(|schema| schema.columns.is_unpacked())
    }

    /// The name under which replicas know its rows. It changes only when a transition ends.
    pub fn held_name(&self) -> Option<String> {
        self.transition.as_ref().map_or(Some(&self.schema), |it| it.from.as_ref()).map(TableSchema::name)
    }

    pub fn state(&self) -> TableState {
        match (&self.schema.obstacle, &self.rows) {
            _ if self.transition.is_some() => TableState::Altering,
            (Some(Obstacle { remedy, .. }), _) if self.schema.awaits_identity => TableState::Copying {
                reason: format!("the decoder has yet to give it a replica identity; should that last, {remedy}"),
            },
            (Some(Obstacle { reason, remedy }), _) | (None, Rows::Unfit(Obstacle { reason, remedy })) => {
                TableState::SetAside { reason: reason.clone(), remedy: remedy.clone() }
            }
            (None, Rows::Stale(reason)) if self.tries_among_all > 0 => {
                TableState::Copying { reason: format!("{}, and {reason}", TableState::AMONG_ALL) }
            }
            (None, Rows::Stale(reason)) => TableState::Copying { reason: reason.clone() },
            (None, Rows::Current) => TableState::Streaming,
        }
    }

    /// Its row in the replicas' catalog, under one of its names. `find` looks up a child.
    pub(super) fn definition<'a>(&self, name: String, find: impl Fn(Oid) -> Option<&'a Replicated>) -> Table {
        let children = self.schema.children.iter().filter_map(|&(oid, _)| find(oid));
        let partitioning = self.access_paths.partitioning(children.clone().map(|child| child.schema.oid));
        let children = children.map(|child| child.held_name().unwrap_or_else(|| child.schema.name())).collect();
        Table { name, children, partitioning, indexes: self.access_paths.indexes.clone(), ..self.table() }
    }

    /// As replicas have it, but for its children and its access paths.
    pub fn table(&self) -> Table {
        let (schema, mut previous) = (&self.schema.clone(), 0);
        let computed = schema.computed.iter().map(|(column, sql)| {
            let is_computable = schema.computable().any(|(it, _)| it.number == column.number);
            let sql = sql.as_ref().map(|sql| format!("{sql}{}", if is_computable { "" } else { UNSUPPORTED }));
            (column, Some(sql.unwrap_or_else(|| UNREADABLE.into())))
        });
        let mut shown: Vec<_> = schema.columns.iter().map(|column| (column, None)).chain(computed).collect();
        let excluded = shown.extract_if(.., |(column, _)| column.is_excluded);
        let excluded_columns =
            excluded.filter(|_| self.names_excluded_columns).map(|(column, _)| column.name.clone()).collect();
        shown.sort_by_key(|(column, _)| column.number);
        let columns = shown.iter().map(|(column, sql)| Column {
            collation: column.collation.clone(),
            not_null: schema.key.contains(&column.number),
            missing: self.missing.get(&column.number).cloned().unwrap_or(Value::Null),
            gap: column.number - std::mem::replace(&mut previous, column.number) - 1,
            is_generated: column.is_generated,
            computed: sql.clone(),
            unreadable_type: column.unreadable_type.clone(),
            declared: super::types::declared(column.type_oid, &column.types),
            ..Column::new(&column.name, column.ty())
        });
        let key = schema.key.iter().filter_map(|&number| shown.iter().position(|(it, _)| it.number == number));
        let (columns, primary_key) = (columns.collect(), key.collect());
        Table { columns, primary_key, excluded_columns, state: self.state(), ..Table::new(self.id, schema.name()) }
    }
}
