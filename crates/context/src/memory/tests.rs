use futures::FutureExt;
use parking_lot::Mutex;
use tokio::time::timeout;

use super::*;

const MB: usize = 1 << 20;
const AN_HOUR: Duration = Duration::from_secs(3600);

#[derive(Clone, Default)]
struct Pool(Arc<Mutex<usize>>);

impl Reservation for Pool {
    fn size(&self) -> usize {
        *self.0.lock()
    }

    fn grow(&mut self, bytes: usize) {
        *self.0.lock() += bytes;
    }

    fn shrink(&mut self, bytes: usize) {
        *self.0.lock() -= bytes;
    }
}

fn memory() -> (Arc<Memory>, Pool) {
    let pool = Pool::default();
    let answers = Backlogs::new(&freshet_env::Env::system(), std::env::temp_dir(), "answer");
    (Memory::new(32 * MB, Box::new(pool.clone()), answers), pool)
}

#[test]
fn connections_take_from_the_queries_and_are_refused_before_they_take_it_all() {
    let (memory, pool) = memory();
    let connections: Vec<_> = std::iter::from_fn(|| memory.for_connection().ok()).collect();
    assert_eq!(connections.len(), 20 * MB / CONNECTION_BYTES);
    assert_eq!(pool.size(), connections.len() * CONNECTION_BYTES);
    assert_eq!(
        memory.for_prepared(&format!("SELECT 1{}", ", 1".repeat(30)), 1, true, 0).err().unwrap().state,
        SqlState::OUT_OF_MEMORY
    );
    assert!(memory.for_prepared("SELECT 1", 1, false, 0).is_ok() && memory.for_parsing("SELECT 1", true).is_none());
    drop(connections);
    assert_eq!(pool.size(), 0);
}

#[tokio::test(start_paused = true)]
async fn a_long_message_waits_for_the_one_before_it_but_a_middling_one_does_not() {
    let (memory, _) = memory();
    // It is too long to be parked.
    let first = memory.for_message(4 * MB, false).await.unwrap();
    let mut second = Box::pin(memory.for_message(MB, false));
    assert!(timeout(AN_HOUR, &mut second).await.is_err());
    assert!(memory.for_message(40 << 10, false).now_or_never().is_some());
    drop(first);
    assert!(second.await.is_ok());
}

#[tokio::test(start_paused = true)]
async fn a_transaction_that_may_hold_locks_borrows_and_then_fails_rather_than_wait_for_ever() {
    let (memory, _) = memory();
    let _blocked_on_a_lock = memory.for_message(3 * MB, false).await.unwrap();
    let _borrowed = memory.for_message(3 * MB, true).await.unwrap();
    let refused = timeout(AN_HOUR, memory.for_message(3 * MB, true)).await.unwrap();
    assert_eq!(refused.err().unwrap().state, SqlState::OUT_OF_MEMORY);
}

#[tokio::test(start_paused = true)]
async fn a_claim_that_is_kept_for_long_leaves_its_queue_and_is_still_counted() {
    let (memory, pool) = memory();
    let first = memory.for_message(MB, false).await.unwrap();
    let _second = timeout(AN_HOUR, memory.for_message(MB, false)).await.unwrap().unwrap();
    assert_eq!(pool.size(), MESSAGE_COPIES * MB);
    drop(first);
    assert_eq!(pool.size(), 0);
}

#[tokio::test(start_paused = true)]
async fn statements_that_find_no_room_to_gather_wait_for_it_together() {
    let ((memory, _), mut savepoints, began) = (memory(), Tally::default(), tokio::time::Instant::now());
    assert!(savepoints.try_add(17 * MB, &memory));
    let gather = async |_| {
        let mut tally = Tally::default();
        loop {
            let added = tally.add(2 * MB, &memory).await;
            if !tally.begins_again(&memory).await {
                return added.unwrap_err().state;
            }
        }
    };
    assert_eq!(futures::future::join_all((0..50).map(gather)).await, [SqlState::OUT_OF_MEMORY; 50]);
    assert_eq!(began.elapsed().as_secs(), 10);
}

#[tokio::test(start_paused = true)]
async fn time_in_the_queue_behind_a_statement_that_found_room_is_no_wait_in_vain() {
    let ((memory, _), [mut savepoints, mut vain, mut lucky, mut last]) = (memory(), <[Tally; 4]>::default());
    let after = |seconds| tokio::time::sleep(Duration::from_secs(seconds));
    assert!(savepoints.try_add(17 * MB, &memory));
    let added = futures::future::join_all([&mut vain, &mut lucky, &mut last].map(|it| it.add(2 * MB, &memory))).await;
    assert!(added.iter().all(Result::is_err));
    drop(vain);
    assert!(lucky.begins_again(&memory).await);
    tokio::join!(last.begins_again(&memory), after(100).map(|()| drop(lucky)));
    tokio::join!(last.add(2 * MB, &memory), after(1).map(|()| drop(savepoints))).0.unwrap();
}

/// Gathers that many megabytes, one at a time, as a write does for its subquery.
async fn gather(memory: &Memory, megabytes: usize) -> SqlResult<Tally> {
    let mut tally = Tally::default();
    loop {
        let gathering = async {
            for _ in 0..megabytes {
                tally.add(MB, memory).await?;
            }
            Ok(())
        };
        let gathered: SqlResult<()> = gathering.await;
        if !tally.begins_again(memory).await {
            return gathered.map(|()| tally);
        }
    }
}

/// Those that find room keep it, as they would while they wait for a lock. A small one finds it where a large one has not.
#[tokio::test(start_paused = true)]
async fn nobody_waits_over_a_minute_to_gather_while_nothing_is_given_back() {
    let ((memory, _), began) = (memory(), tokio::time::Instant::now());
    let _first = gather(&memory, 12).await.unwrap();
    let outcomes = futures::future::join_all([8, 2, 8, 2, 8].map(|megabytes| gather(&memory, megabytes))).await;
    assert_eq!(Vec::from_iter(outcomes.iter().map(Result::is_ok)), [false, true, false, true, false]);
    assert_eq!(began.elapsed().as_secs(), 60);
}

#[tokio::test(start_paused = true)]
async fn statements_that_fit_only_one_at_a_time_take_turns_for_as_long_as_they_need() {
    let (memory, _) = memory();
    let write = async |_| {
        let _values = gather(&memory, 12).await.unwrap();
        tokio::time::sleep(Duration::from_secs(50)).await;
    };
    futures::future::join_all((0..10).map(write)).await;
}

#[test]
fn claims_that_fit_pass_one_that_does_not_but_never_put_it_off() {
    let queue = Queue::new(100);
    let [first, large, small, other] = [40, 70, 20, 20].map(|bytes| queue.join(bytes, None));
    assert_eq!([&first, &large, &small, &other].map(Place::has_entered), [true, false, true, false]);
    drop(first);
    assert!(large.has_entered() && !other.has_entered());
    drop(small);
    assert!(other.has_entered());
}

#[tokio::test(start_paused = true)]
async fn a_reader_of_a_wide_row_does_not_queue_behind_hundreds_of_writers() {
    let (memory, _) = memory();
    for _ in 0..300 {
        let writer = RowReservation::new(memory.clone(), true);
        writer.allow_parking(true);
        tokio::spawn(async move {
            let _room = RowRoom::new(writer, MB / 2).await.unwrap();
            tokio::time::sleep(STALL / 2).await;
        });
    }
    tokio::time::sleep(STALL).await;
    let reader = RowRoom::new(RowReservation::new(memory, false), MB / 2);
    assert!(timeout(Duration::from_secs(1), reader).await.is_ok());
}
