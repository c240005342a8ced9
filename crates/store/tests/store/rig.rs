//! A store on a machine that can crash, on either engine.

use std::path::{Path, PathBuf};

use freshet_env::Env;
use freshet_env::sim::{Machine, World};
use freshet_store::{EngineKind, Snapshot, Store, StoreOptions};
use freshet_types::cell::{Cell, Kind};
use freshet_types::columnar::Wanted;
use freshet_types::database::View;
use freshet_types::{Fault, KeyRange, Lsn, TableId};

pub struct Rig {
    pub machine: Option<Machine>,
    root: PathBuf,
    options: StoreOptions,
    /// Its stores retire transactions as early as they can.
    pub is_cramped: bool,
}

pub fn on_both_engines(story: impl AsyncFn(&Rig)) {
    simulated(1, &story);
    on_rocks(&story);
}

pub fn simulated(seed: u64, story: impl AsyncFnOnce(&Rig)) {
    World::run(seed, async |world| {
        story(&Rig::new(Some(world.machine("node")), Path::new("/data"), EngineKind::Simulated)).await
    });
}

pub fn on_rocks(story: impl AsyncFnOnce(&Rig)) {
    let root = tempfile::tempdir().unwrap();
    let runtime = tokio::runtime::Builder::new_current_thread().enable_time().build().unwrap();
    runtime.block_on(story(&Rig::new(None, root.path(), EngineKind::Rocks)));
}

impl Rig {
    fn new(machine: Option<Machine>, root: &Path, engine: EngineKind) -> Rig {
        Rig {
            machine,
            root: root.to_owned(),
            options: StoreOptions { memory_bytes: 16 << 20, engine, segment_bytes: 0 },
            is_cramped: false,
        }
    }

    pub fn makes_segments(&self) -> bool {
        self.options.segment_bytes > 0
    }

    pub fn env(&self) -> Env {
        self.machine.as_ref().map_or_else(Env::system, Machine::env)
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.root.join(name)
    }

    pub fn create(&self) -> Store {
        self.limited(Store::create(&self.env(), &self.path("store"), Lsn::FIRST, self.options).unwrap())
    }

    /// The same machine, with stores that make segments of this size.
    pub fn with_segments(&self, segment_bytes: u64) -> Rig {
        Rig {
            machine: self.machine.clone(),
            root: self.root.clone(),
            options: StoreOptions { segment_bytes, ..self.options },
            is_cramped: self.is_cramped,
        }
    }

    /// The same, with stores that have this much memory.
    pub fn with_memory(&self, memory_bytes: u64) -> Rig {
        let options = StoreOptions { memory_bytes, ..self.options };
        Rig { machine: self.machine.clone(), root: self.root.clone(), options, is_cramped: self.is_cramped }
    }

    /// The same, with stores that have only this much memory, and retire transactions early.
    pub fn cramped(&self, memory_bytes: u64) -> Rig {
        Rig { is_cramped: true, ..self.with_memory(memory_bytes) }
    }

    fn limited(&self, store: Store) -> Store {
        if self.is_cramped {
            store.limit_waiting_transactions(0);
        }
        store
    }

    pub fn open(&self, name: &str) -> Store {
        self.try_open(name).unwrap()
    }

    pub fn try_open(&self, name: &str) -> Result<Store, Fault> {
        Store::open(&self.env(), &self.path(name), self.options).map(|store| self.limited(store))
    }

    /// Loses what is not flushed.
    pub fn crash(&self, store: Store) -> Store {
        drop(store);
        if let Some(machine) = &self.machine {
            machine.power_cut();
            machine.restart();
        }
        self.open("store")
    }
}

pub fn key(number: u64) -> Vec<u8> {
    number.to_be_bytes().to_vec()
}

