//! Random migrations, jobs and TOASTed values on the source, while connections break and nodes are killed.
//!
//! Every transaction on the source ends by taking the next number from a one-row table, and by noting what its table
//! then holds. Readers on the replicas note that number with each answer. Afterwards:
//!
//! - each answer is what the source held at that number, or a refusal that gives its reason;
//! - no statement on the source has failed;
//! - every table that can be replicated is, and the database was copied whole only once.
//!
//! `make upheaval MINUTES=60` runs for longer, and also demands that nobody waited 200 ms for a lock of Freshet's.

mod archive;
mod front_ends;
mod histories;
mod locks;
mod nodes;
mod other_copies;
mod readers;
mod record;
mod senders;
mod statements;
mod states;
mod writers;

use std::cell::RefCell;
use std::time::{Duration, Instant};

use futures::future::join_all;
use rand::prelude::*;

use self::nodes::Nodes;
use self::record::{Record, Rows};
use self::statements::{Identity, TABLES};
use super::Trio;
use crate::harness::{Node, sql, wait_for};

const WRITERS: u64 = 4;
/// Of the run in `make test`.
const COMMITS: u64 = 400;
const LOCK_WAIT_MAX: Duration = Duration::from_millis(200);

/// What all the parts of one run share. They take turns on one thread.
struct Run {
    record: RefCell<Record>,
    /// It ends after so many, unless it has a deadline.
    commits: u64,
    deadline: Option<Instant>,
}

impl Run {
    fn is_over(&self) -> bool {
        let record = self.record.borrow();
        let is_long_enough =
            self.deadline.map_or(record.commits() >= self.commits, |deadline| Instant::now() >= deadline);
        is_long_enough || record.has_failures()
    }
}

#[tokio::test]
async fn random_migrations_and_faults_give_no_wrong_answer_and_do_no_harm() {
    play(1).await;
}

#[tokio::test]
async fn nor_do_they_with_a_second_decoder() {
    play(2).await;
}

/// The seed, and the deadline of a long run.
fn settings() -> (u64, Option<Instant>) {
    let setting = |name| std::env::var(name).ok().map(|value| value.parse::<u64>().expect(name));
    let (seed, minutes) = (setting("UPHEAVAL_SEED").unwrap_or(1), setting("UPHEAVAL_MINUTES"));
    println!("seed {seed}");
    (seed, minutes.map(|minutes| Instant::now() + Duration::from_secs(60 * minutes)))
}

async fn play(decoders: u64) {
    let (seed, deadline) = settings();
    let dice = |part: u64| StdRng::seed_from_u64(seed * 1000 + decoders * 100 + part);

    let clock = "CREATE TABLE clock (id int PRIMARY KEY, tick bigint); INSERT INTO clock VALUES (1, 0);".to_owned();
    let tables = TABLES.iter().zip(Identity::ALL.iter().cycle()).map(|(name, kind)| statements::create(name, *kind));
    let schema: String = [clock, statements::types(), archive::create()].into_iter().chain(tables).collect();
    let mut nodes = Nodes::start(&schema, decoders).await;
    let (source, replicas) = (nodes.trio.postgres.url(), nodes.replicas().map(Node::url));
    let (client, any_node) = (nodes.trio.postgres.connect().await, nodes.trio.decoder.http_address.clone());
    let (record, totals) = (Record::begin(&client).await, Rows::of(&client, archive::TOTALS).await.unwrap());

    let run = Run { record: RefCell::new(record), commits: COMMITS, deadline };
    let (.., faults, longest_wait) = tokio::join!(
        join_all((0..WRITERS).map(|writer| writers::write(&run, &source, writer, dice(writer)))),
        join_all((10..).zip(&replicas).map(|(part, url)| readers::read_in_snapshots(&run, url, dice(part)))),
        readers::read_patiently(&run, &replicas[0], dice(20)),
        archive::write(&run, &source, &any_node, dice(21)),
        join_all(replicas.iter().map(|url| archive::read(&run, url, &totals))),
        nodes.break_things(&run, dice(30)),
        locks::longest_wait(&run, &source),
    );
    println!("{}, {faults} faults; the longest wait for Freshet was {longest_wait:?}", run.record.borrow());
    let [copies, failures] = ["has been copied", "sender has failed"].map(|line| nodes.count_in_decoders_logs(line));
    let comparisons = nodes.count_in_decoders_logs("matches the source");
    println!("{copies} copies of one table, {comparisons} comparisons, {failures} failures of the source's sender");
    run.record.borrow().check();

    for replica in nodes.replicas() {
        await_every_table(&run, &nodes.trio, replica).await;
        assert_eq!(replica.log().matches("copying a base backup").count(), 1, "a new start would hide a mistake");
        assert!(!replica.log().contains(super::repeated_keys::ALARM), "a sound table did not add up");
        assert!(!replica.log().contains(super::compared_tables::DIFFERS), "a comparison has found a difference");
    }
    run.record.borrow().check();
    nodes.verify().await;
    assert_eq!(nodes.count_in_decoders_logs("the copy is whole"), 1, "a whole copy would hide a mistake");
    if deadline.is_some() {
        assert!(longest_wait.0 <= LOCK_WAIT_MAX, "{longest_wait:?}");
    }
}

/// With `pgoutput`, a table with no replica identity must be set aside. Every other must answer.
async fn await_every_table(run: &Run, trio: &Trio, replica: &Node) {
    let (source, client) = (trio.postgres.connect().await, trio.catch_up(replica).await);
    wait_for("archive to answer", async || Rows::of(&client, archive::TOTALS).await.ok()).await;
    for table in TABLES {
        let is_identified = statements::describe(&source, table).await.is_none_or(|it| it.identity != Identity::None);
        if !is_identified && !super::reads_wal() {
            let state = format!("SELECT state FROM freshet_tables WHERE table_name = '{table}'");
            wait_for(&state, async || (sql(&client, &state).await == ["set aside"]).then_some(())).await;
            continue;
        }
        wait_for(&format!("{table} to answer"), async || {
            readers::read_once(run, &client, table, 0).await.ok()?.then_some(())
        })
        .await;
    }
}
