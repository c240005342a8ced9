//! The simplest replica that the stream allows: every version of every row, folded in the order of their positions.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::Arc;

use bytes::Bytes;
use freshet_translate::{ResumingJobs, SavedJob, Spill};
use freshet_types::balance::{self, Entry};
use freshet_types::change::positioned;
use freshet_types::partial::PartialRow;
use freshet_types::{Bookmark, Frame, Located, Lsn, Op, Record, Table, TableId, TableState, Type, Value, Xid, row};

use super::recording::{Scene, TextRow};

/// Tables with lower ids are the stream's own.
pub const FIRST_POSITION: Lsn = Lsn(1 << 32);

/// Clones share most of their memory.
#[derive(Clone, Default)]
pub struct Replica {
    definitions: BTreeMap<Bytes, Arc<Table>>,
    committed: BTreeMap<TableId, Arc<Vec<Version>>>,
    spools: BTreeMap<Xid, Arc<Spool>>,
    /// Of the tables that have had no copy, which these stories make without counting.
    balances: BTreeMap<TableId, i64>,
    /// A row or a definition has committed since the last check.
    pub has_changed: bool,
}

#[derive(Clone)]
struct Version {
    position: Lsn,
    op: Op,
    table: TableId,
    key: Bytes,
    row: Bytes,
}

#[derive(Clone, Default)]
struct Spool {
    versions: Vec<Version>,
    /// Each after its start and its end.
    bookmarks: Vec<(Lsn, Lsn, Bytes)>,
    term_start: Lsn,
}

fn versions(start: Lsn, changes: &Bytes) -> impl Iterator<Item = Version> {
    positioned(start, changes).map(Result::unwrap).map(|(position, change)| Version {
        position,
        op: change.op,
        table: change.table,
        key: changes.slice_ref(change.key),
        row: changes.slice_ref(change.row),
    })
}

impl Replica {
    pub fn apply(&mut self, frame: &Frame) {
        for located in frame.records().unwrap() {
            let (end, Located { start, record }) = (located.end(), located);
            match record {
                Record::Commit { changes, .. } if let Some(entries) = balance::entries_in(&changes).unwrap() => {
                    entries.into_iter().for_each(|(table, entry)| self.enter(table, entry));
                }
                Record::Commit { changes, .. } => {
                    for version in versions(start, &changes) {
                        self.enter(version.table, Entry::Add(balance::net_of(version.op)));
                        self.commit(version);
                    }
                }
                Record::Begin => _ = self.spools.insert(Xid(start), Arc::default()),
                Record::Changes { xid, run } => {
                    self.spool(xid).versions.extend(versions(start, &run.unpack().unwrap().into()));
                }
                Record::Cut { xid, from, .. } => {
                    self.spool(xid).versions.retain(|version| version.position < from);
                    self.spool(xid).bookmarks.retain(|&(position, ..)| position < from);
                }
                Record::Bookmark { xid, state } => self.spool(xid).bookmarks.push((start, end, state)),
                Record::StreamCommit { xid, .. } => {
                    self.spools.remove(&xid).unwrap().versions.iter().for_each(|version| self.commit(version.clone()));
                }
                Record::StreamAbort { xid } => _ = self.spools.remove(&xid).unwrap(),
                Record::Epoch { kept, .. } | Record::Term { kept, .. } => {
                    self.spools.retain(|xid, _| kept.contains(xid));
                    kept.into_iter().for_each(|xid| self.spool(xid).term_start = start);
                }
                Record::Heartbeat { .. } | Record::Running { .. } => {}
            }
        }
    }

    fn enter(&mut self, table: TableId, entry: Entry) {
        match entry {
            Entry::Open { is_filling: false } => _ = self.balances.insert(table, 0),
            Entry::Add(net) => _ = self.balances.entry(table).and_modify(|rows| *rows += net),
            _ => {}
        }
    }

    fn spool(&mut self, xid: Xid) -> &mut Spool {
        Arc::make_mut(self.spools.get_mut(&xid).expect("the transaction is open"))
    }

    fn commit(&mut self, version: Version) {
        match (version.table, version.op) {
            (TableId::CATALOG, Op::Delete) => _ = self.definitions.remove(&version.key),
            (TableId::CATALOG, _) => {
                self.definitions.insert(version.key, Table::from_catalog_row(&version.row).unwrap().into());
            }
            (table, _) if table.0 < FIRST_POSITION.0 => return,
            (table, _) => Arc::make_mut(self.committed.entry(table).or_default()).push(version),
        }
        self.has_changed = true;
    }

