//! Measures what a store's work costs as its segments grow many, and as folds get more threads.
//! It checks answers and prints times, but asserts nothing about them.
//!
//! ```text
//! SEGMENTS=255,4000,100000 cargo test --release --workspace --test store scale:: -- --ignored --nocapture --test-threads 1
//! ```

use std::time::{Duration, Instant};

use cpu_time::{ProcessTime, ThreadTime};
use freshet_types::columnar::Wanted;
use freshet_types::database::View;
use freshet_types::row::Field;
use freshet_types::{Change, KeyRange, Op, TableId};
use rand::prelude::*;

use crate::history::{History, ORDERS};
use crate::rig::{self, Rig, key};

/// Segments are tiny, so that finding them counts for more than reading them.
const ROWS_IN_SEGMENT: u64 = 64;
const SEGMENT_BYTES: u64 = 8 << 10;
const READS: u64 = 2000;

fn numbers_from(variable: &str, default: &str) -> Vec<u64> {
    let text = std::env::var(variable).unwrap_or_else(|_| default.into());
    text.split(',').map(|number| number.parse().expect("numbers with commas between")).collect()
}

/// Prints this thread's processor time for each of the `units` in `work`.
fn measure(name: &str, units: u64, work: impl FnOnce()) {
    let start = ThreadTime::now();
    work();
    report(name, units, start.elapsed());
}

fn report(name: &str, units: u64, time: Duration) {
    println!("  {name:<36}{:>10.1} µs", time.as_secs_f64() * 1e6 / units as f64);
}

fn changes(op: Op, table: TableId, keys: impl Iterator<Item = u64>) -> Vec<u8> {
    let (mut changes, mut row) = (Vec::new(), Vec::new());
    (0..16).for_each(|_| Field::Null.encode(&mut row));
    keys.for_each(|number| Change { op, table, key: &key(number), row: &row }.encode(&mut changes));
    changes
}

fn count_by_column(history: &History) -> u64 {
    let (snapshot, mut rows) = (history.store.snapshot(), 0);
    for range in snapshot.column_ranges(ORDERS, &KeyRange::default(), 4) {
        let mut scan = snapshot.scan_columns(ORDERS, &range, &Wanted::default());
        while let Some(count) = scan.advance(8192).unwrap() {
            rows += count as u64;
        }
    }
    rows
}

fn measure_reads(history: &History, segments: u64) {
    let (snapshot, rows, mut random) = (history.store.snapshot(), segments * ROWS_IN_SEGMENT, StdRng::seed_from_u64(1));
    measure("scan, for each segment", segments, || assert_eq!(count_by_column(history), rows));
    let anywhere = Vec::from_iter((0..READS).map(|_| key(random.random_range(0..rows - 50))));
    let get = |key: &Vec<u8>| assert!(snapshot.get(ORDERS, key).unwrap().is_some());
    measure("read by key, anywhere", READS, || anywhere.iter().for_each(get));
    let hot = || anywhere[..100].iter().cycle().take(READS as usize);
    measure("read by key, of 100 keys", READS, || hot().for_each(get));
    measure("first row from one of those", READS / 10, || {
        for start in hot().take(READS as usize / 10) {
            let range = KeyRange { start: start.clone(), end: None };
            assert_eq!(snapshot.scan(ORDERS, &range).unwrap().next().unwrap().unwrap().0, start);
        }
    });
}

/// Runs a vacuum that can fold all that has committed. Returns the processor time of all threads.
async fn vacuum(history: &History) -> Duration {
    let start = ProcessTime::now();
    history.store.flush().unwrap();
    history.store.vacuum().await.unwrap();
    start.elapsed()
}

async fn measure_one_table(rig: &Rig, segments: u64) {
    let mut history = History::new(rig.with_segments(SEGMENT_BYTES).with_memory(1 << 30).create());
    let job = |history: &mut History, op| {
        let xid = history.begin();
        for segment in 0..segments {
            // An update takes half of the rows, and reaches into the next segment.
            let (first, step) = if op == Op::Insert { (0, 1) } else { (ROWS_IN_SEGMENT / 2, 2) };
            let keys = (first..first + ROWS_IN_SEGMENT).step_by(step).map(|row| segment * ROWS_IN_SEGMENT + row);
            history.seal(xid, changes(op, ORDERS, keys.filter(|&key| key < segments * ROWS_IN_SEGMENT)));
        }
        history.commit(xid);
    };
    measure("seal, for each segment", segments, || job(&mut history, Op::Insert));
    vacuum(&history).await;
    assert_eq!(history.store.status().segments, segments);
    measure_reads(&history, segments);
    report("idle vacuum, for each segment", segments, vacuum(&history).await);
    job(&mut history, Op::Update);
    report("fold, for each segment", segments, vacuum(&history).await);
    assert!(history.store.status().folds > 0);
    assert_eq!(count_by_column(&history), segments * ROWS_IN_SEGMENT);
}

#[test]
#[ignore = "a benchmark"]
fn many_segments_in_one_table() {
    for segments in numbers_from("SEGMENTS", "255,4000,20000") {
        println!("{segments} segments");
        rig::on_rocks(async |rig| measure_one_table(rig, segments).await);
    }
}

