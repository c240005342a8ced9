//! A log as a decoder behind PostgreSQL makes it. One table has columns that updates leave unchanged, and rows that
//! change their key. The other has no key. Both are being copied for the first part of the log: the first in
//! ranges, which bring some keys twice, and of which one aborts.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use freshet_store::{Store, Version};
use freshet_types::partial::PartialRow;
use freshet_types::{Change, Lsn, Op, TableId, Value, Xid, copy, row};
use rand::prelude::*;

use super::{Event, KEYS, Rows, State, Step, TABLES};
use crate::rig::key;

const NOTES: TableId = TABLES[0];
const VISITS: TableId = TABLES[1];
const COLUMNS: usize = 3;
/// One for the visits, and the rest for the notes.
const RANGES: usize = 5;
/// Few, so that many rows are equal.
const KINDS_OF_VISIT: u64 = 4;

#[derive(Clone)]
enum Edit {
    Note(u64, Option<Vec<Value>>),
    Visit(u64, i64),
}

#[derive(Clone, Default)]
struct Tables {
    notes: BTreeMap<u64, Vec<Value>>,
    visits: BTreeMap<u64, i64>,
}

impl Tables {
    fn apply(&mut self, edit: &Edit) {
        match edit {
            Edit::Note(number, Some(values)) => drop(self.notes.insert(*number, values.clone())),
            Edit::Note(number, None) => drop(self.notes.remove(number)),
            Edit::Visit(kind, more) => *self.visits.entry(*kind).or_default() += more,
        }
    }
}

#[derive(Default)]
struct Source {
    committed: Tables,
    /// Each open transaction's uncut edits, with the position of the statement that made them.
    open: BTreeMap<Xid, Vec<(Lsn, Edit)>>,
    copies: BTreeMap<Xid, CopiedRange>,
    being_copied: Vec<TableId>,
    log: Vec<Step>,
}

struct CopiedRange {
    table: TableId,
    /// Last first.
    unsent: Vec<Vec<u8>>,
    aborts: bool,
}

fn encoded(values: &[Value]) -> Vec<u8> {
    let mut bytes = Vec::new();
    row::encode(values, &mut bytes);
    bytes
}

fn change(op: Op, table: TableId, number: u64, row: &[u8]) -> Vec<u8> {
    let mut bytes = Vec::new();
    Change { op, table, key: &key(number), row }.encode(&mut bytes);
    bytes
}

fn visit(kind: u64) -> Vec<u8> {
    encoded(&[Value::Int(kind as i64)])
}

impl Source {
    fn end(&self) -> Lsn {
        self.log.last().map_or(Lsn::FIRST, |step| step.span.end)
    }

    fn append(&mut self, event: Event) {
        let span = match &event {
            Event::Small(changes) => changes.len() + 1,
            Event::Changes(_, changes) => changes.len(),
            _ => 1,
        };
        let notes = self.committed.notes.iter().map(|(&number, values)| ((NOTES, key(number)), encoded(values)));
        let visits = self.committed.visits.iter().flat_map(|(&kind, &count)| {
            (0..count).map(move |nth| ((VISITS, [key(kind), vec![0; nth as usize]].concat()), visit(kind)))
        });
        let version = |row| (Lsn::ZERO, Version { op: Op::Insert, position: Lsn::ZERO, row });
        let is_begun = self.log.len() >= RANGES;
        let state = State {
            committed: notes.chain(visits).filter(|_| is_begun).map(|(place, row)| (place, version(row))).collect(),
            open: self.open.keys().chain(self.copies.keys()).map(|&xid| (xid, Vec::new())).collect(),
            being_copied: self.being_copied.clone(),
        };
        self.log.push(Step { span: self.end()..self.end() + span as u64, event, state });
    }

