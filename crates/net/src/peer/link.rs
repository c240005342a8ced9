//! Messages on a connection:
//!
//! ```text
//! "Fr" | version: u16 | length: u32 | checksum of the body: u32 | checksum of all that: u32 | body
//! ```
//!
//! The header has a checksum of its own, so a damaged length is refused before it is waited for.
//! Timeouts count silence, not messages: a large one may take as long as a slow link needs.

use std::io::Cursor;
use std::time::Duration;

use bytes::{Buf, BufMut, Bytes, BytesMut};
use freshet_env::Connection;
use freshet_types::frame::FRAME_BYTES_MAX;
use freshet_types::{Frame, Lsn, WIRE_VERSION, crc32c};
use futures::FutureExt;
use tokio::io::{AsyncReadExt, AsyncWriteExt, ReadHalf, WriteHalf};
use tokio::time::{Instant, timeout, timeout_at};

use super::{Broken, Message, Refusal, SILENCE_MAX};

const MAGIC: [u8; 2] = *b"Fr";
/// How a node with credentials begins its answer to one without.
const TLS_ALERT: u8 = 21;
const NOT_READING: &str = "the peer has stopped reading";
const HEADER_BYTES: usize = 16;
const BODY_BYTES_MAX: usize = FRAME_BYTES_MAX + 1024;
const READ_BYTES: usize = 512 << 10;
/// A buffer that an unusual message has stretched beyond this is given back.
const BUFFER_BYTES_KEPT: usize = 2 << 20;

pub struct Link {
    pub sender: Sender,
    pub receiver: Receiver,
}

impl Link {
    pub fn new(connection: Connection) -> Link {
        let (reading, writing) = tokio::io::split(connection);
        Link {
            sender: Sender { socket: writing, buffer: Vec::new(), written: 0 },
            receiver: Receiver { socket: reading, buffer: BytesMut::new(), waiting_since: None },
        }
    }

    /// The connection again, with whatever has been read past the last message put back.
    pub(super) fn into_connection(self) -> Connection {
        let unread = Cursor::new(self.receiver.buffer.to_vec());
        Box::new(tokio::io::join(AsyncReadExt::chain(unread, self.receiver.socket), self.sender.socket))
    }
}

pub struct Sender {
    socket: WriteHalf<Connection>,
    buffer: Vec<u8>,
    written: usize,
}

impl Sender {
    pub async fn send(&mut self, message: &Message) -> Result<(), Broken> {
        self.queue(message);
        self.flush().await
    }

    /// Returns the message's size on the wire.
    pub fn queue(&mut self, message: &Message) -> usize {
        let before = self.buffer.len();
        encode(message, &mut self.buffer);
        self.buffer.len() - before
    }

    /// If this is cancelled, the next call goes on where it stopped.
    pub async fn flush(&mut self) -> Result<(), Broken> {
        while self.written < self.buffer.len() {
            let write = timeout(SILENCE_MAX, self.socket.write(&self.buffer[self.written..]));
            self.written += transferred(write.await.ok(), NOT_READING)?;
        }
        in_time(timeout(SILENCE_MAX, self.socket.flush()).await.ok(), NOT_READING)?;
        self.clear();
        Ok(())
    }

    /// Never waits. Returns false if a [`Sender::flush`] must follow, to send the rest or to say what is wrong.
    pub fn try_flush(&mut self) -> bool {
        while self.written < self.buffer.len() {
            let Some(Ok(bytes @ 1..)) = self.socket.write(&self.buffer[self.written..]).now_or_never() else {
                return false;
            };
            self.written += bytes;
        }
        self.clear();
        matches!(self.socket.flush().now_or_never(), Some(Ok(())))
    }

    fn clear(&mut self) {
        self.written = 0;
        self.buffer.clear();
        self.buffer.shrink_to(BUFFER_BYTES_KEPT);
    }
}

pub struct Receiver {
    socket: ReadHalf<Connection>,
    buffer: BytesMut,
    waiting_since: Option<Instant>,
}

