//! Snapshots, a transaction's own writes, the catalog, and splitting.

use freshet_store::Snapshot;
use freshet_types::database::View;
use freshet_types::{KeyRange, Op, TableId};

use crate::history::{History, ORDERS, changes, define, delete, insert, rows, update};
use crate::rig::{self, key, on_both_engines};

#[test]
fn a_commit_ahead_of_the_snapshot_shows_to_lockers_and_not_to_readers() {
    on_both_engines(async |rig| {
        let mut history = History::new(rig.create());
        let job = history.begin();
        history.stage(job, insert(0..1, "staged"));
        history.stage(job, changes(Op::Lock, ORDERS, 0..1, ""));
        history.publish();
        let (holder, version) = history.store.newest(ORDERS).find(&key(0)).unwrap().open.unwrap();
        assert_eq!((holder, version.op), (job, Op::Insert));

        let at = history.reserve(1) + 1;
        history.store.commit(job, at).unwrap();
        let head = history.store.newest(ORDERS).find(&key(0)).unwrap();
        assert_eq!((head.open, head.committed), (None, Some((at, version))));
        assert!(history.rows().is_empty());
        history.publish();
        assert_eq!(history.rows(), ["staged"]);
    });
}

#[test]
fn a_scan_that_rests_goes_on_where_it_was() {
    on_both_engines(async |rig| {
        let mut history = History::new(rig.create());
        history.small(insert(0..3000, &"wide".repeat(50)));
        let mut scan = history.store.snapshot().scan(ORDERS, &KeyRange::default()).unwrap();
        for number in 0..3000 {
            assert_eq!(scan.next().unwrap().unwrap().0, key(number));
            if number % 700 < 2 {
                scan.rest();
            }
        }
        scan.rest();
        assert_eq!(scan.next().unwrap(), None);
    });
}

#[test]
fn a_scan_that_rests_among_equal_rows_gives_each_as_often_as_it_is_there() {
    on_both_engines(async |rig| {
        let (mut history, row) = (History::new(rig.create()), "wide".repeat(500));
        let copies = [1, 3, 700, 2, 1, 150, 1, 40];
        for (number, times) in (0..).zip(copies) {
            history.small(changes(Op::Increment, ORDERS, number..number + 1, &row).repeat(times));
        }
        for period in [1, 7, 30, 100, 301, 704] {
            let mut scan = history.store.snapshot().scan(ORDERS, &KeyRange::default()).unwrap();
            let numbers = (0..).zip(copies).flat_map(|(number, times)| vec![number; times]);
            for (index, number) in numbers.enumerate() {
                assert_eq!(scan.next().unwrap(), Some((&key(number)[..], row.as_bytes())));
                if index % period == 0 {
                    scan.rest();
                }
            }
            assert_eq!(scan.next().unwrap(), None);
        }
    });
}

#[test]
fn a_view_of_own_writes_outlives_their_rollback_and_the_transaction() {
    on_both_engines(async |rig| {
        let mut history = History::new(rig.create());
        history.small(insert(0..3, "committed"));
        let job = history.begin();
        let savepoint = history.stage(job, [update(0..1, "own"), delete(1..2)].concat());
        let view = history.store.snapshot().with_own(job, history.end);
        history.stage(job, update(0..1, "too late"));
        history.cut(job, savepoint);
        assert_eq!(rows(&history.store.snapshot().with_own(job, history.end)), ["committed"; 3]);
        history.collect().await;
        history.abort(job);
        history.small(update(0..3, "later"));
        history.collect().await;
        assert_eq!(rows(&view), ["own", "committed"]);
        drop(view);
        history.collect().await;
        assert_eq!((history.versions(ORDERS), history.store.status().transactions), (3, 0));
    });
}

