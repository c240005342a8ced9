//! Faults that strike while the store seals or folds. None may change an answer.

use std::collections::BTreeMap;

use freshet_env::sim::Machine;
use freshet_store::{Snapshot, Store};
use freshet_types::database::View;
use freshet_types::{Fault, KeyRange, SqlResult, TableId};
use rand::prelude::*;

use super::{Follower, Scanned, TABLES};
use crate::rig::{Rig, key};

const SEGMENT_PREFIX: &str = "segment-";

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Work {
    Sealing,
    Vacuuming,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Happening {
    Seal,
    Fold,
    PowerCut(Work),
    Kill(Work),
    FullDisk(Work),
    FlippedBit,
    ScanByMarks,
}

/// How often each thing has happened. A fault counts only if the work ran into it, as far as one can tell.
#[derive(Debug, Default)]
pub struct Tally(BTreeMap<Happening, u64>);

impl Tally {
    fn add(&mut self, happening: Happening, count: u64) {
        *self.0.entry(happening).or_default() += count;
    }

    /// For a store that is about to be closed.
    pub fn add_work(&mut self, store: &Store) {
        self.add(Happening::Seal, store.status().sealed_segments);
        self.add(Happening::Fold, store.status().folds);
    }

    /// Counts a scan in any order, if it has left the store with marks or held rows.
    pub fn add_scan(&mut self, store: &Store) {
        self.add(Happening::ScanByMarks, (store.status().mark_bytes > 0).into());
    }

    pub fn check_marks_were_made(&self) {
        assert!(self.0[&Happening::ScanByMarks] > 0);
    }

    pub fn merge(&mut self, other: Tally) {
        other.0.into_iter().for_each(|(happening, count)| self.add(happening, count));
    }

    pub fn check_all_happened(&self) {
        use Happening::*;
        println!("{self:?}");
        let faults = [Work::Sealing, Work::Vacuuming].into_iter().flat_map(|it| [PowerCut(it), Kill(it), FullDisk(it)]);
        for happening in faults.chain([Seal, Fold, FlippedBit]) {
            assert!(self.0.get(&happening) >= Some(&5), "too few runs reached {happening:?}");
        }
    }
}

impl Follower<'_> {
    pub(super) async fn strike(mut self, rig: &Rig) -> Self {
        let machine = rig.machine.as_ref().expect("only a simulated machine is struck");
        let work = *[Work::Sealing, Work::Vacuuming].choose(&mut self.random).unwrap();
        if self.random.random_bool(0.7) {
            self.store.flush().unwrap();
        }
        let writes = self.random.random_range(1..12);
        let crash = match self.random.random_range(0..4) {
            0 => {
                machine.power_cut_after(writes);
                Happening::PowerCut(work)
            }
            1 => {
                machine.kill_after(writes);
                Happening::Kill(work)
            }
            2 => return self.fill_disk(machine, work).await,
            _ => return self.flip_bit(rig, machine),
        };
        let outcome = self.work(work).await;
        if machine.is_up() {
            machine.reprieve();
            outcome.unwrap();
            return self;
        }
        self.tally.add(crash, 1);
        self.restart(|store| {
            drop(store);
            machine.restart();
            rig.open("store")
        })
    }

    async fn work(&mut self, work: Work) -> Result<(), Fault> {
        match work {
            Work::Sealing => self.stage_ahead(),
            Work::Vacuuming => self.begin_vacuum().await,
        }
    }

    /// The store stays open, and its readers notice nothing.
    async fn fill_disk(mut self, machine: &Machine, work: Work) -> Self {
        self.take_snapshot();
        machine.set_disk_capacity(Some(machine.disk_used_bytes() + self.random.random_range(0..600)));
        let outcome = self.work(work).await;
        assert!(work == Work::Sealing || outcome.is_ok(), "a vacuum that fails halts the node: {outcome:?}");
        self.tally.add(Happening::FullDisk(work), u64::from(outcome.is_err() || work == Work::Vacuuming));
        outcome.or_else(Fault::unless_full_disk).unwrap();
        self.take_snapshot();
        self.check_readers();
        machine.set_disk_capacity(None);
        self
    }

    /// In a copy of the store. Each read of that is right or fails, and a scrub finds the damage.
    fn flip_bit(mut self, rig: &Rig, machine: &Machine) -> Self {
        let (dir, disk) = (rig.path("copy"), rig.env().disk);
        let point = self.store.checkpoint(&dir).unwrap();
        let segments = disk.list(&dir).unwrap().into_iter().filter(|name| name.starts_with(SEGMENT_PREFIX));
        let Some(path) = segments.choose(&mut self.random).map(|name| dir.join(name)) else { return self };
        let offset = self.random.random_range(0..disk.open(&path).unwrap().size().unwrap());
        let bit = self.random.random_range(0..8);
        machine.flip_bit(&path, offset, bit);

        let state = self.state_after(self.steps_through(point.applied));
        let rows = state.rows(None);
        let scrubbed = rig.try_open("copy").and_then(|copy| {
            let snapshot = copy.snapshot();
            for table in TABLES.into_iter().filter(|table| !state.being_copied.contains(table)) {
                let within = rows.iter().filter(|((id, _), _)| *id == table);
                let expected: Vec<_> = within.map(|((_, key), row)| (key[..8].to_vec(), row.clone())).collect();
                scan(&snapshot, table).into_iter().for_each(|found| assert_eq!(found, expected));
                for key in (0..self.keys).map(key) {
                    let found = snapshot.get(table, &key).into_iter();
                    found.for_each(|found| assert_eq!(found.as_ref(), rows.get(&(table, key.clone()))));
                }
            }
            snapshot.scrub()
        });
        assert!(matches!(scrubbed, Err(Fault::DamagedStore(_))), "{scrubbed:?} at {offset} of {}", path.display());
        self.tally.add(Happening::FlippedBit, 1);
        // The copy may share its files with the store.
        machine.flip_bit(&path, offset, bit);
        self
    }
}

fn scan(snapshot: &Snapshot, table: TableId) -> SqlResult<Scanned> {
    let (mut scan, mut rows) = (snapshot.scan(table, &KeyRange::default())?, Vec::new());
    while let Some((key, row)) = scan.next()? {
        rows.push((key.to_vec(), row.to_vec()));
    }
    Ok(rows)
}
