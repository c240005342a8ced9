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
mod locks;
mod readers;
mod record;
mod statements;
mod writers;

use std::cell::{Cell, RefCell};
use std::time::{Duration, Instant};

use futures::future::join_all;
use rand::prelude::*;
use tokio::time::sleep;

use self::record::{Record, Rows};
use self::statements::{Identity, TABLES};
use super::Trio;
use crate::harness::{Node, freshet, output_of, sql, wait_for};

const WRITERS: u64 = 4;
/// Of the run in `make test`.
const COMMITS: u64 = 400;
const RETAIN: &str = "256MB";
const LOCK_WAIT_MAX: Duration = Duration::from_millis(200);

/// What all the parts of one run share. They take turns on one thread.
struct Run {
    record: RefCell<Record>,
    deadline: Option<Instant>,
    faults: Cell<u64>,
}

impl Run {
    fn is_over(&self) -> bool {
        let record = self.record.borrow();
        let is_long_enough = self.deadline.map_or(record.commits() >= COMMITS, |deadline| Instant::now() >= deadline);
        is_long_enough || record.has_failures()
    }
}

#[tokio::test]
async fn random_migrations_and_faults_give_no_wrong_answer_and_do_no_harm() {
    let setting = |name| std::env::var(name).ok().map(|value| value.parse::<u64>().expect(name));
    let (seed, minutes) = (setting("UPHEAVAL_SEED").unwrap_or(1), setting("UPHEAVAL_MINUTES"));
    println!("seed {seed}");
    let dice = |part: u64| StdRng::seed_from_u64(seed * 100 + part);

    let tables =
        TABLES.iter().zip(Identity::ALL.iter().cycle()).map(|(name, kind)| statements::create(name, *kind, 500));
    let schema = "CREATE TABLE clock (id int PRIMARY KEY, tick bigint); INSERT INTO clock VALUES (1, 0);";
    let schema: String =
        [schema.to_owned(), statements::types(), archive::create()].into_iter().chain(tables).collect();
    let mut trio = Trio::start_with(&schema, &["--retain", RETAIN]).await;
    trio.replica.flags.extend(["--retain", RETAIN].map(str::to_owned));
    // It has staged nothing of a copy by its commit, and so always defers that.
    let mut second = Node::replica(&[&trio.decoder], &["--apply", "at-commit", "--retain", RETAIN]).await;
    let (source, replicas) = (trio.postgres.url(), [trio.replica.url(), second.url()]);

    let deadline = minutes.map(|minutes| Instant::now() + Duration::from_secs(60 * minutes));
    let run =
        Run { record: RefCell::new(Record::begin(&trio.postgres.connect().await).await), deadline, faults: 0.into() };
    let (decoder, totals) =
        (trio.decoder.http_address.clone(), Rows::of(&trio.postgres.connect().await, archive::TOTALS).await.unwrap());
    let (.., longest_wait) = tokio::join!(
        join_all((0..WRITERS).map(|writer| writers::write(&run, &source, writer, dice(writer)))),
        join_all((10..).zip(&replicas).map(|(part, url)| readers::read_in_snapshots(&run, url, dice(part)))),
        readers::read_patiently(&run, &replicas[0], dice(20)),
        archive::write(&run, &source, &decoder, dice(21)),
        join_all(replicas.iter().map(|url| archive::read(&run, url, &totals))),
        break_things(&run, &mut trio, &mut second, dice(30)),
        locks::longest_wait(&run, &source),
    );
    println!("{}, {} faults; the longest wait for Freshet was {longest_wait:?}", run.record.borrow(), run.faults.get());
    let [copies, failures] = ["has been copied", "sender has failed"].map(|it| trio.decoder.log().matches(it).count());
    println!("{copies} copies of one table, {failures} failures of the source's sender");
    run.record.borrow().check();

    for replica in [&trio.replica, &second] {
        await_every_table(&run, &trio, replica).await;
    }
    run.record.borrow().check();
    let nodes = [&trio.decoder, &trio.replica, &second].map(|node| &node.http_address);
    output_of(freshet().arg("verify").args(nodes));
    assert_eq!(trio.decoder.log().matches("the copy is whole").count(), 1, "a whole copy would hide a mistake");
    for replica in [&trio.replica, &second] {
        assert_eq!(replica.log().matches("copying a base backup").count(), 1, "so would a replica that began again");
    }
    if minutes.is_some() {
        assert!(longest_wait.0 <= LOCK_WAIT_MAX, "{longest_wait:?}");
    }
}

/// The pause is counted in commits, so that a slow machine gets as much done between faults as a fast one.
async fn break_things(run: &Run, trio: &mut Trio, second: &mut Node, mut dice: StdRng) {
    let commits_pass = async |commits| {
        let target = run.record.borrow().commits() + commits;
        while run.record.borrow().commits() < target && !run.is_over() {
            sleep(Duration::from_millis(10)).await;
        }
    };
    let end_sessions = |which| format!("SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE {which}");
    while !run.is_over() {
        commits_pass(dice.random_range(20..80)).await;
        match dice.random_range(0..8) {
            0 => drop(trio.run(&end_sessions("backend_type = 'walsender'")).await),
            1 => drop(trio.run(&end_sessions("application_name = 'freshet' AND random() < 0.4")).await),
            2 => trio.decoder.restart().await,
            3 => trio.replica.restart().await,
            4 => second.restart().await,
            5 => {
                trio.decoder.kill();
                commits_pass(dice.random_range(10..100)).await;
                trio.decoder.restart().await;
            }
            6 => {
                trio.decoder.pause();
                commits_pass(20).await;
                trio.decoder.resume();
            }
            _ => {
                second.pause();
                commits_pass(20).await;
                second.resume();
            }
        }
        run.faults.set(run.faults.get() + 1);
    }
}

/// A table with no replica identity must be set aside, and every other must answer.
async fn await_every_table(run: &Run, trio: &Trio, replica: &Node) {
    let (source, client) = (trio.postgres.connect().await, trio.catch_up(replica).await);
    wait_for("archive to answer", async || Rows::of(&client, archive::TOTALS).await.ok()).await;
    for table in TABLES {
        let is_identified = statements::describe(&source, table).await.is_none_or(|it| it.identity != Identity::None);
        if !is_identified {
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
