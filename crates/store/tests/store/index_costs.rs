//! What indexes cost writers and readers, in processor time. These print and assert no speed.
//!
//! `cargo test --release --workspace --test store index_costs -- --ignored --nocapture --test-threads 1`

use std::sync::Arc;
use std::time::{Duration, Instant};

use cpu_time::{ProcessTime, ThreadTime};
use freshet_store::Store;
use freshet_types::index::Index;
use freshet_types::{Op, TableId, Value};
use rand::prelude::*;

use crate::indexes::{Feeder, TABLE, change, until};
use crate::probes::{equal_to, is_built, on_places, read};
use crate::rig;

const MEMORY_BYTES: u64 = 2 << 30;
const SEGMENT_BYTES: u64 = 16 << 20;

/// A key, so many even numbers below twice `values`, and a text.
fn draw_row(random: &mut SmallRng, number: u64, columns: usize, values: u64) -> Vec<Value> {
    let numbers = (0..columns).map(|_| Value::Int(2 * random.random_range(0..values) as i64));
    [Value::Int(number as i64)].into_iter().chain(numbers).chain([Value::Text(format!("{number:050}"))]).collect()
}

/// Microseconds for a probe that finds nothing, and for one that finds rows, and how many it finds.
fn time_probes(store: &Store, tables: u64, index: &Arc<dyn Index>, values: u64) -> String {
    const PROBES: u32 = 20_000;
    let [_, (missing, _), _, (finding, rows)] = [1, 1, 0, 0].map(|odd| {
        let (mut random, start, mut rows) = (SmallRng::seed_from_u64(2), ThreadTime::now(), 0);
        for _ in 0..PROBES {
            let table = TableId(TABLE.0 + random.random_range(0..tables));
            let probe = equal_to(2 * random.random_range(0..values) as i64 + odd);
            rows += read(&store.snapshot(), table, index, probe, u64::MAX).unwrap().len();
        }
        (start.elapsed() / PROBES, rows as f64 / f64::from(PROBES))
    });
    format!("a probe {missing:.1?}, with {rows:.1} rows {finding:.1?}")
}

#[test]
#[ignore = "a measurement"]
fn small_commits() {
    const BATCH: u64 = 50;
    const WRITES: u64 = 400_000;
    const WRITES_A_SECOND: u32 = 40_000;
    for (tables, keys, count) in
        [(1, 1 << 20, 0), (1, 1 << 20, 5), (1, 1 << 20, 20), (1, 1000, 5), (5000, 40, 0), (5000, 40, 5)]
    {
        rig::on_rocks(async |rig| {
            let mut feeder = Feeder::new(rig.with_segments(SEGMENT_BYTES).with_memory(MEMORY_BYTES).create());
            let (indexes, values) =
                (Vec::from_iter((1..=count).map(|place| on_places(&[place]))), keys.min(WRITES) / 4);
            let ids = || (0..tables).map(|nth| TableId(TABLE.0 + nth));
            feeder.apply(ids().flat_map(|table| crate::indexes::definition(table, 1)).collect());
            for index in &indexes {
                until("it is built", || {
                    ids().filter(|&table| !is_built(&feeder.store.snapshot(), table, index)).count() == 0
                })
                .await;
            }
            let (mut random, mut applying, mut memory_bytes) = (SmallRng::seed_from_u64(1), Duration::ZERO, 0);
            let (process, own, start) = (ProcessTime::now(), ThreadTime::now(), Instant::now());
            for batch in 0..WRITES / BATCH {
                let mut changes = Vec::new();
                for _ in 0..BATCH {
                    let (table, number) =
                        (TableId(TABLE.0 + random.random_range(0..tables)), random.random_range(0..keys));
                    change(Op::Update, table, number, &draw_row(&mut random, number, 20, values), &mut changes);
                }
                let before = ThreadTime::now();
                feeder.apply(changes);
                applying += before.elapsed();
                if batch % 100 == 0 {
                    memory_bytes = memory_bytes.max(feeder.store.status().memory_bytes);
                }
                std::thread::sleep(
                    (Duration::from_secs(batch * BATCH) / WRITES_A_SECOND).saturating_sub(start.elapsed()),
                );
            }
            let [applying, background] = [applying, process.elapsed() - own.elapsed()].map(|time| time / WRITES as u32);
            let probes =
                indexes.first().map(|index| time_probes(&feeder.store, tables, index, values)).unwrap_or_default();
            let megabytes = memory_bytes >> 20;
            println!(
                "{tables} tables of {keys} keys, {count} indexes: a write {applying:.1?} and {background:.1?} behind, {megabytes} MB; {probes}"
            );
        });
    }
}

#[test]
#[ignore = "a measurement"]
fn a_job() {
    const SEGMENT_ROWS: u64 = 131_072;
    let segments = std::env::var("SEGMENTS").map_or(76, |count| count.parse().unwrap());
    let rows = segments * SEGMENT_ROWS;
    for stride in [1, 1_000_003] {
        rig::on_rocks(async |rig| {
            let mut feeder = Feeder::new(rig.with_segments(SEGMENT_BYTES).with_memory(MEMORY_BYTES).create());
            let (indexes, mut random) =
                (Vec::from_iter((1..=5).map(|place| on_places(&[place]))), SmallRng::seed_from_u64(1));
            let are_built = |store: &Store| indexes.iter().all(|index| is_built(&store.snapshot(), TABLE, index));
            until("they are kept", || are_built(&feeder.store)).await;
            let (xid, process, own, mut sealing) =
                (feeder.begin(), ProcessTime::now(), ThreadTime::now(), Duration::ZERO);
            for segment in 0..segments {
                let mut changes = Vec::new();
                for number in (segment * SEGMENT_ROWS..).take(SEGMENT_ROWS as usize).map(|nth| nth * stride % rows) {
                    change(Op::Insert, TABLE, number, &draw_row(&mut random, number, 5, rows / 5), &mut changes);
                }
                let before = ThreadTime::now();
                feeder.seal(xid, changes);
                sealing += before.elapsed();
            }
            feeder.commit(xid);
            let committed = Instant::now();
            until("they are built", || are_built(&feeder.store)).await;
            let [sealing, background] = [sealing, process.elapsed() - own.elapsed()].map(|time| time / rows as u32);
            let (wait, bytes) =
                (committed.elapsed(), feeder.store.status().index_disk_bytes as f64 / (5 * rows) as f64);
            println!(
                "stride {stride}: a row {sealing:.1?} and {background:.1?} behind; built {wait:.1?} after; {bytes:.1} bytes an entry"
            );
            println!("  200 values: {}", time_probes(&feeder.store, 1, &indexes[0], 200));
            if stride == 1 {
                println!("  any value: {}", time_probes(&feeder.store, 1, &indexes[0], rows / 5));
            }
        });
    }
}
