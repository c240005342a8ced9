//! Tables of numbers, and statements on them.

use std::future::Future;
use std::sync::Arc;
use std::time::Duration;

use freshet_env::sim::{Machine, World};
use freshet_log::{LogOptions, Next};
use freshet_primary::{Primary, PrimaryOptions};
use freshet_store::EngineKind;
use freshet_types::database::{Database, Isolation, KeyedRow, Savepoint, TableLock, Transaction, View, Writer};
use freshet_types::{KeyRange, Located, Lsn, SqlResult, Table, TableId};

/// A transaction stays small with the first, and grows large at its first write with the second.
pub const SMALL: u64 = 256 << 10;
pub const LARGE: u64 = 1;

pub fn options(large_bytes: u64) -> PrimaryOptions {
    let log = LogOptions { segment_bytes: 16 << 10 };
    PrimaryOptions { init: true, engine: EngineKind::Simulated, large_bytes, log, ..PrimaryOptions::new("/data") }
}

pub async fn start(machine: &Machine, large_bytes: u64) -> Primary {
    Primary::start(&machine.env(), options(large_bytes)).await.unwrap()
}

/// Tells the story of a primary whose table `t` holds 1 => 10, 2 => 20 and 3 => 30.
pub fn story(large_bytes: u64, story: impl AsyncFnOnce(&Primary)) {
    World::run(1, async |world| {
        let primary = start(&world.machine("primary"), large_bytes).await;
        create_with(&primary, "t", &[(1, 10), (2, 20), (3, 30)]).await;
        story(&primary).await;
    });
}

pub fn small_and_large(told: impl AsyncFn(&Primary)) {
    for large_bytes in [SMALL, LARGE] {
        println!("with large_bytes = {large_bytes}");
        story(large_bytes, &told);
    }
}

pub async fn create_with(primary: &Primary, name: &str, rows: &[(u64, i64)]) {
    let mut txn = Txn::begin(primary);
    txn.create(name).await.unwrap();
    assert_eq!(txn.insert(name, rows).await.unwrap(), [0usize; 0]);
    txn.commit().await.unwrap();
}

pub async fn committed(primary: &Primary, name: &str) -> Vec<(u64, i64)> {
    Txn::begin(primary).rows(name).await.unwrap()
}

/// The durable WAL.
pub fn read_wal(primary: &Primary) -> Vec<Located> {
    let (mut reader, mut records) =
        (primary.wal().reader(Lsn::FIRST).unwrap().expect("nothing is trimmed"), Vec::new());
    while let Next::Frame(frame) = reader.next(primary.position().unwrap()).unwrap() {
        records.extend(freshet_consensus::Entry::decode(&frame).unwrap().frame.records().unwrap());
    }
    records
}

/// Runs the statement for a simulated while, and checks that it is then still waiting.
pub async fn assert_waits(statement: &mut (impl Future + Unpin)) {
    assert!(tokio::time::timeout(Duration::from_secs(3), statement).await.is_err(), "the statement did not wait");
}

pub fn code<T>(outcome: SqlResult<T>) -> String {
    outcome.err().expect("the statement fails").state.to_string()
}

pub fn keyed(key: u64, value: i64) -> KeyedRow {
    KeyedRow { key: key.to_be_bytes().to_vec(), row: value.to_be_bytes().to_vec() }
}

pub fn value_of(row: &[u8]) -> i64 {
    i64::from_be_bytes(*row.first_chunk().unwrap())
}

pub fn pair_of(key: &[u8], row: &[u8]) -> (u64, i64) {
    (u64::from_be_bytes(key.try_into().unwrap()), value_of(row))
}

pub fn scan(view: &dyn View, table: TableId) -> SqlResult<Vec<(u64, i64)>> {
    let (mut scan, mut rows) = (view.scan(table, &KeyRange::default())?, Vec::new());
    while let Some((key, row)) = scan.next()? {
        rows.push(pair_of(key, row));
    }
    Ok(rows)
}

pub struct Txn {
    primary: Primary,
    pub inner: Box<dyn Transaction>,
}

impl Txn {
    pub fn begin(primary: &Primary) -> Txn {
        Txn::try_begin(primary, Isolation::ReadCommitted).unwrap()
    }

