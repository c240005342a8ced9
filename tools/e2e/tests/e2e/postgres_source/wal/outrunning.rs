//! No open transaction costs a capped slot, and one that cannot resume costs a copy of its own tables only.

use super::super::{ORDERS, Trio, many_orders};
use crate::harness::link::{Link, State};
use crate::harness::{Node, assert_mentions, sql, wait_for};
use freshet_net::status::{NodeStatus, Role};

const SLOT: &str = "FROM pg_replication_slots WHERE starts_with(slot_name, 'freshet')";
/// Nobody writes it.
const BYSTANDER: &str = "CREATE TABLE bystander (id int PRIMARY KEY); INSERT INTO bystander VALUES (1);";

/// Rows that do not compress, of 128 bytes each.
fn noisy_orders(first: u32, count: u32) -> String {
    format!(
        "INSERT INTO orders SELECT g, encode(sha512(g::text::bytea) || sha512((-g)::text::bytea), 'base64')
         FROM generate_series({first} + 1, {first} + {count}) g"
    )
}

impl Trio {
    /// A source with a cap of so many megabytes, which enforces it only when it is asked to.
    async fn capped_at(megabytes: u32) -> Trio {
        let cap = format!("max_slot_wal_keep_size={megabytes}MB");
        let settings = [&cap, "max_prepared_transactions=1", "checkpoint_timeout=1h", "max_wal_size=10GB"];
        let trio = Trio::reading_wal_with(&format!("{ORDERS} {BYSTANDER}"), &settings).await;
        trio.assert_returns("orders").await;
        trio.assert_returns("bystander").await;
        trio
    }

    /// Writes more WAL than a cap of 64 MB allows, and waits until the slot holds less than that of it.
    async fn pass_the_cap(&self) {
        let before = &self.run("SELECT pg_current_wal_lsn()").await[0];
        wait_for("the slot to move on", async || {
            self.run("SELECT pg_switch_wal()").await;
            self.catch_up(&self.replica).await;
            let has_moved = format!("SELECT restart_lsn > '{before}'::pg_lsn + 80e6 {SLOT}");
            (self.run(&has_moved).await == ["t"]).then_some(())
        })
        .await;
        // The slot follows a moment later, and these files were written in less than that.
        wait_for("the slot to be within its cap", async || {
            self.catch_up(&self.replica).await;
            (self.run(&format!("SELECT pg_current_wal_lsn() - restart_lsn < 64e6 {SLOT}")).await == ["t"]).then_some(())
        })
        .await;
        self.run("CHECKPOINT").await;
    }

    /// Restarts the decoder once its disk has the bookmarks that it has left.
    async fn restart_decoder(&mut self) {
        self.wait_for_synced_spools().await;
        self.decoder.restart().await;
        self.catch_up(&self.replica).await;
    }

    /// The replica has the source's rows, and nothing has been copied since the decoder's restart.
    async fn assert_resumed(&self) {
        self.assert_same("orders").await;
        let counts = (self.copies().await, self.copies_of("orders"), self.resumptions());
        assert_eq!(counts, (0, 0, 1), "{}", self.decoder.log());
    }

    /// Waits until `orders` has been copied by itself, and checks that nothing else has.
    async fn assert_only_orders_is_copied(&self) {
        self.assert_returns("orders").await;
        self.assert_streamed("bystander").await;
        assert_eq!(self.copies_of("orders"), 1, "{}", self.decoder.log());
    }
}

#[tokio::test]
async fn a_capped_slot_outlives_open_transactions_and_those_a_restart() {
    let mut trio = Trio::capped_at(64).await;
    let (small, large) = (trio.begin("INSERT INTO orders VALUES (-1)").await, trio.begin(&many_orders(0)).await);
    trio.pass_the_cap().await;
    trio.restart_decoder().await;
    sql(&small, "UPDATE orders SET note = 'later' WHERE id = -1; COMMIT").await;
    sql(&large, "COMMIT").await;
    trio.assert_resumed().await;
}

