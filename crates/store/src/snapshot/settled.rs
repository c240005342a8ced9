//! Lets a read by key pass the engine by.
//!
//! Most rows of a large table are only in segments, yet proving that takes two cursors over the engine.
//! A table that has indexes also has [filters of its keys there](Recent), which say so far sooner.

use std::sync::Arc;

use freshet_segments::{Version, is_whole_row};
use freshet_types::{Fault, Op, TableId};

use super::Snapshot;
use crate::combine::is_committed_by;
use crate::indexes::Recent;
use crate::segments::SegmentSet;
use crate::shared::Shared;
use crate::transactions::StatusLookup;

/// Reads one table's rows of which the engine has no version that matters to a snapshot.
pub struct SettledRows<'a> {
    snapshot: &'a Snapshot,
    table: TableId,
    /// `None` unless the table's keys in the engine are known.
    known: Option<Known>,
}

struct Known {
    statuses: StatusLookup,
    recent: Arc<Recent>,
    set: Arc<SegmentSet>,
}

/// What the segments alone say of a key.
pub enum Settled {
    Row(Vec<u8>),
    Absent,
    /// The engine may have a version, or the row is made of several.
    Unknown,
}

impl<'a> SettledRows<'a> {
    /// Takes the table's filters and segments as they are now.
    pub fn new(snapshot: &'a Snapshot, table: TableId) -> SettledRows<'a> {
        let Shared { engine, visibility, indexes, .. } = &*snapshot.shared;
        let is_of_use = snapshot.own.is_none() && engine.manifest.may_have_segments;
        // The segments are taken last. They then have whatever a fold has moved out of `recent`, and no
        // void version of a transaction that has been retired.
        let known = is_of_use.then(|| indexes.recent_keys(table)).flatten().map(|recent| Known {
            recent,
            statuses: StatusLookup::new(visibility.transactions.load()),
            set: engine.manifest.set(),
        });
        SettledRows { snapshot, table, known }
    }

    /// The row that the snapshot shows at `key`.
    pub fn find(&mut self, key: &[u8]) -> Result<Settled, Fault> {
        let Shared { engine, indexes, .. } = &*self.snapshot.shared;
        indexes.note_read_by_key(&engine.manifest, self.table, key);
        engine.manifest.damage.note(self.find_in_segments(key))
    }

    fn find_in_segments(&mut self, key: &[u8]) -> Result<Settled, Fault> {
        let Some(Known { statuses, set, .. }) = self.known.as_mut().filter(|known| !known.recent.may_have(key)) else {
            return Ok(Settled::Unknown);
        };
        let (lsn, mut pieces) = (self.snapshot.pin.lsn, set.around(self.table, key));
        pieces.retain(|piece| piece.may_show(statuses.transactions(), lsn));
        let (mut newest, mut found) = (None, Settled::Absent);
        for piece in &pieces {
            if piece.summary().row_tree.is_none() {
                return Ok(Settled::Unknown);
            }
            // A key that is sought mostly exists, so a lone piece's filter would be asked in vain.
            if pieces.len() > 1 && !piece.segment.may_hold_key(key)? {
                continue;
            }
            piece.segment.each_version_of(key, |Version { head, row }| {
                let shows = is_committed_by(statuses.of_head(head), lsn);
                if shows && Some(head.position) > newest {
                    newest = Some(head.position);
                    found = match head.op {
                        op if is_whole_row(op) => Settled::Row(row.to_vec()),
                        Op::Delete => Settled::Absent,
                        _ => Settled::Unknown,
                    };
                }
                !shows
            })?;
        }
        Ok(found)
    }
}
