//! Random histories in which every reader also probes indexes, while those are built, merged, damaged
//! and dropped.

use std::cell::Cell;
use std::sync::Arc;
use std::time::Duration;

use freshet_store::Snapshot;
use freshet_types::database::View;
use freshet_types::index::{
    CannotTell, Entries, EntryRange, Found, Index, IndexRead, IndexScan, Order, Probe, Sieve, Wanted,
};
use freshet_types::row::Field;
use freshet_types::{KeyRange, TableId, crc32c};
use rand::prelude::*;

use super::strikes::Tally;
use super::{Follower, Reading, Rows, Scanned, Source, chosen, follow_and_read};
use crate::probes::{computed, field, is_built, on_places, put};
use crate::rig::{self, Rig};

pub struct IndexChecks {
    indexes: Vec<Arc<dyn Index>>,
    /// Once a file has been damaged, probes may give up.
    is_damaging: bool,
    /// How many probes have met an index that was all built, and how many one that was not.
    built: Cell<u64>,
    unbuilt: Cell<u64>,
    /// How many rows have come from their entries alone.
    restored: Cell<u64>,
    /// How many rows a sieve has left out.
    sifted: Cell<u64>,
}

/// A value as one of a few numbers, so that many rows share an entry.
fn bucket(value: Field, buckets: u32) -> i64 {
    let mut bytes = Vec::new();
    put(value, &mut bytes);
    (crc32c(&[&bytes]) % buckets).into()
}

fn put_entry(out: &mut Entries, columns: &[i64]) {
    for (index, &column) in columns.iter().enumerate() {
        put(Field::Int(column), out.bytes());
        if index + 1 < columns.len() { out.end_column() } else { out.end_entry() }
    }
}

impl IndexChecks {
    fn new(is_damaging: bool) -> IndexChecks {
        let two_columns = computed(1, &[0, 2], |row, out| {
            put_entry(out, &[bucket(field(row, 2), 3), bucket(field(row, 0), 5)]);
            Ok(())
        });
        let partial = computed(2, &[0, 1], |row, out| {
            if bucket(field(row, 1), 3) == 0 {
                put_entry(out, &[bucket(field(row, 0), 3)]);
            }
            Ok(())
        });
        let tokens = computed(3, &[1], |row, out| {
            let bits = bucket(field(row, 1), 127);
            (0..7).filter(|bit| bits >> bit & 1 == 1).for_each(|bit| put_entry(out, &[bit * 3 % 5]));
            Ok(())
        });
        let failing = computed(4, &[0], |row, out| {
            put_entry(out, &[bucket(field(row, 0), 5)]);
            if bucket(field(row, 0), 23) == 0 { Err(CannotTell) } else { Ok(()) }
        });
        // These fill many blocks, and a few are too long to be stored.
        let long = computed(5, &[0], |row, out| {
            let number = bucket(field(row, 0), 19);
            put(Field::Int(number), out.bytes());
            out.end_column();
            out.bytes().extend(vec![1; 1000 * number as usize]);
            out.end_entry();
            Ok(())
        });
        let indexes = vec![on_places(&[0]), on_places(&[2]), two_columns, partial, tokens, failing, long];
        IndexChecks {
            indexes,
            is_damaging,
            built: Cell::new(0),
            unbuilt: Cell::new(0),
            restored: Cell::new(0),
            sifted: Cell::new(0),
        }
    }

    pub fn check(&self, random: &mut StdRng, snapshot: &Snapshot, table: TableId, rows: &Rows) {
        let rows = rows.iter().filter(|((id, _), _)| *id == table);
        let rows = Vec::from_iter(rows.map(|((_, key), row)| (key[..8].to_vec(), row.clone())));
        for index in Vec::from_iter(self.indexes.choose_multiple(random, 2)) {
            let read = IndexRead {
                index: index.clone(),
                places: Some([].into()),
                waste_max: u64::MAX,
                interrupt: Arc::new(()),
                memory: None,
            };
            let Some(mut scan) = snapshot.scan_index(table, read) else { return };
            if is_built(snapshot, table, index) { &self.built } else { &self.unbuilt }.update(|count| count + 1);
            let other = rows.len() % self.indexes.len();
            for round in 0..3 {
                let mut probing = Probing::begin(random, index, &mut *scan, rows.clone());
                // Some probes are dropped half way.
                let rows_max = if random.random_bool(0.2) { 2 } else { usize::MAX };
                probing.go_on(self, &mut *scan, rows_max);
                probing.repeat_without_keys(self, &mut *scan);
                if round == 0 {
                    probing.repeat_with_sieve(self, &mut *scan, &self.indexes[other]);
                }
            }
        }
    }
}

