//! Whatever goes into a segment comes out again, and whatever happens to its file is noticed.

use std::cmp::Reverse;
use std::path::Path;
use std::sync::Arc;

use freshet_env::Env;
use freshet_segments::{Cache, Cursor, Head, Origin, Segment, Version, write};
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
    find_every_version(Segment::cursor);
}

#[test]
fn a_sharing_cursor_finds_every_version_byte_for_byte() {
    find_every_version(Segment::sharing_cursor);
}

fn find_every_version(cursor_of: fn(&Arc<Segment>) -> Cursor) {
    let dir = tempfile::tempdir().unwrap();
    for seed in 0..90 {
        let random = &mut SmallRng::seed_from_u64(seed);
        let count = [1, 2, 30, 1024, 6000][seed as usize % 5];
        let versions = random_versions(random, count, [0.0, 0.01, 0.5][seed as usize % 3]);
        let segment = segment_of(&dir.path().join("segment"), &versions, &Cache::new(seed % 2 * 1_000_000));
        segment.verify().unwrap();
        let mut cursor = cursor_of(&segment);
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
fn other_tools_read_a_segments_columns_as_parquet() {
    use parquet::file::reader::{FileReader, SerializedFileReader};
    use parquet::record::RowAccessor;

    let dir = tempfile::tempdir().unwrap();
    let (path, versions) = (dir.path().join("segment"), random_versions(&mut SmallRng::seed_from_u64(3), 3000, 0.1));
    let end = segment_of(&path, &versions, &Cache::new(0)).summary().row_tree.unwrap().start as usize;
    let reader = SerializedFileReader::new(bytes::Bytes::from(std::fs::read(&path).unwrap()).slice(..end)).unwrap();
    let keys = reader.get_row_iter(None).unwrap().map(|row| row.unwrap().get_bytes(0).unwrap().data().to_vec());
    assert!(keys.eq(versions.into_iter().map(|version| version.key)));
}

/// `count` versions with distinct keys. Their columns have even steps, random numbers, few strings and many.
fn numbered_versions(random: &mut SmallRng, count: u64) -> Vec<Owned> {
    let version = |number: u64| {
        let mut values = Vec::from_iter((0..5).map(|kind| random_value(random, kind)));
        values.push(Value::Int(i64::MAX.wrapping_add(number as i64 * -7919)));
        let mut bytes = Vec::new();
        row::encode(&values, &mut bytes);
        let (key, origin) = (number.to_be_bytes().to_vec(), Origin::Staged(Xid(Lsn(9))));
        Owned { key, position: Lsn(10 + number), origin, op: Op::Insert, row: bytes }
    };
    (0..count).map(version).collect()
}

/// Reads a version by its key, through a new cursor. Any answer must be the right one.
fn read_by_key(segment: &Arc<Segment>, expected: &Owned) -> Result<(), Fault> {
    let mut cursor = segment.sharing_cursor();
    cursor.seek(&expected.key)?;
    assert_eq!(cursor.head(), Some(expected.version().head));
    assert_eq!(cursor.row()?, expected.row);
    Ok(())
}

/// Overwrites a file with zeros, so that only what is in the cache can still be read.
fn wipe(path: &Path) {
    let file = Env::system().disk.open(path).unwrap();
    file.write_at(0, &vec![0; file.size().unwrap() as usize]).unwrap();
}

#[test]
fn every_row_is_found_cold_and_hot_wherever_its_page_ends() {
    let (dir, random) = (tempfile::tempdir().unwrap(), &mut SmallRng::seed_from_u64(4));
    for count in [1, 2, 32, 33, 34, 64, 65, 66, 256, 257, 258, 1023, 1024, 1025, 1089] {
        let versions = numbered_versions(random, count);
        for cache_bytes in [0, 1 << 20] {
            let segment = segment_of(&dir.path().join("segment"), &versions, &Cache::new(cache_bytes));
            versions.iter().rev().chain(&versions).for_each(|version| read_by_key(&segment, version).unwrap());
        }
    }
}

/// Versions whose keys are so long that the row pages have several levels. Each key has three, and each row one long text.
fn long_versions(random: &mut SmallRng, text_bytes: usize) -> Vec<Owned> {
    let version = |number: u64| {
        let text = String::from_iter((0..text_bytes).map(|_| random.random_range('a'..='d')));
        let mut bytes = Vec::new();
        row::encode(&[Value::Int(7), if number % 10 == 3 { Value::Null } else { Value::Text(text) }], &mut bytes);
        let key = [&vec![b'k'; text_bytes / 3][..], &(number / 3 * 2).to_be_bytes()].concat();
        Owned { key, position: Lsn(9000 - number), origin: Origin::Committed(Lsn(9001)), op: Op::Update, row: bytes }
    };
    (0..3000).map(version).collect()
}

#[test]
fn a_keys_newest_version_is_found_and_passes_the_filter_which_stops_most_other_keys() {
    let (dir, random) = (tempfile::tempdir().unwrap(), &mut SmallRng::seed_from_u64(11));
    for text_bytes in [10, 300, 5000] {
        let versions = long_versions(random, text_bytes);
        let segment = segment_of(&dir.path().join("segment"), &versions, &Cache::new(1 << 20));
        let mut false_passes = 0;
        for newest in versions.iter().step_by(3) {
            read_by_key(&segment, newest).unwrap();
            assert!(segment.may_hold_key(&newest.key).unwrap());
            let mut absent = newest.key.clone();
            *absent.last_mut().unwrap() += 1;
            false_passes += u32::from(segment.may_hold_key(&absent).unwrap());
        }
        assert!(false_passes < 40, "{false_passes} of 1000 absent keys passed");
    }
}

#[test]
fn texts_that_are_most_of_their_rows_are_stored_once_and_still_read_by_column() {
    let (dir, random) = (tempfile::tempdir().unwrap(), &mut SmallRng::seed_from_u64(12));
    for text_bytes in [300, 5000] {
        let versions = long_versions(random, text_bytes);
        let segment = segment_of(&dir.path().join("segment"), &versions, &Cache::new(0));
        assert!(segment.summary().row_tree.unwrap().start < segment.summary().file_bytes / 10);
        let numbers = Vec::from_iter((0..3000).filter(|_| random.random()));
        let mut columns = segment.columns(1 << 16).unwrap();
        let mut values = columns.own_values(1);
        numbers.chunks(100).for_each(|numbers| columns.read(1, numbers, &mut values).unwrap());
        let values = values.finish();
        for (index, &number) in numbers.iter().enumerate() {
            let mut found = Vec::new();
            row::encode(&[Value::Int(7)], &mut found);
            values.cell(index).put(&mut found);
            assert_eq!(found, versions[number as usize].row);
        }
    }
}

#[test]
fn scans_leave_the_shared_pages_where_they_are() {
    let (dir, cache, random) = (tempfile::tempdir().unwrap(), Cache::new(400_000), &mut SmallRng::seed_from_u64(5));
    let (hot, scanned) = (numbered_versions(random, 3000), numbered_versions(random, 30_000));
    let hot_segment = segment_of(&dir.path().join("hot"), &hot, &cache);
    let scanned_segment = segment_of(&dir.path().join("scanned"), &scanned, &cache);
    read_by_key(&hot_segment, &hot[1500]).unwrap();
    wipe(hot_segment.path());
    scanned_segment.cursor_bytes().unwrap();

    let mut neighbour = 1500;
    for (mut cursor, added_bytes_max) in [(scanned_segment.cursor(), 0), (scanned_segment.sharing_cursor(), 150_000)] {
        let before = cache.bytes_used();
        cursor.seek(&[]).unwrap();
        for version in &scanned {
            assert_eq!(cursor.row().unwrap(), version.row);
            cursor.step().unwrap();
        }
        assert!((before..=before + added_bytes_max).contains(&cache.bytes_used()));
        // The neighbour has not been read before, so it comes from the pages.
        neighbour += 1;
        [1500, neighbour].into_iter().for_each(|number| read_by_key(&hot_segment, &hot[number]).unwrap());
    }
    assert!(matches!(read_by_key(&hot_segment, &hot[0]), Err(Fault::DamagedStore(_))));
    assert!(matches!(hot_segment.verify(), Err(Fault::DamagedStore(_))));
}

#[test]
fn a_damaged_page_is_refused_every_time_and_never_shared() {
    let dir = tempfile::tempdir().unwrap();
    let (path, versions) = (dir.path().join("segment"), numbered_versions(&mut SmallRng::seed_from_u64(6), 12));
    let summary = segment_of(&path, &versions, &Cache::new(0)).summary().clone();
    let (env, cache, sound) = (Env::system(), Cache::new(1 << 20), std::fs::read(&path).unwrap());
    let file = env.disk.open(&path).unwrap();
    for (offset, byte) in (0..).zip(&sound).skip(summary.row_tree.unwrap().start as usize) {
        let segment = Arc::new(Segment::new(&env, path.clone(), summary.clone(), &cache));
        let read_all = || versions.iter().try_for_each(|version| read_by_key(&segment, version));
        file.write_at(offset, &[byte ^ 0x10]).unwrap();
        for _ in 0..2 {
            assert!(matches!(read_all(), Err(Fault::DamagedStore(_))), "offset {offset}");
        }
        file.write_at(offset, &[*byte]).unwrap();
        read_all().unwrap();
    }
}

/// Reads every key, stamp and column of [`numbered_versions`], as a scan does. Any answer must be the right one.
fn scan(segment: &Arc<Segment>, expected: &[Owned]) -> Result<(), Fault> {
    let (mut cursor, mut columns) = (segment.cursor(), segment.columns(1 << 16)?);
    for (number, version) in (0..).zip(expected) {
        cursor.go_to(number)?;
        assert_eq!(cursor.head(), Some(version.version().head));
        let mut found = Vec::new();
        for place in 0..6 {
            let mut values = columns.own_values(place);
            columns.read(place, &[number], &mut values)?;
            values.finish().cell(0).put(&mut found);
        }
        assert_eq!(found, version.row);
    }
    Ok(())
}

#[test]
fn a_scan_refuses_any_damaged_byte_of_the_columns_every_time() {
    let dir = tempfile::tempdir().unwrap();
    let (path, versions) = (dir.path().join("segment"), numbered_versions(&mut SmallRng::seed_from_u64(6), 12));
    let summary = segment_of(&path, &versions, &Cache::new(0)).summary().clone();
    let (env, cache, sound) = (Env::system(), Cache::new(1 << 20), std::fs::read(&path).unwrap());
    let file = env.disk.open(&path).unwrap();
    for (offset, byte) in (0..summary.row_tree.unwrap().start).zip(&sound) {
        let segment = Arc::new(Segment::new(&env, path.clone(), summary.clone(), &cache));
        file.write_at(offset, &[byte ^ 0x10]).unwrap();
        for _ in 0..2 {
            assert!(matches!(scan(&segment, &versions), Err(Fault::DamagedStore(_))), "offset {offset}");
        }
        file.write_at(offset, &[*byte]).unwrap();
        scan(&segment, &versions).unwrap();
    }
}

#[test]
fn a_segment_takes_its_pages_with_it_and_another_at_its_path_has_its_own() {
    let (dir, cache, random) = (tempfile::tempdir().unwrap(), Cache::new(1 << 20), &mut SmallRng::seed_from_u64(7));
    for _ in 0..4 {
        let versions = numbered_versions(random, 500);
        let segment = segment_of(&dir.path().join("segment"), &versions, &cache);
        versions.iter().for_each(|version| read_by_key(&segment, version).unwrap());
        let with_pages = cache.bytes_used();
        drop(segment);
        assert!(cache.bytes_used() < with_pages - 20_000);
    }
}

#[test]
fn pages_and_indexes_keep_to_one_budget_and_are_evicted_alike_in_every_run() {
    let dir = tempfile::tempdir().unwrap();
    let versions = numbered_versions(&mut SmallRng::seed_from_u64(8), 2000);
    let (env, path) = (Env::system(), dir.path().join("segment"));
    let summary = segment_of(&path, &versions, &Cache::new(0)).summary().clone();
    let run = |budget: u64| {
        let (cache, mut random) = (Cache::new(budget), SmallRng::seed_from_u64(9));
        let new = |_| Arc::new(Segment::new(&env, path.clone(), summary.clone(), &cache));
        let segments = Vec::from_iter((0..100).map(new));
        let read = |_| {
            read_by_key(&segments[random.random_range(0..100)], &versions[random.random_range(0..2000)]).unwrap();
            assert!(cache.bytes_used() <= budget);
            cache.bytes_used()
        };
        Vec::from_iter((0..2000).map(read))
    };
    for budget in [0, 1, 5000, 100_000, 1 << 20, 9 << 20] {
        let used = run(budget);
        assert!(budget < 100_000 || used[1999] > budget / 2);
        assert!(used == run(budget), "budget {budget}");
    }
}

#[test]
fn threads_share_a_cache_that_is_too_small_for_them() {
    let (dir, cache, random) = (tempfile::tempdir().unwrap(), Cache::new(300_000), &mut SmallRng::seed_from_u64(10));
    let versions = numbered_versions(random, 6000);
    let segment = segment_of(&dir.path().join("segment"), &versions, &cache);
    std::thread::scope(|scope| {
        for seed in 0..4 {
            let (segment, versions, mut random) = (&segment, &versions, SmallRng::seed_from_u64(seed));
            scope.spawn(move || {
                (0..3000).for_each(|_| read_by_key(segment, &versions[random.random_range(0..6000)]).unwrap())
            });
        }
    });
    assert!(cache.bytes_used() <= 300_000);
}