#[tokio::test]
async fn so_it_does_many_whose_bookmarks_are_large_and_one_that_ends_in_a_wide_row() {
    let mut trio = Trio::capped_at(64).await;
    let mut jobs = vec![trio.begin("INSERT INTO orders VALUES (-1, repeat('a line of a report ', 160000))").await];
    for job in 0..20 {
        jobs.push(trio.begin(&noisy_orders(job * 10_000, 1200)).await);
    }
    let staged_bytes = async || -> u64 { trio.decoder.status().await.totals.spool_written_bytes };
    trio.pass_the_cap().await;
    let before = staged_bytes().await;
    trio.pass_the_cap().await;
    assert!(staged_bytes().await - before < 2_000_000, "an idle job's state is not written again");
    trio.restart_decoder().await;
    for job in &jobs {
        sql(job, "COMMIT").await;
    }
    trio.assert_resumed().await;
}

#[tokio::test]
async fn the_least_decoder_resumes_jobs_whose_savepoints_exceed_its_budget() {
    let mut trio = Trio::capped_at(64).await;
    trio.decoder.flags.extend(["--memory".into(), "64MB".into()]);
    trio.decoder.restart().await;
    let mut jobs = Vec::new();
    for first in [0, 100_000, 200_000] {
        let savepoints = format!(
            "DO $$ BEGIN FOR i IN 1..20000 LOOP
                 BEGIN INSERT INTO orders VALUES ({first} + i); EXCEPTION WHEN unique_violation THEN END;
             END LOOP; END $$"
        );
        jobs.push(trio.begin(&format!("SAVEPOINT all_of_it; {savepoints}")).await);
    }
    trio.pass_the_cap().await;
    trio.restart_decoder().await;
    sql(&jobs[0], "ROLLBACK TO all_of_it").await;
    for job in &jobs {
        sql(job, "COMMIT").await;
    }
    trio.assert_resumed().await;
}

#[tokio::test]
async fn a_bookmark_that_a_rollback_voids_is_replaced_before_the_next_round() {
    let mut trio = Trio::capped_at(64).await;
    let job = trio.begin(&format!("{} SAVEPOINT s; {}", many_orders(0), many_orders(100_000))).await;
    trio.pass_the_cap().await;
    sql(&job, "ROLLBACK TO s").await;
    for _ in 0..2 {
        trio.run("SELECT pg_logical_emit_message(true, 'other work', repeat('x', 3000000))").await;
        trio.catch_up(&trio.replica).await;
    }
    trio.restart_decoder().await;
    sql(&job, "COMMIT").await;
    trio.assert_resumed().await;
}

#[tokio::test]
async fn an_outrun_transaction_that_has_lost_its_bookmark_costs_a_copy_of_its_tables_only_if_it_commits() {
    let mut trio = Trio::capped_at(64).await;
    let _aborted = trio.begin("INSERT INTO bystander VALUES (2)").await;
    trio.run("BEGIN; INSERT INTO orders VALUES (2); PREPARE TRANSACTION 'job'").await;
    trio.pass_the_cap().await;
    trio.postgres.restart().await;
    trio.run("INSERT INTO orders VALUES (3)").await;
    trio.assert_streamed("orders").await;

    trio.run("COMMIT PREPARED 'job'").await;
    trio.assert_only_orders_is_copied().await;
}

#[tokio::test]
async fn the_slot_moves_on_without_a_job_that_can_have_no_bookmark() {
    let mut trio = Trio::capped_at(64).await;
    let altering = format!("ALTER TABLE orders ADD more int DEFAULT 7; SAVEPOINT s; {}", many_orders(0));
    wait_for("the catalog", async || trio.decoder.log().find("taken from the WAL from now on")).await;
    let job = trio.begin(&altering).await;
    trio.pass_the_cap().await;
    trio.restart_decoder().await;
    assert_mentions(&trio.decoder.log(), &["which has no bookmark", "could not be resumed"]);
    let is_warned =
        |it: &NodeStatus| it.ready && it.cause.as_ref().is_some_and(|it| it.contains("could not be resumed"));
    trio.decoder.wait_until("warns of the copy", is_warned).await;
    sql(&job, &format!("{} COMMIT", many_orders(100_000))).await;
    trio.assert_only_orders_is_copied().await;
    trio.decoder.wait_until("warns no more", |status| !is_warned(status)).await;
}

