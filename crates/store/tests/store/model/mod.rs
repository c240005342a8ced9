//! Random histories, checked against a model that copies the whole database at each commit.
//!
//! A primary's log is drawn first. A follower then feeds it to the store as a replica may: staging far
//! ahead or at the last moment, writing things twice and out of order, committing before it publishes,
//! and crashing. Meanwhile readers come and go, and garbage is collected in every way there is.
//!
//! A store that makes segments is also [struck](strikes) in the middle of sealing and folding.
//! Some histories are read through [indexes] too, and some by [marks].

mod indexes;
mod marks;
mod postgres;
mod strikes;

use std::collections::BTreeMap;
use std::ops::Range;
use std::pin::Pin;

use bytes::Bytes;
use freshet_store::{Snapshot, Store, Version};
use freshet_types::database::{View, ZoneVersion};
use freshet_types::{Change, Checksum, Fault, KeyRange, Lsn, Numeric, Op, Progress, TableId, Value, Xid, row};
use rand::prelude::*;

use self::indexes::{IndexChecks, SlowProbe};
use self::strikes::Tally;
use crate::rig::{self, Rig, key};

const TABLES: [TableId; 2] = [TableId(20), TableId(21)];
const KEYS: u64 = 12;

/// The second and later of equal rows have a suffix after their eight bytes of key.
type Place = (TableId, Vec<u8>);
type Rows = BTreeMap<Place, Vec<u8>>;
type Scanned = Vec<(Vec<u8>, Vec<u8>)>;
type Write = (Place, Version);
type Vacuum = Pin<Box<dyn Future<Output = Result<(), Fault>>>>;

enum Event {
    Small(Bytes),
    Begin,
    Changes(Xid, Bytes),
    Cut(Xid, Lsn),
    Commit(Xid),
    Abort(Xid),
}

#[derive(Clone, Copy)]
struct Shape {
    keys: u64,
    /// One job after another rewrites the first table in key order, and little else writes there.
    is_nightly: bool,
}

/// A record, and the database after it.
struct Step {
    span: Range<Lsn>,
    event: Event,
    state: State,
}

#[derive(Clone, Default)]
struct State {
    committed: BTreeMap<Place, (Lsn, Version)>,
    /// Each open transaction's uncut writes.
    open: BTreeMap<Xid, Vec<Write>>,
    being_copied: Vec<TableId>,
}

impl State {
    fn rows(&self, own: Option<Xid>) -> Rows {
        let committed = self.committed.iter().map(|(place, (_, version))| (place, version));
        let own = own.into_iter().flat_map(|xid| &self.open[&xid]).map(|(place, version)| (place, version));
        let newest: BTreeMap<_, _> = committed.chain(own).filter(|(_, version)| version.op != Op::Lock).collect();
        let present = newest.into_iter().filter(|(_, version)| version.op != Op::Delete);
        present.map(|(place, version)| (place.clone(), version.row.clone())).collect()
    }

    fn holder(&self, place: &Place) -> Option<(Xid, Version)> {
        self.open.iter().find_map(|(&xid, writes)| {
            let versions = writes.iter().filter(|(written, _)| written == place).map(|(_, version)| version);
            Some((xid, versions.max_by_key(|version| (version.op != Op::Lock, version.position))?.clone()))
        })
    }

    fn commit(&mut self, writes: Vec<Write>, at: Lsn) {
        let writes = writes.into_iter().filter(|(_, version)| version.op != Op::Lock);
        self.committed.extend(writes.map(|(place, version)| (place, (at, version))));
    }

