//! Lets a read by key pass the engine by.
//!
//! Most rows of a large table are only in segments, yet proving that takes two cursors over the engine.
//! A table that has indexes also has [filters of its keys there](Recent), which say so far sooner.

use std::sync::Arc;

use freshet_types::TableId;

use super::Snapshot;
use crate::indexes::Recent;
use crate::segments::Shown;
use crate::shared::{Shared, VersionCursor};
use crate::transactions::StatusLookup;

/// Reads one table's rows of which the engine has no version that matters to a snapshot.
pub struct SettledRows {
    recent: Arc<Recent>,
    versions: Option<VersionCursor>,
}

impl SettledRows {
    /// `None` unless the table's keys in the engine are known.
    pub fn new(snapshot: &Snapshot, table: TableId) -> Option<SettledRows> {
        let is_of_use = snapshot.own.is_none() && snapshot.shared.engine.manifest.may_have_segments;
        Some(SettledRows { recent: is_of_use.then(|| snapshot.shared.indexes.recent_keys(table))??, versions: None })
    }

    /// A cursor that has all the key's versions, unless the engine may have one.
    pub fn cursor_for(&mut self, snapshot: &Snapshot, key: &[u8]) -> Option<&mut VersionCursor> {
        // The segments are taken after `recent`, and so have whatever a fold has moved out of that.
        let open = || {
            let Shared { engine, visibility, .. } = &*snapshot.shared;
            let transactions = visibility.transactions.load();
            let cursor = engine.segments_cursor(engine.manifest.set(), Shown(snapshot.pin.lsn, transactions.clone()));
            VersionCursor { statuses: StatusLookup::new(transactions), cursor }
        };
        (!self.recent.may_have(key)).then(|| self.versions.get_or_insert_with(open))
    }
}
