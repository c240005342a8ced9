//! The [`WalReader`] and its second connection, which carries the backlog until that has caught up.

use bytes::Bytes;
use freshet_env::{Priority, Task};
use freshet_translate::{WalLane, WalReader};
use freshet_types::{Lsn, SourcePosition};
use tokio::sync::{mpsc, oneshot, watch};
use tracing::{info, warn};

use super::Session;
use crate::connection::{Connection, wal};
use crate::slot::Slot;
use crate::walsender::gatherer::Gatherer;
use crate::walsender::{self, Sender};
use crate::{Interruption, Result};

pub(super) struct WalFeed {
    pub reader: WalReader,
    backlog: Option<Backlog>,
}

struct Backlog {
    /// Those that have arrived, and that the reader has not had.
    messages: std::vec::IntoIter<Bytes>,
    arrived: mpsc::Receiver<Vec<Bytes>>,
    ended: oneshot::Receiver<Interruption>,
    _task: Task,
}

impl WalFeed {
    /// Also returns the slot's connection, which carries the live lane.
    pub async fn start(
        session: &Session,
        slot: Slot<'_>,
        sql: &mut Connection,
        position: SourcePosition,
        confirmed: Lsn,
    ) -> Result<(Sender, WalFeed)> {
        let is_job_running = match position.restart.and_then(|restart| restart.latest_old_xid) {
            Some(xid) => wal::is_running(sql, xid).await?,
            None => false,
        };
        let (mut backlog_start, mut backlog) = (WalReader::backlog_start(position, confirmed, is_job_running), None);
        if let Some(from) = backlog_start {
            match slot.start_beside(from).await {
                Ok(sender) => backlog = Some(Backlog::start(session, sender, from)),
                Err(why) => {
                    warn!("commits must wait until the open jobs have been read again, for lack of a sender: {why}");
                    backlog_start = None;
                }
            }
        }
        let reader = WalReader::new(wal::format(sql).await?, position, confirmed, backlog_start);
        Ok((slot.start_physical(reader.live_from()).await?, WalFeed { reader, backlog }))
    }

    /// Gives the reader the next message of the backlog, if one has arrived.
    pub fn push_backlog(&mut self) -> Result<bool> {
        if self.backlog.take_if(|_| !self.reader.has_backlog()).is_some() {
            info!("the open jobs have been read again");
        }
        let Some(message) = self.backlog.as_mut().and_then(|backlog| backlog.messages.next()) else { return Ok(false) };
        Ok(self.reader.push(WalLane::Backlog, message).map(|()| true)?)
    }

    /// Call this only once [`WalFeed::push_backlog`] has no more. Loses nothing if it is cancelled.
    pub async fn await_backlog(&mut self) -> Result<()> {
        let Some(backlog) = self.backlog.as_mut().filter(|_| self.reader.takes_backlog()) else {
            return std::future::pending().await;
        };
        tokio::select! {
            Some(messages) = backlog.arrived.recv() => backlog.messages = messages.into_iter(),
            ended = &mut backlog.ended => {
                return Err(ended.unwrap_or_else(|_| Interruption::Reconnect("the decoder is stopping".into())));
            }
        }
        Ok(())
    }
}

impl Backlog {
    fn start(Session { env, status, .. }: &Session, sender: Sender, from: Lsn) -> Backlog {
        info!(%from, "reading the open jobs again, beside new commits");
        let ((gatherer, arrived), (end, ended), task_env) =
            (Gatherer::new(status.budget.share_bytes), oneshot::channel(), env.clone());
        let status = status.clone();
        let _task = env.spawn("backlog", Priority::Normal, async move {
            // It has no slot, so what it confirms means nothing.
            let (_, unmoving) = watch::channel(SourcePosition::default());
            let Err(interruption) =
                walsender::run(&task_env, sender, from, gatherer, unmoving, &Default::default()).await;
            let _ = end.send(status.sender_failures.note(interruption));
            Ok(())
        });
        Backlog { messages: Vec::new().into_iter(), arrived, ended, _task }
    }
}
