//! A link between two nodes that a test can cut.

use std::io;

use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;
use tokio::task::JoinSet;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum State {
    Open,
    /// Nothing passes, and nobody is told.
    Cut,
    /// The upstream hears its follower, but not the other way round.
    CutDownwards,
    CutUpwards,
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
    let ((from_follower, to_follower), (from_upstream, to_upstream)) = (follower.split(), upstream.split());
    let up = one_way(from_follower, to_upstream, state.clone(), State::CutUpwards);
    let down = one_way(from_upstream, to_follower, state.clone(), State::CutDownwards);
    tokio::select! {
        ended = async { tokio::try_join!(up, down) } => ended.map(drop),
        _ = state.wait_for(|&state| state == State::Reset) => Ok(()),
    }
}

async fn one_way(
    mut from: impl AsyncRead + Unpin,
    mut to: impl AsyncWrite + Unpin,
    mut state: watch::Receiver<State>,
    cut: State,
) -> io::Result<()> {
    let mut buffer = [0; 4096];
    loop {
        let length = from.read(&mut buffer).await?;
        state.wait_for(|&state| state != State::Cut && state != cut).await.map_err(io::Error::other)?;
        match length {
            0 => return to.shutdown().await,
            _ => to.write_all(&buffer[..length]).await?,
        }
    }
}
