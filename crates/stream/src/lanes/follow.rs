//! The receiving ends of the lanes. They write to the node's own stream and offer that to its
//! readers at once. Nothing is synced here: all of it can be fetched again.

use std::convert::Infallible;
use std::sync::Arc;

use freshet_env::Moment;
use freshet_net::peer::{
    Broken, Link, Message, PING_INTERVAL, ProgressReport, Receiver, Request, STALE_AFTER, Sender, dial,
};
use freshet_net::trace::{Stage, Trace};
use freshet_types::{Comparison, Fault, Frame, Lsn, Record, Term, Tip, Xid};
use parking_lot::Mutex;
use tokio::task::yield_now;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::LISTENING_INTERVAL;
use super::aside::Aside;
use super::pieces::Joiner;
use super::progress::hear_reports;
use crate::Stream;

/// The commit lane asks for room again after this much, which may list a spool for every twenty bytes.
const PORTION_BYTES: usize = 32 << 10;
/// To ask for room takes a look at every spool that waits. The bulk lane spends only one part in so many of its time on that.
const ASKING_DIVISOR: u32 = 8;

/// The follower's say in how fast the lanes run.
pub trait Consumer: Send + Sync + 'static {
    /// The follower's own peer address.
    fn address(&self) -> String;

    /// Called for each batch that the commit lane has appended.
    fn on_commits(&self, bytes: u64);

    /// Called for each piece of a chunk that is not whole yet.
    fn on_piece(&self) {}

    fn has_room_for_commits(&self) -> bool;

    fn has_room_for_chunks(&self) -> bool;

    /// Whether the commit lane, which has no room and has put this many bytes [aside](super::aside), may go on with that.
    fn may_put_commits_aside(&self, _bytes: u64) -> bool {
        false
    }

    fn may_put_chunks_aside(&self, _bytes: u64) -> bool {
        false
    }
}

type Ended = Result<Infallible, Broken>;

/// Fills a stream from upstreams. Each lane runs until it breaks, and resumes where the stream stands.
pub struct Follower {
    stream: Stream,
    consumer: Arc<dyn Consumer>,
    /// Held from reading the commit log's end until what goes on from there is released.
    appending: Mutex<()>,
}

impl Follower {
    pub fn new(stream: &Stream, consumer: Arc<dyn Consumer>) -> Follower {
        Follower { stream: stream.clone(), consumer, appending: Mutex::default() }
    }

    /// The commit lane. Several may run at once, and each record is taken from the first to bring it.
    pub async fn commits(&self, address: &str) -> Ended {
        let mut held = self.stream.tip_at(self.stream.received());
        let request = Request::Commits { after: held.lsn, tip: self.stream.tip(), follower: self.consumer.address() };
        let mut link = self.dial(address, request).await?;
        let receiving = async {
            let (receiver, aside) = (&mut link.receiver, Aside::new(&self.stream));
            let mut arrivals = Arrivals { follower: self, address, receiver, end: held.lsn, aside };
            loop {
                arrivals.await_room().await?;
                let mut frames = arrivals.next().await?;
                while let Some(count) = first_portion(&frames) {
                    held = self.append(held, frames.drain(..count).collect())?;
                    arrivals.await_room().await?;
                }
                held = self.append(held, frames)?;
            }
        };
        tokio::select! {
            ended = receiving => ended,
            ended = acknowledge(&self.stream, &mut link.sender) => ended,
        }
    }

    /// The bulk lane. Only one may run at a time.
    pub async fn spools(&self, address: &str) -> Ended {
        let link =
            self.dial(address, Request::Spools { holdings: self.stream.holdings(), tip: self.stream.tip() }).await?;
        receive_chunks(&self.stream, link, &*self.consumer).await
    }

    /// Passes on an upstream's progress reports, as [`hear_reports`] does.
    pub async fn watch(&self, address: &str, hear: impl Fn(ProgressReport, Option<Moment>)) -> Ended {
        let request = Request::Watch { follower: self.consumer.address(), tip: self.stream.tip() };
        hear_reports(&*self.stream.0.env.clock, self.dial(address, request).await?, hear).await
    }

