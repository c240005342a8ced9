//! Measures the store alone: its speeds, then its memory and disk over some nights of batch jobs.
//!
//! ```text
//! cargo run --release -p freshet-store --example measure -- DIR ROWS MEMORY_MB RANDOM_BYTES_PER_ROW NIGHTS
//! ```

use std::error::Error;
use std::ops::Range;
use std::path::Path;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use bytes::Bytes;
use freshet_env::Env;
use freshet_store::{EngineKind, Store, StoreOptions};
use freshet_types::database::View;
use freshet_types::{Change, KeyRange, Lsn, Op, TableId, Xid};
use rand::prelude::*;
use rand_distr::Zipf;

#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

const ORDERS: TableId = TableId(2);
const CUSTOMERS: TableId = TableId(3);
const CUSTOMER_ROWS: u64 = 1_000_000;
const ROW_BYTES: usize = 330;
const RUN_ROWS: u64 = 750;
const THREADS: u64 = 4;
const PHASE: Duration = Duration::from_secs(3);

struct Workload {
    store: Store,
    /// The end of an imagined log.
    end: AtomicU64,
    random_bytes: usize,
    skew: Zipf<f64>,
}

impl Workload {
    fn reserve(&self, span: usize) -> Lsn {
        Lsn(self.end.fetch_add(span as u64, Ordering::SeqCst))
    }

    fn changes(&self, op: Op, table: TableId, keys: impl Iterator<Item = u64>, random: &mut SmallRng) -> Vec<u8> {
        let (mut changes, mut row) = (Vec::new(), [b'x'; ROW_BYTES]);
        for key in keys {
            random.fill_bytes(&mut row[..self.random_bytes]);
            Change { op, table, key: &key.to_be_bytes(), row: &row }.encode(&mut changes);
        }
        changes
    }

    fn hot_customer(&self, random: &mut SmallRng) -> u64 {
        scatter(self.skew.sample(random) as u64, CUSTOMER_ROWS)
    }

    /// Applies and publishes forty transactions of three rows.
    fn small_transactions(&self, random: &mut SmallRng) {
        let commit = |_| {
            let keys = [0; 3].map(|_| self.hot_customer(random));
            let changes = Bytes::from(self.changes(Op::Update, CUSTOMERS, keys.into_iter(), random));
            (self.reserve(changes.len() + 1), changes)
        };
        self.store.apply(&(0..40).map(commit).collect::<Vec<_>>()).unwrap();
        self.publish();
    }

    fn publish(&self) {
        let end = self.reserve(1) + 1;
        self.store.publish(end, end).unwrap();
    }

    /// One large transaction, beside a batch of small ones each millisecond if `is_busy`.
    fn job(&self, name: &str, op: Op, table: TableId, rows: u64, order: fn(u64, u64) -> u64, is_busy: bool) {
        let (xid, next, is_done) = (Xid(self.reserve(1)), AtomicU64::new(0), AtomicBool::new(!is_busy));
        self.store.begin(xid).unwrap();
        let stage = |random: &mut SmallRng| {
            let runtime = tokio::runtime::Builder::new_current_thread().enable_time().build().unwrap();
            let runs = std::iter::repeat_with(|| next.fetch_add(RUN_ROWS, Ordering::SeqCst));
            for first in runs.take_while(|&first| first < rows) {
                let keys = (first..rows.min(first + RUN_ROWS)).map(|index| order(index, rows));
                let changes = self.changes(op, table, keys, random);
                runtime.block_on(self.store.admit_bulk());
                self.store.stage(xid, self.reserve(changes.len()), &changes).unwrap();
            }
        };
        let started = Instant::now();
        let mut delays = thread::scope(|scope| {
            let small = scope.spawn(|| self.paced(&is_done));
            in_parallel(THREADS, stage);
            is_done.store(true, Ordering::SeqCst);
            small.join().unwrap()
        });
        report(name, rows, started);
        delays.sort();
        if let Some(worst) = delays.last() {
            println!("  small batches: p99 {:.1?}, worst {worst:.1?}", delays[delays.len() * 99 / 100]);
        }
        self.store.commit(xid, self.reserve(1) + 1).unwrap();
        self.publish();
    }

    /// How long after it was due each batch was published.
    fn paced(&self, is_done: &AtomicBool) -> Vec<Duration> {
        let (started, mut random) = (Instant::now(), SmallRng::seed_from_u64(0));
        let batch = |tick| {
            let due = started + Duration::from_millis(tick);
            thread::sleep(due.saturating_duration_since(Instant::now()));
            self.small_transactions(&mut random);
            due.elapsed()
        };
        (0..).take_while(|_| !is_done.load(Ordering::SeqCst)).map(batch).collect()
    }

