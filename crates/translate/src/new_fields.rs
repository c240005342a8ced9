//! Keeps a streamed row out of the spools if one of its composite values may have a new field.
//!
//! `pgoutput` names a column's type by its oid, which stays the same when `ALTER TYPE` adds a field.
//! That field may have a protected table's row type, and no reading of the catalog shows it before
//! its transaction commits. So, wherever anything is protected, the source is asked whether the
//! composite types are still as the schemas describe them. An answer covers the messages that had
//! arrived when it was asked for. Rows that it does not cover are dropped, and their table is copied.

use std::collections::BTreeMap;

use rustc_hash::FxHashMap;

use super::Question;
use super::pgoutput::{Oid, SourceXid};
use super::schema::TableSchema;
use super::type_parts::composite_of_part;

/// For each composite type, by the oid of its relation, how many fields it has ever had.
pub type FieldCounts = BTreeMap<Oid, u16>;

/// The source's answer to a [`Question::Fields`].
pub enum Fields {
    /// No field has been added, unless that was rolled back together with these (sub)transactions.
    AsKnown { except_for: Vec<SourceXid> },
    /// A field has been added, or an open transaction may have added one.
    MayBeNew,
}

/// The answers that cover the messages in hand, by table.
#[derive(Default)]
pub(super) struct FieldAnswers(FxHashMap<Oid, Fields>);

impl FieldAnswers {
    pub fn learn(&mut self, table: Oid, fields: Fields) {
        self.0.insert(table, fields);
    }

    /// Whether the rows that `writer` has written to the table have only fields that its `schemas`
    /// know of. The error is the question that must be answered first.
    pub fn are_known<'a>(
        &mut self,
        table: Oid,
        writer: SourceXid,
        schemas: impl FnOnce() -> Vec<&'a TableSchema>,
    ) -> Result<bool, Question> {
        match self.0.get(&table) {
            Some(Fields::AsKnown { except_for }) => Ok(!except_for.contains(&writer)),
            Some(Fields::MayBeNew) => Ok(false),
            None => {
                let known = field_counts(&schemas());
                if !known.is_empty() {
                    return Err(Question::Fields { table, writer, known });
                }
                self.learn(table, Fields::AsKnown { except_for: Vec::new() });
                Ok(true)
            }
        }
    }
}

/// The latest form of each composite type that some schema has judged fit for replicas.
fn field_counts(schemas: &[&TableSchema]) -> FieldCounts {
    let shown = schemas.iter().flat_map(|schema| schema.columns.iter()).filter(|column| !column.is_excluded);
    let parts = shown.flat_map(|column| column.type_parts.iter());
    let mut counts = FieldCounts::new();
    for (relation, fields) in parts.filter_map(|(name, _)| composite_of_part(name)) {
        let count = counts.entry(relation).or_default();
        *count = fields.max(*count);
    }
    counts
}
