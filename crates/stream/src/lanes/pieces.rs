//! Chunks cross the bulk lane in pieces, since on a thin link one chunk is a long queue. For the same reason a chunk may
//! be interrupted by one that is more urgent, and goes on once that is whole.
//!
//! ```text
//! Piece  Piece  Interruption  Piece  Chunk  Piece  Chunk
//! a      a                    b      b      a      a
//! ```

use std::sync::Arc;

use freshet_net::peer::{Broken, Message};
use freshet_types::Frame;
use freshet_types::frame::FRAME_BYTES_MAX;

use crate::{Due, Feed, Spool};

/// How many chunks may be under way: a huge transaction's, a modest one's, and one that has committed.
const BEGUN_MAX: usize = 3;

/// The sender's side.
pub(super) struct Splitter {
    feed: Feed,
    /// What is left of each chunk that is under way. The last one's pieces come next.
    begun: Vec<(Arc<Spool>, Frame)>,
}

impl Splitter {
    pub fn new(feed: Feed) -> Splitter {
        Splitter { feed, begun: Vec::new() }
    }

    /// Chooses the chunk that the next piece is of. Returns what the follower must first be told of that, if anything.
    pub fn choose(&mut self) -> Result<Option<Message>, Broken> {
        while self.begun.len() < BEGUN_MAX {
            let begun = Vec::from_iter(self.begun.iter().map(|(spool, _)| &**spool));
            let due = if begun.is_empty() { self.feed.next_chunk() } else { self.feed.chunk_before(&begun) };
            let Some(Due { spool, chunk, .. }) = due? else { break };
            if let Some(frame) = spool.read(&chunk)? {
                self.begun.push((spool, frame));
                return Ok((self.begun.len() > 1).then_some(Message::Interruption));
            }
        }
        Ok(None)
    }

    /// Whether the chosen chunk's transaction has committed, so that later commits wait for it.
    pub fn is_awaited(&self) -> bool {
        self.begun.last().is_some_and(|(spool, _)| !self.feed.is_open(spool))
    }

    /// `None` if no chunk is chosen.
    pub fn next_piece(&mut self, bytes: usize) -> Option<Message> {
        match self.begun.last_mut()? {
            (_, frame) if frame.payload.len() > bytes => Some(Message::Piece(frame.payload.split_to(bytes))),
            _ => self.begun.pop().map(|(spool, frame)| Message::Chunk { xid: spool.xid(), frame }),
        }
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
    use freshet_types::{Checksum, DatabaseId, FrameBuilder, Located, Lsn, Record, RecoveryPoint, Run, Xid};

    use super::*;
    use crate::{FeedScope, Stream, StreamOptions};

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
            let options = StreamOptions { retain_bytes: 1 << 20, log: LogOptions { segment_bytes: 1 << 20 } };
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
}
