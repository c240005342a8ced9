//! Opens a socket to one address, and agrees on TLS over it. Nothing secret is sent here.

use std::io;
use std::net::SocketAddr;
use std::os::fd::{AsFd, OwnedFd};
use std::sync::Arc;
use std::time::Duration;

use rustix::net::sockopt;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::{TcpStream, UnixStream};

use super::error::LoginError;
use super::settings::{Keepalives, Settings};
use super::tls::{Encrypted, SslMode, Verified};

/// A packet's length, and the code that asks for TLS.
const TLS_REQUEST: u64 = 8 << 32 | 80_877_103;

/// A byte stream to a server, with or without TLS.
pub trait Socket: AsyncRead + AsyncWrite + Send + Sync + Unpin {}

impl<T: AsyncRead + AsyncWrite + Send + Sync + Unpin> Socket for T {}

/// What is known of the way to a server, once it has been reached.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Link {
    /// The other end is a Unix socket or a loopback address. It may still be a proxy.
    pub is_local: bool,
    /// `None` if there is no TLS.
    pub tls: Option<Verified>,
}

impl Link {
    /// Whether nobody on the network can have posed as the server that was named.
    pub fn is_local_or_verified(self) -> bool {
        self.is_local || self.tls == Some(Verified::AuthorityAndName)
    }
}

/// A second descriptor of a TCP socket, beneath any TLS. The connection stays open for as long as this is kept.
pub struct TcpHandle(OwnedFd);

impl TcpHandle {
    /// Sets `SO_RCVBUF`. The kernel never again sizes the buffer by itself.
    pub fn fix_receive_buffer(&self, bytes: usize) -> io::Result<()> {
        Ok(sockopt::set_socket_recv_buffer_size(&self.0, bytes)?)
    }
}

/// One of the places that a host leads to.
#[derive(Clone, PartialEq)]
pub(super) enum Address {
    Tcp(SocketAddr),
    Unix(String),
}

/// A socket that is ready for a startup packet.
pub(super) struct Transport {
    pub socket: Box<dyn Socket>,
    pub link: Link,
    /// `None` for a Unix socket.
    pub tcp: Option<TcpHandle>,
    /// A duplicate of the socket's, beneath any TLS.
    pub descriptor: OwnedFd,
    /// See [`Encrypted::end_point`].
    pub end_point: Option<Vec<u8>>,
}

impl Transport {
    /// `name` is the host that a certificate must be for. As in libpq, a Unix socket never has TLS.
    pub async fn open(
        settings: &Arc<Settings>,
        name: &str,
        address: &Address,
        asks_for_tls: bool,
    ) -> Result<Transport, LoginError> {
        let address = match address {
            Address::Tcp(address) => address,
            Address::Unix(path) => return Transport::plain(open_unix(settings, path).await?, true, None),
        };
        let is_local = address.ip().to_canonical().is_loopback();
        let mut socket = TcpStream::connect(address).await?;
        socket.set_nodelay(true)?;
        keep_alive(&socket, &settings.keepalives).map_err(|why| {
            LoginError::Setup(format!("a keepalives setting or tcp_user_timeout is out of range: {why}"))
        })?;
        let tcp = Some(TcpHandle(socket.as_fd().try_clone_to_owned()?));
        if !asks_for_tls {
            return Transport::plain(socket, is_local, tcp);
        }
        if !settings.tls.is_direct {
            socket.write_u64(TLS_REQUEST).await?;
            // Exactly one byte is read, so that nothing sent in plain can pass for encrypted.
            match socket.read_u8().await? {
                b'S' => {}
                b'N' if settings.tls.mode < SslMode::Require => return Transport::plain(socket, is_local, tcp),
                b'N' => return Err(LoginError::Tls(format!("the server has no TLS; see {}", settings.tls.demand()))),
                // Its text is not shown, since anyone on the way could have written it.
                b'E' => return Err(io::Error::other("the server sent an error in place of TLS; see its log").into()),
                _ => return Err(LoginError::not_postgres()),
            }
        }
        // Parsing the system's authorities takes tens of milliseconds.
        let shared = settings.clone();
        let context = tokio::task::spawn_blocking(move || shared.tls.context()).await.map_err(io::Error::from)?;
        let context = context.map_err(|why| LoginError::Setup(format!("{why:#}")))?;
        let descriptor = socket.as_fd().try_clone_to_owned()?;
        let Encrypted { stream, verified, end_point } = settings.tls.encrypt(&context, socket, name).await?;
        let link = Link { is_local, tls: Some(verified) };
        Ok(Transport { socket: Box::new(stream), link, tcp, descriptor, end_point })
    }

    fn plain(
        socket: impl Socket + AsFd + 'static,
        is_local: bool,
        tcp: Option<TcpHandle>,
    ) -> Result<Transport, LoginError> {
        let descriptor = socket.as_fd().try_clone_to_owned()?;
        Ok(Transport { socket: Box::new(socket), link: Link { is_local, tls: None }, tcp, descriptor, end_point: None })
    }
}

async fn open_unix(settings: &Settings, path: &str) -> Result<UnixStream, LoginError> {
    // Tokio takes a leading zero byte for the abstract namespace.
    let socket = UnixStream::connect(path.strip_prefix('@').map_or(path.into(), |name| format!("\0{name}"))).await?;
    if let Some(wanted) = &settings.peer {
        let uid = socket.peer_cred()?.uid();
        let name = uzers::get_user_by_uid(uid).map(|user| user.name().to_string_lossy().into_owned());
        if name.as_ref() != Some(wanted) {
            let owner = name.unwrap_or_else(|| format!("user {uid}"));
            return Err(LoginError::Setup(format!("requirepeer is {wanted}, and the server runs as {owner}")));
        }
    }
    Ok(socket)
}

fn keep_alive(socket: &TcpStream, keepalives: &Keepalives) -> io::Result<()> {
    let &Keepalives { is_on, idle_s, interval_s, count, user_timeout_ms } = keepalives;
    sockopt::set_socket_keepalive(socket, is_on)?;
    if idle_s > 0 {
        sockopt::set_tcp_keepidle(socket, Duration::from_secs(idle_s.into()))?;
    }
    if interval_s > 0 {
        sockopt::set_tcp_keepintvl(socket, Duration::from_secs(interval_s.into()))?;
    }
    if count > 0 {
        sockopt::set_tcp_keepcnt(socket, count)?;
    }
    Ok(sockopt::set_tcp_user_timeout(socket, user_timeout_ms)?)
}
