//! Finds a table's indexes and partition bounds. Only what is certain is kept, and nothing that
//! mentions a column which replicas lack, since an index's name usually tells its columns.

use std::collections::BTreeMap;

use freshet_types::access_paths::{Bound, KeyPart, KeyValue, Partitioning, SourceIndex, Strategy};
use freshet_value::format::type_of_oid;

use super::Judging;
use super::bounds::{KeyType, read_bound};
use super::texts::{Expressions, TextKey, TextKind};
use crate::access_paths::{AccessPaths, Clustering};
use crate::pgoutput::Oid;
use crate::schema::{Attribute, ColumnNumber, TableSchema, is_mark};
use crate::system_catalog::rows::{PgAm, PgAttribute, PgClass, PgCollation, PgIndex, PgOpclass, PgPartitionedTable};

const DEFAULT_COLLATION: Oid = 100;
/// The bits of `pg_index.indoption`.
const DESCENDING: i16 = 1;
const NULLS_FIRST: i16 = 2;

/// The key of an index or of a partitioned table, as its catalog row has it.
struct StoredKey<'a> {
    text: TextKey,
    /// Zero for an expression. Those of `INCLUDE` come last, and have no operator class.
    columns: &'a [i16],
    classes: &'a [Oid],
    collations: &'a [Oid],
    options: &'a [i16],
    has_predicate: bool,
}

/// The same as replicas have it.
struct Key<'a> {
    parts: Vec<KeyPart>,
    predicate: Option<String>,
    /// Every column that it mentions anywhere.
    columns: Vec<&'a Attribute>,
}

