//! A standby shows a commit, then removes the files that it has dropped, and only then says that it has replayed it.

use std::fs;
use std::io::Write;

use rustix::process::{Pid, Signal, kill_process};

use super::super::promises::{WAL, allow_for};
use super::super::{Trio, reads_wal};
use super::{ON_A_STANDBY, flags_for, follow, servers};
use crate::harness::{Postgres, freshet, output_of, rows_or_refusal, sql, wait_for};

/// The decoder's user is not told what replay waits for.
const SCHEMA: &str = "CREATE ROLE reader LOGIN REPLICATION IN ROLE pg_read_all_data;
    GRANT EXECUTE ON FUNCTION pg_log_standby_snapshot TO reader;
    CREATE TABLE payments (cents int); ALTER TABLE payments REPLICA IDENTITY FULL; INSERT INTO payments VALUES (1);
    ALTER PUBLICATION reports ADD TABLE payments";
const SCRATCH_FILES: &str = "DO $$ BEGIN FOR n IN 1..2000 LOOP CREATE SEQUENCE s; DROP SEQUENCE s; END LOOP; END $$";

async fn start() -> (Trio, Postgres) {
    start_with(&[]).await
}

async fn start_with(more_flags: &[&str]) -> (Trio, Postgres) {
    let (primary, standby) = servers(&[]).await;
    sql(&primary.connect().await, SCHEMA).await;
    standby.wait_until_streamed_from(&primary).await;
    let mut flags = flags_for(&[&primary, &standby], ON_A_STANDBY);
    flags[1] = flags[1].replace("freshet@", "reader@");
    flags.extend(more_flags.iter().map(|flag| flag.to_string()));
    let trio = follow(flags, primary).await;
    trio.assert_returns("payments").await;
    (trio, standby)
}

/// A standby's replay, which goes on once this is dropped.
struct Stopped(Pid);

impl Drop for Stopped {
    fn drop(&mut self) {
        let _ = kill_process(self.0, Signal::CONT);
    }
}

/// Commits the job, and stops replay as soon as that shows. On a busy machine the files may have gone by then.
async fn commit_and_stop_replay(trio: &Trio, standby: &Postgres, job: &str) -> Stopped {
    stop_replay_amid(standby, commit(trio, job)).await
}

async fn commit(trio: &Trio, job: &str) {
    trio.run(&format!("{job}; INSERT INTO ticks DEFAULT VALUES; {SCRATCH_FILES}")).await;
}

/// `delivery` brings the standby a [`commit`].
async fn stop_replay_amid(standby: &Postgres, delivery: impl Future<Output = ()>) -> Stopped {
    let watcher = standby.connect().await;
    let process = sql(&watcher, "SELECT pid FROM pg_stat_activity WHERE backend_type = 'startup'").await;
    let process = Pid::from_raw(process[0].parse().unwrap()).unwrap();
    let stop = async {
        // A pause between two looks would miss the moment. The job's locks must have gone too.
        while !rows_or_refusal(&watcher, "SELECT 1 FROM ticks, orders, payments")
            .await
            .is_ok_and(|rows| !rows.is_empty())
        {
            assert!(!watcher.is_closed(), "the standby has gone");
        }
        kill_process(process, Signal::STOP).unwrap();
        Stopped(process)
    };
    tokio::join!(delivery, stop).1
}

#[tokio::test]
async fn a_commit_is_not_applied_on_top_of_the_copy_that_has_it() {
    let (trio, standby) = start().await;
    let job = "ALTER TABLE payments ADD currency text DEFAULT 'EUR'; INSERT INTO payments VALUES (2)";
    let stopped = commit_and_stop_replay(&trio, &standby, job).await;
    allow_for(4, wait_for("a copy", async || (trio.copies_of("payments") > 0).then_some(()))).await;
    drop(stopped);
    trio.assert_returns("payments").await;
}

