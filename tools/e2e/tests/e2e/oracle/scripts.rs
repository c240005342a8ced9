//! Plays the sqllogictest scripts of `tests/sql`, each on empty databases.
//!
//! A script states rows, row counts and SQLSTATEs, and every system must give them. Tags, column names,
//! column types and the transaction's state are not written down: they must be PostgreSQL's. Where we differ
//! on purpose, the record is marked `onlyif freshet`. `RECORD=1` first writes PostgreSQL's answers into the
//! scripts.

use std::path::Path;
use std::sync::{Arc, Mutex};

use async_trait::async_trait;
use futures::StreamExt;
use sqllogictest::{
    AsyncDB, DBOutput, DefaultColumnType, ExpectedError, MakeConnection, QueryExpect, Record, RecordOutput, Runner,
    StatementExpect, default_normalizer, default_validator, parse_file, strict_column_validator,
    update_record_with_output,
};
use tokio_postgres::types::Type;

use super::session::{Refusal, Reply, Session};
use super::{files_in, primaries};
use crate::harness::Postgres;

const SCRIPTS_AT_ONCE: usize = 4;

/// What a script does not state about the last reply.
type Shape = Arc<Mutex<Option<String>>>;

struct Connection {
    engine: &'static str,
    session: Session,
    shape: Shape,
}

#[async_trait]
impl AsyncDB for Connection {
    type Error = Refusal;
    type ColumnType = DefaultColumnType;

    async fn run(&mut self, sql: &str) -> Result<DBOutput<DefaultColumnType>, Refusal> {
        let Reply { columns, mut rows, tag, error, state } = self.session.ask(sql).await;
        *self.shape.lock().unwrap() = Some(format!("tag {tag:?}, state {state}, columns {columns:?}"));
        if let Some(error) = error {
            return Err(error);
        }
        let Some(columns) = columns else {
            return Ok(DBOutput::StatementComplete(tag.rsplit(' ').next().unwrap().parse().unwrap_or(0)));
        };
        rows.iter_mut().flatten().filter(|value| value.is_empty()).for_each(|value| *value = "(empty)".to_owned());
        Ok(DBOutput::Rows { types: columns.iter().map(|&(_, oid)| column_type(oid)).collect(), rows })
    }

    async fn shutdown(&mut self) {}

    fn engine_name(&self) -> &str {
        self.engine
    }

    fn error_sql_state(error: &Refusal) -> Option<String> {
        Some(error.sqlstate.clone())
    }
}

fn column_type(oid: u32) -> DefaultColumnType {
    match Type::from_oid(oid) {
        Some(Type::INT2 | Type::INT4 | Type::INT8) => DefaultColumnType::Integer,
        Some(Type::FLOAT4 | Type::FLOAT8 | Type::NUMERIC) => DefaultColumnType::FloatingPoint,
        _ => DefaultColumnType::Text,
    }
}

fn runner(
    engine: &'static str,
    address: &str,
    database: &str,
    shape: &Shape,
) -> Runner<Connection, impl MakeConnection<Conn = Connection>> {
    Runner::new(move || async move {
        Ok(Connection { engine, session: Session::open(address, database).await, shape: shape.clone() })
    })
}

async fn new_database(postgres: &Postgres, script: &Path, purpose: &str) -> String {
    let name = format!("{purpose} {}", script.file_stem().unwrap().display());
    postgres.create_database(&name).await;
    name
}

/// Returns each wrong answer.
async fn play(script: &Path, postgres: &Postgres) -> Vec<String> {
    let (database, primaries, shape) =
        (new_database(postgres, script, "play").await, primaries().await, Shape::default());
    let mut runners = vec![("PostgreSQL", runner("postgres", &postgres.address, &database, &shape))];
    runners
        .extend(primaries.iter().map(|(name, node)| (*name, runner("freshet", &node.sql_address, "freshet", &shape))));

    let mut wrong = Vec::new();
    for record in parse_file(script).unwrap() {
        let mut reference = None;
        for (name, runner) in &mut runners {
            let outcome = runner.run_async(record.clone()).await;
            let shape = shape.lock().unwrap().take();
            let complaint = match (outcome, shape) {
                (Err(error), _) => error.to_string(),
                (_, Some(shape)) if *reference.get_or_insert(shape.clone()) != shape => {
                    format!("{}\n{record}gives  {shape}\nnot    {}\n", script.display(), reference.as_ref().unwrap())
                }
                _ => continue,
            };
            wrong.push(format!("{name}: {complaint}"));
        }
    }
    wrong
}

async fn record(script: &Path, postgres: &Postgres) {
    let (database, shape) = (new_database(postgres, script, "record").await, Shape::default());
    let (mut runner, mut text) = (runner("postgres", &postgres.address, &database, &shape), String::new());
    for old in parse_file(script).unwrap() {
        let output = runner.apply_record(old.clone()).await;
        let new = update_record_with_output(
            &old,
            &output,
            " ",
            default_validator,
            default_normalizer,
            strict_column_validator,
        );
        let mut record = new.unwrap_or(old);
        if let RecordOutput::Statement { error: Some(error), .. } | RecordOutput::Query { error: Some(error), .. } =
            output
            && let Record::Statement { expected: StatementExpect::Error(expected), .. }
            | Record::Query { expected: QueryExpect::Error(expected), .. } = &mut record
        {
            *expected = ExpectedError::SqlState(error.downcast_ref::<Refusal>().unwrap().sqlstate.clone());
        }
        text += &format!("{record}\n");
    }
    std::fs::write(script, text.trim_end().to_owned() + "\n").unwrap();
}

#[tokio::test]
async fn every_script_gets_the_same_answers_as_on_postgres() {
    let postgres = Postgres::start().await;
    let plays = futures::stream::iter(files_in("sql")).map(async |script| {
        if std::env::var_os("RECORD").is_some() {
            record(&script, &postgres).await;
        }
        play(&script, &postgres).await
    });
    let wrong = plays.buffered(SCRIPTS_AT_ONCE).concat().await;
    assert!(wrong.is_empty(), "{}\n{} wrong answers", wrong.join("\n"), wrong.len());
}
