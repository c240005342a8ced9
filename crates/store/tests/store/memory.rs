//! However little memory a store has, and whatever shape its jobs have, it shows the same rows.

use std::time::Duration;

use freshet_types::change::ROW_BYTES_MAX;
use freshet_types::database::View;
use freshet_types::partial::PartialRow;
use freshet_types::row::Field;
use freshet_types::{Change, KeyRange, Op, SqlState, TableId};
use rand::prelude::*;

use crate::history::{History, ORDERS, insert, rows, update};
use crate::rig::{self, Rig, key, on_both_engines, on_rocks};

const SEGMENT_BYTES: u64 = 8 << 10;

fn largest_segment(rig: &Rig) -> u64 {
    let (disk, dir) = (rig.env().disk, rig.path("store"));
    let segments = disk.list(&dir).unwrap().into_iter().filter(|name| name.starts_with("segment-"));
    segments.map(|name| disk.open(&dir.join(name)).unwrap().size().unwrap()).max().unwrap()
}

fn noise(random: &mut StdRng) -> String {
    (0..200).map(|_| random.sample(rand::distr::Alphanumeric) as char).collect()
}

#[test]
fn a_row_with_many_versions_is_divided_among_segments_and_a_later_cut_still_uncovers_any_of_them() {
    on_both_engines(async |rig| {
        let (rig, mut random) = (rig.with_segments(SEGMENT_BYTES), StdRng::seed_from_u64(1));
        let mut history = History::new(rig.create());
        history.small(insert(0..3, "old"));
        let (xid, mut parts) = (history.begin(), Vec::new());
        for part in 0..40 {
            let totals = Vec::from_iter((0..20).map(|_| noise(&mut random)));
            let mut changes = Vec::from_iter(totals.iter().flat_map(|total| update(1..2, total)));
            changes.extend([update(0..1, "first"), update(2..3, "last")].concat());
            parts.push((history.seal(xid, changes), totals[19].clone()));
            if part % 10 == 9 {
                history.collect().await;
            }
        }
        assert!(largest_segment(&rig) <= 2 * SEGMENT_BYTES);
        history.store = rig.crash(history.store);
        assert_eq!((history.rows(), history.versions(ORDERS)), (vec!["old".into(); 3], 3 + 40 * 22));

        history.cut(xid, parts[17].0);
        history.commit(xid);
        let expected = ["first", &parts[16].1, "last"];
        assert_eq!(history.rows(), expected);
        history.collect().await;
        assert_eq!(history.rows(), expected);
        assert_eq!(history.versions(ORDERS), 3);
    });
}

#[test]
fn any_number_of_overlapping_segments_is_read_in_every_way_with_no_room_for_their_pages() {
    for memory_bytes in [0, 256 << 10, 16 << 20] {
        rig::simulated(1, async |rig| {
            let (rig, mut random) = (rig.with_segments(SEGMENT_BYTES).cramped(memory_bytes), StdRng::seed_from_u64(2));
            let (mut history, mut expected) = (History::new(rig.create()), vec!["old".to_owned(); 3000]);
            history.small(insert(0..3000, "old"));
            for _ in 0..30 {
                let (xid, mut changes) = (history.begin(), Vec::new());
                for number in Vec::from_iter((0..100).map(|_| random.random_range(0..3000))) {
                    expected[number as usize] = noise(&mut random)[..random.random_range(1..200)].into();
                    changes.extend(update(number..number + 1, &expected[number as usize]));
                }
                history.seal(xid, changes);
                history.commit(xid);
            }
            let snapshot = history.store.snapshot();
            assert_eq!(rows(&snapshot), expected);
            let mut finder = snapshot.finder(ORDERS);
            for number in (0..3000).chain((0..3000).rev().step_by(7)) {
                assert_eq!(finder(&key(number)).unwrap().unwrap(), expected[number as usize].as_bytes());
            }
            let (mut rest, mut backwards) = (KeyRange::default(), Vec::new());
            while !rest.is_empty() {
                let tail = snapshot.tail(ORDERS, &rest, 500).unwrap();
                let found = rig::scan(&snapshot, ORDERS, &tail);
                assert!(found.len() <= 500);
                backwards.extend(found.into_iter().rev().map(|(_, row)| row));
                rest.end = Some(tail.start);
            }
            assert!(backwards.iter().rev().eq(expected.iter().map(String::as_bytes)));
            history.collect().await;
            assert_eq!((history.rows(), history.versions(ORDERS)), (expected, 3000));
        });
    }
}