    async fn dial(&self, address: &str, request: Request) -> Result<Link, Broken> {
        Ok(dial(&self.stream.0.env, address, Some(self.stream.database()), request).await?.0)
    }

    /// The frames go on from `held`, the tip of what their lane has brought. Returns the lane's new tip.
    fn append(&self, mut held: Tip, mut frames: Vec<Frame>) -> Result<Tip, Broken> {
        let Some(end) = frames.last().map(|last| last.end) else { return Ok(held) };
        let bytes = |frames: &[Frame]| frames.iter().map(|frame| frame.payload.len() as u64).sum::<u64>();
        self.stream.count(|totals| totals.received_bytes += bytes(&frames));
        let _turn = self.appending.lock();
        let _batch = self.stream.traces().begin_batch(Stage::Log);
        let received = self.stream.received();
        // Another lane has been here first, and its upstream may be on another history.
        for frame in frames.iter().take_while(|frame| frame.start < received) {
            for located in frame.records().map_err(Fault::from)? {
                if let (Record::Term { id, .. }, true) = (located.record, located.start < received) {
                    held.term = Some(Term { start: located.start, id });
                }
            }
        }
        if self.stream.compare(Tip { lsn: end.min(received), ..held }) == Comparison::Forked {
            return Err(Broken::Forked);
        }
        frames.retain(|frame| frame.end > received);
        let Some(first) = frames.first_mut() else { return Ok(self.stream.tip_at(end)) };
        *first = continuing(received, first.clone())?;
        self.stream.append_commits(&frames)?;
        self.consumer.on_commits(bytes(&frames));
        self.stream.release();
        Ok(self.stream.tip_at(end))
    }
}

/// Tells an upstream how far the stream is durable here, which also shows that we are listening.
async fn acknowledge(stream: &Stream, sender: &mut Sender) -> Ended {
    let mut checkpointed = stream.0.checkpointed.subscribe();
    loop {
        let position = *checkpointed.borrow_and_update();
        sender.send(&Message::Position(position)).await?;
        let _ = timeout(LISTENING_INTERVAL, checkpointed.changed()).await;
    }
}

/// The frames of one commit lane.
struct Arrivals<'a> {
    follower: &'a Follower,
    address: &'a str,
    receiver: &'a mut Receiver,
    /// Of the last that has arrived.
    end: Lsn,
    aside: Aside,
}

impl Arrivals<'_> {
    async fn await_room(&mut self) -> Result<(), Broken> {
        let consumer = &self.follower.consumer;
        while !consumer.has_room_for_commits() {
            match consumer.may_put_commits_aside(self.aside.bytes()) {
                true => self.receive().await?.iter().try_for_each(|frame| self.aside.put(Xid(Lsn::ZERO), frame))?,
                false => sleep(PING_INTERVAL).await,
            }
        }
        Ok(())
    }

    async fn next(&mut self) -> Result<Vec<Frame>, Broken> {
        if self.aside.is_empty() {
            return self.receive().await;
        }
        // The upstream must still hear that we are listening.
        yield_now().await;
        let (mut frames, mut bytes) = (Vec::new(), 0);
        while bytes < PORTION_BYTES
            && let Some((_, frame)) = self.aside.take()?
        {
            bytes += frame.payload.len();
            frames.push(frame);
        }
        Ok(frames)
    }

    async fn receive(&mut self) -> Result<Vec<Frame>, Broken> {
        let expect = |trace| self.follower.stream.traces().expect(trace, self.address);
        let frames = receive_frames(self.receiver, self.end, expect).await?;
        self.end = frames.last().map_or(self.end, |last| last.end);
        Ok(frames)
    }
}

/// How many of the frames make a portion, if that leaves any.
fn first_portion(frames: &[Frame]) -> Option<usize> {
    let mut bytes = 0;
    frames.iter().position(|frame| {
        bytes += frame.payload.len();
        bytes - frame.payload.len() >= PORTION_BYTES
    })
}