#[test]
fn cursors_that_opened_before_an_entry_was_retired_do_not_take_its_writes_for_committed() {
    on_both_engines(async |rig| {
        let mut history = History::new(rig.create());
        history.small(insert(0..2_000, "committed"));
        let job = history.begin();
        history.stage(job, update(0..2_000, "aborted"));
        let mut scan = history.store.snapshot().scan(ORDERS, &KeyRange::default()).unwrap();
        let mut newest = history.store.newest(ORDERS);
        scan.next().unwrap();
        newest.find(&key(0)).unwrap();

        history.abort(job);
        history.collect().await;
        assert_eq!(history.store.staged(job), None);
        for number in 1..2_000 {
            assert_eq!(scan.next().unwrap().unwrap(), (&*key(number), &b"committed"[..]));
            assert_eq!(newest.find(&key(number)).unwrap().committed.unwrap().1.row, b"committed");
        }
    });
}

#[test]
fn each_snapshot_has_the_catalog_of_its_commit_even_across_a_crash() {
    on_both_engines(async |rig| {
        let id = |snapshot: &Snapshot| snapshot.table("rates").unwrap().map(|table| table.id.0);
        let mut history = History::new(rig.create());
        let mut snapshots = vec![history.store.snapshot()];
        for table in [Some(TableId(5)), None, Some(TableId(6))] {
            id(&history.store.snapshot());
            history.small(define("rates", table));
            snapshots.push(history.store.snapshot());
        }
        assert_eq!(
            snapshots.drain(..).map(|snapshot| id(&snapshot)).collect::<Vec<_>>(),
            [None, Some(5), None, Some(6)]
        );

        let job = history.begin();
        history.stage(job, define("rates", Some(TableId(7))));
        assert_eq!(id(&history.store.snapshot()), Some(6));
        assert_eq!(id(&history.store.snapshot().with_own(job, history.end)), Some(7));
        let at = history.reserve(1) + 1;
        history.store.commit(job, at).unwrap();
        history.store.flush().unwrap();

        let store = rig.crash(history.store);
        assert_eq!(id(&store.snapshot()), Some(6));
        store.publish(at, at).unwrap();
        assert_eq!(id(&store.snapshot()), Some(7));
        assert_eq!(store.snapshot().tables().unwrap().len(), 1);
    });
}

#[test]
fn parts_cover_their_range_and_are_of_like_size_however_the_keys_cluster() {
    on_both_engines(async |rig| {
        let mut history = History::new(rig.create());
        let part_sizes = |history: &History, range: &KeyRange| {
            let snapshot = history.store.snapshot();
            let parts: Vec<_> =
                snapshot.split(ORDERS, range, 4).iter().map(|part| rig::scan(&snapshot, ORDERS, part)).collect();
            assert_eq!(parts.concat(), rig::scan(&snapshot, ORDERS, range));
            parts.iter().map(Vec::len).collect::<Vec<_>>()
        };
        assert_eq!(part_sizes(&history, &KeyRange::default()), [0]);
        // All 4,000 would fill the memtable, and in a file they are too small to be split.
        history.small(insert(0..2_000, &"x".repeat(100)));
        assert!(part_sizes(&history, &KeyRange::default()).len() > 1, "rows in a memtable are split too");

        history.small(insert(2_000..4_000, &"x".repeat(100)));
        history.small(insert(1 << 60..(1 << 60) + 36_000, &"x".repeat(100)));
        history.collect().await;
        let sizes = part_sizes(&history, &KeyRange::default());
        assert!(sizes.len() == 4 && sizes.iter().all(|size| (5_000..15_000).contains(size)), "{sizes:?}");
        part_sizes(&history, &KeyRange { start: key(2_000), end: Some(key((1 << 60) + 30_000)) });
    });
}

#[test]
fn an_older_version_written_late_does_not_hide_a_newer_one_in_the_files() {
    for restarts in [false, true] {
        on_both_engines(async |rig| {
            let mut history = History::new(rig.create());
            let job = history.begin();
            history.publish();
            let older = insert(0..1, "older");
            let start = history.reserve(older.len() + 1);
            history.stage(job, update(0..1, "newer"));
            history.store.flush().unwrap();
            if restarts {
                history.store = rig.crash(history.store);
            }
            history.store.apply(&[(start, older.into())]).unwrap();
            assert_eq!(history.store.newest(ORDERS).find(&key(0)).unwrap().open.unwrap().0, job);
            history.commit(job);
            assert_eq!(history.store.snapshot().get(ORDERS, &key(0)).unwrap().unwrap(), b"newer");
        });
    }
}