    pub fn try_begin(primary: &Primary, isolation: Isolation) -> SqlResult<Txn> {
        Ok(Txn { primary: primary.clone(), inner: primary.begin(isolation)? })
    }

    pub fn writer(&mut self) -> &mut dyn Writer {
        self.inner.writer().unwrap()
    }

    pub async fn view(&mut self) -> SqlResult<Arc<dyn View>> {
        self.inner.view(Lsn::ZERO).await
    }

    pub async fn table(&mut self, name: &str) -> SqlResult<TableId> {
        Ok(self.writer().lock_table(name, TableLock::Shared).await?.expect("the table exists").id)
    }

    /// CREATE TABLE, or TRUNCATE if there is one.
    pub async fn create(&mut self, name: &str) -> SqlResult<()> {
        let writer = self.writer();
        writer.lock_table(name, TableLock::Exclusive).await?;
        let table = Table::new(writer.new_table_id()?, name);
        writer.define_table(name, Some(table)).await
    }

    pub async fn rows(&mut self, name: &str) -> SqlResult<Vec<(u64, i64)>> {
        let view = self.view().await?;
        view.table(name)?.map_or(Ok(Vec::new()), |table| scan(&*view, table.id))
    }

    /// Returns the indexes of the duplicates.
    pub async fn insert(&mut self, name: &str, rows: &[(u64, i64)]) -> SqlResult<Vec<usize>> {
        let table = self.table(name).await?;
        self.writer().insert(table, &rows.iter().map(|&(key, value)| keyed(key, value)).collect::<Vec<_>>()).await
    }

    /// SELECT .. WHERE key = .. FOR UPDATE
    pub async fn lock(&mut self, name: &str, key: u64) -> SqlResult<Option<i64>> {
        let table = self.table(name).await?;
        Ok(self.writer().lock_key(table, &key.to_be_bytes(), &|_| Ok(true)).await?.map(|found| value_of(&found.row)))
    }

    /// Returns the new value.
    pub async fn add(&mut self, name: &str, key: u64, amount: i64) -> SqlResult<Option<i64>> {
        let (table, Some(value)) = (self.table(name).await?, self.lock(name, key).await?) else { return Ok(None) };
        self.writer().update(table, &[keyed(key, value + amount)]).await?;
        Ok(Some(value + amount))
    }

    /// Scans for values that qualify, and returns the rows that it wrote.
    pub async fn add_where(&mut self, name: &str, wanted: fn(i64) -> bool, amount: i64) -> SqlResult<Vec<(u64, i64)>> {
        let table = self.table(name).await?;
        let view = self.inner.view_of(table, Lsn::ZERO).await?;
        let seen = scan(&*view, table)?.into_iter().filter(|&(_, value)| wanted(value));
        let seen = seen.map(|(key, value)| keyed(key, value)).collect();
        let locked = self.writer().lock_rows(table, view.lsn(), seen, &|row| Ok(wanted(value_of(row)))).await?;
        let pairs = locked.iter().map(|found| pair_of(&found.key, &found.row));
        let written: Vec<_> = pairs.map(|(key, value)| (key, value + amount)).collect();
        self.writer().update(table, &written.iter().map(|&(key, value)| keyed(key, value)).collect::<Vec<_>>()).await?;
        Ok(written)
    }

    /// Deletes the row, or gives it another key. Returns whether there was one.
    pub async fn remove(&mut self, name: &str, key: u64, moved_to: Option<u64>) -> SqlResult<bool> {
        let (table, Some(value)) = (self.table(name).await?, self.lock(name, key).await?) else { return Ok(false) };
        let new_key = moved_to.map(u64::to_be_bytes);
        self.writer().delete(table, &key.to_be_bytes(), new_key.as_ref().map(|key| &key[..])).await?;
        if let Some(key) = moved_to {
            assert_eq!(self.insert(name, &[(key, value)]).await?, [0usize; 0]);
        }
        Ok(true)
    }

    pub fn savepoint(&mut self) -> Savepoint {
        self.inner.savepoint()
    }

    pub async fn rollback_to(&mut self, savepoint: Savepoint) -> SqlResult<()> {
        self.inner.rollback_to(savepoint).await
    }

    /// Returns once the client would be told.
    pub async fn commit(self) -> SqlResult<Lsn> {
        let at = self.inner.commit().await?;
        self.primary.durable(at).await.map(|()| at)
    }
}
