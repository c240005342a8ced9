//! Histories that are also scanned in any order, which goes by marks. Scans come often, so that most images are advanced
//! from an earlier one, and the marker gets its turns between them.

use std::time::Duration;

use freshet_store::Snapshot;
use freshet_types::database::View;
use freshet_types::{KeyRange, TableId};
use rand::prelude::*;

use super::strikes::Tally;
use super::{Follower, Reading, Rows, Source, TABLES, chosen, follow_and_read};
use crate::rig::{self, Rig, key};

impl Follower<'_> {
    pub(super) async fn stir_marks(&mut self, rig: &Rig) {
        match self.random.random_range(0..10) {
            0..3 => {
                let snapshot = self.store.snapshot();
                self.check_marks(&snapshot, &self.state_after(self.steps_through(snapshot.lsn())).rows(None));
            }
            3 => {
                if let Some((snapshot, rows)) = self.readers.choose(&mut self.random).cloned() {
                    self.check_marks(&snapshot, &rows);
                }
            }
            4 if rig.machine.is_some() => tokio::time::sleep(Duration::from_millis(400)).await,
            // A table with no key gets segments only once scans have paid for them.
            5 => self.store.snapshot().note_rows_scanned(TABLES[1], 1),
            _ => {}
        }
    }

    fn check_marks(&mut self, snapshot: &Snapshot, rows: &Rows) {
        for table in TABLES.into_iter().filter(|&table| !snapshot.is_being_copied(table).unwrap()) {
            let [start, end] = [0; 2].map(|_| key(self.random.random_range(0..=self.keys)));
            let range =
                if self.random.random_bool(0.7) { KeyRange::default() } else { KeyRange { start, end: Some(end) } };
            let places = Vec::from_iter((0..4).filter(|_| self.random.random_bool(0.5)));
            if let Some(found) = rig::scan_in_any_order(snapshot, table, &range, &places) {
                assert_eq!(found, expected(rows, table, &range, &places), "at {}", snapshot.lsn());
                self.tally.add_scan(&self.store);
            }
        }
    }
}

fn expected(rows: &Rows, table: TableId, range: &KeyRange, places: &[usize]) -> Vec<Vec<u8>> {
    let within = rows.iter().filter(|((id, key), _)| *id == table && range.contains(key));
    let mut expected = Vec::from_iter(within.map(|(_, row)| rig::values_at(row, places)));
    expected.sort();
    expected
}

fn sized(rig: &Rig, seed: u64) -> Rig {
    let rig = rig.with_segments([1, 64, 256, 1024, 4096][seed as usize % 5]);
    if seed.is_multiple_of(7) { rig.cramped(16 << 10) } else { rig }
}

fn simulate(seeds: std::ops::Range<u64>, source: Source) {
    let mut tally = Tally::default();
    for seed in chosen(seeds) {
        rig::simulated(seed, async |rig| {
            tally.merge(follow_and_read(&sized(rig, seed), seed, source, Reading::ByMarks).await);
        });
    }
    tally.check_marks_were_made();
}

#[test]
fn random_histories_are_scanned_by_marks() {
    simulate(12_000..12_050, Source::Primary);
}

#[test]
fn random_histories_from_postgres_are_scanned_by_marks() {
    simulate(13_000..13_050, Source::Postgres);
}

#[test]
fn random_histories_are_scanned_by_marks_on_rocksdb() {
    for (seed, source) in (14_000..14_004).zip([Source::Primary, Source::Postgres].into_iter().cycle()) {
        rig::on_rocks(async |rig| _ = follow_and_read(&sized(rig, seed), seed, source, Reading::ByMarks).await);
    }
}
