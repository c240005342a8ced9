//! A link to PostgreSQL that counts the round trips which a node makes one after another.
//!
//! It holds back all answers until both ends have nothing left to do, and then delivers them together as one round.
//! So queries that run side by side count once, as they would over a long link, and a busy machine adds none.
//! Nor does a pause in which the node has asked nothing.

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::Duration;
use std::{fs, io};

use rustix::process::Pid;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout};

/// A query that takes longer may be waiting for another connection's next round.
const ANSWER_MAX: Duration = Duration::from_secs(5);
/// A round ends once nothing has happened in so many looks.
const QUIET_LOOKS: u32 = 3;

pub struct Lockstep {
    pub address: String,
    round: watch::Sender<u32>,
    counts: Arc<Counts>,
    _relay: JoinSet<()>,
}

#[derive(Default)]
struct Counts {
    /// The queries that the server is working on.
    unanswered: AtomicU32,
    /// The rounds that have delivered something.
    deliveries: AtomicU32,
    /// The number of the last of those.
    last_delivery: AtomicU32,
}

impl Lockstep {
    pub async fn to(server: &str) -> Lockstep {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let (address, (round, rounds)) = (listener.local_addr().unwrap().to_string(), watch::channel(0));
        let (server, counts, mut relay) = (server.to_owned(), Arc::<Counts>::default(), JoinSet::new());
        let shared = counts.clone();
        relay.spawn(async move {
            while let Ok((client, _)) = listener.accept().await {
                tokio::spawn(carry(client, server.clone(), rounds.clone(), shared.clone()));
            }
        });
        Lockstep { address, round, counts, _relay: relay }
    }

    /// Delivers rounds to the process `node` until `is_done`, and returns how many that took.
    pub async fn count_rounds(&self, node: Pid, is_done: impl Fn() -> bool) -> u32 {
        let Counts { unanswered, deliveries, .. } = &*self.counts;
        let (first, deadline, mut quiet_looks) = (deliveries.load(Relaxed), Instant::now() + super::DEADLINE, 0);
        while !is_done() {
            assert!(Instant::now() < deadline, "gave up after round {}", *self.round.borrow());
            sleep(Duration::from_millis(1)).await;
            quiet_looks = if unanswered.load(Relaxed) > 0 || is_working(node) { 0 } else { quiet_looks + 1 };
            if quiet_looks == QUIET_LOOKS {
                self.round.send_modify(|round| *round += 1);
                quiet_looks = 0;
            }
        }
        deliveries.load(Relaxed) - first
    }
}

/// Whether any thread of the process is running, or waits for a core or the disk.
fn is_working(process: Pid) -> bool {
    let threads = fs::read_dir(format!("/proc/{}/task", process.as_raw_nonzero())).unwrap().flatten();
    let mut states = threads.filter_map(|thread| fs::read_to_string(thread.path().join("stat")).ok());
    states.any(|stat| stat.rsplit_once(") ").is_some_and(|(_, fields)| fields.starts_with(['R', 'D'])))
}

async fn carry(
    mut client: TcpStream,
    server: String,
    mut rounds: watch::Receiver<u32>,
    counts: Arc<Counts>,
) -> io::Result<()> {
    let Counts { unanswered, deliveries, last_delivery } = &*counts;
    let mut server = TcpStream::connect(server).await?;
    client.set_nodelay(true).and(server.set_nodelay(true))?;
    let (mut request, mut held) = (Vec::with_capacity(1 << 20), Vec::with_capacity(1 << 20));
    loop {
        tokio::select! {
            read = client.read_buf(&mut request) => {
                if read? == 0 {
                    return Ok(());
                }
                unanswered.fetch_add(1, Relaxed);
                let asked = timeout(ANSWER_MAX, ask(&mut client, &mut server, &request, &mut held)).await;
                rounds.mark_unchanged();
                unanswered.fetch_sub(1, Relaxed);
                asked.unwrap_or(Ok(()))?;
                request.clear();
            }
            read = server.read_buf(&mut held) => if read? == 0 {
                return client.write_all(&held).await;
            },
            Ok(()) = rounds.changed() => {
                let round = *rounds.borrow();
                if !held.is_empty() && last_delivery.swap(round, Relaxed) != round {
                    deliveries.fetch_add(1, Relaxed);
                }
                client.write_all(&std::mem::take(&mut held)).await?;
            }
        }
    }
}

/// Passes on the request that has this `start`, and reads all of the answer that is due.
async fn ask(client: &mut TcpStream, server: &mut TcpStream, start: &[u8], answer: &mut Vec<u8>) -> io::Result<()> {
    server.write_all(start).await?;
    let (mut from_server, mut to_server) = server.split();
    // Reports to a sender get no answer. Others end when the server is ready, begins to stream, or declines TLS.
    let is_whole =
        |answer: &[u8]| start[0] == b'd' || matches!(answer, [.., b'Z', 0, 0, 0, 5, _] | [b'W', ..] | [b'N']);
    let reading = async {
        while !is_whole(answer) && from_server.read_buf(answer).await? > 0 {}
        Ok(())
    };
    tokio::select! {
        biased;
        read = reading => read,
        rest = tokio::io::copy(client, &mut to_server) => rest.map(drop),
    }
}