/// A condition on some of `ranges` and `entries`, of at most this depth.
fn draw_wanted(random: &mut StdRng, ranges: &[EntryRange], entries: &[Vec<u8>], depth: u32) -> Wanted {
    match (random.random_range(0..2 + 2 * depth), entries.choose(random)) {
        (0, _) | (1, None) => Wanted::Within(ranges.choose(random).unwrap().clone()),
        (1, Some(entry)) => Wanted::entry(entry.clone()),
        _ => {
            let parts = random.random_range(1..5);
            let needed = random.random_range(1..=parts);
            Wanted::AtLeast(needed, (0..parts).map(|_| draw_wanted(random, ranges, entries, depth - 1)).collect())
        }
    }
}

fn meets(entries: &[Vec<u8>], wanted: &Wanted) -> bool {
    match wanted {
        Wanted::Within(range) => entries.iter().any(|entry| range.entries.contains(entry)),
        Wanted::AtLeast(needed, parts) => parts.iter().filter(|part| meets(entries, part)).count() >= *needed,
    }
}

/// A probe that is under way.
pub struct Probing {
    index: Arc<dyn Index>,
    probe: Probe,
    all_rows: Scanned,
    found: Scanned,
}

impl Probing {
    fn begin(random: &mut StdRng, index: &Arc<dyn Index>, scan: &mut dyn IndexScan, all_rows: Scanned) -> Probing {
        let (mut prefixes, mut entries) = (Vec::new(), Vec::new());
        for (_, row) in &all_rows {
            let mut of_row = Entries::default();
            _ = index.entries(row, &mut of_row);
            prefixes.extend(of_row.iter().map(|entry| entry.prefixes().next().unwrap().to_vec()));
            entries.extend(of_row.iter().map(|entry| entry.bytes.to_vec()));
        }
        let count = random.random_range(1..5);
        let mut points =
            Vec::from_iter([&prefixes, &entries].choose(random).unwrap().choose_multiple(random, count).cloned());
        points.sort();
        points.dedup();
        let between = |ends: &[Vec<u8>]| EntryRange {
            entries: KeyRange { start: ends[0].clone(), end: ends.get(1).cloned() },
            equal_bytes: 0,
        };
        let ranges = match random.random_range(0..3) {
            0 if !points.is_empty() => points.into_iter().map(EntryRange::equal_to).collect(),
            1 if !points.is_empty() => points.chunks(2).map(between).collect(),
            _ => vec![EntryRange::default()],
        };
        let order = *[Order::Any, Order::Ascending, Order::Descending].choose(random).unwrap();
        let probe = match random.random_ratio(1, 3) {
            true => Probe::of_tokens(draw_wanted(random, &ranges, &entries, 2)),
            false => Probe { ranges, order, ..Probe::default() },
        };
        scan.seek(probe.clone());
        Probing { index: index.clone(), probe, all_rows, found: Vec::new() }
    }

    /// The entry at which the probe should give a row, if it should.
    fn entry_of(&self, row: &[u8]) -> Result<Option<Vec<u8>>, CannotTell> {
        let mut entries = Entries::default();
        self.index.entries(row, &mut entries)?;
        let mut entries = Vec::from_iter(entries.iter().map(|entry| entry.bytes.to_vec()));
        if self.probe.wanted.as_ref().is_some_and(|wanted| !meets(&entries, wanted)) {
            return Ok(None);
        }
        entries.retain(|entry| self.probe.ranges.iter().any(|range| range.entries.contains(entry)));
        Ok(if self.probe.order == Order::Descending { entries.into_iter().max() } else { entries.into_iter().min() })
    }

