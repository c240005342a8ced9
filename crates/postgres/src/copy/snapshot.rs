//! The one snapshot under which a batch of tables, a whole table or a sweep is read.
//!
//! Invariant: a snapshot that was taken on a standby is never exported. A standby keeps all running transactions in a
//! snapshot's list of subtransactions, and `ExportSnapshot` of 16.10 and 17.6 leaves that list out once it counts as
//! overflowed, for which one savepoint is enough. Whoever imports the snapshot takes those transactions for aborted,
//! and writes that as a hint into the standby's pages, where it outlasts their commits.

use freshet_translate::{CopySnapshot, SourceSnapshot};

use crate::connection::{Connection, wal};
use crate::{Result, catalog};

/// So many are taken in the hope of one during which a standby replays nothing.
const SNAPSHOTS_MAX: u32 = 4;

/// A connection whose open transaction has a snapshot.
pub(crate) struct HeldSnapshot {
    pub holder: Connection,
    /// The name by which other connections can share the snapshot. Without one, only the holder can read under it.
    pub name: Option<String>,
}

impl HeldSnapshot {
    /// Begins a transaction on `holder`. Also returns which of the source's transactions its snapshot sees.
    pub async fn take(mut holder: Connection) -> Result<(HeldSnapshot, CopySnapshot)> {
        // In one message, so that a standby replays as little as can be between the two places.
        let begin = format!(
            "BEGIN; SELECT to_json({0}); COMMIT;
             BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY; SELECT to_json({0});
             SELECT json_build_array({1}, {2}, pg_snapshot_xmin(pg_current_snapshot())::text::int8, pg_is_in_recovery())",
            wal::FLUSHED,
            if holder.is_to_primary { "pg_export_snapshot()" } else { "NULL" },
            catalog::SNAPSHOT
        );
        let mut tries = 0;
        loop {
            tries += 1;
            let (before, after, (name, snapshot, oldest, is_standby)): (
                String,
                String,
                (_, SourceSnapshot, u64, bool),
            ) = holder.ask_each(&begin).await?;
            if holder.is_to_primary {
                return Ok((HeldSnapshot { holder, name }, CopySnapshot::OnPrimary(snapshot)));
            }
            // The promotion may have come after this snapshot, but not after the next.
            holder.is_to_primary = !is_standby;
            if is_standby && (before == after || oldest == snapshot.next || tries == SNAPSHOTS_MAX) {
                let (before, after) = (before.parse()?, wal::latest_start_after(after.parse()?));
                let (oldest, next) = (oldest as _, snapshot.next as _);
                return Ok((HeldSnapshot { holder, name }, CopySnapshot::OnStandby { before, after, oldest, next }));
            }
            holder.execute("ROLLBACK").await?;
        }
    }
}
