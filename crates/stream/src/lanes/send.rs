//! The sending ends of the lanes. Each reads the node's files at its follower's pace and keeps no
//! queue, so a slow or dead follower costs a thread and nothing else.

use freshet_log::{LogReader, Next};
use freshet_types::{Fault, Frame, Lsn, Xid};
use tokio::time::{Instant, MissedTickBehavior, sleep_until};

use super::pings;
use super::window::Window;
use crate::peer::{Broken, Link, Message, PING_INTERVAL, SILENCE_MAX, Sender};
use crate::{Due, Feed, Holdings, Scope, Stream};

/// Frames are gathered up to about this for one write.
const WRITE_BYTES: usize = 256 << 10;

/// Queues a log's frames through `through`, or as many as make one write. Returns whether there may be more.
pub fn queue_frames(
    reader: &mut LogReader,
    through: Lsn,
    sender: &mut Sender,
    prepare: fn(Frame) -> Frame,
) -> Result<bool, Broken> {
    while sender.queued_bytes() < WRITE_BYTES {
        match reader.next(through)? {
            Next::Frame(frame) => drop(sender.queue(&Message::Frame(prepare(frame)))),
            Next::CaughtUp => return Ok(false),
            Next::Trimmed => return Err(too_old()),
        }
    }
    Ok(true)
}

pub fn too_old() -> Broken {
    Broken::TooOld("its log no longer goes back that far".into())
}

/// The commit lane. It pings too, so it stands however long the primary is away. It carries what has been
/// released, and whatever lies before `at_least`.
pub async fn send_commits(stream: &Stream, after: Lsn, at_least: Lsn, link: &mut Link) -> Result<(), Broken> {
    let _following = stream.0.followers.clone();
    let sending = async {
        let (mut reader, mut end) = (stream.read_commits(after)?.ok_or_else(too_old)?, stream.watch_released());
        let mut pinged = tokio::time::interval(PING_INTERVAL);
        pinged.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            let through = at_least.max(*end.borrow_and_update());
            let has_more = queue_frames(&mut reader, through, &mut link.sender, |frame| frame)?;
            stream.count(|totals| totals.sent_bytes += link.sender.queued_bytes() as u64);
            link.sender.flush().await?;
            if has_more {
                continue;
            }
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
            outcome = pings(&mut link.receiver) => outcome,
        }
    })
    .await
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
