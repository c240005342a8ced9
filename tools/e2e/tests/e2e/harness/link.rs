//! A link between two nodes that a test can cut.

use std::sync::Arc;
use std::time::Duration;
use std::{fs, io};

use parking_lot::Mutex;
use rustix::process::{Pid, PidfdFlags, PidfdGetfdFlags, pidfd_getfd, pidfd_open};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum State {
    Open,
    /// Nothing passes, and nobody is told.
    Cut,
    /// The upstream hears its follower, but not the other way round.
    CutDownwards,
    CutUpwards,
    /// Only for the connections that this process makes.
    CutFrom(Pid),
    CutFromAllBut(Pid),
    /// All its connections share so many bytes a second.
    Thin(u32),
    /// Connections break, and so do new ones.
    Reset,
    /// A new connection takes as long as a login across an ocean.
    Distant,
    /// A new connection waits as it does for a name server that is down.
    SlowToConnect,
}

pub struct Link {
    /// What the follower dials in place of its upstream.
    pub address: String,
    state: watch::Sender<State>,
    upstream: watch::Sender<String>,
    _relay: JoinSet<()>,
}

impl Link {
    pub async fn to(upstream: &str) -> Link {
        let (listener, (upstream, target)) =
            (TcpListener::bind("127.0.0.1:0").await.unwrap(), watch::channel(upstream.to_owned()));
        let (address, (state, watched)) = (listener.local_addr().unwrap().to_string(), watch::channel(State::Open));
        let mut relay = JoinSet::new();
        relay.spawn(async move {
            let free_at = Arc::new(Mutex::new(Instant::now()));
            loop {
                if let Ok((follower, _)) = listener.accept().await {
                    tokio::spawn(carry(follower, target.borrow().clone(), watched.clone(), free_at.clone()));
                }
            }
        });
        Link { address, state, upstream, _relay: relay }
    }

    /// Connections that are open stay where they are.
    pub fn move_to(&self, upstream: &str) {
        self.upstream.send_replace(upstream.into());
    }

    pub fn set(&self, state: State) {
        self.state.send_replace(state);
    }
}

async fn carry(
    mut follower: TcpStream,
    upstream: String,
    mut state: watch::Receiver<State>,
    free_at: Arc<Mutex<Instant>>,
) -> io::Result<()> {
    let at_first = *state.borrow();
    match at_first {
        State::Distant => tokio::time::sleep(Duration::from_secs(1)).await,
        State::SlowToConnect => tokio::time::sleep(Duration::from_secs(4)).await,
        _ => {}
    }
    let mut upstream = TcpStream::connect(upstream).await?;
    follower.set_nodelay(true).and(upstream.set_nodelay(true))?;
    let port = follower.peer_addr()?.port();
    let ((from_follower, to_follower), (from_upstream, to_upstream)) = (follower.split(), upstream.split());
    let up = one_way(from_follower, to_upstream, state.clone(), State::CutUpwards, port, &free_at);
    let down = one_way(from_upstream, to_follower, state.clone(), State::CutDownwards, port, &free_at);
    tokio::select! {
        ended = async { tokio::try_join!(up, down) } => ended.map(drop),
        _ = state.wait_for(|&state| state == State::Reset) => Ok(()),
    }
}

/// Whether that child of ours has a socket at this local port.
/// `/proc/net/tcp` would tell too, but on a busy machine it is so slow that connections pile up behind it.
fn has_socket(pid: Pid, port: u16) -> bool {
    let Ok(process) = pidfd_open(pid, PidfdFlags::empty()) else { return false };
    let local_port = |file: fs::DirEntry| {
        fs::read_link(file.path()).ok()?.to_str()?.strip_prefix("socket:")?;
        let socket = pidfd_getfd(&process, file.file_name().to_str()?.parse().ok()?, PidfdGetfdFlags::empty());
        let is_forbidden = matches!(socket, Err(rustix::io::Errno::PERM | rustix::io::Errno::NOSYS));
        assert!(
            !is_forbidden,
            "these tests cannot cut a voter off without pidfd_getfd; in a container, allow SYS_PTRACE"
        );
        let socket = socket.ok()?;
        Some(std::net::TcpStream::from(socket).local_addr().ok()?.port())
    };
    let files = fs::read_dir(format!("/proc/{}/fd", pid.as_raw_nonzero())).into_iter().flatten().flatten();
    files.filter_map(local_port).any(|local| local == port)
}

/// Takes a thin link's next `time`, and says when that ends. It makes up for a timer that was a little late.
fn book(free_at: &Mutex<Instant>, time: Duration) -> Instant {
    let mut free_at = free_at.lock();
    *free_at = (*free_at).max(Instant::now() - Duration::from_millis(20)) + time;
    *free_at
}

async fn one_way(
    mut from: impl AsyncRead + Unpin,
    mut to: impl AsyncWrite + Unpin,
    mut state: watch::Receiver<State>,
    direction: State,
    port: u16,
    free_at: &Mutex<Instant>,
) -> io::Result<()> {
    let (mut buffer, mut passes_in) = ([0; 4096], State::Open);
    loop {
        let length = from.read(&mut buffer).await?;
        while *state.borrow() != passes_in {
            let now = *state.borrow_and_update();
            let is_cut = match now {
                State::CutFrom(pid) => has_socket(pid, port),
                State::CutFromAllBut(pid) => !has_socket(pid, port),
                // What was held up must not slip through as the connection breaks.
                _ => now == State::Cut || now == State::Reset || now == direction,
            };
            match is_cut {
                true => state.changed().await.map_err(io::Error::other)?,
                false => passes_in = now,
            }
        }
        if let State::Thin(bytes_per_second) = passes_in {
            sleep_until(book(free_at, Duration::from_secs(length as u64) / bytes_per_second)).await;
        }
        match length {
            0 => return to.shutdown().await,
            _ => to.write_all(&buffer[..length]).await?,
        }
    }
}
