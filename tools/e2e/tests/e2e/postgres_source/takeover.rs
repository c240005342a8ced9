//! Two decoders of one slot. Whatever becomes of one, the other goes on: the source is not copied again, and no
//! replica takes a base backup. `TAKEOVER_ROUNDS=100` plays the random story for longer.

use std::fs;
use std::path::PathBuf;
use std::process::Command;

use freshet_net::status::{Duty, Role};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use super::copies::FORGETFUL;
use super::load::{ACCOUNTS, Load};
use super::promises::{is_copy_held_by_a_job, wait_for_log};
use super::{ORDERS, Trio, decoder_at, lost_in_restores, many_orders, source_with};
use crate::cluster::Site;
use crate::harness::link::{Link, State};
use crate::harness::{Node, assert_mentions, connect, freshet, output_of, sql, wait_for};

/// A decoder's own links, to the source and to its partner.
struct Links {
    source: Link,
    partner: Link,
}

/// After [`Pair::settle`], the trio's decoder is the active one, and the first links are its.
struct Pair {
    trio: Trio,
    standby: Node,
    links: [Links; 2],
    load: Load,
}

impl Pair {
    async fn start() -> Pair {
        let postgres = source_with(&format!("{ORDERS} {ACCOUNTS}")).await;
        let to_source = [Link::to(&postgres.address).await, Link::to(&postgres.address).await];
        let [mut decoder, mut standby] = to_source.each_ref().map(|link| decoder_at(&link.address, &[]));
        let [first, second] = to_source;
        let links = [
            Links { source: first, partner: Link::to(&standby.peer_address).await },
            Links { source: second, partner: Link::to(&decoder.peer_address).await },
        ];
        for (node, links) in [&mut decoder, &mut standby].into_iter().zip(&links) {
            node.flags.extend(["--decoders".into(), format!("{},{}", node.peer_address, links.partner.address)]);
            node.start();
        }
        let replica = Node::replica(&[&decoder, &standby], &[]).await;
        let load = Load::start(&postgres.address, &replica, 20_000);
        let mut pair = Pair { trio: Trio { replica, decoder, postgres }, standby, links, load };
        pair.settle().await;
        pair
    }

    /// Waits until one decoder is active, and the other in sync with it.
    async fn settle(&mut self) {
        let is_swapped = wait_for("a standby that is in sync", async || {
            match (self.trio.decoder.status().await.duty?, self.standby.status().await.duty?) {
                (Duty::Active, Duty::Standby) => Some(false),
                (Duty::Standby, Duty::Active) => Some(true),
                _ => None,
            }
        })
        .await;
        if is_swapped {
            std::mem::swap(&mut self.trio.decoder, &mut self.standby);
            self.links.reverse();
        }
        self.load.flows().await;
    }

    async fn wait_for_takeover(&mut self) {
        self.standby.wait_until("takes over", |status| matches!(status.duty, Some(Duty::Alone | Duty::Active))).await;
        self.load.flows().await;
    }

    async fn wait_until_alone(&mut self) {
        self.trio.decoder.wait_until("is alone", |status| status.duty == Some(Duty::Alone)).await;
        self.load.flows().await;
    }

    /// In ways that a decoder must know of to go on.
    async fn change_schema(&self) {
        for change in ["ALTER TABLE orders ADD total int;", "TRUNCATE orders;"] {
            self.trio.run(&format!("{change} {}", many_orders(0))).await;
            self.trio.assert_same("orders").await;
        }
    }

    /// Waits until the slot has let go of all that has been committed so far.
    async fn wait_for_confirmation(&self) {
        let written = &self.trio.run("SELECT pg_current_wal_lsn()").await[0];
        self.trio
            .wait_on_source(&format!(
                "coalesce(confirmed_flush_lsn, restart_lsn) >= '{written}' FROM pg_replication_slots"
            ))
            .await;
    }

    fn set_partner_links(&self, state: State) {
        self.links.iter().for_each(|links| links.partner.set(state));
    }

    async fn finish(self) {
        self.load.stop().await;
        self.trio.assert_same("orders").await;
        self.trio.assert_same("accounts").await;
        assert_eq!(self.trio.replica.status().await.totals.base_backups, 1, "the stream has forked");
        assert!(!(self.trio.decoder.log() + &self.standby.log()).contains("afresh"), "the source was copied again");
    }
}