    /// A few changes to rows that no other transaction holds.
    fn draw_writes(&self, random: &mut StdRng, shape: Shape, start: Lsn, writer: Option<Xid>) -> (Bytes, Vec<Write>) {
        let (mut bytes, mut writes) = (Vec::new(), Vec::<Write>::new());
        for _ in 0..random.random_range(1..5) {
            let mut place = (*TABLES.choose(random).unwrap(), key(random.random_range(0..shape.keys)));
            match writer.map(|xid| (self.open[&xid].len() + writes.len()) as u64) {
                Some(next) if shape.is_nightly && next < shape.keys => place = (TABLES[0], key(next)),
                _ if shape.is_nightly && random.random_bool(0.97) => place.0 = TABLES[1],
                _ => {}
            }
            if self.holder(&place).is_some_and(|(holder, _)| Some(holder) != writer) {
                continue;
            }
            let exists = match writes.iter().rfind(|(written, version)| *written == place && version.op != Op::Lock) {
                Some((_, version)) => version.op != Op::Delete,
                None => self.rows(writer).contains_key(&place),
            };
            let op = match random.random_range(0..6) {
                _ if !exists => Op::Insert,
                _ if shape.is_nightly && writer.is_some() && random.random_bool(0.9) => Op::Update,
                0 if writer.is_some() => Op::Lock,
                1 | 2 => Op::Delete,
                _ => Op::Update,
            };
            let position = start + bytes.len() as u64;
            let row = if matches!(op, Op::Insert | Op::Update) { row_at(position) } else { Vec::new() };
            Change { op, table: place.0, key: &place.1, row: &row }.encode(&mut bytes);
            writes.push((place, Version { op, position, row }));
        }
        (bytes.into(), writes)
    }
}

/// Rows differ in their number of columns and in those columns' types, as after migrations.
fn row_at(position: Lsn) -> Vec<u8> {
    let number = position.0 as i64;
    let second = match number % 7 {
        0 => Value::Null,
        1 => Value::Numeric(Numeric { digits: number.into(), scale: (number % 3) as u8 }),
        _ => Value::Text(position.to_string()),
    };
    let (values, mut bytes) = ([Value::Int(number), second, Value::Bool(number % 2 == 0)], Vec::new());
    row::encode(&values[..if number % 5 == 0 { 2 } else { 3 }], &mut bytes);
    bytes
}

fn draw_log(random: &mut StdRng, length: usize, shape: Shape) -> Vec<Step> {
    let (mut log, mut state, mut start) = (Vec::new(), State::default(), Lsn::FIRST);
    let open_max = if shape.is_nightly { 1 } else { 3 };
    while log.len() < length || !state.open.is_empty() {
        let (event, span) = match (random.random_range(0..20), state.open.keys().copied().choose(random)) {
            (0..2, _) if state.open.len() < open_max && log.len() < length => {
                state.open.insert(Xid(start), Vec::new());
                (Event::Begin, 1)
            }
            (2..9, Some(xid)) => {
                let (changes, writes) = state.draw_writes(random, shape, start, Some(xid));
                if changes.is_empty() {
                    continue;
                }
                state.open.get_mut(&xid).unwrap().extend(writes);
                (Event::Changes(xid, changes.clone()), changes.len() as u64)
            }
            (9, Some(xid)) => {
                let writes = state.open.get_mut(&xid).unwrap();
                let from = writes.choose(random).map_or(xid.0, |(_, version)| version.position);
                writes.retain(|(_, version)| version.position < from);
                (Event::Cut(xid, from), 1)
            }
            (10 | 11, Some(xid)) => {
                let writes = state.open.remove(&xid).unwrap();
                if random.random_bool(0.3) {
                    (Event::Abort(xid), 1)
                } else {
                    state.commit(writes, start + 1);
                    (Event::Commit(xid), 1)
                }
            }
            _ => {
                let (changes, writes) = state.draw_writes(random, shape, start, None);
                let span = changes.len() as u64 + 1;
                state.commit(writes, start + span);
                (Event::Small(changes), span)
            }
        };
        log.push(Step { span: start..start + span, event, state: state.clone() });
        start = start + span;
    }
    log
}

struct Follower<'a> {
    log: &'a [Step],
    random: StdRng,
    store: Store,
    /// How many steps have been written. Some have been published, and some later ones staged.
    written: usize,
    /// Nothing later than `written` is in the store, so lockers must see exactly that state.
    is_exact_from: usize,
    has_lockers: bool,
    seals: bool,
    has_backlogs: bool,
    keys: u64,
    /// One that is under way, and goes on a little at a time between other acts.
    vacuum: Option<Vacuum>,
    tally: Tally,
    readers: Vec<(Snapshot, Rows)>,
    zone_versions: Vec<(ZoneVersion, Scanned)>,
    indexes: Option<&'a IndexChecks>,
    slow_probe: Option<SlowProbe>,
}

