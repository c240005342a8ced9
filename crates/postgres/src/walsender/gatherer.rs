//! Goes on reading the sender's messages while the translator is busy, and hands them over together.
//!
//! The translator asks the source one question about all the savepoints in a batch. If a batch were one read, a job
//! could pass only a read's worth of rows in each round trip. So batches grow as the answers get slower.
//!
//! After a message that is larger than all that may wait, nothing is read until the translator has done with it.

use std::mem::take;
use std::time::Duration;

use bytes::Bytes;
use freshet_types::Lsn;
use futures::FutureExt;
use futures::future::OptionFuture;
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, sleep_until};

use super::pacing::Stamp;
use super::replay_gate::ReplayGate;
use crate::Result;
use crate::connection::Connection;

/// Of the messages that the translator has not taken. One read more may hold the largest row twice over.
const WAITING_BYTES_MAX: usize = 4 << 20;
/// Beyond any message of the physical WAL, whose reader may keep one until the next has come.
const WIDE_BYTES_MIN: usize = 2 << 20;
/// TLS gives one record at a time, so one step goes on reading what has arrived until it has this much.
const STEP_BYTES: usize = 64 << 10;

/// What [`Gatherer::step`] has done.
pub(super) enum Step {
    /// `stamp` has the furthest place in those messages, and the time of the last.
    Read { bytes: usize, stamp: Stamp },
    /// It has handed over a batch, or has stopped waiting.
    Other,
    /// The sender has come to the end of a timeline, or is shutting down.
    Stopped,
}

pub(crate) struct Gatherer {
    batches: mpsc::Sender<Vec<Bytes>>,
    /// Of the batch that may still be in the channel.
    queued_bytes: usize,
    gathered: Vec<Bytes>,
    gathered_bytes: usize,
    waiting_bytes_max: usize,
    /// It ends when that message is dropped.
    wide: Option<oneshot::Receiver<()>>,
    paused_until: Option<Instant>,
    /// For the physical WAL of a standby.
    pub(super) gate: Option<ReplayGate>,
}

struct Watched {
    message: Bytes,
    _held: oneshot::Sender<()>,
}

impl AsRef<[u8]> for Watched {
    fn as_ref(&self) -> &[u8] {
        &self.message
    }
}

impl Gatherer {
    pub fn new(share_bytes: usize) -> (Gatherer, mpsc::Receiver<Vec<Bytes>>) {
        let ((batches, arrived), waiting_bytes_max) = (mpsc::channel(1), WAITING_BYTES_MAX.min(share_bytes));
        let (queued_bytes, gathered, gathered_bytes, wide, paused_until, gate) = Default::default();
        (
            Gatherer { batches, queued_bytes, gathered, gathered_bytes, waiting_bytes_max, wide, paused_until, gate },
            arrived,
        )
    }

    pub fn is_full(&self) -> bool {
        self.queued_bytes + self.gathered_bytes >= self.waiting_bytes_max || self.wide.is_some() || self.is_held_back()
    }

    fn is_held_back(&self) -> bool {
        self.gate.as_ref().is_some_and(ReplayGate::is_holding)
    }

    /// Reads nothing for this long. Batches are still handed over.
    pub(super) fn pause(&mut self, time: Duration) {
        self.paused_until = (!time.is_zero()).then(|| Instant::now() + time);
    }

    fn watch(&mut self, message: Bytes) -> Bytes {
        let (_held, dropped) = oneshot::channel();
        self.wide = Some(dropped);
        Bytes::from_owner(Watched { message, _held })
    }

    /// Reads once, or hands over a batch. Loses nothing if it is cancelled.
    pub(super) async fn step(&mut self, connection: &mut Connection) -> Result<Step> {
        let is_full = self.is_full();
        let mut next = tokio::select! {
            biased;
            room = self.batches.reserve(), if self.queued_bytes + self.gathered_bytes > 0 => {
                // Whoever took the messages has stopped, and it is their reason that must end the session.
                let Ok(room) = room else { return std::future::pending().await };
                self.queued_bytes = take(&mut self.gathered_bytes);
                if !self.gathered.is_empty() {
                    room.send(take(&mut self.gathered));
                }
                return Ok(Step::Other);
            }
            Some(_) = OptionFuture::from(self.wide.as_mut()) => {
                self.wide = None;
                return Ok(Step::Other);
            }
            Some(()) = OptionFuture::from(self.paused_until.map(sleep_until)) => {
                self.paused_until = None;
                return Ok(Step::Other);
            }
            Some(message) = OptionFuture::from(self.gate.as_mut().filter(|it| it.is_holding()).map(ReplayGate::release)) => {
                self.gathered_bytes += size_of::<Bytes>() + message.len();
                self.gathered.push(message);
                return Ok(Step::Other);
            }
            message = connection.receive(), if !is_full && self.paused_until.is_none() => Some(message?),
        };
        let (mut bytes, mut stamp) = (0, Stamp { lsn: Lsn::ZERO, sent_at: 0 });
        while let Some((tag, body)) = next {
            match tag {
                b'd' => {
                    let admitted = if let Some(gate) = &mut self.gate { gate.admit(body) } else { Some(body) };
                    let Some(body) = admitted else { break };
                    bytes += body.len();
                    stamp = Stamp::of(&body).map_or(stamp, |last| Stamp { lsn: last.lsn.max(stamp.lsn), ..last });
                    self.gathered_bytes += size_of::<Bytes>() + body.len();
                    let message =
                        if body.len() > self.waiting_bytes_max.max(WIDE_BYTES_MIN) { self.watch(body) } else { body };
                    self.gathered.push(message);
                }
                b'c' | b'C' => return Ok(Step::Stopped),
                _ => {}
            }
            next = match bytes < STEP_BYTES && !self.is_full() {
                true => connection.receive().now_or_never().transpose()?,
                false => connection.buffered()?,
            };
        }
        Ok(Step::Read { bytes, stamp })
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncWriteExt, duplex};

    use super::*;

    #[tokio::test]
    async fn what_arrives_while_the_translator_is_busy_comes_in_one_batch_of_bounded_size() {
        const BODY_BYTES: usize = 1 << 16;
        let message = [&b"d"[..], &(BODY_BYTES as u32 + 4).to_be_bytes(), &[0; BODY_BYTES]].concat();
        let ((ours, mut theirs), (mut gatherer, mut arrived)) = (duplex(message.len()), Gatherer::new(usize::MAX));
        let mut connection = Connection::over(Box::new(ours));
        let sent = WAITING_BYTES_MAX / BODY_BYTES;
        for _ in 0..sent {
            assert!(!gatherer.is_full());
            theirs.write_all(&message).await.unwrap();
            assert!(!matches!(gatherer.step(&mut connection).await.unwrap(), Step::Stopped));
            if arrived.is_empty() {
                assert!(!matches!(gatherer.step(&mut connection).await.unwrap(), Step::Stopped));
            }
        }
        assert!(gatherer.is_full());
        assert_eq!(arrived.try_recv().unwrap().len(), 1);
        assert!(!matches!(gatherer.step(&mut connection).await.unwrap(), Step::Stopped));
        assert_eq!(arrived.try_recv().unwrap().len(), sent - 1);
    }
}
