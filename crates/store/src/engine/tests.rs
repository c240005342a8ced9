//! Holds both engines to the promises in this module's header.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::rc::Rc;

use freshet_env::sim::World;
use freshet_types::{Lsn, TableId};
use rand::rngs::StdRng;
use rand::{Rng, RngCore, SeedableRng};

use super::*;
use crate::layout::{self, Target};

const TABLE: TableId = TableId(2);

struct Rig {
    env: Env,
    kind: EngineKind,
    root: PathBuf,
}

impl Rig {
    /// Its compactions drop the entries whose value begins with `garbage`.
    fn open(&self, name: &str, create: bool) -> Box<dyn Engine> {
        let dir = self.root.join(name);
        self.env.disk.create_dir(&dir).unwrap();
        let filters: Filters = Arc::new(|| Box::new(|_, value| !value.starts_with(b"garbage")));
        open(
            &self.env,
            Setup {
                kind: self.kind,
                dir: &dir,
                create,
                memory_bytes: 8 << 20,
                filters,
                flush_boundary: Arc::default(),
                damage: Default::default(),
            },
        )
        .unwrap()
    }
}

fn on_both_engines(story: impl Fn(&Rig)) {
    World::run(1, async |world| {
        story(&Rig { env: world.machine("node").env(), kind: EngineKind::Simulated, root: "/data".into() })
    });
    let root = tempfile::tempdir().unwrap();
    story(&Rig { env: Env::system(), kind: EngineKind::Rocks, root: root.path().to_owned() });
}

fn key(row: u16, position: u64) -> Vec<u8> {
    Target::new(TABLE, &row.to_be_bytes(), Lsn(position)).bytes().to_vec()
}

fn put(engine: &dyn Engine, entries: &[(u16, u64, &str)]) {
    let mut batch = Batch::default();
    entries.iter().for_each(|&(row, position, value)| batch.put(&[&key(row, position)], &[value.as_bytes()]));
    engine.write(batch).unwrap();
}

fn values_from(mut cursor: Box<dyn Cursor>, start: &[u8]) -> Vec<String> {
    let mut values = Vec::new();
    cursor.seek(start);
    while let Some((_, value)) = cursor.entry().unwrap() {
        values.push(String::from_utf8(value.to_vec()).unwrap());
        cursor.step();
    }
    values
}

fn cursor(engine: &dyn Engine) -> Box<dyn Cursor> {
    engine.cursor(Access::Until(&layout::table_span(TABLE).end))
}

fn values(engine: &dyn Engine) -> Vec<String> {
    values_from(cursor(engine), &[])
}

#[test]
fn cursors_merge_files_and_memtable_and_keep_to_their_bounds() {
    on_both_engines(|rig| {
        let engine = rig.open("tree", true);
        put(&*engine, &[(3, 5, "c"), (1, 5, "a-old")]);
        engine.flush().unwrap();
        put(&*engine, &[(1, 9, "a-new"), (4, 5, "d")]);
        assert_eq!(values(&*engine), ["a-new", "a-old", "c", "d"]);
        assert_eq!(values_from(engine.cursor(Access::Row), &key(1, 99)), ["a-new", "a-old"]);
        assert_eq!(values_from(engine.cursor(Access::Row), &key(1, 8)), ["a-old"]);
        assert_eq!(values_from(engine.cursor(Access::RecentRow), &key(1, 99)), ["a-new"]);
        assert!(values_from(engine.cursor(Access::Row), &key(2, 99)).is_empty());

        let mut bounded = engine.cursor(Access::Bulk(&key(4, 99)));
        bounded.seek_last();
        assert_eq!(bounded.entry().unwrap().unwrap().1, b"c");
        assert_eq!(values_from(bounded, &key(2, 0)), ["c"]);
    });
}

#[test]
fn a_cursor_keeps_what_is_deleted_or_compacted_away_after_it_opened() {
    on_both_engines(|rig| {
        let engine = rig.open("tree", true);
        put(&*engine, &[(1, 1, "garbage"), (2, 1, "b"), (3, 1, "c")]);
        let early = cursor(&*engine);
        engine.delete_span(&(key(2, 99)..key(3, 99))).unwrap();
        put(&*engine, &[(4, 1, "d")]);
        engine.compact(&layout::table_span(TABLE)).unwrap();
        assert_eq!(values(&*engine), ["c", "d"]);
        assert_eq!(values_from(early, &[]), ["garbage", "b", "c"]);
    });
}

