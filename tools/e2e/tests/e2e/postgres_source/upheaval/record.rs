//! What the source held after each commit, what the replicas answered, and the comparison of the two.

use std::collections::BTreeMap;
use std::fmt;
use std::hash::{DefaultHasher, Hash, Hasher};

use tokio_postgres::error::SqlState;
use tokio_postgres::{Client, Error, SimpleQueryMessage};

use super::statements::TABLES;

/// Of the commits that led up to a wrong answer.
const COMMITS_SHOWN: usize = 6;

pub type Row = Vec<Option<String>>;

pub struct Rows {
    pub columns: Vec<String>,
    pub rows: Vec<Row>,
}

impl Rows {
    pub async fn of(client: &Client, query: &str) -> Result<Rows, Error> {
        let mut all = Rows { columns: Vec::new(), rows: Vec::new() };
        for message in client.simple_query(query).await? {
            match message {
                SimpleQueryMessage::RowDescription(columns) => {
                    all.columns = columns.iter().map(|it| it.name().to_owned()).collect()
                }
                SimpleQueryMessage::Row(row) => {
                    all.rows.push((0..row.len()).map(|at| row.get(at).map(str::to_owned)).collect())
                }
                _ => {}
            }
        }
        Ok(all)
    }
}

/// A table's contents in brief, whatever the order of its rows.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Digest {
    columns: String,
    rows: usize,
    sum: u64,
}

impl Digest {
    pub fn of(Rows { columns, rows }: &Rows) -> Digest {
        let hash = |row: &Row| {
            let mut hasher = DefaultHasher::new();
            row.hash(&mut hasher);
            hasher.finish()
        };
        Digest { columns: columns.join(", "), rows: rows.len(), sum: rows.iter().map(hash).fold(0, u64::wrapping_add) }
    }
}

struct Commit {
    /// `None` if there was no such table.
    contents: Option<Digest>,
    statements: String,
}

#[derive(Default)]
pub struct Record {
    /// For each table, by the clock's tick.
    commits: BTreeMap<&'static str, BTreeMap<u64, Commit>>,
    answers: Vec<(&'static str, u64, Option<Digest>)>,
    refusals: u64,
    failures: Vec<String>,
}

impl Record {
    pub async fn begin(source: &Client) -> Record {
        let mut record = Record::default();
        for table in TABLES {
            let rows = Rows::of(source, &format!("SELECT * FROM {table}")).await.unwrap();
            record.note_commit(table, 0, Some(Digest::of(&rows)), "the beginning".into());
        }
        record
    }

    pub fn commits(&self) -> u64 {
        self.commits.values().filter_map(|commits| commits.keys().next_back()).max().copied().unwrap_or(0)
    }

    pub fn has_failures(&self) -> bool {
        !self.failures.is_empty()
    }

    pub fn note_commit(&mut self, table: &'static str, tick: u64, contents: Option<Digest>, statements: String) {
        self.commits.entry(table).or_default().insert(tick, Commit { contents, statements });
    }

    pub fn note_failure(&mut self, failure: String) {
        self.failures.push(failure);
    }

    /// A writer notes its commit before it makes it, so the record has all that a replica can show.
    pub fn note_answer(&mut self, table: &'static str, tick: u64, answer: Option<Digest>) {
        self.failures.extend(self.fault_in(table, tick, &answer));
        self.answers.push((table, tick, answer));
    }

    /// Returns whether the error is one by which a replica may refuse a table.
    pub fn note_refusal(&mut self, error: &Error) -> bool {
        let reasons =
            [SqlState::OBJECT_IN_USE, SqlState::T_R_SERIALIZATION_FAILURE, SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE];
        let is_refusal = error.code().is_some_and(|code| reasons.contains(code));
        self.refusals += u64::from(is_refusal);
        is_refusal
    }

    fn fault_in(&self, table: &str, tick: u64, answer: &Option<Digest>) -> Option<String> {
        let commits = &self.commits[table];
        let (_, held) = commits.range(..=tick).next_back().expect("each table is noted at the beginning");
        (held.contents != *answer).then(|| {
            let mut shown: Vec<_> = commits.range(..=tick).rev().take(COMMITS_SHOWN).collect();
            shown.reverse();
            let line = |(tick, commit): (&u64, &Commit)| {
                format!("\n  {tick}: {}\n    {:?}", commit.statements, commit.contents)
            };
            let history: String = shown.into_iter().chain(commits.range(tick + 1..).take(2)).map(line).collect();
            format!("at tick {tick}, a replica showed {table} as {answer:?}. On the source:{history}")
        })
    }

    #[track_caller]
    pub fn check(&self) {
        let wrong = self.answers.iter().filter_map(|(table, tick, answer)| self.fault_in(table, *tick, answer));
        let first: Vec<_> = self.failures.iter().cloned().chain(wrong).take(2).collect();
        assert!(first.is_empty(), "{}", first.join("\n\n"));
    }
}

impl fmt::Display for Record {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} commits, {} answers, {} refusals", self.commits(), self.answers.len(), self.refusals)
    }
}
