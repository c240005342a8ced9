//! What a segment of 48,000 invoices costs to write and to read, with its file in memory.
//!
//! `cargo run --release --workspace --example segment_costs -- /dev/shm/segment`

use std::hint::black_box;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Instant;

use freshet_env::Env;
use freshet_segments::{Cache, Head, Origin, Segment, Version, write};
use freshet_types::{Fault, Lsn, Numeric, Op, Value, Xid, row};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

const ROWS: u32 = 48_000;
const AMOUNT: usize = 2;
const DETAIL: usize = 5;

fn invoice(id: u32, random: &mut SmallRng) -> Vec<u8> {
    const WORDS: [&str; 8] = ["monthly", "service", "charge", "for", "account", "usage", "of", "storage"];
    let mut detail = String::new();
    while detail.len() < 290 {
        match random.random_range(0..10) {
            word @ 0..8 => detail += WORDS[word],
            _ => detail += &random.random_range(0..100_000).to_string(),
        }
        detail.push(' ');
    }
    let values = [
        Value::Int(id.into()),
        Value::Int(random.random_range(0..100_000)),
        Value::Numeric(Numeric { digits: random.random_range(0..1_000_000), scale: 2 }),
        Value::Timestamp(800_000_000_000_000 + i64::from(id) * 1000),
        Value::Text(["open", "paid", "void"][random.random_range(0..3)].into()),
        Value::Text(detail),
    ];
    let mut bytes = Vec::new();
    row::encode(&values, &mut bytes);
    bytes
}

/// Prints the best of five rounds.
fn time(what: &str, count: u32, mut round: impl FnMut() -> Result<(), Fault>) -> Result<(), Fault> {
    let mut best = f64::MAX;
    for _ in 0..5 {
        let began = Instant::now();
        round()?;
        best = best.min(began.elapsed().as_secs_f64());
    }
    println!("{what:24}{:10.1} ns", best * 1e9 / f64::from(count));
    Ok(())
}

fn main() -> Result<(), Fault> {
    let path = PathBuf::from(std::env::args().nth(1).expect("a path for the file"));
    let (env, random) = (Env::system(), &mut SmallRng::seed_from_u64(1));
    let rows = Vec::from_iter((0..ROWS).map(|id| (u64::from(id).to_be_bytes(), invoice(id, random))));
    let versions = Vec::from_iter((1..).zip(&rows).map(|(number, (key, row))| Version {
        head: Head { key, position: Lsn(number * 340), origin: Origin::Staged(Xid(Lsn(1))), op: Op::Update },
        row,
    }));
    time("write a row", ROWS, || write(&env, &path, &versions).map(drop))?;
    let summary = write(&env, &path, &versions)?;
    println!("{} bytes a row became {}", summary.row_bytes / summary.versions, summary.file_bytes / summary.versions);

    for (what, cache_bytes) in [("read by key", 1 << 20), ("the same, file closed", 0)] {
        let segment = Arc::new(Segment::new(&env, path.clone(), summary.clone(), &Cache::new(cache_bytes)));
        time(what, 1000, || {
            (0..1000).try_for_each(|_| {
                let mut cursor = segment.cursor();
                cursor.seek(&rows[random.random_range(0..rows.len())].0)?;
                cursor.row().map(|row| _ = black_box(row))
            })
        })?;
    }
    let segment = Arc::new(Segment::new(&env, path.clone(), summary, &Cache::new(1 << 20)));
    for (what, with_rows) in [("step over a head", false), ("step over a row", true)] {
        time(what, ROWS, || {
            let mut cursor = segment.cursor();
            (0..ROWS).try_for_each(|number| {
                cursor.go_to(number)?;
                if with_rows { cursor.row().map(|row| _ = black_box(row)) } else { Ok(()) }
            })
        })?;
    }
    let numbers = Vec::from_iter(0..ROWS);
    for (what, place) in [("a number by column", AMOUNT), ("a text by column", DETAIL)] {
        time(what, ROWS, || {
            let mut columns = segment.columns(64 << 10)?;
            numbers.chunks(4096).try_for_each(|numbers| columns.read(place, numbers, &mut columns.own_values(place)))
        })?;
    }
    env.disk.remove(&path).map_err(Fault::disk(&path))
}
