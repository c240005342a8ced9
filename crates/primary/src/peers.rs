//! What the primary gives other nodes: its log, its position, and base backups. It keeps nothing for any of
//! them, so one that is slow or dead costs it nothing, so long as some decoder confirms its commits.

use async_trait::async_trait;
use freshet_env::{Priority, WorkerPool};
use freshet_log::Next;
use freshet_net::peer::{Broken, Incarnation, Link, Message, Request, SILENCE_MAX, STALE_AFTER, Service, WalReader};
use freshet_stream::{base_backup, lanes, verify};
use freshet_types::{DatabaseId, Fault, Frame, FrameBuilder, Located, Lsn, Record};
use tokio::sync::watch;
use tokio::time::Instant;

use crate::{Primary, copies};

/// Checkpoints on their way to replicas.
pub const BASE_BACKUPS: &str = "seeds";

impl Primary {
    /// The durable position. With two copies, a decoder first confirms something that was logged after
    /// this call began, so no later primary can have gone further by then.
    pub async fn confirm(&self) -> Result<Lsn, Broken> {
        let node = &self.node;
        if node.options.two_copies {
            let asked = Some(Instant::now());
            let confirmed = tokio::time::timeout(2 * STALE_AFTER, node.durable.reached(node.wal.end() + 1)).await;
            confirmed.map_err(|_| Broken::Peer("no decoder confirms its log".into()))??;
            let mut sole_at = node.copies.sole_at.lock();
            *sole_at = asked.max(*sole_at);
        }
        Ok(node.durable.get())
    }

    async fn admission(&self, decoder: Incarnation) -> Result<Lsn, Broken> {
        let node = &self.node;
        if node.options.two_copies {
            let decided = tokio::time::timeout(SILENCE_MAX / 2, node.copies.decided(decoder));
            let decided = node.halted.run_until_cancelled(decided).await.ok_or(Fault::Stopping)?;
            decided.map_err(|_| Broken::Peer("it has yet to hear from every decoder".into()))?;
        }
        Ok(node.durable.get())
    }

    /// For a decoder that is looking for a place to start.
    async fn send_oldest_wal(&self, link: &mut Link) -> Result<(), Broken> {
        let (log, synced) = (&self.node.log, self.node.synced.subscribe());
        tokio::select! {
            biased;
            broken = lanes::send_log(log.reader(log.start())?, synced, &mut link.sender, Frame::compressed, drop) => Err(broken),
            _ = link.receiver.receive(SILENCE_MAX) => Ok(()),
        }
    }

    async fn send_wal(&self, decoder: WalReader, link: &mut Link) -> Result<(), Broken> {
        let (node, mut after) = (&*self.node, decoder.after);
        self.admit(&decoder)?;
        if let Some(start) = self.clean_start()?.filter(|&start| after < start && start <= decoder.received) {
            link.sender.queue(&Message::Frame(FrameBuilder::new(after).finish_at(start)));
            after = start;
        }

        let (pace, two_copies) = (node.pace.link(), node.options.two_copies);
        let wakers = two_copies.then(|| WorkerPool::start(&node.env, "wal-waker", Priority::Normal));
        let confirm = |through, except: &[Lsn]| {
            if let Some((wakers, _)) = wakers.as_ref().filter(|_| node.copies.counts(decoder.incarnation)) {
                copies::confirm(node, through, except, wakers);
            }
        };
        let reports = async {
            loop {
                match link.receiver.receive(SILENCE_MAX).await? {
                    Message::Position(lsn) => pace.received(lsn),
                    Message::Confirmed(through) => confirm(through, &[]),
                    Message::ConfirmedExcept { through, commits } => confirm(through, &commits),
                    _ => {}
                }
            }
        };
        let (allowance, allowed) = watch::channel(Lsn::ZERO);
        let end = if two_copies { allowed } else { node.synced.subscribe() };
        tokio::select! {
            biased;
            ended = reports => ended,
            never = copies::allow(node, decoder.incarnation, allowance), if two_copies => match never {},
            broken = lanes::send_log(node.log.reader(after)?, end, &mut link.sender, Frame::compressed, drop) => Err(broken),
        }
    }

    fn admit(&self, decoder: &WalReader) -> Result<(), Broken> {
        let (after, end) = (decoder.after, *self.node.synced.borrow());
        if decoder.fence.as_ref().is_some_and(|fence| fence.epoch > self.node.epoch) {
            return Err(Broken::Peer(
                "this decoder is fenced for a later epoch; start the primary with --decoders".into(),
            ));
        }
        if after > end {
            return Err(Broken::Peer(format!(
                "its log ends at {end}, before this decoder's {after}; the primary has an old disk, so start it with --decoders"
            )));
        }
        Ok(())
    }

    /// The start of the WAL, if an epoch begins there, as after a promotion. The transactions that were
    /// open then are aborted, so a decoder that has every commit before it needs nothing else.
    fn clean_start(&self) -> Result<Option<Lsn>, Fault> {
        let start = self.node.log.start();
        let Some(mut reader) = self.node.log.reader(start)? else { return Ok(None) };
        let Next::Frame(frame) = reader.next(Lsn::MAX)? else { return Ok(None) };
        Ok(matches!(frame.records()?[..], [Located { record: Record::Epoch { .. }, .. }]).then_some(start))
    }

    async fn send_log(&self, decoder: Option<WalReader>, link: &mut Link) -> Result<(), Broken> {
        let sending = async {
            match decoder {
                Some(decoder) => self.send_wal(decoder, link).await,
                None => self.send_oldest_wal(link).await,
            }
        };
        self.node.halted.run_until_cancelled(sending).await.unwrap_or(Err(Fault::Stopping.into()))
    }
}

#[async_trait]
impl Service for Primary {
    fn database(&self) -> Option<DatabaseId> {
        Some(self.node.database)
    }

    async fn answer(&self, request: Request, link: &mut Link) -> Result<(), Broken> {
        match request {
            Request::Wal(decoder) => match self.send_log(decoder, link).await {
                Err(Broken::Local(damage @ Fault::Damaged { .. })) => {
                    self.node.env.tasks.halt(damage);
                    Err(Fault::Stopping.into())
                }
                ended => ended,
            },
            Request::Position { .. } => link.sender.send(&Message::Position(self.confirm().await?)).await,
            Request::Admission(decoder) => link.sender.send(&Message::Position(self.admission(decoder).await?)).await,
            Request::BaseBackup if !self.node.is_established() => {
                Err(Broken::Peer("it is waiting for a decoder".into()))
            }
            Request::BaseBackup => {
                let store = self.node.store.clone();
                base_backup::send(&self.node.env, &self.node.options.data.join(BASE_BACKUPS), link, move |into| {
                    store.checkpoint(into)
                })
                .await?;
                // The receiver will refuse a damaged base backup and ask again, so we had better know too.
                Ok(self.node.store.snapshot().scrub()?)
            }
            Request::Verify => {
                let horizon_pin = self.node.store.horizon_pin();
                verify::answer(&self.node.env, link, horizon_pin.earliest(), |at| horizon_pin.snapshot_at(at)).await
            }
            Request::Fence(_)
            | Request::Promote { .. }
            | Request::StatusReports
            | Request::Salvage
            | Request::Vouch(_)
            | Request::Partner(_)
            | Request::Recopy(_) => Err(Broken::Peer("it is the primary".into())),
            Request::Commits { .. } | Request::Spools(_) | Request::Watch { .. } => {
                Err(Broken::Peer("it is the primary; --upstream must name a decoder or a replica".into()))
            }
        }
    }
}
