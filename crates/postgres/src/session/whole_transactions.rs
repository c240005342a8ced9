//! Asks `pgoutput` for whole transactions while some table would [starve](freshet_translate::Starving) otherwise.
//!
//! ```text
//! a table starves → a sender that streams nothing → the table is whole, and not migrated for a while → one that streams
//! ```
//!
//! Meanwhile a large transaction leaves the source only at its commit, and later commits wait for it.

use std::collections::BTreeSet;
use std::time::Duration;

use freshet_translate::pgoutput::Oid;
use freshet_translate::{Rows, Translator};
use parking_lot::Mutex;
use tokio::time::Instant;
use tracing::warn;

use crate::{Interruption, Result};

/// For how long the tables must be left alone. That doubles whenever one starves again, up to the most.
const CALM_MIN: Duration = Duration::from_secs(10);
const CALM_MAX: Duration = Duration::from_secs(1280);

/// What one session leaves to the next. A decoder that restarts or takes over finds it out anew.
#[derive(Default)]
pub(crate) struct WholeTransactions(Mutex<State>);

#[derive(Default)]
struct State {
    /// Empty while jobs are streamed.
    starving: BTreeSet<Oid>,
    calm: Duration,
    /// The sum of the versions of those tables' schemas.
    versions: u64,
    /// When one of them was last migrated, or lacked its rows.
    disturbed_at: Option<Instant>,
}

impl WholeTransactions {
    /// Whether the next sender must stream no open transaction.
    pub fn are_needed(&self) -> bool {
        !self.0.lock().starving.is_empty()
    }

    /// Fails once it is time for a sender of the other kind.
    pub fn tend(&self, Translator { log, tables, .. }: &mut Translator) -> Result<()> {
        let (mut state, known, now) = (self.0.lock(), &log.catalog().tables, Instant::now());
        if let Some(first) = tables.starving.tables.iter().find_map(|oid| known.get(oid)) {
            warn!(
                "table {} is migrated again and again beside jobs that roll back savepoints, \
                 so until that ends the source will send no open transaction",
                first.schema.name()
            );
            let is_relapse = state.disturbed_at.is_some_and(|at| now - at < 2 * CALM_MAX);
            state.calm = if is_relapse { (2 * state.calm).min(CALM_MAX) } else { CALM_MIN };
            (state.starving, state.disturbed_at) = (std::mem::take(&mut tables.starving.tables), Some(now));
            return Err(Interruption::Reconnect("a table can be copied only beside whole transactions".into()));
        }
        if state.starving.is_empty() {
            return Ok(());
        }
        let starving = || state.starving.iter().filter_map(|oid| known.get(oid));
        let lacks_rows = starving().any(|table| matches!(table.rows, Rows::Stale(_)) && table.schema.can_stream());
        let versions = starving().map(|table| table.version).sum();
        if std::mem::replace(&mut state.versions, versions) != versions || lacks_rows {
            state.disturbed_at = Some(now);
        }
        if state.disturbed_at.is_some_and(|at| now - at < state.calm) {
            return Ok(());
        }
        state.starving.clear();
        Err(Interruption::Reconnect("the migrations have ended, and it may stream again".into()))
    }
}
