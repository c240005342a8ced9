//! The sending ends of the lanes. Each reads the node's files at its follower's pace and keeps no
//! queue, so a slow or dead follower costs a thread and nothing else.

use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use freshet_log::{LogReader, Next};
use freshet_net::peer::{Broken, Holdings, Link, Message, PING_INTERVAL, SILENCE_MAX, Sender};
use freshet_types::{Comparison, Fault, Frame, Lsn, Tip};
use tokio::sync::watch;
use tokio::time::{Instant, MissedTickBehavior, sleep_until, timeout};

use super::listen;
use super::overtaken::CommitsUnderWay;
use super::pieces::Splitter;
use super::window::Window;
use crate::{Feed, FeedScope, Passage, Stream};

/// Frames are gathered up to about this for one write.
const WRITE_BYTES: usize = 256 << 10;

/// Waits until our log, which is released through `end`, reaches the follower's tip. Only if it has that very tip can
/// it continue the follower's. `compare` must know the log's history through `end`.
pub async fn await_tip(
    tip: Tip,
    mut end: watch::Receiver<Lsn>,
    compare: impl Fn(Tip) -> Comparison,
    sender: &mut Sender,
) -> Result<(), Broken> {
    loop {
        let is_reached = *end.borrow() >= tip.lsn;
        match compare(tip) {
            Comparison::Forked => return Err(Broken::Forked),
            Comparison::Same if is_reached => return Ok(()),
            Comparison::Unknown if is_reached => return Err(too_old()),
            _ => {}
        }
        let reached = async { end.wait_for(|&end| end >= tip.lsn).await.map(drop) };
        match timeout(PING_INTERVAL, reached).await {
            Ok(reached) => reached.map_err(|_| Fault::Stopping)?,
            Err(_) => sender.send(&Message::Ping).await?,
        }
    }
}

/// Sends a log's frames as `end` moves, for ever. It pings too, so the link stands however long the primary is away.
/// If `synced` is given, the follower is told each new value of that, before any frame that was written later. It is also
/// pinged as soon as it has been sent all that there is, so that it knows when to sync.
pub async fn send_log(
    reader: Option<LogReader>,
    mut end: watch::Receiver<Lsn>,
    mut synced: Option<watch::Receiver<Lsn>>,
    sender: &mut Sender,
    prepare: fn(Frame) -> Result<Frame, Fault>,
    heartbeats: impl Fn(Range<Lsn>) -> Vec<Passage>,
    sent: impl Fn(u64),
) -> Result<(), Broken> {
    let (mut reader, mut pinged) = (reader.ok_or_else(too_old)?, tokio::time::interval(PING_INTERVAL));
    pinged.set_missed_tick_behavior(MissedTickBehavior::Delay);
    let (mut told, mut had_frames) = (None, false);
    loop {
        let (through, mut bytes) = (*end.borrow_and_update(), 0);
        if let Some(position) = synced.as_mut().map(|synced| *synced.borrow_and_update())
            && told.replace(position) != Some(position)
        {
            sender.queue(&Message::Position(position));
        }
        while bytes < WRITE_BYTES {
            match reader.next(through)? {
                Next::Frame(frame) => {
                    had_frames = true;
                    let traces = heartbeats(frame.start..frame.end).into_iter().map(|it| Message::Trace(it.into()));
                    bytes += traces.chain([Message::Frame(prepare(frame)?)]).map(|it| sender.queue(&it)).sum::<usize>();
                }
                Next::CaughtUp => break,
                Next::Trimmed => return Err(too_old()),
            }
        }
        if synced.is_some() && had_frames && bytes < WRITE_BYTES {
            sender.queue(&Message::Ping);
        }
        had_frames &= bytes >= WRITE_BYTES;
        sender.flush().await?;
        sent(bytes as u64);
        if bytes < WRITE_BYTES {
            tokio::select! {
                biased;
                _ = pinged.tick() => drop(sender.queue(&Message::Ping)),
                moved = end.changed() => moved.map_err(|_| Fault::Stopping)?,
                Some(Ok(())) = async { Some(synced.as_mut()?.changed().await) } => {}
            }
        }
    }
}