impl Judging<'_> {
    /// The indexes and partition bounds of a table. `schema` is what [`Judging::table`] has given.
    pub fn access_paths(&mut self, schema: &TableSchema) -> AccessPaths {
        let (indexes, key) = (self.view.of::<PgIndex>(schema.oid), self.view.get::<PgPartitionedTable>(schema.oid));
        if schema.obstacle.is_some() || indexes.is_empty() && key.is_none() {
            return AccessPaths::default();
        }
        // The clone's columns are unpacked, and go with it.
        let (schema, clustering) = (&schema.clone(), Clustering::of(&indexes));
        let indexes = indexes.iter().filter(|it| it.indisvalid).filter_map(|it| self.index(schema, it)).collect();
        let (partitioning, bounds) = key.and_then(|key| self.partitioning(schema, &key)).unzip();
        AccessPaths::new(schema, indexes, partitioning, bounds.unwrap_or_default(), clustering)
    }

    /// `None` for the database's own collation, and for none.
    pub(super) fn collation_name(&self, oid: Oid) -> Option<String> {
        let collation = self.view.get::<PgCollation>(Some(oid).filter(|oid| ![0, DEFAULT_COLLATION].contains(oid))?)?;
        Some(self.dotted(collation.collnamespace, &collation.collname))
    }

    fn index(&self, schema: &TableSchema, index: &PgIndex) -> Option<SourceIndex> {
        let stored = StoredKey {
            text: TextKey { table: schema.oid, kind: TextKind::Index, oid: index.indexrelid },
            columns: &index.indkey,
            classes: &index.indclass,
            collations: &index.indcollation,
            options: &index.indoption,
            has_predicate: index.indpred.0,
        };
        let Key { parts, predicate, .. } = self.key(schema, &stored)?;
        let class = self.view.get::<PgClass>(index.indexrelid).filter(|class| !class.relname.contains(is_mark))?;
        Some(SourceIndex {
            oid: class.oid,
            name: class.relname,
            method: self.view.get::<PgAm>(class.relam)?.amname,
            // A deferrable one is enforced by a trigger, which session_replication_role can switch off.
            is_unique: index.indisunique && index.indimmediate,
            keys: parts,
            predicate,
        })
    }

    fn partitioning(
        &mut self,
        schema: &TableSchema,
        row: &PgPartitionedTable,
    ) -> Option<(Partitioning, BTreeMap<Oid, Bound>)> {
        let strategy = match row.partstrat {
            b'r' => Strategy::Range,
            b'l' => Strategy::List,
            // Replicas hash keys as a little-endian server does.
            b'h' if self.judge.facts.is_little_endian => Strategy::Hash,
            _ => return None,
        };
        let stored = StoredKey {
            text: TextKey { table: schema.oid, kind: TextKind::PartitionKey, oid: schema.oid },
            columns: &row.partattrs,
            classes: &row.partclass,
            collations: &row.partcollation,
            options: &[],
            has_predicate: false,
        };
        let key = self.key(schema, &stored)?;
        if self.is_any_excluded_beneath(schema.oid, &key.columns) {
            return None;
        }
        let key_type = |(&number, &class): (&i16, &Oid)| match number {
            0 => {
                let oid = self.view.get::<PgOpclass>(class)?.opcintype;
                Some(KeyType { oid, ty: type_of_oid(oid)? })
            }
            _ => schema.column(number as ColumnNumber).map(|it| KeyType { oid: it.type_oid, ty: it.ty() }),
        };
        let types: Vec<_> = row.partattrs.iter().zip(&row.partclass).map(key_type).collect::<Option<_>>()?;
        let bound = |&(child, _): &(Oid, _)| {
            Some((child, read_bound(&self.view.get::<PgClass>(child)?.relpartbound?, &types, &self.judge.facts)?))
        };
        let bounds = schema.children.iter().filter_map(bound).collect();
        let keys = key.parts.into_iter().zip(types.iter().map(|it| it.ty)).collect();
        Some((Partitioning { strategy, keys, bounds: Vec::new(), sorted_bounds: Default::default() }, bounds))
    }

    /// Whether a partition of the table, at any depth, is excluded or excludes one of these columns.
    /// Its bounds would tell of those values.
    fn is_any_excluded_beneath(&mut self, parent: Oid, columns: &[&Attribute]) -> bool {
        let rules = &self.judge.rules;
        if rules.excluded.is_empty() && rules.excluded_columns.is_empty() {
            return false;
        }
        self.children(parent).iter().any(|link| {
            let Some(child) = self.candidate(link.inhrelid).filter(|child| child.is_chosen) else { return true };
            let rows = self.view.of::<PgAttribute>(link.inhrelid);
            let mut of_key = rows.iter().filter(|row| columns.iter().any(|column| column.name == row.attname));
            of_key.any(|row| self.withheld(&child.class, Some(&child), row).is_some())
                || self.is_any_excluded_beneath(link.inhrelid, columns)
        })
    }

    fn key<'a>(&self, schema: &'a TableSchema, stored: &StoredKey) -> Option<Key<'a>> {
        let (text, rows) = match stored.has_predicate || stored.columns.contains(&0) {
            true => (self.judge.texts.get(&stored.text)?, self.view.of::<PgAttribute>(schema.oid)),
            false => (&Expressions::default(), Vec::new()),
        };
        let plain = stored.columns.iter().filter(|&&number| number != 0).map(|&number| number as ColumnNumber);
        let shown = |number| any_column(schema, number).filter(|column| !column.is_left_out());
        let columns = plain.chain(text.columns.iter().copied()).map(shown).collect::<Option<_>>()?;
        let predicate = if stored.has_predicate { Some(self.spell(text.predicate.as_ref()?, &rows)?) } else { None };
        let expressions = text.values.as_ref().and_then(|tokens| self.spell(tokens, &rows));
        let mut expressions = expressions.iter().flat_map(|list| split_list(list));
        let mut parts = Vec::with_capacity(stored.classes.len());
        for (at, &class) in stored.classes.iter().enumerate() {
            let (class, options) = (self.view.get::<PgOpclass>(class)?, stored.options.get(at).unwrap_or(&0));
            parts.push(KeyPart {
                value: match *stored.columns.get(at)? {
                    0 => KeyValue::Expression(expressions.next()?.to_owned()),
                    number => KeyValue::Column(number),
                },
                is_descending: options & DESCENDING != 0,
                has_nulls_first: options & NULLS_FIRST != 0,
                collation: self.collation_name(*stored.collations.get(at)?),
                operator_class: self.dotted(class.opcnamespace, &class.opcname),
            });
        }
        let is_misnamed = |it: &KeyPart| it.collation.iter().chain([&it.operator_class]).any(|it| it.contains(is_mark));
        (!parts.iter().any(is_misnamed)).then_some(Key { parts, predicate, columns })
    }
}

fn any_column(schema: &TableSchema, number: ColumnNumber) -> Option<&Attribute> {
    schema.column(number).or_else(|| schema.computed.iter().map(|(column, _)| column).find(|it| it.number == number))
}

/// Splits a list that the source has printed at each comma outside all quotes and brackets.
fn split_list(sql: &str) -> Vec<&str> {
    let (mut pieces, mut start, mut depth, mut quote) = (Vec::new(), 0, 0, None);
    for (at, character) in sql.char_indices() {
        match (quote, character) {
            // A doubled quote closes the text and opens it again.
            (Some(open), _) => quote = quote.filter(|_| character != open),
            (None, '\'' | '"') => quote = Some(character),
            (None, '(' | '[') => depth += 1,
            (None, ')' | ']') => depth -= 1,
            (None, ',') if depth == 0 => {
                pieces.push(&sql[start..at]);
                start = at + 1;
            }
            (None, _) => {}
        }
    }
    pieces.push(&sql[start..]);
    pieces.into_iter().map(|piece| piece.strip_prefix(' ').unwrap_or(piece)).collect()
}
