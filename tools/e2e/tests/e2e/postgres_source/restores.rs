//! What answers at the source's address is not always the server that was there before.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use tokio::time::sleep;

use super::lost_in_restores::put_back;
use super::promises::{WAL, follow};
use super::{ORDERS, Trio, many_orders, source_with};
use crate::harness::{Postgres, assert_mentions, output_of, sql, wait_for};

impl Trio {
    /// As a snapshot of the source's disk would have it, slot and all.
    pub(super) async fn back_up(&mut self) -> PathBuf {
        self.catch_up(&self.replica).await;
        self.postgres.crash();
        let backup = self.postgres.data.with_extension("backup");
        output_of(Command::new("cp").arg("-a").args([&self.postgres.data, &backup]));
        self.postgres.restart().await;
        backup
    }

    /// The decoder is down afterwards.
    pub(super) async fn restore(&mut self, backup: &Path) {
        self.catch_up(&self.replica).await;
        self.decoder.kill();
        self.postgres.crash();
        fs::remove_dir_all(&self.postgres.data).unwrap();
        fs::rename(backup, &self.postgres.data).unwrap();
        self.postgres.restart().await;
    }
}

/// It has the same identity and timeline, and by the time that the decoder is back, more WAL than ever.
#[tokio::test]
async fn a_source_that_was_put_back_and_has_written_since_brings_a_fresh_copy() {
    let mut trio = Trio::start(ORDERS).await;
    let backup = trio.back_up().await;
    trio.run("INSERT INTO orders VALUES (1, 'lost')").await;
    trio.restore(&backup).await;
    trio.run("INSERT INTO orders VALUES (2, 'in its place')").await;
    trio.run(&many_orders(100)).await;
    trio.decoder.restart().await;
    trio.assert_same("orders").await;
    assert_mentions(&trio.decoder.log(), &["has lost commits that it had sent"]);
}

#[tokio::test]
async fn one_that_has_lost_no_row_has_its_new_commits_in_wal_that_we_had_passed() {
    let mut trio = Trio::start(ORDERS).await;
    trio.run("INSERT INTO orders VALUES (1, 'kept')").await;
    let backup = trio.back_up().await;
    trio.run("SELECT pg_logical_emit_message(true, 'test', repeat('x', 500000))").await;
    trio.restore(&backup).await;
    trio.run("INSERT INTO orders VALUES (2, 'early')").await;
    trio.run(&many_orders(100)).await;
    trio.decoder.restart().await;
    trio.assert_same("orders").await;
    assert_eq!(trio.copies().await, 0);
}

impl Trio {
    /// Writes ordinary records, until one ends at this place.
    async fn pad_wal_to(&self, place: &str) {
        let (source, left) = (self.postgres.connect().await, format!("'{place}' - pg_current_wal_insert_lsn()"));
        let write = |length| format!("PERFORM pg_logical_emit_message(false, 'test', repeat(' ', ({length})::int));");
        let (some, rest) = (write("400".into()), write(format!("2 * ({left}) - before + 400")));
        let steps = format!("WHILE {left} > 1500 LOOP {some} END LOOP; before := {left}; {some} {rest}");
        sql(&source, &format!("DO $$ DECLARE before int; BEGIN {steps} END $$")).await;
    }
}

/// The slot in the backup is past the last commit, so the decoder has no commit to look for.
#[tokio::test]
async fn the_physical_wal_of_a_restored_source_is_read_from_its_slot() {
    for has_record_at_our_place in [true, false] {
        let mut trio = Trio::start_with(ORDERS, &["--read", "wal"]).await;
        let pass = async |trio: &Trio, bytes: &str| {
            let end = trio.run(&format!("SELECT pg_logical_emit_message(true, 'test', repeat('x', {bytes}))")).await;
            trio.wait_on_source(&format!("restart_lsn > '{}' FROM pg_replication_slots", end[0])).await;
        };
        trio.run("INSERT INTO orders VALUES (1, 'kept')").await;
        pass(&trio, "0").await;
        trio.run("CHECKPOINT").await;
        let backup = trio.back_up().await;
        pass(&trio, "500000").await;
        // To the middle of a page.
        pass(&trio, "(12000 - (pg_current_wal_insert_lsn() - '0/0') % 8192)::int").await;
        trio.catch_up(&trio.replica).await;
        let at_the_end = "SELECT restart_lsn FROM pg_replication_slots WHERE restart_lsn = pg_current_wal_insert_lsn()";
        let place = wait_for("the slot to stand still", async || trio.run(at_the_end).await.pop()).await;
        trio.decoder.kill();
        trio.postgres.crash();
        fs::remove_dir_all(&trio.postgres.data).unwrap();
        fs::rename(backup, &trio.postgres.data).unwrap();
        trio.postgres.restart().await;

        trio.run("INSERT INTO orders VALUES (2, 'early')").await;
        if has_record_at_our_place {
            trio.pad_wal_to(&place).await;
        }
        trio.run(&many_orders(100)).await;
        trio.decoder.restart().await;
        trio.assert_same("orders").await;
        assert_eq!(trio.copies().await, 0);
    }
}