    fn scan(&self, name: &str, table: TableId) {
        let (started, mut rows) = (Instant::now(), 0);
        let mut scan = self.store.snapshot().scan(table, &KeyRange::default()).unwrap();
        while scan.next().unwrap().is_some() {
            rows += 1;
        }
        report(name, rows, started);
    }

    fn find(&self, table: TableId, keys: Range<u64>) {
        let mut newest = self.store.newest(table);
        keys.for_each(|key| assert!(newest.find(&key.to_be_bytes()).unwrap().committed.is_some()));
    }

    fn settle(&self) {
        let started = Instant::now();
        self.store.flush().unwrap();
        let runtime = tokio::runtime::Builder::new_current_thread().enable_time().build().unwrap();
        runtime.block_on(self.store.vacuum()).unwrap();
        let process = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
        let peak = process.lines().find_map(|line| line.strip_prefix("VmHWM:")).unwrap_or("unknown").trim();
        println!("  vacuumed in {:.1?}; peak memory {peak}; {:?}", started.elapsed(), self.store.status());
    }
}

/// A permutation of `0..rows`.
fn scatter(index: u64, rows: u64) -> u64 {
    index * 2_654_435_761 % rows
}

fn in_parallel(threads: u64, work: impl Fn(&mut SmallRng) + Sync) {
    thread::scope(|scope| {
        for _ in 0..threads {
            scope.spawn(|| work(&mut SmallRng::from_os_rng()));
        }
    });
}

fn repeat(name: &str, threads: u64, rows_each: u64, work: impl Fn(&mut SmallRng) + Sync) {
    let (started, rows) = (Instant::now(), AtomicU64::new(0));
    in_parallel(threads, |random| {
        let times = (0..).take_while(|_| started.elapsed() < PHASE).map(|_| work(random)).count();
        rows.fetch_add(times as u64 * rows_each, Ordering::SeqCst);
    });
    report(name, rows.into_inner(), started);
}

fn report(name: &str, rows: u64, started: Instant) {
    println!("{name:<44}{:>10.0} thousand/s", rows as f64 / started.elapsed().as_secs_f64() / 1e3);
}

fn main() -> Result<(), Box<dyn Error>> {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let [dir, rows, memory_mb, random_bytes, nights] = &arguments[..] else {
        return Err("usage: measure DIR ROWS MEMORY_MB RANDOM_BYTES_PER_ROW NIGHTS".into());
    };
    let (rows, nights): (u64, u64) = (rows.parse()?, nights.parse()?);
    let options =
        StoreOptions { memory_bytes: memory_mb.parse::<u64>()? << 20, engine: EngineKind::Rocks, segment_bytes: 0 };
    let load = Workload {
        store: Store::create(&Env::system(), &Path::new(dir).join("store"), Lsn::FIRST, options)?,
        end: AtomicU64::new(Lsn::FIRST.0),
        random_bytes: random_bytes.parse()?,
        skew: Zipf::new(CUSTOMER_ROWS as f64, 0.99)?,
    };
    let in_order = |index, _| index;

    load.job("load customers", Op::Insert, CUSTOMERS, CUSTOMER_ROWS, in_order, false);
    load.job("load orders", Op::Insert, ORDERS, rows, in_order, false);
    load.settle();
    let is_done = AtomicBool::new(false);
    thread::scope(|scope| {
        scope.spawn(|| load.paced(&is_done));
        // Until the hot rows have versions in several files.
        thread::sleep(2 * PHASE);
        repeat("find hot rows as they change, 8 threads", 8, 1, |random| {
            let key = load.hot_customer(random);
            load.find(CUSTOMERS, key..key + 1);
        });
        repeat("get hot rows as they change, 8 threads", 8, 1, |random| {
            load.store.snapshot().get(CUSTOMERS, &load.hot_customer(random).to_be_bytes()).unwrap().unwrap();
        });
        load.scan("scan hot rows as they change", CUSTOMERS);
        is_done.store(true, Ordering::SeqCst);
    });
    repeat("apply, 1 thread", 1, 120, |random| load.small_transactions(random));
    repeat("snapshots, 8 threads", 8, 1, |_| drop(load.store.snapshot()));
    repeat("find 500 adjacent rows, 1 thread", 1, 500, |random| {
        let first = random.random_range(0..rows - 500);
        load.find(ORDERS, first..first + 500);
    });
    load.scan("scan", ORDERS);

    for night in 0..nights {
        match night % 2 {
            0 => load.job("rewrite in key order", Op::Update, ORDERS, rows, in_order, true),
            _ => load.job("rewrite in random order", Op::Update, ORDERS, rows, scatter, true),
        }
        println!("  committed; {:?}", load.store.status());
        load.scan("  first scan", ORDERS);
        load.settle();
        load.scan("  scan after the vacuum", ORDERS);
    }
    Ok(())
}
