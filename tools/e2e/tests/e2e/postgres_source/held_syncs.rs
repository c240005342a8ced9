//! Which syncs a commit waits for, with two decoders. A sync that is held never ends, so a commit that shows has not waited for it, and
//! two that are held together are not in series.

use std::fs;

use freshet_net::status::Duty;

use super::{ORDERS, Trio, decoder_at, many_orders, source_with};

use crate::harness::{Machine, Node, Setting, Syncs, sql, wait_for};

struct Pair {
    trio: Trio,
    standby: Node,
    machines: [Machine; 2],
}

impl Pair {
    async fn start() -> Pair {
        let postgres = source_with(ORDERS).await;
        let mut decoders = [(); 2].map(|()| decoder_at(&postgres.address, &[]));
        let addresses = format!("{},{}", decoders[0].peer_address, decoders[1].peer_address);
        let machines = decoders.each_mut().map(|node| {
            node.flags.extend(["--decoders".into(), addresses.clone()]);
            Machine::under(node, &[])
        });
        let [mut decoder, mut standby] = decoders;
        decoder.start();
        let replica = Node::replica(&[&decoder, &standby], &[]).await;
        let trio = Trio { replica, decoder, postgres };
        trio.assert_same("orders").await;
        standby.start();
        trio.decoder.wait_until("has a standby", |status| status.duty == Some(Duty::Active)).await;
        standby.wait_until("stands by", |status| status.ready && status.duty == Some(Duty::Standby)).await;
        Pair { trio, standby, machines }
    }

    fn hold(&self, syncs: Syncs) {
        self.machines.iter().for_each(|machine| machine.set(Setting::HeldSyncs, syncs as u64));
    }

    async fn wait_until_held(&self, machine: usize) {
        wait_for("a sync to be held", async || (self.machines[machine].get(Setting::WaitingSyncs) > 0).then_some(()))
            .await;
    }

    /// Kills both decoders, and lets them start on disks that are well again.
    async fn crash(&mut self, meanwhile: impl Fn(&Node)) {
        [&mut self.trio.decoder, &mut self.standby].into_iter().for_each(|node| node.kill());
        self.machines.iter().for_each(|machine| machine.set(Setting::HeldSyncs, 0));
        for node in [&mut self.trio.decoder, &mut self.standby] {
            meanwhile(node);
            node.start();
        }
    }

    async fn assert_nothing_was_fetched_again(&self) {
        self.trio.run("INSERT INTO orders (id) VALUES (-1)").await;
        self.trio.assert_same("orders").await;
        assert_eq!(self.trio.replica.status().await.totals.base_backups, 1);
        let log = self.trio.decoder.log() + &self.standby.log();
        assert!(!log.contains("afresh") && !log.contains("refilling from"), "{log}");
    }
}

#[tokio::test]
async fn commits_jobs_and_migrations_wait_for_no_sync_of_a_catalog_or_an_index() {
    let mut pair = Pair::start().await;
    pair.hold(Syncs::Others);
    for machine in 0..2 {
        pair.wait_until_held(machine).await;
    }
    for round in 0..3 {
        pair.trio.run(&format!("TRUNCATE orders; ALTER TABLE orders ADD c{round} int; {}", many_orders(0))).await;
        pair.trio.run(&format!("UPDATE orders SET c{round} = 1 WHERE id < 10")).await;
        pair.trio.assert_same("orders").await;
    }
    // So the catalogs and the spools' indexes must now be made again from the logs and the chunks.
    pair.crash(|_| {}).await;
    pair.trio.run("UPDATE orders SET c2 = 2 WHERE id < 5").await;
    pair.assert_nothing_was_fetched_again().await;
}

#[tokio::test]
async fn both_decoders_sync_a_frame_at_once_and_neither_shows_it_before_both_have() {
    let pair = Pair::start().await;
    pair.machines[0].set(Setting::HeldSyncs, Syncs::CommitLog as u64);
    pair.wait_until_held(0).await;
    // The active decoder writes nothing more until its sync has ended.
    let written = pair.trio.decoder.status().await.received.unwrap();
    let status = pair.standby.wait_until("has the frame", |status| status.received == Some(written)).await;
    let (syncs, log) = (status.totals.log_syncs, pair.standby.data.join("stream/checkpoint"));
    for _ in 0..2 {
        let modified = || fs::metadata(&log).unwrap().modified().unwrap();
        let before = modified();
        wait_for("a checkpoint, which syncs the log", async || (modified() != before).then_some(())).await;
    }
    assert!(syncs > 0);
    for node in [&pair.trio.decoder, &pair.standby, &pair.trio.replica] {
        assert!(node.status().await.position < written, "the {} has shown a frame that is synced only once", node.role);
    }
    pair.machines[0].set(Setting::HeldSyncs, 0);
    pair.assert_nothing_was_fetched_again().await;
}

#[tokio::test]
async fn a_large_commit_whose_rows_a_power_cut_has_taken_is_read_from_the_source_again() {
    let mut pair = Pair::start().await;
    let (reader, commits) = (pair.trio.replica.connect().await, async |node: &Node| node.status().await.totals.commits);
    let before = commits(&pair.standby).await;
    pair.hold(Syncs::Chunks);
    pair.trio.run(&many_orders(0)).await;
    // Both have the commit in their logs, while neither has synced its rows.
    wait_for("the standby to have the commit", async || (commits(&pair.standby).await > before).then_some(())).await;
    for machine in 0..2 {
        pair.wait_until_held(machine).await;
    }
    assert_eq!(sql(&reader, "SELECT count(*) FROM orders").await, ["0"]);

    pair.crash(|node| {
        let files = fs::read_dir(node.data.join("stream/spools")).unwrap().map(|file| file.unwrap().path());
        let is_unsynced = |path: &std::path::PathBuf| !path.with_extension("index").exists();
        files.filter(is_unsynced).for_each(|path| fs::remove_file(path).unwrap());
    })
    .await;
    pair.assert_nothing_was_fetched_again().await;
}

#[tokio::test]
async fn a_decoder_whose_disk_hangs_makes_way_for_its_standby() {
    let pair = Pair::start().await;
    pair.machines[0].set(Setting::HeldSyncs, Syncs::CommitLog as u64);
    pair.wait_until_held(0).await;
    pair.trio.run("INSERT INTO orders (id) VALUES (1)").await;
    pair.standby.wait_until("takes over", |status| status.duty == Some(Duty::Alone)).await;
    pair.trio.assert_same("orders").await;

    pair.machines[0].set(Setting::HeldSyncs, 0);
    pair.standby.wait_until("has a standby", |status| status.duty == Some(Duty::Active)).await;
    pair.trio.run("INSERT INTO orders (id) VALUES (2)").await;
    pair.trio.assert_same("orders").await;
    assert_eq!(pair.trio.replica.status().await.totals.base_backups, 1);
}