/// The node is down afterwards.
pub(super) fn snapshot_disk(node: &mut Node) -> PathBuf {
    node.kill();
    let snapshot = node.data.with_extension("old");
    output_of(Command::new("cp").arg("-a").args([&node.data, &snapshot]));
    snapshot
}

pub(super) fn put_back(node: &mut Node, snapshot: PathBuf) {
    node.wipe();
    fs::rename(snapshot, &node.data).unwrap();
}

/// Until the decoder has nothing left of its present log, nor of the next segment, with which a follower at the very end could go on.
pub(super) async fn wait_until_it_forgets(trio: &Trio) {
    let names = || fs::read_dir(trio.decoder.data.join("stream/commits")).unwrap().map(|file| file.unwrap().path());
    let segments = || names().filter(|name| name.extension().is_some_and(|it| it == "log"));
    let source = trio.postgres.connect().await;
    for _ in 0..2 {
        let newest = segments().max();
        wait_for("the decoder to forget", async || {
            sql(&source, "INSERT INTO orders VALUES (-2, repeat('x', 9000)); DELETE FROM orders WHERE id = -2").await;
            (segments().min() > newest).then_some(())
        })
        .await;
    }
}

#[tokio::test]
async fn an_emptied_decoder_that_finds_no_slot_waits_for_its_partners_stream() {
    let Pair { mut trio, mut standby, links: _links, load } = Pair::start().await;
    load.stop().await;
    trio.run("INSERT INTO orders VALUES (1, 'kept')").await;
    let far = Node::replica(&[&trio.replica], &[]).await;
    trio.assert_same_on(&far, "orders").await;

    // As a refill leaves it.
    standby.kill();
    fs::remove_dir_all(standby.data.join("stream")).unwrap();
    trio.decoder.kill();
    let source = trio.postgres.connect().await;
    let drop = "SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots WHERE NOT temporary";
    wait_for("the slot to go", async || source.batch_execute(drop).await.ok()).await;
    let job = trio.begin("INSERT INTO orders VALUES (2, 'keeps the copy waiting')").await;

    standby.start();
    wait_for("the emptied decoder to decide", async || {
        (standby.log().contains("looking for the rest") || is_copy_held_by_a_job(&standby.status().await)).then_some(())
    })
    .await;
    trio.decoder.start();
    wait_for("one decoder to stand by for the other", async || {
        let duties = [trio.decoder.status().await.duty, standby.status().await.duty];
        (duties.contains(&Some(Duty::Active)) && duties.contains(&Some(Duty::Standby))).then_some(())
    })
    .await;
    let released = trio.decoder.status().await.position.max(standby.status().await.position);
    for replica in [&trio.replica, &far] {
        let status = replica.wait_until("follows", |status| status.position >= released).await;
        assert_eq!(status.totals.base_backups, 1, "the stream was begun anew");
        assert_eq!(sql(&replica.connect().await, "SELECT note FROM orders").await, ["kept"]);
    }
    sql(&job, "COMMIT").await;
    trio.assert_same_on(&far, "orders").await;
}

#[tokio::test]
async fn the_standby_takes_over_in_mid_job_from_a_decoder_that_is_killed_paused_or_cut_off() {
    let mut pair = Pair::start().await;
    let job = pair.trio.begin(&format!("{} SAVEPOINT a; {}", many_orders(0), many_orders(50_000))).await;
    pair.trio.wait_for_staging().await;

    pair.trio.decoder.kill();
    pair.wait_for_takeover().await;
    pair.trio.decoder.start();
    pair.settle().await;

    pair.trio.decoder.pause();
    pair.wait_for_takeover().await;
    sql(&job, "ROLLBACK TO a").await;
    pair.trio.decoder.resume();
    pair.settle().await;

    // The replica still hears it.
    pair.links[0].source.set(State::Cut);
    pair.set_partner_links(State::Cut);
    pair.wait_for_takeover().await;
    sql(&job, "COMMIT").await;
    pair.set_partner_links(State::Open);
    pair.settle().await;
    pair.finish().await;
}

