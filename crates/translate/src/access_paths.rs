//! A table's [indexes and partition bounds](freshet_types::access_paths), as the decoder keeps them.
//!
//! They are no part of its schema, so a change of them starts no transition, and makes no query
//! wait. While the stream is somewhere between two versions, replicas have [what holds of
//! both](AccessPaths::shared_with).

use std::collections::BTreeMap;

use freshet_types::Format;
use freshet_types::access_paths::{Bound, Partitioning, SourceIndex};
use freshet_types::change::ROW_BYTES_MAX;
use serde::{Deserialize, Serialize};

use super::pgoutput::{Oid, SourceXid};
use super::schema::TableSchema;
use super::system_catalog::rows::PgIndex;

/// What one table's access paths may add to its definition.
const BYTES_MAX: usize = 4 << 20;
/// A generous bound on a child's name in its parent's definition.
const CHILD_BYTES: usize = 272;

/// The indexes and partition bounds of one table.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct AccessPaths {
    pub indexes: Vec<SourceIndex>,
    /// Without its bounds.
    partitioning: Option<Partitioning>,
    /// By partition.
    bounds: BTreeMap<Oid, Bound>,
    /// Replicas are not told of it.
    #[serde(default)]
    pub(crate) clustering: Clustering,
}

/// What `pg_index` shows of whether a table has been clustered.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Clustering {
    has_marked_index: bool,
    /// Each index, and the transaction that last wrote its row.
    writers: Vec<(Oid, SourceXid)>,
}

impl Clustering {
    /// `indexes` are all those of one table.
    pub fn of(indexes: &[PgIndex]) -> Clustering {
        Clustering {
            has_marked_index: indexes.iter().any(|index| index.indisclustered),
            writers: indexes.iter().map(|index| (index.indexrelid, index.xmin)).collect(),
        }
    }

    /// Whether a later state lacks one of these indexes, which may have been marked meanwhile.
    pub fn loses_an_index_until(&self, later: &Clustering) -> bool {
        self.writers.iter().any(|old| later.writers.iter().all(|new| new.0 != old.0))
    }

    /// Whether `CLUSTER` may have run, by an index that stays, between this state and a later one.
    pub fn may_have_run_until(&self, later: &Clustering) -> bool {
        let is_rewritten = |old: &(Oid, SourceXid)| later.writers.iter().any(|new| new.0 == old.0 && new.1 != old.1);
        self.has_marked_index || later.has_marked_index || self.writers.iter().any(is_rewritten)
    }
}

impl AccessPaths {
    /// The access paths of the table with this schema, or none if its definition has no room for them.
    pub(crate) fn new(
        schema: &TableSchema,
        mut indexes: Vec<SourceIndex>,
        partitioning: Option<Partitioning>,
        bounds: BTreeMap<Oid, Bound>,
        clustering: Clustering,
    ) -> AccessPaths {
        indexes.shrink_to_fit();
        let paths = AccessPaths { indexes, partitioning, bounds, clustering };
        let taken = schema.definition_bytes() + CHILD_BYTES * schema.children.len();
        let room = ROW_BYTES_MAX.saturating_sub(taken).min(BYTES_MAX);
        if Format::NEW.encode(&paths).len() <= room {
            paths
        } else {
            AccessPaths { clustering: paths.clustering, ..AccessPaths::default() }
        }
    }

    /// What is true all the way from these to the `later` ones, in the names of the later.
    pub fn shared_with(&self, later: &AccessPaths) -> AccessPaths {
        let is_old = |index: &&SourceIndex| self.indexes.binary_search_by_key(&index.oid, |old| old.oid).is_ok();
        let indexes = later.indexes.iter().filter(is_old).cloned().collect();
        // A bound also says what the default partition lacks, so the bounds stand or fall together.
        if self.partitioning == later.partitioning && self.bounds == later.bounds {
            AccessPaths { indexes, ..later.clone() }
        } else {
            AccessPaths { indexes, clustering: later.clustering.clone(), ..AccessPaths::default() }
        }
    }

    /// The table's partitioning as replicas have it, with a bound for each of these children.
    pub fn partitioning(&self, children: impl Iterator<Item = Oid>) -> Option<Partitioning> {
        let partitioning = self.partitioning.clone()?;
        Some(Partitioning { bounds: children.map(|child| self.bounds.get(&child).cloned()).collect(), ..partitioning })
    }
}
