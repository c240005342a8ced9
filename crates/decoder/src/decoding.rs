//! Reads the primary's log, has it sorted, and confirms it.
//!
//! Invariant: a commit is released only once it, every earlier commit and all their spools are synced
//! here, and the primary has said that they are synced there. That is also when it is confirmed. Chunks
//! are offered at once, since they show nothing by themselves.

use std::convert::Infallible;
use std::sync::Arc;

use freshet_log::Env;
use freshet_stream::lanes::receive_frames;
use freshet_stream::peer::{Broken, Fence, Link, Message, PING_INTERVAL, Request, STALE_AFTER, WalReader, dial};
use freshet_stream::{Stream, Trouble};
use freshet_types::{DatabaseId, Fault, Lsn, Record, RecoveryPoint};
use tokio::time::Instant;

use crate::gate::Gate;
use crate::partial::PartialSpools;
use crate::sorter::Sorter;

/// The primary lets large writers run only so far ahead of our reports, so make one at least this often.
const REPORT_BYTES: u64 = 512 << 10;

/// The first place in the primary's oldest log at which all open transactions are known.
pub(crate) async fn find_start(
    env: &Env,
    source: &str,
    database: Option<DatabaseId>,
) -> Result<(DatabaseId, RecoveryPoint), Broken> {
    let (mut link, database) = dial(env, source, database, Request::Wal(None)).await?;
    loop {
        let frame = match link.receiver.receive(STALE_AFTER).await? {
            Message::Frame(frame) => frame,
            other => return Err(Broken::unexpected(&other)),
        };
        for located in frame.records().map_err(Fault::from)? {
            let (applied, mut unfinished) = match &located.record {
                Record::Running { open } => (located.end(), open.clone()),
                // From before the record, so that replicas which stand there can be served.
                Record::Epoch { after } => (*after, Vec::new()),
                _ => continue,
            };
            unfinished.sort_by_key(|&(xid, _)| xid);
            return Ok((database, RecoveryPoint { applied, unfinished }));
        }
    }
}

pub(crate) struct Decoding {
    pub stream: Stream,
    pub sorter: Sorter,
    pub partial: Arc<PartialSpools>,
}

impl Decoding {
    /// Decodes until the link breaks. Unless the fault was ours, it can be called again.
    pub async fn follow(
        &mut self,
        env: &Env,
        source: &str,
        fence: Option<Fence>,
        gate: &Gate,
        trouble: &Trouble,
    ) -> Broken {
        let following = async {
            let (after, received, incarnation) = (self.sorter.position(), self.stream.received(), gate.incarnation);
            let request = Request::Wal(Some(WalReader { after, received, incarnation, fence: fence.clone() }));
            let (mut link, _) = dial(env, source, Some(self.stream.database()), request).await?;
            let (mut reported, mut reported_at) = (self.sorter.position(), Instant::now());
            let (mut synced, mut confirmed) = (Lsn::ZERO, Lsn::ZERO);
            loop {
                let frames =
                    receive_frames(&mut link.receiver, self.sorter.position(), |through| synced = through).await?;
                let pass = gate.enter(&fence).await?;
                // Only the first frames show that the primary's log goes on from ours.
                let heard = if confirmed > Lsn::ZERO { synced } else { Lsn::ZERO };
                let earlier = self.settle(&mut link, &fence, heard, &mut confirmed).await;
                self.sorter.sort(&frames).await?;
                let these = self.settle(&mut link, &fence, synced, &mut confirmed).await;
                pass.leave(self.stream.received());
                earlier.and(these)?;
                trouble.clear();

                // A slow disk here holds back the primary's large writers, and not its small ones.
                let taken = self.sorter.taken().max(reported);
                if taken - reported >= REPORT_BYTES || reported_at.elapsed() >= PING_INTERVAL {
                    (reported, reported_at) = (taken, Instant::now());
                    link.sender.send(&Message::Position(taken)).await?;
                }
            }
        };
        let Err(broken): Result<Infallible, Broken> = following.await;
        broken
    }

    /// Confirms and releases what both disks have. Every commit on the primary is waiting for this, unless
    /// it has set no fence.
    async fn settle(
        &self,
        link: &mut Link,
        fence: &Option<Fence>,
        synced: Lsn,
        confirmed: &mut Lsn,
    ) -> Result<(), Broken> {
        let through = self.sorter.position().min(synced);
        let is_news = std::mem::replace(confirmed, through) < through && fence.is_some();
        let sent = if is_news { link.sender.send(&self.partial.confirmation(through)).await } else { Ok(()) };
        self.stream.release(through);
        sent
    }
}
