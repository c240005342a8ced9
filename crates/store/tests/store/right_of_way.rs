//! Background work pauses for an applier that is short of processors, but never for good.

use std::cell::Cell;
use std::time::Duration;

use freshet_store::Store;
use tokio::time::{Instant, sleep, timeout};

use crate::history::{History, ORDERS, delete, insert};
use crate::rig;

const BATCH: Duration = Duration::from_millis(20);

async fn stay_behind(store: &Store) {
    loop {
        store.claim_right_of_way();
        sleep(BATCH).await;
    }
}

/// For each of so many seconds, how many of its hundredths a bulk writer had.
async fn shares_of_a_bulk_writer(store: &Store, seconds: usize) -> Vec<u32> {
    let (began, shares) = (Instant::now(), vec![Cell::new(0); seconds]);
    let write = async {
        loop {
            store.admit_bulk().await;
            shares.get(began.elapsed().as_secs() as usize).inspect(|share| share.update(|it| it + 1));
            sleep(Duration::from_millis(10)).await;
        }
    };
    _ = timeout(Duration::from_secs(seconds as u64), futures::future::join(stay_behind(store), write)).await;
    shares.iter().map(Cell::get).collect()
}

#[test]
fn bulk_writers_pause_for_some_seconds_and_then_have_about_a_quarter_of_the_time() {
    rig::simulated(1, async |rig| {
        let shares = shares_of_a_bulk_writer(&rig.create(), 40).await;
        assert_eq!(shares[..9], [0; 9]);
        assert!(shares[10..].windows(8).all(|some| (160..280).contains(&some.iter().sum::<u32>())), "{shares:?}");
    });
}

#[test]
fn bulk_writers_go_on_once_the_applier_waits_for_them_or_stops() {
    rig::simulated(1, async |rig| {
        let store = rig.create();
        let is_admitted_within = async |ms| timeout(Duration::from_millis(ms), store.admit_bulk()).await.is_ok();
        store.claim_right_of_way();
        assert!(!is_admitted_within(100).await);
        store.release_right_of_way();
        assert!(is_admitted_within(50).await);
        store.claim_right_of_way();
        assert!(is_admitted_within(300).await);
    });
}

#[test]
fn garbage_is_collected_late_while_the_applier_stays_behind() {
    rig::simulated(1, async |rig| {
        let mut history = History::new(rig.create());
        history.small(insert(0..100, "row"));
        history.small(delete(0..100));
        let began = Instant::now();
        tokio::select! {
            biased;
            () = stay_behind(&history.store) => {}
            () = history.collect() => {}
        }
        assert!((9..20).contains(&began.elapsed().as_secs()), "{:?}", began.elapsed());
        assert_eq!(history.versions(ORDERS), 0);
    });
}
