//! Short ways to tell a store's story. Keys are numbers, rows are text, and each commit is published.

use std::ops::Range;

use freshet_store::{Snapshot, Store};
use freshet_types::{Change, Column, KeyRange, Lsn, Op, Table, TableId, Type, Value, Xid};

use crate::rig::{self, key};

/// A reserved id, so it needs no definition.
pub const ORDERS: TableId = TableId(20);

pub fn changes(op: Op, table: TableId, keys: Range<u64>, row: &str) -> Vec<u8> {
    let mut changes = Vec::new();
    keys.for_each(|number| Change { op, table, key: &key(number), row: row.as_bytes() }.encode(&mut changes));
    changes
}

pub fn insert(keys: Range<u64>, row: &str) -> Vec<u8> {
    changes(Op::Insert, ORDERS, keys, row)
}

pub fn update(keys: Range<u64>, row: &str) -> Vec<u8> {
    changes(Op::Update, ORDERS, keys, row)
}

pub fn delete(keys: Range<u64>) -> Vec<u8> {
    changes(Op::Delete, ORDERS, keys, "")
}

/// Gives the name to a table, or drops it.
pub fn define(name: &str, id: Option<TableId>) -> Vec<u8> {
    let column = Column {
        name: "note".into(),
        ty: Type::Text,
        not_null: false,
        default: None,
        missing: Value::Null,
        gap: 0,
        is_generated: false,
        computed: None,
        collation: None,
        declared: Default::default(),
        unreadable_type: None,
    };
    let row = id.map(|id| {
        Table {
            id,
            name: name.into(),
            columns: vec![column],
            primary_key: vec![],
            children: Vec::new(),
            indexes: Vec::new(),
            partitioning: None,
            view: None,
            excluded_columns: Vec::new(),
            state: Default::default(),
        }
        .to_catalog_row()
    });
    let (op, mut changes) = (if id.is_some() { Op::Update } else { Op::Delete }, Vec::new());
    Change { op, table: TableId::CATALOG, key: &Table::catalog_key(name), row: &row.unwrap_or_default() }
        .encode(&mut changes);
    changes
}

pub fn rows_of(snapshot: &Snapshot, table: TableId) -> Vec<String> {
    let rows = rig::scan(snapshot, table, &KeyRange::default());
    rows.into_iter().map(|(_, row)| String::from_utf8(row).unwrap()).collect()
}

pub fn rows(snapshot: &Snapshot) -> Vec<String> {
    rows_of(snapshot, ORDERS)
}

pub struct History {
    pub store: Store,
    pub end: Lsn,
}

impl History {
    pub fn new(store: Store) -> History {
        History { end: store.applied(), store }
    }

    pub fn reserve(&mut self, span: usize) -> Lsn {
        let start = self.end;
        self.end = start + span as u64;
        start
    }

    pub fn publish(&self) {
        self.store.publish(self.end, self.end).unwrap();
    }

    /// Returns the record's start.
    pub fn small(&mut self, changes: Vec<u8>) -> Lsn {
        let start = self.reserve(changes.len() + 1);
        self.store.apply(&[(start, changes.into())]).unwrap();
        self.publish();
        start
    }

    pub fn begin(&mut self) -> Xid {
        let xid = Xid(self.reserve(1));
        self.store.begin(xid).unwrap();
        xid
    }

    /// Returns the first change's position.
    pub fn stage(&mut self, xid: Xid, changes: Vec<u8>) -> Lsn {
        let start = self.reserve(changes.len());
        self.store.stage(xid, start, &changes).unwrap();
        start
    }

    /// Returns the first change's position.
    pub fn seal(&mut self, xid: Xid, changes: Vec<u8>) -> Lsn {
        let start = self.reserve(changes.len());
        self.store.seal(xid, &[(start, changes.into())]).unwrap();
        start
    }

    pub fn cut(&mut self, xid: Xid, from: Lsn) {
        let record = self.reserve(1);
        self.store.cut(xid, from..record).unwrap();
    }

    pub fn commit(&mut self, xid: Xid) {
        self.reserve(1);
        self.store.commit(xid, self.end).unwrap();
        self.publish();
    }

    pub fn abort(&mut self, xid: Xid) {
        self.reserve(1);
        self.store.abort(xid, self.end).unwrap();
        self.publish();
    }

    pub fn rows(&self) -> Vec<String> {
        rows(&self.store.snapshot())
    }

    pub fn versions(&self, table: TableId) -> u64 {
        self.store.count_versions(table).unwrap()
    }

    /// Collects all that can be collected.
    pub async fn collect(&self) {
        self.store.flush().unwrap();
        self.store.compact().unwrap();
        self.store.vacuum().await.unwrap();
    }
}
