//! "These objects changed to this, here": the one form in which the [tables](super::Tables) learn
//! of the source's catalog.
//!
//! A *feeder* makes these, and [applies](super::Tables::apply) each one before the first commit
//! that may come after it. How it knows is its own affair.

use std::sync::Arc;

use freshet_types::overrides::Overrides;
use freshet_types::rights::RightsChange;
use freshet_types::{Lsn, TableId};

use super::access_paths::AccessPaths;
use super::lineage::Landmark;
use super::pgoutput::Oid;
use super::schema::{ColumnNumber, TableSchema};

/// Some objects of the source's catalog have changed.
pub struct CatalogChange {
    pub place: Place,
    pub objects: Vec<Object>,
}

/// Where a change lies in the source's WAL.
///
/// `after_reading` is the number of the last reading of the catalog that lacked the change. Copies
/// and mirrors are dated by the same numbers.
pub enum Place {
    /// After all commits that the stream has passed, and before `until`. Its tables are in
    /// transition meanwhile.
    Between {
        after_reading: u64,
        /// Every transaction that had a part in the change has committed by here.
        until: Lsn,
        /// Between those transactions and `until`, if replicas must be able to tell that a restore
        /// has undone the change.
        landmark: Option<Landmark>,
    },
    /// In the transaction that is being committed. Replicas get the change and the rows together.
    InTransaction { after_reading: u64 },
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
    /// Roles, grants, and whether tables have row security.
    Rights(Box<RightsChange>),
    /// Something that the feeder cannot name, such as a table that came and went.
    Unnamed,
}

/// What the feeder knows of the rows that replicas hold of a table that has changed.
pub enum RowsAfter {
    /// The change has left them right.
    Kept,
    /// They may be wrong, for this reason, and the table must be copied.
    Unknown(String),
    /// The change has replaced them all, with rows that its own transaction brings.
    Follow(NewRows),
}

/// The whole contents of a table, which replicas stage under an id that no definition has yet.
#[derive(Clone, Copy)]
pub struct NewRows {
    pub id: TableId,
    /// Each row has the columns up to this one. Later ones were added after some were sent.
    pub columns_numbered: ColumnNumber,
    /// The transaction has then moved them by whole pages, as `CLUSTER` does.
    pub is_moved: bool,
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