    fn begin_copies(&mut self, random: &mut StdRng) {
        let mut ranges: [_; RANGES] = std::array::from_fn(|index| CopiedRange {
            table: if index == 0 { VISITS } else { NOTES },
            unsent: Vec::new(),
            aborts: index == 1,
        });
        let [visits, aborted, kept @ ..] = &mut ranges;
        for number in 0..KEYS {
            let values =
                |word| Vec::from_iter((0..COLUMNS).map(|place| Value::Text(format!("{word} {number} {place}"))));
            if random.random_bool(0.3) {
                aborted.unsent.push(change(Op::Copied, NOTES, number, &encoded(&values("aborted"))));
            }
            for _ in 0..*[0, 0, 0, 1, 1, 1, 1, 2, 2, 3].choose(random).unwrap() {
                let copied = change(Op::Copied, NOTES, number, &encoded(&values("copied")));
                kept.choose_mut(random).unwrap().unsent.push(copied);
                self.committed.apply(&Edit::Note(number, Some(values("copied"))));
            }
        }
        for kind in (0..8).map(|_| random.random_range(0..KINDS_OF_VISIT)) {
            visits.unsent.push(change(Op::Increment, VISITS, kind, &visit(kind)));
            self.committed.apply(&Edit::Visit(kind, 1));
        }
        ranges.shuffle(random);
        for mut range in ranges {
            range.unsent.insert(0, copy::end_range(range.table, Xid(self.end())));
            self.copies.insert(Xid(self.end()), range);
            self.append(Event::Begin);
        }
        let begins = self.copies.iter().flat_map(|(&xid, range)| copy::begin_range(range.table, xid));
        let begins = TABLES.into_iter().flat_map(copy::begin).chain(begins).collect();
        self.being_copied = TABLES.into();
        self.append(Event::Small(begins));
    }

    fn go_on_copying(&mut self, xid: Xid) {
        if let Some(change) = self.copies.get_mut(&xid).unwrap().unsent.pop() {
            return self.append(Event::Changes(xid, change.into()));
        }
        let CopiedRange { table, aborts, .. } = self.copies.remove(&xid).unwrap();
        self.append(if aborts { Event::Abort(xid) } else { Event::Commit(xid) });
        if self.copies.values().all(|range| range.table != table) {
            self.being_copied.retain(|&other| other != table);
            self.append(Event::Small(copy::end(table).into()));
        }
    }

    /// A few statements, on rows that no other transaction has written.
    fn draw_edits(&self, random: &mut StdRng, writer: Option<Xid>) -> (Bytes, Vec<(Lsn, Edit)>) {
        let (mut seen, mut locked) = (self.committed.clone(), BTreeSet::new());
        for (&xid, edits) in &self.open {
            for (_, edit) in edits {
                match edit {
                    _ if Some(xid) == writer => seen.apply(edit),
                    Edit::Note(number, _) => drop(locked.insert(*number)),
                    Edit::Visit(_, -1) => seen.apply(edit),
                    Edit::Visit(..) => {}
                }
            }
        }
        let (mut bytes, mut all) = (Vec::new(), Vec::new());
        for _ in 0..random.random_range(1..5) {
            let position = self.end() + bytes.len() as u64;
            let edits = match random.random_bool(0.7) {
                true => draw_note(random, &seen, &locked, position, &mut bytes),
                false => vec![draw_visit(random, &seen, &mut bytes)],
            };
            edits.iter().for_each(|edit| seen.apply(edit));
            all.extend(edits.into_iter().map(|edit| (position, edit)));
        }
        (bytes.into(), all)
    }
}

