//! One run of a node's real code, with the reader and the clients that live and die with it.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use freshet_decoder::{Decoder, DecoderOptions};
use freshet_env::{Env, Priority, Task};
use freshet_log::LogOptions;
use freshet_net::status::{NodeStatus, Role};
use freshet_primary::{PrimaryOptions, Voter, restore};
use freshet_replica::{Replica, ReplicaOptions};
use freshet_store::EngineKind;
use freshet_types::{Fault, Malformed};
use parking_lot::Mutex;
use tokio::time::sleep;

use crate::checks::Verdict;
use crate::hosts::{DATA, address};
use crate::reader::Reader;
use crate::scene::Scene;
use crate::{NodePlan, client};

const ARRIVAL_PAUSE: Duration = Duration::from_millis(30);

/// What the operator types at a start.
#[derive(Debug, Default)]
pub struct Flags {
    /// The hosts in `--voters`, `--source` or `--upstream`.
    pub hosts: Vec<String>,
    pub init: bool,
    pub trust_disk: bool,
    /// `freshet restore` is run on the directory first.
    pub restore: bool,
}

pub struct Process {
    server: Server,
    pub reader: Option<Reader>,
    clients: Arc<Mutex<Vec<Task>>>,
    tasks: Vec<Task>,
}

enum Server {
    /// `None` once it is stopping.
    Voter(Arc<Mutex<Option<Voter>>>),
    Decoder(Decoder),
    Replica(Replica),
}

impl Process {
    pub fn start(env: &Env, scene: &Arc<Scene>, plan: &NodePlan, flags: Flags) -> Result<Process, Fault> {
        let peers = env.network.listen(&address(&plan.host)).map_err(|error| Fault::Setup(error.to_string()))?;
        let (data, addresses) = (PathBuf::from(DATA), flags.hosts.iter().map(address).collect());
        let (retain_bytes, log) = (scene.plan.retain_bytes(plan), LogOptions { segment_bytes: plan.segment_bytes });
        let NodePlan { memory_bytes, chunk_bytes, chunk_age, apply, .. } = *plan;
        let (engine, clients, mut tasks) = (EngineKind::Simulated, Arc::default(), Vec::new());

        let (server, reader) = match plan.role {
            Role::Decoder => {
                let defaults = DecoderOptions::new(data, addresses);
                let options = DecoderOptions { memory_bytes, retain_bytes, chunk_bytes, chunk_age, log, ..defaults };
                (Server::Decoder(Decoder::start(env, options, peers)?), None)
            }
            Role::Replica => {
                let defaults = ReplicaOptions::new(data, addresses);
                let seal_bytes = Some(plan.seal_bytes);
                let options = ReplicaOptions { memory_bytes, retain_bytes, apply, seal_bytes, engine, log, ..defaults };
                let replica = Replica::start(env, options, peers)?;
                let reader = Reader::new(scene, &plan.host, Arc::new(replica.database()));
                (Server::Replica(replica), Some(reader))
            }
            Role::Primary => {
                let Flags { init, trust_disk, .. } = flags;
                let mut options = PrimaryOptions { voters: addresses, init, trust_disk, ..voter_options(scene, plan) };
                if scene.plan.is_reckless {
                    options.election_timeout *= scene.pick(&[1, 1, 1, 2, 4]);
                }
                let voter = Voter::start(env, options, peers)?;
                let (reader, voter) =
                    (Reader::new(scene, &plan.host, voter.sessions()), Arc::new(Mutex::new(Some(voter))));
                let (scene, attracting) =
                    (scene.clone(), attract_clients(env.clone(), reader.clone(), voter.clone(), Arc::clone(&clients)));
                tasks.push(env.spawn("clients", Priority::Normal, async move {
                    scene.report(attracting.await);
                    Ok(())
                }));
                (Server::Voter(voter), Some(reader))
            }
        };
        tasks.extend(reader.clone().into_iter().flat_map(|reader| reader.start(env)));
        Ok(Process { server, reader, clients, tasks })
    }

    /// Its clients and its reader go on until the end.
    pub async fn stop(self) {
        let Process { server, clients: _clients, tasks: _tasks, .. } = self;
        match server {
            Server::Voter(voter) => {
                let voter = voter.lock().take();
                voter.expect("a process is stopped once").stop().await;
            }
            Server::Decoder(decoder) => decoder.stop().await,
            Server::Replica(replica) => replica.stop().await,
        }
    }

    pub fn status(&self) -> Option<NodeStatus> {
        match &self.server {
            Server::Voter(voter) => voter.lock().as_ref().map(Voter::status),
            Server::Decoder(decoder) => Some(decoder.status()),
            Server::Replica(replica) => Some(replica.status()),
        }
    }

    pub fn has_clients(&self) -> bool {
        self.clients.lock().iter().any(|client| !client.has_ended())
    }

    pub fn skip_positions(&self, bytes: u64) {
        if let Server::Voter(voter) = &self.server
            && let Some(primary) = voter.lock().as_ref().and_then(Voter::primary)
        {
            primary.skip_positions(bytes);
        }
    }
}

fn voter_options(scene: &Scene, plan: &NodePlan) -> PrimaryOptions {
    PrimaryOptions {
        election_timeout: scene.plan.election_timeout,
        large_bytes: scene.plan.large_bytes,
        memory_bytes: plan.memory_bytes,
        retain_bytes: scene.plan.retain_bytes(plan).unwrap_or(PrimaryOptions::new("").retain_bytes),
        engine: EngineKind::Simulated,
        log: LogOptions { segment_bytes: plan.segment_bytes },
        ..PrimaryOptions::new(DATA)
    }
}

/// In place, where the command works on a copy. If it is cut short, the voter asks for it again.
pub async fn restore(env: &Env, scene: &Scene, plan: &NodePlan) -> Result<(), Fault> {
    let restored = restore::from_voter(env, &voter_options(scene, plan)).await;
    // The operator has accepted a fork, and not the loss of the WAL's end, of which there is a copy.
    if scene.plan.is_reckless && restored.as_ref().is_ok_and(|contents| contents.is_cut_short) {
        return Err(Fault::damaged(Path::new(DATA), 0)(Malformed("the restore says that the WAL has lost its end")));
    }
    let mut history = scene.history.lock();
    restored.map(|_| history.accepted_forks = history.abandoned.len()).or_else(Fault::unless_full_disk)
}

/// Gives a voter clients for each term in which it leads.
async fn attract_clients(
    env: Env,
    reader: Reader,
    voter: Arc<Mutex<Option<Voter>>>,
    clients: Arc<Mutex<Vec<Task>>>,
) -> Verdict {
    loop {
        let term = voter.lock().as_ref().and_then(Voter::primary).map(|primary| primary.term());
        if let Some(term) = term.filter(|&term| term > reader.scene.history.lock().term)
            && let Ok(primary) = reader.sessions.open()
            && !primary.is_replica()
        {
            let arrived = client::arrive(&env, &reader.scene, &reader.host, primary, term).await?;
            clients.lock().extend(arrived);
        }
        sleep(ARRIVAL_PAUSE).await;
    }
}
