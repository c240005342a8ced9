//! A cap on the WAL that our slot holds on the source. A full disk there stops the application, while a lost slot
//! costs only a fresh copy. Only a running decoder can enforce this; `max_slot_wal_keep_size` covers one that is down.

use freshet_types::DatabaseId;
use tracing::error;

use super::ownership::Witness;
use super::slot::Slot;
use super::{hosts, in_time, slot_names, wal};
use crate::{Interruption, Result, Source};

/// Ends a session whose slot holds too much, so that the slot can be dropped.
pub(super) fn check(source: &Source, retained_bytes: u64) -> Result<()> {
    match retained_bytes <= source.wal_bytes_max {
        true => Ok(()),
        false => Err(Interruption::Reconnect("our slot holds more WAL than --max-source-wal allows".into())),
    }
}

/// Drops the slot if it holds too much. One that another decoder is using, or that is not ours, is left alone.
pub(crate) async fn enforce(source: &Source, database: DatabaseId, witness: Witness) -> Result<()> {
    let source = hosts::choose_host(source).await?;
    let mut slot = in_time(Slot::claim(&source)).await?;
    let retained = format!(
        "SELECT greatest({} - restart_lsn, 0) FROM pg_replication_slots WHERE {}",
        wal::FLUSHED,
        slot_names::is_named_in_sql(&source, source.front_end)
    );
    let retained_bytes = slot.connection.ask::<Option<u64>>(&retained).await?.unwrap_or(0);
    if slot.database == database && retained_bytes > source.wal_bytes_max {
        slot.clear(witness).await?;
        error!(
            "dropped the slot, which held {} MB of WAL on the source, and so all tables must be copied afresh; \
             if the source has room for more, raise --max-source-wal",
            retained_bytes / 1_000_000
        );
    }
    Ok(())
}
