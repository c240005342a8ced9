//! Reads the primary's log and sends each record its way.
//!
//! Invariant: a commit is released only once it, every earlier commit and all their spools are synced
//! here. That is also when it is confirmed to the primary. Chunks are offered at once, since they show
//! nothing by themselves.
//!
//! After a restart the log is read again from the oldest record that was still in memory at the last
//! checkpoint. Whatever the commit log or a spool holds already is skipped.

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use freshet_log::Env;
use freshet_log::env::Task;
use freshet_stream::lanes::receive_frames;
use freshet_stream::peer::{Broken, Fence, Link, Message, PING_INTERVAL, Request, STALE_AFTER, WalReader, dial};
use freshet_stream::{Marks, Stream, Trouble};
use freshet_types::{DatabaseId, Fault, Frame, FrameBuilder, Lsn, Record, RecoveryPoint};
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::DecoderOptions;
use crate::gate::Gate;
use crate::partial::PartialSpools;
use crate::reorder_buffer::{Limits, ReorderBuffer};
use crate::sealers::Sealers;

/// Left out of the budget for code, stacks, the allocator's slack and each link's buffers.
const OVERHEAD_BYTES: u64 = 96 << 20;
const QUEUE_BYTES_MIN: u64 = 1 << 20;
/// The primary lets large writers run only so far ahead of our reports, so make one at least this often.
const REPORT_BYTES: u64 = 512 << 10;
const COMMIT_FRAME_BYTES: usize = 1 << 20;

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
    stream: Stream,
    /// The end of what has been read.
    position: Lsn,
    partial: Arc<PartialSpools>,
    buffer: ReorderBuffer,
    /// The buffer's size, for the node's status.
    buffered_bytes: Arc<AtomicU64>,
    sealers: Sealers,
    /// Every record before this is in the stream, or in the sealers' queues.
    handed_over: Arc<Mutex<Lsn>>,
    tasks: Vec<Task>,
}

impl Decoding {
    pub fn start(
        env: &Env,
        options: &DecoderOptions,
        stream: Stream,
        resume: Lsn,
        partial: Arc<PartialSpools>,
        buffered_bytes: Arc<AtomicU64>,
    ) -> Decoding {
        let share = (options.memory_bytes.saturating_sub(OVERHEAD_BYTES) / 3)
            .max(QUEUE_BYTES_MIN)
            .min(options.memory_bytes / 3);
        let limits = Limits { budget_bytes: share, chunk_bytes: options.chunk_bytes, chunk_age: options.chunk_age };
        let (sealers, mut tasks) = Sealers::start(env, &stream, share);
        let handed_over = Arc::new(Mutex::new(resume));
        tasks.extend(stream.maintain({
            let (handed_over, unsealed) = (handed_over.clone(), sealers.unsealed.clone());
            move || {
                // In the order that records travel, so that none can slip past both.
                let handed_over = *handed_over.lock();
                Marks { needed: Lsn::MAX, resume: unsealed.oldest().map_or(handed_over, |it| it.min(handed_over)) }
            }
        }));
        Decoding {
            stream,
            position: resume,
            partial,
            buffer: ReorderBuffer::new(limits),
            buffered_bytes,
            sealers,
            handed_over,
            tasks,
        }
    }

    pub async fn stop(self) {
        for task in self.tasks {
            task.stop().await;
        }
    }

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
            let (after, received, incarnation) = (self.position, self.stream.received(), gate.incarnation);
            let request = Request::Wal(Some(WalReader { after, received, incarnation, fence: fence.clone() }));
            let (mut link, _) = dial(env, source, Some(self.stream.database()), request).await?;
            // The last confirmation may have been lost, and a primary that is waiting for it may log no more.
            self.confirm(&mut link, &fence).await?;
            let (mut reported, mut reported_at) = (self.position, Instant::now());
            loop {
                let frames = receive_frames(&mut link.receiver, self.position).await?;
                let pass = gate.enter(&fence).await?;
                self.decode(&frames).await?;
                let confirmed = self.confirm(&mut link, &fence).await;
                self.stream.release();
                pass.leave(self.stream.received());
                confirmed?;
                trouble.clear();

                // A slow disk here holds back the primary's large writers, and not its small ones.
                let taken = self.sealers.unsealed.oldest().unwrap_or(self.position).max(reported);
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
        if fence.is_some() { link.sender.send(&self.partial.confirmation(self.position)).await } else { Ok(()) }
    }

    /// On return the commit log is synced through the end of the frames, even if they held no record for it.
    async fn decode(&mut self, frames: &[Frame]) -> Result<(), Fault> {
        let (received, now) = (self.stream.received(), Instant::now());
        let (mut commits, mut building, mut finishing) = (Vec::new(), FrameBuilder::new(received), Vec::new());
        for frame in frames {
            for located in frame.records()? {
                if let Some(xid) = located.record.spool() {
                    self.buffer.push(xid, located, now)?;
                    self.seal_evicted(now).await?;
                    continue;
                }
                let is_new = located.start >= received;
                match located.record {
                    Record::StreamCommit { xid, last } => {
                        // Even for a commit that we hold: damage may have cost its spool the tail.
                        if let Some(tail) = self.buffer.take(xid) {
                            self.sealers.seal(tail).await?;
                        }
                        if is_new {
                            finishing.push(self.sealers.finish(xid, last).await?);
                        }
                    }
                    Record::StreamAbort { xid } => drop(self.buffer.take(xid)),
                    _ => {}
                }
                if is_new {
                    building.place(&located);
                }
            }
            if building.payload_bytes() >= COMMIT_FRAME_BYTES {
                let next = FrameBuilder::new(building.end());
                commits.push(std::mem::replace(&mut building, next).finish().compressed());
            }
            self.position = frame.end;
            self.stream.count(|totals| totals.received_bytes += frame.payload.len() as u64);
        }
        self.seal_evicted(now).await?;
        if self.position > building.start() {
            commits.push(building.finish_at(self.position).compressed());
        }

        for finished in finishing {
            finished.await.map_err(|_| Fault::Stopping)?;
        }
        if !commits.is_empty() {
            self.stream.append_commits(&commits)?;
            self.stream.sync_commits()?;
        }
        *self.handed_over.lock() = self.buffer.oldest().unwrap_or(self.position);
        Ok(())
    }

    async fn seal_evicted(&mut self, now: Instant) -> Result<(), Fault> {
        for evicted in self.buffer.poll_evicted(now) {
            self.sealers.seal(evicted).await?;
        }
        self.buffered_bytes.store(self.buffer.memory_bytes(), Relaxed);
        Ok(())
    }
}
