//! Copies in ranges, stopped midway while the source does what the model's counterexamples do.

use freshet_net::status::Role;
use tokio_postgres::error::SqlState;

use super::promises::{PGOUTPUT, WAL, wait_for_log};
use super::repeated_keys::{ALARM, assert_is_never_folded, unchecked};
use super::{ORDERS, Trio, decoder_at, source_with};
use crate::harness::{Node, Shows, Tap, assert_mentions, expect_failure, freshet, sql, wait_for};

/// Five megabytes in full pages. The rows from 9001 to 9050 have a TOASTed value.
const PAPERS: &str = "
    CREATE TYPE kind AS ENUM ('draft', 'final');
    CREATE TABLE papers (id int PRIMARY KEY, title text, body text, kind kind DEFAULT 'draft');
    ALTER TABLE papers ALTER body SET STORAGE EXTERNAL;
    INSERT INTO papers SELECT g, repeat(md5(g::text), 15), CASE WHEN g BETWEEN 9001 AND 9050 THEN repeat(g::text, 999) END
    FROM generate_series(1, 10000) g;
    INSERT INTO orders VALUES (1);";
/// The rows no longer fit in their pages, and go beyond those that were measured.
const RETITLE: &str = "UPDATE papers SET title = title || title WHERE id BETWEEN 9001 AND 9050";

/// A first copy that goes on only as far as it is let.
struct Slowed {
    trio: Trio,
    tap: Tap,
}

impl Slowed {
    async fn start(more_schema: &str, flags: &[&str]) -> Slowed {
        let postgres = source_with(&format!("{ORDERS} {PAPERS} {more_schema}")).await;
        let tap = Tap::to(&postgres.address).await;
        let mut decoder = decoder_at(&tap.address, &[&["--copy-readers", "1"], flags].concat());
        let mut replica = Node::new(Role::Replica, &["--upstream", &decoder.peer_address]);
        decoder.start();
        replica.start();
        Slowed { trio: Trio { replica, decoder, postgres }, tap }
    }

    /// Lets the copy come at least this far, and returns how far it has.
    async fn copy_to(&self, percent: u64) -> u64 {
        wait_for(&format!("{percent}% of the copy"), async || {
            let progress = self.trio.decoder.status().await.base_backup.filter(|it| it.total_bytes > 1_000_000);
            let reached = progress.map(|it| it.copied_bytes * 100 / it.total_bytes).filter(|&it| it >= percent);
            if reached.is_none() {
                // The catalog's readers take some megabytes at the start of each session.
                self.tap.top_up(40_000);
            }
            reached
        })
        .await
    }

    /// Lets all pass during the story, while the copy of `papers` waits for a writer.
    async fn without_copying(&self, story: impl Future<Output = ()>) {
        let writer = self.trio.begin("LOCK papers IN ROW EXCLUSIVE MODE").await;
        self.tap.allow(1 << 30);
        story.await;
        self.tap.shut();
        sql(&writer, "COMMIT").await;
    }

    /// Runs the statements when part of the table has been kept. Returns the decoder's log.
    async fn interrupt_with(&self, statements: &[&str]) -> String {
        self.copy_to(20).await;
        for statement in statements {
            self.trio.run(statement).await;
        }
        self.finish().await
    }

    /// Returns the decoder's log.
    async fn finish(&self) -> String {
        self.tap.allow(1 << 30);
        self.trio.decoder.wait_until("has copied", |status| status.ready).await;
        self.trio.assert_returns("papers").await;
        assert!(!self.trio.replica.log().contains(ALARM), "{}", self.trio.replica.log());
        self.trio.decoder.log()
    }
}

async fn interrupt_with(more_schema: &str, flags: &[&str], statements: &[&str]) -> String {
    Slowed::start(more_schema, flags).await.interrupt_with(statements).await
}

#[tokio::test]
async fn rows_that_move_between_ranges_are_neither_lost_nor_doubled_and_keep_their_long_values() {
    let statements = [
        RETITLE,
        // Rows that have been read go to pages that have not, and the other way round.
        "DELETE FROM papers WHERE id BETWEEN 101 AND 200 OR id BETWEEN 8001 AND 8400",
        "VACUUM papers",
        "UPDATE papers SET title = title || '!' WHERE id <= 100 OR id BETWEEN 9501 AND 9600",
        "UPDATE papers SET id = -id WHERE id IN (300, 9700)",
    ];
    for read in [PGOUTPUT, WAL] {
        let log = interrupt_with("", &read, &statements).await;
        assert!(!log.contains("will be copied"), "{log}");
    }
}

