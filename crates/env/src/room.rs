//! How full the disk is. A node takes no new work while less than a *reserve* is free, so that what is
//! under way can finish: a commit, a rollback, a flush. Before it comes to that, the logs give back
//! what they retain for followers that are behind.
//!
//! Another program can take the reserve too, so any write may still find the disk full. That is never
//! a reason to halt: see [`Fault::is_full_disk`].

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use freshet_types::Fault;
use tokio::time::{Instant, sleep};
use tracing::{info, warn};

use super::{Disk, Env};

/// The default reserve, unless that is more than an eighth of the disk.
const RESERVE_BYTES: u64 = 256_000_000;
/// A log keeps this much however full the disk is, since even a healthy follower is a little behind.
const RETAINED_BYTES_MIN: u64 = 32 << 20;
const LOOK_PERIOD_MS: u64 = 10;
const RETRY_PAUSE: Duration = Duration::from_millis(100);

/// The default watches no disk, and always has room.
#[derive(Clone, Default)]
pub struct Room(Option<Arc<Gauge>>);

struct Gauge {
    disk: Arc<dyn Disk>,
    dir: PathBuf,
    reserve_bytes: u64,
    made: Instant,
    /// Counted from `made`.
    next_look_ms: AtomicU64,
    free_bytes: AtomicU64,
    is_short: AtomicBool,
}

impl Env {
    /// Watches the disk that holds `dir`, which must exist.
    pub fn with_reserve(self, dir: &Path, reserve_bytes: Option<u64>) -> Result<Env, Fault> {
        let space = self.disk.space(dir).map_err(Fault::disk(dir))?;
        let gauge = Gauge {
            disk: self.disk.clone(),
            dir: dir.to_owned(),
            reserve_bytes: reserve_bytes.unwrap_or(RESERVE_BYTES.min(space.total_bytes / 8)),
            made: Instant::now(),
            next_look_ms: AtomicU64::new(0),
            free_bytes: AtomicU64::new(space.free_bytes),
            is_short: AtomicBool::new(false),
        };
        gauge.look();
        Ok(Env { room: Room(Some(Arc::new(gauge))), ..self })
    }
}

impl Room {
    /// Fails while new work must be refused. Cheap enough for every statement.
    pub fn check(&self) -> Result<(), Fault> {
        self.gauge().filter(|gauge| gauge.is_short.load(Relaxed)).map_or(Ok(()), |gauge| Err(gauge.full(0)))
    }

    /// Fails unless `bytes` more would leave the reserve untouched.
    pub fn check_fits(&self, bytes: u64) -> Result<(), Fault> {
        let lacking = self.0.as_ref().filter(|gauge| gauge.look() < gauge.reserve_bytes.saturating_add(bytes));
        lacking.map_or(Ok(()), |gauge| Err(gauge.full(bytes)))
    }

    /// Fails well before [`Room::check`] does. It is for files that a node can do without, which must not stop it.
    pub fn check_to_spare(&self) -> Result<(), Fault> {
        self.check_fits(self.reserve_bytes() / 2)
    }

    pub fn reserve_bytes(&self) -> u64 {
        self.0.as_ref().map_or(0, |gauge| gauge.reserve_bytes)
    }

    /// What the disk had free a moment ago. Zero if none is watched.
    pub fn free_bytes(&self) -> u64 {
        self.gauge().map_or(0, |gauge| gauge.free_bytes.load(Relaxed))
    }

    pub async fn wait(&self) {
        while self.check().is_err() {
            sleep(RETRY_PAUSE).await;
        }
    }

    /// How much a log that now holds `held_bytes` may keep: less than `retain_bytes`, if that brings
    /// the free space back towards twice the reserve.
    pub fn retention(&self, retain_bytes: u64, held_bytes: u64) -> u64 {
        let lack = |gauge: &Gauge| gauge.reserve_bytes.saturating_mul(2).saturating_sub(gauge.free_bytes.load(Relaxed));
        match self.gauge().map_or(0, lack) {
            0 => retain_bytes,
            lack => retain_bytes.min(held_bytes.saturating_sub(lack).max(RETAINED_BYTES_MIN)),
        }
    }

    /// Repeats `write` for as long as it finds the disk full.
    pub async fn insist<T>(&self, mut write: impl FnMut() -> Result<T, Fault>) -> Result<T, Fault> {
        loop {
            match write() {
                Err(fault) if fault.is_full_disk() => sleep(RETRY_PAUSE).await,
                outcome => return outcome,
            }
        }
    }

    fn gauge(&self) -> Option<&Gauge> {
        let gauge = self.0.as_deref()?;
        let (now_ms, due_ms) = (gauge.made.elapsed().as_millis() as u64, gauge.next_look_ms.load(Relaxed));
        let claim = || gauge.next_look_ms.compare_exchange(due_ms, now_ms + LOOK_PERIOD_MS, Relaxed, Relaxed).is_ok();
        // Nothing is refused on an old figure.
        if gauge.is_short.load(Relaxed) || now_ms >= due_ms && claim() {
            gauge.look();
        }
        Some(gauge)
    }
}

impl Gauge {
    /// Returns the free bytes. If the disk will not say, the next write finds out why.
    fn look(&self) -> u64 {
        let Ok(space) = self.disk.space(&self.dir) else { return self.free_bytes.load(Relaxed) };
        self.free_bytes.store(space.free_bytes, Relaxed);
        let is_short = space.free_bytes < self.needed_bytes();
        match (self.is_short.swap(is_short, Relaxed), is_short) {
            (false, true) => warn!("{}", self.full(0)),
            (true, false) => info!("the disk has room again"),
            _ => {}
        }
        space.free_bytes
    }

    /// It takes more to start again than to go on, so that a node does not flap.
    fn needed_bytes(&self) -> u64 {
        self.reserve_bytes.saturating_add(if self.is_short.load(Relaxed) { self.reserve_bytes / 4 } else { 0 })
    }

    fn full(&self, extra_bytes: u64) -> Fault {
        Fault::DiskFull { path: self.dir.clone(), needed_bytes: self.needed_bytes().saturating_add(extra_bytes) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::sim::World;

    const MB: u64 = 1 << 20;

    #[test]
    fn logs_give_back_their_room_before_work_is_refused_and_work_resumes_with_some_to_spare() {
        World::run(1, async |world| {
            let machine = world.machine("node");
            let room = machine.env().with_reserve(Path::new("/"), Some(100 * MB)).unwrap().room;
            // What is free; whether work is taken; what a log of 90 MB, capped at 500, may keep.
            let story = [(300, true, 500), (170, true, 60), (100, true, 32), (99, false, 32), (110, false, 32)];
            for (free, has_room, kept) in story.into_iter().chain([(125, true, 32), (200, true, 500)]) {
                machine.set_disk_capacity(Some(free * MB));
                sleep(RETRY_PAUSE).await;
                assert_eq!((room.check().is_ok(), room.retention(500 * MB, 90 * MB)), (has_room, kept * MB), "{free}");
            }
            assert!(room.check_fits(100 * MB).is_ok() && room.check_fits(101 * MB).is_err());
        });
    }
}
