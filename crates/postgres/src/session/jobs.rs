//! Which of the source's transactions may have spools here. A decoder whose disk is full runs no session, and asks the source
//! about these instead, and about the subtransactions that wrote their last rows: a rollback to a savepoint voids those first.

use std::collections::BTreeMap;

use freshet_stream::Stream;
use freshet_translate::pgoutput::SourceXid;
use freshet_translate::{ResumingJobs, SavedJob, Spill, Translator};
use freshet_types::{Bookmark, Fault, Lsn, Xid};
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
    /// Those that the last session left in its bookmarks, until this one takes them up.
    pub(super) states: Mutex<BTreeMap<Xid, SavedJob>>,
    /// Every node has synced their spools up to this position of the stream.
    pub synced: Mutex<Lsn>,
    /// Those that the slot has outrun, and that this session could not resume.
    pub(super) lost: Mutex<Vec<SourceXid>>,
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
    /// Finds the bookmarks from which a new session may go on. The jobs' states are put away until it does.
    pub fn find_bookmarks(&self, stream: &Stream, spill: &Spill) -> Result<Vec<Bookmark>, Fault> {
        let (mut bookmarks, mut states) = (Vec::new(), BTreeMap::new());
        for bookmark in stream.bookmarks() {
            let mut bookmark = bookmark?;
            let xid = bookmark.xid;
            let state = ResumingJobs::put_away(&mut bookmark, |end| stream.bookmark_ending(xid, end), spill)?;
            states.extend(state.map(|state| (xid, state)));
            bookmarks.push(bookmark);
        }
        *self.states.lock() = states;
        Ok(bookmarks)
    }

    /// In plain words, that some will cost a copy, if any will.
    pub fn lost_in_words(&self) -> Option<String> {
        let lost = self.lost.lock();
        let (first, others) = lost.split_first()?;
        let others = if others.is_empty() { String::new() } else { format!(", like {} more,", others.len()) };
        Some(format!(
            "the source's open transaction {first}{others} could not be resumed, and the slot has moved past its start; \
             if it commits, the tables that it has written will be copied"
        ))
    }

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
