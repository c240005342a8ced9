//! The source restarts, loses its slot, switches over, fails over and is restored, while it commits and migrates.
//!
//! Its [states](super::states) form a tree, of which each upheaval may cut a branch off. It must hold that:
//!
//! - each answer is a state that the source once had, and no earlier than the last, unless that was lost;
//! - once a replica has heard from a decoder that has reached the source, it shows no state that was lost;
//! - replicas follow the source again after every upheaval;
//! - what loses nothing is not taken for a loss, and a restart or a reconnect costs no copy.
//!
//! `make upheaval SCHEDULE=histories MINUTES=60` runs for longer, and checks [the other copies](super::other_copies) too.

use std::cell::{Cell, RefCell};
use std::fs;
use std::mem::{replace, swap};
use std::process::Command;
use std::time::{Duration, Instant};

use futures::future::join_all;
use rand::prelude::*;
use tokio::time::sleep;
use tokio_postgres::{Client, Error};

use super::super::decoder_at;
use super::other_copies;
use super::states::{self, States};
use crate::harness::{Node, Postgres, connect, output_of, sql, wait_for};

const WRITERS: u64 = 2;
const PAUSE: Duration = Duration::from_millis(5);
/// Longer than the decoder waits before it leaves a landmark.
const QUIET: Duration = Duration::from_millis(1300);
/// The names of the WAL's files, without their timelines.
const OLDEST_SEGMENT: &str = "SELECT min(right(name, 16)) FROM pg_ls_waldir() WHERE length(name) = 24";
const CURRENT_SEGMENT: &str = "SELECT right(pg_walfile_name(pg_current_wal_lsn()), 16)";

#[derive(Clone, Copy, Debug, PartialEq)]
enum Upheaval {
    Reconnect,
    Restart,
    LossOfSlot,
    Switchover,
    /// To a standby that was down for the last commits.
    Failover,
    /// From a snapshot of the disk, slots and all.
    Rollback,
    /// From a base backup, which has no slots.
    Restore,
}
use Upheaval::*;

const UPHEAVALS: [Upheaval; 7] = [Reconnect, Restart, LossOfSlot, Switchover, Failover, Rollback, Restore];

#[tokio::test]
async fn no_replica_shows_what_the_source_has_lost() {
    play(Postgres::start_with(&["wal_level=logical"]).await, 1).await;
}

#[tokio::test]
async fn nor_with_a_second_decoder_and_failover_slots() {
    let settings = ["wal_level=logical", "sync_replication_slots=on", "hot_standby_feedback=on"];
    play(Postgres::start_at_least(17, &settings).await, 2).await;
}

/// What all the parts of one run share. They take turns on one thread.
struct Run {
    states: RefCell<States>,
    primary_url: RefCell<String>,
    is_quiet: Cell<bool>,
}

struct Cluster<'a> {
    run: &'a Run,
    replicas: [Node; 2],
    decoders: Vec<Node>,
    primary: Postgres,
    standby: Postgres,
    dice: StdRng,
    /// Of the WAL. The last commit that replicas show is no earlier.
    shown_segment: String,
}

async fn play(mut primary: Postgres, decoders: u64) {
    let setting = |name| std::env::var(name).ok().map(|value| value.parse::<u64>().expect(name));
    let (seed, minutes) = (setting("UPHEAVAL_SEED").unwrap_or(1), setting("UPHEAVAL_MINUTES"));
    println!("seed {seed}");
    let dice = |part: u64| StdRng::seed_from_u64(seed * 1000 + decoders * 100 + part);

    let states = States::begin(&primary.connect().await).await;
    let standby = primary.standby().await;
    let hosts = format!("{},{}", primary.address, standby.address);
    let mut decoders: Vec<_> = (0..decoders).map(|_| decoder_at(&hosts, &[])).collect();
    if let [one, other] = &mut decoders[..] {
        let both = format!("{},{}", one.peer_address, other.peer_address);
        [one, other].into_iter().for_each(|node| node.flags.extend(["--decoders".into(), both.clone()]));
    }
    decoders.iter_mut().for_each(Node::start);
    let near = Node::replica(&Vec::from_iter(&decoders), &[]).await;
    let replicas = [Node::replica(&[&near], &[]).await, near];

    let run = Run { states: states.into(), primary_url: primary.url().into(), is_quiet: false.into() };
    let urls = replicas.each_ref().map(Node::url);
    let mut cluster =
        Cluster { run: &run, replicas, decoders, primary, standby, dice: dice(30), shown_segment: String::new() };
    let rounds = async {
        let deadline = Instant::now() + Duration::from_secs(60 * minutes.unwrap_or(0));
        for upheaval in UPHEAVALS {
            cluster.play_round(&[upheaval]).await;
        }
        if minutes.is_none() {
            return;
        }
        let spare = Postgres::start_at_least(18, &[]).await;
        while Instant::now() < deadline {
            let dice = &mut cluster.dice;
            let upheavals = Vec::from_iter((0..dice.random_range(1..=2)).map(|_| *UPHEAVALS.choose(dice).unwrap()));
            cluster.play_round(&upheavals).await;
            cluster.check_other_copies(&spare).await;
        }
    };
    tokio::select! {
        () = rounds => {}
        _ = join_all((0..WRITERS).map(|writer| write(&run, dice(writer)))) => {}
        _ = join_all(urls.iter().enumerate().map(|(reader, url)| read(&run, reader, url))) => {}
    }
    println!("{}", run.states.borrow());
    run.states.borrow().check_none_went_back();
}