/// The source would itself wait an hour for the paused one.
#[tokio::test]
async fn the_standby_ends_the_claim_of_a_decoder_that_both_it_and_the_source_have_missed() {
    let postgres = source_with(ORDERS).await;
    let [mut decoder, mut standby] = [(); 2].map(|()| decoder_at(&postgres.address, &[]));
    let both = ["--decoders".into(), format!("{},{}", decoder.peer_address, standby.peer_address)];
    let url = decoder.flags.iter_mut().find(|flag| flag.starts_with("postgres://")).unwrap();
    url.push_str("%20-cwal_sender_timeout%3D1h");
    decoder.flags.extend(both.clone());
    decoder.restart().await;
    let trio = Trio { replica: Node::replica(&[&decoder, &standby], &[]).await, decoder, postgres };
    trio.assert_returns("orders").await;
    standby.flags.extend(both);
    standby.start();
    standby.wait_until("stands by", |status| status.duty == Some(Duty::Standby) && status.cause.is_none()).await;

    trio.decoder.pause();
    // So much fills the paused decoder's socket.
    trio.run("INSERT INTO orders SELECT n, repeat('x', 1000) FROM generate_series(1, 20000) n").await;
    standby.wait_until("takes over", |status| status.duty == Some(Duty::Alone)).await;
    trio.assert_same("orders").await;
}

#[tokio::test]
async fn a_standby_that_is_cut_off_or_paused_holds_nothing_up_and_takes_nothing_over() {
    let mut pair = Pair::start().await;
    pair.set_partner_links(State::Cut);
    pair.wait_until_alone().await;
    pair.standby.wait_until("finds the slot taken", |it| it.cause.iter().any(|it| it.contains("using the slot"))).await;
    pair.trio.run(&many_orders(0)).await;
    pair.set_partner_links(State::Open);
    pair.settle().await;

    pair.standby.pause();
    pair.wait_until_alone().await;
    pair.standby.resume();
    pair.settle().await;
    pair.finish().await;
}

#[tokio::test]
async fn a_standby_that_was_away_finds_the_rest_on_a_replica_changes_of_schema_included() {
    let mut pair = Pair::start().await;
    pair.standby.kill();
    pair.wait_until_alone().await;
    pair.change_schema().await;
    pair.wait_for_confirmation().await;

    pair.trio.decoder.wipe();
    pair.standby.start();
    pair.wait_for_takeover().await;
    pair.trio.run("UPDATE orders SET total = id WHERE id < 10").await;
    assert_mentions(&pair.standby.log(), &[&format!("of the stream from {}", pair.trio.replica.peer_address)]);
    pair.finish().await;
}

#[tokio::test]
async fn so_it_does_rather_than_empty_a_stream_that_its_partner_cannot_continue() {
    let mut pair = Pair::start().await;
    pair.standby.kill();
    pair.trio.decoder.flags.extend(FORGETFUL.map(String::from));
    // Otherwise the decoder may forget what the replica lacks before that has come back.
    let writers_held = pair.trio.begin("LOCK accounts IN EXCLUSIVE MODE").await;
    pair.trio.catch_up(&pair.trio.replica).await;
    pair.trio.decoder.restart().await;
    pair.trio.run("INSERT INTO orders VALUES (0); DELETE FROM orders WHERE id = 0").await;
    pair.trio.catch_up(&pair.trio.replica).await;
    sql(&writers_held, "COMMIT").await;
    wait_until_it_forgets(&pair.trio).await;

    pair.standby.start();
    pair.standby.wait_until("stands by", |status| status.duty == Some(Duty::Standby) && status.ready).await;
    pair.settle().await;
    assert_eq!(pair.standby.status().await.totals.refills, 0);
    pair.trio.decoder.wipe();
    pair.wait_for_takeover().await;
    pair.finish().await;
}

