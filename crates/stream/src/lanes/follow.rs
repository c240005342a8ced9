//! The receiving ends of the lanes. They write to the node's own stream and offer that to its
//! readers at once. Nothing is synced here: all of it can be fetched again.

use std::sync::Arc;

use freshet_log::env::Priority;
use freshet_types::frame::FRAME_BYTES_MAX;
use freshet_types::{Fault, Frame, Lsn};
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep, sleep_until};

use crate::Stream;
use crate::peer::{Broken, Link, Message, PING_INTERVAL, Receiver, Request, STALE_AFTER, Sender, dial};

/// The follower's say in how fast the lanes run.
pub trait Intake: Send + Sync + 'static {
    /// The follower's own peer address.
    fn address(&self) -> String;

    /// Called for each batch that the commit lane has appended.
    fn on_commits(&self, bytes: u64);

    fn has_room_for_commits(&self) -> bool;

    fn has_room_for_chunks(&self) -> bool;
}

/// Follows one upstream until either lane breaks or `leave` ends, and says why.
pub async fn follow(
    stream: &Stream,
    address: &str,
    intake: Arc<dyn Intake>,
    leave: impl Future<Output = Broken>,
) -> Broken {
    let (ended, bulk_ended) = oneshot::channel();
    let bulk = stream.0.env.spawn("bulk lane", Priority::Normal, {
        let (stream, address, intake) = (stream.clone(), address.to_owned(), intake.clone());
        async move {
            let Err(broken) = lane(&stream, &address, Request::Spools(stream.holdings()), &*intake).await;
            let _ = ended.send(broken);
            Ok(())
        }
    });
    let commits = Request::Commits { after: stream.received(), follower: intake.address() };
    let broken = tokio::select! {
        Err(broken) = lane(stream, address, commits, &*intake) => broken,
        broken = bulk_ended => broken.unwrap_or(Fault::Stopping.into()),
        broken = leave => broken,
    };
    bulk.stop().await;
    broken
}

type Ended = Result<std::convert::Infallible, Broken>;

async fn lane(stream: &Stream, address: &str, request: Request, intake: &dyn Intake) -> Ended {
    let is_bulk = matches!(request, Request::Spools(_));
    let (mut link, _) = dial(&stream.0.env, address, Some(stream.database()), request).await?;
    if is_bulk {
        return receive_chunks(stream, link, intake).await;
    }
    tokio::select! {
        ended = receive_commits(stream, &mut link.receiver, intake) => ended,
        ended = ping(&mut link.sender) => ended,
    }
}

async fn ping(sender: &mut Sender) -> Ended {
    loop {
        sleep(PING_INTERVAL).await;
        sender.send(&Message::Ping).await?;
    }
}

async fn receive_commits(stream: &Stream, receiver: &mut Receiver, intake: &dyn Intake) -> Ended {
    loop {
        while !intake.has_room_for_commits() {
            sleep(PING_INTERVAL).await;
        }
        let (mut frames, mut held) = (Vec::new(), stream.received());
        let mut next = Some(receiver.receive(STALE_AFTER).await?);
        while let Some(message) = next {
            let frame = continuing(held, message)?;
            held = frame.end;
            frames.push(frame);
            next = receiver.buffered()?;
        }
        let bytes = frames.iter().map(|frame| frame.payload.len() as u64).sum();
        intake.on_commits(bytes);
        stream.append_commits(&frames)?;
        stream.release();
        stream.count(|totals| totals.received_bytes += bytes);
    }
}

/// The part of a log's next frame that comes after `held`.
pub fn continuing(held: Lsn, message: Message) -> Result<Frame, Broken> {
    let Message::Frame(frame) = message else { return Err(Broken::unexpected(&message)) };
    let misfit = format_args!("the peer's log does not go on from {held}; check that it follows the same primary");
    match frame.start <= held && held < frame.end {
        true => frame.after(held).map_err(|_| Broken::Peer(misfit.to_string())),
        false => Err(Broken::Peer(misfit.to_string())),
    }
}

async fn receive_chunks(stream: &Stream, mut link: Link, intake: &dyn Intake) -> Ended {
    let (mut pinged, mut satisfied, mut pieces) = (Instant::now(), Instant::now(), Vec::new());
    loop {
        let reply = tokio::select! {
            biased;
            () = sleep_until(pinged + PING_INTERVAL) => {
                pinged = Instant::now();
                Message::Ping
            }
            message = link.receiver.receive(2 * STALE_AFTER), if intake.has_room_for_chunks() => match message? {
                Message::Piece(piece) if pieces.len() + piece.len() <= FRAME_BYTES_MAX => {
                    pieces.extend_from_slice(&piece);
                    satisfied = Instant::now();
                    Message::Receipt
                }
                Message::Chunk { xid, mut frame } => {
                    if !pieces.is_empty() {
                        pieces.extend_from_slice(&frame.payload);
                        frame.payload = std::mem::take(&mut pieces).into();
                    }
                    stream.count(|totals| totals.received_bytes += frame.payload.len() as u64);
                    stream.spool(xid).map_or(Ok(()), |spool| stream.append_chunk(&spool, frame))?;
                    satisfied = Instant::now();
                    Message::Receipt
                }
                // The commit lane cannot notice a stale upstream while its backlog holds it back.
                Message::Ping => {
                    if !stream.lacks_committed_chunks() {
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
