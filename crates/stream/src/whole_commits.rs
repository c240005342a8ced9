//! Opens a stream whose owner has relied on its commits, though it synced their spools only at the same time as the commit log,
//! and wrote no index for them.
//!
//! The owner shows a commit only once all those syncs have ended. So after a crash each commit that was shown has its chunks in
//! its spool's files, where they are found by their headers and held against the commit's checksum. A commit that lacks any was
//! never shown. It is part of the log's torn tail, and is dropped with all that follows.

use freshet_log::Next;
use freshet_types::{Fault, Lsn};

use crate::Stream;

impl Stream {
    /// Makes the spools of the commits after the checkpoint at `checkpointed` whole and durable. If one cannot be, the commit log is cut
    /// before it, and the result is false: the stream must then be opened again.
    pub(crate) fn complete_commits(&self, checkpointed: Lsn) -> Result<bool, Fault> {
        let commits = Vec::from_iter(self.spool_table().committed_after(checkpointed).cloned());
        for commit in commits.into_iter().filter(|commit| !commit.is_whole()) {
            commit.spool.salvage()?;
            if commit.spool.progress() != commit.last {
                return self.drop_commits_from(commit.at).map(|()| false);
            }
            commit.spool.flush()?;
        }
        Ok(true)
    }

    /// Drops the frame with the record that ends `at` there, and all later ones.
    fn drop_commits_from(&self, at: Lsn) -> Result<(), Fault> {
        let frame = self.read_commits(Lsn(at.0 - 1))?.map(|mut reader| reader.next(self.received())).transpose()?;
        let Some(Next::Frame(frame)) = frame else { unreachable!("the commit has just been read from the log") };
        self.0.writer.lock().as_mut().ok_or(Fault::Stopping)?.truncate(frame.start)
    }
}