#[tokio::test]
async fn a_replica_that_a_restarted_decoder_cannot_serve_warns_of_no_loss() {
    let mut trio = Trio::start_with(ORDERS, &FORGETFUL).await;
    trio.assert_returns("orders").await;
    trio.replica.pause();
    trio.decoder.restart().await;
    wait_until_it_forgets(&trio).await;

    // The decoder is kept from its first vouch until the replica has been refused.
    let source = trio.postgres.connect().await;
    trio.decoder.kill();
    sql(&source, "ALTER ROLE freshet NOLOGIN").await;
    trio.decoder.start();
    trio.replica.resume();
    wait_for_log(&trio.replica, "its log no longer goes back that far").await;
    sql(&source, "ALTER ROLE freshet LOGIN").await;
    wait_for_log(&trio.replica, "taking a new base backup").await;
    assert!(!trio.replica.log().contains("may have lost commits"), "{}", trio.replica.log());
    assert_eq!(trio.replica.status().await.kept_copies, [""; 0]);
}

#[tokio::test]
async fn and_if_its_partner_is_lost_in_the_midst_of_a_refill() {
    let mut pair = Pair::start().await;
    pair.standby.wipe();
    let on_the_replica = pair.trio.replica.status().await.position;
    let wide = "INSERT INTO orders SELECT 1, string_agg(md5(g::text), '') FROM generate_series(1, 1000) g";
    pair.trio.run(&format!("BEGIN; {wide}; DELETE FROM orders; COMMIT;").repeat(200)).await;
    pair.trio.catch_up(&pair.trio.replica).await;
    pair.links[1].partner.set(State::Thin(500_000));
    pair.standby.start();
    pair.standby.wait_until("has come to the replica's log", |status| status.position >= on_the_replica).await;
    pair.trio.decoder.wipe();
    pair.set_partner_links(State::Cut);
    pair.wait_for_takeover().await;
    pair.finish().await;
}

#[tokio::test]
async fn a_refill_gets_past_a_spool_that_its_partner_has_trimmed() {
    let Pair { mut trio, mut standby, links: _links, load } = Pair::start().await;
    load.stop().await;
    standby.wipe();
    trio.decoder.flags.extend(["--retain", "8MB"].map(String::from));
    trio.decoder.restart().await;
    let noise = "(SELECT string_agg(md5(g || ' ' || n), '') FROM generate_series(1, 30) n)";
    trio.run(&format!("INSERT INTO orders SELECT g, {noise} FROM generate_series(1, 12000) g")).await;
    trio.catch_up(&trio.replica).await;
    let end = trio.decoder.wait_until("trims", |status| status.disk.spool_bytes <= 4_000_000).await.position;

    standby.start();
    let status = standby.wait_until("is filled", |status| status.position >= end || status.totals.refills > 0).await;
    assert_eq!(status.totals.refills, 0, "{}", standby.log());
}

#[tokio::test]
async fn verify_passes_over_a_decoder_that_has_no_stream() {
    let mut pair = Pair::start().await;
    pair.standby.wipe();
    pair.set_partner_links(State::Reset);
    pair.standby.start();
    pair.standby.wait_until("finds the slot taken", |it| it.cause.iter().any(|it| it.contains("using the slot"))).await;
    let [empty, active, replica] = [&pair.standby, &pair.trio.decoder, &pair.trio.replica].map(|it| &it.http_address);
    for nodes in [[empty, active, replica], [active, empty, replica]] {
        let mut verify = freshet();
        verify.arg("verify").args(nodes);
        // The links to the source are served by this thread.
        assert_mentions(&tokio::task::spawn_blocking(move || output_of(&mut verify)).await.unwrap(), &["agrees"]);
    }
}

/// One chunk takes longer to cross than a partner may be silent.
#[tokio::test]
async fn a_refill_gets_past_a_large_transaction_on_a_thin_link() {
    let Pair { trio, mut standby, links, load } = Pair::start().await;
    drop(load);
    standby.wipe();
    let noise = "(SELECT string_agg(md5(g || ' ' || n), '') FROM generate_series(1, 30) n)";
    trio.run(&format!("INSERT INTO orders SELECT g, {noise} FROM generate_series(1, 1500) g")).await;
    trio.catch_up(&trio.replica).await;
    let end = trio.replica.status().await.position;
    links[1].partner.set(State::Thin(50_000));
    standby.start();
    standby.wait_until("has the transaction", |status| status.position >= end).await;
}