#[tokio::test]
async fn nor_is_it_behind_a_standby_that_replays_from_an_archive() {
    let (trio, standby) = start_with(if reads_wal() { &[] } else { &WAL }).await;
    let (primary, slot) = (trio.postgres.connect().await, "FROM pg_replication_slots WHERE slot_name = 'standby'");
    let end_streaming = format!(
        "SELECT pg_terminate_backend(active_pid), pg_sleep(0.02) {slot}; SELECT pg_drop_replication_slot(slot_name) {slot}"
    );
    wait_for("streaming to end", async || primary.simple_query(&end_streaming).await.ok()).await;
    commit(&trio, "ALTER TABLE payments ADD currency text DEFAULT 'EUR'; INSERT INTO payments VALUES (2)").await;
    let files = trio
        .run("SELECT name FROM pg_ls_waldir() WHERE name <= (SELECT pg_walfile_name(pg_switch_wal() - 1)) ORDER BY 1")
        .await;
    let restore = async {
        for name in files {
            let [from, to] = [&trio.postgres, &standby].map(|server| server.data.join("pg_wal").join(&name));
            match fs::File::options().write(true).open(to) {
                Ok(mut begun) => begun.write_all(&fs::read(from).unwrap()).unwrap(),
                Err(_) => standby.install(&format!("pg_wal/{name}"), &fs::read(from).unwrap()),
            }
        }
    };
    let stopped = stop_replay_amid(&standby, restore).await;
    allow_for(4, wait_for("a copy", async || (trio.copies_of("payments") > 0).then_some(()))).await;
    drop(stopped);
    trio.run("SELECT pg_create_physical_replication_slot('standby', true)").await;
    trio.assert_returns("payments").await;
}

#[tokio::test]
async fn a_new_column_does_not_show_before_the_rows_of_its_commit() {
    let (trio, standby) = start().await;
    let job = "ALTER TABLE orders ADD paid bool DEFAULT false; UPDATE orders SET paid = true";
    let (replica, stopped) = (trio.replica.connect().await, commit_and_stop_replay(&trio, &standby, job).await);
    let first_answer = async {
        loop {
            if let Ok(rows) = rows_or_refusal(&replica, "SELECT paid FROM orders").await {
                return rows;
            }
        }
    };
    let resume = async {
        allow_for(3, std::future::pending()).await;
        drop(stopped);
        trio.assert_returns("orders").await;
    };
    assert_eq!(tokio::join!(first_answer, resume).0, ["t"], "the replica has shown half of the commit");
}

#[tokio::test]
async fn a_decoder_starts_while_replay_is_held_just_before_a_commit() {
    let (mut trio, standby) = start().await;
    let on_standby = standby.connect().await;
    sql(&on_standby, "ALTER SYSTEM SET recovery_min_apply_delay = '1h'").await;
    sql(&on_standby, "SELECT pg_reload_conf()").await;
    let held = "SELECT pg_last_wal_replay_lsn() FROM pg_stat_activity WHERE wait_event = 'RecoveryApplyDelay'";
    wait_for("replay to be held", async || {
        trio.run("INSERT INTO ticks DEFAULT VALUES").await;
        sql(&on_standby, held).await.pop()
    })
    .await;
    trio.decoder.restart().await;
}

#[tokio::test]
async fn the_record_before_which_replay_is_paused_is_not_read_again_and_again() {
    let (trio, standby) = start().await;
    let _job = trio.begin("INSERT INTO payments VALUES (2)").await;
    trio.catch_up(&trio.replica).await;
    output_of(freshet().args(["source", "recopy", "payments", &trio.decoder.http_address]));
    sql(&standby.connect().await, "SELECT pg_wal_replay_pause()").await;
    trio.run("INSERT INTO ticks DEFAULT VALUES").await;
    let hang_ups = || standby.log().matches("unexpected EOF on standby connection").count();
    let before = hang_ups();
    let are_many = wait_for("many senders", async || (hang_ups() > before + 12).then_some(()));
    assert!(!allow_for(8, are_many).await, "it keeps opening senders");
}