impl Receiver {
    /// The next message; a refusal comes as an error. If this is cancelled, nothing is lost, and
    /// the next call has only what is left of its patience.
    pub async fn receive(&mut self, patience: Duration) -> Result<Message, Broken> {
        loop {
            if let Some(message) = self.buffered()? {
                return Ok(message);
            }
            let lacking = lacking(&self.buffer);
            // One size for all large messages, so that each gets the pages of the last. Those never written cost nothing.
            if lacking > BUFFER_BYTES_KEPT && lacking + READ_BYTES > self.buffer.capacity() - self.buffer.len() {
                let arrived =
                    std::mem::replace(&mut self.buffer, BytesMut::with_capacity(BODY_BYTES_MAX + 2 * READ_BYTES));
                self.buffer.extend_from_slice(&arrived);
            }
            self.buffer.reserve(READ_BYTES);
            let deadline = *self.waiting_since.get_or_insert_with(Instant::now) + patience;
            let mut room = (&mut self.buffer).limit(lacking + READ_BYTES);
            let read = timeout_at(deadline, self.socket.read_buf(&mut room));
            transferred(read.await.ok(), "the peer has gone silent")?;
            self.waiting_since = None;
        }
    }

    /// The next message, which must be a [`Message::Position`].
    pub async fn position(&mut self, patience: Duration) -> Result<Lsn, Broken> {
        match self.receive(patience).await? {
            Message::Position(lsn) => Ok(lsn),
            other => Err(Broken::unexpected(&other)),
        }
    }

    /// The next message, if it has arrived already.
    pub fn buffered(&mut self) -> Result<Option<Message>, Broken> {
        let Some(body) = first_body(&self.buffer).map_err(Broken::Peer)? else { return Ok(None) };
        let length = HEADER_BYTES + body.len();
        let message = if length > BUFFER_BYTES_KEPT {
            let rest = BytesMut::from(&self.buffer[length..]);
            decode_large(std::mem::replace(&mut self.buffer, rest).freeze().slice(HEADER_BYTES..length))
        } else {
            decode(body).inspect(|_| self.buffer.advance(length))
        }
        .map_err(Broken::Peer)?;
        match message {
            Message::Refused(Refusal::TooOld(why)) => Err(Broken::TooOld(why)),
            Message::Refused(Refusal::Forked) => Err(Broken::Forked),
            Message::Refused(Refusal::Overruled(timeline)) => Err(Broken::Overruled(timeline)),
            // A node that passes another's refusal on has said so already.
            Message::Refused(Refusal::Other(why)) => {
                Err(Broken::Peer(format!("refused: {}", why.trim_start_matches("refused: "))))
            }
            message => Ok(Some(message)),
        }
    }
}

fn transferred(outcome: Option<std::io::Result<usize>>, on_timeout: &str) -> Result<usize, Broken> {
    match in_time(outcome, on_timeout)? {
        0 => Err(Broken::Peer("the peer closed the connection".into())),
        bytes => Ok(bytes),
    }
}

fn in_time<T>(outcome: Option<std::io::Result<T>>, on_timeout: &str) -> Result<T, Broken> {
    let outcome = outcome.ok_or_else(|| Broken::Peer(on_timeout.into()))?;
    outcome.map_err(|error| Broken::Peer(format!("connection lost: {error}")))
}

fn encode(message: &Message, out: &mut Vec<u8>) {
    let start = out.len();
    out.resize(start + HEADER_BYTES, 0);
    postcard::to_io(message, &mut *out).expect("a message is plain data");
    let (header, body) = out[start..].split_at_mut(HEADER_BYTES);
    header[..2].copy_from_slice(&MAGIC);
    header[2..4].copy_from_slice(&WIRE_VERSION.to_le_bytes());
    header[4..8].copy_from_slice(&(body.len() as u32).to_le_bytes());
    header[8..12].copy_from_slice(&crc32c(&[body]).to_le_bytes());
    let of_header = crc32c(&[&header[..12]]);
    header[12..].copy_from_slice(&of_header.to_le_bytes());
}

