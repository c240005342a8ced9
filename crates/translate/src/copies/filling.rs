//! What the catalog records of a table's copy while that is under way.

use serde::{Deserialize, Serialize};

use super::ranged::RangedCopy;

/// The copy that fills a table's present id.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Filling {
    /// Only the session that has taken the snapshot can finish it.
    AtOneSnapshot,
    InRanges(Box<RangedCopy>),
}
