//! What the indexer builds, keeps and tidies. That answers are right is mostly for the model to show.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use freshet_store::{EngineKind, Snapshot, Store, StoreOptions};
use freshet_types::database::{IndexSource, View};
use freshet_types::index::{EntryRange, Found, Index, IndexRead, Interruptible, Order, Probe};
use freshet_types::partial::PartialRow;
use freshet_types::row::Field;
use freshet_types::wide::{RowClaim, RowMemory};
use freshet_types::{Change, Column, Lsn, Op, Table, TableId, Type, Value, Xid, row};
use rand::prelude::*;

use crate::probes::{computed, equal_to, field, is_built, on_places, put, read};
use crate::rig::{self, Rig, key};

pub const TABLE: TableId = TableId(20);

/// Writes to a store as an applier would.
pub struct Feeder {
    pub store: Store,
    end: Lsn,
}

pub fn change(op: Op, table: TableId, number: u64, values: &[Value], out: &mut Vec<u8>) {
    let mut bytes = Vec::new();
    row::encode(values, &mut bytes);
    Change { op, table, key: &key(number), row: &bytes }.encode(out);
}

/// Rows of (key, value).
fn rows(op: Op, numbers: impl IntoIterator<Item = u64>, value: impl Fn(u64) -> u64) -> Vec<u8> {
    let mut changes = Vec::new();
    for number in numbers {
        change(op, TABLE, number, &[number, value(number)].map(|it| Value::Int(it as i64)), &mut changes);
    }
    changes
}

impl Feeder {
    pub fn new(store: Store) -> Feeder {
        Feeder { end: store.applied(), store }
    }

    fn take(&mut self, bytes: usize) -> Lsn {
        let next = self.end + bytes as u64;
        std::mem::replace(&mut self.end, next)
    }

    pub fn apply(&mut self, changes: Vec<u8>) {
        let start = self.take(changes.len() + 1);
        self.store.apply(&[(start, changes.into())]).unwrap();
        self.store.publish(self.end, self.end).unwrap();
    }

    pub fn begin(&mut self) -> Xid {
        let xid = Xid(self.take(1));
        self.store.begin(xid).unwrap();
        xid
    }

    pub fn seal(&mut self, xid: Xid, changes: Vec<u8>) {
        let start = self.take(changes.len());
        self.store.seal(xid, &[(start, changes.into())]).unwrap();
    }

    pub fn commit(&mut self, xid: Xid) {
        self.take(1);
        self.store.commit(xid, self.end).unwrap();
        self.store.publish(self.end, self.end).unwrap();
    }

    /// One job that inserts segments of 100 rows, whose values are their keys modulo 100.
    fn load(&mut self, segments: Range<u64>) {
        let xid = self.begin();
        segments.for_each(|at| self.seal(xid, rows(Op::Insert, at * 100..at * 100 + 100, |key| key % 100)));
        self.commit(xid);
    }

    /// How many rows have this value, unless the probe wastes too much.
    fn count(&self, index: &Arc<dyn Index>, value: i64, waste_max: u64) -> Option<usize> {
        read(&self.store.snapshot(), TABLE, index, equal_to(value), waste_max).map(|rows| rows.len())
    }
}

