//! Messages from a client. pgwire decodes them; we first bound their size, and check the text that
//! it would otherwise repair in silence. A long one has memory only while it is coming quickly, or once it has
//! all come. Otherwise it waits in the [inbox](super::inbox).

use std::sync::Arc;
use std::time::Duration;

use bytes::{Buf, BytesMut};
use freshet_sql::memory::{Claim, Memory};
use freshet_types::change::ROW_BYTES_MAX;
use freshet_types::{SqlError, SqlResult, SqlState};
use freshet_value::format::utf8;
use futures::FutureExt;
use pgwire::messages::startup::PasswordMessageFamily;
use pgwire::messages::{DecodeContext, PgWireFrontendMessage, ProtocolVersion};
use tokio::time::{Instant, timeout_at};

use super::inbox::Inbox;
use super::protocol_violation;

/// Room for the largest row in hexadecimal.
pub const MESSAGE_BYTES_MAX: usize = 2 * ROW_BYTES_MAX + (1 << 20);
/// PostgreSQL's own limit. A longer length is no message at all, and ends the connection.
const LENGTH_MAX: usize = 1 << 30;
/// All that a client may make us hold before it has logged in.
const PROOF_BYTES_MAX: usize = 4 << 10;
const READ_BYTES: usize = 8 << 10;
/// How much may be read ahead of a running statement, to see whether its client is still there.
const READ_AHEAD_BYTES_MAX: usize = 16 << 10;
/// How long a message may keep its memory while the rest of it is awaited.
const ARRIVAL_TIME_MAX: Duration = Duration::from_secs(1);
const KINDS: &[u8] = b"QPBDECHSXdcf";

pub enum Request {
    Message(PgWireFrontendMessage),
    /// The body of a [`Bind`](super::Bind).
    Bind(BytesMut),
    /// A message that was framed well, so that the connection can go on after it.
    Refused {
        kind: u8,
        error: SqlError,
    },
}

pub struct Requests {
    inbox: Inbox,
    buffer: BytesMut,
    /// The bytes still to come of a message that was too long.
    discarding: usize,
    /// Of a message that has begun to arrive.
    awaited_length: usize,
    context: DecodeContext,
    pub memory: Arc<Memory>,
    /// Whether the session may hold locks while it waits for memory.
    pub in_transaction: bool,
    /// For the long message that is arriving, once its wait is over.
    arriving: Option<SqlResult<Claim>>,
    /// When it gives that up, unless it has all come.
    due: Instant,
    /// It has given that up, or would have had to wait for it.
    is_put_off: bool,
    /// For the last one, and all that is made of it.
    taken: Claim,
}

impl Requests {
    pub fn new(inbox: Inbox, memory: Arc<Memory>) -> Requests {
        Requests {
            inbox,
            buffer: BytesMut::new(),
            discarding: 0,
            awaited_length: 0,
            context: DecodeContext::new(ProtocolVersion::PROTOCOL3_0),
            memory,
            in_transaction: false,
            arriving: None,
            due: Instant::now(),
            is_put_off: false,
            taken: Claim::default(),
        }
    }

    /// The next of the packets that open a connection, which have no kind and are at most 10 kB.
    pub fn next_opening(&mut self) -> SqlResult<Option<PgWireFrontendMessage>> {
        use pgwire::messages::SslNegotiationMetaMessage::None as NoNegotiation;
        loop {
            let packet = PgWireFrontendMessage::decode(&mut self.buffer, &self.context);
            match packet.map_err(|cause| protocol_violation(format!("invalid startup packet: {cause}")))? {
                Some(PgWireFrontendMessage::SslNegotiation(NoNegotiation)) => {
                    self.context.awaiting_frontend_ssl = false
                }
                packet => {
                    self.context.awaiting_frontend_startup = !matches!(packet, Some(PgWireFrontendMessage::Startup(_)));
                    return Ok(packet);
                }
            }
        }
    }

    /// The next step of a login's exchange, if it has arrived whole.
    pub fn next_proof(&mut self) -> SqlResult<Option<PasswordMessageFamily>> {
        let Some(&[kind, length @ ..]) = self.buffer.first_chunk::<5>() else { return Ok(None) };
        let length = u32::from_be_bytes(length) as usize;
        if kind != b'p' || !(4..PROOF_BYTES_MAX).contains(&length) {
            return Err(protocol_violation("expected a SASL response"));
        }
        let is_whole = self.buffer.len() > length;
        Ok(is_whole.then(|| PasswordMessageFamily::Raw(self.buffer.split_to(1 + length).split_off(5))))
    }

