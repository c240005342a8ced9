//! A machine runs one process at a time. Each run is a *life*, and an [`Env`] belongs to one life:
//! once that is over its calls all fail and its tasks never run again, so whatever the old process
//! left in memory cannot touch the new one.

use std::io;
use std::mem::take;
use std::path::Path;
use std::sync::Arc;
use std::task::Waker;
use std::time::Duration;

use freshet_types::Timestamp;
use parking_lot::{Mutex, MutexGuard};
use tokio::task::JoinSet;

use super::dice::Dice;
use super::drive::Drive;
use super::fabric::Crash;
use super::files::Node;
use super::{Commons, DiskImage};
use crate::{Callers, Clock, Env, Random, Room};

/// What every wall clock shows when the world begins: the start of 2030.
const FIRST_MICROS: u64 = 1_893_456_000_000_000;

#[derive(Clone)]
pub struct Machine(pub(super) Arc<Parts>);

pub(super) struct Parts {
    pub host: Arc<str>,
    pub commons: Arc<Commons>,
    pub process: Mutex<Process>,
    drive: Mutex<Drive>,
}

#[derive(Default)]
pub(super) struct Process {
    life: u64,
    down: bool,
    pub halted: Option<String>,
    pub tasks: JoinSet<()>,
    /// While the process is paused, the tasks that would have run.
    pub paused: Option<Vec<Waker>>,
    pub stall_max: Duration,
    clock_error_micros: i64,
    disk_writes: u64,
    /// The number of the disk write that this life will not survive.
    doom: Option<(u64, Crash)>,
}

impl Machine {
    pub(super) fn new(host: &str, commons: Arc<Commons>) -> Machine {
        Machine(Arc::new(Parts {
            host: host.into(),
            commons,
            process: Mutex::default(),
            drive: Mutex::new(Drive::new()),
        }))
    }

    pub fn host(&self) -> &str {
        &self.0.host
    }

    /// For the present life. After a crash, call [`Machine::restart`] first.
    pub fn env(&self) -> Env {
        let life = Arc::new(Life { machine: self.clone(), number: self.0.process.lock().life });
        Env {
            disk: life.clone(),
            network: life.clone(),
            tasks: life.clone(),
            clock: life.clone(),
            random: life,
            room: Room::default(),
            callers: Callers::Anyone,
            process_id: 0,
        }
    }

    pub fn is_up(&self) -> bool {
        !self.0.process.lock().down
    }

    /// The fault with which the process stopped itself, if it did. The machine is then down.
    pub fn halted(&self) -> Option<String> {
        self.0.process.lock().halted.clone()
    }

    /// Ends the process. Peers see their connections break; unsynced data stays in the cache.
    pub fn kill(&self) {
        self.crash(Crash::Kill);
    }

    /// Peers see only silence; unsynced data and names are dropped, kept or torn.
    pub fn power_cut(&self) {
        self.crash(Crash::PowerCut);
    }

    /// Cuts the power just before or just after the nth disk write from now, and fails that write.
    pub fn power_cut_after(&self, disk_writes: u64) {
        self.doom(disk_writes, Crash::PowerCut);
    }

    pub fn kill_after(&self, disk_writes: u64) {
        self.doom(disk_writes, Crash::Kill);
    }

    /// Calls off any crash or failed sync that has been ordered and has not happened yet.
    pub fn reprieve(&self) {
        self.0.process.lock().doom = None;
        self.0.drive.lock().fail_next_sync = false;
    }

    /// How many calls have changed or synced the disk, in all lives.
    pub fn disk_writes(&self) -> u64 {
        self.0.process.lock().disk_writes
    }

    /// Begins a new life, after killing the present one if it is not over.
    pub fn restart(&self) {
        self.kill();
        self.0.commons.fabric.lock().power_on(&self.0.host);
        let mut process = self.0.process.lock();
        (process.life, process.down, process.halted) = (process.life + 1, false, None);
    }

    /// Stops the tasks. Connections stay open, and their buffers fill.
    pub fn pause(&self) {
        self.0.process.lock().paused.get_or_insert_default();
    }

    pub fn resume(&self) {
        let waiting = self.0.process.lock().paused.take();
        waiting.into_iter().flatten().for_each(Waker::wake);
    }

