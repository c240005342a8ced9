//! Chunks cross the bulk lane in pieces, since on a thin link one chunk is a long queue. For the same reason a chunk may
//! be interrupted by one that is more urgent, and goes on once that is whole.
//!
//! ```text
//! Piece  Piece  Interruption  Piece  Chunk  Piece  Chunk
//! a      a                    b      b      a      a
//! ```
//!
//! The sender reads a chunk from its file a part at a time. If it is cut or aborted meanwhile, its last message is a frame that
//! ends at position zero, and so adds nothing to any spool.

use std::sync::Arc;

use bytes::Bytes;
use freshet_net::peer::{Broken, Message};
use freshet_types::frame::FRAME_BYTES_MAX;
use freshet_types::{Frame, Lsn};

use crate::spool::Reading;
use crate::{Due, Feed, Spool};

/// How many chunks may be under way: a huge transaction's, a modest one's, and one that has committed.
const BEGUN_MAX: usize = 3;
/// The follower holds them all, so only one may be larger than this.
const NARROW_BYTES_MAX: u64 = 2 << 20;

/// The sender's side.
pub(super) struct Splitter {
    feed: Feed,
    /// The last one's pieces come next.
    begun: Vec<Begun>,
}

struct Begun {
    spool: Arc<Spool>,
    reading: Reading,
    /// What has been read and not sent. `None` once the chunk has turned out to be gone.
    part: Option<Bytes>,
}

impl Begun {
    fn read_on(&mut self) -> Result<(), Broken> {
        if self.part.as_ref().is_some_and(Bytes::is_empty) {
            self.part = self.spool.read_on(&mut self.reading)?;
        }
        match self.part.is_none() && self.spool.commit().is_some() && !self.spool.has_cut(&self.reading.chunk) {
            true => Err(Broken::TooOld(format!("it no longer holds the start of transaction {}", self.spool.xid()))),
            false => Ok(()),
        }
    }
}

impl Splitter {
    pub fn new(feed: Feed) -> Splitter {
        Splitter { feed, begun: Vec::new() }
    }

    /// Chooses the chunk that the next piece is of. Returns what the follower must first be told of that, if anything.
    pub fn choose(&mut self) -> Result<Option<Message>, Broken> {
        while self.begun.len() < BEGUN_MAX {
            let begun = Vec::from_iter(self.begun.iter().map(|it| &*it.spool));
            let has_wide = self.begun.iter().any(|it| it.reading.chunk.stored_bytes() > NARROW_BYTES_MAX);
            let bytes_max = if has_wide { NARROW_BYTES_MAX } else { u64::MAX };
            let due = if begun.is_empty() { self.feed.next_chunk() } else { self.feed.chunk_before(&begun, bytes_max) };
            let Some(Due { spool, chunk, .. }) = due? else { break };
            let mut next = Begun { spool, reading: Reading::new(chunk), part: Some(Bytes::new()) };
            next.read_on()?;
            if next.part.is_some() {
                self.begun.push(next);
                return Ok((self.begun.len() > 1).then_some(Message::Interruption));
            }
        }
        self.begun.last_mut().map_or(Ok(()), Begun::read_on).map(|()| None)
    }

    /// Whether the chosen chunk's transaction has committed, so that later commits wait for it. None waits for a copy.
    pub fn is_awaited(&self) -> bool {
        self.begun.last().is_some_and(|it| !it.spool.is_copy() && !self.feed.is_open(&it.spool))
    }

    /// `None` if no chunk is chosen. Call [`Splitter::choose`] before each.
    pub fn next_piece(&mut self, bytes: usize) -> Option<Message> {
        let Begun { reading, part, .. } = self.begun.last_mut()?;
        if let Some(part) = part.as_mut().filter(|part| part.len() > bytes || !reading.is_done()) {
            return Some(Message::Piece(part.split_to(bytes.min(part.len()))));
        }
        let Begun { spool, reading, part } = self.begun.pop()?;
        let void = Frame { start: Lsn::ZERO, end: Lsn::ZERO, payload: Bytes::new() };
        Some(Message::Chunk { xid: spool.xid(), frame: part.map_or(void, |part| reading.frame(part)) })
    }
}

/// The follower's side.
#[derive(Default)]
pub(super) struct Joiner {
    pieces: Vec<u8>,
    interrupted: Vec<Vec<u8>>,
}

impl Joiner {
    pub fn on_piece(&mut self, piece: &[u8]) -> Result<(), Broken> {
        if self.pieces.len() + piece.len() > FRAME_BYTES_MAX {
            return Err(Broken::Peer("it sent a chunk that is too long".into()));
        }
        // Pages that are never written cost nothing, whereas each buffer that is outgrown stays resident for a while.
        if self.pieces.len() as u64 > NARROW_BYTES_MAX {
            self.pieces.reserve_exact(FRAME_BYTES_MAX - self.pieces.len());
        }
        self.pieces.extend_from_slice(piece);
        Ok(())
    }

    pub fn on_interruption(&mut self) -> Result<(), Broken> {
        if self.interrupted.len() + 1 == BEGUN_MAX {
            return Err(Broken::unexpected(&Message::Interruption));
        }
        self.interrupted.push(std::mem::take(&mut self.pieces));
        Ok(())
    }

    /// Takes a chunk that has only its last piece, and returns it whole.
    pub fn on_chunk(&mut self, frame: Frame) -> Frame {
        let mut pieces = std::mem::replace(&mut self.pieces, self.interrupted.pop().unwrap_or_default());
        if pieces.is_empty() {
            return frame;
        }
        pieces.extend_from_slice(&frame.payload);
        Frame { payload: pieces.into(), ..frame }
    }
}