#[test]
#[ignore = "a benchmark"]
fn many_tables_of_one_segment() {
    for tables in numbers_from("TABLES", "50,5000") {
        println!("{tables} tables");
        rig::on_rocks(async |rig| {
            let mut history = History::new(rig.with_segments(SEGMENT_BYTES).with_memory(1 << 30).create());
            let xid = history.begin();
            measure("seal, for each table", tables, || {
                for table in 0..tables {
                    history.seal(xid, changes(Op::Insert, TableId(ORDERS.0 + table), 0..ROWS_IN_SEGMENT));
                }
            });
            assert_eq!(history.store.status().segments, tables);
            report("idle vacuum, for each table", tables, vacuum(&history).await);
        });
    }
}

/// The store's memory decides how many threads fold.
#[test]
#[ignore = "a benchmark"]
fn folding_a_load_in_random_order() {
    const ROWS: u64 = 100_000;
    for (segments, megabytes) in numbers_from("LOADS", "32,128")
        .into_iter()
        .flat_map(|segments| numbers_from("MEGABYTES", "256,512,1280,4096").into_iter().map(move |it| (segments, it)))
    {
        rig::on_rocks(async |rig| {
            let mut history = History::new(rig.with_segments(16 << 20).with_memory(megabytes << 20).create());
            let (xid, mut random) = (history.begin(), StdRng::seed_from_u64(1));
            let start = (Instant::now(), ProcessTime::now());
            let sealing = ThreadTime::now();
            for _ in 0..segments {
                history.seal(xid, changes(Op::Insert, ORDERS, (0..ROWS).map(|_| random.random())));
            }
            let sealing = sealing.elapsed();
            let loaded = start.0.elapsed();
            history.commit(xid);
            vacuum(&history).await;
            let (wait, work) = (start.0.elapsed() - loaded, start.1.elapsed() - sealing);
            let left = history.store.status().segments;
            println!("{segments} segments, {megabytes} MB: {left} after {wait:.2?}, for {work:.2?} of processor time");
            assert_eq!(count_by_column(&history), segments * ROWS);
        });
    }
}

/// Rows with random keys of 16 bytes, three numbers and a note.
fn scattered(op: Op, numbers: impl Iterator<Item = u64>) -> Vec<u8> {
    let mut changes = Vec::new();
    for number in numbers {
        let (hash, mut row) = (xxhash_rust::xxh3::xxh3_128(&key(number)), Vec::new());
        [number % 4, hash as u64 % 100_000, number].iter().for_each(|&it| Field::Int(it as i64).encode(&mut row));
        Field::Text(format!("order note {hash:x}{:x}{hash}", !hash).as_bytes()).encode(&mut row);
        Change { op, table: ORDERS, key: &hash.to_be_bytes(), row: &row }.encode(&mut changes);
    }
    changes
}

/// Reads three columns twice by marks, and then in key order.
fn measure_scans(history: &History, state: &str, rows: u64) {
    println!("{state}, for a thousand rows:");
    for (name, in_any_order) in [("by marks, first", true), ("by marks, again", true), ("in key order", false)] {
        let wanted = Wanted { places: vec![0, 1, 2], in_any_order, ..Wanted::default() };
        let (snapshot, mut found) = (history.store.snapshot(), 0);
        measure(name, rows / 1000, || {
            for range in snapshot.column_ranges(ORDERS, &KeyRange::default(), 32) {
                let mut scan = snapshot.scan_columns(ORDERS, &range, &wanted);
                while let Some(count) = scan.advance(8192).unwrap() {
                    wanted.places.iter().for_each(|&place| assert_eq!(scan.read(place).unwrap().rows, count));
                    found += count as u64;
                }
            }
        });
        assert_eq!(found, rows);
    }
    let status = history.store.status();
    println!("  {} segments, {} folds, {} kB of marks", status.segments, status.folds, status.mark_bytes >> 10);
}

#[test]
#[ignore = "a benchmark"]
fn scanning_a_table_with_random_keys() {
    let rows = numbers_from("ROWS", "4000000")[0];
    rig::on_rocks(async |rig| {
        let mut history = History::new(rig.with_segments(16 << 20).with_memory(2 << 30).create());
        let job = |history: &mut History, op, rows| {
            let xid = history.begin();
            (0..rows).step_by(100_000).for_each(|first| _ = history.seal(xid, scattered(op, first..first + 100_000)));
            history.commit(xid);
        };
        job(&mut history, Op::Insert, rows);
        measure_scans(&history, "just loaded", rows);
        vacuum(&history).await;
        tokio::time::sleep(Duration::from_secs(3)).await;
        measure_scans(&history, "at rest", rows);
        let mut random = StdRng::seed_from_u64(1);
        for percent in [2, 4, 6, 8] {
            let start = ProcessTime::now();
            for _ in 0..rows / 50 / 1000 {
                history.small(scattered(Op::Update, (0..1000).map(|_| random.random_range(0..rows))));
                tokio::time::sleep(Duration::from_millis(50)).await;
            }
            report("an update, in all threads", rows / 50, start.elapsed());
            measure_scans(&history, &format!("{percent}% updated"), rows);
        }
        job(&mut history, Op::Update, rows / 2);
        measure_scans(&history, "after a job on half of the rows", rows);
    });
}
