//! Open jobs go on from their bookmarks in the next session, and what they have staged stays.
//! `RESUMING_SEEDS=50` plays more random stories.

use freshet_net::status::Duty;
use freshet_types::Xid;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tokio_postgres::Client;

use super::super::{ORDERS, Trio, decoder_at, many_orders, source_with};
use crate::harness::{Node, sql, wait_for};

/// It goes out of line.
const LONG: &str = "(SELECT string_agg(md5(g || ' ' || n), '') FROM generate_series(1, 300) n)";

impl Trio {
    /// Moves the WAL on by enough for this many rounds of bookmarks. A job gets its first in its second.
    pub(super) async fn pass_rounds(&self, rounds: usize) {
        for _ in 0..3 * rounds {
            self.run("SELECT pg_switch_wal()").await;
            self.catch_up(&self.replica).await;
        }
    }

    async fn staged_jobs(&self) -> Vec<Xid> {
        self.catch_up(&self.replica).await;
        let open = self.replica.status().await.open_transactions;
        open.iter().filter(|it| it.received_bytes > 0).map(|it| it.xid).collect()
    }

    /// Waits until two checkpoints have begun and the first has ended, which syncs the decoder's spools.
    pub(super) async fn wait_for_synced_spools(&self) {
        let written = || std::fs::metadata(self.decoder.data.join("stream/checkpoint")).unwrap().modified().unwrap();
        for _ in 0..2 {
            let before = written();
            wait_for("a checkpoint", async || (written() != before).then_some(())).await;
        }
    }

    /// Waits until the decoder's last session has read the older jobs again, if it had to.
    pub(super) async fn wait_for_backlog(&self) {
        wait_for("the backlog", async || {
            let log = self.decoder.log();
            (log.rfind("reading the open jobs again") <= log.rfind("jobs have been read again")).then_some(())
        })
        .await;
    }

    /// Waits until the replica has all that survives of the only open job. Commits do not wait for that.
    async fn wait_for_whole_spool(&self) {
        let surviving_bytes = async |node: &Node| {
            node.status().await.open_transactions.first().map(|job| job.received_bytes - job.cut_bytes)
        };
        self.wait_for_backlog().await;
        wait_for("the job's spool", async || {
            (surviving_bytes(&self.replica).await? == surviving_bytes(&self.decoder).await?).then_some(())
        })
        .await;
    }

    pub(super) fn resumptions(&self) -> usize {
        self.decoder.log().matches("go on from their bookmarks").count()
    }
}

#[tokio::test]
async fn a_job_keeps_its_staged_rows_through_a_reconnect_a_restart_and_a_lost_disk() {
    let mut trio = Trio::reading_wal(ORDERS).await;
    let [first, second, third, fourth] = [0, 1, 2, 3].map(|part| many_orders(part * 100_000));
    let job = trio.begin(&format!("{first} SAVEPOINT a; {second} SAVEPOINT b; {third}")).await;
    trio.pass_rounds(2).await;
    let staged = trio.staged_jobs().await;
    assert_eq!(staged.len(), 1);

    sql(&job, &fourth).await;
    trio.reconnect().await;
    trio.wait_for_synced_spools().await;
    trio.decoder.kill();
    // The bookmark lies within what this voids.
    sql(&job, &format!("ROLLBACK TO b; UPDATE orders g SET note = 'changed' WHERE id % 7 = 0; {fourth}")).await;
    trio.decoder.restart().await;
    trio.catch_up(&trio.replica).await;
    trio.wait_for_whole_spool().await;
    trio.decoder.wipe();
    trio.decoder.restart().await;

    assert_eq!((trio.staged_jobs().await, trio.resumptions()), (staged, 3), "{}", trio.decoder.log());
    sql(&job, "COMMIT").await;
    trio.assert_streamed("orders").await;
    assert_eq!(trio.replica.status().await.totals.refills, 0);
}

#[tokio::test]
async fn a_load_into_a_truncated_table_keeps_them_through_a_takeover() {
    let postgres = source_with(&format!("{ORDERS} INSERT INTO orders VALUES (-1)")).await;
    let [mut decoder, mut standby] = [(); 2].map(|()| decoder_at(&postgres.address, &["--read", "wal"]));
    let both = ["--decoders".into(), format!("{},{}", decoder.peer_address, standby.peer_address)];
    for node in [&mut decoder, &mut standby] {
        node.flags.extend(both.clone());
        node.restart().await;
    }
    let mut trio = Trio { replica: Node::replica(&[&standby], &[]).await, decoder, postgres };
    let job = trio.begin(&format!("TRUNCATE orders; {}", many_orders(0))).await;
    trio.pass_rounds(2).await;
    sql(&job, &many_orders(100_000)).await;
    let staged = trio.staged_jobs().await;
    let sent_bytes = trio.decoder.status().await.open_transactions[0].received_bytes;
    standby.wait_until("has the job", |it| it.open_transactions.iter().any(|it| it.received_bytes >= sent_bytes)).await;

    trio.decoder.kill();
    std::mem::swap(&mut trio.decoder, &mut standby);
    trio.decoder.wait_until("takes over", |status| status.duty == Some(Duty::Alone)).await;
    sql(&job, &many_orders(200_000)).await;
    assert_eq!((trio.staged_jobs().await, trio.resumptions()), (staged, 1), "{}", trio.decoder.log());
    sql(&job, "COMMIT").await;
    trio.assert_same("orders").await;
    assert_eq!(trio.copies_of("orders"), 0);
}

