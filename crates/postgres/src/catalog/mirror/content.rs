//! What the decoder keeps of a part of the mirror that it has read. Only replicas have the rows.

use std::collections::BTreeMap;
use std::time::Duration;

use freshet_types::mirror::PageId;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use tokio::time::Instant;

use super::trouble::Gaps;

/// A shard or a patch as it has been read.
#[derive(Serialize, Deserialize)]
pub(super) struct Content {
    /// By relation. `None` for one with a row that cannot be carried.
    pub pages: BTreeMap<String, Option<Vec<PageId>>>,
    /// The views whose texts are not yet known to have the names of the snapshot.
    #[serde(skip)]
    pub unchecked_views: Vec<PrintedView>,
    /// The same for functions.
    #[serde(skip)]
    pub unchecked_routines: Vec<PrintedRoutine>,
    #[serde(skip)]
    pub gaps: Gaps,
    /// A later reading may fill some of those, with no change on the source.
    pub has_gaps: bool,
    #[serde(serialize_with = "to_age", deserialize_with = "from_age")]
    pub read_at: Instant,
    /// No look at the catalog has followed its reading.
    pub is_unconfirmed: bool,
}

impl Content {
    /// The size of the texts that are held until they have been checked.
    pub fn unchecked_bytes(&self) -> usize {
        let views = self.unchecked_views.iter().flat_map(|view| &view.row);
        views.chain(self.unchecked_routines.iter().map(|routine| &routine.definition)).map(String::len).sum()
    }
}

/// A view's query, and its digests from before that was printed.
pub(super) struct PrintedView {
    pub digests: Option<(i64, String)>,
    /// Its oid, schema, name, options and query.
    pub row: [String; 6],
}

/// A function's definition, with what `view-names.sql` said of it beforehand.
pub(super) struct PrintedRoutine {
    pub digests: (i64, String),
    pub oid: String,
    /// With its schema.
    pub name: String,
    /// A JSON object.
    pub definition: String,
}

/// Saves a content only if it is whole. The reasons for gaps may quote anything, and are tried again anyway.
pub(super) fn if_whole<S: Serializer>(content: &Option<Content>, serializer: S) -> Result<S::Ok, S::Error> {
    content.as_ref().filter(|it| it.gaps.is_empty() && it.unchecked_bytes() == 0).serialize(serializer)
}

fn to_age<S: Serializer>(instant: &Instant, serializer: S) -> Result<S::Ok, S::Error> {
    instant.elapsed().serialize(serializer)
}

fn from_age<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Instant, D::Error> {
    Duration::deserialize(deserializer).map(|age| earlier(Instant::now(), age))
}

/// The moment so long before another, if the clock reaches back so far.
pub(super) fn earlier(instant: Instant, by: Duration) -> Instant {
    instant.checked_sub(by).unwrap_or(instant)
}