#[test]
fn an_old_reader_keeps_only_the_entries_of_the_transactions_that_were_open_when_it_began() {
    on_both_engines(async |rig| {
        let mut history = History::new(rig.create());
        history.store.limit_waiting_transactions(0);
        history.small(insert(0..20, "old"));
        let (across, mut readers) = (history.begin(), Vec::new());
        history.stage(across, update(0..1, "across"));
        history.publish();
        for round in 0..3 {
            readers.push((history.store.snapshot(), history.rows()));
            for number in 1..20 {
                let xid = history.begin();
                history.stage(xid, update(number..number + 1, &format!("round {round}")));
                let savepoint = history.stage(xid, update(number..number + 1, "last"));
                if number % 2 == 0 {
                    history.cut(xid, savepoint);
                }
                history.commit(xid);
            }
            if round == 0 {
                history.commit(across);
            }
            history.collect().await;
            assert_eq!(history.store.status().transactions, 1);
        }
        while !readers.is_empty() {
            readers.iter().for_each(|(reader, expected)| assert_eq!(rows(reader), *expected));
            readers.remove(0);
            history.collect().await;
        }
        assert_eq!((history.versions(ORDERS), history.store.status().transactions), (20, 0));
    });
}

#[test]
fn a_row_that_has_grown_too_large_is_refused_and_can_be_moved_and_shortened_again() {
    const COLUMNS: usize = 4;
    let value = |place: usize| vec![b'a' + place as u8; ROW_BYTES_MAX / 3];
    let row = |places: &[usize]| {
        let mut row = Vec::new();
        for place in 0..COLUMNS {
            if places.contains(&place) {
                Field::Text(&value(place)).encode(&mut row)
            } else {
                Field::Null.encode(&mut row)
            }
        }
        row
    };
    let partial = |number, old_key: Option<&[u8]>, unchanged: Vec<usize>, set: &[usize]| {
        let (mut bytes, mut changes) = (Vec::new(), Vec::new());
        let op = PartialRow { old_key, unchanged, row: &row(set) }.encode(&mut bytes);
        Change { op, table: ORDERS, key: &key(number), row: &bytes }.encode(&mut changes);
        old_key.inspect(|key| Change { op: Op::Delete, table: ORDERS, key, row: &[] }.encode(&mut changes));
        changes
    };
    on_rocks(async |rig| {
        let mut history = History::new(rig.create());
        let get = |history: &History, number| history.store.snapshot().get(ORDERS, &key(number));
        history.small(insert(9..10, "another"));
        (0..2).for_each(|place| _ = history.small(partial(1, None, (0..place).collect(), &[place])));
        assert!(get(&history, 1).unwrap() == Some(row(&[0, 1])));
        assert!(history.store.wide_rows().unwrap().at(ORDERS, &key(1)) >= row(&[0, 1]).len());
        (2..COLUMNS).for_each(|place| _ = history.small(partial(1, None, (0..place).collect(), &[place])));
        assert_eq!(get(&history, 1).unwrap_err().state, SqlState::OUT_OF_MEMORY);
        assert_eq!(get(&history, 9).unwrap().unwrap(), b"another");

        history.small(partial(2, Some(&key(1)), vec![0, 1, 3], &[2]));
        for _ in 0..2 {
            history.collect().await;
        }
        history.store = rig.crash(history.store);
        assert_eq!(get(&history, 2).unwrap_err().state, SqlState::OUT_OF_MEMORY);
        history.small(partial(2, None, vec![1, 2], &[]));
        assert!(get(&history, 2).unwrap() == Some(row(&[1, 2])));
        for _ in 0..2 {
            history.collect().await;
        }
        assert!(get(&history, 2).unwrap() == Some(row(&[1, 2])));
        assert_eq!(history.versions(ORDERS), 1 + 3, "the move has let go of the old key");
        assert!(rig::scan(&history.store.snapshot(), ORDERS, &KeyRange::default())[0] == (key(2), row(&[1, 2])));
    });
}