/// Ranges have read both rows of each key, or will read the one that is left. The delete hides it either way.
#[tokio::test]
async fn rows_that_share_keys_are_not_lost_when_some_are_deleted_during_the_copy() {
    let repeat = unchecked("papers", "INSERT INTO papers SELECT generate_series(1, 100), 'twin'");
    for read in [PGOUTPUT, WAL] {
        let slowed = Slowed::start(&repeat, &read).await;
        slowed.copy_to(20).await;
        slowed.trio.run("DELETE FROM papers WHERE title = 'twin'").await;
        slowed.tap.allow(1 << 30);
        assert_is_never_folded(&slowed.trio, "papers").await;
        slowed.trio.assert_same("papers").await;
    }
}

#[tokio::test]
async fn the_last_columns_may_be_dropped_after_an_update_has_left_their_long_values_alone() {
    for read in [PGOUTPUT, WAL] {
        interrupt_with("", &read, &[RETITLE, "ALTER TABLE papers DROP body, DROP kind"]).await;
    }
}

#[tokio::test]
async fn a_row_with_a_long_value_that_changes_its_key_costs_one_snapshot_unless_that_is_rolled_back() {
    let moved =
        "UPDATE papers SET id = -id WHERE id = 9001; INSERT INTO papers VALUES (9001, '', repeat('other', 999))";
    for (schema, read) in [("", PGOUTPUT), ("ALTER TABLE papers DROP CONSTRAINT papers_pkey", WAL)] {
        assert_mentions(&interrupt_with(schema, &read, &[RETITLE, moved]).await, &["changed its key"]);
    }
    let undone = format!("BEGIN; SAVEPOINT s; {moved}; UPDATE papers SET title = ''; ROLLBACK TO s; {RETITLE}; COMMIT");
    assert!(!interrupt_with("", &WAL, &[&undone]).await.contains("will be copied"));
}

#[tokio::test]
async fn no_change_of_a_key_has_a_whole_table_read_under_one_snapshot() {
    let log = interrupt_with("", &PGOUTPUT, &[RETITLE, "UPDATE papers SET id = -id WHERE id = 9001"]).await;
    let promise = async { assert!(!log.contains("changed its key"), "it takes one snapshot") };
    expect_failure("busy-tables-copy-holds-one-long-snapshot", Shows::Saying("one snapshot"), promise).await;
}

#[tokio::test]
async fn a_rewrite_voids_the_ranges_and_a_new_column_or_label_does_not() {
    let altered = [
        "ALTER TABLE papers ADD pages int DEFAULT 7",
        "ALTER TABLE papers RENAME title TO name",
        "ALTER TYPE kind ADD VALUE 'lost'",
        "UPDATE papers SET pages = id, kind = 'lost' WHERE id % 25 = 0",
    ];
    for read in [PGOUTPUT, WAL] {
        interrupt_with("", &read, &["DELETE FROM papers WHERE id <= 1000", "VACUUM FULL papers"]).await;
        let log = interrupt_with("", &read, &altered).await;
        assert!(!log.contains("will be copied"), "{log}");
    }
}

/// With the WAL, an update between two `ALTER TABLE`s may cost any table a copy, but only while the catalog is polled.
#[tokio::test]
async fn nor_does_a_rename_that_follows_an_update() {
    let altered = [
        "ALTER TABLE papers ADD pages int DEFAULT 7",
        "ALTER TYPE kind ADD VALUE 'lost'",
        "UPDATE papers SET pages = id, kind = 'lost' WHERE id % 25 = 0",
        "ALTER TABLE papers RENAME title TO name",
    ];
    let following = Slowed::start("", &WAL).await;
    following.without_copying(wait_for_log(&following.trio.decoder, "the catalog is taken from the WAL")).await;
    for log in [following.interrupt_with(&altered).await, interrupt_with("", &PGOUTPUT, &altered).await] {
        assert!(!log.contains("will be copied"), "{log}");
    }
    let log = interrupt_with("", &WAL, &altered).await;
    assert_eq!(log.matches("will be copied").count(), log.matches("its replica identity may have").count(), "{log}");
}

