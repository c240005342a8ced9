//! Hands the outcome of our own login to `tokio-postgres`, whose login knows few of libpq's rules.
//!
//! The library cannot adopt a session. So its startup packet is dropped, and it is given the reply
//! of a server that asks for no password, or the error with which the real one refused.

use std::io::{self, Cursor};
use std::pin::Pin;
use std::task::{Context, Poll};

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::task::JoinHandle;
use tokio_postgres::{Client, Config, Error, NoTls};

use super::error::LoginError;
use super::login::Session;
use super::transport::Socket;

/// AuthenticationOk, and ReadyForQuery.
const WELCOME: &[u8] = b"R\0\0\0\x08\0\0\0\0Z\0\0\0\x05I";

/// A client, and the task that carries its connection.
pub(super) type Connected = (Client, JoinHandle<Result<(), Error>>);

/// A server's refusal becomes a [`tokio_postgres::Error`], like that of any statement.
pub(super) async fn adopt(outcome: Result<Session, LoginError>) -> anyhow::Result<Connected> {
    let (reply, socket): (_, Box<dyn Socket>) = match outcome {
        Ok(session) => (WELCOME.to_vec(), session.socket),
        Err(LoginError::Refused(fields)) => {
            let length = u32::try_from(4 + fields.len())?.to_be_bytes();
            ([b"E", &length[..], &fields].concat(), Box::new(tokio::io::empty()))
        }
        Err(why) => return Err(why.into()),
    };
    let socket = LoggedIn { reply: Cursor::new(reply), socket };
    let (client, connection) = Config::new().user("unused").connect_raw(socket, NoTls).await?;
    Ok((client, tokio::spawn(connection)))
}

/// A socket that drops what is written until `reply` has been read.
struct LoggedIn {
    reply: Cursor<Vec<u8>>,
    socket: Box<dyn Socket>,
}

impl LoggedIn {
    fn is_starting(&self) -> bool {
        self.reply.position() < self.reply.get_ref().len() as u64
    }
}

impl AsyncRead for LoggedIn {
    fn poll_read(mut self: Pin<&mut Self>, cx: &mut Context<'_>, buf: &mut ReadBuf<'_>) -> Poll<io::Result<()>> {
        match self.is_starting() {
            true => Pin::new(&mut self.reply).poll_read(cx, buf),
            false => Pin::new(&mut self.socket).poll_read(cx, buf),
        }
    }
}

impl AsyncWrite for LoggedIn {
    fn poll_write(mut self: Pin<&mut Self>, cx: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        match self.is_starting() {
            true => Poll::Ready(Ok(bytes.len())),
            false => Pin::new(&mut self.socket).poll_write(cx, bytes),
        }
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_shutdown(cx)
    }
}