    /// Makes the probe again as one that may read the index alone, and checks the entries that it gives.
    fn repeat_without_keys(&self, checks: &IndexChecks, scan: &mut dyn IndexScan) {
        scan.seek(Probe { needs_no_keys: true, ..self.probe.clone() });
        let mut found = Vec::new();
        loop {
            match scan.next().unwrap() {
                Found::Row { key: [], row } => {
                    checks.restored.update(|count| count + 1);
                    found.push(Some(row.to_vec()));
                }
                Found::Row { row, .. } => found.push(self.entry_of(row).unwrap_or(None)),
                Found::GaveUp => return,
                Found::End => break,
            }
        }
        let expected = self.all_rows.iter().map(|(_, row)| self.entry_of(row)).filter(|entry| *entry != Ok(None));
        let mut expected = Vec::from_iter(expected.map(|entry| entry.unwrap_or(None)));
        found.sort();
        expected.sort();
        assert_eq!(found, expected, "{:?}", self.index.id());

        scan.seek(Probe { needs_no_keys: true, ..self.probe.clone() });
        let mut count = 0;
        loop {
            match scan.next().unwrap() {
                Found::Row { .. } => count += 1 + scan.count_ahead(1 + count % 5).unwrap(),
                Found::GaveUp => return,
                Found::End => return assert_eq!(count, expected.len() as u64, "{:?}", self.index.id()),
            }
        }
    }

    /// Makes the probe again, with a sieve for some row's entry in `other`. No row that has that entry may be lost.
    fn repeat_with_sieve(&self, checks: &IndexChecks, scan: &mut dyn IndexScan, other: &Arc<dyn Index>) {
        let entries_of = |row: &[u8]| {
            let mut entries = Entries::default();
            other.entries(row, &mut entries).map(|()| Vec::from_iter(entries.iter().map(|it| it.bytes.to_vec())))
        };
        let Some(entry) = self.all_rows.iter().find_map(|(_, row)| entries_of(row).ok()?.pop()) else { return };
        let sieve = Sieve { index: other.clone(), wanted: Wanted::entry(entry.clone()) };
        scan.seek(Probe { sieve: Some(sieve), ..self.probe.clone() });
        let mut found = Vec::new();
        loop {
            match scan.next().unwrap() {
                Found::Row { key, row } => found.push((key.to_vec(), row.to_vec())),
                Found::GaveUp => return,
                Found::End => break,
            }
        }
        let mut expected =
            Vec::from_iter(self.all_rows.iter().filter(|(_, row)| self.entry_of(row) != Ok(None)).cloned());
        checks.sifted.update(|count| count + expected.len().abs_diff(found.len()) as u64);
        for rows in [&mut found, &mut expected] {
            rows.retain(|(_, row)| entries_of(row).ok().is_none_or(|entries| entries.contains(&entry)));
        }
        found.sort();
        assert_eq!(found, expected, "{:?} through {:?}", self.index.id(), other.id());
    }

    /// Reads at most so many rows. Returns whether the probe has ended, and has been checked.
    fn go_on(&mut self, checks: &IndexChecks, scan: &mut dyn IndexScan, rows_max: usize) -> bool {
        let is_ordered = self.probe.order != Order::Any;
        let must_give_up = is_ordered && self.all_rows.iter().any(|(_, row)| self.entry_of(row).is_err());
        for _ in 0..rows_max {
            match scan.next().unwrap() {
                Found::Row { key, row } => self.found.push((key.to_vec(), row.to_vec())),
                Found::GaveUp => {
                    assert!(must_give_up || checks.is_damaging, "{:?} gave up", self.index.id());
                    return true;
                }
                Found::End => {
                    assert!(!must_give_up);
                    let mut order = Vec::from_iter(self.found.iter().map(|(_, row)| self.entry_of(row).ok()));
                    if self.probe.order == Order::Descending {
                        order.reverse();
                    }
                    assert!(!is_ordered || order.is_sorted(), "{:?}", self.index.id());
                    let expected = self.all_rows.iter().filter(|(_, row)| self.entry_of(row) != Ok(None));
                    let expected = Vec::from_iter(expected.cloned());
                    self.found.sort();
                    assert_eq!(self.found, expected, "{:?}", self.index.id());
                    return true;
                }
            }
        }
        false
    }
}

/// A probe that is read a row at a time, while the store goes on.
pub struct SlowProbe(Probing, Box<dyn IndexScan>);