/// The vacuum keeps deleted rows for one range's snapshot. It then waits for a lock, while that range and others end.
#[tokio::test]
async fn the_ends_of_ranges_fail_no_vacuum_full_of_another_table() {
    let letters = "
        CREATE TABLE letters (id int, body text) WITH (autovacuum_enabled = off, toast.autovacuum_enabled = off);
        ALTER TABLE letters ALTER body SET STORAGE EXTERNAL;
        INSERT INTO letters SELECT g, repeat(md5(g::text), 124) FROM generate_series(1, 100) g";
    let slowed = Slowed::start(letters, &["--exclude", "letters", "--copy-range", "1MB"]).await;
    let trio = &slowed.trio;
    slowed.copy_to(20).await;
    let snapshots = "FROM pg_stat_activity WHERE application_name = 'freshet' AND state LIKE 'idle in%'";
    // The copy may have stopped between two ranges, where it has no snapshot.
    let stuck = format!("{snapshots} AND query LIKE '-- %papers%' AND state_change < now()");
    wait_for("a reader to stand still within a range", async || {
        let is_stuck = trio.run(&format!("SELECT pg_sleep(0.3); SELECT count(*) > 0 {stuck}")).await[1] == "t";
        if !is_stuck {
            slowed.tap.top_up(40_000);
        }
        is_stuck.then_some(())
    })
    .await;
    let deleter = trio.run("DELETE FROM letters WHERE id % 2 = 0; SELECT pg_current_xact_id()").await.remove(0);

    let index = trio.run("SELECT reltoastrelid::regclass || '_index' FROM pg_class WHERE relname = 'letters'").await;
    let lock = format!("SET allow_system_table_mods = on; ALTER INDEX {} SET TABLESPACE pg_default", index[0]);
    let migration = trio.begin(&lock).await;
    let go_on = async {
        trio.wait_on_source("count(*) > 0 FROM pg_stat_progress_cluster JOIN pg_locks USING (pid) WHERE NOT granted")
            .await;
        slowed.copy_to(60).await;
        // Its invalidation has the vacuum take a new snapshot.
        sql(&migration, "CREATE PUBLICATION other; COMMIT").await;
    };
    tokio::join!(trio.run("VACUUM FULL letters"), go_on);
    trio.wait_on_source(&format!("count(*) = 0 {snapshots} AND age(backend_xmin) >= age('{deleter}'::xid)")).await;
    slowed.finish().await;
}

#[tokio::test]
async fn no_fault_costs_a_tenth_of_the_copy() {
    for read in [PGOUTPUT, WAL] {
        let mut slowed = Slowed::start("", &[&read[..], &super::copies::FORGETFUL].concat()).await;
        slowed.copy_to(10).await;
        // Only the catalog can tell later sessions that they owe these rows a sweep.
        slowed.trio.run(RETITLE).await;
        for percent in [30, 45, 60, 75] {
            let (before, trio) = (slowed.copy_to(percent).await, &mut slowed.trio);
            match percent {
                30 => trio.decoder.kill(),
                45 => trio.replica.kill(),
                60 => trio.postgres.crash(),
                _ => drop(
                    trio.run(
                        "SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE application_name = 'freshet'",
                    )
                    .await,
                ),
            }
            match percent {
                30 => trio.decoder.start(),
                45 => trio.replica.start(),
                60 => trio.postgres.restart().await,
                _ => {}
            }
            let mut least = before;
            wait_for("the copy to go on", async || {
                slowed.tap.top_up(20_000);
                let now = slowed.copy_to(0).await;
                least = least.min(now);
                (now >= before + 8).then_some(())
            })
            .await;
            assert!(least + 10 > before, "it went back from {before}% to {least}%");
        }
        assert_eq!(slowed.finish().await.matches("copying from the source").count(), 1);
    }
}