impl Follower<'_> {
    fn steps_through(&self, lsn: Lsn) -> usize {
        self.log.partition_point(|step| step.span.end <= lsn)
    }

    fn state_after(&self, steps: usize) -> State {
        steps.checked_sub(1).map_or_else(State::default, |last| self.log[last].state.clone())
    }

    /// Stages what the store says that it lacks of a transaction, among the first `steps`.
    fn catch_up(&mut self, xid: Xid, steps: usize) -> Result<(), Fault> {
        let through = self.store.staged(xid).expect("it has begun and is not retired").through;
        let is_lacking = |step: &&Step| {
            step.span.end > through && matches!(step.event, Event::Changes(id, _) | Event::Cut(id, _) if id == xid)
        };
        let mut lacking: Vec<_> = self.log[..steps].iter().filter(is_lacking).collect();
        let Some(through) = lacking.last().map(|step| step.span.end) else { return Ok(()) };
        if self.seals {
            let mut batches: Vec<_> = lacking.chunks(self.random.random_range(1..=8)).collect();
            batches.shuffle(&mut self.random);
            batches.into_iter().try_for_each(|batch| self.seal(xid, batch))?;
        } else {
            lacking.shuffle(&mut self.random);
            lacking.into_iter().try_for_each(|step| self.write(step))?;
        }
        if self.random.random_bool(0.8) {
            self.store.mark_staged(xid, Progress { through, checksum: Checksum(through.0) })?;
        }
        Ok(())
    }

    /// The batch's cuts come before it or after it, and now and then a run goes through the memtable instead.
    fn seal(&mut self, xid: Xid, batch: &[&Step]) -> Result<(), Fault> {
        let (mut runs, mut others) = (Vec::new(), Vec::new());
        for step in batch {
            match &step.event {
                Event::Changes(_, changes) if self.random.random_bool(0.9) => {
                    runs.push((step.span.start, changes.clone()));
                }
                _ => others.push(step),
            }
        }
        let (before, after) = others.split_at(self.random.random_range(0..=others.len()));
        before.iter().try_for_each(|step| self.write(step))?;
        self.store.seal(xid, &runs)?;
        after.iter().try_for_each(|step| self.write(step))
    }

    /// Stages one open transaction, perhaps further than the log has been applied.
    fn stage_ahead(&mut self) -> Result<(), Fault> {
        let Some(&xid) = self.state_after(self.written).open.keys().choose(&mut self.random) else { return Ok(()) };
        let ahead = (self.written + self.random.random_range(0..10)).min(self.log.len());
        self.is_exact_from = self.is_exact_from.max(ahead);
        self.catch_up(xid, ahead)
    }

    fn write_again(&mut self) -> Result<(), Fault> {
        let step = &self.log[self.random.random_range(0..self.written)];
        match step.event {
            Event::Changes(xid, _) if self.seals => self.seal(xid, &[step]),
            _ => self.write(step),
        }
    }

    fn begin_vacuum(&mut self) -> Vacuum {
        let store = self.store.clone();
        self.vacuum.take().unwrap_or_else(|| Box::pin(async move { store.vacuum().await }))
    }

    async fn vacuum_a_little(&mut self) -> Result<(), Fault> {
        let mut vacuum = self.begin_vacuum();
        tokio::select! {
            biased;
            ended = &mut vacuum => return ended,
            () = tokio::task::yield_now() => self.vacuum = Some(vacuum),
        }
        Ok(())
    }

    fn write(&self, step: &Step) -> Result<(), Fault> {
        let Range { start, end } = step.span;
        match &step.event {
            Event::Small(changes) => self.store.apply(&[(start, changes.clone())]),
            Event::Begin => self.store.begin(Xid(start)),
            Event::Changes(xid, changes) => self.store.stage(*xid, start, changes),
            Event::Cut(xid, from) => self.store.cut(*xid, *from..start),
            Event::Commit(xid) => self.store.commit(*xid, end),
            Event::Abort(xid) => self.store.abort(*xid, end),
        }
    }

    /// Seals the next few small commits. Some may then be written again, as after a crash. All but the
    /// last of the others count as written.
    fn apply_backlog(&mut self) -> Result<(), Fault> {
        let small =
            |step: &Step| if let Event::Small(it) = &step.event { Some((step.span.start, it.clone())) } else { None };
        let ahead = Vec::from_iter(self.log[self.written..].iter().take(self.random.random_range(1..20)).map(small));
        self.store.apply_backlog(&Vec::from_iter(ahead.iter().flatten().cloned()))?;
        self.written += self.random.random_range(0..ahead.iter().take_while(|it| it.is_some()).count());
        Ok(())
    }

    fn advance(&mut self) -> Result<(), Fault> {
        let step = &self.log[self.written];
        match step.event {
            Event::Changes(..) | Event::Cut(..) => {}
            Event::Commit(xid) => {
                self.catch_up(xid, self.written)?;
                self.write(step)?;
            }
            Event::Small(_) if self.has_backlogs && self.random.random_bool(0.7) => self.apply_backlog()?,
            _ => self.write(step)?,
        }
        self.written += 1;
        let step = &self.log[self.written - 1];
        if self.random.random_bool(0.6) {
            self.store.publish(step.span.end, step.span.start)?;
        }
        Ok(())
    }

    fn take_snapshot(&mut self) {
        let snapshot = self.store.snapshot();
        let rows = self.state_after(self.steps_through(snapshot.lsn())).rows(None);
        self.readers.push((snapshot, rows));
    }

    /// Brings the store level with `written`, as a primary's is, and looks as its sessions do.
    fn check_as_primary(&mut self) {
        let (state, end) = (self.state_after(self.written), self.log[self.written - 1].span.end);
        state.open.keys().for_each(|&xid| self.catch_up(xid, self.written).unwrap());
        for table in TABLES {
            let mut newest = self.store.newest(table);
            let mut keys: Vec<_> = (0..self.keys).chain(0..self.keys).map(key).collect();
            keys[self.keys as usize..].shuffle(&mut self.random);
            for key in keys {
                let (head, place) = (newest.find(&key).unwrap(), (table, key));
                assert_eq!(head.open, state.holder(&place));
                match (head.committed, state.committed.get(&place)) {
                    (Some((at, version)), Some((true_at, true_version))) => {
                        assert_eq!(&version, true_version);
                        let oldest = self.readers.iter().map(|(reader, _)| reader.lsn()).min();
                        assert!(at == *true_at || (*true_at..=oldest.unwrap_or(self.store.applied())).contains(&at));
                    }
                    (None, expected) => assert!(expected.is_none_or(|(_, version)| version.op == Op::Delete)),
                    (Some(found), None) => panic!("{found:?} was never committed"),
                }
            }
        }
        self.store.publish(end, end).unwrap();
        if let Some(&xid) = state.open.keys().choose(&mut self.random) {
            self.readers.push((self.store.snapshot().with_own(xid, end), state.rows(Some(xid))));
        }
    }

    fn check_readers(&mut self) {
        for (snapshot, rows) in &self.readers {
            for table in TABLES {
                let being_copied =
                    &self.log[..self.steps_through(snapshot.lsn())].last().map(|it| &it.state.being_copied);
                let is_being_copied = being_copied.is_some_and(|tables| tables.contains(&table));
                assert_eq!(snapshot.is_being_copied(table).unwrap(), is_being_copied);
                if is_being_copied {
                    continue;
                }
                let [start, end] = [0; 2].map(|_| key(self.random.random_range(0..=self.keys)));
                for range in [KeyRange::default(), KeyRange { start, end: Some(end) }] {
                    let within = rows.iter().filter(|((id, key), _)| *id == table && range.contains(key));
                    let expected: Vec<_> = within.map(|((_, key), row)| (key[..8].to_vec(), row.clone())).collect();
                    assert_eq!(rig::scan(snapshot, table, &range), expected, "at {}", snapshot.lsn());
                }
                self.indexes.inspect(|indexes| indexes.check(&mut self.random, snapshot, table, rows));
                for zone in snapshot.zones(table, &KeyRange::default()) {
                    let Some(version) = zone.version else { continue };
                    let found = rig::scan(snapshot, table, &zone.range);
                    match self.zone_versions.iter().find(|(known, _)| *known == version) {
                        Some((_, before)) => assert_eq!(*before, found, "{version:?} at {}", snapshot.lsn()),
                        None => self.zone_versions.push((version, found)),
                    }
                }
                for key in (0..self.keys).map(key) {
                    assert_eq!(snapshot.get(table, &key).unwrap().as_ref(), rows.get(&(table, key)));
                }
            }
        }
    }

    fn restart(mut self, reopen: impl FnOnce(Store) -> Store) -> Self {
        self.readers.clear();
        (self.vacuum, self.slow_probe) = (None, None);
        self.tally.add_work(&self.store);
        let flushed = self.store.flushed();
        self.store = reopen(self.store);
        assert!(self.store.flushed() >= flushed, "the files held less than was claimed");
        self.is_exact_from = self.is_exact_from.max(self.written);

        let point = self.store.recovery_point();
        let state = self.state_after(self.steps_through(point.applied));
        let begun = point.unfinished.iter().map(|(xid, _)| xid).filter(|xid| xid.0 < point.applied);
        assert!(begun.eq(state.open.keys()), "{point:?}");
        self.written = self.steps_through(point.applied);
        self.take_snapshot();
        self
    }

    async fn act(&mut self, rig: &Rig) -> Result<(), Fault> {
        match self.random.random_range(0..100) {
            0..5 => self.take_snapshot(),
            5..17 if !self.readers.is_empty() => {
                self.check_readers();
                // Transactions are retired early only beside readers that outlast them.
                if !rig.is_cramped || self.readers.len() > 3 || self.random.random_bool(0.1) {
                    self.readers.swap_remove(self.random.random_range(0..self.readers.len()));
                }
            }
            17..22 if self.has_lockers && self.written > self.is_exact_from => self.check_as_primary(),
            22..24 => self.stage_ahead()?,
            24..28 if self.written > 0 => self.write_again()?,
            28..32 => self.store.flush()?,
            32..34 => self.store.compact()?,
            34..39 => self.begin_vacuum().await?,
            39 => {
                let point = self.store.checkpoint(&rig.path("copy"))?;
                let copy = rig.open("copy");
                assert_eq!(copy.recovery_point(), point);
                self.readers.push((copy.snapshot(), self.state_after(self.steps_through(point.applied)).rows(None)));
                self.check_readers();
                self.readers.pop();
            }
            40..55 if self.seals => self.vacuum_a_little().await?,
            55..58 if self.seals => self.stage_ahead()?,
            _ => self.advance()?,
        }
        Ok(())
    }
}