#[tokio::test]
async fn a_standby_that_reaches_only_the_source_leaves_the_slot_to_the_one_that_has_the_stream() {
    let mut pair = Pair::start().await;
    pair.set_partner_links(State::Cut);
    pair.wait_until_alone().await;
    pair.wait_for_confirmation().await;
    pair.trio.replica.pause();
    pair.trio.decoder.kill();
    pair.standby.wait_until("is behind", |it| it.cause.iter().any(|it| it.contains("looking for the rest"))).await;
    pair.trio.decoder.start();
    pair.trio.decoder.wait_until("has the slot again", |status| status.duty == Some(Duty::Alone)).await;

    pair.trio.replica.resume();
    pair.set_partner_links(State::Open);
    pair.settle().await;
    pair.finish().await;
}

#[tokio::test]
async fn a_standby_that_could_not_take_over_says_so_beforehand() {
    let mut pair = Pair::start().await;
    pair.standby.kill();
    pair.standby.flags[1] = pair.standby.flags[1].replace("freshet@", "ann@");
    pair.standby.start();
    let status = pair.standby.wait_until("warns", |it| it.cause.iter().any(|it| it.contains("not take over"))).await;
    assert_mentions(&status.cause.unwrap(), &["role \"ann\" does not exist"]);
    pair.trio.run("CREATE ROLE ann LOGIN SUPERUSER").await;
    pair.standby.wait_until("is ready", |status| status.ready).await;
}

#[tokio::test]
async fn a_decoder_with_an_empty_or_old_disk_fills_itself_from_its_partner() {
    let mut pair = Pair::start().await;
    let old = snapshot_disk(&mut pair.trio.decoder);
    pair.change_schema().await;
    let job = pair.trio.begin(&many_orders(50_000)).await;
    pair.trio.decoder.wipe();
    pair.trio.decoder.start();
    pair.settle().await;

    // Both are down. The one that returns first has nothing, and must wait for the other.
    pair.standby.kill();
    pair.trio.decoder.wipe();
    pair.trio.decoder.start();
    pair.trio.decoder.wait_until("waits", |it| it.cause.iter().any(|it| it.contains("looking for the rest"))).await;
    assert!(!pair.trio.replica.log().contains("back that far"), "it has turned the replica away");
    pair.standby.start();
    pair.settle().await;
    sql(&job, "COMMIT").await;

    pair.standby.kill();
    put_back(&mut pair.trio.decoder, old);
    pair.trio.decoder.start();
    pair.standby.start();
    pair.settle().await;
    pair.finish().await;
}

#[tokio::test]
async fn so_it_goes_whatever_strikes_one_decoder_at_a_time() {
    let rounds = std::env::var("TAKEOVER_ROUNDS").map_or(4, |rounds| rounds.parse().unwrap());
    let (mut pair, mut dice) = (Pair::start().await, StdRng::seed_from_u64(rounds.into()));
    for round in 0..rounds {
        let job = pair.trio.begin(&many_orders(round * 20_000)).await;
        let (victim, fault) = (dice.random_range(0..2), dice.random_range(0..6));
        println!("round {round}: fault {fault} strikes decoder {victim}");
        let (node, links) =
            ([&mut pair.trio.decoder, &mut pair.standby].into_iter().nth(victim).unwrap(), &pair.links[victim]);
        sql(&job, if dice.random_bool(0.3) { "COMMIT" } else { "ROLLBACK" }).await;
        match fault {
            0 => node.kill(),
            1 => node.wipe(),
            2 => node.pause(),
            3 => links.source.set(State::Reset),
            4 => links.source.set(State::CutUpwards),
            _ => links.partner.set(State::CutDownwards),
        }
        if dice.random_bool(0.7) {
            pair.load.flows().await;
        }
        match fault {
            0 | 1 => node.start(),
            2 => node.resume(),
            _ => [&links.source, &links.partner].iter().for_each(|link| link.set(State::Open)),
        }
        pair.settle().await;
    }
    pair.finish().await;
}

