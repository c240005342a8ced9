//! One source, followed through both front ends at once. Sessions take turns at random writes, migrations, savepoints and
//! prepared transactions, while the source crashes and decoders are killed. After each commit, both replicas must have
//! the source's rows in every table that they answer for. After each round, they must answer for all.
//!
//! `make front-ends MINUTES=60` runs for longer.

use std::time::{Duration, Instant};

use rand::prelude::*;
use tokio_postgres::Client;

use super::super::{Trio, decoder_at};
use super::WRITERS;
use super::statements::{self, Identity, TABLES};
use crate::harness::{Node, Postgres, sql, wait_for};

const STEPS_OF_A_ROUND: usize = 250;
const RETAIN: [&str; 2] = ["--retain", "128MB"];

struct Stage {
    /// Its decoder reads the WAL.
    trio: Trio,
    logical_decoder: Node,
    logical_replica: Node,
    /// Each is in a transaction, with this many savepoints, and may have rolled back to one.
    sessions: Vec<(Client, usize)>,
    prepared: Vec<String>,
    comparisons: u64,
    crashes: u64,
}

#[tokio::test]
async fn both_front_ends_give_the_sources_tables() {
    let setting = |name| std::env::var(name).ok().map(|value| value.parse::<u64>().expect(name));
    let (seed, minutes) = (setting("UPHEAVAL_SEED").unwrap_or(1), setting("UPHEAVAL_MINUTES").unwrap_or(0));
    let (mut dice, deadline) = (StdRng::seed_from_u64(seed), Instant::now() + Duration::from_secs(60 * minutes));
    let mut stage = Stage::start().await;
    for round in 1.. {
        stage.connect().await;
        for _ in 0..STEPS_OF_A_ROUND {
            stage.step(&mut dice).await;
        }
        stage.settle().await;
        let [copies, logical_copies] =
            [&stage.trio.decoder, &stage.logical_decoder].map(|it| it.log().matches("has been copied").count());
        println!(
            "seed {seed}, round {round}: {} tables compared, {} crashes, {copies} and {logical_copies} copies of a table",
            stage.comparisons, stage.crashes
        );
        let whole_copies = stage.trio.decoder.log().matches("the copy is whole").count();
        assert_eq!(whole_copies, 1, "a whole copy would hide a mistake");
        if Instant::now() >= deadline {
            return;
        }
    }
}

impl Stage {
    async fn start() -> Stage {
        let settings = ["wal_level=logical", "max_wal_size=128MB", "max_prepared_transactions=8", "wal_compression=on"];
        let postgres = Postgres::start_with(&settings).await;
        let kinds = Identity::ALL.iter().cycle();
        let tables = TABLES.iter().zip(kinds).map(|(name, kind)| statements::create(name, *kind));
        sql(&postgres.connect().await, &[statements::types()].into_iter().chain(tables).collect::<String>()).await;
        let [mut decoder, mut logical_decoder] = ["wal", "pgoutput"]
            .map(|read| decoder_at(&postgres.address, &[RETAIN, ["--read", read], ["--slot", read]].concat()));
        decoder.restart().await;
        logical_decoder.restart().await;
        let (replica, logical_replica) =
            (Node::replica(&[&decoder], &RETAIN).await, Node::replica(&[&logical_decoder], &RETAIN).await);
        let (trio, sessions, prepared) = (Trio { replica, decoder, postgres }, Vec::new(), Vec::new());
        Stage { trio, logical_decoder, logical_replica, sessions, prepared, comparisons: 0, crashes: 0 }
    }

    /// Nobody else runs while a session waits for a lock, so it soon gives up.
    async fn session(&self, statements: &str) -> Client {
        let session = self.trio.postgres.connect().await;
        sql(&session, "SET lock_timeout = '10ms'").await;
        sql(&session, statements).await;
        session
    }

    async fn connect(&mut self) {
        self.sessions.clear();
        for _ in 0..WRITERS {
            self.sessions.push((self.session("BEGIN").await, 0));
        }
    }