    /// Holds up single tasks for as long as this, now and then, as a slow disk or a busy processor
    /// would. The others run on. Zero ends it.
    pub fn stall_tasks(&self, longest: Duration) {
        self.0.process.lock().stall_max = longest;
    }

    /// Moves the wall clock. Timers do not notice.
    pub fn jump_clock(&self, seconds: i64) {
        self.0.process.lock().clock_error_micros += seconds * 1_000_000;
    }

    /// Kills the process, and leaves an empty disk.
    pub fn wipe(&self) {
        self.restore_disk(&DiskImage(Node::empty_directory()));
    }

    pub fn save_disk(&self) -> DiskImage {
        DiskImage(self.0.drive.lock().root.durable_copy())
    }

    /// Kills the process, and leaves the disk as the image has it.
    pub fn restore_disk(&self, image: &DiskImage) {
        self.kill();
        self.0.drive.lock().root = image.0.durable_copy();
    }

    /// The next sync of a file fails, and its unsynced data will never reach the disk.
    pub fn fail_next_sync(&self) {
        self.0.drive.lock().fail_next_sync = true;
    }

    pub fn sync_will_fail(&self) -> bool {
        self.0.drive.lock().fail_next_sync
    }

    /// A write that would take the disk past this is cut short, and fails with `StorageFull`.
    pub fn set_disk_capacity(&self, bytes: Option<u64>) {
        self.0.drive.lock().capacity_bytes = bytes;
    }

    pub fn is_disk_limited(&self) -> bool {
        self.0.drive.lock().capacity_bytes.is_some()
    }

    pub fn disk_used_bytes(&self) -> u64 {
        self.0.drive.lock().root.used_bytes()
    }

    pub fn flip_bit(&self, path: &Path, offset: u64, bit: u8) {
        let contents = self.0.drive.lock().file(path).expect("the story names a file that exists");
        contents.lock().flip_bit(offset as usize, bit);
    }

    fn doom(&self, disk_writes: u64, crash: Crash) {
        let mut process = self.0.process.lock();
        process.doom = Some((process.disk_writes + disk_writes, crash));
    }

    fn crash(&self, crash: Crash) {
        let Parts { host, commons, process, drive } = &*self.0;
        let mut tasks = {
            let mut process = process.lock();
            (process.down, process.paused, process.doom) = (true, None, None);
            take(&mut process.tasks)
        };
        tasks.abort_all();
        commons.fabric.lock().crash(host, crash, &commons.dice);
        if crash == Crash::PowerCut {
            drive.lock().lose_power(&commons.dice);
        }
    }
}

/// One run of a machine's process. It stands behind every seam.
#[derive(Clone)]
pub(super) struct Life {
    pub machine: Machine,
    number: u64,
}

impl Life {
    pub fn check(&self) -> io::Result<()> {
        let process = self.machine.0.process.lock();
        if process.down || process.life != self.number { Err(crashed()) } else { Ok(()) }
    }

    pub fn commons(&self) -> &Commons {
        &self.machine.0.commons
    }

    pub fn dice(&self) -> &Dice {
        &self.commons().dice
    }

    pub fn drive(&self) -> io::Result<MutexGuard<'_, Drive>> {
        self.check().map(|()| self.machine.0.drive.lock())
    }

    pub fn write_to_disk(&self, write: impl FnOnce(&mut Drive) -> io::Result<()>) -> io::Result<()> {
        let mut drive = self.drive()?;
        let doom = {
            let mut process = self.machine.0.process.lock();
            process.disk_writes += 1;
            process.doom.filter(|&(fatal_write, _)| process.disk_writes >= fatal_write)
        };
        let Some((_, crash)) = doom else { return write(&mut drive) };
        if self.dice().chance(0.5) {
            let _ = write(&mut drive);
        }
        drop(drive);
        self.machine.crash(crash);
        Err(crashed())
    }
}

fn crashed() -> io::Error {
    io::Error::other("the simulated machine has crashed")
}

impl Clock for Life {
    fn now(&self) -> Timestamp {
        let micros = FIRST_MICROS + self.commons().began.elapsed().as_micros() as u64;
        Timestamp(micros.saturating_add_signed(self.machine.0.process.lock().clock_error_micros))
    }
}

impl Random for Life {
    fn next_u64(&self) -> u64 {
        self.dice().any()
    }
}
