//! Sends a replica its short queries, checks every answer, and counts what became of each.

use std::collections::{BTreeMap, HashMap};
use std::time::Duration;

use anyhow::Result;
use futures::TryStreamExt;
use parking_lot::Mutex;
use tokio::time::sleep;
use tokio_postgres::{Client, Statement};

use super::heartbeat::Sightings;
use super::requests::{KINDS, Query, Request, draw_kind};
use super::rows::Row;
use super::run::{Run, Schedule};
use super::values::{Parameter, printed, query_text};
use crate::node::{Node, RETRY_PAUSE};

/// A request that has waited this long for a connection is dropped, as an application's pool would.
const WAIT_MAX: Duration = Duration::from_secs(1);

/// One replica, and what has been seen of it.
pub struct Replica {
    pub node: Node,
    pub sightings: Sightings,
    schedule: Schedule,
    pub tally: Mutex<Tally>,
}

#[derive(Default)]
pub struct Tally {
    /// The right answers to each of [`KINDS`].
    pub answers: [Vec<Timing>; KINDS.len()],
    /// How long each right answer to a report took, by its name.
    pub reports: BTreeMap<&'static str, Vec<Duration>>,
    pub refused_requests: u64,
    /// The errors of requests and of reports, by SQLSTATE.
    pub errors: BTreeMap<String, Errors>,
}

#[derive(Clone, Copy)]
pub struct Timing {
    pub due: Duration,
    pub from_due: Duration,
    pub from_sent: Duration,
}

#[derive(Clone, Debug, serde::Serialize)]
pub struct Errors {
    pub count: u64,
    pub first: String,
}

impl Replica {
    pub fn new(node: Node, read_rate: u32) -> Replica {
        Replica { node, sightings: Sightings::default(), schedule: Schedule::new(read_rate), tally: Mutex::default() }
    }

    /// Counts an error by its SQLSTATE.
    pub fn note_error(&self, error: &anyhow::Error) {
        let state = error.downcast_ref::<tokio_postgres::Error>().and_then(tokio_postgres::Error::code);
        let state = state.map_or("no answer", |state| state.code()).to_owned();
        let mut tally = self.tally.lock();
        tally.errors.entry(state).or_insert_with(|| Errors { count: 0, first: format!("{error:#}") }).count += 1;
    }

    /// Connects for a reader, and tries again until that succeeds.
    pub async fn connect(&self) -> Client {
        loop {
            let connecting = async {
                let client = self.node.connect().await?;
                client.batch_execute("SET TimeZone = 'UTC'; SET DateStyle = 'ISO'").await?;
                anyhow::Ok(client)
            };
            match connecting.await {
                Ok(client) => return client,
                Err(error) => self.note_error(&error),
            }
            sleep(RETRY_PAUSE).await;
        }
    }

    /// Sends requests on one connection until the run is over.
    pub async fn read(&self, run: &Run, connection: u32) {
        let mut dice = run.dice(&[3, connection.into()]);
        let mut session = Session { client: self.connect().await, prepared: HashMap::new() };
        while let Some(due) = self.schedule.next(run).await {
            if run.now() - due > WAIT_MAX {
                continue;
            }
            let kind = draw_kind(&mut dice);
            let request = (KINDS[kind].draw)(run, &mut dice);
            let (horizon, sent) = (self.sightings.horizon(), run.now());
            match session.ask(&request.query).await {
                Ok(rows) => {
                    let timing = Timing { due, from_due: run.now() - due, from_sent: run.now() - sent };
                    if self.check(run, &request, horizon, &rows) {
                        self.tally.lock().answers[kind].push(timing);
                    }
                }
                Err(error) => {
                    self.note_error(&error);
                    self.tally.lock().refused_requests += 1;
                    if session.client.is_closed() {
                        session = Session { client: self.connect().await, prepared: HashMap::new() };
                    }
                }
            }
        }
    }

    /// Whether the rows are right at some revision that the replica may show. Fails the run if not.
    fn check(&self, run: &Run, request: &Request, horizon: Duration, rows: &[Row]) -> bool {
        let revisions = run.ledger.acknowledged_before(request.key, horizon)..=run.ledger.sent(request.key);
        let is_right = revisions.clone().any(|revision| (request.answer)(revision) == rows);
        if !is_right {
            let (node, query, oldest) = (&self.node, &request.query, (request.answer)(*revisions.start()));
            run.note_wrong(format!(
                "{node} answered {query:?} with {rows:?}, which is right at none of revisions {revisions:?}; \
                 the first has {oldest:?}"
            ));
        }
        is_right
    }
}

struct Session {
    client: Client,
    prepared: HashMap<&'static str, Statement>,
}

impl Session {
    async fn ask(&mut self, query: &Query) -> Result<Vec<Row>> {
        match query {
            Query::Text(sql) => Ok(query_text(&self.client, sql).await?),
            Query::Prepared(sql, parameters) => {
                if !self.prepared.contains_key(sql) {
                    self.prepared.insert(sql, self.client.prepare(sql).await?);
                }
                let rows = self.client.query_raw(&self.prepared[sql], parameters.iter().cloned().map(Parameter));
                printed(&rows.await?.try_collect::<Vec<_>>().await?)
            }
        }
    }
}