    async fn step(&mut self, dice: &mut StdRng) {
        let (writer, table) = (dice.random_range(0..WRITERS), *TABLES.choose(dice).unwrap());
        let (session, depth) = &mut self.sessions[writer as usize];
        let (roll, found) = (dice.random_range(0..200), statements::describe(session, table).await);
        let statement = match (roll, &found) {
            (0..110, Some(found)) => statements::write(table, found, writer, roll < 40, dice),
            (110..114, Some(found)) => statements::migration(table, found, dice),
            (0..114, None) => statements::create_any(table, dice),
            (114..136, _) => {
                *depth += 1;
                format!("SAVEPOINT s{depth}")
            }
            (136..148, _) if *depth > 0 => {
                *depth = dice.random_range(1..=*depth);
                format!("ROLLBACK TO s{depth}")
            }
            (148..152, _) if *depth > 0 => {
                *depth = dice.random_range(0..*depth);
                format!("RELEASE s{}", *depth + 1)
            }
            (152..182, _) => {
                let name = format!("'p{}'", dice.random::<u32>());
                let prepares = roll < 158 && self.prepared.len() < 2;
                let end = if prepares {
                    &format!("PREPARE TRANSACTION {name}")
                } else {
                    ["ROLLBACK", "COMMIT"][usize::from(roll > 160)]
                };
                sql(session, end).await;
                sql(session, "BEGIN").await;
                *depth = 0;
                self.prepared.extend(prepares.then_some(name));
                return self.compare_what_is_answered(dice).await;
            }
            (182..192, _) if let Some(name) = self.prepared.pop() => {
                self.trio.run(&format!("{} PREPARED {name}", if roll < 190 { "COMMIT" } else { "ROLLBACK" })).await;
                return self.compare_what_is_answered(dice).await;
            }
            (192..194, Some(found)) => {
                let _ = self.session("").await.batch_execute(&statements::maintenance(table, found, dice)).await;
                return;
            }
            (194, _) => {
                return drop(self.trio.run(["CHECKPOINT", "SELECT pg_switch_wal()"].choose(dice).unwrap()).await);
            }
            (195 | 196, _) => return self.trio.decoder.restart().await,
            (197, _) => return self.logical_decoder.restart().await,
            (198, _) => {
                self.trio.postgres.restart().await;
                self.crashes += 1;
                return self.connect().await;
            }
            _ => return,
        };
        if session.batch_execute(&statement).await.is_err() {
            sql(session, &if *depth > 0 { format!("ROLLBACK TO s{depth}") } else { "ROLLBACK; BEGIN".into() }).await;
        }
    }

    async fn compare_what_is_answered(&mut self, dice: &mut StdRng) {
        // Without a wait, several changes of the catalog may fall between two readings.
        if dice.random_bool(0.3) {
            return;
        }
        let source = self.session("").await;
        for (read, replica) in [("wal", &self.trio.replica), ("pgoutput", &self.logical_replica)] {
            let replica = self.trio.catch_up(replica).await;
            let waiting = sql(&replica, "SELECT table_name FROM freshet_tables WHERE state <> 'streaming'").await;
            for table in TABLES.iter().filter(|table| !waiting.iter().any(|name| name.starts_with(**table))) {
                self.comparisons += u64::from(compare(&source, &replica, table, read).await.is_some());
            }
        }
    }

    async fn settle(&mut self) {
        for (session, ..) in &self.sessions {
            sql(session, "COMMIT").await;
        }
        for name in std::mem::take(&mut self.prepared) {
            self.trio.run(&format!("COMMIT PREPARED {name}")).await;
        }
        let source = self.trio.postgres.connect().await;
        for (read, replica) in [("wal", &self.trio.replica), ("pgoutput", &self.logical_replica)] {
            let replica = self.trio.catch_up(replica).await;
            for table in TABLES {
                if statements::describe(&source, table)
                    .await
                    .is_some_and(|it| it.identity != Identity::None || read == "wal")
                {
                    wait_for(&format!("{table} through {read}"), async || {
                        compare(&source, &replica, table, read).await
                    })
                    .await;
                    self.comparisons += 1;
                }
            }
        }
    }
}

/// `None` if the table is locked or gone on the source, or the replica refuses.
async fn compare(source: &Client, replica: &Client, table: &str, read: &str) -> Option<()> {
    let query = format!("SELECT * FROM {table}");
    let rows = async |client| {
        let mut rows = super::Rows::of(client, &query).await.ok()?.rows;
        rows.sort();
        Some(rows)
    };
    let (wanted, held) = (rows(source).await?, rows(replica).await?);
    let first = held.iter().zip(&wanted).find(|(held, wanted)| held != wanted);
    assert_eq!(first, None, "a row of {table} differs through {read}");
    assert_eq!(held.len(), wanted.len(), "the number of rows in {table}, through {read}");
    Some(())
}