/// The lost row came by a copy, so the decoder has no commit to look for, and the slot in the backup is an earlier one.
#[tokio::test]
async fn a_restore_to_before_the_last_copy_of_all_tables_brings_a_fresh_one() {
    for has_record_at_our_place in [true, false] {
        let mut trio = Trio::start_with(ORDERS, &["--read", "wal"]).await;
        let backup = trio.back_up().await;
        trio.decoder.kill();
        trio.wait_on_source("NOT EXISTS (SELECT FROM pg_replication_slots WHERE active)").await;
        trio.run("SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots").await;
        trio.run("INSERT INTO orders VALUES (1, 'lost')").await;
        trio.run("SELECT pg_logical_emit_message(true, 'test', repeat('x', 500000))").await;
        // To the middle of a page.
        let rest = "(12000 - (pg_current_wal_insert_lsn() - '0/0') % 8192)::int";
        trio.run(&format!("SELECT pg_logical_emit_message(true, 'test', repeat('x', {rest}))")).await;
        trio.decoder.restart().await;
        trio.assert_returns("orders").await;
        let log = trio.decoder.log();
        let copy = log.lines().rfind(|line| line.contains("copying from the source")).unwrap();
        let place = copy.rsplit_once("at=").unwrap().1.trim();
        trio.restore(&backup).await;

        trio.run("INSERT INTO orders VALUES (2, 'early')").await;
        if has_record_at_our_place {
            trio.pad_wal_to(place).await;
        }
        trio.run(&many_orders(100)).await;
        trio.decoder.restart().await;
        trio.assert_returns("orders").await;
    }
}

/// Its slot goes back to the last checkpoint, which is before the copy.
#[tokio::test]
async fn a_crash_just_after_that_copy_brings_none() {
    let mut trio = Trio::start_with(&format!("{ORDERS} INSERT INTO orders VALUES (1)"), &["--read", "wal"]).await;
    trio.catch_up(&trio.replica).await;
    trio.postgres.restart().await;
    trio.run("INSERT INTO orders VALUES (2)").await;
    trio.assert_same("orders").await;
    assert_eq!(trio.copies().await, 1);
}

/// The job was open at the backup, so the slot there stands where the decoder left it.
#[tokio::test]
async fn so_it_is_if_an_old_job_was_open() {
    let mut trio = Trio::start_with(ORDERS, &["--read", "wal"]).await;
    let job = trio.begin("INSERT INTO orders VALUES (1, 'never')").await;
    trio.catch_up(&trio.replica).await;
    let (source, backup) = (trio.postgres.connect().await, trio.postgres.data.with_extension("backup"));
    let copy = format!(
        "COPY (SELECT) TO PROGRAM 'cat >/dev/null; cp -a {} {}; rm {1}/postmaster.pid'",
        trio.postgres.data.display(),
        backup.display()
    );
    sql(&source, "CHECKPOINT").await;
    sql(&source, &copy).await;
    let pad = "SELECT pg_logical_emit_message(false, 'test', repeat('x', 999000)) FROM generate_series(1, 40)";
    for _ in 0..2 {
        trio.run(pad).await;
        trio.catch_up(&trio.replica).await;
    }
    trio.restore(&backup).await;
    drop(job);

    trio.run("INSERT INTO orders VALUES (2, 'early')").await;
    trio.run(&format!("{pad}; {pad}; {}", many_orders(100))).await;
    trio.decoder.restart().await;
    trio.assert_same("orders").await;
    assert_eq!(trio.copies().await, 0);
}

#[tokio::test]
async fn another_server_at_the_same_address_is_not_followed() {
    let mut trio = Trio::start(&format!("{ORDERS} INSERT INTO orders VALUES (1)")).await;
    let mut unrelated = source_with(ORDERS).await;
    unrelated.crash();
    trio.restore(&unrelated.data).await;
    trio.decoder.start();
    let refuses = |cause: &String| cause.contains("it is not the database");
    trio.decoder.wait_until("refuses", |status| status.cause.as_ref().is_some_and(refuses)).await;
    assert_eq!(sql(&trio.replica.connect().await, "SELECT id FROM orders").await, ["1"]);
    assert!(trio.run("SELECT slot_name FROM pg_replication_slots").await.is_empty());
}

