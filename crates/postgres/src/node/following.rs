//! Takes the stream from another node: from the active decoder while we stand by, or from whoever is further when we
//! take over.
//!
//! Invariant: a commit enters our log only once its spool is whole here, and both are synced before we say so. So
//! wherever the other node is lost, a session can go on from the end of our log.
//!
//! The active decoder sends frames before it has synced them, so that both sync at once. We release them only once it says that it has.

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};

use freshet_decoder::OpenedFrame;
use freshet_env::Priority;
use freshet_net::peer::{self, Broken, Message, PING_INTERVAL, PartnerRequest, Request, STALE_AFTER, Sender};
use freshet_stream::Stream;
use freshet_stream::lanes::{Consumer, Follower, receive_frames_and};
use freshet_types::{Fault, Lsn, Record, Xid};
use tokio::sync::{oneshot, watch};
use tokio::time::{Instant, timeout};

use super::Node;
use super::files::{CatalogVersion, Files, source_position_ending};
use super::saved_catalog::version_made_by;

/// Nothing is applied here, so there is always room.
#[derive(Default)]
struct Unhindered {
    has_got_a_piece: AtomicBool,
}

impl Consumer for Unhindered {
    fn address(&self) -> String {
        String::new()
    }

    fn on_commits(&self, _: u64) {}

    fn on_piece(&self) {
        self.has_got_a_piece.store(true, Relaxed);
    }

    fn has_room_for_commits(&self) -> bool {
        true
    }

    fn has_room_for_chunks(&self) -> bool {
        true
    }
}

impl Node {
    /// `request` asks for a commit lane from the end of our log. Returns once that has come to `target`.
    pub(super) async fn follow(
        &self,
        files: &mut Files,
        address: &str,
        request: Request,
        target: Lsn,
    ) -> Result<(), Broken> {
        let (env, stream, began_at) = (&self.shell.env, files.stream.clone(), files.stream.received());
        let is_sent_unsynced = matches!(request, Request::Partner(PartnerRequest::Follow { .. }));
        let theirs = AtomicU64::new(if is_sent_unsynced { 0 } else { u64::MAX });
        // The other node then has our whole log too, so neither can go on without any of it.
        let release_if_shared = || {
            if Lsn(theirs.load(Relaxed)) >= stream.received() && stream.received() > began_at {
                stream.release();
            }
        };
        // A partner pings when it has sent all that it has. Whatever comes before that can share one sync.
        let (is_partner, is_more_coming) = (matches!(request, Request::Partner(_)), AtomicBool::new(false));
        let hear = |message| match message {
            Message::Position(synced) => {
                theirs.fetch_max(synced.0, Relaxed);
                release_if_shared();
            }
            Message::Ping => is_more_coming.store(false, Relaxed),
            _ => {}
        };
        let (mut link, _) = peer::dial(env, address, Some(stream.database()), request).await?;
        let ((end, mut bulk_ended), from) = (oneshot::channel(), address.to_owned());
        let consumer = Arc::new(Unhindered::default());
        let follower = Follower::new(&stream, consumer.clone());
        let bulk_lane = env.spawn("bulk lane", Priority::Normal, async move {
            let Err(broken) = follower.spools(&from).await;
            let _ = end.send(broken);
            Ok(())
        });
        let storing = async {
            while stream.received() < target {
                let arrived = async {
                    let (mut frames, mut bytes) = (Vec::<OpenedFrame>::new(), 0);
                    let began = Instant::now();
                    is_more_coming.store(is_partner, Relaxed);
                    loop {
                        let held = frames.last().map_or(stream.received(), |last| last.end);
                        for frame in receive_frames_and(&mut link.receiver, held, hear).await? {
                            let frame = OpenedFrame::of_commit_log(frame).map_err(Fault::from)?;
                            bytes += frame
                                .records
                                .iter()
                                .map(|it| size_of_val(it) + it.record.span() as usize)
                                .sum::<usize>();
                            frames.push(frame);
                        }
                        let is_enough = bytes >= self.status.budget.share_bytes || began.elapsed() > 2 * PING_INTERVAL;
                        if is_enough || !is_more_coming.load(Relaxed) {
                            break;
                        }
                    }
                    let contents = Contents::of(&frames, &files.catalog)?;
                    wait_for_spools(&stream, &consumer, &contents.commits).await.map(|()| (frames, contents.catalogs))
                };
                let (frames, catalogs) = tokio::select! {
                    arrived = arrived => arrived?,
                    broken = &mut bulk_ended => return Err(broken.unwrap_or(Fault::Stopping.into())),
                };
                if let Some(last) = frames.last() {
                    let source_position = source_position_ending(&last.records)?;
                    self.append(files, frames, catalogs, source_position).await?;
                    release_if_shared();
                    self.shell.trouble.clear();
                }
            }
            if stream.has_open_spools() {
                let _ = timeout(STALE_AFTER, wait_for_a_lull(&stream)).await;
            }
            Ok(())
        };
        let ended = tokio::select! {
            biased;
            never = acknowledge(&mut link.sender, self.synced.subscribe()) => match never {},
            ended = storing => ended,
        };
        bulk_lane.stop().await;
        ended
    }
}