impl Follower<'_> {
    /// Gives the indexer some turns, reads on in a slow probe, and now and then damages a file.
    pub(super) async fn stir_indexes(&mut self, rig: &Rig) {
        let Some(checks) = self.indexes else { return };
        match (self.random.random_range(0..1000), &rig.machine) {
            (0..300, _) => tokio::task::yield_now().await,
            (300..330, _) => tokio::time::sleep(Duration::from_millis(2)).await,
            (330..400, _) => self.probe_slowly(checks),
            (400..450, _) => self.check_readers(),
            // A table with no key gets segments only once scans have paid for them.
            (900..1000, _) => self.store.snapshot().note_rows_scanned(super::TABLES[1], 1),
            // Long enough for the indexes to be dropped as unwanted.
            (450, Some(_)) if self.vacuum.is_none() => tokio::time::sleep(Duration::from_secs(65)).await,
            (460..480, Some(machine)) if checks.is_damaging => {
                let (dir, disk) = (rig.path("store"), rig.env().disk);
                let names = disk.list(&dir).unwrap().into_iter().filter(|name| name.starts_with("index-"));
                let Some(path) = names.choose(&mut self.random).map(|name| dir.join(name)) else { return };
                match disk.open(&path).unwrap().size().unwrap() {
                    size @ 1.. if self.random.random_bool(0.8) => {
                        machine.flip_bit(&path, self.random.random_range(0..size), 3)
                    }
                    _ => disk.remove(&path).unwrap(),
                }
            }
            _ => {}
        }
    }

    fn probe_slowly(&mut self, checks: &IndexChecks) {
        if let Some(SlowProbe(mut probing, mut scan)) = self.slow_probe.take() {
            if !probing.go_on(checks, &mut *scan, 1) {
                if self.random.random_bool(0.7) {
                    scan.rest();
                }
                self.slow_probe = Some(SlowProbe(probing, scan));
            }
            return;
        }
        let (snapshot, table) = (self.store.snapshot(), *super::TABLES.choose(&mut self.random).unwrap());
        let (state, index) =
            (self.state_after(self.steps_through(snapshot.lsn())), checks.indexes.choose(&mut self.random).unwrap());
        if !state.being_copied.contains(&table) {
            let rows = state.rows(None).into_iter().filter(|((id, _), _)| *id == table);
            let rows = rows.map(|((_, key), row)| (key[..8].to_vec(), row)).collect();
            let read = IndexRead {
                index: index.clone(),
                places: None,
                waste_max: u64::MAX,
                interrupt: Arc::new(()),
                memory: None,
            };
            let mut scan = snapshot.scan_index(table, read).unwrap();
            self.slow_probe = Some(SlowProbe(Probing::begin(&mut self.random, index, &mut *scan, rows), scan));
        }
    }
}

fn simulate(seeds: std::ops::Range<u64>, source: Source) {
    let (mut tally, mut built, mut unbuilt, mut restored, mut sifted) = (Tally::default(), 0, 0, 0, 0);
    for seed in chosen(seeds) {
        let checks = IndexChecks::new(seed % 11 < 2);
        rig::simulated(seed, async |rig| {
            let rig = rig.with_segments([0, 1, 64, 256, 256, 1024, 4096][seed as usize % 7]);
            let rig = if seed % 2 == 0 { rig.cramped([0, 64 << 10][seed as usize / 2 % 2]) } else { rig };
            tally.merge(follow_and_read(&rig, seed, source, Reading::ByIndexes(&checks)).await);
        });
        (built, unbuilt) = (built + checks.built.get(), unbuilt + checks.unbuilt.get());
        restored += checks.restored.get();
        sifted += checks.sifted.get();
    }
    assert!(sifted > 0, "no sieve left out a row");
    assert!(restored > 0, "no probe read the index alone");
    eprintln!("{restored} rows came from their entries alone");
    tally.check_all_happened();
    assert!(built > unbuilt && unbuilt > 0, "{built} probes met a built index, and {unbuilt} did not");
}

#[test]
fn random_histories_are_read_through_indexes() {
    simulate(9000..9150, Source::Primary);
}

#[test]
fn random_histories_from_postgres_are_read_through_indexes() {
    simulate(10_000..10_150, Source::Postgres);
}

#[test]
fn random_histories_on_rocksdb_are_read_through_indexes() {
    for (seed, source) in (11_000..11_010).zip([Source::Primary, Source::Postgres].into_iter().cycle()) {
        let (checks, segment_bytes) = (IndexChecks::new(false), [1, 64, 256, 1024, 4096][seed as usize % 5]);
        rig::on_rocks(async |rig| {
            _ = follow_and_read(&rig.with_segments(segment_bytes), seed, source, Reading::ByIndexes(&checks)).await
        });
    }
}
