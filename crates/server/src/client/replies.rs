//! Messages to a client, held until the log that they rest on is durable.
//!
//! Invariant: no byte reaches the socket before [`Database::durable`] has returned for every LSN
//! given to [`Replies::rest_on`] before that byte was added.
//!
//! There are two batches. One gathers replies while the other waits in the [outbox](super::outbox), so a
//! steady stream of new commits never puts off the replies to earlier ones. While a session waits for its
//! client, neither has room to spare.

use std::future::poll_fn;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::sync::Arc;
use std::time::Duration;

use bytes::BytesMut;
use freshet_env::Connection;
use freshet_sql::plan::is_change_of_result_type;
use freshet_types::database::Database;
use freshet_types::{Lsn, SqlError, SqlResult, SqlState};
use parking_lot::Mutex;
use pgwire::messages::Message;
use pgwire::messages::response::{ErrorResponse, NoticeResponse};
use tokio::io::WriteHalf;

use super::outbox::{Batch, Outbox};

/// A session stops to send once it has gathered this much. One long row may overshoot.
const BATCH_BYTES_MAX: usize = 64 << 10;
/// What each batch keeps while there is nothing to send.
const IDLE_BYTES_MAX: usize = 4 << 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Severity {
    Notice,
    Warning,
    Error,
    /// The connection ends.
    Fatal,
}

/// A statement adds rows while its session sends, though on one task: the locks are never contended.
pub struct Replies {
    gathering: Mutex<Gathering>,
    outbox: Arc<Outbox>,
}

#[derive(Default)]
struct Gathering {
    batch: Batch,
    /// From this offset on, it is not yet known what the batch rests on.
    withheld: Option<usize>,
    scratch: BytesMut,
}

impl Gathering {
    /// Moves all that is not withheld to `sent`, whose memory is used again.
    fn hand_over(&mut self, sent: &mut Batch) {
        sent.bytes.clear();
        if self.batch.bytes.is_empty() {
            [&mut sent.bytes, &mut self.batch.bytes].into_iter().for_each(|bytes| bytes.shrink_to(IDLE_BYTES_MAX));
        }
        sent.bytes.shrink_to(2 * BATCH_BYTES_MAX);
        if let Some(offset) = &mut self.withheld {
            sent.bytes.extend(self.batch.bytes.drain(std::mem::take(offset)..));
        }
        std::mem::swap(&mut sent.bytes, &mut self.batch.bytes);
        sent.rests_on = self.batch.rests_on;
    }
}

impl Replies {
    pub fn new(socket: WriteHalf<Connection>, send_timeout: Duration) -> Replies {
        Replies { gathering: Mutex::default(), outbox: Outbox::new(socket, send_timeout) }
    }

    /// Names the database whose log the replies will wait for.
    pub fn bind(&self, database: Arc<dyn Database>) {
        self.outbox.bind(database);
    }

    /// Holds back every reply from here on until `lsn` is durable.
    pub fn rest_on(&self, lsn: Lsn) {
        let Gathering { batch, withheld, .. } = &mut *self.gathering.lock();
        batch.rests_on = batch.rests_on.max(lsn);
        *withheld = None;
    }

    /// Holds back every reply from here on until the next [`rest_on`](Replies::rest_on). It is for
    /// what a statement says before its rows, while only its transaction knows what that rests on.
    pub fn withhold(&self) {
        let Gathering { batch, withheld, .. } = &mut *self.gathering.lock();
        withheld.get_or_insert(batch.bytes.len());
    }

    pub fn send(&self, message: impl Message) {
        let Gathering { batch, scratch, .. } = &mut *self.gathering.lock();
        message.encode(scratch).expect("our messages are within the protocol's limits");
        batch.bytes.extend_from_slice(scratch);
        scratch.clear();
    }

    /// Adds whole messages in place, which spares rows a copy. Returns whether the batch is now full.
    pub fn append(&self, messages: impl FnOnce(&mut Vec<u8>)) -> bool {
        let bytes = &mut self.gathering.lock().batch.bytes;
        let start = bytes.len();
        // The session outlives a statement's panic, and its error must not follow half a message.
        if let Err(panic) = catch_unwind(AssertUnwindSafe(|| messages(bytes))) {
            bytes.truncate(start);
            resume_unwind(panic);
        }
        bytes.len() >= BATCH_BYTES_MAX
    }

    /// For the messages that come with every statement.
    pub fn send_short(&self, kind: u8, body: &[u8]) {
        self.append(|out| put_message(out, kind, |out| out.extend_from_slice(body)));
    }

    pub fn complete(&self, tag: impl std::fmt::Display) {
        use std::io::Write;
        self.append(|out| put_message(out, b'C', |out| write!(out, "{tag}\0").expect("writing to memory")));
    }

