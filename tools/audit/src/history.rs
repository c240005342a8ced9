//! All that the clients sent and got back. Times are the recorder's own, since it began. Nodes are
//! numbered: 0 is the primary, which is whichever voter leads, and the nodes that are only read follow.

use std::collections::BTreeSet;
use std::fs::File;
use std::io::{self, BufReader, BufWriter, Write};
use std::path::Path;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::statement::{Statement, Table};

pub const PRIMARY: usize = 0;

#[derive(Clone, Debug, Default)]
pub struct History(pub Vec<Event>);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Event {
    /// The tables are made, and every node shows them.
    Began {
        nodes: usize,
        writers: usize,
    },
    Wrote(Transaction),
    Read(Snapshot),
    /// A call failed. It has a SQLSTATE if the node itself said so.
    Failed {
        node: usize,
        at: Duration,
        state: Option<String>,
        message: String,
    },
    /// Whoever breaks the nodes may say when a new process is about to start.
    Restarted {
        node: usize,
        at: Duration,
    },
    /// The same may say how much memory a process has had at most.
    Weighed {
        process: String,
        peak_bytes: u64,
        budget_bytes: u64,
    },
    /// After the faults, a job was kept open until every node showed this later commit, or for as long
    /// as there was patience.
    HeldOpen {
        ticket: i64,
        until: Duration,
    },
    /// The primary's list of commits, once all writing is over. It settles the unknown outcomes.
    Ended {
        order: Vec<Ticket>,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Ticket {
    pub number: i64,
    pub transaction: i64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Transaction {
    pub id: i64,
    pub is_job: bool,
    /// Each statement that was answered, with its count of rows.
    pub statements: Vec<(Statement, u64)>,
    pub ticket: Option<i64>,
    /// `None` if COMMIT was never sent.
    pub commit_sent: Option<Duration>,
    /// `None` after a COMMIT means that the outcome is unknown.
    pub acknowledged: Option<Duration>,
}

/// What one read-only transaction saw.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Snapshot {
    pub node: usize,
    pub began: Duration,
    pub ended: Duration,
    pub ticket: Ticket,
    pub tables: Vec<(Table, Digest)>,
}

/// Stands for every cell of a table, in any order of rows.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Digest {
    pub rows: u64,
    pub hash: u64,
}

impl Digest {
    /// A row is its cells as text, with `|` between them.
    pub fn add(&mut self, row: &str) {
        *self = Digest { rows: self.rows + 1, hash: self.hash.wrapping_add(xxh3_64(row.as_bytes())) };
    }
}

/// How much a history has put to the test.
#[derive(Clone, Debug, Default)]
pub struct Tally {
    pub commits: usize,
    pub job_commits: usize,
    pub aborts: usize,
    pub unknown_outcomes: usize,
    /// These four count only statements of acknowledged transactions.
    pub rollbacks_to_savepoints: usize,
    pub key_changes: usize,
    pub schema_changes: usize,
    pub repeatable_reads: usize,
    pub snapshots: usize,
    /// How many different commits each node was seen at.
    pub states: Vec<usize>,
    pub failed_calls: usize,
    /// Between one acknowledged commit and the next. It is only reported, never judged.
    pub longest_write_pause: Duration,
}

impl Tally {
    /// Whether a history without violations means anything.
    pub fn is_enough(&self) -> bool {
        let kinds =
            [self.job_commits, self.aborts, self.rollbacks_to_savepoints, self.key_changes, self.schema_changes];
        self.commits >= 200 && kinds.iter().all(|&count| count >= 5) && self.states.iter().all(|&count| count >= 20)
    }
}

impl History {
    pub fn transactions(&self) -> impl Iterator<Item = &Transaction> {
        self.0.iter().filter_map(|event| if let Event::Wrote(transaction) = event { Some(transaction) } else { None })
    }

    pub fn snapshots(&self) -> impl Iterator<Item = &Snapshot> {
        self.0.iter().filter_map(|event| if let Event::Read(snapshot) = event { Some(snapshot) } else { None })
    }

    /// How many nodes and writers there are.
    pub fn shape(&self) -> (usize, usize) {
        if let Some(&Event::Began { nodes, writers }) = self.0.first() { (nodes, writers) } else { (0, 0) }
    }

    pub fn tally(&self) -> Tally {
        let acknowledged = || self.transactions().filter(|transaction| transaction.acknowledged.is_some());
        let statements = |wanted: fn(&Statement, u64) -> bool| {
            acknowledged().flat_map(|it| &it.statements).filter(|(statement, rows)| wanted(statement, *rows)).count()
        };
        let states = |node| {
            let tickets = self.snapshots().filter(|snapshot| snapshot.node == node).map(|snapshot| snapshot.ticket);
            tickets.collect::<BTreeSet<_>>().len()
        };
        let (commits, sent) = (acknowledged().count(), self.transactions().filter_map(|it| it.commit_sent).count());
        let times = Vec::from_iter(BTreeSet::from_iter(self.transactions().filter_map(|it| it.acknowledged)));
        Tally {
            longest_write_pause: times.windows(2).map(|pair| pair[1] - pair[0]).max().unwrap_or_default(),
            commits,
            job_commits: acknowledged().filter(|transaction| transaction.is_job).count(),
            aborts: self.transactions().count() - sent,
            unknown_outcomes: sent - commits,
            rollbacks_to_savepoints: statements(|statement, _| matches!(statement, Statement::RollbackTo(_))),
            key_changes: statements(|statement, rows| matches!(statement, Statement::Move { .. }) && rows > 0),
            schema_changes: statements(|statement, _| statement.is_ddl()),
            repeatable_reads: statements(|statement, _| *statement == Statement::RepeatableRead),
            snapshots: self.snapshots().count(),
            states: (0..self.shape().0).map(states).collect(),
            failed_calls: self.0.iter().filter(|event| matches!(event, Event::Failed { .. })).count(),
        }
    }

    /// One event to a line, as JSON.
    pub fn save(&self, path: &Path) -> io::Result<()> {
        let mut file = BufWriter::new(File::create(path)?);
        for event in &self.0 {
            serde_json::to_writer(&mut file, event)?;
            writeln!(file)?;
        }
        file.flush()
    }

    pub fn load(path: &Path) -> io::Result<History> {
        let events = serde_json::Deserializer::from_reader(BufReader::new(File::open(path)?)).into_iter();
        Ok(History(events.collect::<Result<_, _>>()?))
    }
}