#[tokio::test]
async fn a_fresh_copy_shows_nothing_until_it_switches_every_table_even_across_a_restart() {
    for read in [PGOUTPUT, WAL] {
        let mut trio =
            Trio::start_with(&format!("{ORDERS} {PAPERS} CREATE TABLE gone (id int PRIMARY KEY)"), &read).await;
        let reader = trio.catch_up(&trio.replica).await;
        trio.decoder.kill();
        trio.wait_on_source("NOT bool_or(active) FROM pg_replication_slots").await;
        trio.run("SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots").await;
        trio.run("DROP TABLE gone; INSERT INTO orders VALUES (2); DELETE FROM papers WHERE id = 1").await;
        // It has no transaction id, so that no slot waits for it.
        let writer = trio.begin("LOCK papers IN ROW EXCLUSIVE MODE").await;
        let counts = "SELECT (SELECT count(*) FROM orders), (SELECT count(*) FROM papers)";
        for _ in 0..2 {
            trio.decoder.kill();
            trio.decoder.start();
            let awaits_only_papers =
                |it: &freshet_net::status::NodeStatus| it.base_backup.is_some() && it.tables.copying == 1;
            trio.decoder.wait_until("has copied orders", awaits_only_papers).await;
            trio.run("TRUNCATE orders; INSERT INTO orders VALUES (1), (2), (3)").await;
            let position = trio.decoder.status().await.position;
            trio.replica.wait_until("has applied that", |status| status.position >= position).await;
            assert_eq!(sql(&reader, &format!("{counts}, (SELECT count(*) FROM gone)")).await, ["1|10000|0"]);
        }
        sql(&writer, "COMMIT").await;
        let switched =
            wait_for("the switch", async || Some(sql(&reader, counts).await).filter(|it| *it != ["1|10000"]));
        assert_eq!(switched.await, ["3|9999"]);
        assert_eq!(reader.simple_query("TABLE gone").await.unwrap_err().code(), Some(&SqlState::UNDEFINED_TABLE));
    }
}

/// The stream begins amid a savepoint, whose later rows it takes for a transaction's own.
#[tokio::test]
async fn with_the_wal_a_table_answers_while_another_waits_for_a_job_that_is_older_than_the_slot() {
    let postgres = source_with(&format!("{ORDERS} {PAPERS} CREATE TABLE lines (id int PRIMARY KEY)")).await;
    let decoder = decoder_at(&postgres.address, &WAL);
    let mut trio =
        Trio { replica: Node::new(Role::Replica, &["--upstream", &decoder.peer_address]), decoder, postgres };
    let job = trio.begin(&format!("DELETE FROM papers WHERE id < 10; SAVEPOINT s; {RETITLE}")).await;
    trio.decoder.start();
    trio.replica.start();
    trio.assert_returns("orders").await;
    assert!(!trio.replica.status().await.ready);
    let wait =
        format!("papers waits for the open transaction of process {}", sql(&job, "SELECT pg_backend_pid()").await[0]);
    trio.decoder.wait_until("names the job", |status| status.cause.as_ref().is_some_and(|it| it.contains(&wait))).await;

    sql(&job, "INSERT INTO orders VALUES (2); RELEASE s; INSERT INTO lines VALUES (1); COMMIT").await;
    for table in ["orders", "lines", "papers"] {
        trio.assert_returns(table).await;
    }
    assert_eq!((trio.decoder.log().matches("copying from the source").count(), trio.copies_of("lines")), (1, 0));
}

/// A replica that follows may yet become fit to give a base backup, once the copy ends. Here none does.
#[tokio::test]
async fn ranges_that_keep_coming_do_not_put_off_the_fresh_copy_that_the_only_replica_needs() {
    let mut slowed = Slowed::start("", &super::copies::FORGETFUL).await;
    slowed.finish().await;
    slowed.trio.replica.wipe();
    super::takeover::wait_until_it_forgets(&slowed.trio).await;
    let mut recopy = tokio::process::Command::from(freshet());
    recopy.args(["source", "recopy", "papers", &slowed.trio.decoder.http_address]);
    slowed.without_copying(async { assert!(recopy.output().await.unwrap().status.success()) }).await;
    let Slowed { trio, tap } = &mut slowed;
    trio.replica.start();
    // At this pace the table takes half a minute at least, and a decoder waits ten seconds for a donor.
    wait_for("the fresh copy", async || {
        tap.top_up(2000);
        assert_eq!(trio.copies_of("papers"), 0, "the fresh copy has waited for that table's");
        trio.decoder.log().contains("a replica needs a base backup").then_some(())
    })
    .await;
    slowed.finish().await;
}