pub fn scan(snapshot: &Snapshot, table: TableId, range: &KeyRange) -> Vec<(Vec<u8>, Vec<u8>)> {
    let (mut scan, mut rows) = (snapshot.scan(table, range).unwrap(), Vec::new());
    while let Some((key, row)) = scan.next().unwrap() {
        rows.push((key.to_vec(), row.to_vec()));
    }
    // Fed a few at a time, between calls of `next`, they are the same rows.
    let (mut scan, mut fed) = (snapshot.scan(table, range).unwrap(), Vec::new());
    loop {
        let mut take = |row: &[u8]| {
            fed.push(row.to_vec());
            Ok(fed.len() % 3 > 0)
        };
        if scan.feed(&mut take).unwrap() {
            break;
        }
        if fed.len() % 9 == 0 {
            fed.extend(scan.next().unwrap().map(|(_, row)| row.to_vec()));
        }
    }
    assert!(fed.iter().eq(rows.iter().map(|(_, row)| row)));
    check_columns(snapshot, table, range, &fed);
    rows
}

/// Read by column, they are as many rows, and those that are made of values have the same.
fn check_columns(snapshot: &Snapshot, table: TableId, range: &KeyRange, rows: &[Vec<u8>]) {
    let (ranges, mut rest) = (snapshot.column_ranges(table, range, 1 + rows.len() % 3), rows);
    let are_values = rows.iter().all(|row| Cell::at(row, usize::MAX).is_ok());
    for range in &ranges {
        let mut scan = snapshot.scan_columns(table, range, &Wanted::default());
        while let Some(count) = scan.advance(1 + rest.len() % 50).unwrap() {
            let (expected, mut found) = (rest.split_off(..count).expect("too many rows"), vec![Vec::new(); count]);
            let columns = (0..).take_while(|_| are_values).map(|place| scan.read(place).unwrap());
            for values in columns.take_while(|values| (0..count).any(|row| values.cell(row).kind != Kind::ABSENT)) {
                let present = (0..count).filter(|&row| values.cell(row).kind != Kind::ABSENT);
                present.for_each(|row| values.cell(row).put(&mut found[row]));
            }
            assert!(!are_values || found == expected, "{found:?} by column, and {expected:?} by row");
        }
    }
    assert!(ranges.is_empty() || rest.is_empty(), "too few rows");
}

/// The values that a row has at `places`. One that it lacks leaves nothing.
pub fn values_at(row: &[u8], places: &[usize]) -> Vec<u8> {
    let (cells, mut values) = (places.iter().map(|&place| Cell::at(row, place).unwrap()), Vec::new());
    cells.filter(|cell| cell.kind != Kind::ABSENT).for_each(|cell| cell.put(&mut values));
    values
}

/// Each row's [values](values_at), sorted. `None` if the table cannot be read by column.
pub fn scan_in_any_order(
    snapshot: &Snapshot,
    table: TableId,
    range: &KeyRange,
    places: &[usize],
) -> Option<Vec<Vec<u8>>> {
    let (ranges, mut rows) = (snapshot.column_ranges(table, range, 1 + places.len()), Vec::new());
    for range in &ranges {
        // Some scans are too small to build an image, and use only those that there are.
        let query_bytes = (places.len() == 3).then_some(0);
        let wanted = Wanted { places: places.to_vec(), in_any_order: true, query_bytes, ..Wanted::default() };
        let mut scan = snapshot.scan_columns(table, range, &wanted);
        while let Some(count) = scan.advance(1 + rows.len() % 200).unwrap() {
            let columns = Vec::from_iter(places.iter().map(|&place| scan.read(place).unwrap()));
            rows.extend((0..count).map(|row| {
                let (cells, mut values) = (columns.iter().map(|column| column.cell(row)), Vec::new());
                cells.filter(|cell| cell.kind != Kind::ABSENT).for_each(|cell| cell.put(&mut values));
                values
            }));
        }
    }
    rows.sort();
    (!ranges.is_empty()).then_some(rows)
}