#[test]
fn a_crash_keeps_whole_batches_in_order_and_exactly_those_reported_flushed() {
    on_both_engines(|rig| {
        let (engine, filler) = (rig.open("tree", true), "x".repeat(4000));
        for row in 1..=1000 {
            put(&*engine, &[(row, 2, &filler), (row, 1, &filler)]);
        }
        drop(engine);
        let engine = rig.open("tree", false);
        let kept = values(&*engine).len() as u16 / 2;
        assert!(kept > 0, "the engine flushes by itself");
        for (row, position) in (1..=1000).flat_map(|row| [(row, 1), (row, 2)]) {
            assert_eq!(engine.get_flushed(&key(row, position)).unwrap().is_some(), row <= kept);
        }

        put(&*engine, &[(0, 1, "synced")]);
        engine.flush().unwrap();
        assert!(!engine.usage().has_unflushed);
        put(&*engine, &[(0, 1, "lost")]);
        assert!(engine.usage().has_unflushed);
        assert_eq!(engine.get_flushed(&key(0, 1)).unwrap().unwrap(), b"synced");
        drop(engine);
        assert_eq!(values(&*rig.open("tree", false))[0], "synced");
    });
}

#[test]
fn a_checkpoint_is_a_flat_directory_that_later_writes_leave_alone() {
    on_both_engines(|rig| {
        let (engine, copy) = (rig.open("tree", true), rig.root.join("copy"));
        put(&*engine, &[(1, 1, "a"), (2, 1, "garbage")]);
        let copied = engine.checkpoint(&copy, Access::Bulk(&layout::table_span(TABLE).end)).unwrap();
        put(&*engine, &[(3, 1, "c")]);
        engine.compact(&layout::table_span(TABLE)).unwrap();
        assert_eq!(values_from(copied, &[]), ["a", "garbage"]);
        assert!(rig.env.disk.list(&copy).unwrap().iter().all(|name| rig.env.disk.open(&copy.join(name)).is_ok()));
        assert_eq!(values(&*rig.open("copy", false)), ["a", "garbage"]);
    });
}

#[test]
fn a_compaction_with_no_room_hides_nothing_that_its_files_still_hold() {
    World::run(1, async |world| {
        let machine = world.machine("node");
        let engine = Rig { env: machine.env(), kind: EngineKind::Simulated, root: "/data".into() }.open("tree", true);
        put(&*engine, &[(1, 5, "garbage")]);
        engine.flush().unwrap();
        machine.set_disk_capacity(Some(0));
        engine.compact(&layout::table_span(TABLE)).unwrap();
        assert_eq!(values(&*engine), ["garbage"]);
    });
}

const WIDE_TABLE: TableId = TableId(20);

fn wide_key(row: u8, position: u64) -> Vec<u8> {
    Target::new(WIDE_TABLE, &[row], Lsn(position)).bytes().to_vec()
}

/// It does not compress.
fn wide_value(start: &str, bytes: usize) -> Vec<u8> {
    let mut noise = vec![0; bytes];
    StdRng::seed_from_u64(start.bytes().map(u64::from).sum()).fill_bytes(&mut noise);
    start.bytes().chain(noise).take(bytes).collect()
}

fn put_wide(engine: &dyn Engine, key: &[u8], value: &[u8]) {
    let mut batch = Batch::default();
    batch.put(&[key], &[value]);
    engine.write(batch).unwrap();
}

fn wide_entries(mut cursor: Box<dyn Cursor>, start: &[u8]) -> Vec<(Vec<u8>, Vec<u8>)> {
    let mut entries = Vec::new();
    cursor.seek(start);
    while let Some((key, value)) = cursor.entry().unwrap() {
        entries.push((key.to_vec(), value.to_vec()));
        cursor.step();
    }
    entries
}

#[test]
fn wide_values_of_every_length_are_whole_for_every_kind_of_cursor() {
    on_both_engines(|rig| {
        let (engine, span) = (rig.open("tree", true), layout::table_span(WIDE_TABLE));
        let lengths = [1, 260 << 10, (260 << 10) + 1, (260 << 10) + 12, 324 << 10, 5, (324 << 10) + 1, 2_000_000];
        let entry = |(bytes, at): (usize, u8)| (wide_key(at / 2, 99 - u64::from(at)), wide_value("new", bytes));
        let entries = Vec::from_iter(lengths.into_iter().zip(0..).map(entry));
        for (key, value) in &entries {
            put_wide(&*engine, key, &wide_value("old", 600_000));
            put_wide(&*engine, key, value);
        }
        for _ in 0..2 {
            assert!(wide_entries(engine.cursor(Access::Until(&span.end)), &span.start) == entries);
            for (row, versions) in (0..).zip(entries.chunks(2)) {
                assert!(wide_entries(engine.cursor(Access::Row), &wide_key(row, 100)) == versions);
                let recent = wide_entries(engine.cursor(Access::RecentRow), &wide_key(row, 100));
                assert!(recent.iter().all(|entry| versions.contains(entry)));
            }
            let mut backwards = engine.cursor(Access::Until(&span.end));
            backwards.seek_last();
            for (key, value) in entries.iter().rev() {
                assert!(backwards.entry().unwrap() == Some((key, value)));
                backwards.step_back();
            }
            engine.compact(&span).unwrap();
        }
    });
}

