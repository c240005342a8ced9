//! A column as the source's catalog describes it.

use std::sync::Arc;

use freshet_types::Type;
use serde::{Deserialize, Serialize};

use super::pgoutput::{Oid, SourceXid};
use super::types::{SourceType, column_type};

/// PostgreSQL's `attnum`. A column keeps it through every rename, and no other column of the table ever gets it.
pub type ColumnNumber = u16;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Attribute {
    pub number: ColumnNumber,
    pub name: String,
    pub type_oid: Oid,
    pub type_modifier: i32,
    /// `None` for the database's own.
    pub collation: Option<String>,
    pub altered_by: SourceXid,
    /// Of its DEFAULT or the expression whose values it stores, which `ALTER COLUMN TYPE` always replaces.
    pub default_oid: Option<Oid>,
    pub is_generated: bool,
    /// The operator keeps it off the replicas. The source still sends it, since a publication with a list of columns
    /// would make some updates and migrations fail.
    pub is_excluded: bool,
    /// What the rows from before it was added hold, as text. If that is over `MISSING_BYTES_MAX`, it may be cut short.
    pub missing: Option<String>,
    /// That is long enough, as the source stores it, to be moved out of line by a rewrite.
    pub may_toast_missing: bool,
    /// Its type and those within it, but for the ones that are built into Freshet.
    #[serde(default)]
    pub types: Arc<[SourceType]>,
    /// The catalog rows that say how its values print: the labels of enums and the fields of composite types
    /// within its type. Each is a name, and the transaction that last wrote the row. For `money` there is its locale.
    #[serde(default)]
    pub type_parts: Arc<[(String, SourceXid)]>,
    /// The type within its own that cannot be read from the physical WAL, if rows come from there.
    /// Replicas then hold none of its values, and refuse the queries that read it.
    #[serde(default)]
    pub unreadable_type: Option<String>,
}

impl Attribute {
    /// Whether its values are left out of the rows that replicas get.
    pub fn is_left_out(&self) -> bool {
        self.is_excluded || self.unreadable_type.is_some()
    }

    /// Whether the types within the column have kept their fields, and their labels' names.
    pub(crate) fn prints_as(&self, later: &Attribute) -> bool {
        let version_of = |it: &SourceType| later.types.iter().find(|later| later.name.oid == it.name.oid);
        self.types.iter().all(|it| version_of(it).is_none_or(|later| it.prints_as(later)))
    }

    /// The column's type on a replica.
    pub fn ty(&self) -> Type {
        column_type(self.type_oid, self.type_modifier, &self.types)
    }
}
