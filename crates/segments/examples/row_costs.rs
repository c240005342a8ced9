//! What one row costs to read by its key, in processor time, with the segments' files in memory.
//! Every answer is compared with the row that was written.
//!
//! `cargo run --release --workspace --example row_costs -- /dev/shm`

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use cpu_time::ThreadTime;
use freshet_env::Env;
use freshet_segments::{Cache, Cursor, Head, Origin, Segment, Summary, Version, write};
use freshet_types::{Fault, Lsn, Numeric, Op, Value, row};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

const SEGMENT_BYTES: usize = 12 << 20;
const SEGMENTS: usize = 8;
const MEASURED_TIME_MIN: Duration = Duration::from_millis(300);

/// The rows of a table in key order, and the segments that hold them.
struct Table {
    rows: Vec<Row>,
    rows_in_segment: usize,
    files: Vec<(PathBuf, Summary)>,
}

struct Row {
    key: Vec<u8>,
    bytes: Vec<u8>,
}

/// One way to read a table.
struct Trial {
    cursor: fn(&Arc<Segment>) -> Cursor,
    cache_bytes: u64,
    /// Whether the k-th most wanted row is wanted in proportion to 1/k. If not, all are wanted alike.
    is_uneven: bool,
}

fn text(bytes: usize, random: &mut SmallRng) -> Value {
    const WORDS: [&str; 8] = ["monthly", "service", "charge", "for", "account", "usage", "of", "storage"];
    let mut text = String::new();
    while text.len() < bytes {
        match random.random_range(0..10) {
            word @ 0..8 => text += WORDS[word],
            _ => text += &random.random_range(0..100_000).to_string(),
        }
        text.push(' ');
    }
    Value::Text(text)
}

/// The key, and `groups` times five columns: two numbers, a time, a status and a text.
fn encode_row(key: Value, groups: usize, random: &mut SmallRng) -> Vec<u8> {
    let mut values = vec![key];
    for _ in 0..groups {
        values.extend([
            Value::Int(random.random_range(0..100_000)),
            Value::Numeric(Numeric { digits: random.random_range(0..1_000_000), scale: 2 }),
            Value::Timestamp(800_000_000_000_000 + random.random_range(0..1 << 40)),
            Value::Text(["open", "paid", "void"][random.random_range(0..3)].into()),
            text(60, random),
        ]);
    }
    let mut bytes = Vec::new();
    row::encode(&values, &mut bytes);
    bytes
}

fn write_table(dir: &Path, has_uuids: bool, groups: usize, random: &mut SmallRng) -> Result<Table, Fault> {
    let rows_in_segment = SEGMENT_BYTES / (20 + 90 * groups);
    let new_row = |number: usize| {
        let uuid: [u8; 16] = random.random();
        let (key, value) = match has_uuids {
            true => (uuid.to_vec(), Value::Uuid(uuid)),
            false => (number.to_be_bytes().to_vec(), Value::Int(number as i64)),
        };
        Row { key, bytes: encode_row(value, groups, random) }
    };
    let mut rows = Vec::from_iter((0..SEGMENTS * rows_in_segment).map(new_row));
    rows.sort_by(|a, b| a.key.cmp(&b.key));
    let mut files = Vec::new();
    for rows in rows.chunks(rows_in_segment) {
        let versions = Vec::from_iter(rows.iter().map(|Row { key, bytes }| {
            let position = Lsn(random.random_range(0..1 << 36));
            let origin = Origin::Committed(Lsn(position.0 + random.random_range(0..1000)));
            Version { head: Head { key, position, origin, op: Op::Insert }, row: bytes }
        }));
        let path = dir.join(format!("row-costs-{}", files.len()));
        files.push((path.clone(), write(&Env::system(), &path, &versions)?));
    }
    Ok(Table { rows, rows_in_segment, files })
}

/// Microseconds for each row once the cache has been warmed, and the bytes that the cache then holds.
fn measure(table: &Table, trial: &Trial, random: &mut SmallRng) -> Result<(f64, u64), Fault> {
    let (env, cache, count) = (Env::system(), Cache::new(trial.cache_bytes), table.rows.len());
    let open =
        |(path, summary): &(PathBuf, Summary)| Arc::new(Segment::new(&env, path.clone(), summary.clone(), &cache));
    let segments = Vec::from_iter(table.files.iter().map(open));
    let mut read = || {
        // The much wanted rows are scattered, so that they share no pages.
        let number = match trial.is_uneven {
            true => (count as f64).powf(random.random()) as usize * 2_654_435_761 % count,
            false => random.random_range(0..count),
        };
        let (mut cursor, expected) = ((trial.cursor)(&segments[number / table.rows_in_segment]), &table.rows[number]);
        cursor.seek(&expected.key)?;
        assert_eq!(cursor.row()?, expected.bytes);
        Ok::<_, Fault>(())
    };
    // Enough to have met nearly every page that there is room for, several times.
    (0..(trial.cache_bytes >> 10).min(100_000)).try_for_each(|_| read())?;
    let (began, mut reads) = (ThreadTime::now(), 0);
    while began.elapsed() < MEASURED_TIME_MIN {
        (0..500).try_for_each(|_| read())?;
        reads += 500;
    }
    Ok((began.elapsed().as_secs_f64() * 1e6 / f64::from(reads), cache.bytes_used()))
}

fn main() -> Result<(), Fault> {
    let dir = PathBuf::from(std::env::args().nth(1).expect("a directory for the files"));
    let random = &mut SmallRng::seed_from_u64(1);
    let trials = [
        ("no sharing", Trial { cursor: Segment::cursor, cache_bytes: 1 << 20, is_uneven: false }),
        ("cold: 1 MB, even", Trial { cursor: Segment::sharing_cursor, cache_bytes: 1 << 20, is_uneven: false }),
        ("32 MB, even", Trial { cursor: Segment::sharing_cursor, cache_bytes: 32 << 20, is_uneven: false }),
        ("32 MB, uneven", Trial { cursor: Segment::sharing_cursor, cache_bytes: 32 << 20, is_uneven: true }),
        ("hot: all fits, even", Trial { cursor: Segment::sharing_cursor, cache_bytes: 1 << 30, is_uneven: false }),
        ("hot: all fits, uneven", Trial { cursor: Segment::sharing_cursor, cache_bytes: 1 << 30, is_uneven: true }),
    ];
    for (key, groups) in [("bigint", 1), ("UUID", 1), ("bigint", 6), ("UUID", 6)] {
        let table = write_table(&dir, key == "UUID", groups, random)?;
        let file_bytes: u64 = table.files.iter().map(|(_, summary)| summary.file_bytes).sum();
        println!("{key} key, {} columns, {} rows, {} MB of files", 1 + 5 * groups, table.rows.len(), file_bytes >> 20);
        for (what, trial) in &trials {
            let (micros, cached_bytes) = measure(&table, trial, random)?;
            println!("  {what:24}{micros:8.1} µs {:6} MB cached", cached_bytes >> 20);
        }
        table.files.iter().try_for_each(|(path, _)| Env::system().disk.remove(path).map_err(Fault::disk(path)))?;
    }
    Ok(())
}