#[test]
fn a_wide_value_that_is_garbage_deleted_or_replaced_gives_its_room_back() {
    on_both_engines(|rig| {
        let (engine, span) = (rig.open("tree", true), layout::table_span(WIDE_TABLE));
        let old = [(1, "garbage"), (2, "deleted"), (3, "replaced")];
        let old = old.map(|(row, start)| (wide_key(row, 9), wide_value(start, 3_000_000)));
        old.iter().for_each(|(key, value)| put_wide(&*engine, key, value));
        engine.flush().unwrap();
        let (mut early, mut batch) = (engine.cursor(Access::Until(&span.end)), Batch::default());
        batch.delete(&old[1].0);
        batch.put(&[&old[2].0], &[b"short"]);
        engine.write(batch).unwrap();
        engine.flush().unwrap();
        engine.compact(&span).unwrap();
        // One of RocksDB's own compactions may have parted a head from its last pieces meanwhile.
        engine.sweep().unwrap();
        assert_eq!(values_from(engine.cursor(Access::Until(&span.end)), &span.start), ["short"]);
        assert!(engine.span_bytes(&span) < 100_000, "{} bytes are left", engine.span_bytes(&span));
        early.seek(&old[1].0);
        assert!(early.entry().unwrap() == Some((&old[1].0, &old[1].1)));
    });
}

/// The value is in the only file, so nothing can part it from its head.
#[test]
fn the_compaction_that_drops_a_head_drops_its_pieces_with_no_sweep() {
    on_both_engines(|rig| {
        let (engine, span) = (rig.open("tree", true), layout::table_span(WIDE_TABLE));
        put_wide(&*engine, &wide_key(1, 9), &wide_value("garbage", 360 << 10));
        engine.flush().unwrap();
        engine.compact(&span).unwrap();
        assert!(engine.span_bytes(&span) < 10_000, "{} bytes are left", engine.span_bytes(&span));
    });
}

/// Each value fills several memtables, so compactions meet pieces whose head has yet to come, or has been replaced.
#[test]
fn wide_values_stay_whole_amid_compactions_readers_and_crashes() {
    let root = tempfile::tempdir().unwrap();
    let rig = Rig { env: Env::system(), kind: EngineKind::Rocks, root: root.path().to_owned() };
    let (span, values) = (layout::table_span(WIDE_TABLE), ["a", "b", "c"].map(|start| wide_value(start, 1_500_000)));
    let check = |engine: &dyn Engine| {
        let entries = wide_entries(engine.cursor(Access::Bulk(&span.end)), &span.start);
        assert!(entries.iter().all(|(_, value)| values.contains(value)));
        entries.len()
    };
    for life in 0..4 {
        let engine = rig.open("tree", life == 0);
        assert!(life == 0 || check(&*engine) == 4);
        let write = |turn: usize| put_wide(&*engine, &wide_key(turn as u8 % 4, 9), &values[(life + turn) % 3]);
        #[allow(clippy::disallowed_methods, reason = "RocksDB is never simulated")]
        std::thread::scope(|scope| {
            let writers = [(); 2].map(|()| scope.spawn(|| (0..12).for_each(write)));
            while !writers.iter().all(|writer| writer.is_finished()) {
                check(&*engine);
                engine.compact(&span).unwrap();
            }
        });
        write(1);
    }
}

type Model = BTreeMap<Vec<u8>, Rc<[u8]>>;

/// Garbage may have gone, but must be whole if it has not.
fn agrees(found: &[(Vec<u8>, Vec<u8>)], model: &Model, span: &Span) -> bool {
    let is_found = |key: &Vec<u8>| found.iter().any(|entry| entry.0 == *key);
    let expected = model.range(span.clone()).filter(|(key, value)| !value.starts_with(b"garbage") || is_found(key));
    expected.map(|(key, value)| (key, &value[..])).eq(found.iter().map(|(key, value)| (key, &value[..])))
}

