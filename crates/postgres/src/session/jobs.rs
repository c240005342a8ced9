//! Which of the source's transactions may have spools here. A decoder whose disk is full runs no session, and asks the source
//! about these instead.

use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tracing::info;

use crate::source::{Connection, choose_host, xact_status};
use crate::translate::Translator;
use crate::translate::pgoutput::SourceXid;
use crate::{Result, Source};

/// Some are kept after their end, since that may not have reached the disk.
const ENDED_KEPT: usize = 1024;

#[derive(Default)]
pub(crate) struct Jobs(Mutex<Seen>);

#[derive(Default)]
struct Seen {
    looks: u64,
    /// Each with the last look at which it was open.
    jobs: FxHashMap<SourceXid, u64>,
}

impl Jobs {
    /// Call this at least once for each frame that fills, and whenever something has been spilled.
    pub(super) async fn look(&self, translator: &mut Translator, sql: &mut Connection) -> Result<()> {
        let old = translator.take_old_jobs();
        if !old.is_empty() {
            for xid in xact_status::aborted_among(sql, &old).await? {
                info!("passing over the source's transaction {xid}, which has been rolled back");
                translator.pass_over(xid);
            }
        }
        let Seen { looks, jobs } = &mut *self.0.lock();
        *looks += 1;
        jobs.extend(translator.jobs().map(|xid| (xid, *looks)));
        if jobs.len() > translator.jobs().count() + 2 * ENDED_KEPT {
            let mut ends: Vec<u64> = jobs.values().copied().filter(|last| last < looks).collect();
            ends.sort_unstable();
            jobs.retain(|_, last| *last >= ends[ends.len() - ENDED_KEPT]);
        }
        Ok(())
    }

    /// Whether any has aborted, other than those that earlier calls found.
    pub async fn has_any_aborted(&self, source: &Source) -> Result<bool> {
        let jobs: Vec<_> = self.0.lock().jobs.keys().copied().collect();
        if jobs.is_empty() {
            return Ok(false);
        }
        let mut sql = Connection::for_sql(&choose_host(source).await?.server).await?;
        let aborted = xact_status::aborted_among(&mut sql, &jobs).await?;
        sql.close().await;
        self.0.lock().jobs.retain(|xid, _| !aborted.contains(xid));
        Ok(!aborted.is_empty())
    }
}