#[tokio::test]
async fn a_lone_decoder_on_an_old_disk_finds_the_rest_on_a_replica() {
    let mut trio = Trio::start(ORDERS).await;
    let old = snapshot_disk(&mut trio.decoder);
    trio.decoder.start();
    trio.run(&many_orders(0)).await;
    trio.reconnect().await;
    put_back(&mut trio.decoder, old);
    trio.decoder.restart().await;
    trio.run("INSERT INTO orders VALUES (-1)").await;
    trio.assert_same("orders").await;
    assert_eq!((trio.copies().await, trio.replica.status().await.totals.base_backups), (0, 1));
}

#[tokio::test]
async fn a_cluster_with_two_decoders_says_which_stands_by() {
    let (postgres, site) = (source_with(&format!("{ORDERS} INSERT INTO orders VALUES (1)")).await, Site::new());
    output_of(&mut site.up(&format!("--decoders 2 --replicas 2 --detach --source {}", postgres.url())));
    assert_eq!(site.nodes().iter().filter(|node| node["role"] == Role::Decoder.to_string()).count(), 2);
    for replica in 1..=2 {
        assert_eq!(sql(&connect(&site.url(replica)).await.unwrap(), "SELECT id FROM orders").await, ["1"]);
    }
    wait_for("a standby", async || output_of(&mut site.freshet("status")).contains("  standby ").then_some(())).await;
    assert_mentions(&output_of(&mut site.freshet("verify")), &["r1 agrees", "r2 agrees"]);
}

#[tokio::test]
async fn a_silent_replica_does_not_keep_another_showing_what_a_restore_has_lost() {
    let Pair { mut trio, standby, links, load } = Pair::start().await;
    let set_source_links = |state| links.iter().for_each(|links| links.source.set(state));
    load.stop().await;
    let silent = Node::replica(&[&trio.decoder, &standby], &[]).await;
    let backup = trio.back_up().await;
    trio.run("INSERT INTO orders VALUES (1, 'lost')").await;
    trio.catch_up(&silent).await;
    let reader = trio.catch_up(&trio.replica).await;
    // That one is sure to have heard of it.
    let upstream = wait_for("an upstream", async || silent.status().await.upstream).await;

    set_source_links(State::Reset);
    silent.pause();
    lost_in_restores::put_back(&mut trio, &backup).await;
    // So that a session which has done waiting would have no cause to withdraw the stream.
    trio.run(&many_orders(100)).await;
    let is_standby = upstream == standby.peer_address;
    let decoder = if is_standby { &standby } else { &trio.decoder };
    let earlier = decoder.log().len();
    links[usize::from(is_standby)].source.set(State::Open);
    let is_withdrawn_first = wait_for("a verdict", async || {
        let is_verdict = |line: &&str| line.contains("answer no query") || line.contains("afresh");
        Some(decoder.log()[earlier..].lines().find(is_verdict)?.contains("answer no query"))
    });
    assert!(is_withdrawn_first.await, "it has waited for the silent replica");

    // No session gets as far as its first frame.
    set_source_links(State::Reset);
    let hides_it = async || {
        let shown = reader.query("SELECT FROM orders WHERE note = 'lost'", &[]).await;
        shown.ok().is_none_or(|rows| rows.is_empty()).then_some(())
    };
    wait_for("the withdrawal", hides_it).await;
}

/// The standby's own stream ends before the lost commit. A replica that stays silent makes each search for the rest long.
#[tokio::test]
async fn nor_if_the_decoder_must_first_fetch_the_lost_commit() {
    let Pair { mut trio, mut standby, links: _links, load } = Pair::start().await;
    load.stop().await;
    let silent = Node::replica(&[&trio.decoder, &standby], &[]).await;
    standby.kill();
    let backup = trio.back_up().await;
    trio.run("INSERT INTO orders VALUES (1, 'lost')").await;
    trio.restore(&backup).await;
    // So that a session would have no cause to withdraw the stream.
    trio.run(&many_orders(100)).await;

    trio.postgres.stop().await;
    standby.start();
    standby.wait_until("has both replicas", |status| status.followers == 2).await;
    silent.pause();
    trio.postgres.restart().await;
    wait_for_log(&standby, "afresh").await;
    assert_mentions(&standby.log(), &["fetching the end of the stream", "replicas are told to answer no query"]);
}
