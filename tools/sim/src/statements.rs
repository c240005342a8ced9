//! The statements that clients draw from, made of the calls that the SQL front would make. Each
//! notes what it wrote, and what it was told stood there before.

use std::sync::Arc;

use bytes::Bytes;
use freshet_types::database::{KeyedRow, TableLock, Transaction, Writer};
use freshet_types::{Column, KeyRange, Lsn, SqlError, SqlResult, SqlState, Table, TableId, Type, Value};

use crate::Event;
use crate::checks::prefix;
use crate::scene::Scene;
use crate::state::{HEAP, HOT, RECEIPTS, SCRATCH, Stamp, State, TABLES, WIDE, Write};

const HOT_KEYS: usize = 3;
/// Each client has this many keys of its own, and sometimes strays into another's.
const KEYS_PER_CLIENT: usize = 12;

/// One open transaction.
pub struct Session {
    scene: Arc<Scene>,
    client: u8,
    pub transaction: Box<dyn Transaction>,
    pub number: u32,
    /// Those that no rollback has undone.
    pub writes: Vec<Write>,
    serial: u32,
}

#[derive(Clone, Copy)]
struct Target {
    name: &'static str,
    id: TableId,
}

impl Session {
    pub fn new(scene: Arc<Scene>, client: u8, transaction: Box<dyn Transaction>) -> Session {
        let number = scene.history.lock().new_transaction();
        Session { scene, client, transaction, number, writes: Vec::new(), serial: 0 }
    }

    pub async fn create_tables(&mut self) -> SqlResult<()> {
        for name in TABLES {
            self.open(name).await?;
        }
        Ok(())
    }

    pub async fn leave_receipt(&mut self) -> SqlResult<()> {
        if self.writes.iter().any(|write| matches!(write, Write::Row { table: RECEIPTS, .. })) {
            return Ok(());
        }
        let receipts = self.open(RECEIPTS).await?;
        self.upsert(receipts, vec![self.client]).await
    }

    pub async fn any_statement(&mut self, is_job: bool) -> SqlResult<()> {
        let scene = self.scene.clone();
        let name = scene.pick(&[HOT, HEAP, SCRATCH, WIDE, WIDE, if is_job { WIDE } else { HOT }]);
        if scene.chance(if name == SCRATCH { 0.25 } else { 0.005 }) {
            return self.redefine(name).await;
        }
        let (target, rows) = (self.open(name).await?, 1 + scene.below(if is_job { 8 } else { 2 }));
        match scene.below(20) {
            0..5 => self.insert_many(target, rows).await,
            5..9 => self.rewrite_range(target, rows).await,
            9..11 => self.delete_range(target, rows).await,
            11 if is_job => self.read_own_writes().await,
            _ if name == HEAP => self.delete_range(target, rows).await,
            11..16 => self.upsert(target, self.any_key(name)).await,
            16..18 => self.move_row(target).await,
            18 => self.delete_and_insert(target).await,
            _ => self.lock(target, &self.any_key(name)).await.map(drop),
        }
    }

    /// Locks the table for writing, and creates it if it is missing.
    async fn open(&mut self, name: &'static str) -> SqlResult<Target> {
        let mut table = self.writer().lock_table(name, TableLock::Shared).await?;
        if table.is_none() {
            table = self.writer().lock_table(name, TableLock::Exclusive).await?;
        }
        let id = match table {
            Some(table) => table.id,
            None => self.replace(name).await?,
        };
        Ok(Target { name, id })
    }