#[tokio::test]
async fn while_the_cap_leaves_room_the_slot_waits_for_a_follower_that_lacks_a_jobs_rows() {
    let trio = Trio::capped_at(256).await;
    let link = Link::to(&trio.decoder.peer_address).await;
    let mut far = Node::new(Role::Replica, &["--upstream", &link.address]);
    far.restart().await;
    trio.assert_same_on(&far, "orders").await;
    link.set(State::Thin(50_000));
    let start = &trio.run("SELECT pg_current_wal_lsn()").await[0];
    let _job = trio.begin(&noisy_orders(0, 100_000)).await;
    while trio.run(&format!("SELECT pg_current_wal_lsn() - '{start}' < 150e6")).await == ["t"] {
        trio.run("SELECT pg_switch_wal()").await;
        trio.catch_up(&trio.replica).await;
    }
    // Only the far replica can be what it waits for by now.
    for _ in 0..3 {
        trio.wait_for_synced_spools().await;
    }
    let has_moved = format!("restart_lsn > '{start}'::pg_lsn + 32e6 {SLOT}");
    assert_eq!(trio.run(&format!("SELECT {has_moved}")).await, ["f"]);
    link.set(State::Open);
    trio.wait_on_source(&has_moved).await;
}

/// PostgreSQL drops a switch that directly follows another, and with it the record that names the savepoint's transaction.
#[tokio::test]
async fn a_savepoint_whose_transaction_is_never_named_costs_a_copy_of_its_own_tables() {
    let trio = Trio::reading_wal(&format!("{ORDERS} {BYSTANDER}")).await;
    trio.assert_returns("orders").await;
    let mut id = 0;
    // Any other record may come between the two.
    wait_for("a switch to be dropped", async || {
        id += 2;
        let job = trio.begin(&format!("SAVEPOINT a; SAVEPOINT b; INSERT INTO orders VALUES ({id}); RELEASE b")).await;
        trio.run("SELECT pg_switch_wal()").await;
        sql(&job, &format!("SELECT pg_switch_wal(); INSERT INTO orders VALUES ({id} + 1); COMMIT")).await;
        trio.assert_returns("orders").await;
        trio.assert_streamed("bystander").await;
        trio.decoder.log().find("whose transaction the WAL did not name")
    })
    .await;
}

/// The job has altered its table, so the next session reads it again with the second cursor.
#[tokio::test]
async fn such_a_savepoint_loses_no_row_when_two_cursors_read_its_job() {
    for is_savepoint_old in [false, true] {
        let mut trio = Trio::reading_wal(&format!("{ORDERS} CREATE TABLE steps (id int PRIMARY KEY)")).await;
        wait_for("the catalog", async || trio.decoder.log().find("taken from the WAL from now on")).await;
        let job =
            trio.begin(&format!("ALTER TABLE orders ADD more int; SAVEPOINT a; SAVEPOINT b; {}", many_orders(0))).await;
        sql(&job, "RELEASE b").await;
        let write_unnamed = async |trio: &Trio| {
            trio.run("SELECT pg_switch_wal()").await;
            sql(&job, "SELECT pg_switch_wal(); INSERT INTO steps VALUES (1)").await;
        };
        if is_savepoint_old {
            write_unnamed(&trio).await;
        }
        trio.pass_rounds(3).await;
        // There is a second cursor only if a commit within the slot proves the history.
        trio.run("INSERT INTO steps VALUES (0)").await;
        trio.catch_up(&trio.replica).await;
        trio.decoder.terminate().await;
        if is_savepoint_old {
            trio.decoder.restart().await;
            trio.catch_up(&trio.replica).await;
            trio.wait_for_backlog().await;
            sql(&job, "COMMIT").await;
        } else {
            write_unnamed(&trio).await;
            sql(&job, "COMMIT").await;
            trio.decoder.restart().await;
        }
        trio.assert_returns("steps").await;
        trio.assert_returns("orders").await;
        assert_mentions(&trio.decoder.log(), &["reading the open jobs again"]);
    }
}