/// A broken link is left for its reader to find, so that no write is cut short.
async fn acknowledge(sender: &mut Sender, mut synced: watch::Receiver<Lsn>) -> Infallible {
    loop {
        let position = *synced.borrow_and_update();
        if sender.send(&Message::Position(position)).await.is_err() {
            return std::future::pending().await;
        }
        let _ = timeout(PING_INTERVAL, synced.changed()).await;
    }
}

/// What must be seen to before some frames are appended.
struct Contents {
    /// Large transactions that they commit, and where each one's spool ends.
    commits: Vec<(Xid, Lsn)>,
    catalogs: Vec<CatalogVersion>,
}

impl Contents {
    /// If `catalog` is a partner's, it holds from a position that we have yet to come to. That position must then be
    /// in the frames: none is ever used twice, so this shows that the catalog is of their history.
    fn of(frames: &[OpenedFrame], catalog: &CatalogVersion) -> Result<Contents, Fault> {
        let (mut commits, mut catalogs) = (Vec::new(), Vec::new());
        for frame in frames {
            let mut previous_end = frame.start;
            for located in &frame.records {
                located.check_follows(frame.start)?;
                if previous_end < catalog.0 && catalog.0 < located.end() {
                    return Err(Fault::Diverged(
                        "the stream has gone on without the catalog that we were given".into(),
                    ));
                }
                previous_end = located.end();
                if let Record::StreamCommit { xid, last, .. } = located.record {
                    commits.push((xid, last.through));
                }
                catalogs.extend(version_made_by(located, catalogs.last().unwrap_or(catalog))?);
            }
        }
        Ok(Contents { commits, catalogs })
    }
}

/// The bookmarks of open jobs are near the ends of their spools, and nothing says where those are.
async fn wait_for_a_lull(stream: &Stream) {
    let mut changed = stream.watch_spools();
    while let Ok(Ok(())) = timeout(PING_INTERVAL, changed.changed()).await {}
}

/// On a thin link one chunk may take any time, and a new connection would begin it again.
async fn wait_for_spools(stream: &Stream, consumer: &Unhindered, commits: &[(Xid, Lsn)]) -> Result<(), Broken> {
    let mut changed = stream.watch_spools();
    for &(xid, end) in commits {
        let spool = stream.spool(xid).ok_or_else(|| Fault::Inconsistent(format!("{xid} commits, and is not open")))?;
        while spool.progress().through < end {
            let is_unchanged = timeout(2 * STALE_AFTER, changed.changed()).await.is_err();
            if is_unchanged && !consumer.has_got_a_piece.swap(false, Relaxed) {
                return Err(Broken::Peer("it does not have the rows of a committed transaction".into()));
            }
        }
    }
    Ok(())
}
