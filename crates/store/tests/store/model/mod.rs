//! Random histories, checked against a model that copies the whole database at each commit.
//!
//! A primary's log is drawn first. A follower then feeds it to the store as a replica may: staging far
//! ahead or at the last moment, writing things twice and out of order, committing before it publishes,
//! and crashing. Meanwhile readers come and go, and garbage is collected in every way there is.

mod postgres;

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;
use freshet_store::{Snapshot, Store, Version};
use freshet_types::database::{View, ZoneVersion};
use freshet_types::{Change, Checksum, KeyRange, Lsn, Op, Progress, TableId, Xid};
use rand::prelude::*;

use crate::rig::{self, Rig, key};

const TABLES: [TableId; 2] = [TableId(2), TableId(3)];
const KEYS: u64 = 12;

/// The second and later of equal rows have a suffix after their eight bytes of key.
type Place = (TableId, Vec<u8>);
type Rows = BTreeMap<Place, Vec<u8>>;
type Scanned = Vec<(Vec<u8>, Vec<u8>)>;
type Write = (Place, Version);

enum Event {
    Small(Bytes),
    Begin,
    Changes(Xid, Bytes),
    Cut(Xid, Lsn),
    Commit(Xid),
    Abort(Xid),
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
    fn draw_writes(&self, random: &mut StdRng, start: Lsn, writer: Option<Xid>) -> (Bytes, Vec<Write>) {
        let (mut bytes, mut writes) = (Vec::new(), Vec::<Write>::new());
        for _ in 0..random.random_range(1..5) {
            let place = (*TABLES.choose(random).unwrap(), key(random.random_range(0..KEYS)));
            if self.holder(&place).is_some_and(|(holder, _)| Some(holder) != writer) {
                continue;
            }
            let exists = match writes.iter().rfind(|(written, version)| *written == place && version.op != Op::Lock) {
                Some((_, version)) => version.op != Op::Delete,
                None => self.rows(writer).contains_key(&place),
            };
            let op = match random.random_range(0..6) {
                _ if !exists => Op::Insert,
                0 if writer.is_some() => Op::Lock,
                1 | 2 => Op::Delete,
                _ => Op::Update,
            };
            let position = start + bytes.len() as u64;
            let row = if matches!(op, Op::Insert | Op::Update) { position.to_string().into() } else { Vec::new() };
            Change { op, table: place.0, key: &place.1, row: &row }.encode(&mut bytes);
            writes.push((place, Version { op, position, row }));
        }
        (bytes.into(), writes)
    }
}