    pub fn report(&self, severity: Severity, error: &SqlError) {
        let word = match severity {
            Severity::Notice => "NOTICE",
            Severity::Warning => "WARNING",
            Severity::Error => "ERROR",
            Severity::Fatal => "FATAL",
        };
        let fields = [
            (b'S', Some(word)),
            (b'V', Some(word)),
            (b'C', Some(error.state.code())),
            (b'M', Some(error.message.as_str())),
            (b'D', error.detail.as_deref()),
            (b'H', error.hint.as_deref()),
            (b'R', routine_of(error)),
        ];
        let objects = error.objects.iter().flat_map(|it| it.iter()).map(|(&code, name)| (code, Some(name.as_str())));
        let fields =
            fields.into_iter().chain(objects).filter_map(|(code, text)| Some((code, abridged(text?)))).collect();
        if severity >= Severity::Error {
            self.send(ErrorResponse::new(fields))
        } else {
            self.send(NoticeResponse::new(fields))
        }
    }

    pub async fn flush_if_full(&self) -> SqlResult<()> {
        if self.append(|_| {}) { self.flush().await } else { Ok(()) }
    }

    /// Sends all that has gathered. Safe to cancel. After an error the connection is of no more use:
    /// the client must be left in doubt about a commit that may not be durable.
    pub async fn flush(&self) -> SqlResult<()> {
        poll_fn(|cx| {
            let sent = self.outbox.poll_send(cx, |sent| self.gathering.lock().hand_over(sent), || true);
            if sent.is_pending() {
                self.gathering.lock().batch.bytes.shrink_to(IDLE_BYTES_MAX);
            }
            sent
        })
        .await
    }

    /// [`Replies::flush`] for a session that is waiting for something else, and is not to be woken merely
    /// to learn that all has gone well.
    pub async fn flush_meanwhile(&self) -> SqlResult<()> {
        let has_more = || !self.gathering.lock().batch.bytes.is_empty();
        poll_fn(|cx| self.outbox.poll_send(cx, |sent| self.gathering.lock().hand_over(sent), has_more)).await
    }

    /// Sends what is left, and then the end of the stream, without which TLS would report an attack.
    pub async fn close(&self) -> SqlResult<()> {
        self.flush().await?;
        poll_fn(|cx| self.outbox.poll_close(cx)).await
    }
}

/// The function that raises this error in PostgreSQL, if drivers go by that to prepare a statement again.
fn routine_of(error: &SqlError) -> Option<&'static str> {
    if error.is_own(SqlState::INVALID_SQL_STATEMENT_NAME) {
        return Some("FetchPreparedStatement");
    }
    is_change_of_result_type(error).then_some("RevalidateCachedQuery")
}

/// Frames what `body` writes.
pub fn put_message(out: &mut Vec<u8>, kind: u8, body: impl FnOnce(&mut Vec<u8>)) {
    out.extend([kind, 0, 0, 0, 0]);
    let start = out.len() - 4;
    body(out);
    let length = (out.len() - start) as u32;
    out[start..start + 4].copy_from_slice(&length.to_be_bytes());
}

/// A message may quote a client's value, which may be huge and may hold the byte that ends a field.
fn abridged(text: &str) -> String {
    const FIELD_BYTES_MAX: usize = 4 << 10;
    let kept = &text[..text.floor_char_boundary(FIELD_BYTES_MAX)];
    kept.replace('\0', "\\0") + if kept.len() < text.len() { "..." } else { "" }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use tokio::io::AsyncReadExt;

    use super::*;

    #[tokio::test]
    async fn replies_that_a_client_does_not_read_keep_no_spare_room_and_lose_no_byte() {
        const TAKEN_BYTES: usize = 4 * BATCH_BYTES_MAX;
        let (socket, mut client) = tokio::io::duplex(TAKEN_BYTES);
        let replies = Replies::new(tokio::io::split(Box::new(socket) as Connection).1, Duration::from_secs(60));
        let sent = Vec::from_iter((0..=250).cycle().take(TAKEN_BYTES + 20_000));
        for batch in sent.chunks(BATCH_BYTES_MAX + 5000) {
            replies.append(|out| batch.chunks(1000).for_each(|row| out.extend(row)));
            let _ = replies.flush().now_or_never();
        }
        let kept_bytes = replies.gathering.lock().batch.bytes.capacity() + replies.outbox.capacity();
        assert!(kept_bytes <= 20_000 + IDLE_BYTES_MAX, "{kept_bytes} bytes");

        let mut received = vec![0; sent.len()];
        let (flushed, read) = tokio::join!(replies.flush(), client.read_exact(&mut received));
        assert!(flushed.is_ok() && read.is_ok() && received == sent);
    }

    #[tokio::test]
    async fn a_panic_leaves_no_half_of_a_message() {
        let socket: Connection = Box::new(tokio::io::duplex(1).0);
        let replies = Replies::new(tokio::io::split(socket).1, Duration::from_secs(1));
        replies.send_short(b'2', &[]);
        let row = || replies.append(|out| put_message(out, b'D', |_| panic!("amid a row")));
        assert!(catch_unwind(AssertUnwindSafe(row)).is_err());
        assert_eq!(replies.gathering.lock().batch.bytes, [b'2', 0, 0, 0, 4]);
    }
}
