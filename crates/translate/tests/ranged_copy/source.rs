//! One table of a PostgreSQL server: its heap, its writers and its WAL.
//!
//! A commit takes two steps, as in `CommitTransaction`: its record enters the WAL, and later
//! snapshots begin to see it and its locks go. A synchronous commit is flushed between the two.
//! A statement that would wait for a lock does nothing. A dead tuple's place is free at once.

use std::collections::{BTreeMap, BTreeSet};

pub type Xid = u32;
/// An index into the WAL.
pub type Lsn = usize;

/// What the stream knows a table's rows by.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Identity {
    PrimaryKey,
    Place,
    /// `REPLICA IDENTITY FULL` with no key: equal rows are counted.
    Counted,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Place {
    pub page: u8,
    slot: usize,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Row {
    pub id: u8,
    pub short: u32,
    /// A TOASTed value, which the WAL lacks if an update leaves it as before.
    pub long: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Key {
    Id(u8),
    Place(Place),
    Digest(Row),
}

impl Identity {
    pub fn key(self, (place, row): (Place, Row)) -> Key {
        match self {
            Identity::PrimaryKey => Key::Id(row.id),
            Identity::Place => Key::Place(place),
            Identity::Counted => Key::Digest(row),
        }
    }
}

/// What a client does. An update to the row's own page stands for a HOT update.
#[derive(Clone, Copy, Debug)]
pub enum Statement {
    Insert { id: u8, page: u8 },
    Update { id: u8, new_id: u8, page: u8, keeps_long: bool },
    Delete { id: u8 },
    Savepoint,
    RollbackToSavepoint,
    Abort,
    Commit { is_synchronous: bool, is_seen_at_once: bool },
}

#[derive(Clone, Copy)]
pub struct Change {
    pub old: Option<(Place, Row)>,
    pub new: Option<(Place, Row)>,
    pub keeps_long: bool,
}

#[derive(Clone)]
pub enum Record {
    Change(Xid, Change),
    /// Takes back the transaction's changes from this position on.
    Rollback(Xid, Lsn),
    /// Carries the table's rows as of the commit, read from the heap. Only the check uses them.
    Commit(Xid, Vec<Row>),
    Rewrite,
    Landmark(u32),
}

#[derive(Clone, Copy)]
struct Tuple {
    row: Row,
    xmin: Xid,
    xmax: Option<Xid>,
}

#[derive(Clone, Default)]
struct Transaction {
    xid: Xid,
    changes: Vec<(Lsn, Change)>,
    savepoints: Vec<Lsn>,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Server {
    Primary,
    Standby,
}

pub struct Snapshot {
    pub server: Server,
    pub sees: BTreeSet<Xid>,
    file: u32,
    /// All earlier transactions had ended.
    pub oldest_running: Xid,
    rows: Vec<(Place, Row, Xid)>,
}

/// All that a crash takes back to the last flush, but for the WAL.
#[derive(Clone, Default)]
struct State {
    file: u32,
    heap: BTreeMap<Place, Tuple>,
    /// By client. A transaction stays here until snapshots see it, or it aborts.
    open: BTreeMap<u8, Transaction>,
    /// The transactions whose commits are in the WAL.
    committed: BTreeSet<Xid>,
}

pub struct Source {
    pub identity: Identity,
    pub wal: Vec<Record>,
    /// The stream gets only the WAL before this position.
    pub flushed: Lsn,
    /// The standby shows the WAL before this position.
    pub replayed: Lsn,
    pub crashes: u32,
    now: State,
    durable: State,
    standby: State,
    /// Gives transactions, values, files and landmarks numbers that never repeat.
    counter: u32,
}

impl State {
    fn rows_seen_by(&self, seen: &BTreeSet<Xid>) -> Vec<(Place, Row)> {
        let is_live = |tuple: &Tuple| seen.contains(&tuple.xmin) && tuple.xmax.is_none_or(|xid| !seen.contains(&xid));
        self.heap.iter().filter(|(_, tuple)| is_live(tuple)).map(|(&place, tuple)| (place, tuple.row)).collect()
    }

    fn put(&mut self, page: u8, row: Row, xmin: Xid) -> (Place, Row) {
        let mut place = Place { page, slot: 0 };
        while self.heap.contains_key(&place) {
            place.slot += 1;
        }
        self.heap.insert(place, Tuple { row, xmin, xmax: None });
        (place, row)
    }
}

impl Source {
    /// A table with row 0 on page 0, and row 1 on page 1.
    pub fn new(identity: Identity) -> Source {
        let mut now = State { committed: BTreeSet::from([0]), ..State::default() };
        for id in 0..2 {
            now.put(id, Row { id, short: 0, long: id.into() }, 0);
        }
        let (durable, standby) = (now.clone(), now.clone());
        Source { identity, wal: Vec::new(), flushed: 0, replayed: 0, crashes: 0, now, durable, standby, counter: 1 }
    }

    /// Runs a statement. If the client's commit is not yet seen, that comes to be seen instead.
    pub fn execute(&mut self, client: u8, statement: Statement) {
        let open = self.now.open.remove(&client);
        let mut transaction = open.unwrap_or_else(|| Transaction { xid: self.next_number(), ..Transaction::default() });
        let xid = transaction.xid;
        if self.now.committed.contains(&xid) {
            return self.prune(xid);
        }
        match statement {
            Statement::Insert { .. } | Statement::Update { .. } | Statement::Delete { .. } => {
                if let Some(change) = self.write(xid, statement) {
                    transaction.changes.push((self.wal.len(), change));
                    self.wal.push(Record::Change(xid, change));
                }
            }
            Statement::Savepoint => transaction.savepoints.push(self.wal.len()),
            Statement::RollbackToSavepoint => {
                if let Some(savepoint) = transaction.savepoints.pop() {
                    self.roll_back(&mut transaction, savepoint);
                }
            }
            Statement::Abort => return self.roll_back(&mut transaction, 0),
            Statement::Commit { .. } if transaction.changes.is_empty() => return,
            Statement::Commit { is_synchronous, is_seen_at_once } => {
                self.now.committed.insert(xid);
                self.wal.push(Record::Commit(xid, self.committed_rows()));
                if is_synchronous {
                    self.flush();
                }
                if is_seen_at_once {
                    return self.prune(xid);
                }
            }
        }
        self.now.open.insert(client, transaction);
    }

    fn write(&mut self, xid: Xid, statement: Statement) -> Option<Change> {
        // A counted table gets few values, so that rows are often equal.
        let value = if self.identity == Identity::Counted { self.next_number() % 2 } else { self.next_number() };
        let (old, new, keeps_long) = match statement {
            Statement::Insert { id, page } => (None, Some((page, Row { id, short: 0, long: value })), false),
            Statement::Update { id, new_id, page, keeps_long } => {
                let (place, old) = self.find(xid, id)?;
                let long = if keeps_long { old.long } else { value };
                (Some((place, old)), Some((page, Row { id: new_id, short: value, long })), keeps_long)
            }
            Statement::Delete { id } => (Some(self.find(xid, id)?), None, false),
            _ => unreachable!("{statement:?} writes no row"),
        };
        let old_place = old.map(|(place, _)| place);
        let is_duplicate = self.now.heap.iter().any(|(&place, tuple)| {
            new.is_some_and(|(_, row)| row.id == tuple.row.id) && Some(place) != old_place && tuple.xmax != Some(xid)
        });
        if is_duplicate && self.identity == Identity::PrimaryKey {
            return None;
        }
        if let Some(place) = old_place {
            self.now.heap.get_mut(&place).unwrap().xmax = Some(xid);
        }
        Some(Change { old, new: new.map(|(page, row)| self.now.put(page, row, xid)), keeps_long })
    }

    /// A row with this id that the transaction sees, and that nobody has locked.
    fn find(&self, xid: Xid, id: u8) -> Option<(Place, Row)> {
        let mut seen = self.seen();
        seen.insert(xid);
        self.now
            .rows_seen_by(&seen)
            .into_iter()
            .find(|(place, row)| row.id == id && self.now.heap[place].xmax.is_none())
    }

    fn roll_back(&mut self, transaction: &mut Transaction, to: Lsn) {
        while let Some((_, change)) = transaction.changes.pop_if(|(lsn, _)| *lsn >= to) {
            if let Some((place, _)) = change.new {
                self.now.heap.remove(&place);
            }
            if let Some((place, _)) = change.old {
                self.now.heap.get_mut(&place).unwrap().xmax = None;
            }
        }
        self.wal.push(Record::Rollback(transaction.xid, to));
    }

    fn prune(&mut self, deleter: Xid) {
        self.now.heap.retain(|_, tuple| tuple.xmax != Some(deleter));
    }

    fn next_number(&mut self) -> u32 {
        self.counter += 1;
        self.counter
    }

    fn seen(&self) -> BTreeSet<Xid> {
        &self.now.committed - &self.writers()
    }

    /// Makes all of the WAL durable.
    pub fn flush(&mut self) {
        (self.durable, self.flushed) = (self.now.clone(), self.wal.len());
    }

    /// Lets the standby replay all that is flushed.
    pub fn replay(&mut self) {
        (self.standby, self.replayed) = (self.durable.clone(), self.flushed);
    }

    /// Loses the WAL that was not flushed, and aborts what was open.
    pub fn crash(&mut self) {
        self.wal.truncate(self.flushed);
        self.now = self.durable.clone();
        self.now.open.clear();
        let live = self.now.rows_seen_by(&self.now.committed);
        self.now.heap =
            live.into_iter().map(|(place, _)| (place, Tuple { xmax: None, ..self.now.heap[&place] })).collect();
        self.crashes += 1;
    }

    /// Packs the rows into a new file, in another order, unless a writer holds the table's lock.
    pub fn rewrite(&mut self) {
        if self.writers().is_empty() {
            for (index, tuple) in (0..).zip(std::mem::take(&mut self.now.heap).into_values().rev()) {
                self.now.put(index / 2, tuple.row, 0);
            }
            self.now.file = self.next_number();
            self.wal.push(Record::Rewrite);
            self.flush();
        }
    }

    /// Writes a record that no other history has, without flushing it.
    pub fn leave_landmark(&mut self) -> u32 {
        let landmark = self.next_number();
        self.wal.push(Record::Landmark(landmark));
        landmark
    }

    /// Whether no crash has taken the landmark back.
    pub fn has_landmark(&self, landmark: u32) -> bool {
        self.wal.iter().any(|record| matches!(record, Record::Landmark(it) if *it == landmark))
    }

    /// The transactions that hold a writer's lock on the table.
    pub fn writers(&self) -> BTreeSet<Xid> {
        self.now.open.values().filter(|open| !open.changes.is_empty()).map(|open| open.xid).collect()
    }

    /// The table's `relfilenode`.
    pub fn file(&self, server: Server) -> u32 {
        if server == Server::Primary { self.now.file } else { self.standby.file }
    }

    /// The file's length. Empty pages at its end are cut off, but only once a crash cannot fill
    /// them again, since `RelationTruncate` flushes the WAL first.
    pub fn pages(&self, server: Server) -> u8 {
        let last = match server {
            Server::Primary => self.now.heap.keys().chain(self.durable.heap.keys()).max(),
            Server::Standby => self.standby.heap.keys().max(),
        };
        last.map_or(0, |place| place.page + 1)
    }

    /// Takes a snapshot, which holds its rows itself so that pruning need not wait for it.
    pub fn snapshot(&self, server: Server) -> Snapshot {
        let (state, sees) = match server {
            Server::Primary => (&self.now, self.seen()),
            Server::Standby => (&self.standby, self.standby.committed.clone()),
        };
        let rows = state.rows_seen_by(&sees).into_iter().map(|(place, row)| (place, row, state.heap[&place].xmin));
        let next = sees.last().map_or(0, |last| last + 1);
        let oldest_running = state.open.values().map(|open| open.xid).fold(next, Xid::min);
        Snapshot { server, rows: rows.collect(), sees, oldest_running, file: state.file }
    }

    /// The rows that a snapshot sees, with their writers: none after a rewrite, as with that of `ALTER TABLE`.
    pub fn read<'a>(&self, snapshot: &'a Snapshot) -> &'a [(Place, Row, Xid)] {
        if snapshot.file == self.file(snapshot.server) { &snapshot.rows } else { &[] }
    }

    /// The rows as of the last commit in the WAL, sorted.
    pub fn committed_rows(&self) -> Vec<Row> {
        let mut rows: Vec<Row> = self.now.rows_seen_by(&self.now.committed).into_iter().map(|(_, row)| row).collect();
        rows.sort();
        rows
    }
}