/// Rows that end as the keys of pieces do, and values as long as a head, or a byte beside the end of a piece.
fn random_history(rig: &Rig, seed: u64) {
    const LENGTHS: [usize; 8] =
        [9, 5000, 260 << 10, (260 << 10) + 1, (260 << 10) + 12, 324 << 10, (324 << 10) + 1, 1_200_000];
    let (mut dice, table) = (StdRng::seed_from_u64(seed), layout::table_span(WIDE_TABLE));
    let noise = wide_value("noise", 2_000_000);
    let row = |number: u8| [&table.start[..], &[number; 13], b"\0\0\0piece"].concat();
    let any_rows = |dice: &mut StdRng| {
        let first = dice.random_range(0..6);
        row(first)..row(dice.random_range(first + 1..=6))
    };
    let version = |row: &[u8], position: u64| [row, &(!position).to_be_bytes()].concat();
    let (mut name, mut engine) = (seed.to_string(), rig.open(&seed.to_string(), true));
    // What a crash may leave. The last is the present.
    let (mut states, mut early) = (vec![Model::new()], None);
    for step in 0..150 {
        let (mut model, at) = (states[states.len() - 1].clone(), format!("seed {seed}, step {step}"));
        match dice.random_range(0..20) {
            0 => engine.flush().map(|()| states.clear()).unwrap(),
            1 | 2 => engine.compact(&any_rows(&mut dice)).unwrap(),
            7 => engine.sweep().unwrap(),
            3 => {
                let span = any_rows(&mut dice);
                engine.delete_span(&span).unwrap();
                model.retain(|key, _| !span.contains(key));
            }
            4 | 5 => {
                if dice.random_ratio(1, 3) {
                    (name, states) = (format!("{seed}-{step}"), vec![model]);
                    engine.checkpoint(&rig.root.join(&name), Access::Row).unwrap();
                }
                drop((early.take(), engine));
                engine = rig.open(&name, false);
                let found = wide_entries(engine.cursor(Access::Bulk(&table.end)), &table.start);
                let mut kept = states.drain(..).filter(|state| agrees(&found, state, &table));
                model = kept.next().unwrap_or_else(|| panic!("{at}: a crash has left what never was"));
            }
            6 => {
                if let Some((cursor, then)) = early.replace((engine.cursor(Access::Until(&table.end)), model.clone())) {
                    assert!(agrees(&wide_entries(cursor, &table.start), &then, &table), "{at}: an old cursor");
                }
            }
            _ => {
                let mut batch = Batch::default();
                for _ in 0..dice.random_range(1..4) {
                    let key = version(&row(dice.random_range(0..6)), dice.random_range(1..4));
                    let start: &[u8] = if dice.random_ratio(1, 4) { b"garbage" } else { b"wanted!" };
                    let rest =
                        &noise[dice.random_range(0..500_000)..][..LENGTHS[dice.random_range(0..8)] - start.len()];
                    if dice.random_ratio(1, 5) {
                        batch.delete(&key);
                        model.remove(&key);
                    } else {
                        batch.put(&[&key], &[start, rest]);
                        model.insert(key, [start, rest].concat().into());
                    }
                }
                engine.write(batch).unwrap();
            }
        }

        let span = any_rows(&mut dice);
        assert!(agrees(&wide_entries(engine.cursor(Access::Until(&span.end)), &span.start), &model, &span), "{at}");
        let (mut backwards, mut found) = (engine.cursor(Access::Bulk(&span.end)), Vec::new());
        backwards.seek_last();
        while let Some((key, value)) = backwards.entry().unwrap() {
            found.insert(0, (key.to_vec(), value.to_vec()));
            backwards.step_back();
        }
        assert!(agrees(&found, &model, &(table.start.clone()..span.end)), "{at}: backwards");
        let versions = version(&span.start, dice.random_range(1..5))..version(&span.start, 0);
        assert!(agrees(&wide_entries(engine.cursor(Access::Row), &versions.start), &model, &versions), "{at}: a row");
        let recent = wide_entries(engine.cursor(Access::RecentRow), &versions.start);
        assert!(recent.iter().all(|(key, value)| model[key][..] == value[..]), "{at}: a recent row");
        states.push(model);
    }
}

#[test]
fn random_writes_crashes_and_copies_leave_wide_values_as_a_map_would() {
    (0..4).for_each(|seed| on_both_engines(|rig| random_history(rig, seed)));
}
