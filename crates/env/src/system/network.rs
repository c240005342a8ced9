//! TCP. Each task has a runtime of its own, and a socket is woken only by the runtime that it is
//! registered with; so an accepted socket moves to the runtime of the task that takes it over, and from
//! then on follows its reader. Others may write to it where it is.

use std::io::{self, ErrorKind, IoSlice};
use std::net::{self, SocketAddr};
use std::os::fd::AsFd;
use std::pin::Pin;
use std::task::{Context, Poll};
use std::time::Duration;

use async_trait::async_trait;
use rustix::net::sockopt;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::{TcpSocket, TcpStream, lookup_host};
use tokio::runtime::{Handle, Id};

use crate::{Connection, Listener, Network};

const BACKLOG: i32 = 4096;

// An idle connection to a machine that has vanished breaks within a minute.
const KEEPALIVE_IDLE: Duration = Duration::from_secs(20);
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(5);
const KEEPALIVE_PROBES: u32 = 6;

/// In order of preference. BBR, the default on some machines, all but stops a connection every ten
/// seconds to measure the round trip, and on a long link the commits behind it wait for several.
const CONGESTION_CONTROLS: [&str; 2] = ["cubic", "reno"];

/// Streams flow to whoever dialled. Left to itself, the kernel takes seconds to grow a buffer to suit a long link.
const RECEIVE_BYTES: u32 = 4 << 20;

pub struct Tcp;

#[async_trait]
impl Network for Tcp {
    async fn connect(&self, address: &str) -> io::Result<Connection> {
        let mut failure = io::Error::new(ErrorKind::NotFound, "the name has no address");
        for address in lookup_host(address).await? {
            match dial(address).await {
                Ok(stream) => return Ok(Box::new(stream)),
                Err(error) => failure = error,
            }
        }
        Err(failure)
    }

    fn listen(&self, address: &str) -> io::Result<Box<dyn Listener>> {
        // The standard library sets SO_REUSEADDR, but its backlog is short for a crowd of clients.
        let socket = net::TcpListener::bind(address)?;
        rustix::net::listen(&socket, BACKLOG)?;
        socket.set_nonblocking(true)?;
        Ok(Box::new(TcpListener { address: socket.local_addr()?, socket }))
    }
}

async fn dial(address: SocketAddr) -> io::Result<TcpStream> {
    let open = if address.is_ipv4() { TcpSocket::new_v4 } else { TcpSocket::new_v6 };
    let mut socket = open()?;
    socket.set_recv_buffer_size(RECEIVE_BYTES)?;
    // Less than we asked for would be all that it ever got, where an untouched buffer grows.
    if socket.recv_buffer_size()? < RECEIVE_BYTES {
        socket = open()?;
    }
    tune(&socket)?;
    socket.connect(address).await
}

fn tune(socket: &impl AsFd) -> io::Result<()> {
    sockopt::set_tcp_nodelay(socket, true)?;
    // If neither is allowed, the machine's default stays.
    let _ = CONGESTION_CONTROLS.iter().find(|name| sockopt::set_tcp_congestion(socket, name).is_ok());
    sockopt::set_socket_keepalive(socket, true)?;
    sockopt::set_tcp_keepidle(socket, KEEPALIVE_IDLE)?;
    sockopt::set_tcp_keepintvl(socket, KEEPALIVE_INTERVAL)?;
    Ok(sockopt::set_tcp_keepcnt(socket, KEEPALIVE_PROBES)?)
}

struct TcpListener {
    socket: net::TcpListener,
    address: SocketAddr,
}

#[async_trait]
impl Listener for TcpListener {
    async fn accept(&mut self) -> io::Result<(Connection, String)> {
        let registered = tokio::net::TcpListener::from_std(self.socket.try_clone()?)?;
        loop {
            let (stream, peer) = match registered.accept().await {
                Err(error) if error.kind() == ErrorKind::ConnectionAborted => continue,
                accepted => accepted?,
            };
            tune(&stream)?;
            let accepted = Accepted { stream: Some(stream), runtime: Handle::current().id(), has_moved: false };
            return Ok((Box::new(accepted), peer.to_string()));
        }
    }

    fn address(&self) -> String {
        self.address.to_string()
    }
}

struct Accepted {
    /// `None` if it could not be moved.
    stream: Option<TcpStream>,
    runtime: Id,
    has_moved: bool,
}

impl Accepted {
    fn here(&mut self, cx: &Context) -> io::Result<Pin<&mut TcpStream>> {
        let runtime = Handle::current().id();
        if std::mem::replace(&mut self.runtime, runtime) != runtime
            && let Some(stream) = self.stream.take()
        {
            (self.stream, self.has_moved) = (Some(TcpStream::from_std(stream.into_std()?)?), true);
            // A write of this task's may have been waiting on the old registration.
            cx.waker().wake_by_ref();
        }
        self.anywhere()
    }

    fn for_writing(&mut self, cx: &Context) -> io::Result<Pin<&mut TcpStream>> {
        if self.has_moved { self.anywhere() } else { self.here(cx) }
    }

    fn anywhere(&mut self) -> io::Result<Pin<&mut TcpStream>> {
        self.stream.as_mut().map(Pin::new).ok_or_else(|| ErrorKind::NotConnected.into())
    }
}

impl AsyncRead for Accepted {
    fn poll_read(mut self: Pin<&mut Self>, cx: &mut Context, buffer: &mut ReadBuf) -> Poll<io::Result<()>> {
        self.here(cx)?.poll_read(cx, buffer)
    }
}

impl AsyncWrite for Accepted {
    fn poll_write(mut self: Pin<&mut Self>, cx: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.for_writing(cx)?.poll_write(cx, bytes)
    }

    fn poll_write_vectored(mut self: Pin<&mut Self>, cx: &mut Context, parts: &[IoSlice]) -> Poll<io::Result<usize>> {
        self.for_writing(cx)?.poll_write_vectored(cx, parts)
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        self.for_writing(cx)?.poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        self.for_writing(cx)?.poll_shutdown(cx)
    }
}
