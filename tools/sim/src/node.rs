//! One machine, and the process that is started on it again whenever it is found down.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use freshet_decoder::{Decoder, DecoderOptions};
use freshet_env::sim::Machine;
use freshet_env::{Env, Priority, Task};
use freshet_log::LogOptions;
use freshet_member::{Member, MemberOptions};
use freshet_net::status::{NodeStatus, Role};
use freshet_primary::PrimaryOptions;
use freshet_replica::ReplicaOptions;
use freshet_store::EngineKind;
use freshet_types::Fault;
use parking_lot::Mutex;
use tracing::info;

use crate::checks::{Verdict, halts};
use crate::client;
use crate::fault::DOOM_WRITES_MAX;
use crate::hosts::{DATA, address};
use crate::reader::Reader;
use crate::scene::Scene;
use crate::watcher::Watcher;
use crate::{Event, FaultKind, NodePlan};

pub struct Node {
    pub plan: NodePlan,
    pub machine: Machine,
    pub watcher: Watcher,
    pub may_be_damaged: bool,
    /// How long it will stay down, when next it goes down.
    pub downtime: Option<Duration>,
    scene: Arc<Scene>,
    /// `None` while it is starting or stopping.
    process: Arc<Mutex<Option<Process>>>,
    /// Those that start and stop the process.
    tasks: Vec<Task>,
    /// While it is down.
    starts_at: Option<Duration>,
}

struct Process {
    server: Server,
    reader: Option<Reader>,
    clients: Arc<Mutex<Vec<Task>>>,
    _tasks: Vec<Task>,
}

enum Server {
    Member(Member),
    Decoder(Decoder),
}

impl Node {
    pub fn new(scene: &Arc<Scene>, plan: NodePlan) -> Node {
        let machine = scene.world.machine(&plan.host);
        machine.kill();
        let (starts_at, watcher) = (Some(plan.joins_at), Watcher::default());
        Node {
            plan,
            machine,
            watcher,
            may_be_damaged: false,
            downtime: None,
            scene: scene.clone(),
            process: Arc::default(),
            tasks: Vec::new(),
            starts_at,
        }
    }

    /// Looks at the process, notices if it has ended, and starts another once that is due.
    pub fn tend(&mut self, is_fault_phase: bool) -> Verdict {
        self.observe();
        if self.machine.is_up() {
            return Ok(());
        }
        if self.starts_at.is_none() {
            info!("{} is down", self.plan.host);
            halts::check(&self.scene, &self.machine)?;
            self.watcher.note_crash(&self.scene);
            (self.process, self.tasks) = Default::default();
            self.starts_at = Some(self.scene.now() + self.downtime.take().unwrap_or_else(|| self.scene.outage()));
        }
        if self.starts_at.take_if(|&mut at| at <= self.scene.now() || !is_fault_phase).is_some() {
            self.start(is_fault_phase);
        }
        Ok(())
    }

    fn observe(&mut self) {
        let Some(status) = self.status() else { return };
        if status.cause.as_ref().is_some_and(|cause| cause.contains("is full")) {
            self.scene.count(Event::WaitOnFullDisk);
        }
        let refills = self.watcher.refills;
        self.watcher.observe(&self.scene, &self.machine, status);
        if self.may_be_damaged && self.watcher.refills > refills && self.scene.healthy_since.get().is_some() {
            *self.scene.last_relapse.lock() = Some(self.scene.now());
        }
    }

    fn start(&mut self, is_fault_phase: bool) {
        info!("{} starts", self.plan.host);
        self.machine.restart();
        if is_fault_phase {
            strike_recovery(&self.scene, &self.machine);
        }
        let (env, scene, plan, slot) =
            (self.machine.env(), self.scene.clone(), self.plan.clone(), self.process.clone());
        self.spawn(async move {
            let env = env.with_reserve(Path::new("/"), Some(plan.reserve_bytes()))?;
            let process = Process::start(&env, scene, plan).await?;
            *slot.lock() = Some(process);
            Ok(())
        });
    }

