//! One connection between nodes. No byte passes either way until the other end has shown its certificate.

use std::io::{self, ErrorKind};
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use freshet_env::Connection;
use tokio::io::{AsyncRead, AsyncWrite, BufReader, ReadBuf};
use tokio_rustls::{Accept, TlsStream, rustls};

type Plain = BufReader<Connection>;

pub enum Encrypted {
    Accepting(Box<Accept<Plain>>),
    Open(Box<TlsStream<Plain>>),
    Refused,
}

impl Encrypted {
    fn poll_open(&mut self, cx: &mut Context) -> Poll<io::Result<Pin<&mut TlsStream<Plain>>>> {
        if let Encrypted::Accepting(handshake) = self {
            let outcome = ready!(Pin::new(handshake).poll(cx));
            *self = Encrypted::Refused;
            *self = Encrypted::Open(Box::new(outcome.map_err(explained)?.into()));
        }
        Poll::Ready(match self {
            Encrypted::Open(stream) => Ok(Pin::new(stream)),
            _ => Err(ErrorKind::NotConnected.into()),
        })
    }
}

impl AsyncRead for Encrypted {
    fn poll_read(mut self: Pin<&mut Self>, cx: &mut Context, buffer: &mut ReadBuf) -> Poll<io::Result<()>> {
        Poll::Ready(match ready!(ready!(self.poll_open(cx))?.poll_read(cx, buffer)) {
            // Nodes hang up without a farewell. A message has a length, so none can be cut short unseen.
            Err(error) if error.kind() == ErrorKind::UnexpectedEof => Ok(()),
            outcome => outcome.map_err(explained),
        })
    }
}

impl AsyncWrite for Encrypted {
    fn poll_write(mut self: Pin<&mut Self>, cx: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        ready!(self.poll_open(cx))?.poll_write(cx, bytes)
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        ready!(self.poll_open(cx))?.poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        ready!(self.poll_open(cx))?.poll_shutdown(cx)
    }
}

/// Adds the next step to what rustls has to say.
pub fn explained(error: io::Error) -> io::Error {
    let advice = match error.get_ref().and_then(|cause| cause.downcast_ref()) {
        Some(rustls::Error::InvalidMessage(_)) => {
            "the peer does not speak TLS; give --credentials to all nodes or none"
        }
        Some(rustls::Error::InvalidCertificate(_) | rustls::Error::AlertReceived(_)) => {
            "a certificate was refused; check that both ends have the same cluster's --credentials, and the right date"
        }
        _ => return error,
    };
    io::Error::new(error.kind(), format!("{advice} ({error})"))
}
