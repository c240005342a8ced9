//! The machine's capacity, as one lock file for each core, which all of a user's runs share.
//!
//! A slot stands for a core and that core's share of the memory. A run uses the slots of the cores
//! that it may run on, so one under `taskset` leaves the others alone. The kernel frees the slots of
//! a run that is killed.
//!
//! A test that needs several slots gathers them as they come free, or small tests would starve it.
//! Only the run that holds the lock `gathering` may keep some while it waits for more, so no two
//! wait for each other. A run that has had its turn at that lets the others ask first.

use std::fs::{self, File, TryLockError};
use std::path::{Path, PathBuf};
use std::{env, mem, thread};

use anyhow::{Context, Result};
use rustix::thread::{CpuSet, sched_getaffinity};
use sysinfo::{CpuRefreshKind, MemoryRefreshKind, RefreshKind, System};

use crate::weights::Weight;

/// A test that could use more cores than this still gets its work done on so many.
const CORES_MAX: usize = 8;

/// After gathering, a run asks so many times before it may gather again.
const ASKS_BETWEEN_TURNS: u32 = 20;

pub struct Slots {
    directory: PathBuf,
    cores: Vec<usize>,
    megabytes_each: u64,
    /// Empty unless `gathering` is held.
    gathered: Vec<Lock>,
    gathering: Option<Lock>,
    asks_until_turn: u32,
}

/// Held until it is dropped.
pub struct Lock(File);

impl Slots {
    pub fn of_this_machine() -> Result<Slots> {
        let allowed = sched_getaffinity(None)?;
        // A container's quota may be less than its cores.
        let usable = thread::available_parallelism()?.get();
        let cores = (0..CpuSet::MAX_CPU).filter(|&core| allowed.is_set(core)).take(usable).collect();

        let wanted = RefreshKind::nothing().with_cpu(CpuRefreshKind::nothing());
        let system = System::new_with_specifics(wanted.with_memory(MemoryRefreshKind::nothing().with_ram()))?;
        let bytes = system.cgroup_limits().map_or(system.total_memory(), |limits| limits.total_memory);
        // The other half is for the page cache, builds, and peaks that the record missed.
        let megabytes_each = (bytes >> 20) / 2 / system.cpus().len().max(usable) as u64;

        let directory = env::temp_dir().join(format!("freshet-test-slots-{}", rustix::process::getuid().as_raw()));
        Slots::new(&directory, cores, megabytes_each)
    }

    fn new(directory: &Path, cores: Vec<usize>, megabytes_each: u64) -> Result<Slots> {
        fs::create_dir_all(directory).with_context(|| format!("making {}", directory.display()))?;
        let (directory, megabytes_each) = (directory.to_owned(), megabytes_each.max(1));
        Ok(Slots { directory, cores, megabytes_each, gathered: Vec::new(), gathering: None, asks_until_turn: 0 })
    }

    pub fn count(&self) -> usize {
        self.cores.len()
    }

    /// How many slots a job needs. One that is larger than the machine has it to itself.
    pub fn needed_by(&self, weight: &Weight) -> usize {
        let for_memory = weight.megabytes.div_ceil(self.megabytes_each) as usize;
        weight.cores.min(CORES_MAX).max(for_memory).clamp(1, self.count())
    }

    /// Takes `needed` slots, if so many are free by now. The caller asks again until they are.
    pub fn try_take(&mut self, needed: usize) -> Result<Option<Vec<Lock>>> {
        assert!((1..=self.count()).contains(&needed), "more slots than exist would never come");
        let mut taken = mem::take(&mut self.gathered);
        for core in &self.cores {
            if taken.len() < needed {
                taken.extend(self.try_lock(&core.to_string())?);
            }
        }
        if taken.len() >= needed {
            taken.truncate(needed);
            if self.gathering.take().is_some() {
                self.asks_until_turn = ASKS_BETWEEN_TURNS;
            }
            return Ok(Some(taken));
        }
        self.asks_until_turn = self.asks_until_turn.saturating_sub(1);
        if needed > 1 && self.gathering.is_none() && self.asks_until_turn == 0 {
            self.gathering = self.try_lock("gathering")?;
        }
        if self.gathering.is_some() {
            self.gathered = taken;
        }
        Ok(None)
    }

