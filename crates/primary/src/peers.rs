//! What the primary gives other nodes: its durable log, its position, and seeds. It keeps nothing for
//! any of them, so one that is slow or dead costs it nothing.

use std::path::PathBuf;
use std::sync::Arc;

use async_trait::async_trait;
use freshet_log::env::{Listener, Task};
use freshet_stream::peer::{self, Broken, Link, Message, Request, SILENCE_MAX, Service};
use freshet_stream::{lanes, seed, verify};
use freshet_types::{DatabaseId, Fault, Frame, Lsn};

use crate::Primary;

impl Primary {
    pub fn serve_peers(&self, listener: Box<dyn Listener>) -> Task {
        // What an earlier run left is only wasted space, so failing to remove it is no reason to stop.
        let _ = self.node.env.disk.remove_dir(&self.seeds());
        peer::serve(&self.node.env, listener, Arc::new(self.clone()))
    }

    fn seeds(&self) -> PathBuf {
        self.node.options.data.join("seeds")
    }

    async fn send_wal(&self, after: Option<Lsn>, link: &mut Link) -> Result<(), Broken> {
        let (log, durable) = (&self.node.log, self.node.durable_feed.subscribe());
        let (after, end) = (after.unwrap_or_else(|| log.start()), *durable.borrow());
        if after > end {
            return Err(Broken::Peer(format!(
                "its log ends at {end}, before this decoder's {after}; the primary has an old disk, so restore its folder"
            )));
        }
        let pace = self.node.pace.link();
        let reports = async {
            loop {
                if let Message::Position(lsn) = link.receiver.receive(SILENCE_MAX).await? {
                    pace.received(lsn);
                }
            }
        };
        tokio::select! {
            broken = lanes::send_log(log.reader(after)?, durable, &mut link.sender, Frame::compressed, drop) => Err(broken),
            ended = reports => ended,
        }
    }
}

#[async_trait]
impl Service for Primary {
    fn database(&self) -> Option<DatabaseId> {
        Some(self.node.database)
    }

    async fn answer(&self, request: Request, link: &mut Link) -> Result<(), Broken> {
        match request {
            Request::Wal { after } => match self.send_wal(after, link).await {
                Err(Broken::Local(damage @ Fault::Damaged { .. })) => {
                    self.node.env.tasks.halt(damage);
                    Err(Fault::Stopping.into())
                }
                ended => ended,
            },
            Request::Position { .. } => link.sender.send(&Message::Position(self.node.durable.get())).await,
            Request::Seed => {
                let store = self.node.store.clone();
                seed::send(&self.node.env, &self.seeds(), link, move |into| store.checkpoint(into)).await?;
                // The receiver will refuse a damaged seed and ask again, so we had better know too.
                Ok(self.node.store.snapshot().scrub()?)
            }
            Request::Verify => {
                let vantage = self.node.store.vantage();
                verify::answer(&self.node.env, link, vantage.earliest(), |at| vantage.snapshot_at(at)).await
            }
            Request::Commits { .. } | Request::Spools(_) => {
                Err(Broken::Peer("it is the primary; --upstream must name a decoder or a replica".into()))
            }
        }
    }
}
