//! A real store, and reports over its snapshots.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use async_trait::async_trait;
use freshet_env::Env;
use freshet_sql::memory::{Backlogs, Memory, RowReservation};
use freshet_sql::plan::{Helpers, Plans};
use freshet_sql::statement::{Context, QueryRows, Runtime, SessionState};
use freshet_store::{EngineKind, Snapshot, Store, StoreOptions};
use freshet_types::database::{Database, Isolation, Scan, Transaction, View, Zone};
use freshet_types::{
    Change, Column, KeyRange, Lsn, Op, SqlError, SqlResult, Table, TableId, Timestamp, Type, Value, WideRows, row,
};
use freshet_value::format::write_text;
use freshet_value::locale::Locale;
use sqlparser::ast::Statement;
use sqlparser::dialect::PostgreSqlDialect;
use sqlparser::parser::Parser;
use tempfile::TempDir;

use crate::Reports;

pub struct Fixture {
    pub store: Store,
    pub context: Context,
    pub reports: Arc<Reports>,
    /// Rows that queries have read from the store.
    pub read: Arc<AtomicUsize>,
    /// Without them nothing is cached, so every query reads the store.
    pub has_zones: bool,
    pub directory: TempDir,
}

impl Fixture {
    pub fn new(query_memory_bytes: u64) -> Fixture {
        Fixture::with_segments(query_memory_bytes, 0)
    }

    pub fn with_segments(query_memory_bytes: u64, segment_bytes: u64) -> Fixture {
        let (env, directory) = (Env::system(), TempDir::new().unwrap());
        let options = StoreOptions { memory_bytes: 256 << 20, engine: EngineKind::Rocks, segment_bytes };
        let store = Store::create(&env, &directory.path().join("store"), Lsn::FIRST, options).unwrap();
        let reports = Arc::new(Reports::new(query_memory_bytes, 4, &directory.path().join("spill")).unwrap());
        let answers = Backlogs::new(&env, directory.path().join("spill"), "answer");
        let memory = Memory::new(query_memory_bytes as usize, reports.reservation("sessions"), answers);
        let (database, helpers) = (Arc::new(Standby), Arc::new(Helpers::new(1)));
        let runtime =
            Runtime::new(env.random.clone(), database, reports.clone(), helpers, Arc::new(Plans::new(None, 0)), memory);
        let session = SessionState {
            transaction_time: Timestamp(1_700_000_000_000_000),
            read_only: true,
            after: Lsn::FIRST,
            ..SessionState::default()
        };
        let context = Context { session, statement_time: Timestamp(1_700_000_001_000_000), ..Context::new(runtime) };
        Fixture { store, context, reports, read: Arc::default(), has_zones: false, directory }
    }

    /// Defines a table whose first `key_columns` are its primary key.
    pub fn table(&self, name: &str, columns: &[(&str, Type)], key_columns: usize) -> Table {
        let column = |(index, &(name, ty)): (usize, &(&str, Type))| Column {
            name: name.to_owned(),
            ty,
            not_null: index < key_columns,
            default: None,
            missing: Value::Null,
            gap: 0,
            is_generated: false,
            computed: None,
            collation: None,
            declared: Default::default(),
            unreadable_type: None,
        };
        let table = Table {
            id: TableId(self.store.applied().0),
            name: name.to_owned(),
            columns: columns.iter().enumerate().map(column).collect(),
            primary_key: (0..key_columns).collect(),
            children: Vec::new(),
            indexes: Vec::new(),
            partitioning: None,
            view: None,
            excluded_columns: Vec::new(),
            state: Default::default(),
        };
        self.define(&table);
        table
    }

    pub fn define(&self, table: &Table) {
        self.commit(TableId::CATALOG, [(Table::catalog_key(&table.name), table.to_catalog_row())]);
    }

    pub fn insert(&self, table: &Table, rows: impl IntoIterator<Item = Vec<Value>>) {
        let encode = |values: Vec<Value>| {
            let mut bytes = Vec::new();
            row::encode(&values, &mut bytes);
            (table.key_of(&values), bytes)
        };
        self.commit(table.id, rows.into_iter().map(encode));
    }

    fn commit(&self, table: TableId, rows: impl IntoIterator<Item = (Vec<u8>, Vec<u8>)>) {
        let mut changes = Vec::new();
        rows.into_iter()
            .for_each(|(key, row)| Change { op: Op::Insert, table, key: &key, row: &row }.encode(&mut changes));
        let start = self.store.applied();
        let end = Lsn(start.0 + changes.len() as u64 + 1);
        self.store.apply(&[(start, changes.into())]).unwrap();
        self.store.publish(end, end).unwrap();
    }

    pub fn view(&self) -> Arc<dyn View> {
        self.view_by_row(self.store.snapshot())
    }

