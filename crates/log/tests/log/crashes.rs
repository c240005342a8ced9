//! A crash at any write loses nothing that was synced, and leaves a prefix of what was appended.

use std::path::Path;

use freshet_env::sim::{Machine, World};
use freshet_log::{Log, control};
use freshet_types::{DISK_VERSION, Fault, Frame, Lsn, crc32c};

use crate::{OPTIONS, dir, frame, log_of, lsn, read_all};

/// `a`ppend one frame, `b`atch of three, `s`ync, `m`aintain, `t`rim. It begins segments from nothing,
/// from zeros and from old segments, with and without syncs between them.
const SCRIPT: &str = "asas m asbs abab s t bsas t m aaaaaaaa t s bbb m aaa t as t bbbb";

/// What a log was given and what it has promised, over all its lives.
struct Model {
    machine: Machine,
    life: u8,
    appended: Vec<Frame>,
    synced: Lsn,
    may_trim_through: Lsn,
}

impl Model {
    fn new(world: &World) -> (Model, Log) {
        let machine = world.machine("a");
        let log = log_of(&machine.env(), 0);
        (Model { machine, life: 0, appended: Vec::new(), synced: lsn(0), may_trim_through: lsn(0) }, log)
    }

    fn play(&mut self, log: &mut Log, script: &str) -> Result<(), Fault> {
        for step in script.chars() {
            let next = self.appended.len() as u64;
            match step {
                'a' | 'b' => {
                    let count = if step == 'a' { 1 } else { 3 };
                    self.appended.extend((next..next + count).map(|number| frame(number, self.life)));
                    log.append(&self.appended[next as usize..])?;
                }
                's' => {
                    self.synced = log.handle().sync()?;
                    assert_eq!(self.synced, lsn(next));
                }
                't' => {
                    self.may_trim_through = self.may_trim_through.max(lsn(next.saturating_sub(2)));
                    log.handle().trim(3000, lsn(next.saturating_sub(2)))?;
                }
                'm' => log.handle().maintain()?,
                _ => {}
            }
        }
        Ok(())
    }

    /// All that the log then shows counts as synced.
    fn recover(&mut self) -> Log {
        self.machine.restart();
        let log = Log::open(&self.machine.env(), dir(), OPTIONS).unwrap();
        let (start, end) = (log.handle().start(), log.handle().end());
        assert!(start <= self.may_trim_through, "frames before {start} are gone");
        assert!(end >= self.synced, "the log ends at {end}, but was synced through {}", self.synced);
        self.appended.truncate((end - lsn(0)) as usize / 10);
        assert_eq!(read_all(&log.handle()).unwrap(), self.appended[(start - lsn(0)) as usize / 10..]);
        (self.synced, self.life) = (end, self.life + 1);
        log
    }
}

#[test]
fn a_power_cut_at_every_write_of_a_story() {
    let writes = World::run(0, async |world| {
        let (mut model, mut log) = Model::new(&world);
        let before = model.machine.disk_writes();
        model.play(&mut log, SCRIPT).unwrap();
        assert!(log.handle().start() > lsn(20), "the story trims");
        model.machine.disk_writes() - before
    });
    for (fatal_write, round) in (1..=writes).flat_map(|write| (0..100).map(move |round| (write, round))) {
        World::run(fatal_write * 1000 + round, async |world| {
            let (mut model, mut log) = Model::new(&world);
            model.machine.power_cut_after(fatal_write);
            model.play(&mut log, SCRIPT).unwrap_err();
            let mut log = model.recover();

            // If anything outlived the cut behind the new end, this frame joins up with it.
            model.play(&mut log, "as").unwrap();
            model.machine.power_cut();
            model.recover();
        });
    }
}

#[test]
fn one_crash_after_another_also_during_recovery_and_after_failed_syncs() {
    for seed in 0..1000 {
        World::run(seed, async |world| {
            let (mut model, mut log) = Model::new(&world);
            let machine = model.machine.clone();
            let doom = |writes_max| match world.random(2) {
                0 => machine.kill_after(1 + world.random(writes_max)),
                _ => machine.power_cut_after(1 + world.random(writes_max)),
            };
            for _ in 0..20 {
                doom(30);
                if world.chance(0.3) {
                    machine.fail_next_sync();
                }
                let script = &SCRIPT[world.random(SCRIPT.len() as u64) as usize..];
                let _ = model.play(&mut log, script);
                for _ in 0..world.random(4) {
                    machine.restart();
                    doom(12);
                    open_unless_the_disk_fails(&machine);
                }
                if machine.sync_will_fail() {
                    machine.restart();
                    open_unless_the_disk_fails(&machine);
                }
                log = model.recover();
            }
        });
    }
}