    /// The next message, if it has arrived whole. An error means that the framing is lost for good.
    pub fn next(&mut self) -> SqlResult<Option<Request>> {
        let discarded = self.discarding.min(self.buffer.len());
        self.buffer.advance(discarded);
        self.discarding -= discarded;
        let Some(&[kind, length @ ..]) = self.buffer.first_chunk::<5>() else { return Ok(None) };
        let length = u32::from_be_bytes(length) as usize;
        if !KINDS.contains(&kind) {
            return Err(protocol_violation(format!("invalid frontend message type {kind}")));
        }
        if !(4..LENGTH_MAX).contains(&length) {
            return Err(protocol_violation("invalid message length"));
        }
        let refusal = self.arriving.take_if(|claim| claim.is_err()).and_then(Result::err);
        if let Some(error) = refusal.or_else(|| (length > MESSAGE_BYTES_MAX).then(|| too_long(length))) {
            self.discarding = 1 + length;
            return Ok(Some(Request::Refused { kind, error }));
        }
        if self.buffer.len() <= length {
            self.awaited_length = length;
            return Ok(None);
        }
        (self.awaited_length, self.is_put_off) = (0, false);
        if let Some(Ok(claim)) = self.arriving.take() {
            self.taken = claim;
        }
        let mut frame = self.buffer.split_to(1 + length);
        if length > READ_AHEAD_BYTES_MAX {
            // Lets the long message's memory go with it.
            self.buffer = BytesMut::from(&self.buffer[..]);
        }
        if kind == b'B' {
            frame.advance(5);
            return Ok(Some(Request::Bind(frame)));
        }
        Ok(Some(self.decode(&mut frame).map_or_else(|error| Request::Refused { kind, error }, Request::Message)))
    }

    fn decode(&self, frame: &mut BytesMut) -> SqlResult<PgWireFrontendMessage> {
        let strings = match frame[0] {
            b'Q' => 1,
            b'P' => 2,
            _ => 0,
        };
        let mut body = &frame[5..];
        for _ in 0..strings {
            let string = std::ffi::CStr::from_bytes_until_nul(body);
            let string = string.map_err(|_| protocol_violation("invalid string in message"))?;
            body = &body[utf8(string.to_bytes())?.len() + 1..];
        }
        if frame[0] == b'Q' && !body.is_empty() {
            return Err(protocol_violation("invalid message format"));
        }
        let message = PgWireFrontendMessage::decode(frame, &self.context).ok().flatten();
        message.ok_or_else(|| protocol_violation("invalid message format"))
    }

    /// Says that the messages taken so far are done with.
    pub fn release(&mut self) {
        self.taken = Claim::default();
    }

    /// Waits until [`Requests::next`] is worth calling again. Safe to cancel.
    pub async fn read(&mut self) -> SqlResult<()> {
        let length = std::mem::take(&mut self.awaited_length);
        match length <= READ_AHEAD_BYTES_MAX {
            true => self.inbox.read(&mut self.buffer).await,
            false if self.arriving.is_some() => Box::pin(self.read_long()).await,
            false => Box::pin(self.claim_for(length)).await,
        }
    }

    async fn claim_for(&mut self, length: usize) -> SqlResult<()> {
        self.release();
        if self.is_put_off && self.buffer.len() + self.inbox.backlog_bytes() <= length && self.inbox.gather().await? {
            return Ok(());
        }
        let claim = self.memory.for_message(length, self.in_transaction);
        let claim = match self.is_put_off {
            false => claim.now_or_never(),
            true => tokio::select! {
                biased;
                claim = claim => Some(claim),
                error = self.inbox.keep_open() => return Err(error),
            },
        };
        if let Some(Ok(_)) = claim {
            self.buffer.reserve(length + READ_BYTES - self.buffer.len());
        }
        (self.is_put_off, self.arriving, self.due) = (claim.is_none(), claim, Instant::now() + ARRIVAL_TIME_MAX);
        Ok(())
    }

    async fn read_long(&mut self) -> SqlResult<()> {
        if let Ok(outcome) = timeout_at(self.due, self.inbox.read(&mut self.buffer)).await {
            return outcome;
        }
        let (header, body) = self.buffer.split_at(5);
        if self.inbox.put_back(body) {
            (self.buffer, self.arriving, self.is_put_off) = (BytesMut::from(header), None, true);
        }
        self.due = Instant::now() + ARRIVAL_TIME_MAX;
        Ok(())
    }

    /// Waits until the client has gone, keeping what it sends meanwhile.
    pub async fn closed(&mut self) -> SqlError {
        while self.buffer.len() < READ_AHEAD_BYTES_MAX {
            if let Err(error) = self.inbox.read(&mut self.buffer).await {
                return error;
            }
        }
        Box::pin(self.inbox.keep_open()).await
    }
}

fn too_long(length: usize) -> SqlError {
    let message = format!("a message of {length} bytes is over the limit of {MESSAGE_BYTES_MAX}");
    SqlError::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message).with_hint(format!(
        "A row may be {} MB. Send many rows in several statements, or with COPY.",
        ROW_BYTES_MAX >> 20
    ))
}