/// Waits for a log to go on from `held`, and returns all of it that has arrived: nothing, if that was a ping.
pub async fn receive_frames(receiver: &mut Receiver, held: Lsn, expect: impl Fn(Trace)) -> Result<Vec<Frame>, Broken> {
    receive_frames_and(receiver, held, |message| {
        if let Message::Trace(trace) = message {
            expect(trace)
        }
    })
    .await
}

/// As [`receive_frames`], and lets the caller `hear` the traces, positions and pings that come among the frames.
pub async fn receive_frames_and(
    receiver: &mut Receiver,
    held: Lsn,
    hear: impl Fn(Message),
) -> Result<Vec<Frame>, Broken> {
    let mut frames: Vec<Frame> = Vec::new();
    let mut next = Some(receiver.receive(STALE_AFTER).await?);
    while let Some(message) = next {
        match message {
            Message::Frame(frame) => frames.push(continuing(frames.last().map_or(held, |last| last.end), frame)?),
            Message::Trace(_) | Message::Position(_) | Message::Ping => hear(message),
            other => return Err(Broken::unexpected(&other)),
        }
        next = receiver.buffered()?;
    }
    Ok(frames)
}

/// The part of a log's next frame that comes after `held`.
pub fn continuing(held: Lsn, frame: Frame) -> Result<Frame, Broken> {
    let rest = (frame.start <= held && held < frame.end).then(|| frame.after(held).ok()).flatten();
    rest.ok_or_else(|| {
        Broken::Peer(format!("the peer's log does not go on from {held}; check that it follows the same primary"))
    })
}

async fn receive_chunks(stream: &Stream, mut link: Link, consumer: &dyn Consumer) -> Ended {
    let (mut pinged, mut satisfied, mut pieces) = (Instant::now(), Instant::now(), Joiner::default());
    let append = |xid, frame| stream.spool(xid).map_or(Ok(()), |spool| stream.append_chunk(&spool, frame));
    let mut takes_commits = false;
    let (mut aside, mut has_room, mut puts_aside, mut ask_at) = (Aside::new(stream), false, false, Instant::now());
    loop {
        let now = Instant::now();
        if now >= ask_at || !(has_room || puts_aside) {
            (has_room, takes_commits) = (consumer.has_room_for_chunks(), consumer.has_room_for_commits());
            puts_aside = !has_room && consumer.may_put_chunks_aside(aside.bytes());
            ask_at = now + (now.elapsed() * ASKING_DIVISOR).min(PING_INTERVAL);
        }
        let receipt = || Message::Receipt(takes_commits.then(|| stream.received()));
        let reply = tokio::select! {
            biased;
            () = sleep_until(pinged + PING_INTERVAL) => {
                pinged = Instant::now();
                Message::Position(stream.spool_table().synced())
            }
            () = yield_now(), if has_room && !aside.is_empty() => {
                aside.take()?.map_or(Ok(()), |(xid, frame)| append(xid, frame))?;
                satisfied = Instant::now();
                continue;
            }
            message = link.receiver.receive(2 * STALE_AFTER), if puts_aside || has_room && aside.is_empty() => match message? {
                Message::Interruption => {
                    pieces.on_interruption()?;
                    continue;
                }
                Message::Piece(piece) => {
                    pieces.on_piece(&piece)?;
                    consumer.on_piece();
                    satisfied = Instant::now();
                    receipt()
                }
                Message::Chunk { xid, frame } => {
                    let frame = pieces.on_chunk(frame);
                    stream.count(|totals| totals.received_bytes += frame.payload.len() as u64);
                    if puts_aside { aside.put(xid, &frame) } else { append(xid, frame) }?;
                    satisfied = Instant::now();
                    receipt()
                }
                // An upstream may have the newest commits, and still lack their rows.
                Message::Ping => {
                    if !aside.is_empty() || !stream.lacks_committed_chunks() {
                        satisfied = Instant::now();
                    } else if satisfied.elapsed() > 2 * STALE_AFTER {
                        return Err(Broken::Peer("it does not have the rows of a committed transaction yet".into()));
                    }
                    continue;
                }
                other => return Err(Broken::unexpected(&other)),
            },
        };
        link.sender.send(&reply).await?;
    }
}