    /// As SIGTERM does.
    pub fn stop(&mut self) {
        let Some(process) = self.process.lock().take() else { return };
        let machine = self.machine.clone();
        self.spawn(async move {
            match process.server {
                Server::Member(member) => member.stop().await,
                Server::Decoder(decoder) => decoder.stop().await,
            }
            machine.kill();
            Ok(())
        });
    }

    fn spawn(&mut self, work: impl Future<Output = Result<(), Fault>> + Send + 'static) {
        self.tasks.push(self.machine.env().spawn("main", Priority::Normal, work));
    }

    pub fn status(&self) -> Option<NodeStatus> {
        self.process.lock().as_ref().map(|process| match &process.server {
            Server::Member(member) => member.status(),
            Server::Decoder(decoder) => decoder.status(),
        })
    }

    pub fn reader(&self) -> Option<Reader> {
        self.process.lock().as_ref()?.reader.clone()
    }

    pub fn has_clients(&self) -> bool {
        self.process.lock().iter().any(|process| process.clients.lock().iter().any(|client| !client.has_ended()))
    }
}

/// Recovery takes no simulated time, so a crash within it has to be arranged beforehand.
fn strike_recovery(scene: &Scene, machine: &Machine) {
    let strikes = |fault| scene.plan.faults.contains(&fault) && scene.chance(0.15);
    if strikes(FaultKind::PowerCutAtWrite) {
        machine.power_cut_after(1 + scene.world.random(DOOM_WRITES_MAX));
    } else if strikes(FaultKind::KillAtWrite) {
        machine.kill_after(1 + scene.world.random(DOOM_WRITES_MAX));
    }
}

impl Process {
    async fn start(env: &Env, scene: Arc<Scene>, plan: NodePlan) -> Result<Process, Fault> {
        let listen = || env.network.listen(&address(&plan.host)).map_err(|error| Fault::Setup(error.to_string()));
        let (data, upstreams) = (PathBuf::from(DATA), plan.upstreams.iter().map(address).collect::<Vec<_>>());
        let (retain_bytes, log) = (scene.plan.retain_bytes(&plan), LogOptions { segment_bytes: plan.segment_bytes });
        let NodePlan { memory_bytes, chunk_bytes, chunk_age, apply, .. } = plan;
        let (engine, large_bytes) = (EngineKind::Simulated, scene.plan.large_bytes);

        let clients = Arc::default();
        if plan.role == Role::Decoder {
            let defaults = DecoderOptions::new(data, upstreams[0].clone());
            let options = DecoderOptions {
                memory_bytes,
                retain_bytes,
                is_cap_strict: true,
                chunk_bytes,
                chunk_age,
                log,
                ..defaults
            };
            let server = Server::Decoder(Decoder::start(env, options, listen()?)?);
            return Ok(Process { server, reader: None, clients, _tasks: Vec::new() });
        }

        let (is_founder, two_copies) = (plan.role == Role::Primary, scene.plan.two_copies);
        let (primary, replica) = (PrimaryOptions::new(&data), ReplicaOptions::new(data, upstreams));
        let options = MemberOptions {
            gossip: None,
            is_founder,
            decoders: scene.plan.decoders().iter().filter(|_| is_founder && two_copies).map(address).collect(),
            primary: PrimaryOptions {
                init: true,
                two_copies,
                memory_bytes,
                retain_bytes,
                engine,
                large_bytes,
                log,
                ..primary
            },
            replica: ReplicaOptions { memory_bytes, retain_bytes, apply, engine, log, ..replica },
        };
        let member = Member::start(env, options, listen()?).await?;
        let reader = Reader { scene: scene.clone(), host: plan.host, database: member.database() };
        let attracting = client::attract(env.clone(), reader.clone(), clients.clone());
        let doorman = env.spawn("doorman", Priority::Normal, async move {
            scene.report(attracting.await);
            Ok(())
        });
        let tasks = vec![reader.clone().start(env), doorman];
        Ok(Process { server: Server::Member(member), reader: Some(reader), clients, _tasks: tasks })
    }
}
