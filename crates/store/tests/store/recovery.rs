//! What a store finds when it starts again.

use freshet_store::DeferredCommit;
use freshet_types::database::View;
use freshet_types::{Checksum, Fault, Lsn, Op, Progress, RecoveryPoint, Xid, copy};

use crate::history::{History, ORDERS, changes, delete, insert, update};
use crate::rig::{key, on_both_engines, on_rocks, simulated};

#[test]
fn the_recovery_point_lists_every_transaction_that_had_not_ended_by_it() {
    on_both_engines(async |rig| {
        let mut history = History::new(rig.create());
        let [ended, open, ahead] = [0; 3].map(|_| history.begin());
        history.stage(open, insert(0..1, "kept"));
        let savepoint = history.stage(open, insert(1..2, "cut"));
        history.cut(open, savepoint);
        let progress = Progress { through: history.end, checksum: Checksum(7) };
        history.store.mark_staged(open, progress).unwrap();
        history.commit(ended);
        let point = RecoveryPoint {
            unfinished: vec![(open, progress), (ahead, Progress::none(ahead))],
            ..RecoveryPoint::at(history.end)
        };
        history.store.commit(ahead, history.end + 1).unwrap();
        history.store.flush().unwrap();
        history.small(insert(2..3, "lost"));

        let mut history = History::new(rig.crash(history.store));
        assert_eq!(history.store.recovery_point(), point);
        history.commit(ahead);
        history.commit(open);
        assert_eq!(history.rows(), ["kept"]);
    });
}

#[test]
fn thousands_of_transactions_stay_open_across_a_restart() {
    on_both_engines(async |rig| {
        let mut history = History::new(rig.create());
        let jobs: Vec<_> = (0..3_000).map(|_| history.begin()).collect();
        jobs.iter().zip(0..).for_each(|(&job, key)| _ = history.stage(job, insert(key..key + 1, "row")));
        history.publish();
        history.store.flush().unwrap();
        let mut history = History::new(rig.crash(history.store));
        for pair in jobs.chunks(2) {
            history.commit(pair[0]);
            history.abort(pair[1]);
        }
        history.collect().await;
        assert_eq!((history.rows().len(), history.versions(ORDERS)), (1_500, 1_500));
        assert_eq!(history.store.status().transactions, 0);
    });
}

#[test]
fn a_power_cut_at_any_write_of_a_collection_changes_no_answer() {
    for writes in 1.. {
        let mut outlasted = false;
        simulated(writes, async |rig| {
            let mut history = History::new(rig.create());
            history.small(insert(0..4, "first"));
            let [committed, aborted] = [0; 2].map(|_| history.begin());
            history.stage(committed, [update(0..1, "second"), delete(1..2)].concat());
            let savepoint = history.stage(committed, update(2..3, "cut"));
            history.cut(committed, savepoint);
            history.stage(aborted, update(3..4, "aborted"));
            history.commit(committed);
            history.abort(aborted);
            history.store.flush().unwrap();

            let machine = rig.machine.as_ref().unwrap();
            machine.power_cut_after(writes);
            let _ = history.store.vacuum().await.and_then(|()| history.store.compact());
            outlasted = machine.is_up();
            let history = History::new(rig.crash(history.store));
            assert_eq!(history.rows(), ["second", "first", "first"]);
            history.collect().await;
            assert_eq!(history.rows(), ["second", "first", "first"]);
            assert_eq!((history.versions(ORDERS), history.store.status().transactions), (3, 0));
        });
        if outlasted {
            return assert!(writes > 1);
        }
    }
}

#[test]
fn contradictions_and_bad_bytes_are_errors() {
    on_both_engines(async |rig| {
        let mut history = History::new(rig.create());
        let job = history.begin();
        assert!(matches!(history.store.stage(job, history.end, &[9, 9]), Err(Fault::Inconsistent(_))));
        history.abort(job);
        assert!(matches!(history.store.commit(job, history.end), Err(Fault::Inconsistent(_))));
        assert!(matches!(history.store.commit(Xid(Lsn(5)), history.end + 1), Err(Fault::Inconsistent(_))));
    });
}

#[test]
fn a_snapshot_outlives_its_store() {
    on_both_engines(async |rig| {
        let mut history = History::new(rig.create());
        history.small(insert(0..1, "row"));
        let snapshot = history.store.snapshot();
        drop(history);
        assert_eq!(snapshot.get(ORDERS, &0u64.to_be_bytes()).unwrap().unwrap(), b"row");
    });
}

#[test]
fn a_million_cuts_survive_a_restart_and_are_retired() {
    on_rocks(async |rig| {
        let mut history = History::new(rig.create());
        let job = history.begin();
        history.stage(job, insert(0..1, "kept"));
        for count in 0..1_000_000 {
            let savepoint =
                if count % 1_000 == 0 { history.stage(job, update(0..1, "cut")) } else { history.reserve(9) };
            history.cut(job, savepoint);
        }
        history.publish();
        history.store.flush().unwrap();
        let mut history = History::new(rig.crash(history.store));
        history.commit(job);
        assert_eq!(history.rows(), ["kept"]);
        history.collect().await;
        assert_eq!((history.versions(ORDERS), history.store.status().transactions), (1, 0));
    });
}

#[test]
fn a_store_still_knows_where_its_wide_rows_are() {
    on_both_engines(async |rig| {
        let (mut history, wide) = (History::new(rig.create()), "w".repeat(300 << 10));
        history.small(insert(0..1, "ordinary"));
        assert!(history.store.wide_rows().is_none());
        history.small(insert(1..2, &wide));
        let job = history.begin();
        history.stage(job, insert(3..4, &wide));
        history.store.flush().unwrap();

        let known = rig.crash(history.store).wide_rows().unwrap();
        assert_eq!([0, 1, 2, 3].map(|row| known.at(ORDERS, &key(row))), [0, wide.len(), 0, wide.len()]);
    });
}

#[test]
fn a_copy_may_commit_later_than_its_record_and_a_crash_does_not_forget_that() {
    on_both_engines(async |rig| {
        let mut history = History::new(rig.create());
        let (xid, job) = (history.begin(), history.begin());
        history.small(copy::begin_range(ORDERS, xid));
        let rows = [changes(Op::Copied, ORDERS, 0..3, "copied"), copy::end_range(ORDERS, xid)].concat();
        let (start, last) = (history.reserve(rows.len()), Progress { through: history.end, checksum: Checksum(7) });
        let record = history.reserve(1);
        let commit = DeferredCommit { xid, at: history.end, last };
        assert!(!history.store.defer_commit(DeferredCommit { xid: job, ..commit }).unwrap(), "only a copy may be late");
        assert!(history.store.defer_commit(commit).unwrap());
        history.small([delete(0..1), update(1..2, "streamed")].concat());
        history.collect().await;

        let mut history = History::new(rig.crash(history.store));
        assert_eq!((history.store.overdue_commits(), history.store.needs_commits_after()), (vec![commit], record));
        history.store.stage(xid, start, &rows).unwrap();
        assert!(history.store.snapshot().is_being_copied(ORDERS).unwrap());
        history.commit(xid);
        assert!(!history.store.snapshot().is_being_copied(ORDERS).unwrap());
        assert_eq!(history.rows(), ["streamed", "copied"]);

        history.store.flush().unwrap();
        assert_eq!((history.store.overdue_commits(), history.store.needs_commits_after()), (vec![], history.end));
    });
}