#[derive(Clone, Copy, PartialEq)]
enum Source {
    Primary,
    Postgres,
}

async fn follow(rig: &Rig, seed: u64, source: Source) -> Tally {
    follow_and_read(rig, seed, source, Reading::Plainly).await
}

/// How a history is read, beside scans in key order.
#[derive(Clone, Copy)]
enum Reading<'a> {
    Plainly,
    ByIndexes(&'a IndexChecks),
    ByMarks,
}

async fn follow_and_read(rig: &Rig, seed: u64, source: Source, reading: Reading<'_>) -> Tally {
    let indexes = if let Reading::ByIndexes(checks) = reading { Some(checks) } else { None };
    println!("seed {seed}");
    let mut random = StdRng::seed_from_u64(seed);
    let seals = rig.makes_segments();
    let (keys, is_nightly) = match seed % 3 {
        0 if seals && source == Source::Primary => (5 * KEYS, false),
        1 if seals && source == Source::Primary => (KEYS / 2, true),
        _ => (KEYS, false),
    };
    let log = match source {
        Source::Primary => draw_log(&mut random, 300, Shape { keys, is_nightly }),
        Source::Postgres => postgres::draw_log(&mut random, 300),
    };
    let mut follower = Follower {
        log: &log,
        random,
        store: rig.create(),
        written: 0,
        is_exact_from: 0,
        has_lockers: source == Source::Primary && !seals && !rig.is_cramped,
        seals,
        has_backlogs: rig.has_backlogs,
        keys,
        vacuum: None,
        tally: Tally::default(),
        readers: vec![],
        zone_versions: vec![],
        indexes,
        slow_probe: None,
    };
    while follower.written < log.len() {
        follower.act(rig).await.unwrap();
        follower.stir_indexes(rig).await;
        if let Reading::ByMarks = reading {
            follower.stir_marks(rig).await;
        }
        if follower.random.random_ratio(1, 100) {
            follower = follower.restart(|store| rig.crash(store));
        } else if seals && rig.machine.is_some() && follower.random.random_ratio(1, 40) {
            follower = follower.strike(rig).await;
        }
    }
    if let Some(vacuum) = follower.vacuum.take() {
        vacuum.await.unwrap();
    }
    follower.check_readers();
    follower.readers.clear();
    follower.slow_probe = None;

    // With no reader left, nothing remains but one version of each row.
    let (store, last) = (follower.store.clone(), log.last().unwrap());
    store.publish(last.span.end, last.span.end).unwrap();
    store.flush().unwrap();
    store.vacuum().await.unwrap();
    follower.take_snapshot();
    follower.check_readers();
    assert_eq!(store.status().transactions, 0);
    for table in TABLES.into_iter().filter(|_| !seals) {
        let mut newest = store.newest(table);
        let markers = (0..KEYS).filter_map(|number| newest.find(&key(number)).unwrap().committed);
        assert_eq!(markers.filter(|(_, version)| version.op == Op::Delete).count(), 0);
    }
    if source == Source::Postgres {
        postgres::check_settled(&store, &last.state.rows(None)).await;
    }
    follower.tally.add_work(&store);
    follower.tally
}