    async fn redefine(&mut self, name: &'static str) -> SqlResult<()> {
        match (self.writer().lock_table(name, TableLock::Exclusive).await?, self.scene.below(3)) {
            (Some(_), 0) => self.define(name, None).await,
            (Some(table), 1) => {
                let (mut table, name_of_column) = (Table::clone(&table), format!("c{}", self.number));
                let column = Column {
                    name: name_of_column,
                    ty: Type::Int8,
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
                table.columns.push(column);
                self.define(name, Some(table)).await
            }
            _ => self.replace(name).await.map(drop),
        }
    }

    /// CREATE TABLE, or TRUNCATE.
    async fn replace(&mut self, name: &'static str) -> SqlResult<TableId> {
        let id = self.writer().new_table_id()?;
        self.define(name, Some(Table::new(id, name))).await?;
        Ok(id)
    }

    async fn define(&mut self, name: &'static str, table: Option<Table>) -> SqlResult<()> {
        self.writer().define_table(name, table.clone()).await?;
        self.writes.push(Write::Define { name, table: table.map(Arc::new) });
        Ok(())
    }

    /// INSERT .. ON CONFLICT DO NOTHING
    async fn insert_many(&mut self, target: Target, rows: usize) -> SqlResult<()> {
        let mut key = || if target.name == HEAP { self.writer().new_hidden_key() } else { self.any_key(target.name) };
        let keys = (0..rows).map(|_| key()).collect();
        self.insert(target, keys).await.map(drop)
    }

    async fn upsert(&mut self, target: Target, key: Vec<u8>) -> SqlResult<()> {
        match self.lock(target, &key).await? {
            Some(old) => self.update(target, vec![old]).await,
            None => self.insert_unique(target, key).await,
        }
    }

    async fn move_row(&mut self, target: Target) -> SqlResult<()> {
        let (from, to) = (self.any_key(target.name), self.any_key(target.name));
        let Some(old) = self.lock(target, &from).await?.filter(|_| from != to) else { return Ok(()) };
        self.delete(target, old, Some(&to)).await?;
        self.insert_unique(target, to).await.inspect(|()| self.scene.count(Event::KeyChange))
    }

    async fn delete_and_insert(&mut self, target: Target) -> SqlResult<()> {
        let key = self.any_key(target.name);
        let Some(old) = self.lock(target, &key).await? else { return Ok(()) };
        self.delete(target, old, None).await?;
        self.insert_unique(target, key).await
    }

    async fn rewrite_range(&mut self, target: Target, rows: usize) -> SqlResult<()> {
        let locked = self.lock_range(target, rows).await?;
        self.update(target, locked).await
    }

    async fn delete_range(&mut self, target: Target, rows: usize) -> SqlResult<()> {
        for old in self.lock_range(target, rows).await? {
            self.delete(target, old, None).await?;
        }
        Ok(())
    }

    async fn read_own_writes(&mut self) -> SqlResult<()> {
        let view = self.transaction.view(Lsn::ZERO).await?;
        let verdict = prefix::check_own(&self.scene.history.lock(), view.lsn(), &self.writes, &State::read(&*view)?);
        self.scene.report(verdict);
        Ok(())
    }

    async fn lock(&mut self, target: Target, key: &[u8]) -> SqlResult<Option<KeyedRow>> {
        self.writer().lock_key(target.id, key, &|_| Ok(true)).await
    }

    async fn lock_range(&mut self, target: Target, rows: usize) -> SqlResult<Vec<KeyedRow>> {
        let start = if target.name == HEAP { Vec::new() } else { self.any_key(target.name) };
        let view = self.transaction.view_of(target.id, Lsn::ZERO).await?;
        let (mut scan, mut seen) = (view.scan(target.id, &KeyRange { start, end: None })?, Vec::new());
        while let Some((key, row)) = scan.next()?.filter(|_| seen.len() < rows) {
            seen.push(KeyedRow { key: key.to_vec(), row: row.to_vec() });
        }
        self.writer().lock_rows(target.id, view.lsn(), seen, &|_| Ok(true)).await
    }

    async fn insert_unique(&mut self, target: Target, key: Vec<u8>) -> SqlResult<()> {
        match self.insert(target, vec![key]).await? {
            0 => Ok(()),
            _ => Err(SqlError::new(SqlState::UNIQUE_VIOLATION, "the key is taken")),
        }
    }

    /// Returns how many keys were taken already.
    async fn insert(&mut self, target: Target, keys: Vec<Vec<u8>>) -> SqlResult<usize> {
        let rows: Vec<_> = keys.into_iter().map(|key| self.new_row(key)).collect();
        let duplicates = self.writer().insert(target.id, &rows).await?;
        for (_, new) in rows.into_iter().enumerate().filter(|(index, _)| !duplicates.contains(index)) {
            self.wrote(target, new.key, None, Some(new.row));
        }
        Ok(duplicates.len())
    }

    async fn update(&mut self, target: Target, locked: Vec<KeyedRow>) -> SqlResult<()> {
        let rows: Vec<_> = locked.iter().map(|old| self.new_row(old.key.clone())).collect();
        self.writer().update(target.id, &rows).await?;
        for (old, new) in locked.into_iter().zip(rows) {
            self.wrote(target, new.key, Some(old.row), Some(new.row));
        }
        Ok(())
    }

    async fn delete(&mut self, target: Target, old: KeyedRow, moved_to: Option<&[u8]>) -> SqlResult<()> {
        self.writer().delete(target.id, &old.key, moved_to).await?;
        self.wrote(target, old.key, Some(old.row), None);
        Ok(())
    }

    fn wrote(&mut self, target: Target, key: Vec<u8>, before: Option<Vec<u8>>, after: Option<Vec<u8>>) {
        let (key, before, after) = (key.into(), before.map(Bytes::from), after.map(Bytes::from));
        self.writes.push(Write::Row { table: target.name, key, before, after });
    }

    fn any_key(&self, table: &str) -> Vec<u8> {
        let scene = &self.scene;
        let key = match table {
            HOT => scene.below(HOT_KEYS),
            _ if scene.chance(0.2) => scene.below(usize::from(scene.plan.clients) * KEYS_PER_CLIENT),
            _ => usize::from(self.client) * KEYS_PER_CLIENT + scene.below(KEYS_PER_CLIENT),
        };
        vec![key as u8]
    }

    fn new_row(&mut self, key: Vec<u8>) -> KeyedRow {
        self.serial += 1;
        let words = self.scene.below(if self.scene.chance(0.02) { 100 } else { 4 });
        let padding = (0..words).flat_map(|_| self.scene.world.random(u64::MAX).to_be_bytes());
        KeyedRow { key, row: Stamp { transaction: self.number, serial: self.serial }.row(padding) }
    }

    fn writer(&mut self) -> &mut dyn Writer {
        self.transaction.writer().expect("the primary takes writes")
    }
}