    /// Each open job's last bookmark and its state, as a decoder finds them in its own spools.
    pub fn bookmarks(&self) -> (Vec<Bookmark>, BTreeMap<Xid, SavedJob>) {
        let (mut bookmarks, mut states) = (Vec::new(), BTreeMap::new());
        for (&xid, spool) in &self.spools {
            let read = |(_, end, state): &(Lsn, Lsn, Bytes)| Bookmark { xid, end: *end, state: state.to_vec() };
            let Some(mut last) = spool.bookmarks.last().filter(|it| it.0 >= spool.term_start).map(read) else {
                continue;
            };
            let find = |end| Ok::<_, Infallible>(spool.bookmarks.iter().find(|it| it.1 == end).map(read));
            let Ok(state) = ResumingJobs::put_away(&mut last, find, &Spill::default());
            states.insert(xid, state.expect("no cut has voided the state of a bookmark that survives"));
            bookmarks.push(last);
        }
        (bookmarks, states)
    }

    /// Whether it answers for just the tables of this scene, and has no job open.
    pub fn is_settled(&self, scene: &Scene) -> bool {
        let all_answer = self.definitions.values().all(|table| table.state == TableState::Streaming);
        all_answer && self.definitions.len() == scene.tables.len() && self.spools.is_empty()
    }

    /// Each table that answers must have the rows of this scene, and no other may await a copy for the ledger.
    pub fn assert_shows(&mut self, scene: &Scene) {
        self.has_changed = false;
        for table in self.definitions.values() {
            match &table.state {
                TableState::Streaming => {
                    let mut wanted = Vec::from_iter(scene.tables[&table.name].iter().map(|row| &row[1..]));
                    wanted.sort();
                    assert_eq!(self.rows(table), wanted, "the rows of {}, on the replica and the source", table.name);
                    let balance = self.balances.get(&table.id);
                    assert!(balance.is_none_or(|&it| it == wanted.len() as i64), "{} has {balance:?}", table.name);
                }
                TableState::Copying { reason } => assert!(!reason.contains("went astray"), "{reason}"),
                _ => {}
            }
        }
    }

    fn rows(&self, table: &Table) -> Vec<TextRow> {
        let mut versions = Vec::from_iter(self.committed.get(&table.id).into_iter().flat_map(|all| all.iter()));
        versions.sort_by_key(|version| (version.op != Op::Copied, version.position));
        // Each key's row, and how many times it is there.
        let mut folded = BTreeMap::<&[u8], (Bytes, isize)>::new();
        for Version { op, key, row, .. } in versions {
            let (old, count) = folded.get(&key[..]).cloned().unwrap_or_default();
            let next = match op {
                Op::Insert | Op::Update | Op::Copied => (row.clone(), 1),
                Op::Delete => (Bytes::new(), 0),
                Op::Increment => (row.clone(), count + 1),
                Op::Decrement => (old, count - 1),
                Op::Partial | Op::Moved => {
                    let partial = PartialRow::decode(*op, row).unwrap();
                    // A range lacks the row if that has gone since. An empty one does not decode, should it show.
                    let base = folded.get(partial.old_key.unwrap_or(key)).filter(|(base, _)| !base.is_empty());
                    (base.map_or_else(Bytes::new, |(base, _)| fill_in(&partial, base)), 1)
                }
                Op::Lock | Op::Total => panic!("no decoder sends {op:?}"),
            };
            folded.insert(key, next);
        }
        let mut rows = Vec::new();
        for (row, count) in folded.into_values().filter(|&(_, count)| count != 0) {
            let values = table.decode_row(&row).unwrap().into_iter().zip(&table.columns);
            let row = TextRow::from_iter(values.map(|(value, column)| print(value, column.ty)));
            rows.extend(std::iter::repeat_n(row, count.try_into().expect("no row is deleted twice")));
        }
        rows.sort();
        rows
    }
}

fn fill_in(partial: &PartialRow, base: &[u8]) -> Bytes {
    let (mut values, base, mut whole) = (row::decode(partial.row).unwrap(), row::decode(base).unwrap(), Vec::new());
    for &place in &partial.unchanged {
        values[place] = base[place].clone();
    }
    row::encode(&values, &mut whole);
    whole.into()
}

fn print(value: Value, ty: Type) -> Option<String> {
    match (value, ty) {
        (Value::Null, _) => None,
        (Value::Int(oid), Type::Enum(it)) => it.labels.iter().find(|it| i64::from(it.0) == oid).map(|it| it.1.clone()),
        (Value::Int(number), _) => Some(number.to_string()),
        (Value::Text(text), _) => Some(text),
        (value, _) => panic!("no story has a value like {value:?}"),
    }
}
