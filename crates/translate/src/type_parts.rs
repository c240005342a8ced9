//! Whether a value was read right, if its type was being altered at about the time when it was written.
//!
//! The source prints a value as its type then was: an enum's label under the name that it had at that moment, a composite
//! with the fields that it had. The catalog shows those [parts](super::schema::Attribute::type_parts) only before and after, and a
//! part that has been written in between may have been anything meanwhile. So each table remembers when its parts
//! were written, each transaction remembers which it has used, and its commit compares the two.
//!
//! A name can have passed between two labels only if both were written. So one new or renamed label is never in doubt.

use std::collections::BTreeMap;

use freshet_types::Lsn;
use rustc_hash::{FxHashMap, FxHashSet};
use serde::{Deserialize, Serialize};

use super::pgoutput::Oid;
use super::schema::{Attribute, ColumnNumber, MONEY_PART, TableSchema};
use super::types::{SourceType, enum_of};

/// A value, other than NULL, of a type that the database has made for itself.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct TypeUse {
    pub column: ColumnNumber,
    /// The label that it was taken for, if it is just that.
    pub label: Option<Oid>,
}

/// By name, each with a place in the source's WAL by which it was written.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct WrittenParts(BTreeMap<String, Lsn>);

impl WrittenParts {
    pub fn note(&mut self, before: &TableSchema, after: &TableSchema, until: Lsn) {
        let old_parts = || before.columns.iter().flat_map(|column| column.type_parts.iter());
        let is_same = |new: &Attribute| before.column(new.number).is_some_and(|old| old.type_parts == new.type_parts);
        for column in after.columns.iter().filter(|column| !is_same(column)) {
            let first_labels = column.types.iter().flat_map(SourceType::first_labels);
            let first_labels: FxHashSet<_> = first_labels.map(|&label| label_part(label)).collect();
            let old_writers: FxHashMap<_, _> = old_parts().map(|(name, writer)| (name, *writer)).collect();
            let is_kept = |part: &(String, _)| match old_writers.get(&part.0) {
                Some(&old) => old == part.1,
                None => first_labels.contains(&part.0) || part.0.starts_with(MONEY_PART),
            };
            self.0.extend(column.type_parts.iter().filter(|part| !is_kept(part)).map(|part| (part.0.clone(), until)));
        }
    }

    /// Whether a value from this place in the WAL, or a later one, may have been misread. `schemas` are the table's
    /// present one, and the others whose labels a reader may have taken.
    pub fn may_mislead<'a>(&self, used: TypeUse, lsn: Lsn, schemas: impl FnOnce() -> Vec<&'a TableSchema>) -> bool {
        if self.0.values().all(|&until| until < lsn) {
            return false;
        }
        let schemas = schemas();
        let Some(column) = schemas[0].column(used.column) else { return false };
        let names = column.type_parts.iter().map(|part| &part.0);
        let written: Vec<_> = names.filter(|name| self.0.get(*name).is_some_and(|&until| until >= lsn)).collect();
        if enum_of(column.ty()).is_none() {
            return !written.is_empty();
        }
        // It is misread if it was sent for one label, which was written, and taken for another.
        let others = schemas.iter().filter_map(|schema| schema.column(used.column));
        let others =
            others.filter(|other| other.type_parts != column.type_parts).flat_map(|other| other.type_parts.iter());
        let differing = others.filter(|part| !column.type_parts.contains(part)).map(|part| &part.0);
        let label = used.label.map(label_part);
        let mut taken =
            written.iter().copied().chain(differing).filter(|&it| label.as_ref().is_none_or(|label| it == label));
        taken.any(|taken| written.iter().any(|&sent| sent != taken))
    }
}

/// The name of the part that a label is.
pub(crate) fn label_part(label: Oid) -> String {
    format!("label {label}")
}

/// If the part with this name belongs to a composite type: that type's relation, and how many fields
/// it has ever had.
pub(super) fn composite_of_part(name: &str) -> Option<(Oid, u16)> {
    if let Some(relation) = name.strip_prefix("no field ") {
        return Some((relation.parse().ok()?, 0));
    }
    let mut words = name.strip_prefix("field ")?.split(' ');
    Some((words.next()?.parse().ok()?, words.next_back()?.parse().ok()?))
}
