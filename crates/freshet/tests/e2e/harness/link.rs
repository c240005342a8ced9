//! A link between two nodes that a test can cut.

use std::{fs, io};

use rustix::process::Pid;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;
use tokio::task::{JoinSet, spawn_blocking};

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
    /// Connections break, and so do new ones.
    Reset,
}

pub struct Link {
    /// What the follower dials in place of its upstream.
    pub address: String,
    state: watch::Sender<State>,
    _relay: JoinSet<()>,
}

impl Link {
    pub async fn to(upstream: &str) -> Link {
        let (listener, upstream) = (TcpListener::bind("127.0.0.1:0").await.unwrap(), upstream.to_owned());
        let (address, (state, watched)) = (listener.local_addr().unwrap().to_string(), watch::channel(State::Open));
        let mut relay = JoinSet::new();
        relay.spawn(async move {
            loop {
                if let Ok((follower, _)) = listener.accept().await {
                    tokio::spawn(carry(follower, upstream.clone(), watched.clone()));
                }
            }
        });
        Link { address, state, _relay: relay }
    }

    pub fn set(&self, state: State) {
        self.state.send_replace(state);
    }
}

async fn carry(mut follower: TcpStream, upstream: String, mut state: watch::Receiver<State>) -> io::Result<()> {
    let mut upstream = TcpStream::connect(upstream).await?;
    follower.set_nodelay(true).and(upstream.set_nodelay(true))?;
    let ports = (follower.peer_addr()?.port(), follower.local_addr()?.port());
    let ((from_follower, to_follower), (from_upstream, to_upstream)) = (follower.split(), upstream.split());
    let up = one_way(from_follower, to_upstream, state.clone(), State::CutUpwards, ports);
    let down = one_way(from_upstream, to_follower, state.clone(), State::CutDownwards, ports);
    tokio::select! {
        ended = async { tokio::try_join!(up, down) } => ended.map(drop),
        _ = state.wait_for(|&state| state == State::Reset) => Ok(()),
    }
}

/// Whether the process has the connection from the one local port to the other.
fn has_socket(pid: Pid, (from, to): (u16, u16)) -> bool {
    let (sockets, ends) = (fs::read_to_string("/proc/net/tcp").unwrap(), format!(":{from:04X} 0100007F:{to:04X} "));
    // Nobody has one that is closed already, and what is left of it is best held back.
    let line = sockets.lines().find(|line| line.contains(&ends));
    let Some(inode) = line.and_then(|line| line.split_whitespace().nth(9)).filter(|&inode| inode != "0") else {
        return true;
    };
    let mut files = fs::read_dir(format!("/proc/{}/fd", pid.as_raw_nonzero())).into_iter().flatten().flatten();
    files.any(|file| fs::read_link(file.path()).is_ok_and(|target| target.as_os_str() == &*format!("socket:[{inode}]")))
}

async fn one_way(
    mut from: impl AsyncRead + Unpin,
    mut to: impl AsyncWrite + Unpin,
    mut state: watch::Receiver<State>,
    direction: State,
    ports: (u16, u16),
) -> io::Result<()> {
    let (mut buffer, mut passes_in) = ([0; 4096], State::Open);
    loop {
        let length = from.read(&mut buffer).await?;
        while *state.borrow() != passes_in {
            let now = *state.borrow_and_update();
            let is_cut = match now {
                // The kernel takes a while to list a busy machine's sockets, and no other link must wait for that.
                State::CutFrom(pid) => spawn_blocking(move || has_socket(pid, ports)).await?,
                _ => now == State::Cut || now == direction,
            };
            match is_cut {
                true => state.changed().await.map_err(io::Error::other)?,
                false => passes_in = now,
            }
        }
        match length {
            0 => return to.shutdown().await,
            _ => to.write_all(&buffer[..length]).await?,
        }
    }
}