fn draw_log(random: &mut StdRng, length: usize) -> Vec<Step> {
    let (mut log, mut state, mut start) = (Vec::new(), State::default(), Lsn::FIRST);
    while log.len() < length || !state.open.is_empty() {
        let (event, span) = match (random.random_range(0..20), state.open.keys().copied().choose(random)) {
            (0..2, _) if state.open.len() < 3 && log.len() < length => {
                state.open.insert(Xid(start), Vec::new());
                (Event::Begin, 1)
            }
            (2..9, Some(xid)) => {
                let (changes, writes) = state.draw_writes(random, start, Some(xid));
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
                let (changes, writes) = state.draw_writes(random, start, None);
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
    readers: Vec<(Snapshot, Rows)>,
    zone_versions: Vec<(ZoneVersion, Scanned)>,
}

impl Follower<'_> {
    fn steps_through(&self, lsn: Lsn) -> usize {
        self.log.partition_point(|step| step.span.end <= lsn)
    }

    fn state_after(&self, steps: usize) -> State {
        steps.checked_sub(1).map_or_else(State::default, |last| self.log[last].state.clone())
    }

    /// Stages what the store says that it lacks of a transaction, among the first `steps`.
    fn catch_up(&mut self, xid: Xid, steps: usize) {
        let through = self.store.staged(xid).expect("it has begun and is not retired").through;
        let is_lacking = |step: &&Step| {
            step.span.end > through && matches!(step.event, Event::Changes(id, _) | Event::Cut(id, _) if id == xid)
        };
        let mut lacking: Vec<_> = self.log[..steps].iter().filter(is_lacking).collect();
        let Some(through) = lacking.last().map(|step| step.span.end) else { return };
        lacking.shuffle(&mut self.random);
        lacking.into_iter().for_each(|step| self.write(step));
        if self.random.random_bool(0.8) {
            self.store.mark_staged(xid, Progress { through, checksum: Checksum(through.0) }).unwrap();
        }
    }

    fn write(&self, step: &Step) {
        let Range { start, end } = step.span;
        match &step.event {
            Event::Small(changes) => self.store.apply(&[(start, changes.clone())]),
            Event::Begin => self.store.begin(Xid(start)),
            Event::Changes(xid, changes) => self.store.stage(*xid, start, changes),
            Event::Cut(xid, from) => self.store.cut(*xid, *from..start),
            Event::Commit(xid) => self.store.commit(*xid, end),
            Event::Abort(xid) => self.store.abort(*xid, end),
        }
        .unwrap();
    }

    fn advance(&mut self) {
        let step = &self.log[self.written];
        match step.event {
            Event::Changes(..) | Event::Cut(..) => {}
            Event::Commit(xid) => {
                self.catch_up(xid, self.written);
                self.write(step);
            }
            _ => self.write(step),
        }
        self.written += 1;
        if self.random.random_bool(0.6) {
            self.store.publish(step.span.end, step.span.start).unwrap();
        }
    }

    fn take_snapshot(&mut self) {
        let snapshot = self.store.snapshot();
        let rows = self.state_after(self.steps_through(snapshot.lsn())).rows(None);
        self.readers.push((snapshot, rows));
    }

    /// Brings the store level with `written`, as a primary's is, and looks as its sessions do.
    fn check_as_primary(&mut self) {
        let (state, end) = (self.state_after(self.written), self.log[self.written - 1].span.end);
        state.open.keys().for_each(|&xid| self.catch_up(xid, self.written));
        for table in TABLES {
            let mut newest = self.store.newest(table);
            let mut keys: Vec<_> = (0..KEYS).chain(0..KEYS).map(key).collect();
            keys[KEYS as usize..].shuffle(&mut self.random);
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
                let [start, end] = [0; 2].map(|_| key(self.random.random_range(0..=KEYS)));
                for range in [KeyRange::default(), KeyRange { start, end: Some(end) }] {
                    let within = rows.iter().filter(|((id, key), _)| *id == table && range.contains(key));
                    let expected: Vec<_> = within.map(|((_, key), row)| (key[..8].to_vec(), row.clone())).collect();
                    assert_eq!(rig::scan(snapshot, table, &range), expected, "at {}", snapshot.lsn());
                }
                for zone in snapshot.zones(table, &KeyRange::default()) {
                    let Some(version) = zone.version else { continue };
                    let found = rig::scan(snapshot, table, &zone.range);
                    match self.zone_versions.iter().find(|(known, _)| *known == version) {
                        Some((_, before)) => assert_eq!(*before, found, "{version:?} at {}", snapshot.lsn()),
                        None => self.zone_versions.push((version, found)),
                    }
                }
                for key in (0..KEYS).map(key) {
                    assert_eq!(snapshot.get(table, &key).unwrap().as_ref(), rows.get(&(table, key)));
                }
            }
        }
    }

    fn crash(mut self, rig: &Rig) -> Self {
        self.readers.clear();
        let flushed = self.store.flushed();
        self.store = rig.crash(self.store);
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

    async fn act(&mut self, rig: &Rig) {
        match self.random.random_range(0..100) {
            0..5 => self.take_snapshot(),
            5..17 if !self.readers.is_empty() => {
                self.check_readers();
                self.readers.swap_remove(self.random.random_range(0..self.readers.len()));
            }
            17..22 if self.has_lockers && self.written > self.is_exact_from => self.check_as_primary(),
            22..24 => {
                if let Some(&xid) = self.state_after(self.written).open.keys().choose(&mut self.random) {
                    let ahead = (self.written + self.random.random_range(0..10)).min(self.log.len());
                    self.is_exact_from = self.is_exact_from.max(ahead);
                    self.catch_up(xid, ahead);
                }
            }
            24..28 if self.written > 0 => {
                let repeated = self.random.random_range(0..self.written);
                self.write(&self.log[repeated]);
            }
            28..32 => self.store.flush().unwrap(),
            32..34 => self.store.compact().unwrap(),
            34..39 => self.store.vacuum().await.unwrap(),
            39 => {
                let point = self.store.checkpoint(&rig.path("copy")).unwrap();
                let copy = rig.open("copy");
                assert_eq!(copy.recovery_point(), point);
                self.readers.push((copy.snapshot(), self.state_after(self.steps_through(point.applied)).rows(None)));
                self.check_readers();
                self.readers.pop();
            }
            _ => self.advance(),
        }
    }
}

#[derive(Clone, Copy, PartialEq)]
enum Source {
    Primary,
    Postgres,
}

async fn follow(rig: &Rig, seed: u64, source: Source) {
    println!("seed {seed}");
    let mut random = StdRng::seed_from_u64(seed);
    let log = match source {
        Source::Primary => draw_log(&mut random, 300),
        Source::Postgres => postgres::draw_log(&mut random, 300),
    };
    let mut follower = Follower {
        log: &log,
        random,
        store: rig.create(),
        written: 0,
        is_exact_from: 0,
        has_lockers: source == Source::Primary,
        readers: vec![],
        zone_versions: vec![],
    };
    while follower.written < log.len() {
        follower.act(rig).await;
        if follower.random.random_ratio(1, 100) {
            follower = follower.crash(rig);
        }
    }
    follower.check_readers();
    follower.readers.clear();

    // With no reader left, nothing remains but one version of each row.
    let (store, last) = (follower.store.clone(), log.last().unwrap());
    store.publish(last.span.end, last.span.end).unwrap();
    store.flush().unwrap();
    store.vacuum().await.unwrap();
    follower.take_snapshot();
    follower.check_readers();
    assert_eq!(store.status().transactions, 0);
    for table in TABLES {
        let mut newest = store.newest(table);
        let markers = (0..KEYS).filter_map(|number| newest.find(&key(number)).unwrap().committed);
        assert_eq!(markers.filter(|(_, version)| version.op == Op::Delete).count(), 0);
    }
    if source == Source::Postgres {
        postgres::check_settled(&store, &last.state.rows(None));
    }
}

#[test]
fn random_histories_on_the_simulated_engine() {
    for seed in 0..300 {
        rig::simulated(seed, async |rig| follow(rig, seed, Source::Primary).await);
    }
}

#[test]
fn random_histories_on_rocksdb() {
    for seed in 1000..1010 {
        rig::on_rocks(async |rig| follow(rig, seed, Source::Primary).await);
    }
}

#[test]
fn random_histories_from_postgres_on_the_simulated_engine() {
    for seed in 2000..2300 {
        rig::simulated(seed, async |rig| follow(rig, seed, Source::Postgres).await);
    }
}

#[test]
fn random_histories_from_postgres_on_rocksdb() {
    for seed in 3000..3010 {
        rig::on_rocks(async |rig| follow(rig, seed, Source::Postgres).await);
    }
}
