//! The task that keeps [marks](super) close to the latest commit. It runs only in a store that has some.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use freshet_types::Fault;
use tokio::task::yield_now;
use tokio::time::sleep;

use super::TableMarks;
use crate::Snapshot;
use crate::shared::{Shared, TaskAccess};

const TICK: Duration = Duration::from_millis(100);
/// A table that no reader has come to for so many ticks loses its marks.
const UNUSED_TICKS_MAX: u64 = 6000;

/// Visits every region at each tick.
pub async fn keep_marking(access: TaskAccess) -> Result<(), Fault> {
    loop {
        sleep(TICK).await;
        let tick = access.with(|shared| Ok(shared.visibility.marks.tick.fetch_add(1, Relaxed) + 1))?;
        for marks in access.with(|shared| Ok(review_tables(shared, tick)))? {
            for region in &marks.regions {
                access.with_handle(|shared| {
                    region.tend(&marks, &Snapshot::new(shared.clone()), tick);
                    Ok(())
                })?;
            }
            yield_now().await;
        }
    }
}

/// Returns the tables that are to have marks now.
fn review_tables(shared: &Shared, tick: u64) -> Vec<Arc<TableMarks>> {
    let (marks, manifest) = (&shared.visibility.marks, &shared.engine.manifest);
    let set = manifest.set();
    for known in marks.tables.load().values() {
        let versions = set.of(known.table).totals().versions;
        if versions == 0 || known.used_at.load(Relaxed) + UNUSED_TICKS_MAX < tick {
            marks.forget(known.table);
        }
    }
    marks.tables.load().values().cloned().collect()
}
