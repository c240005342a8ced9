//! A proxy such as may stand before a source. It knows no TLS.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::Duration;

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinSet;

#[derive(Clone, Copy)]
pub enum Habit {
    /// As HAProxy does with a connection that has carried no byte for so long.
    ClosesAfterSilence(Duration),
    /// As some poolers do, which take every connection for an ordinary one.
    DropsReplication,
    /// Closes the first connection that has been sent so many bytes, and no later one.
    ClosesOnceAfter { answer_bytes: usize },
}

pub struct Proxy {
    pub address: String,
    closed: Arc<AtomicU32>,
    _relay: JoinSet<()>,
}

impl Proxy {
    pub async fn to(server: &str, habit: Habit) -> Proxy {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let (address, closed) = (listener.local_addr().unwrap().to_string(), Arc::<AtomicU32>::default());
        let (server, count, mut relay) = (server.to_owned(), closed.clone(), JoinSet::new());
        relay.spawn(async move {
            while let Ok((client, _)) = listener.accept().await {
                tokio::spawn(carry(client, server.clone(), habit, count.clone()));
            }
        });
        Proxy { address, closed, _relay: relay }
    }

    /// How many connections it has closed.
    pub fn closed(&self) -> u32 {
        self.closed.load(Relaxed)
    }
}

async fn carry(mut client: TcpStream, server: String, habit: Habit, closed: Arc<AtomicU32>) -> io::Result<()> {
    let mut server = TcpStream::connect(server).await?;
    client.set_nodelay(true).and(server.set_nodelay(true))?;
    let silence_max = match habit {
        Habit::ClosesAfterSilence(silence) => silence,
        Habit::DropsReplication => {
            server.write_all(&startup_without_replication(&mut client).await?).await?;
            Duration::MAX
        }
        Habit::ClosesOnceAfter { .. } => Duration::MAX,
    };
    let (mut up, mut down) = (vec![0; 1 << 16], vec![0; 1 << 16]);
    let mut answered_bytes = 0;
    loop {
        if matches!(habit, Habit::ClosesOnceAfter { answer_bytes } if answered_bytes >= answer_bytes)
            && closed.compare_exchange(0, 1, Relaxed, Relaxed).is_ok()
        {
            return Ok(());
        }
        tokio::select! {
            read = client.read(&mut up) => match read? {
                0 => return Ok(()),
                length => server.write_all(&up[..length]).await?,
            },
            read = server.read(&mut down) => match read? {
                0 => return Ok(()),
                length => {
                    client.write_all(&down[..length]).await?;
                    answered_bytes += length;
                }
            },
            () = tokio::time::sleep(silence_max) => {
                closed.fetch_add(1, Relaxed);
                return Ok(());
            }
        }
    }
}

async fn startup_without_replication(client: &mut TcpStream) -> io::Result<Vec<u8>> {
    loop {
        let mut body = vec![0; client.read_u32().await? as usize - 4];
        client.read_exact(&mut body).await?;
        if body.len() == 4 {
            // It has asked for TLS.
            client.write_all(b"N").await?;
            continue;
        }
        let words: Vec<_> = body[4..].split_inclusive(|&byte| byte == 0).collect();
        let kept = words.chunks(2).filter(|pair| pair[0] != b"replication\0").flat_map(|pair| pair.concat());
        let body: Vec<u8> = body[..4].iter().copied().chain(kept).collect();
        return Ok([&(body.len() as u32 + 4).to_be_bytes()[..], &body].concat());
    }
}
