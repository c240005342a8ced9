//! Whatever goes into a segment comes out again, and whatever happens to its file is noticed.

use std::cmp::Reverse;
use std::path::Path;
use std::sync::Arc;

use freshet_env::Env;
use freshet_segments::{Cache, Head, Origin, Segment, Version, write};
use freshet_types::{Fault, Lsn, Numeric, Op, Value, Xid, row};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

struct Owned {
    key: Vec<u8>,
    position: Lsn,
    origin: Origin,
    op: Op,
    row: Vec<u8>,
}

impl Owned {
    fn version(&self) -> Version<'_> {
        let head = Head { key: &self.key, position: self.position, origin: self.origin, op: self.op };
        Version { head, row: &self.row }
    }
}

fn random_bytes(random: &mut SmallRng, length_max: usize) -> Vec<u8> {
    (0..random.random_range(0..=length_max)).map(|_| [0, 1, 3, 7, 128, 255][random.random_range(0..6)]).collect()
}

fn random_value(random: &mut SmallRng, kind: usize) -> Value {
    let number = random.random::<i64>() >> random.random_range(0..64);
    match kind % 12 {
        0 => Value::Int(number),
        1 => Value::Text(["open", "paid", ""][random.random_range(0..3)].into()),
        2 => Value::Numeric(Numeric { digits: number.into(), scale: random.random_range(1..3) }),
        3 => Value::Text(number.to_string().repeat(random.random_range(0..20))),
        4 => Value::Bool(number > 0),
        5 => Value::Float(f64::from_bits(number as u64)),
        6 => Value::Date(number as i32),
        7 => Value::Uuid(random.random()),
        8 => Value::Numeric(Numeric { digits: i128::from(number) << 40, scale: 4 }),
        9 => Value::Timestamp(7),
        10 => Value::Bytes(random_bytes(random, 40)),
        _ => Value::Null,
    }
}

/// Mostly rows of one table, and with odds `oddness`, anything else.
fn random_versions(random: &mut SmallRng, count: usize, oddness: f64) -> Vec<Owned> {
    let (width, is_staged) = (random.random_range(0..14), random.random());
    let version = |_| {
        let width = if random.random_bool(oddness) { random.random_range(0..40) } else { width };
        let mut value = |place| {
            let kind = if random.random_bool(oddness) { random.random_range(0..12) } else { place };
            random_value(random, kind)
        };
        let mut bytes = Vec::new();
        row::encode(&(0..width).map(&mut value).collect::<Vec<_>>(), &mut bytes);
        if random.random_bool(oddness) {
            bytes.truncate(random.random_range(0..=bytes.len()));
            bytes.extend(random_bytes(random, 30));
        }
        let op = if random.random_bool(oddness) { random.random_range(1..=10) } else { 1 };
        let origin = if is_staged { Origin::Staged(Xid(Lsn(9))) } else { Origin::Committed(Lsn(random.random())) };
        Owned {
            key: random_bytes(random, 7),
            position: Lsn(random.random()),
            origin,
            op: op.try_into().unwrap(),
            row: bytes,
        }
    };
    let mut versions: Vec<_> = (0..count).map(version).collect();
    versions.sort_by_key(|version| (version.key.clone(), Reverse(version.position)));
    versions
}

fn segment_of(path: &Path, versions: &[Owned], cache: &Arc<Cache>) -> Arc<Segment> {
    let env = Env::system();
    let summary = write(&env, path, &versions.iter().map(Owned::version).collect::<Vec<_>>()).unwrap();
    Arc::new(Segment::new(&env, path.into(), summary, cache))
}

#[test]
fn a_cursor_finds_every_version_byte_for_byte() {
    let dir = tempfile::tempdir().unwrap();
    for seed in 0..90 {
        let random = &mut SmallRng::seed_from_u64(seed);
        let count = [1, 2, 30, 1024, 6000][seed as usize % 5];
        let versions = random_versions(random, count, [0.0, 0.01, 0.5][seed as usize % 3]);
        let segment = segment_of(&dir.path().join("segment"), &versions, &Cache::new(seed % 2 * 1_000_000));
        segment.verify().unwrap();
        let mut cursor = segment.cursor();
        for round in 0..40 {
            let key = if round < 2 { Vec::new() } else { random_bytes(random, 7) };
            let below = versions.partition_point(|version| version.key < key);
            let (mut at, sought) = match round {
                1 => (count - 1, cursor.seek_before(None)),
                _ if round % 2 == 0 => (below, cursor.seek(&key)),
                _ => (below.wrapping_sub(1), cursor.seek_before(Some(&key))),
            };
            sought.unwrap();
            for _ in 0..if round < 2 { count + 1 } else { 20 } {
                assert_eq!(cursor.head(), versions.get(at).map(|version| version.version().head), "seed {seed}");
                let Some(expected) = versions.get(at) else { break };
                assert_eq!(cursor.row().unwrap(), expected.row, "seed {seed}");
                if round == 0 || (round > 1 && random.random()) {
                    at += 1;
                    cursor.step().unwrap();
                } else {
                    at = at.wrapping_sub(1);
                    cursor.step_back().unwrap();
                }
            }
        }
    }
}

#[test]
fn any_changed_byte_and_a_missing_file_are_damage() {
    let dir = tempfile::tempdir().unwrap();
    let path = dir.path().join("segment");
    let segment = segment_of(&path, &random_versions(&mut SmallRng::seed_from_u64(1), 12, 0.05), &Cache::new(0));
    let sound = std::fs::read(&path).unwrap();
    let file = Env::system().disk.open(&path).unwrap();
    for (offset, byte) in (0..).zip(&sound) {
        file.write_at(offset, &[byte ^ 0x10]).unwrap();
        assert!(matches!(segment.verify(), Err(Fault::DamagedStore(_))), "offset {offset}");
        file.write_at(offset, &[*byte]).unwrap();
    }
    segment.verify().unwrap();
    std::fs::remove_file(&path).unwrap();
    assert!(matches!(segment.cursor().seek(&[]), Err(Fault::DamagedStore(_))));
}

#[test]
fn the_cache_keeps_to_its_budget_and_forgets_dropped_segments() {
    let (dir, cache, random) = (tempfile::tempdir().unwrap(), Cache::new(10_000), &mut SmallRng::seed_from_u64(2));
    let new = |number: u32| segment_of(&dir.path().join(number.to_string()), &random_versions(random, 9, 0.0), &cache);
    let segments: Vec<_> = (0..40).map(new).collect();
    for segment in segments.iter().chain(&segments) {
        segment.cursor().seek(&[]).unwrap();
        assert!((1..=10_000).contains(&cache.bytes_used()));
    }
    drop(segments);
    assert_eq!(cache.bytes_used(), 0);
}

#[test]
fn other_tools_read_a_segment_as_parquet() {
    use parquet::file::reader::{FileReader, SerializedFileReader};
    use parquet::record::RowAccessor;

    let dir = tempfile::tempdir().unwrap();
    let (path, versions) = (dir.path().join("segment"), random_versions(&mut SmallRng::seed_from_u64(3), 3000, 0.1));
    segment_of(&path, &versions, &Cache::new(0));
    let reader = SerializedFileReader::new(std::fs::File::open(&path).unwrap()).unwrap();
    let keys = reader.get_row_iter(None).unwrap().map(|row| row.unwrap().get_bytes(0).unwrap().data().to_vec());
    assert!(keys.eq(versions.into_iter().map(|version| version.key)));
}
