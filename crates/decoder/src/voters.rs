//! Watches every voter on the decoder's list, and tells the [`Choice`] what they report. So the decoder knows, before it
//! needs to, which of them it could turn to.

use std::convert::Infallible;

use freshet_env::Env;
use freshet_net::peer::{Broken, Message, RETRY_PAUSE, Request, STALE_AFTER, dial};
use freshet_stream::Stream;
use freshet_stream::lanes::keep_listening;
use freshet_types::{DatabaseId, Lsn};
use futures::future::join_all;
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::{Instant, sleep};

use crate::choice::{Choice, TICK};
use crate::witness::Witness;

pub(crate) struct Voters {
    env: Env,
    pub addresses: Vec<String>,
    /// Ours. It outlives a refill, so that a decoder never changes database by itself.
    pub database: Mutex<Option<DatabaseId>>,
    /// While it is open. A voter that starts alone learns from its tip whether its own disk is behind.
    pub stream: Mutex<Option<Stream>>,
    pub witness: Witness,
    choice: Mutex<Choice>,
    chosen: watch::Sender<Option<usize>>,
    /// For each, why it cannot be watched.
    obstacles: Mutex<Vec<Option<String>>>,
}

impl Voters {
    pub fn new(env: &Env, addresses: Vec<String>) -> Voters {
        Voters {
            env: env.clone(),
            database: Mutex::default(),
            stream: Mutex::default(),
            witness: Witness::default(),
            choice: Mutex::new(Choice::new(addresses.len())),
            chosen: watch::Sender::new(None),
            obstacles: Mutex::new(vec![None; addresses.len()]),
            addresses,
        }
    }

    /// It needs a task of its own, or a slow disk under the decoder would make every voter seem silent.
    pub async fn watch(&self) -> Infallible {
        let watches = (0..self.addresses.len()).map(async |index| -> Infallible {
            loop {
                let Err(broken) = self.watch_one(index).await;
                self.obstacles.lock()[index] = Some(broken.to_string());
                self.choice.lock().on_watch_broken(index);
                sleep(self.env.jittered(RETRY_PAUSE)).await;
            }
        });
        let ticking = async {
            loop {
                let began = Instant::now();
                sleep(TICK).await;
                self.update(|choice| choice.tick(began.elapsed()));
            }
        };
        let showing = (0..self.addresses.len()).map(|index| self.show_replicas(index));
        tokio::join!(ticking, join_all(watches), join_all(showing)).0
    }

    /// To a voter that refuses a watch, as one does until it takes part. From then on the replicas' own questions reach it.
    async fn show_replicas(&self, index: usize) -> Infallible {
        loop {
            sleep(RETRY_PAUSE / 2).await;
            let own = self.stream.lock().as_ref().map(|stream| stream.tip().lsn);
            let is_refusing = self.obstacles.lock()[index].is_some();
            for (database, tip) in self.witness.tips() {
                if is_refusing && Some(tip.lsn) > own {
                    let _ =
                        dial(&self.env, &self.addresses[index], Some(database), Request::WatchVoter(Some(tip))).await;
                }
            }
        }
    }

    async fn watch_one(&self, index: usize) -> Result<Infallible, Broken> {
        let tip = self.stream.lock().as_ref().map(Stream::tip);
        let ours = *self.database.lock();
        let (mut link, theirs) = dial(&self.env, &self.addresses[index], ours, Request::WatchVoter(tip)).await?;
        self.obstacles.lock()[index] = None;
        let hearing = async {
            while self.database.lock().is_none_or(|ours| ours == theirs) {
                match link.receiver.receive(STALE_AFTER).await? {
                    Message::VoterReport(report) => self.choice.lock().on_report(index, report),
                    other => return Err(Broken::unexpected(&other)),
                }
            }
            Err(Broken::Peer("it belongs to another database".into()))
        };
        tokio::select! {
            ended = hearing => ended,
            ended = keep_listening(&mut link.sender) => ended,
        }
    }

    /// The voter to read, unless none has become fit within a moment.
    pub async fn choose(&self) -> Result<usize, Broken> {
        let mut chosen = self.chosen.subscribe();
        let waiting = async { *chosen.wait_for(Option::is_some).await.ok()? };
        tokio::time::timeout(2 * RETRY_PAUSE, waiting).await.ok().flatten().ok_or_else(|| self.silence())
    }

    /// Returns once that voter is no longer the one to read.
    pub async fn superseded(&self, index: usize) {
        let _ = self.chosen.subscribe().wait_for(|&chosen| chosen != Some(index)).await;
    }

    /// The voter that is being read, or else the first on the list.
    pub fn current(&self) -> &str {
        &self.addresses[self.chosen.borrow().unwrap_or(0)]
    }

    pub fn best_informed(&self) -> Result<&str, Broken> {
        let best = self.choice.lock().best_informed().or(*self.chosen.borrow());
        best.map(|index| &*self.addresses[index]).ok_or_else(|| self.silence())
    }

    pub fn on_frames(&self, index: usize, end: Lsn) {
        self.choice.lock().on_frames(index, end);
    }

    /// Returns whether only a refill can help a decoder whose commit log ends at `received`.
    pub fn on_link_broken(&self, index: usize, broken: &Broken, received: Lsn) -> bool {
        self.update(|choice| choice.on_link_broken(index, matches!(broken, Broken::TooOld(_))));
        let mut choice = self.choice.lock();
        let must_refill = choice.must_refill(received);
        if must_refill {
            choice.on_refill();
        }
        must_refill
    }

    fn update(&self, change: impl FnOnce(&mut Choice)) {
        let mut choice = self.choice.lock();
        change(&mut choice);
        self.chosen.send_if_modified(|chosen| std::mem::replace(chosen, choice.current()) != *chosen);
    }

    fn silence(&self) -> Broken {
        let obstacles = self.obstacles.lock();
        let each = self.addresses.iter().zip(&*obstacles);
        let each = each.map(|(address, why)| format!("{address}: {}", why.as_deref().unwrap_or("no answer yet")));
        Broken::Peer(format!("waiting for the primary at {}", each.collect::<Vec<_>>().join("; or at ")))
    }
}
