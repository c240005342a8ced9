//! What a decoder may take for granted about the WAL, checked by reading it back.

use std::collections::BTreeMap;
use std::time::Duration;

use freshet_env::sim::World;
use freshet_types::change::positioned;
use freshet_types::database::Database;
use freshet_types::{Checksum, Located, Lsn, Op, Progress, Record, Xid};
use tokio::time::{sleep, timeout};

use crate::harness::*;

/// A large transaction as the log has told it so far.
struct Told {
    through: Lsn,
    /// The position and checksum of each change that survives.
    changes: Vec<(Lsn, Checksum)>,
}

impl Told {
    fn progress(&self) -> Progress {
        let checksum = self.changes.iter().fold(Checksum::default(), |sum, &(_, checksum)| sum + checksum);
        Progress { through: self.through, checksum }
    }
}

/// Returns how many transactions are left open.
pub fn check(records: &[Located]) -> usize {
    assert!(matches!(records[0].record, Record::Term { .. }));
    let (mut open, mut end) = (BTreeMap::<Xid, Told>::new(), Lsn::FIRST);
    for located in records {
        assert_eq!(std::mem::replace(&mut end, located.end()), located.start, "the WAL has no gaps");
        match &located.record {
            Record::Commit { changes, .. } => {
                assert!(!changes.is_empty());
                assert!(positioned(located.start, changes).all(|change| change.unwrap().1.op != Op::Lock));
            }
            Record::Begin => drop(open.insert(Xid(located.start), Told { through: located.start, changes: vec![] })),
            Record::Changes { xid, run } => {
                let told = open.get_mut(xid).expect("a run belongs to an open transaction");
                for (position, change) in positioned(located.start, &run.unpack().unwrap()).map(Result::unwrap) {
                    let mut bytes = Vec::new();
                    change.encode(&mut bytes);
                    told.changes.push((position, Checksum::of(&bytes).unwrap()));
                }
                told.through = end;
            }
            Record::Cut { xid, from, checksum } => {
                let told = open.get_mut(xid).expect("a cut belongs to an open transaction");
                let first = told.changes.iter().position(|(position, _)| position == from);
                told.changes.truncate(first.expect("a cut starts at a change that has survived"));
                told.through = end;
                assert_eq!(told.progress().checksum, *checksum);
            }
            Record::StreamCommit { xid, last, .. } => {
                assert_eq!(open.remove(xid).map(|told| told.progress()), Some(*last))
            }
            Record::StreamAbort { xid } => assert!(open.remove(xid).is_some()),
            Record::Running { open: listed } => {
                assert_eq!(*listed, Vec::from_iter(open.iter().map(|(&xid, told)| (xid, told.progress()))));
            }
            Record::Epoch { .. } | Record::Term { .. } => open.clear(),
            Record::Heartbeat { .. } => {}
            Record::Bookmark { .. } => panic!("only a decoder of PostgreSQL leaves bookmarks"),
        }
    }
    open.len()
}

#[test]
fn an_idle_log_has_heartbeats_and_lists_its_open_transactions() {
    story(LARGE, async |primary| {
        let mut txn = Txn::begin(primary);
        txn.add("t", 1, 1).await.unwrap();
        sleep(Duration::from_millis(3500)).await;

        let records = read_wal(primary);
        assert_eq!(check(&records), 1);
        let (mut times, mut lists) = (Vec::new(), 0);
        for located in &records {
            match &located.record {
                Record::Heartbeat { time } => times.push(*time),
                Record::Running { open } if open.len() == 1 => lists += 1,
                _ => {}
            }
        }
        assert!(times.len() >= 35 && times.windows(2).all(|pair| pair[1].seconds_since(pair[0]) <= 0.1));
        assert_eq!(lists, 3);
    });
}

#[test]
fn a_lock_that_is_followed_by_its_write_is_not_logged() {
    story(LARGE, async |primary| {
        let (before, mut txn) = (primary.position().unwrap(), Txn::begin(primary));
        txn.add_where("t", |value| value < 30, 1).await.unwrap();
        txn.lock("t", 3).await.unwrap();
        txn.insert("t", &[(4, 40)]).await.unwrap();
        txn.add("t", 4, 1).await.unwrap();
        txn.commit().await.unwrap();

        let mut ops = Vec::new();
        for located in read_wal(primary).iter().filter(|located| located.start >= before) {
            if let Record::Changes { run, .. } = &located.record {
                ops.extend(positioned(located.start, &run.unpack().unwrap()).map(|change| change.unwrap().1.op));
            }
        }
        assert_eq!(ops, [Op::Update, Op::Update, Op::Insert, Op::Lock, Op::Insert]);
    });
}

/// Polls the future at most `polls` times, letting the node's tasks run in between, and drops it.
async fn cancel_after<T>(polls: u64, future: impl Future<Output = T>) -> Option<T> {
    let mut future = std::pin::pin!(future);
    for _ in 0..polls {
        if let std::task::Poll::Ready(value) = futures::poll!(&mut future) {
            return Some(value);
        }
        tokio::task::yield_now().await;
    }
    None
}

#[test]
fn a_statement_cancelled_at_any_await_leaves_the_log_and_the_locks_right() {
    for (polls, large_bytes) in (1..60).flat_map(|polls| [(polls, LARGE), (polls, 70)]) {
        World::run(polls, async |world| {
            let primary = start(&world.machine("primary"), large_bytes).await;
            let rows: Vec<_> = (0..30).map(|key| (key, 0)).collect();
            create_with(&primary, "t", &rows).await;

            let mut txn = Txn::begin(&primary);
            txn.add("t", 0, 1).await.unwrap();
            let savepoint = txn.savepoint();
            cancel_after(polls, txn.add_where("t", |_| true, 100)).await;
            cancel_after(world.random(polls), txn.rollback_to(savepoint)).await;
            txn.rollback_to(savepoint).await.unwrap();
            txn.add_where("t", |value| value == 0, 1).await.unwrap();
            let finished = cancel_after(world.random(polls), txn.commit()).await.is_some();

            let mut next = Txn::begin(&primary);
            let all = timeout(Duration::from_secs(5), next.add_where("t", |_| true, 0)).await.expect("no lock is left");
            let values: Vec<_> = all.unwrap().into_iter().map(|(_, value)| value).collect();
            assert!(values == [1; 30] || (values == [0; 30] && !finished), "{values:?}");
            next.commit().await.unwrap();
            assert_eq!(check(&read_wal(&primary)), 0);
        });
    }
}

/// Each run waits for several threads in turn, so a run for each row takes minutes on a busy machine.
#[test]
fn a_long_job_does_not_take_a_run_for_each_row_however_soon_it_is_streamed() {
    const ROWS: usize = 20_000;
    story(LARGE, async |primary| {
        let (mut txn, rows) = (Txn::begin(primary), Vec::from_iter((4..).map(|key| (key, 0)).take(ROWS)));
        txn.insert("t", &rows[..ROWS / 2]).await.unwrap();
        let half = txn.savepoint();
        txn.insert("t", &rows[ROWS / 2..]).await.unwrap();
        txn.rollback_to(half).await.unwrap();
        txn.commit().await.unwrap();
        let records = read_wal(primary);
        assert_eq!((check(&records), committed(primary, "t").await.len()), (0, 3 + ROWS / 2));
        let runs = records.iter().filter(|it| matches!(it.record, Record::Changes { .. })).count();
        assert!((1000..ROWS / 4).contains(&runs), "{runs} runs");
    });
}
