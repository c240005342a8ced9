//! Reads the primary's log, has it sorted, and confirms it.
//!
//! Invariant: a commit is released only once it, every earlier commit and all their spools are synced
//! here. That is also when it is confirmed to the primary. Chunks are offered at once, since they show
//! nothing by themselves.

use std::convert::Infallible;
use std::sync::Arc;

use freshet_env::Env;
use freshet_net::peer::{Broken, Fence, Link, Message, PING_INTERVAL, Request, STALE_AFTER, WalReader, dial};
use freshet_stream::lanes::receive_frames;
use freshet_stream::{Stream, Trouble};
use freshet_types::{DatabaseId, Fault, Record, RecoveryPoint};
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
            return Ok((database, RecoveryPoint { unfinished, ..RecoveryPoint::at(applied) }));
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
            // The last confirmation may have been lost, and a primary that is waiting for it may log no more.
            self.confirm(&mut link, &fence).await?;
            let (mut reported, mut reported_at) = (self.sorter.position(), Instant::now());
            loop {
                let frames = receive_frames(&mut link.receiver, self.sorter.position()).await?;
                let pass = gate.enter(&fence).await?;
                self.sorter.sort(&frames).await?;
                let confirmed = self.confirm(&mut link, &fence).await;
                self.stream.release();
                pass.leave(self.stream.received());
                confirmed?;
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

    /// Every commit on the primary is waiting for this. One that has set no fence waits for nobody.
    async fn confirm(&self, link: &mut Link, fence: &Option<Fence>) -> Result<(), Broken> {
        if fence.is_some() {
            link.sender.send(&self.partial.confirmation(self.sorter.position())).await
        } else {
            Ok(())
        }
    }
}
