//! Finds a snapshot of the source that sees just the commits up to one position of the stream, for `verify`.
//!
//! A new slot's snapshot is always a prefix of the WAL. But `SnapBuildInitialSnapshot` lists every recent
//! savepoint that was rolled back, and fails if they are many. An ordinary snapshot is then taken. That
//! may see concurrent commits in another order than the WAL's, so it is held against each of them.

use freshet_translate::Catalog;
use freshet_types::Lsn;

use super::Node;
use super::released::Released;
use crate::slot::SlotSnapshot;
use crate::{Interruption, Result};

/// At finding a moment when no table is changing. Later attempts skip those that are.
const CHOOSY_ATTEMPTS: usize = 9;
const ATTEMPTS_MAX: usize = 100;

/// A snapshot of the source, and what replicas have at that moment.
pub(super) struct Matched {
    pub snapshot: SlotSnapshot,
    pub at: Lsn,
    pub catalog: Catalog,
    /// This is `at` if replicas are sure to have that catalog there.
    pub catalog_at: Lsn,
}

impl Node {
    pub(super) async fn matched_snapshot(&self) -> Result<Matched> {
        let mut has_slot_failed = false;
        for attempt in 0..ATTEMPTS_MAX {
            let began_after = self.released.borrow().passed;
            let of_slot = if has_slot_failed { None } else { SlotSnapshot::take(&self.source).await? };
            has_slot_failed = of_slot.is_none();
            let (snapshot, seen) = match of_slot {
                Some(snapshot) => (snapshot, None),
                None => SlotSnapshot::take_ordinary(&self.source).await.map(|(it, seen)| (it, Some(seen)))?,
            };
            let mut released = self.released.subscribe();
            let released = released.wait_for(|it| it.passed >= snapshot.lsn).await.expect("the node holds the sender");
            let Released { catalog, catalog_since, end, .. } = &*released;
            if catalog.is_hidden() {
                return Err(Interruption::Reconnect("it is being copied afresh; try again once that has ended".into()));
            }
            let (earliest, at) = match seen {
                None => (snapshot.lsn, released.position_of(snapshot.lsn)),
                Some(seen) => (began_after, released.position_seen_by(&seen, began_after)),
            };
            let is_exact = *catalog_since <= earliest;
            let is_settled = is_exact && catalog.tables.values().all(|table| table.transition.is_none());
            if let Some(at) = at.filter(|_| is_settled || attempt >= CHOOSY_ATTEMPTS) {
                // Even at the stream's end the catalog may be later than the snapshot, if no row has followed.
                let catalog_at = if is_exact { at } else { *end + 1 };
                return Ok(Matched { snapshot, at, catalog: catalog.clone(), catalog_at });
            }
        }
        Err(Interruption::Reconnect("none of its snapshots has matched a commit; try again".into()))
    }
}
