//! Which parts of a table keep their versions, and which do not.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;

use freshet_store::Snapshot;
use freshet_types::KeyRange;
use freshet_types::database::{View, Zone, ZoneVersion};
use rand::prelude::*;

use crate::history::{History, ORDERS, delete, insert, update};
use crate::rig::{self, Rig, key, on_rocks};

const ROWS: u64 = 4000;

/// Six megabytes that do not compress.
fn loaded(rig: &Rig) -> History {
    let (mut history, mut random) = (History::new(rig.create()), StdRng::seed_from_u64(1));
    for id in 0..ROWS {
        let row: String = (&mut random).sample_iter(rand::distr::Alphanumeric).take(1500).map(char::from).collect();
        history.small(insert(id..id + 1, &row));
    }
    history.store.flush().unwrap();
    history
}

fn zones(snapshot: &Snapshot) -> Vec<Zone> {
    snapshot.zones(ORDERS, &KeyRange::default())
}

fn zone_versions(snapshot: &Snapshot) -> Vec<Option<ZoneVersion>> {
    zones(snapshot).iter().map(|zone| zone.version).collect()
}

#[test]
fn a_commit_changes_only_the_versions_of_the_zones_that_it_writes() {
    on_rocks(async |rig| {
        let mut history = loaded(rig);
        let first = history.store.snapshot();
        let before = zone_versions(&first);
        let last = before.len() - 1;
        assert!(last >= 3 && before.iter().all(Option::is_some), "{before:?}");
        let changed = |history: &History| {
            let now = zone_versions(&history.store.snapshot());
            (0..=last).filter(|&index| now[index] != before[index]).collect::<Vec<_>>()
        };

        let (job, doomed) = (history.begin(), history.begin());
        history.stage(job, delete(ROWS - 1..ROWS));
        history.stage(doomed, update(0..ROWS - 1, ""));
        history.abort(doomed);
        assert_eq!(changed(&history), [0; 0]);
        assert!(zones(&history.store.snapshot().with_own(job, history.end)).is_empty());

        let second = u64::from_be_bytes(zones(&first)[1].range.start[..].try_into().unwrap());
        history.small(update(second..second + 1, "on the border"));
        assert_eq!(changed(&history), [1]);
        history.commit(job);
        assert_eq!(changed(&history), [1, last]);
        assert_eq!(zone_versions(&first)[..3], [before[0], None, before[2]]);

        let inner = first.zones(ORDERS, &KeyRange { start: key(1), end: Some(key(ROWS - 2)) });
        assert_eq!((inner[0].version, inner[2].version, &inner[0].range.start), (None, before[2], &key(1)));
    });
}

#[test]
fn a_version_of_a_zone_has_the_same_rows_whenever_it_is_read() {
    on_rocks(async |rig| {
        let mut history = loaded(rig);
        let (store, is_done) = (history.store.clone(), AtomicBool::new(false));
        thread::scope(|scope| {
            let reader = scope.spawn(|| {
                let mut seen = BTreeMap::new();
                while !is_done.load(Ordering::SeqCst) {
                    let snapshot = store.snapshot();
                    for Zone { range, version } in zones(&snapshot) {
                        let Some(ZoneVersion { zone, since }) = version else { continue };
                        let rows = rig::scan(&snapshot, ORDERS, &range);
                        if let Some((old_since, old_rows)) = seen.insert(zone, (since, rows)) {
                            assert!(old_since != since || old_rows == seen[&zone].1, "zone {zone} has changed");
                        }
                    }
                }
            });
            let mut random = StdRng::seed_from_u64(2);
            for round in 0..300 {
                let id = random.random_range(0..ROWS);
                if round % 2 == 0 {
                    history.small(update(id..id + 1, &round.to_string()));
                } else {
                    let job = history.begin();
                    history.stage(job, delete(id..id + 3));
                    history.commit(job);
                }
                // Reading paces the writer, so that some zones are left alone from one pass to the next.
                rig::scan(&store.snapshot(), ORDERS, &KeyRange { start: key(id), end: Some(key(id + 1000)) });
            }
            is_done.store(true, Ordering::SeqCst);
            reader.join().unwrap();
        });
    });
}
