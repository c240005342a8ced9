//! A column as the source's catalog describes it. Thousands of partitions may have the same hundred columns, in several
//! versions of the catalog at once. So each column holds only the two ids that are its own, and shares the rest.

use std::hash::BuildHasher;
use std::ops::{Deref, DerefMut};
use std::sync::{Arc, LazyLock, Weak};

use freshet_types::Type;
use parking_lot::Mutex;
use rustc_hash::{FxBuildHasher, FxHashMap};
use serde::{Deserialize, Serialize};

use super::pgoutput::{Oid, SourceXid};
use super::types::{SourceType, column_type};

/// PostgreSQL's `attnum`. A column keeps it through every rename, and no other column of the table ever gets it.
pub type ColumnNumber = u16;

/// By a hash of what commonly tells them apart.
static SHARED: LazyLock<Mutex<FxHashMap<u64, Weak<WholeAttribute>>>> = LazyLock::new(Mutex::default);

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "WholeAttribute", into = "WholeAttribute")]
pub struct Attribute {
    pub altered_by: SourceXid,
    pub default_oid: Option<Oid>,
    /// Has neither of those.
    rest: Arc<WholeAttribute>,
}

/// As it is read and stored.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct WholeAttribute {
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
    /// Its type and those within it, but for the ones that are built into Freshet. All columns of a type share these
    /// and its parts, since a thousand partitions may have an enum of a thousand labels.
    #[serde(default)]
    pub types: Arc<[SourceType]>,
    /// The catalog rows that say how its values print: the labels of enums and the fields of composite types
    /// within its type. Each is a name, and the transaction that last wrote the row. For `money` there is its locale.
    #[serde(default)]
    pub type_parts: Arc<[(String, SourceXid)]>,
}

impl Attribute {
    /// The column's type on a replica.
    pub fn ty(&self) -> Type {
        column_type(self.type_oid, self.type_modifier, &self.types)
    }

    /// Call this after it has been changed, which gives it a rest of its own.
    pub fn share(&mut self) {
        let traits = (self.number, &self.name, self.type_oid, self.type_modifier, &self.collation, &self.missing);
        let hash = FxBuildHasher.hash_one((traits, self.is_excluded, self.types.len(), self.type_parts.len()));
        let mut shared = SHARED.lock();
        if let Some(same) = shared.get(&hash).and_then(Weak::upgrade).filter(|it| *it == self.rest) {
            self.rest = same;
            return;
        }
        if shared.len() == shared.capacity() {
            shared.retain(|_, it| it.strong_count() > 0);
            let living = shared.len();
            shared.reserve(living);
        }
        shared.insert(hash, Arc::downgrade(&self.rest));
    }
}

impl From<WholeAttribute> for Attribute {
    fn from(mut whole: WholeAttribute) -> Attribute {
        let (altered_by, default_oid) = (std::mem::take(&mut whole.altered_by), whole.default_oid.take());
        let mut attribute = Attribute { altered_by, default_oid, rest: whole.into() };
        attribute.share();
        attribute
    }
}

impl From<Attribute> for WholeAttribute {
    fn from(Attribute { altered_by, default_oid, rest }: Attribute) -> WholeAttribute {
        WholeAttribute { altered_by, default_oid, ..Arc::unwrap_or_clone(rest) }
    }
}

impl Deref for Attribute {
    type Target = WholeAttribute;

    fn deref(&self) -> &WholeAttribute {
        &self.rest
    }
}

impl DerefMut for Attribute {
    fn deref_mut(&mut self) -> &mut WholeAttribute {
        Arc::make_mut(&mut self.rest)
    }
}