/// The test above strikes only recovery's first writes, and a long unsynced tail takes many more.
#[test]
fn a_power_cut_at_every_write_of_a_long_recovery() {
    let interrupts = |fatal_write: u64, round: u64| {
        World::run(fatal_write * 1000 + round, async |world| {
            let (mut model, mut log) = Model::new(&world);
            model.play(&mut log, "asbs bbbb bbbb bbbb").unwrap();
            model.machine.restart();
            model.machine.power_cut_after(fatal_write);
            let is_interrupted = Log::open(&model.machine.env(), dir(), OPTIONS).is_err();
            let mut log = model.recover();
            model.play(&mut log, "as").unwrap();
            model.machine.power_cut();
            model.recover();
            is_interrupted
        })
    };
    let writes = (1..).take_while(|&write| (0..50).all(|round| interrupts(write, round))).count();
    assert!(writes > 12, "recovery took only {writes} writes");
}

fn open_unless_the_disk_fails(machine: &Machine) {
    if let Err(fault) = Log::open(&machine.env(), dir(), OPTIONS) {
        assert!(matches!(fault, Fault::Disk { .. }), "{fault}");
    }
}

#[test]
fn a_failed_sync_is_never_tried_again_and_recovery_writes_its_frames_anew() {
    World::run(0, async |world| {
        let (mut model, mut log) = Model::new(&world);
        model.play(&mut log, "as b").unwrap();
        model.machine.fail_next_sync();
        model.play(&mut log, "s").unwrap_err();
        model.play(&mut log, "s").unwrap_err();
        assert_eq!(model.recover().handle().end(), lsn(4), "the cache still shows the frames");
        model.machine.power_cut();
        model.recover();
    });
}

#[test]
fn a_full_disk_stops_appends_and_loses_nothing() {
    World::run(0, async |world| {
        let (mut model, mut log) = Model::new(&world);
        model.machine.set_disk_capacity(Some(1000));
        model.play(&mut log, "as as b").unwrap_err();
        model.machine.set_disk_capacity(None);
        assert!(log.append(&[frame(2, 0)]).is_err(), "half of the failed append lies there");
        let mut log = model.recover();
        model.play(&mut log, SCRIPT).unwrap();
        model.recover();
    });
}

#[test]
fn a_control_file_holds_the_old_value_or_the_new() {
    let (path, value) = (Path::new("control"), |version: u8| vec![version; 2000]);
    for seed in 0..1000 {
        World::run(seed, async |world| {
            let machine = world.machine("a");
            machine.power_cut_after(1 + seed % 20);
            let failed = (0..).find(|&version| control::write(&machine.env(), path, &value(version)).is_err()).unwrap();
            machine.restart();
            let found = control::read(&machine.env(), path).unwrap();
            assert!(found == Some(value(failed)) || found == failed.checked_sub(1).map(value));
        });
    }
}

#[test]
fn a_power_cut_may_interrupt_the_upgrade_of_a_control_file_anywhere() {
    let (path, mut old) = (Path::new("making"), b"FRESHCTL\x07\x00\x2a".to_vec());
    old.extend(crc32c(&[&old]).to_le_bytes());
    let mut interrupted = 0;
    for seed in 0..200 {
        World::run(seed, async |world| {
            let machine = world.machine("a");
            let file = machine.env().disk.create(path).unwrap();
            file.write_at(0, &old).and_then(|()| file.sync()).unwrap();
            machine.env().disk.sync_dir(freshet_env::directory_of(path)).unwrap();
            machine.power_cut_after(1 + seed % 10);
            interrupted += u32::from(control::raise_version(&machine.env(), path).is_err());
            machine.power_cut();
            machine.restart();
            assert_eq!(control::read(&machine.env(), path).unwrap(), Some(42_u64));

            control::raise_version(&machine.env(), path).unwrap();
            let mut version = [0; 2];
            machine.env().disk.open(path).unwrap().read_at(8, &mut version).unwrap();
            assert_eq!(u16::from_le_bytes(version), DISK_VERSION);
            assert_eq!(control::read(&machine.env(), path).unwrap(), Some(42_u64));
        });
    }
    assert!((1..200).contains(&interrupted), "the cuts must fall both within it and after it");
}

#[test]
fn a_control_value_that_is_written_in_pieces_is_whole_or_leaves_the_old() {
    World::run(0, async |world| {
        let (machine, path) = (world.machine("a"), Path::new("control"));
        let value = |version: u32| Vec::from_iter((0..300_000).map(|n| format!("{version} {n}")));
        control::write(&machine.env(), path, &value(1)).unwrap();
        machine.set_disk_capacity(Some(4_000_000));
        assert!(control::write(&machine.env(), path, &value(2)).unwrap_err().is_full_disk());
        assert!(control::read(&machine.env(), path).unwrap() == Some(value(1)));
    });
}

#[test]
fn a_control_value_that_was_read_after_a_kill_outlives_a_power_cut() {
    for seed in 0..200 {
        World::run(seed, async |world| {
            let (machine, path) = (world.machine("a"), Path::new("control"));
            machine.kill_after(1 + seed % 5);
            control::write(&machine.env(), path, &7).unwrap_err();
            machine.restart();
            let seen: Option<i32> = control::read(&machine.env(), path).unwrap();
            machine.power_cut();
            machine.restart();
            assert_eq!(control::read(&machine.env(), path).unwrap(), seen);
        });
    }
}
