//! Which of the source's transactions may have spools here. A decoder whose disk is full runs no session, and asks the source
//! about these instead, and about the subtransactions that wrote their last rows: a rollback to a savepoint voids those first.

use freshet_translate::Translator;
use freshet_translate::pgoutput::SourceXid;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tracing::info;

use crate::connection::Connection;
use crate::connection::hosts::choose_host;
use crate::walsender::xact_status;
use crate::{Result, Source};

/// Some are kept after their end, since that may not have reached the disk.
const ENDED_KEPT: usize = 1024;

#[derive(Default)]
pub(crate) struct Jobs {
    whole: Mutex<Seen>,
    writers: Mutex<Seen>,
}

#[derive(Default)]
struct Seen {
    looks: u64,
    /// Each with the last look at which it was seen.
    xids: FxHashMap<SourceXid, u64>,
}

impl Seen {
    fn note(&mut self, present: Vec<SourceXid>) {
        let Seen { looks, xids } = self;
        *looks += 1;
        xids.extend(present.iter().map(|&xid| (xid, *looks)));
        if xids.len() > present.len() + 2 * ENDED_KEPT {
            let mut ends: Vec<u64> = xids.values().copied().filter(|last| last < looks).collect();
            ends.sort_unstable();
            xids.retain(|_, last| *last >= ends[ends.len() - ENDED_KEPT]);
        }
    }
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
        let old = translator.take_old_writers();
        if !old.is_empty() {
            for writer in xact_status::aborted_among(sql, &old).await? {
                let aborted = xact_status::aborted_among(sql, &translator.subtransactions_near(writer)).await?;
                translator.pass_over_savepoint(writer, aborted)?;
            }
        }
        self.whole.lock().note(translator.jobs().collect());
        self.writers.lock().note(translator.last_writers().collect());
        Ok(())
    }

    /// Whether any has aborted, other than those that earlier calls found.
    pub async fn has_any_aborted(&self, source: &Source) -> Result<bool> {
        let lists = [&self.whole, &self.writers];
        let xids = lists.map(|seen| Vec::from_iter(seen.lock().xids.keys().copied())).concat();
        if xids.is_empty() {
            return Ok(false);
        }
        let mut sql = Connection::for_sql(&choose_host(source).await?.server).await?;
        let aborted = xact_status::aborted_among(&mut sql, &xids).await?;
        sql.close().await;
        lists.into_iter().for_each(|seen| seen.lock().xids.retain(|xid, _| !aborted.contains(xid)));
        Ok(!aborted.is_empty())
    }
}