/// From so small that each row is a segment, to so large that much goes through the memtable.
async fn follow_with_segments(rig: &Rig, seed: u64, source: Source) -> Tally {
    follow(&rig.with_segments([1, 64, 256, 1024, 4096][seed as usize % 5]), seed, source).await
}

/// `MODEL_SEEDS=5000..9000` runs others.
fn chosen(seeds: Range<u64>) -> Range<u64> {
    let parse = |text: String| text.split_once("..").and_then(|(from, to)| Some(from.parse().ok()?..to.parse().ok()?));
    std::env::var("MODEL_SEEDS").map_or(seeds, |text| parse(text).expect("a range of seeds"))
}

fn simulate_with_segments(seeds: Range<u64>, source: Source) {
    let mut tally = Tally::default();
    for seed in chosen(seeds) {
        rig::simulated(seed, async |rig| tally.merge(follow_with_segments(rig, seed, source).await));
    }
    tally.check_all_happened();
}

#[test]
fn random_histories_on_the_simulated_engine() {
    for seed in 0..300 {
        rig::simulated(seed, async |rig| _ = follow(rig, seed, Source::Primary).await);
    }
}

#[test]
fn random_histories_on_rocksdb() {
    for seed in 1000..1010 {
        rig::on_rocks(async |rig| _ = follow(rig, seed, Source::Primary).await);
    }
}