    /// It has no columns, so it is read row by row.
    pub fn view_by_row(&self, snapshot: Snapshot) -> Arc<dyn View> {
        Arc::new(Watched { view: snapshot, read: self.read.clone(), has_zones: self.has_zones })
    }

    pub async fn start(&self, sql: &str, parameters: &[(Type, Value)]) -> SqlResult<Box<dyn QueryRows>> {
        self.start_in(self.view(), sql, parameters)
    }

    fn start_in(&self, view: Arc<dyn View>, sql: &str, parameters: &[(Type, Value)]) -> SqlResult<Box<dyn QueryRows>> {
        self.context.runtime.query_engine.run(
            &parse(sql),
            parameters,
            view,
            &self.context,
            RowReservation::new(self.context.runtime.memory.clone(), false),
        )
    }

    pub async fn try_query(&self, sql: &str, parameters: &[(Type, Value)]) -> SqlResult<Vec<String>> {
        self.try_query_in(self.view(), sql, parameters).await
    }

    pub async fn try_query_in(
        &self,
        view: Arc<dyn View>,
        sql: &str,
        parameters: &[(Type, Value)],
    ) -> SqlResult<Vec<String>> {
        let (mut rows, mut lines) = (self.start_in(view, sql, parameters)?, Vec::new());
        while let Some(batch) = rows.next().await? {
            for row in batch {
                let cells = row.iter().zip(rows.columns()).map(|(value, column)| text(value, column.ty));
                lines.push(cells.collect::<Vec<_>>().join("|"));
            }
        }
        Ok(lines)
    }

    pub async fn query(&self, sql: &str) -> Vec<String> {
        self.try_query(sql, &[]).await.unwrap_or_else(|error| panic!("{sql}: {error:?}"))
    }

    pub async fn error(&self, sql: &str) -> SqlError {
        self.try_query(sql, &[]).await.expect_err(sql)
    }

    /// How many rows were read since the last call.
    pub fn take_read(&self) -> usize {
        self.read.swap(0, Ordering::Relaxed)
    }
}

pub fn parse(sql: &str) -> Statement {
    Parser::parse_sql(&PostgreSqlDialect {}, sql).unwrap().remove(0)
}

fn text(value: &Value, ty: Type) -> String {
    let mut text = Vec::new();
    if !value.is_null() {
        write_text(value, ty, &mut text, Locale::c());
    }
    String::from_utf8(text).unwrap()
}

/// Counts the rows that are read, and panics at one that holds this text.
struct Watched<T> {
    view: T,
    read: Arc<AtomicUsize>,
    has_zones: bool,
}

pub const POISON: &str = "poison";

impl View for Watched<Snapshot> {
    fn lsn(&self) -> Lsn {
        self.view.lsn()
    }

    fn table(&self, name: &str) -> SqlResult<Option<Arc<Table>>> {
        self.view.table(name)
    }

    fn tables(&self) -> SqlResult<Vec<Arc<Table>>> {
        self.view.tables()
    }

    fn get(&self, table: TableId, key: &[u8]) -> SqlResult<Option<Vec<u8>>> {
        self.view.get(table, key)
    }

    fn scan(&self, table: TableId, range: &KeyRange) -> SqlResult<Box<dyn Scan>> {
        Ok(Box::new(Watched { view: self.view.scan(table, range)?, read: self.read.clone(), has_zones: false }))
    }

    fn split(&self, table: TableId, range: &KeyRange, parts: usize) -> Vec<KeyRange> {
        self.view.split(table, range, parts)
    }

    fn zones(&self, table: TableId, range: &KeyRange) -> Vec<Zone> {
        if self.has_zones { self.view.zones(table, range) } else { Vec::new() }
    }

    fn tail(&self, table: TableId, range: &KeyRange, rows: usize) -> SqlResult<KeyRange> {
        self.view.tail(table, range, rows)
    }

    fn estimate_bytes(&self, table: TableId, range: &KeyRange) -> u64 {
        self.view.estimate_bytes(table, range)
    }

    fn wide_rows(&self) -> Option<Arc<WideRows>> {
        self.view.wide_rows()
    }
}

impl Scan for Watched<Box<dyn Scan>> {
    fn next(&mut self) -> SqlResult<Option<(&[u8], &[u8])>> {
        let next = self.view.next()?;
        assert!(!next.is_some_and(|(_, row)| row.ends_with(POISON.as_bytes())), "poisoned");
        self.read.fetch_add(next.is_some().into(), Ordering::Relaxed);
        Ok(next)
    }
}

struct Standby;

#[async_trait]
impl Database for Standby {
    fn begin(&self, _: Isolation) -> SqlResult<Box<dyn Transaction>> {
        Err(SqlError::unsupported("a transaction"))
    }

    fn is_replica(&self) -> bool {
        true
    }

    fn position(&self) -> SqlResult<Lsn> {
        Ok(Lsn::FIRST)
    }

    async fn durable(&self, _: Lsn) -> SqlResult<()> {
        Ok(())
    }
}