fn too_old() -> Broken {
    Broken::TooOld("its log no longer goes back that far".into())
}

/// The commit lane.
pub async fn send_commits(stream: &Stream, after: Lsn, tip: Tip, link: &mut Link) -> Result<(), Broken> {
    let _following = stream.0.followers.clone();
    let is_ours = AtomicBool::new(false);
    let hear = |message| match message {
        Message::Position(synced) if is_ours.load(Relaxed) => stream.note_second_copy(synced),
        _ => {}
    };
    let sending = async {
        await_tip(tip, stream.watch_released(), |tip| stream.compare(tip), &mut link.sender).await?;
        is_ours.store(true, Relaxed);
        let count = |bytes| stream.count(|totals| totals.sent_bytes += bytes);
        let heartbeats = |positions| stream.traces().leaving(positions);
        send_log(stream.read_commits(after)?, stream.watch_released(), None, &mut link.sender, Ok, heartbeats, count)
            .await
    };
    while_served(stream, async {
        tokio::select! {
            outcome = sending => outcome,
            outcome = listen(&mut link.receiver, hear) => outcome,
        }
    })
    .await
}

/// The bulk lane.
pub async fn send_spools(stream: &Stream, holdings: Holdings, tip: Tip, link: &mut Link) -> Result<(), Broken> {
    while_served(stream, async {
        await_tip(tip, stream.watch_released(), |tip| stream.compare(tip), &mut link.sender).await?;
        let mut pieces = Splitter::new(Feed::new(stream, holdings, FeedScope::All));
        let lane = stream.0.synced_spools.lock().begin_lane();
        let mut spools = stream.watch_spools();
        let (mut window, mut pinged) = (Window::new(), Instant::now());
        let (released, mut commits) = (stream.watch_released(), CommitsUnderWay::default());
        loop {
            spools.mark_unchanged();
            loop {
                pieces.choose()?.iter().for_each(|interruption| _ = link.sender.queue(interruption));
                window.end_pause(Instant::now());
                window.set_urgent(pieces.is_awaited());
                let Some(message) = window.has_room().then(|| pieces.next_piece(window.piece_bytes())).flatten() else {
                    break;
                };
                let bytes = link.sender.queue(&message) as u64;
                let end = *released.borrow();
                commits.note_released(end, Instant::now());
                window.on_sent(bytes, Instant::now());
                link.sender.flush().await?;
                stream.count(|totals| totals.sent_bytes += bytes);
            }
            tokio::select! {
                biased;
                message = link.receiver.receive(SILENCE_MAX) => match message? {
                    Message::Receipt(received) => {
                        commits.awaited_since(received).inspect(|&since| window.give_way_to_commit(since));
                        window.on_receipt(Instant::now());
                    }
                    Message::Position(synced) => stream.0.synced_spools.lock().note(lane, synced),
                    _ => {}
                },
                () = sleep_until(pinged + PING_INTERVAL) => {
                    pinged = Instant::now();
                    link.sender.send(&Message::Ping).await?;
                }
                _ = spools.changed() => {}
            }
        }
    })
    .await
}

/// Serves until the stream is closed, or found to be of a lost history. A fault in its files is for its owner to deal with.
pub(super) async fn while_served(
    stream: &Stream,
    serving: impl Future<Output = Result<(), Broken>>,
) -> Result<(), Broken> {
    let outcome = tokio::select! {
        biased;
        () = stream.failed() => Ok(()),
        forked = stream.forked() => Err(forked),
        outcome = serving => outcome,
    };
    match outcome {
        Err(Broken::Local(fault)) => stream.fail(fault),
        Err(broken) => return Err(broken),
        Ok(()) => {}
    }
    Err(Broken::Peer("it is stopping, or filling itself again".into()))
}