#[test]
fn random_histories_from_postgres_on_the_simulated_engine() {
    for seed in 2000..2300 {
        rig::simulated(seed, async |rig| _ = follow(rig, seed, Source::Postgres).await);
    }
}

#[test]
fn random_histories_from_postgres_on_rocksdb() {
    for seed in 3000..3010 {
        rig::on_rocks(async |rig| _ = follow(rig, seed, Source::Postgres).await);
    }
}

#[test]
fn random_histories_in_segments_on_the_simulated_engine() {
    simulate_with_segments(4000..4150, Source::Primary);
}

#[test]
fn random_histories_from_postgres_in_segments_on_the_simulated_engine() {
    simulate_with_segments(6000..6150, Source::Postgres);
}

#[test]
fn random_histories_in_segments_on_rocksdb() {
    for (seed, source) in (5000..5010).zip([Source::Primary, Source::Postgres].into_iter().cycle()) {
        rig::on_rocks(async |rig| _ = follow_with_segments(rig, seed, source).await);
    }
}

/// Each history is read plainly, through indexes or by marks, and some have no memory to spare.
#[test]
fn random_histories_whose_small_commits_are_sealed() {
    for seed in chosen(9000..9054) {
        rig::simulated(seed, async |rig| {
            let rig = if seed % 7 == 0 { rig.cramped(8 << 10) } else { rig.with_memory(16 << 20) };
            let rig = rig.with_segments([1, 64, 256, 1024, 4096][seed as usize % 5]).with_backlogs();
            let (source, checks) = ([Source::Primary, Source::Postgres][seed as usize % 2], IndexChecks::new(false));
            let reading = [Reading::Plainly, Reading::ByIndexes(&checks), Reading::ByMarks][seed as usize / 6 % 3];
            follow_and_read(&rig, seed, source, reading).await;
        });
    }
}

/// Overlapping segments are read in excerpts and by row, and transactions are retired under the eyes of old readers.
fn simulate_cramped(seeds: Range<u64>, source: Source) {
    for seed in chosen(seeds) {
        rig::simulated(seed, async |rig| {
            let rig = rig.cramped([0, 8 << 10, 64 << 10, 256 << 10][seed as usize % 4]);
            if seed % 7 < 2 {
                follow(&rig, seed, source).await
            } else {
                follow_with_segments(&rig, seed, source).await
            };
        });
    }
}

#[test]
fn random_histories_with_no_memory_to_spare() {
    simulate_cramped(7000..7100, Source::Primary);
}

#[test]
fn random_histories_from_postgres_with_no_memory_to_spare() {
    simulate_cramped(8000..8100, Source::Postgres);
}