#[test]
fn a_row_that_grows_in_ordinary_steps_is_known_to_be_wide_before_anyone_reads_it() {
    const COLUMNS: usize = 8;
    let step = |number, place: usize, value_bytes: usize| {
        let (mut row, mut bytes, mut changes) = (Vec::new(), Vec::new(), Vec::new());
        (0..place).for_each(|_| Field::Null.encode(&mut row));
        Field::Text(&vec![b'x'; value_bytes]).encode(&mut row);
        let op = PartialRow { old_key: None, unchanged: (0..place).collect(), row: &row }.encode(&mut bytes);
        Change { op, table: ORDERS, key: &key(number), row: &bytes }.encode(&mut changes);
        changes
    };
    on_both_engines(async |rig| {
        let mut history = History::new(rig.with_segments(SEGMENT_BYTES).create());
        let xid = history.begin();
        for place in 0..COLUMNS {
            history.small([step(1, place, 100_000), step(3, place, 10_000)].concat());
            history.seal(xid, step(2, place, 100_000));
        }
        let noted = [1, 2, 3].map(|number| history.store.wide_rows().map_or(0, |it| it.at(ORDERS, &key(number))));
        assert!(noted[0] >= COLUMNS * 100_000 && noted[1] >= COLUMNS * 100_000 && noted[2] == 0, "{noted:?}");
    });
}

#[test]
fn the_small_segments_of_an_open_job_are_joined() {
    on_both_engines(async |rig| {
        let (rig, row) = (rig.with_segments(SEGMENT_BYTES), "x".repeat(200));
        let mut history = History::new(rig.create());
        let xid = history.begin();
        let parts = Vec::from_iter((0..200).map(|number| history.seal(xid, insert(number..number + 1, &row))));
        history.collect().await;
        let files = rig.env().disk.list(&rig.path("store")).unwrap();
        let segments = files.iter().filter(|name| name.starts_with("segment-")).count();
        assert!((1..20).contains(&segments), "{segments} segments");
        history.cut(xid, parts[150]);
        history.commit(xid);
        assert_eq!(history.rows(), vec![row; 150]);
    });
}

#[test]
fn heavy_entries_do_not_pile_up_while_the_vacuum_rests() {
    rig::simulated(1, async |rig| {
        let mut history = History::new(rig.create());
        for number in 0..200 {
            let (xid, mut changes) = (history.begin(), Vec::new());
            for table in (0..100).map(|table| TableId(ORDERS.0 + table)) {
                Change { op: Op::Insert, table, key: &[number; 2000], row: b"row" }.encode(&mut changes);
            }
            history.stage(xid, changes);
            history.commit(xid);
            // A simulated vacuum takes up to 20 ms over each transaction, and rests for up to 60 of these.
            tokio::time::sleep(Duration::from_millis(50)).await;
            assert!(history.store.status().transactions <= 20);
        }
    });
}

#[test]
fn a_bulk_writer_does_not_outrun_a_vacuum_that_is_under_way() {
    rig::simulated(1, async |rig| {
        let mut history = History::new(rig.create());
        for number in 0..200 {
            history.store.admit_bulk().await;
            let (xid, mut changes) = (history.begin(), Vec::new());
            for table in (0..100).map(|table| TableId(ORDERS.0 + table)) {
                Change { op: Op::Insert, table, key: &[number; 2000], row: b"row" }.encode(&mut changes);
            }
            history.stage(xid, changes);
            history.commit(xid);
            tokio::task::yield_now().await;
            // Twenty may end during one vacuum, which need not retire the twenty before them until its own end.
            assert!(history.store.status().transactions <= 45, "after {number}");
        }
    });
}
