//! Real threads on RocksDB: writers, stragglers, readers and collectors all at once.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::sync_channel;
use std::thread;

use freshet_types::database::View;
use freshet_types::{Lsn, Xid};

use crate::history::{History, ORDERS, delete, insert, rows, update};
use crate::rig::{key, on_rocks};

const ROWS: u64 = 600;
const ROUNDS: u64 = 150;

/// Each commit leaves every row alike: all there and of its own round, or all gone. A straggler stages
/// each run again, racing its transaction's end and the collection that follows.
#[test]
fn readers_see_whole_commits_while_everything_else_happens() {
    on_rocks(async |rig| {
        let mut history = History::new(rig.create());
        let (store, is_done) = (&history.store.clone(), &AtomicBool::new(false));
        let until_done = |work: &dyn Fn()| {
            while !is_done.load(Ordering::SeqCst) {
                work();
            }
        };
        let (straggle, runs) = sync_channel::<(Xid, Lsn, Vec<u8>)>(1);
        thread::scope(|scope| {
            scope.spawn(|| runs.into_iter().for_each(|(xid, start, run)| store.stage(xid, start, &run).unwrap()));
            scope.spawn(|| until_done(&|| store.compact().unwrap()));
            scope.spawn(|| {
                let runtime = tokio::runtime::Builder::new_current_thread().enable_time().build().unwrap();
                until_done(&|| store.flush().and_then(|()| runtime.block_on(store.vacuum())).unwrap());
            });
            for _ in 0..2 {
                scope.spawn(|| {
                    until_done(&|| {
                        let snapshot = store.snapshot();
                        let seen = rows(&snapshot);
                        assert!(seen.is_empty() || seen == vec![seen[0].clone(); ROWS as usize], "a part of a commit");
                        assert!(seen.iter().all(|row| row.starts_with("round")), "a void version");
                        assert_eq!(snapshot.get(ORDERS, &key(7)).unwrap(), seen.first().map(|row| row.clone().into()));
                        assert_eq!(rows(&snapshot), seen, "a snapshot changed");
                    })
                });
            }

            let writer = scope.spawn(|| {
                for round in 0..ROUNDS {
                    let row = format!("round {round} {}", "x".repeat(100));
                    let job = history.begin();
                    let run = insert(0..ROWS, if round % 3 == 0 { "aborted" } else { &row });
                    let start = history.stage(job, run.clone());
                    let savepoint = history.stage(job, update(0..ROWS / 2, "cut"));
                    history.cut(job, savepoint);
                    straggle.send((job, start, run)).unwrap();
                    if round % 3 == 0 {
                        history.abort(job);
                        assert!(history.rows().is_empty(), "a deleted row came back");
                    } else {
                        history.commit(job);
                        assert_eq!(history.rows(), vec![row; ROWS as usize]);
                        history.small(delete(0..ROWS));
                    }
                    store.flush().unwrap();
                }
                drop(straggle);
            });
            let outcome = writer.join();
            is_done.store(true, Ordering::SeqCst);
            outcome.unwrap();
        });
        history.collect().await;
        assert_eq!((history.versions(ORDERS), store.status().transactions), (0, 0));
    });
}