fn draw_note(random: &mut StdRng, seen: &Tables, locked: &BTreeSet<u64>, at: Lsn, out: &mut Vec<u8>) -> Vec<Edit> {
    let [number, other] = [0; 2].map(|_| random.random_range(0..KEYS));
    if locked.contains(&number) {
        return Vec::new();
    }
    let mut values: Vec<_> = (0..COLUMNS).map(|place| Value::Text(format!("{at} {place}"))).collect();
    let Some(old) = seen.notes.get(&number) else {
        out.extend(change(Op::Insert, NOTES, number, &encoded(&values)));
        return vec![Edit::Note(number, Some(values))];
    };
    if random.random_ratio(1, 5) {
        out.extend(change(Op::Delete, NOTES, number, &[]));
        return vec![Edit::Note(number, None)];
    }
    let (unchanged, mut sent): (Vec<_>, _) =
        ((0..COLUMNS).filter(|_| random.random_bool(0.6)).collect(), values.clone());
    unchanged.iter().for_each(|&place| (values[place], sent[place]) = (old[place].clone(), Value::Null));
    let moves = random.random_bool(0.7) && !seen.notes.contains_key(&other) && !locked.contains(&other);
    let (old_key, mut row) = (key(number), Vec::new());
    let op = PartialRow { old_key: moves.then_some(&old_key), unchanged, row: &encoded(&sent) }.encode(&mut row);
    if !moves {
        out.extend(change(op, NOTES, number, &row));
        return vec![Edit::Note(number, Some(values))];
    }
    out.extend([change(op, NOTES, other, &row), change(Op::Delete, NOTES, number, &[])].concat());
    vec![Edit::Note(other, Some(values)), Edit::Note(number, None)]
}

fn draw_visit(random: &mut StdRng, seen: &Tables, out: &mut Vec<u8>) -> Edit {
    let kind = random.random_range(0..KINDS_OF_VISIT);
    let deletes = seen.visits.get(&kind).is_some_and(|&count| count > 0) && random.random_bool(0.6);
    out.extend(if deletes {
        change(Op::Decrement, VISITS, kind, &[])
    } else {
        change(Op::Increment, VISITS, kind, &visit(kind))
    });
    Edit::Visit(kind, if deletes { -1 } else { 1 })
}

pub fn draw_log(random: &mut StdRng, length: usize) -> Vec<Step> {
    let mut source = Source::default();
    source.begin_copies(random);
    while source.log.len() < length || !source.open.is_empty() || !source.copies.is_empty() {
        let copy = source.copies.keys().copied().choose(random);
        match (random.random_range(0..24), source.open.keys().copied().choose(random)) {
            (0..2, _) if source.open.len() < 3 && source.log.len() < length => {
                source.open.insert(Xid(source.end()), Vec::new());
                source.append(Event::Begin);
            }
            (2..9, Some(xid)) => {
                let (changes, edits) = source.draw_edits(random, Some(xid));
                if !changes.is_empty() {
                    source.open.get_mut(&xid).unwrap().extend(edits);
                    source.append(Event::Changes(xid, changes));
                }
            }
            (9, Some(xid)) => {
                let edits = source.open.get_mut(&xid).unwrap();
                let from = edits.choose(random).map_or(xid.0, |(position, _)| *position);
                edits.retain(|(position, _)| *position < from);
                source.append(Event::Cut(xid, from));
            }
            (10 | 11, Some(xid)) => {
                let (edits, commits) = (source.open.remove(&xid).unwrap(), random.random_bool(0.7));
                edits.iter().filter(|_| commits).for_each(|(_, edit)| source.committed.apply(edit));
                source.append(if commits { Event::Commit(xid) } else { Event::Abort(xid) });
            }
            (20..24, _) if copy.is_some() => copy.into_iter().for_each(|xid| source.go_on_copying(xid)),
            _ => {
                let (changes, edits) = source.draw_edits(random, None);
                edits.iter().for_each(|(_, edit)| source.committed.apply(edit));
                source.append(Event::Small(changes));
            }
        }
    }
    source.log
}

/// With no reader left, no decrement remains, and a note has its newest version and at most one for each column.
pub async fn check_settled(store: &Store, rows: &Rows) {
    let count = |wanted| rows.keys().filter(|(table, _)| *table == wanted).count() as u64;
    store.flush().unwrap();
    store.compact().unwrap();
    assert!(store.count_versions(NOTES).unwrap() <= count(NOTES) * (COLUMNS as u64 + 1));
    // A visit that is in a segment stays there, beneath its total, until a fold is worth its cost.
    store.make_folds_due(VISITS);
    store.vacuum().await.unwrap();
    store.flush().unwrap();
    store.vacuum().await.unwrap();
    store.compact().unwrap();
    assert!(store.count_versions(VISITS).unwrap() <= count(VISITS));
}