/// The replica is all that is left of the lost history. Its positions are far beyond the new decoder's, or are
/// given out again.
#[tokio::test]
async fn a_replica_gives_up_a_history_that_both_the_source_and_the_decoder_have_lost() {
    let write_wal = |bytes: u32| format!("SELECT pg_logical_emit_message(true, 'test', repeat('x', {bytes}))");
    let mut trio = Trio::start(ORDERS).await;
    for (id, is_decoder_restored) in [(10, false), (20, true)] {
        let (backup, saved) = (trio.back_up().await, trio.decoder.data.with_extension("saved"));
        trio.decoder.kill();
        if is_decoder_restored {
            output_of(Command::new("cp").arg("-a").args([&trio.decoder.data, &saved]));
        }
        trio.run(&write_wal(5_000_000)).await;
        trio.decoder.restart().await;
        trio.run(&format!("INSERT INTO orders VALUES ({id}, 'lost')")).await;
        trio.restore(&backup).await;
        trio.decoder.wipe();
        if is_decoder_restored {
            fs::rename(&saved, &trio.decoder.data).unwrap();
        }
        trio.run(&format!("INSERT INTO orders VALUES ({id} + 1, 'in its place')")).await;
        let copies = trio.replica.status().await.totals.base_backups;
        // Or an emptied decoder would take its stream.
        if !is_decoder_restored {
            trio.replica.pause();
        }
        trio.decoder.restart().await;
        trio.replica.resume();
        trio.replica.wait_until("fills itself", |status| status.totals.base_backups > copies).await;
        trio.assert_same("orders").await;
    }
}

/// The catalog is read far ahead of the stream, which a standby's slot holds just past the migration.
#[tokio::test]
async fn a_migration_ends_though_a_restore_has_lost_the_wal_in_which_it_was_seen() {
    let postgres = Postgres::start_at_least(17, &["wal_level=logical"]).await;
    sql(&postgres.connect().await, &format!("{ORDERS} INSERT INTO orders VALUES (1)")).await;
    let mut trio = follow(postgres, &WAL).await;
    trio.assert_returns("orders").await;
    let before = trio.decoder.status().await.position;
    trio.decoder.kill();
    trio.run("ALTER TABLE orders ADD paid bool").await;
    trio.run("INSERT INTO orders VALUES (2)").await;
    trio.run("SELECT pg_create_physical_replication_slot('held', true)").await;
    trio.run("SELECT pg_replication_slot_advance('held', pg_current_wal_lsn())").await;
    trio.postgres.stop().await;
    let backup = trio.postgres.data.with_extension("backup");
    output_of(Command::new("cp").arg("-a").args([&trio.postgres.data, &backup]));
    trio.postgres.restart().await;
    trio.run("ALTER SYSTEM SET synchronized_standby_slots = 'held'").await;
    trio.run("SELECT pg_reload_conf()").await;
    trio.wait_on_source("current_setting('synchronized_standby_slots') = 'held'").await;

    let writer = trio.postgres.connect().await;
    trio.decoder.start();
    let write_for_ever = async {
        loop {
            sql(&writer, "SELECT pg_logical_emit_message(true, 'test', repeat('x', 50000))").await;
            sleep(Duration::from_millis(5)).await;
        }
    };
    // Nothing tells that the migration has begun. If it has not, the bug merely does not show.
    let begin = async {
        trio.decoder.wait_until("streams again", |status| status.position > before).await;
        sleep(Duration::from_secs(3)).await;
    };
    tokio::select! { () = begin => {}, never = write_for_ever => never }
    put_back(&mut trio, &backup).await;
    trio.run("INSERT INTO orders VALUES (3)").await;
    trio.assert_returns("orders").await;
}

/// Aurora is reported to answer so. The first landmark would seem to follow every commit.
#[tokio::test]
async fn a_restore_is_noticed_though_logical_messages_are_given_places_beyond_the_wal() {
    let wrapper = "ALTER FUNCTION pg_logical_emit_message(bool, text, text) RENAME TO emit;
        CREATE FUNCTION pg_catalog.pg_logical_emit_message(bool, text, text) RETURNS pg_lsn
            LANGUAGE sql AS 'SELECT pg_catalog.emit($1, $2, $3) + 3e15'";
    let postgres = source_with(&format!("{ORDERS} INSERT INTO orders VALUES (1), (2)")).await;
    let source = postgres.connect().await;
    // From PostgreSQL 17 it has a fourth argument.
    let has_four = sql(&source, "SELECT current_setting('server_version_num')::int >= 170000").await == ["t"];
    sql(&source, &if has_four { wrapper.replacen("text, text", "text, text, bool", 1) } else { wrapper.into() }).await;
    let mut trio = follow(postgres, &["--read", "pgoutput"]).await;
    let backup = trio.back_up().await;
    trio.run("DELETE FROM orders WHERE id = 2").await;
    trio.restore(&backup).await;
    trio.run(&many_orders(10)).await;
    trio.decoder.restart().await;
    trio.assert_returns("orders").await;
}
