//! "These objects changed to this, here": the one form in which the [tables](super::Tables) learn
//! of the source's catalog.
//!
//! A *feeder* makes these, and [applies](super::Tables::apply) each one before the first commit
//! that may come after it. How it knows is its own affair. The only feeder so far is
//! [`polling`](super::polling).

use std::sync::Arc;

use freshet_types::Lsn;
use freshet_types::overrides::Overrides;

use super::access_paths::AccessPaths;
use super::lineage::Landmark;
use super::pgoutput::Oid;
use super::schema::TableSchema;

/// Some objects of the source's catalog have changed.
pub struct CatalogChange {
    pub place: Place,
    pub objects: Vec<Object>,
}

/// Where a change lies in the source's WAL: after all commits that the stream has passed, and
/// before `until`.
pub struct Place {
    /// The number of the last reading of the catalog that lacked the change. Copies and mirrors
    /// are dated by the same numbers.
    pub after_reading: u64,
    /// Every transaction that had a part in the change has committed by here.
    pub until: Lsn,
    /// Between those transactions and `until`, if replicas must be able to tell that a restore has
    /// undone the change.
    pub landmark: Option<Landmark>,
}

/// An object, as it is after a change.
pub enum Object {
    /// A table that is new or has been altered.
    Table {
        schema: Box<TableSchema>,
        rows: RowsAfter,
    },
    /// A table that has been dropped, or is no longer chosen.
    DroppedTable(Oid),
    /// A table's indexes and partition bounds. No query waits for a change of these alone.
    AccessPaths(Oid, Arc<AccessPaths>),
    Overrides(Box<OverridesChange>),
    /// Something that the feeder cannot name, such as a table that came and went.
    Unnamed,
}

/// What the feeder knows of the rows that replicas hold of a table that has changed.
pub enum RowsAfter {
    /// The change has left them right.
    Kept,
    /// They may be wrong, for this reason, and the table must be copied.
    Unknown(String),
}

/// The source's own objects that take the place of built-in ones, over a change.
pub struct OverridesChange {
    /// All that has been found in the course of the change.
    pub seen: Overrides,
    pub last: Overrides,
}

impl OverridesChange {
    /// A change that has gone straight to these.
    pub fn to(overrides: Overrides) -> OverridesChange {
        OverridesChange { seen: overrides.clone(), last: overrides }
    }
}
