//! The sending ends of the lanes. Each reads the node's files at its follower's pace and keeps no
//! queue, so a slow or dead follower costs a thread and nothing else.

use freshet_log::{LogReader, Next};
use freshet_net::peer::{Broken, Holdings, Link, Message, PING_INTERVAL, SILENCE_MAX, Sender};
use freshet_types::{Fault, Frame, Lsn, Xid};
use tokio::sync::watch;
use tokio::time::{Instant, MissedTickBehavior, sleep_until};

use super::listen;
use super::window::Window;
use crate::{Due, Feed, FeedScope, Stream};

/// Frames are gathered up to about this for one write.
const WRITE_BYTES: usize = 256 << 10;

/// Sends a log's frames as `end` moves, for ever. It sends no pings: the primary's heartbeats are in
/// the log, so silence tells a decoder the truth.
pub async fn send_log(
    reader: Option<LogReader>,
    mut end: watch::Receiver<Lsn>,
    sender: &mut Sender,
    prepare: fn(Frame) -> Frame,
    sent: impl Fn(u64),
) -> Broken {
    let Some(mut reader) = reader else { return too_old() };
    loop {
        if let Err(broken) = send_released(&mut reader, &mut end, sender, prepare, &sent).await {
            return broken;
        }
        if end.changed().await.is_err() {
            return Fault::Stopping.into();
        }
    }
}

/// Returns once it has caught up with `end`.
async fn send_released(
    reader: &mut LogReader,
    end: &mut watch::Receiver<Lsn>,
    sender: &mut Sender,
    prepare: fn(Frame) -> Frame,
    sent: &impl Fn(u64),
) -> Result<(), Broken> {
    loop {
        let through = *end.borrow_and_update();
        let mut bytes = 0;
        while bytes < WRITE_BYTES {
            match reader.next(through)? {
                Next::Frame(frame) => bytes += sender.queue(&Message::Frame(prepare(frame))),
                Next::CaughtUp => break,
                Next::Trimmed => return Err(too_old()),
            }
        }
        sender.flush().await?;
        sent(bytes as u64);
        if bytes < WRITE_BYTES {
            return Ok(());
        }
    }
}

fn too_old() -> Broken {
    Broken::TooOld("its log no longer goes back that far".into())
}

/// The commit lane. It pings too, so it stands however long the primary is away.
pub async fn send_commits(stream: &Stream, after: Lsn, link: &mut Link) -> Result<(), Broken> {
    let _following = stream.0.followers.clone();
    let sending = async {
        let (mut reader, mut end) = (stream.read_commits(after)?.ok_or_else(too_old)?, stream.watch_released());
        let mut pinged = tokio::time::interval(PING_INTERVAL);
        pinged.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let count = |bytes| stream.count(|totals| totals.sent_bytes += bytes);
        loop {
            send_released(&mut reader, &mut end, &mut link.sender, |frame| frame, &count).await?;
            tokio::select! {
                biased;
                _ = pinged.tick() => drop(link.sender.queue(&Message::Ping)),
                moved = end.changed() => moved.map_err(|_| Fault::Stopping)?,
            }
        }
    };
    until_failure(stream, async {
        tokio::select! {
            outcome = sending => outcome,
            outcome = listen(&mut link.receiver, drop) => outcome,
        }
    })
    .await
}

/// The bulk lane.
pub async fn send_spools(stream: &Stream, holdings: Holdings, link: &mut Link) -> Result<(), Broken> {
    let mut pieces = Pieces { feed: Feed::new(stream, holdings, FeedScope::All), rest: None };
    let mut spools = stream.watch_spools();
    let (mut window, mut pinged) = (Window::new(), Instant::now());
    until_failure(stream, async {
        loop {
            spools.mark_unchanged();
            while window.has_room()
                && let Some(message) = pieces.next(window.piece_bytes())?
            {
                let bytes = link.sender.queue(&message) as u64;
                window.on_sent(bytes, Instant::now());
                link.sender.flush().await?;
                stream.count(|totals| totals.sent_bytes += bytes);
            }
            tokio::select! {
                biased;
                message = link.receiver.receive(SILENCE_MAX) => {
                    if let Message::Receipt = message? {
                        window.on_receipt(Instant::now());
                    }
                }
                () = sleep_until(pinged + PING_INTERVAL) => {
                    pinged = Instant::now();
                    link.sender.send(&Message::Ping).await?;
                }
                _ = spools.changed(), if window.has_room() => {}
            }
        }
    })
    .await
}

struct Pieces {
    feed: Feed,
    /// What is left of the chunk that is being sent.
    rest: Option<(Xid, Frame)>,
}

impl Pieces {
    fn next(&mut self, bytes: usize) -> Result<Option<Message>, Broken> {
        while self.rest.is_none()
            && let Some(Due { spool, chunk, .. }) = self.feed.next_chunk()?
        {
            self.rest = spool.read(&chunk)?.map(|frame| (spool.xid(), frame));
        }
        Ok(match &mut self.rest {
            Some((_, frame)) if frame.payload.len() > bytes => Some(Message::Piece(frame.payload.split_to(bytes))),
            rest => rest.take().map(|(xid, frame)| Message::Chunk { xid, frame }),
        })
    }
}

/// Serves until the stream is closed. A fault in its files is for its owner to deal with.
async fn until_failure(stream: &Stream, serving: impl Future<Output = Result<(), Broken>>) -> Result<(), Broken> {
    let outcome = tokio::select! {
        biased;
        () = stream.failed() => Ok(()),
        outcome = serving => outcome,
    };
    match outcome {
        Err(Broken::Local(fault)) => stream.fail(fault),
        Err(broken) => return Err(broken),
        Ok(()) => {}
    }
    Err(Broken::Peer("it is stopping, or filling itself again".into()))
}