    fn try_lock(&self, name: &str) -> Result<Option<Lock>> {
        let path = self.directory.join(name);
        let file = File::options().create(true).append(true).open(&path);
        let file = file.with_context(|| format!("opening {}", path.display()))?;
        match file.try_lock() {
            Ok(()) => Ok(Some(Lock(file))),
            Err(TryLockError::WouldBlock) => Ok(None),
            Err(TryLockError::Error(error)) => Err(error).with_context(|| format!("locking {}", path.display())),
        }
    }
}

impl Drop for Lock {
    fn drop(&mut self) {
        // Closing is not enough while a child that is being started has a copy of the descriptor.
        let _ = self.0.unlock();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn runs<const N: usize>(cores: [std::ops::Range<usize>; N]) -> (tempfile::TempDir, [Slots; N]) {
        let directory = tempfile::tempdir().unwrap();
        let runs = cores.map(|cores| Slots::new(directory.path(), cores.collect(), 1000).unwrap());
        (directory, runs)
    }

    #[test]
    fn a_run_on_some_cores_leaves_the_slots_of_the_others() {
        let (_directory, [mut whole, mut confined]) = runs([0..4, 3..4]);
        let _held = confined.try_take(1).unwrap().unwrap();
        assert!(confined.try_take(1).unwrap().is_none());
        let _rest = whole.try_take(3).unwrap().unwrap();
        assert!(whole.try_take(1).unwrap().is_none());
    }

    #[test]
    fn a_large_test_is_neither_starved_nor_deadlocked() {
        let (_directory, [mut first, mut second, mut small]) = runs([0..3, 0..3, 0..3]);
        let mut running = small.try_take(3).unwrap().unwrap();
        assert!(first.try_take(3).unwrap().is_none());
        while running.len() > 1 {
            running.pop();
            assert!(second.try_take(3).unwrap().is_none());
            assert!(first.try_take(3).unwrap().is_none());
            assert!(small.try_take(1).unwrap().is_none(), "the first keeps what it has gathered");
        }
        drop(running);
        assert!(second.try_take(3).unwrap().is_none());
        assert_eq!(first.try_take(3).unwrap().unwrap().len(), 3);
        assert_eq!(second.try_take(3).unwrap().unwrap().len(), 3);
    }

    #[test]
    fn runs_of_large_tests_take_turns() {
        let (_directory, [mut first, mut second]) = runs([0..2, 0..2]);
        let running = first.try_take(2).unwrap().unwrap();
        assert!(first.try_take(2).unwrap().is_none());
        drop(running);
        let mut running = first.try_take(2).unwrap().unwrap();
        while let Some(slot) = running.pop() {
            assert!(first.try_take(2).unwrap().is_none());
            assert!(second.try_take(2).unwrap().is_none());
            drop(slot);
        }
        assert!(first.try_take(2).unwrap().is_none());
        assert!(second.try_take(2).unwrap().is_some());
    }

    #[test]
    fn a_test_needs_slots_for_its_cores_or_its_memory_and_never_more_than_exist() {
        let (_directory, [slots, lone]) = runs([0..16, 0..1]);
        let needed = |cores, megabytes| slots.needed_by(&Weight { seconds: 1, cores, megabytes });
        assert_eq!([needed(0, 0), needed(3, 10), needed(30, 10), needed(1, 2001), needed(1, 99_000)], [1, 3, 8, 3, 16]);
        assert_eq!(lone.needed_by(&Weight { seconds: 1, cores: 4, megabytes: 5000 }), 1);
    }
}