pub async fn until(what: &str, mut holds: impl FnMut() -> bool) {
    let wait = async {
        while !holds() {
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(300), wait)
        .await
        .unwrap_or_else(|_| panic!("waited in vain until {what}"));
}

fn run_files(rig: &Rig) -> Vec<String> {
    let names = rig.env().disk.list(&rig.path("store")).unwrap().into_iter();
    names.filter(|name| name.starts_with("index-") && !name.contains("scratch")).collect()
}

/// Gives a table one index for each of its columns but the first, and counts how often it is asked.
#[derive(Default)]
struct EveryColumn(AtomicU64);

impl IndexSource for EveryColumn {
    fn indexes(&self, _: &dyn View, table: &Arc<Table>) -> Vec<Arc<dyn Index>> {
        self.0.fetch_add(1, Relaxed);
        (1..table.columns.len()).map(|place| on_places(&[place])).collect()
    }
}

pub fn definition(id: TableId, columns: usize) -> Vec<u8> {
    let table = Table { columns: vec![Column::new("c", Type::Int8); columns], ..Table::new(id, format!("t{}", id.0)) };
    let (key, row, mut changes) = (Table::catalog_key(&table.name), table.to_catalog_row(), Vec::new());
    Change { op: Op::Update, table: TableId::CATALOG, key: &key, row: &row }.encode(&mut changes);
    changes
}

#[test]
fn an_index_is_built_only_with_room_to_spare_beyond_the_reserve() {
    rig::simulated(1, async |rig| {
        let (machine, index) = (rig.machine.as_ref().unwrap(), on_places(&[1]));
        machine.set_disk_capacity(Some(140 << 20));
        let env = rig.env().with_reserve("/".as_ref(), Some(100 << 20)).unwrap();
        let options = StoreOptions { memory_bytes: 16 << 20, engine: EngineKind::Simulated, segment_bytes: 4096 };
        let mut feeder = Feeder::new(Store::create(&env, &rig.path("store"), Lsn::FIRST, options).unwrap());
        feeder.load(0..3);
        assert_eq!(feeder.count(&index, 7, u64::MAX), Some(3));
        tokio::time::sleep(Duration::from_secs(30)).await;
        assert_eq!(run_files(rig), [""; 0]);
        machine.set_disk_capacity(Some(160 << 20));
        until("it is built", || is_built(&feeder.store.snapshot(), TABLE, &index)).await;
    });
}

#[test]
fn a_table_that_an_open_job_creates_is_indexed_before_its_commit_and_small_tables_are_not() {
    rig::on_both_engines(async |rig| {
        let (rig, source) = (&rig.with_segments(4096), Arc::new(EveryColumn::default()));
        let mut feeder = Feeder::new(rig.create());
        feeder.apply((21..1000).flat_map(|id| definition(TableId(id), 2)).collect());
        feeder.store.set_index_source(source.clone());
        let xid = feeder.begin();
        feeder.seal(xid, [definition(TABLE, 2), rows(Op::Insert, 0..500, |key| key % 100)].concat());
        until("there is a run", || feeder.store.status().index_disk_bytes > 0).await;
        feeder.commit(xid);
        until("a probe wastes nothing", || feeder.count(&on_places(&[1]), 7, 0) == Some(5)).await;
        assert!(source.0.load(Relaxed) < 900);
    });
}

#[test]
fn runs_outlast_a_restart_and_go_with_their_index() {
    rig::simulated(1, async |rig| {
        let rig = &rig.with_segments(4096);
        let reopen = |feeder: Feeder| {
            feeder.store.flush().unwrap();
            drop(feeder);
            let store = rig.open("store");
            store.set_index_source(Arc::new(EveryColumn::default()));
            Feeder::new(store)
        };
        let mut feeder = Feeder::new(rig.create());
        feeder.apply(definition(TABLE, 4));
        feeder.load(0..2);
        let feeder = reopen(feeder);
        until("three indexes have two runs each", || run_files(rig).len() == 6).await;
        tokio::time::sleep(Duration::from_secs(10)).await;
        let (before, mut feeder) = (run_files(rig), reopen(feeder));
        tokio::time::sleep(Duration::from_secs(100)).await;
        assert_eq!((run_files(rig), feeder.count(&on_places(&[1]), 7, 0)), (before, Some(2)));
        assert_eq!(feeder.count(&on_places(&[3]), 7, 0), Some(200), "rows older than a column have its default");

        feeder.apply(definition(TABLE, 3));
        until("a dropped index's runs are gone", || run_files(rig).len() == 4).await;
        feeder.apply(definition(TABLE, 2));
        let _feeder = reopen(feeder);
        until("so are those of one dropped just before a restart", || run_files(rig).len() == 2).await;
    });
}

#[test]
fn many_segments_have_few_runs_and_a_damaged_run_is_made_again() {
    rig::simulated(1, async |rig| {
        let (rig, index) = (&rig.with_segments(1024).with_memory(0), on_places(&[1]));
        let mut feeder = Feeder::new(rig.create());
        feeder.load(0..300);
        until("the runs are merged", || is_built(&feeder.store.snapshot(), TABLE, &index) && run_files(rig).len() < 22)
            .await;
        assert_eq!(feeder.count(&index, 7, 0), Some(300));
        assert_eq!(
            feeder.store.snapshot().estimate_index(TABLE, &index, &equal_to(7).ranges, &()).unwrap().candidates,
            300
        );

        run_files(rig)
            .iter()
            .for_each(|name| rig.machine.as_ref().unwrap().flip_bit(&rig.path("store").join(name), 9, 0));
        assert_eq!(feeder.count(&index, 0, 0), None);
        until("they are made again", || feeder.count(&index, 0, 0).inspect(|&count| assert_eq!(count, 300)).is_some())
            .await;
    });
}

#[test]
fn a_probe_makes_the_runs_that_it_lacks_and_marks_what_it_finds_replaced() {
    // Nothing here waits, so the indexer gets no turn but for the one at the start.
    rig::simulated(1, async |rig| {
        let (mut feeder, index) = (Feeder::new(rig.with_segments(4096).create()), on_places(&[1]));
        until("the table is logged", || is_built(&feeder.store.snapshot(), TABLE, &index)).await;
        feeder.load(0..20);
        assert_eq!([0, 2000, 0].map(|waste_max| feeder.count(&index, 7, waste_max)), [None, Some(20), Some(20)]);

        let before = feeder.store.snapshot();
        feeder.apply(rows(Op::Update, (0..20).map(|at| at * 100 + 7), |_| 8));
        assert_eq!([2, 20, 2].map(|waste_max| feeder.count(&index, 7, waste_max)), [None, Some(0), Some(0)]);
        assert_eq!(read(&before, TABLE, &index, equal_to(7), 0).unwrap().len(), 20);
    });
}

#[test]
fn after_a_purge_a_probe_checks_few_of_the_deleted_rows_and_the_next_passes_them_all() {
    const ROWS: u64 = 20_000;
    // Nothing here waits, so no fold comes.
    rig::simulated(1, async |rig| {
        let (mut feeder, index) = (Feeder::new(rig.with_segments(4096).with_memory(1 << 30).create()), on_places(&[1]));
        until("the table is logged", || is_built(&feeder.store.snapshot(), TABLE, &index)).await;
        let (age, load) = (|key: u64| key * 7919 % ROWS, feeder.begin());
        (0..4).for_each(|at| feeder.seal(load, rows(Op::Insert, at * ROWS / 4..(at + 1) * ROWS / 4, age)));
        feeder.commit(load);
        assert_eq!(feeder.count(&index, 7, ROWS), Some(1));

        let (before, purge) = (feeder.store.snapshot(), feeder.begin());
        feeder.seal(purge, rows(Op::Delete, (0..ROWS).filter(|&key| !(4000..16_000).contains(&age(key))), |_| 0));
        feeder.commit(purge);
        assert_eq!(feeder.count(&index, 9000, ROWS), Some(1));
        let first = |snapshot: &Snapshot, order, waste_max| {
            let mut scan = snapshot.scan_index(
                TABLE,
                IndexRead { index: index.clone(), places: None, waste_max, interrupt: Arc::new(()), memory: None },
            )?;
            scan.seek(Probe { ranges: vec![EntryRange::default()], order, ..Probe::default() });
            let Found::Row { row, .. } = scan.next().unwrap() else { return None };
            let Field::Int(age) = field(row, 1) else { panic!("an age is a number") };
            Some(age)
        };
        for (order, was, is) in [(Order::Ascending, 0, 4000), (Order::Descending, 19_999, 15_999)] {
            assert_eq!([600, 0].map(|waste_max| first(&feeder.store.snapshot(), order, waste_max)), [Some(is); 2]);
            assert_eq!(first(&before, order, 0), Some(was));
        }
    });
}

#[test]
fn rows_are_found_among_the_segments_of_many_scattered_jobs_before_and_after_each_commit() {
    const ROWS: u64 = 3000;
    rig::on_both_engines(async |rig| {
        let (mut feeder, index) = (Feeder::new(rig.with_segments(4096).create()), on_places(&[1]));
        feeder.load(0..ROWS / 100);
        let (mut values, jobs) = (Vec::from_iter((0..ROWS).map(|key| key % 100)), [(); 3].map(|()| feeder.begin()));
        for round in 0..30 {
            let job = round % 3;
            feeder.seal(jobs[job as usize], rows(Op::Update, (round..ROWS).step_by(45), |_| 100 + job));
        }
        for (job, xid) in (0..).zip(jobs) {
            feeder.commit(xid);
            (0..ROWS).filter(|key| key % 45 < 30 && key % 3 == job).for_each(|key| values[key as usize] = 100 + job);
            let snapshot = feeder.store.snapshot();
            for (number, &value) in (0..).zip(&values) {
                assert_eq!(field(&snapshot.get(TABLE, &key(number)).unwrap().unwrap(), 1), Field::Int(value as i64));
            }
            for value in [7, 100, 101, 102] {
                let expected = values.iter().filter(|&&it| it == value).count();
                assert_eq!(feeder.count(&index, value as i64, u64::MAX), Some(expected));
            }
        }
    });
}

/// How many rows have this value, and how many of those a probe that needs only the index has had to fetch.
fn count_by_index(snapshot: &Snapshot, index: &Arc<dyn Index>, value: i64) -> (usize, usize) {
    let read = IndexRead {
        index: index.clone(),
        places: Some([].into()),
        waste_max: u64::MAX,
        interrupt: Arc::new(()),
        memory: None,
    };
    let (mut scan, mut rows, mut fetched) = (snapshot.scan_index(TABLE, read).unwrap(), 0, 0);
    scan.seek(Probe { needs_no_keys: true, ..equal_to(value) });
    while let Found::Row { key, .. } = scan.next().unwrap() {
        (rows, fetched) = (rows + 1, fetched + usize::from(!key.is_empty()));
    }
    (rows, fetched)
}

#[test]
fn an_index_alone_answers_only_for_rows_that_nothing_newer_may_cover() {
    rig::simulated(1, async |rig| {
        let (mut feeder, index) = (Feeder::new(rig.with_segments(4096).create()), on_places(&[1]));
        let count = |feeder: &Feeder| count_by_index(&feeder.store.snapshot(), &index, 7);
        feeder.load(0..20);
        until("no row is fetched", || count(&feeder) == (20, 0)).await;

        let before = feeder.store.snapshot();
        feeder.apply([rows(Op::Update, [7], |_| 8), rows(Op::Delete, [107], |_| 0)].concat());
        assert_eq!(count(&feeder), (18, 0));
        let job = feeder.begin();
        feeder.seal(job, rows(Op::Update, 200..300, |_| 8));
        assert_eq!(count(&feeder), (18, 1));
        feeder.commit(job);
        assert_eq!(count(&feeder), (17, 0));

        // Enough follows this change for its log to become a sheet, with no probe in between.
        feeder.apply(rows(Op::Update, [307], |_| 8));
        feeder.apply(rows(Op::Insert, 10_000..50_000, |_| 9));
        tokio::time::sleep(Duration::from_secs(1)).await;
        assert_eq!(count(&feeder).0, 16);
        assert_eq!(count_by_index(&before, &index, 7).0, 20);
    });
}

#[test]
fn a_table_with_no_index_gets_filters_of_its_keys_while_it_is_read_by_key() {
    rig::simulated(1, async |rig| {
        let rig = &rig.with_segments(4096);
        let mut feeder = Feeder::new(rig.create());
        feeder.apply(definition(TABLE, 1));
        feeder.store.set_index_source(Arc::new(EveryColumn::default()));
        feeder.load(0..30);
        for round in 1..4 {
            feeder.apply(rows(Op::Update, (round..3000).step_by(10), |_| 100));
            for number in 0..3000 {
                let row = feeder.store.snapshot().get(TABLE, &key(number)).unwrap().unwrap();
                let value = if (1..=round).contains(&(number % 10)) { 100 } else { number % 100 };
                assert_eq!(field(&row, 1), Field::Int(value as i64));
            }
            until("there is a sheet", || feeder.store.status().index_disk_bytes > 0).await;
        }
        assert!(run_files(rig).is_empty());
        until("the sheet is dropped", || feeder.store.status().index_disk_bytes == 0).await;
    });
}

/// As in a queue of jobs: each row is pending for a moment, and a worker keeps asking for those that are.
#[test]
fn stale_entries_do_not_pile_up_under_endless_updates() {
    rig::simulated(1, async |rig| {
        let (mut feeder, index) = (Feeder::new(rig.with_segments(1 << 20).create()), on_places(&[1]));
        for round in 0..2000 {
            let batch = round * 10..round * 10 + 10;
            feeder.apply(rows(Op::Insert, batch.clone(), |_| 0));
            assert_eq!(feeder.count(&index, 0, 300), Some(10), "in round {round}");
            tokio::time::sleep(Duration::from_millis(5)).await;
            feeder.apply(rows(Op::Update, batch, |_| 1));
        }
    });
}

#[test]
fn stale_entries_of_a_segment_pay_for_its_fold() {
    rig::simulated(1, async |rig| {
        let (mut feeder, index) = (Feeder::new(rig.with_segments(4096).create()), on_places(&[1]));
        feeder.load(0..20);
        feeder.apply(rows(Op::Update, (0..20).map(|at| at * 100 + 7), |_| 8));
        until("a probe wastes nothing", || {
            assert_eq!(feeder.count(&index, 7, u64::MAX), Some(0));
            feeder.count(&index, 7, 0).is_some()
        })
        .await;
        assert_eq!(feeder.count(&index, 8, 100), Some(40));
    });
}

/// Has room for any row. Each claim is a reference to the same thing.
#[derive(Default)]
struct Claims(Arc<()>);

impl RowMemory for Claims {
    fn try_for_row(&self, _: usize) -> Option<RowClaim> {
        Some(Box::new(self.0.clone()))
    }
}

#[test]
fn wide_rows_and_values_left_as_before_are_indexed_by_what_they_hold() {
    rig::on_both_engines(async |rig| {
        let length = computed(1, &[1], |row, out| {
            let Field::Text(text) = field(row, 1) else { panic!("a value that was left out is not an input") };
            put(Field::Int(text.len() as i64), out.bytes());
            out.end_entry();
            Ok(())
        });
        let mut feeder = Feeder::new(rig.with_segments(1 << 20).create());
        until("the table is logged", || is_built(&feeder.store.snapshot(), TABLE, &length)).await;
        for (number, bytes) in [(1, 10), (2, 1000), (3, 50_000), (4, 600_000)] {
            let (mut changes, mut sent, mut partial) = (Vec::new(), Vec::new(), Vec::new());
            change(Op::Insert, TABLE, number, &[Value::Int(0), Value::Text("x".repeat(bytes))], &mut changes);
            row::encode(&[Value::Int(1), Value::Null], &mut sent);
            let op = PartialRow { old_key: None, unchanged: vec![1], row: &sent }.encode(&mut partial);
            Change { op, table: TABLE, key: &key(number), row: &partial }.encode(&mut changes);
            change(Op::Insert, TABLE, 10 + number, &[Value::Int(0), Value::Text("y".repeat(bytes))], &mut changes);
            feeder.apply(changes);
        }
        until("no row is a candidate for every probe", || {
            let counts = [10, 1000, 50_000].map(|bytes| feeder.count(&length, bytes, 100));
            assert!(counts.iter().flatten().all(|&count| count == 2), "{counts:?}");
            counts == [Some(2); 3] && feeder.count(&length, 11, 0).is_some()
        })
        .await;
        assert_eq!(feeder.count(&length, 600_000, 100), None, "a wide row is found, and left to a reader with room");
        let memory = Arc::new(Claims::default());
        let read = IndexRead {
            index: length.clone(),
            places: None,
            waste_max: 100,
            interrupt: Arc::new(()),
            memory: Some(memory.clone()),
        };
        let mut scan = feeder.store.snapshot().scan_index(TABLE, read).unwrap();
        scan.seek(equal_to(600_000));
        for _ in 0..2 {
            assert!(matches!(scan.next().unwrap(), Found::Row { row, .. } if row.len() > 600_000));
            assert_eq!(Arc::strong_count(&memory.0), 2, "a probe has one claim while it holds a wide row");
        }
        assert_eq!(scan.next().unwrap(), Found::End);
        drop(scan);
        assert_eq!(Arc::strong_count(&memory.0), 1);
    });
}

/// Every commit moves value between rows, so each snapshot has the same count and sum.
#[test]
fn probes_that_race_with_writers_folds_and_the_indexer_find_each_row_once() {
    const ROWS: u64 = 2000;
    rig::on_rocks(async |rig| {
        let mut feeder = Feeder::new(rig.with_segments(16 << 10).with_memory(4 << 20).create());
        let (store, index, is_done) = (feeder.store.clone(), on_places(&[1]), AtomicBool::new(false));
        let (mut values, mut random) = (Vec::from_iter((0..ROWS).map(|key| key % 100)), StdRng::seed_from_u64(1));
        let mut sorted = Vec::from_iter(values.iter().map(|&value| value as i64));
        sorted.sort();
        feeder.load(0..ROWS / 100);
        let probe = || {
            while !is_done.load(Relaxed) {
                let all = Probe { ranges: vec![EntryRange::default()], order: Order::Ascending, ..Probe::default() };
                let found = read(&store.snapshot(), TABLE, &index, all, u64::MAX).unwrap();
                assert!(found.iter().map(|found| field(&found.row, 1)).eq(sorted.iter().copied().map(Field::Int)));
            }
        };
        let fold = || {
            let runtime = tokio::runtime::Builder::new_current_thread().enable_time().build().unwrap();
            while !is_done.load(Relaxed) {
                store.snapshot().note_rows_scanned(TABLE, 1 << 30);
                store.flush().and_then(|()| runtime.block_on(store.vacuum())).unwrap();
            }
        };
        std::thread::scope(|scope| {
            let others = [scope.spawn(probe), scope.spawn(probe), scope.spawn(fold)];
            for round in 0..1000 {
                // The writer is held to the folds' pace, so that each round of them meets some writes.
                while store.status().folds < round / 50 && !others.iter().any(|other| other.is_finished()) {
                    std::thread::sleep(Duration::from_millis(1));
                }
                let keys = (0..ROWS).choose_multiple(&mut random, if round % 10 == 0 { 200 } else { 10 });
                keys.chunks(2).for_each(|pair| values.swap(pair[0] as usize, pair[1] as usize));
                let changes = rows(Op::Update, keys, |key| values[key as usize]);
                if round % 10 == 0 {
                    let xid = feeder.begin();
                    feeder.seal(xid, changes);
                    feeder.commit(xid);
                } else {
                    feeder.apply(changes);
                }
            }
            is_done.store(true, Relaxed);
        });
    });
}

#[test]
fn a_probe_loses_no_copied_row_to_a_fold_that_comes_in_its_midst() {
    rig::simulated(1, async |rig| {
        let (mut feeder, index) = (Feeder::new(rig.with_segments(4096).create()), on_places(&[1]));
        feeder.apply(rows(Op::Copied, 0..100, |_| 7));
        let range = feeder.begin();
        feeder.seal(range, rows(Op::Copied, 0..100, |_| 7));
        feeder.commit(range);
        until("the index is built", || is_built(&feeder.store.snapshot(), TABLE, &index)).await;
        let snapshot = feeder.store.snapshot();
        let mut scan = snapshot
            .scan_index(
                TABLE,
                IndexRead { index, places: None, waste_max: u64::MAX, interrupt: Arc::new(()), memory: None },
            )
            .unwrap();
        scan.seek(equal_to(7));
        assert!(matches!(scan.next().unwrap(), Found::Row { .. }));
        scan.rest();

        snapshot.note_rows_scanned(TABLE, 1 << 30);
        feeder.store.flush().unwrap();
        feeder.store.vacuum().await.unwrap();
        assert!(feeder.store.status().folds > 0);
        assert_eq!((0..).take_while(|_| matches!(scan.next().unwrap(), Found::Row { .. })).count(), 99);
    });
}

/// Is interrupted once ten rows' entries have been computed.
struct AfterTenRows(Arc<AtomicU64>);

impl Interruptible for AfterTenRows {
    fn is_interrupted(&self) -> bool {
        self.0.load(Relaxed) >= 10
    }
}

#[test]
fn a_probe_that_computes_missing_entries_stops_at_an_interrupt() {
    for is_sealed in [true, false] {
        // Nothing here waits, so the indexer has no turn.
        rig::simulated(1, async |rig| {
            let (mut feeder, computed_rows) =
                (Feeder::new(rig.with_segments(4096).create()), Arc::new(AtomicU64::new(0)));
            let count = computed_rows.clone();
            let index = computed(99, &[1], move |_, _| {
                count.fetch_add(1, Relaxed);
                Ok(())
            });
            let loaded = rows(Op::Insert, 0..5000, |key| key);
            if is_sealed {
                let load = feeder.begin();
                feeder.seal(load, loaded);
                feeder.commit(load);
            } else {
                feeder.apply(loaded);
            }
            let interrupt = Arc::new(AfterTenRows(computed_rows.clone()));
            let read = IndexRead { index, places: None, waste_max: u64::MAX, interrupt, memory: None };
            let mut scan = feeder.store.snapshot().scan_index(TABLE, read).unwrap();
            scan.seek(equal_to(7));
            assert!(matches!(scan.next().unwrap(), Found::GaveUp));
            assert_eq!(computed_rows.load(Relaxed), 10);
        });
    }
}
