//! The sending ends of the lanes. Each reads the node's files at its follower's pace and keeps no
//! queue, so a slow or dead follower costs a thread and nothing else.

use freshet_log::{LogReader, Next};
use freshet_types::{Fault, Frame, Lsn, Xid};
use tokio::sync::watch;
use tokio::time::{Instant, sleep_until};

use super::window::Window;
use crate::peer::{Broken, Link, Message, PING_INTERVAL, Receiver, SILENCE_MAX, Sender};
use crate::{Due, Feed, Holdings, Scope, Stream};

/// Frames are gathered up to about this for one write.
const WRITE_BYTES: usize = 256 << 10;

/// Sends a log's frames as `end` moves, for ever. It sends no pings: the primary's heartbeats are in
/// the log, so silence tells the follower the truth.
pub async fn send_log(
    reader: Option<LogReader>,
    mut end: watch::Receiver<Lsn>,
    sender: &mut Sender,
    prepare: fn(Frame) -> Frame,
    sent: impl Fn(u64),
) -> Broken {
    let too_old = || Broken::TooOld("its log no longer goes back that far".into());
    let Some(mut reader) = reader else { return too_old() };
    loop {
        let through = *end.borrow_and_update();
        let mut bytes = 0;
        while bytes < WRITE_BYTES {
            match reader.next(through) {
                Ok(Next::Frame(frame)) => bytes += sender.queue(&Message::Frame(prepare(frame))),
                Ok(Next::CaughtUp) => break,
                Ok(Next::Trimmed) => return too_old(),
                Err(fault) => return fault.into(),
            }
        }
        if let Err(broken) = sender.flush().await {
            return broken;
        }
        sent(bytes as u64);
        if bytes < WRITE_BYTES && end.changed().await.is_err() {
            return Fault::Stopping.into();
        }
    }
}

/// The commit lane.
pub async fn send_commits(stream: &Stream, after: Lsn, link: &mut Link) -> Result<(), Broken> {
    let _following = stream.0.followers.clone();
    until_failure(stream, async {
        let count = |bytes| stream.count(|totals| totals.sent_bytes += bytes);
        let sending =
            send_log(stream.read_commits(after)?, stream.watch_released(), &mut link.sender, |frame| frame, count);
        tokio::select! {
            broken = sending => Err(broken),
            outcome = pings(&mut link.receiver) => outcome,
        }
    })
    .await
}

async fn pings(receiver: &mut Receiver) -> Result<(), Broken> {
    loop {
        receiver.receive(SILENCE_MAX).await?;
    }
}

/// The bulk lane.
pub async fn send_spools(stream: &Stream, holdings: Holdings, link: &mut Link) -> Result<(), Broken> {
    let mut pieces = Pieces { feed: Feed::new(stream, holdings, Scope::All), rest: None };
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