#[tokio::test]
async fn no_bookmark_is_trusted_once_the_server_has_restarted() {
    let mut trio = Trio::reading_wal_with(ORDERS, &["max_prepared_transactions=1"]).await;
    trio.run(&format!("BEGIN; {} PREPARE TRANSACTION 'job'", many_orders(0))).await;
    trio.pass_rounds(2).await;
    trio.reconnect().await;
    assert_eq!(trio.resumptions(), 1);
    trio.postgres.restart().await;
    trio.run("COMMIT PREPARED 'job'").await;
    trio.assert_streamed("orders").await;
    assert_eq!(trio.resumptions(), 1);
}

/// COPY logs its rows before it checks their keys, so it waits for the deleter with the row in its spool.
#[tokio::test]
async fn a_resumed_copy_that_a_delete_overtakes_is_read_again() {
    let trio = Trio::reading_wal(&format!("{ORDERS} INSERT INTO orders VALUES (0, 'old')")).await;
    trio.run("ALTER TABLE orders ADD filler text NOT NULL DEFAULT repeat('x', 1500)").await;
    trio.postgres.install("rows", String::from_iter((0..900).map(|id| format!("{id}\tnew\n"))).as_bytes());
    let (deleter, job) = (trio.begin("DELETE FROM orders").await, trio.begin("").await);
    let overtaking = async {
        trio.wait_on_source("EXISTS (SELECT FROM pg_locks WHERE NOT granted)").await;
        trio.pass_rounds(2).await;
        trio.reconnect().await;
        sql(&deleter, "COMMIT").await;
    };
    tokio::join!(sql(&job, "COPY orders (id, note) FROM 'rows'; COMMIT"), overtaking);
    trio.assert_returns("orders").await;
    assert!(trio.decoder.log().contains("sent again") && trio.resumptions() == 1, "{}", trio.decoder.log());
}

/// A job with keys of its own, and the number of its open savepoints.
struct Job {
    session: Client,
    keys: std::ops::Range<u32>,
    depth: u32,
}

impl Job {
    async fn begin(trio: &Trio, number: u32) -> Job {
        let first = number * 1_000_000;
        Job { session: trio.begin(&many_orders(first)).await, keys: first..first + 20_000, depth: 0 }
    }

    async fn step(&mut self, dice: &mut StdRng) {
        let std::ops::Range { start, end } = self.keys;
        let some = format!("id >= {start} AND id < {end} AND id % 11 = {}", dice.random_range(0..11));
        let mut insert = |rows, note| {
            self.keys.end += rows;
            format!(
                "INSERT INTO orders SELECT g, {note} FROM generate_series({end} - 5, {end} + {rows} - 1) g
                 ON CONFLICT (id) DO UPDATE SET note = excluded.note"
            )
        };
        let statement = match dice.random_range(0..9) {
            0 | 1 => insert(dice.random_range(1..9000), "md5(g::text)"),
            2 => insert(dice.random_range(1..40), LONG),
            3 => format!("UPDATE orders SET note = md5(note) WHERE {some}"),
            4 => format!("DELETE FROM orders WHERE {some}"),
            ending @ (5 | 6) if self.depth > 0 => {
                self.depth = dice.random_range(0..self.depth);
                let undo = if ending == 5 { format!("ROLLBACK TO s{};", self.depth) } else { String::new() };
                format!("{undo} RELEASE s{}", self.depth)
            }
            _ => {
                self.depth += 1;
                format!("SAVEPOINT s{}", self.depth - 1)
            }
        };
        sql(&self.session, &statement).await;
    }
}

#[tokio::test]
async fn random_jobs_outlast_random_faults() {
    for seed in 0..std::env::var("RESUMING_SEEDS").map_or(1, |seeds| seeds.parse().unwrap()) {
        let (mut trio, mut dice) = (Trio::reading_wal(ORDERS).await, StdRng::seed_from_u64(seed));
        let mut jobs = [Job::begin(&trio, 1).await, Job::begin(&trio, 2).await];
        trio.pass_rounds(2).await;
        let work = async |jobs: &mut [Job; 2], dice: &mut StdRng| {
            for _ in 0..dice.random_range(0..8) {
                jobs[dice.random_range(0..2)].step(dice).await;
            }
        };
        trio.reconnect().await;
        for round in 3..8 {
            let small = trio.begin(&format!("INSERT INTO orders VALUES (-{round})")).await;
            work(&mut jobs, &mut dice).await;
            trio.pass_rounds(dice.random_range(0..2)).await;
            work(&mut jobs, &mut dice).await;
            let is_killed = dice.random_bool(0.6);
            if is_killed && dice.random_bool(0.7) {
                trio.wait_for_synced_spools().await;
                work(&mut jobs, &mut dice).await;
            }
            if is_killed {
                trio.decoder.kill()
            } else {
                trio.reconnect().await
            }
            work(&mut jobs, &mut dice).await;
            sql(&small, "COMMIT").await;
            if dice.random_bool(0.3) {
                let ended = std::mem::replace(&mut jobs[dice.random_range(0..2)], Job::begin(&trio, round).await);
                sql(&ended.session, if dice.random_bool(0.8) { "COMMIT" } else { "ROLLBACK" }).await;
            }
            if is_killed {
                trio.decoder.restart().await;
            }
        }
        for job in &jobs {
            sql(&job.session, "COMMIT").await;
        }
        println!("seed {seed}: {} resumptions", trio.resumptions());
        trio.assert_streamed("orders").await;
        assert!(trio.resumptions() > 0);
        assert_eq!(trio.replica.status().await.totals.refills, 0, "{}", trio.replica.log());
    }
}