/// The server is away, or is not the primary, or has yet to catch up.
fn is_away(error: &Error) -> bool {
    error.code().is_none_or(|code| code.code().starts_with("57P") || code.code() == "25006")
}

async fn write(run: &Run, mut dice: StdRng) {
    loop {
        sleep(PAUSE).await;
        let url = run.primary_url.borrow().clone();
        let Ok(client) = connect(&url).await else { continue };
        let error = loop {
            sleep(Duration::from_millis(dice.random_range(0..40))).await;
            if !run.is_quiet.get()
                && let Err(error) = states::commit(&run.states, &client, &mut dice).await
            {
                break error;
            }
        };
        assert!(is_away(&error), "the source has refused a statement: {error:?}");
    }
}

async fn read(run: &Run, reader: usize, url: &str) {
    loop {
        sleep(PAUSE).await;
        let Ok(client) = connect(url).await else { continue };
        let error = loop {
            sleep(PAUSE).await;
            if let Err(error) = states::read(&run.states, reader, &client).await {
                break error;
            }
        };
        assert!(is_away(&error), "a read has failed: {error:?}");
    }
}

impl Cluster<'_> {
    async fn play_round(&mut self, upheavals: &[Upheaval]) {
        let (before, began) = (self.count_setbacks(), Instant::now());
        let is_unseen = self.dice.random();
        println!("{upheavals:?}, {}", if is_unseen { "while no decoder runs" } else { "under a decoder" });
        for (place, &upheaval) in upheavals.iter().enumerate() {
            self.bring_about(upheaval, is_unseen && place == 0).await;
        }
        // It keeps a copy from beginning, which would soon hide a loss that has gone unnoticed.
        let job = self.primary.connect().await;
        sql(&job, "BEGIN; SELECT pg_current_xact_id()").await;
        let (source, states) = (self.primary.connect().await, &self.run.states);
        let (lost, first_new) = states::find_lost(states, &source).await;
        if is_unseen {
            self.decoders.iter_mut().for_each(Node::start);
        } else if self.dice.random_ratio(1, 3) {
            let node = self.decoders.iter_mut().chain(&mut self.replicas).choose(&mut self.dice).unwrap();
            node.kill();
            node.start();
        }

        let follows = || states.borrow().have_all_reached(first_new).then_some(());
        tokio::select! {
            () = wait_for("the replicas to follow", async || follows()) => {}
            () = self.until_replicas_hear_of_a_waiting_copy(&source) => {}
        }
        states.borrow_mut().forbid(&lost);
        self.commits_pass(10).await;
        sql(&job, "COMMIT").await;
        let oldest = sql(&source, OLDEST_SEGMENT).await.remove(0);
        let has_kept_wal = oldest <= replace(&mut self.shown_segment, sql(&source, CURRENT_SEGMENT).await.remove(0));
        let first_new = states.borrow().count();
        wait_for("the replicas to follow", async || states.borrow().have_all_reached(first_new).then_some(())).await;

        let after = self.count_setbacks();
        let [losses, doubts, copies] = std::array::from_fn(|kind| after[kind] - before[kind]);
        let elapsed = began.elapsed();
        println!("  {} states lost; {losses} losses, {doubts} doubts and {copies} copies in {elapsed:.1?}", lost.len());
        let are_all = |kinds: &[Upheaval]| upheavals.iter().all(|upheaval| kinds.contains(upheaval));
        if are_all(&[Reconnect, Restart, LossOfSlot, Switchover]) {
            assert_eq!(losses, 0, "nothing was lost");
            let is_unprovable = !has_kept_wal && upheavals.len() > 1;
            assert!(doubts == 0 || is_unprovable, "the replicas should have gone on answering");
        }
        if are_all(&[Reconnect, Restart]) {
            assert_eq!((doubts, copies), (0, 0));
        }
    }

    /// `spare` is an empty server.
    async fn check_other_copies(&self, spare: &Postgres) {
        let states = &self.run.states;
        other_copies::compare_standby(states, &self.primary, &self.standby).await;
        for replica in &self.replicas {
            println!("  {} kept copies", other_copies::open_kept_copies(states, replica).await);
        }
        other_copies::load_dump(states, &self.replicas[0], spare).await;
    }

    /// All that a decoder releases from then on is of the session that waits.
    async fn until_replicas_hear_of_a_waiting_copy(&self, source: &Client) {
        let waits = "SELECT FROM pg_stat_activity WHERE backend_type = 'walsender' AND wait_event = 'transactionid'";
        wait_for("a copy to wait", async || sql(source, waits).await.pop()).await;
        let (decoder, before) = wait_for("its decoder to say so", async || {
            let mut statuses = self.decoders.iter().zip(join_all(self.decoders.iter().map(Node::status)).await);
            statuses.find(|(_, status)| status.cause.iter().any(|cause| cause.contains("a copy must wait")))
        })
        .await;
        let released =
            decoder.wait_until("releases a frame", |status| status.position > before.position).await.position;
        for replica in &self.replicas {
            replica.wait_until("has applied that", |status| status.position >= released).await;
        }
    }

    async fn bring_about(&mut self, upheaval: Upheaval, stops_decoders: bool) {
        let backup = self.primary.data.with_extension("backup");
        match upheaval {
            Failover => self.standby.crash(),
            Restore => self.primary.back_up_to(&backup).await,
            Rollback => {
                self.primary.crash();
                output_of(Command::new("cp").arg("-a").args([&self.primary.data, &backup]));
                self.primary.restart().await;
            }
            _ => {}
        }
        let commits = self.dice.random_range(0..40);
        self.commits_pass(commits).await;
        if self.dice.random_ratio(1, 3) {
            self.run.is_quiet.set(true);
            sleep(QUIET).await;
        }
        if stops_decoders {
            self.decoders.iter_mut().for_each(Node::kill);
        }
        let end_senders = "SELECT pg_terminate_backend(pid) FROM pg_stat_activity
                           WHERE backend_type = 'walsender' AND application_name = 'freshet'";
        match upheaval {
            Reconnect => drop(sql(&self.primary.connect().await, end_senders).await),
            Restart => self.primary.restart().await,
            LossOfSlot => {
                let drop = "SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots
                            WHERE slot_name ~ '^freshet' AND NOT temporary";
                let (source, both) = (self.primary.connect().await, format!("{end_senders}; {drop}"));
                wait_for("the slot to go", async || source.batch_execute(&both).await.ok()).await;
            }
            Switchover => {
                self.standby.wait_until_streamed_from(&self.primary).await;
                self.primary.stop().await;
                self.promote().await;
                self.standby.follow(&self.primary).await;
            }
            Failover => {
                self.primary.crash();
                self.standby.restart().await;
                self.promote().await;
                self.make_standby_afresh().await;
            }
            Rollback | Restore => {
                self.standby.crash();
                self.primary.crash();
                fs::remove_dir_all(&self.primary.data).unwrap();
                fs::rename(&backup, &self.primary.data).unwrap();
                self.primary.restart().await;
                self.make_standby_afresh().await;
            }
        }
        self.run.is_quiet.set(false);
        // Most often the new history outgrows the lost one.
        let commits = self.dice.random_range(0..80);
        self.commits_pass(commits).await;
    }

    async fn promote(&mut self) {
        self.standby.promote().await;
        swap(&mut self.primary, &mut self.standby);
        self.run.primary_url.replace(self.primary.url());
    }

    async fn make_standby_afresh(&mut self) {
        fs::remove_dir_all(&self.standby.data).unwrap();
        self.primary.back_up_to(&self.standby.data).await;
        self.standby.follow(&self.primary).await;
    }

    /// Time is counted in commits, so that a slow machine gets as much done as a fast one.
    async fn commits_pass(&self, commits: usize) {
        let count = || self.run.states.borrow().count();
        let target = count() + commits;
        wait_for("commits", async || (count() >= target).then_some(())).await;
    }

    /// How often replicas were stopped for a loss, or for a doubt, and all tables were copied. A decoder that returns with
    /// a stream from before an earlier loss may withdraw that, which stops no replica.
    fn count_setbacks(&self) -> [usize; 3] {
        let count = |nodes: &[Node], line| nodes.iter().map(|node| node.log().matches(line).count()).sum::<usize>();
        let withdrawals = count(&self.replicas, "the source may have lost commits");
        [
            count(&self.decoders, "afresh, because the source has lost commits"),
            count(&self.decoders, "afresh, because the source has restarted") + withdrawals,
            count(&self.decoders, "the copy is whole"),
        ]
    }
}
