//! A socket into which another thread can put a message while its owner's thread is busy.
//!
//! Invariant: messages never interleave. The owner hands over whole messages in each write, and
//! every write is taken whole, into one queue.

use std::io;
use std::pin::Pin;
use std::sync::{Arc, Weak};
use std::task::{Context, Poll, Waker, ready};

use bytes::{Buf, BytesMut};
use freshet_net::sql_client::Socket;
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

/// The owner's end. It sends what has been written when it is flushed.
pub(super) struct SharedSocket(Arc<Mutex<Shared>>);

/// The other thread's end, which does not keep the socket open.
pub(crate) struct Interjector(Weak<Mutex<Shared>>);

struct Shared {
    socket: Box<dyn Socket>,
    unsent: BytesMut,
    /// The owner waits for room. A socket wakes only the last to have tried, so nobody else may.
    is_awaited: bool,
}

impl SharedSocket {
    pub fn new(socket: Box<dyn Socket>) -> (SharedSocket, Interjector) {
        let shared = Arc::new(Mutex::new(Shared { socket, unsent: BytesMut::new(), is_awaited: false }));
        let interjector = Interjector(Arc::downgrade(&shared));
        (SharedSocket(shared), interjector)
    }
}

impl Interjector {
    /// Sends a message without waiting, unless the socket is full. A failure is left for the owner to find.
    pub fn send(&self, message: &[u8]) {
        let Some(shared) = self.0.upgrade() else { return };
        let mut shared = shared.lock();
        if !shared.is_awaited {
            if shared.unsent.is_empty() {
                shared.unsent.extend_from_slice(message);
            }
            let _ = shared.poll_send(&mut Context::from_waker(Waker::noop()));
        }
    }
}

impl Shared {
    fn poll_send(&mut self, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        while !self.unsent.is_empty() {
            match ready!(Pin::new(&mut self.socket).poll_write(context, &self.unsent))? {
                0 => return Poll::Ready(Err(io::ErrorKind::WriteZero.into())),
                written => self.unsent.advance(written),
            }
        }
        Pin::new(&mut self.socket).poll_flush(context)
    }
}

impl AsyncRead for SharedSocket {
    fn poll_read(self: Pin<&mut Self>, context: &mut Context<'_>, into: &mut ReadBuf<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0.lock().socket).poll_read(context, into)
    }
}

impl AsyncWrite for SharedSocket {
    fn poll_write(self: Pin<&mut Self>, _: &mut Context<'_>, messages: &[u8]) -> Poll<io::Result<usize>> {
        self.0.lock().unsent.extend_from_slice(messages);
        Poll::Ready(Ok(messages.len()))
    }

    fn poll_flush(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        let mut shared = self.0.lock();
        let sent = shared.poll_send(context);
        shared.is_awaited = sent.is_pending();
        sent
    }

    fn poll_shutdown(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0.lock().socket).poll_shutdown(context)
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use tokio::io::{AsyncReadExt, AsyncWriteExt, duplex};

    use super::*;

    #[tokio::test]
    async fn a_message_that_is_half_sent_is_never_cut_by_another() {
        let (ours, mut theirs) = duplex(4);
        let (mut socket, interjector) = SharedSocket::new(Box::new(ours));
        interjector.send(b"aaaaaa");
        socket.write_all(b"bbbbbb").await.unwrap();
        assert!(socket.flush().now_or_never().is_none());
        interjector.send(b"dropped");
        let mut read = String::new();
        let closing = async move {
            socket.flush().await.unwrap();
        };
        tokio::join!(closing, theirs.read_to_string(&mut read)).1.unwrap();
        assert_eq!(read, "aaaaaabbbbbb");
    }
}