#[cfg(test)]
mod tests {
    use std::path::Path;

    use freshet_env::sim::World;
    use freshet_log::LogOptions;
    use freshet_types::{Checksum, DatabaseId, FrameBuilder, Located, Record, RecoveryPoint, Run, Xid};

    use super::*;
    use crate::{FeedScope, RestartPositions, Stream, StreamOptions};

    /// Adds a chunk of this many bytes, whose one run is at this position.
    fn add_chunk(stream: &Stream, xid: Xid, at: u64, bytes: usize) -> Frame {
        let spool = stream.spool(xid).unwrap();
        let run = Run { length: 1, checksum: Checksum(at), packed: vec![at as u8; bytes].into() };
        let mut chunk = FrameBuilder::new(spool.progress().through);
        chunk.place(&Located { start: Lsn::FIRST + at, record: Record::Changes { xid, run } });
        let chunk = chunk.finish();
        stream.append_chunk(&spool, chunk.clone()).unwrap();
        chunk
    }

    #[test]
    fn a_modest_transactions_chunk_overtakes_a_huge_ones_and_both_arrive_whole() {
        World::run(1, async |world| {
            let (env, start) = (world.machine("decoder").env(), RecoveryPoint::at(Lsn::FIRST));
            let options = StreamOptions {
                retain_bytes: Some(1 << 20),
                memory_bytes: 0,
                log: LogOptions { segment_bytes: 1 << 20 },
            };
            let stream = Stream::create(&env, Path::new("/stream"), options, DatabaseId(1), &start).unwrap();
            let mut splitter = Splitter::new(Feed::new(&stream, (&start).into(), FeedScope::All));
            let (mut joiner, mut arrived) = (Joiner::default(), Vec::new());
            let mut carry = |pieces| {
                for _ in 0..pieces {
                    for message in splitter.choose().unwrap().into_iter().chain(splitter.next_piece(1000)) {
                        match message {
                            Message::Interruption => joiner.on_interruption().unwrap(),
                            Message::Piece(piece) => joiner.on_piece(&piece).unwrap(),
                            Message::Chunk { frame, .. } => arrived.push(joiner.on_chunk(frame)),
                            other => panic!("{other:?}"),
                        }
                    }
                }
            };
            let [huge, modest, as_huge] = [0, 1, 2].map(|at| Xid(Lsn::FIRST + at));
            let first = add_chunk(&stream, huge, 10, 50_000);
            carry(5);
            let (overtaking, last) = (add_chunk(&stream, modest, 20, 3000), add_chunk(&stream, as_huge, 30, 50_000));
            carry(200);
            assert_eq!(arrived, [overtaking, first, last]);
        });
    }

    #[test]
    fn a_feed_looks_only_at_spools_that_have_grown_and_misses_none() {
        World::run(1, async |world| {
            let (env, start) = (world.machine("decoder").env(), RecoveryPoint::at(Lsn::FIRST));
            let options =
                StreamOptions { retain_bytes: Some(0), memory_bytes: 0, log: LogOptions { segment_bytes: 1 << 20 } };
            let stream = Stream::create(&env, Path::new("/stream"), options, DatabaseId(1), &start).unwrap();
            let (mut feed, mut seen) = (Feed::new(&stream, (&start).into(), FeedScope::All), None);
            let mut fed = || Vec::from_iter(std::iter::from_fn(|| Some(feed.next_chunk().unwrap()?.spool.xid())));
            let jobs = Vec::from_iter((0..30).map(|at| Xid(Lsn::FIRST + at)));
            jobs.iter().for_each(|&job| _ = add_chunk(&stream, job, 100, 100));
            assert_eq!((fed(), stream.spool_table().grown_since(&mut seen)), (jobs.clone(), jobs.clone()));
            add_chunk(&stream, jobs[7], 1000, 100);
            assert_eq!((fed(), stream.spool_table().grown_since(&mut seen)), (vec![jobs[7]], vec![jobs[7]]));
            add_chunk(&stream, jobs[9], 1000, 100);
            (0..10_000).for_each(|_| stream.spool_table().note_append(jobs[0]));
            assert_eq!(fed(), [jobs[9]]);
        });
    }

    #[test]
    fn a_chunk_that_is_aborted_while_it_is_under_way_ends_in_a_frame_that_adds_nothing() {
        World::run(1, async |world| {
            let (env, start, xid) = (world.machine("decoder").env(), RecoveryPoint::at(Lsn::FIRST), Xid(Lsn::FIRST));
            let options =
                StreamOptions { retain_bytes: Some(0), memory_bytes: 0, log: LogOptions { segment_bytes: 4000 } };
            let stream = Stream::create(&env, Path::new("/stream"), options, DatabaseId(1), &start).unwrap();
            let mut splitter = Splitter::new(Feed::new(&stream, (&start).into(), FeedScope::All));
            let mut next = || splitter.choose().map(|_| splitter.next_piece(5000)).unwrap();
            add_chunk(&stream, xid, 10, 50_000);
            assert!(matches!(next(), Some(Message::Piece(piece)) if piece.len() == 1000));
            stream.spool_table().abort(xid);
            stream.checkpoint(RestartPositions { needed: Lsn::FIRST, resume: Lsn::FIRST }).unwrap();
            assert!(matches!(next(), Some(Message::Chunk { frame: Frame { end: Lsn::ZERO, .. }, .. })));
            assert!(next().is_none());
        });
    }
}
