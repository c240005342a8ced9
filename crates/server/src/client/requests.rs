//! Messages from a client. pgwire decodes them; we first bound their size, and check the text that
//! it would otherwise repair in silence. A long one is left in the socket until there is memory for it.

use std::sync::Arc;

use bytes::{Buf, BytesMut};
use freshet_env::Connection;
use freshet_sql::memory::{Claim, Memory};
use freshet_types::change::ROW_BYTES_MAX;
use freshet_types::{SqlError, SqlResult, SqlState};
use freshet_value::format::utf8;
use pgwire::messages::startup::PasswordMessageFamily;
use pgwire::messages::{DecodeContext, PgWireFrontendMessage, ProtocolVersion};
use tokio::io::{AsyncReadExt, ReadHalf};

use super::{connection_lost, protocol_violation};

/// Room for the largest row in hexadecimal.
pub const MESSAGE_BYTES_MAX: usize = 2 * ROW_BYTES_MAX + (1 << 20);
/// PostgreSQL's own limit. A longer length is no message at all, and ends the connection.
const LENGTH_MAX: usize = 1 << 30;
/// All that a client may make us hold before it has logged in.
const PROOF_BYTES_MAX: usize = 4 << 10;
const READ_BYTES: usize = 8 << 10;
/// How much may be read ahead of a running statement, to see whether its client is still there.
const READ_AHEAD_BYTES_MAX: usize = 16 << 10;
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
    socket: ReadHalf<Connection>,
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
    /// For the last one, and all that is made of it.
    taken: Claim,
}

impl Requests {
    pub fn new(socket: ReadHalf<Connection>, memory: Arc<Memory>) -> Requests {
        Requests {
            socket,
            buffer: BytesMut::new(),
            discarding: 0,
            awaited_length: 0,
            context: DecodeContext::new(ProtocolVersion::PROTOCOL3_0),
            memory,
            in_transaction: false,
            arriving: None,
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
        self.awaited_length = 0;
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
        if length <= READ_AHEAD_BYTES_MAX || self.arriving.is_some() {
            return self.read_more().await;
        }
        self.release();
        let claim = Box::pin(self.memory.for_message(length, self.in_transaction)).await;
        if claim.is_ok() {
            self.buffer.reserve(length + READ_BYTES - self.buffer.len());
        }
        self.arriving = Some(claim);
        Ok(())
    }

    async fn read_more(&mut self) -> SqlResult<()> {
        self.buffer.reserve(READ_BYTES);
        match self.socket.read_buf(&mut self.buffer).await.map_err(connection_lost)? {
            0 => Err(connection_lost("the client has gone")),
            _ => Ok(()),
        }
    }

    /// Waits until the client has gone, keeping what it sends meanwhile.
    pub async fn closed(&mut self) -> SqlError {
        while self.buffer.len() < READ_AHEAD_BYTES_MAX {
            if let Err(error) = self.read_more().await {
                return error;
            }
        }
        std::future::pending().await
    }
}

fn too_long(length: usize) -> SqlError {
    let message = format!("a message of {length} bytes is over the limit of {MESSAGE_BYTES_MAX}");
    SqlError::new(SqlState::PROGRAM_LIMIT_EXCEEDED, message).with_hint(format!(
        "A row may be {} MB. Send many rows in several statements, or with COPY.",
        ROW_BYTES_MAX >> 20
    ))
}
