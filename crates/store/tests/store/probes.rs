//! Indexes for tests, and reading through them.

use std::sync::Arc;

use freshet_store::Snapshot;
use freshet_types::database::{KeyedRow, View};
use freshet_types::index::{CannotTell, Entries, EntryRange, Found, Index, IndexId, IndexRead, Probe};
use freshet_types::row::Field;
use freshet_types::wire::Cursor;
use freshet_types::{TableId, key};

type Compute = dyn Fn(&[u8], &mut Entries) -> Result<(), CannotTell> + Send + Sync;

struct TestIndex {
    id: IndexId,
    inputs: Vec<usize>,
    compute: Box<Compute>,
}

impl Index for TestIndex {
    fn id(&self) -> IndexId {
        self.id
    }

    fn inputs(&self) -> &[usize] {
        &self.inputs
    }

    fn entries(&self, row: &[u8], out: &mut Entries) -> Result<(), CannotTell> {
        (self.compute)(row, out)
    }

    fn can_restore(&self, _: &[usize]) -> bool {
        true
    }

    /// The row is the entry itself.
    fn restore(&self, entry: &[u8], _: &[usize], row: &mut Vec<u8>) -> bool {
        entry.clone_into(row);
        true
    }
}

/// An index whose entries are whatever `compute` writes.
pub fn computed(
    id: u128,
    inputs: &[usize],
    compute: impl Fn(&[u8], &mut Entries) -> Result<(), CannotTell> + Send + Sync + 'static,
) -> Arc<dyn Index> {
    Arc::new(TestIndex { id: IndexId(id << 64), inputs: inputs.to_vec(), compute: Box::new(compute) })
}

/// An index on the values at some places, which ascend.
pub fn on_places(places: &[usize]) -> Arc<dyn Index> {
    let (id, columns) = (places.iter().fold(0, |id, &place| id << 8 | (1 + place as u128)), places.to_vec());
    let compute = move |row: &[u8], out: &mut Entries| {
        for (index, &place) in columns.iter().enumerate() {
            put(field(row, place), out.bytes());
            if index + 1 < columns.len() { out.end_column() } else { out.end_entry() }
        }
        Ok(())
    };
    Arc::new(TestIndex { id: IndexId(id), inputs: places.to_vec(), compute: Box::new(compute) })
}

/// The value at a place. A row that is older than that column has its default, which is 7.
pub fn field(row: &[u8], place: usize) -> Field<'_> {
    let mut row = Cursor(row);
    std::iter::from_fn(|| Field::decode(&mut row).ok()).nth(place).unwrap_or(Field::Int(7))
}

/// Appends one column of an entry.
pub fn put(field: Field, out: &mut Vec<u8>) {
    out.push(match field {
        Field::Null => return out.push(255),
        Field::Int(_) => 0,
        Field::Text(_) => 1,
        Field::Bool(_) => 2,
        _ => 3,
    });
    key::encode(field, freshet_types::Type::Text, out);
}

/// A probe for the entries whose first column is this number.
pub fn equal_to(number: i64) -> Probe {
    let mut column = Vec::new();
    put(Field::Int(number), &mut column);
    Probe { ranges: vec![EntryRange::equal_to(column)], ..Probe::default() }
}

/// All that a probe gives, or `None` if it gives up.
pub fn read(
    snapshot: &Snapshot,
    table: TableId,
    index: &Arc<dyn Index>,
    probe: Probe,
    waste_max: u64,
) -> Option<Vec<KeyedRow>> {
    let mut scan = snapshot
        .scan_index(
            table,
            IndexRead { index: index.clone(), places: None, waste_max, interrupt: Arc::new(()), memory: None },
        )
        .unwrap();
    scan.seek(probe);
    let mut rows = Vec::new();
    loop {
        match scan.next().unwrap() {
            Found::Row { key, row } => rows.push(KeyedRow { key: key.to_vec(), row: row.to_vec() }),
            Found::End => return Some(rows),
            Found::GaveUp => return None,
        }
    }
}

/// Whether every version that the snapshot may show is indexed.
pub fn is_built(snapshot: &Snapshot, table: TableId, index: &Arc<dyn Index>) -> bool {
    snapshot.estimate_index(table, index, &[], &()).unwrap().unindexed == 0
}