/// How much is still to come of a message whose header [`first_body`] has passed.
fn lacking(bytes: &[u8]) -> usize {
    let Some(header) = bytes.first_chunk::<HEADER_BYTES>() else { return 0 };
    HEADER_BYTES + (&header[4..]).get_u32_le() as usize - bytes.len()
}

/// That of the first message, or `None` if more bytes are needed.
fn first_body(bytes: &[u8]) -> Result<Option<&[u8]>, String> {
    const DAMAGED: &str = "a message failed its checksum; if this repeats, check the network between the nodes";
    if bytes.first() == Some(&TLS_ALERT) {
        return Err("the peer speaks only TLS; pass the cluster's --credentials".into());
    }
    let Some((header, rest)) = bytes.split_first_chunk::<HEADER_BYTES>() else { return Ok(None) };
    let word = |at: usize| u32::from_le_bytes([header[at], header[at + 1], header[at + 2], header[at + 3]]);
    if header[..2] != MAGIC {
        return Err("the peer does not speak Freshet's protocol; name a node's --peer-listen address".into());
    }
    let version = u16::from_le_bytes([header[2], header[3]]);
    if version != WIRE_VERSION {
        return Err(format!(
            "the peer speaks protocol version {version} and this node {WIRE_VERSION}; run the same release on both"
        ));
    }
    let length = word(4) as usize;
    if word(12) != crc32c(&[&header[..12]]) || length > BODY_BYTES_MAX {
        return Err(DAMAGED.into());
    }
    let Some(body) = rest.get(..length) else { return Ok(None) };
    if word(8) != crc32c(&[body]) {
        return Err(DAMAGED.into());
    }
    Ok(Some(body))
}

fn decode(body: &[u8]) -> Result<Message, String> {
    postcard::from_bytes(body).map_err(|_| "the peer sent an unknown message; run the same release on both".into())
}

/// A frame keeps the memory that it came in, so that a wide row is there only once.
fn decode_large(body: Bytes) -> Result<Message, String> {
    let empty = Message::Frame(Frame { start: Lsn::ZERO, end: Lsn::ZERO, payload: Bytes::new() });
    let frame_tag = postcard::to_stdvec(&empty).expect("a message is plain data")[0];
    match postcard::from_bytes::<(u8, Lsn, Lsn, &[u8])>(&body) {
        Ok((tag, start, end, payload)) if tag == frame_tag => {
            Ok(Message::Frame(Frame { start, end, payload: body.slice_ref(payload) }))
        }
        _ => decode(&body),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn encoded() -> Vec<u8> {
        let mut bytes = Vec::new();
        encode(&Message::Position(Lsn(77)), &mut bytes);
        bytes
    }

    #[test]
    fn a_message_is_decoded_only_once_it_is_whole() {
        let bytes = encoded();
        assert!((0..bytes.len()).all(|length| matches!(first_body(&bytes[..length]), Ok(None))));
        let body = first_body(&bytes).unwrap().unwrap();
        assert!(matches!(decode(body), Ok(Message::Position(Lsn(77)))) && HEADER_BYTES + body.len() == bytes.len());
    }

    #[test]
    fn a_large_frame_is_not_copied() {
        let frame = Frame { start: Lsn(300), end: Lsn(1 << 40), payload: vec![7; 1000].into() };
        let body = Bytes::from(postcard::to_stdvec(&Message::Frame(frame.clone())).unwrap());
        let Ok(Message::Frame(decoded)) = decode_large(body.clone()) else { panic!("it is a frame") };
        assert!(decoded == frame && body.as_ptr_range().contains(&decoded.payload.as_ptr()));
    }

    #[test]
    fn any_flipped_bit_is_refused_at_once() {
        for bit in 0..encoded().len() * 8 {
            let mut bytes = encoded();
            bytes[bit / 8] ^= 1 << (bit % 8);
            let expected = match bit / 8 {
                0..2 => "--peer-listen",
                2..4 => "protocol version",
                _ => "checksum",
            };
            assert!(first_body(&bytes).unwrap_err().contains(expected), "bit {bit}");
        }
    }
}
