//! One machine, and the process that is started on it again whenever it is found down.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use freshet_env::sim::{DiskImage, Machine};
use freshet_env::{Priority, Task};
use freshet_net::status::{NodeStatus, Role};
use freshet_types::Fault;
use parking_lot::Mutex;
use tracing::info;

use crate::checks::{Verdict, halts};
use crate::fault::DOOM_WRITES_MAX;
use crate::process::{self, Flags, Process};
use crate::reader::Reader;
use crate::scene::Scene;
use crate::watcher::Watcher;
use crate::{Event, FaultKind, NodePlan};

pub struct Node {
    pub plan: NodePlan,
    pub machine: Machine,
    pub watcher: Watcher,
    pub may_be_damaged: bool,
    /// A fault has emptied, aged or damaged it at some time.
    pub has_had_bad_disk: bool,
    /// It has answered from this disk.
    pub has_had_store: bool,
    /// Its list of voters is wrong, at each start while this is set.
    pub is_mistyped: bool,
    /// Its next start has no list.
    pub is_unlisted: bool,
    /// Of the only voter, from before its WAL was mangled and until it answers again.
    pub sound_disk: Option<DiskImage>,
    /// It has said that its disk is behind, and the loss is to be accepted before its next start.
    pub is_to_be_restored: bool,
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

impl Node {
    pub fn new(scene: &Arc<Scene>, plan: NodePlan) -> Node {
        let machine = scene.world.machine(&plan.host);
        machine.kill();
        Node {
            starts_at: Some(plan.joins_at),
            plan,
            machine,
            watcher: Watcher::default(),
            may_be_damaged: false,
            has_had_bad_disk: false,
            has_had_store: false,
            is_mistyped: false,
            is_unlisted: false,
            sound_disk: None,
            is_to_be_restored: false,
            downtime: None,
            scene: scene.clone(),
            process: Arc::default(),
            tasks: Vec::new(),
        }
    }

    /// Notices if the process has ended. Returns whether another is due to start.
    pub fn tend(&mut self, is_fault_phase: bool) -> Verdict<bool> {
        if self.machine.is_up() {
            return Ok(false);
        }
        if self.starts_at.is_none() {
            info!("{} is down", self.plan.host);
            let is_damage = self.machine.halted().is_some_and(|why| why.contains("is damaged"));
            if !(is_damage && self.put_sound_disk_back()) {
                halts::check(&self.scene, &self.machine)?;
            }
            self.watcher.note_crash(&self.scene);
            (self.process, self.tasks) = Default::default();
            self.starts_at = Some(self.scene.now() + self.downtime.take().unwrap_or_else(|| self.scene.outage()));
        }
        Ok(self.starts_at.is_some_and(|at| at <= self.scene.now() || !is_fault_phase))
    }

    /// Returns whether there was one.
    pub fn put_sound_disk_back(&mut self) -> bool {
        let Some(disk) = self.sound_disk.take() else { return false };
        info!("the operator gives {} the copy of its disk", self.plan.host);
        self.scene.count(Event::HaltOnMangledWal);
        self.machine.restore_disk(&disk);
        (self.process, self.may_be_damaged) = Default::default();
        true
    }

    pub fn observe(&mut self, status: NodeStatus) {
        if status.cause.as_ref().is_some_and(|cause| cause.contains("is full")) {
            self.scene.count(Event::WaitOnFullDisk);
        }
        self.has_had_store |= status.ready && self.machine.is_up();
        if self.sound_disk.take_if(|_| status.ready && self.machine.is_up()).is_some() {
            self.may_be_damaged = false;
        }
        let refills = self.watcher.refills;
        let host = &self.plan.host;
        let blames_segment = status.cause.as_ref().is_some_and(|cause| self.scene.names_damaged_segment(host, cause));
        self.watcher.observe(&self.scene, &self.machine, status);
        if self.plan.role == Role::Replica && blames_segment && self.watcher.refills > refills {
            self.scene.stores_given_up.lock().insert(host.clone(), self.scene.now());
        }
        if self.may_be_damaged && self.watcher.refills > refills && self.scene.healthy_since.get().is_some() {
            *self.scene.last_relapse.lock() = Some(self.scene.now());
        }
    }

    pub fn start(&mut self, flags: Flags, is_fault_phase: bool) {
        info!("{} starts, with {flags:?}", self.plan.host);
        (self.starts_at, self.is_to_be_restored, self.is_unlisted) = (None, false, false);
        self.machine.restart();
        if is_fault_phase {
            self.strike_recovery();
        }
        let (env, scene, plan, slot) =
            (self.machine.env(), self.scene.clone(), self.plan.clone(), self.process.clone());
        self.spawn(async move {
            let env = env.with_reserve(Path::new("/"), Some(plan.reserve_bytes()))?;
            if flags.restore {
                process::restore(&env, &scene, &plan).await?;
            }
            *slot.lock() = Some(Process::start(&env, &scene, &plan, flags)?);
            Ok(())
        });
    }

    /// Recovery takes no simulated time, so a crash within it has to be arranged beforehand.
    fn strike_recovery(&self) {
        let scene = &self.scene;
        let strikes = |fault| scene.plan.faults.contains(&fault) && scene.chance(0.15);
        if strikes(FaultKind::PowerCutAtWrite) {
            self.machine.power_cut_after(1 + scene.world.random(DOOM_WRITES_MAX));
        } else if strikes(FaultKind::KillAtWrite) {
            self.machine.kill_after(1 + scene.world.random(DOOM_WRITES_MAX));
        }
    }

    /// As SIGTERM does.
    pub fn stop(&mut self) {
        let Some(process) = self.process.lock().take() else { return };
        let machine = self.machine.clone();
        self.spawn(async move {
            process.stop().await;
            machine.kill();
            Ok(())
        });
    }

    pub fn wipe(&mut self) {
        self.machine.wipe();
        self.process = Arc::default();
        (self.may_be_damaged, self.has_had_store) = (false, false);
    }

    fn spawn(&mut self, work: impl Future<Output = Result<(), Fault>> + Send + 'static) {
        self.tasks.push(self.machine.env().spawn("main", Priority::Normal, work));
    }

    pub fn status(&self) -> Option<NodeStatus> {
        self.process.lock().as_ref().and_then(Process::status)
    }

    pub fn reader(&self) -> Option<Reader> {
        self.process.lock().as_ref()?.reader.clone()
    }

    pub fn has_clients(&self) -> bool {
        self.process.lock().as_ref().is_some_and(Process::has_clients)
    }

    /// Does nothing unless it leads.
    pub fn skip_positions(&self, bytes: u64) {
        self.process.lock().iter().for_each(|process| process.skip_positions(bytes));
    }
}
