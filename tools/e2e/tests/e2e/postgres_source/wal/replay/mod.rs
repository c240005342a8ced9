//! A restart after any frame changes no commit.
//!
//! A story is [recorded](recording) once, on a real PostgreSQL. Its WAL is then replayed through the real translator
//! thousands of times, with frames and bookmarks so small that a few rows take the paths of a huge job. The
//! [search] restarts it after every frame and every pair of frames, with a checkpoint of the catalog
//! and without. After each frame, every table that a
//! [model of a replica](replica) would answer for must have the rows that the source had at that position.
//!
//! It cannot see the decoder's sockets and files, a copy of several ranges, standbys or restores.
//! `REPLAY_SEEDS=100` generates more migrations.

mod copier;
mod poller;
mod recording;
mod replica;
mod search;
mod session;
mod slices;

use rand::prelude::*;
use recording::Recording;
use search::{Coverage, restart_everywhere, restart_everywhere_under_a_cap, restart_everywhere_without_snapshots};

use crate::harness::Postgres;

/// Rows are known by their key, by all their values, or by their places. `load` adds three to a table.
const TABLES: &str = "
    CREATE TABLE keyed (id int CONSTRAINT key PRIMARY KEY, n int, note text);
    CREATE TABLE counted (LIKE keyed); ALTER TABLE counted REPLICA IDENTITY FULL;
    CREATE TABLE placed (LIKE keyed);
    CREATE PROCEDURE load(name text, first int) LANGUAGE plpgsql AS $$ BEGIN
        EXECUTE format('INSERT INTO %I SELECT g, 0, repeat(md5(g::text), 3) FROM generate_series($1, $1 + 2) g', name)
        USING first;
    END $$;
    CALL load('keyed', 1); CALL load('counted', 1); CALL load('placed', 1);";

/// Each can follow any other. `#` stands for a number of its own.
const MIGRATIONS: [&str; 15] = [
    "TRUNCATE t",
    "ALTER TABLE t ADD c# int DEFAULT #",
    "ALTER TABLE t ADD c# int GENERATED ALWAYS AS IDENTITY",
    "ALTER TABLE t DROP IF EXISTS spare",
    "ALTER TABLE t ALTER n TYPE bigint USING n + 1",
    "ALTER TABLE t ALTER note TYPE varchar",
    "ALTER TABLE t REPLICA IDENTITY FULL",
    "ALTER TABLE t REPLICA IDENTITY NOTHING",
    "ALTER TABLE t DROP CONSTRAINT IF EXISTS key",
    "ALTER TABLE t DROP CONSTRAINT IF EXISTS key, ADD CONSTRAINT key PRIMARY KEY (id), REPLICA IDENTITY DEFAULT",
    "ALTER TABLE t DROP CONSTRAINT IF EXISTS key, ADD CONSTRAINT key PRIMARY KEY (n, id)",
    "CREATE TABLE u AS TABLE t; DROP TABLE t; ALTER TABLE u RENAME TO t",
    "CREATE INDEX i# ON t (note); CLUSTER t USING i#",
    "ALTER TABLE t SET UNLOGGED; DELETE FROM t WHERE id % 5 = 0; ALTER TABLE t SET LOGGED",
    "CREATE TYPE e# AS ENUM ('a'); ALTER TABLE t ADD c# e# DEFAULT 'a'; ALTER TYPE e# RENAME VALUE 'a' TO 'b'",
];

async fn source() -> Postgres {
    Postgres::start_with(&["wal_level=logical", "max_prepared_transactions=2", "wal_keep_size=1GB"]).await
}

async fn replay(story: &str) -> Coverage {
    let recording = Recording::of(&mut source().await, TABLES, story).await;
    restart_everywhere(&recording)
}

#[tokio::test]
async fn jobs_with_savepoints_beside_small_commits() {
    let coverage = replay(
        "a: BEGIN; CALL load('counted', 10); CALL load('keyed', 10)
         b: BEGIN; SAVEPOINT s; CALL load('placed', 20); CALL load('counted', 10)
         c: UPDATE keyed SET note = (SELECT string_agg(md5(g::text), '') FROM generate_series(1, 150) g) WHERE id = 1
         a: SAVEPOINT s; CALL load('counted', 30); SAVEPOINT t; DELETE FROM keyed WHERE id = 11
         b: RELEASE s; UPDATE placed SET n = 1 WHERE id > 20
         a: ROLLBACK TO s; UPDATE keyed SET id = -id WHERE id IN (1, 12)
         a: CALL load('counted', 40)
         c: DELETE FROM counted WHERE id = 2
         a: COMMIT
         c: BEGIN; CALL load('keyed', 50); DELETE FROM placed WHERE id = 1
         b: COMMIT
         c: ROLLBACK",
    )
    .await;
    assert!(coverage.resumed > 0 && coverage.with_backlog > 0 && coverage.following > 0);
}

/// A session that took one for overtaken would end, and the replay allows no such end.
#[tokio::test]
async fn deletes_do_not_overtake_committed_inserts_that_the_second_cursor_is_reading() {
    let story = format!(
        "a: BEGIN; INSERT INTO placed VALUES (10)
         c: BEGIN; CALL load('keyed', 10); COPY keyed (id) FROM PROGRAM 'seq 20 23'
         {pause}
         c: COMMIT
         b: BEGIN; INSERT INTO placed VALUES (11)
         {FILLER}
         {replacements}
         a: COMMIT
         b: COMMIT",
        pause = ["a: INSERT INTO placed VALUES (12)"; 5].join("\n"),
        replacements = ["c: DELETE FROM keyed WHERE id = 10; INSERT INTO keyed VALUES (10)"; 4].join("\n"),
    );
    let coverage = restart_everywhere_without_snapshots(&Recording::of(&mut source().await, TABLES, &story).await);
    assert!(coverage.with_backlog > 0);
}

#[tokio::test]
async fn jobs_that_the_slot_outruns() {
    let story = "c: INSERT INTO counted VALUES (5)
         a: BEGIN; INSERT INTO counted VALUES (6)
         b: BEGIN; CALL load('keyed', 10); SAVEPOINT s; CALL load('counted', 10)
         c: INSERT INTO placed VALUES (20, 0, repeat('x', 900))
         c: INSERT INTO placed VALUES (40, 0, repeat('x', 900))
         c: INSERT INTO placed VALUES (60, 0, repeat('x', 900))
         b: ROLLBACK TO s; UPDATE keyed SET n = 1 WHERE id = 11
         c: INSERT INTO placed VALUES (80, 0, repeat('x', 900))
         a: COMMIT
         b: PREPARE TRANSACTION 'b'
         c: DELETE FROM placed WHERE id = 1
         b: COMMIT PREPARED 'b'";
    let coverage = restart_everywhere_under_a_cap(&Recording::of(&mut source().await, TABLES, story).await);
    assert!(coverage.outrun_and_resumed > 0 && coverage.outrun_and_lost > 0);
}

/// Takes so much WAL that the slot moves past all that came before.
const FILLER: &str = "c: SELECT pg_logical_emit_message(true, 'other work', repeat('x', 1000))
                      c: SELECT pg_logical_emit_message(true, 'other work', repeat('x', 1000))";

#[tokio::test]
async fn an_outrun_job_whose_savepoints_write_on_after_their_first_records_are_gone() {
    let story = format!(
        "a: BEGIN; SAVEPOINT s; INSERT INTO placed VALUES (10); SAVEPOINT t; INSERT INTO placed VALUES (11)
         b: BEGIN; INSERT INTO placed VALUES (12)
         {FILLER}
         a: INSERT INTO keyed VALUES (10); RELEASE t
         {FILLER}
         a: DELETE FROM counted WHERE id = 1
         c: INSERT INTO keyed VALUES (20)
         a: PREPARE TRANSACTION 'a'
         a: COMMIT PREPARED 'a'
         b: COMMIT"
    );
    let coverage = restart_everywhere_under_a_cap(&Recording::of(&mut source().await, TABLES, &story).await);
    assert!(coverage.outrun_and_resumed > 0 && coverage.outrun_and_lost > 0);
}

#[tokio::test]
async fn an_outrun_job_that_can_have_no_bookmark() {
    let story = format!(
        "a: BEGIN; ALTER TABLE placed ADD more int DEFAULT 7; SAVEPOINT s; INSERT INTO placed VALUES (10)
         {FILLER}
         a: DELETE FROM counted WHERE id = 1
         b: BEGIN; INSERT INTO keyed VALUES (20)
         a: UPDATE keyed SET note = (SELECT string_agg(md5(g::text), '') FROM generate_series(1, 150) g) WHERE id = 1
         c: INSERT INTO keyed VALUES (30)
         a: COMMIT
         b: COMMIT"
    );
    let coverage = restart_everywhere_under_a_cap(&Recording::of(&mut source().await, TABLES, &story).await);
    assert!(coverage.outrun_and_lost > 0 && coverage.moved_amid_backlog > 0);
}

#[tokio::test]
async fn writers_that_are_open_throughout_a_copy() {
    replay(
        "c: ALTER TABLE placed ADD PRIMARY KEY (id); ALTER TABLE counted DROP note
         a: BEGIN; UPDATE placed SET id = -id WHERE id = 1; CALL load('placed', 10)
         b: BEGIN; DELETE FROM counted WHERE id = 1
         c: DELETE FROM placed WHERE id = 2
         a: SAVEPOINT s; DELETE FROM placed WHERE id = 3; CALL load('placed', 20)
         c: INSERT INTO counted VALUES (3, 0)
         a: ROLLBACK TO s
         b: COMMIT
         a: COMMIT",
    )
    .await;
}

#[tokio::test]
async fn first_keys_of_tables_that_are_empty_or_only_seem_so() {
    replay(
        "a: CREATE TABLE one (LIKE keyed); CREATE TABLE two (LIKE keyed); CREATE TABLE three (LIKE keyed)
         a: ALTER TABLE one ADD PRIMARY KEY (id); CALL load('one', 10)
         a: CALL load('two', 10); ALTER TABLE two ADD PRIMARY KEY (id)
         a: INSERT INTO three VALUES (1)
         a: ALTER TABLE three ADD PRIMARY KEY (id)",
    )
    .await;
}

#[tokio::test]
async fn reloads() {
    let coverage = replay(
        "c: INSERT INTO counted VALUES (5)
         a: BEGIN; TRUNCATE keyed; CALL load('keyed', 10); COPY keyed (id) FROM PROGRAM 'seq 20 27'
         b: BEGIN; TRUNCATE counted; INSERT INTO counted VALUES (1, 0, repeat('x', 3000)), (2, 0, ''), (2, 0, ''); COMMIT
         a: SAVEPOINT s; TRUNCATE keyed, placed; CALL load('placed', 30)
         a: ROLLBACK TO s; UPDATE keyed SET id = -id WHERE id = 10
         a: COMMIT
         c: DELETE FROM keyed WHERE id = 11
         b: BEGIN; CREATE TABLE fresh (LIKE keyed INCLUDING ALL); CALL load('fresh', 40); CALL load('counted', 40)
         b: DROP TABLE placed; ALTER TABLE fresh RENAME TO placed; COMMIT",
    )
    .await;
    assert!(coverage.resumed > 0 && coverage.following > 0);
}

#[tokio::test]
async fn migrations_that_are_open_across_checkpoints_cost_no_copy() {
    let coverage = replay(
        "c: INSERT INTO counted VALUES (5)
         a: BEGIN; SAVEPOINT s; ALTER TABLE keyed ADD m int DEFAULT 7; UPDATE keyed SET m = id
         b: BEGIN; CREATE TABLE fresh (LIKE counted, PRIMARY KEY (id)); CALL load('fresh', 10)
         c: INSERT INTO placed VALUES (6)
         a: ALTER TABLE keyed RENAME note TO remark; SAVEPOINT t; ALTER TABLE keyed DROP n; UPDATE keyed SET m = 0
         c: ALTER TABLE placed ADD m int
         a: ROLLBACK TO t; ALTER TABLE keyed ADD k int DEFAULT 2; INSERT INTO keyed VALUES (8)
         b: ALTER TABLE fresh ADD m int DEFAULT 3; CALL load('fresh', 20)
         a: COMMIT
         c: DELETE FROM keyed WHERE id = 2
         b: COMMIT",
    )
    .await;
    assert!(coverage.restored > 0 && coverage.with_backlog > 0 && coverage.restored_with_copy == 0);
}

#[tokio::test]
async fn transactions_that_are_older_than_the_slot() {
    let coverage = replay(
        "a: BEGIN; CALL load('counted', 10)
         b: BEGIN; SAVEPOINT s; SELECT FROM placed FOR UPDATE
         c: BEGIN; CREATE TABLE batches (id int PRIMARY KEY)
         SLOT
         a: COMMIT
         c: CALL load('keyed', 20)
         b: UPDATE placed SET n = 1 WHERE id = 1; RELEASE s; INSERT INTO counted VALUES (5)
         a: BEGIN; CALL load('counted', 30); CALL load('keyed', 30)
         b: COMMIT
         a: INSERT INTO counted VALUES (6)
         a: COMMIT
         c: COMMIT",
    )
    .await;
    assert!(coverage.resumed > 0 && coverage.with_backlog > 0);
}

#[tokio::test]
async fn prepared_transactions_through_a_crash() {
    let coverage = replay(
        "a: BEGIN; SAVEPOINT s; SELECT FROM keyed FOR UPDATE
         SLOT
         b: BEGIN; CALL load('counted', 10); SAVEPOINT s; CALL load('placed', 10)
         a: UPDATE keyed SET n = 1 WHERE id = 1; RELEASE s; INSERT INTO counted VALUES (5); PREPARE TRANSACTION 'a'
         b: PREPARE TRANSACTION 'b'
         c: BEGIN; CALL load('counted', 20)
         a: DELETE FROM counted WHERE id = 1
         RESTART
         a: COMMIT PREPARED 'a'
         c: BEGIN; CALL load('keyed', 30); PREPARE TRANSACTION 'c'
         c: ROLLBACK PREPARED 'c'
         b: COMMIT PREPARED 'b'",
    )
    .await;
    assert!(coverage.resumed > 0 && coverage.with_backlog > 0);
}

/// One migration falls within the table's first copy, and three lie around a load in its own transaction.
async fn replay_migrations_of(table: &str) {
    let schema = format!(
        "{TABLES} ALTER TABLE {table} RENAME TO t; DROP TABLE IF EXISTS keyed, counted, placed;
         ALTER TABLE t ADD spare int DEFAULT 7"
    );
    let mut postgres = source().await;
    for seed in 0..std::env::var("REPLAY_SEEDS").map_or(4, |seeds| seeds.parse().unwrap()) {
        let mut random = StdRng::seed_from_u64(seed << 8 | u64::from(table.as_bytes()[0]));
        let [in_copy, before, amid, after] =
            ["1", "2", "3", "4"].map(|number| MIGRATIONS.choose(&mut random).unwrap().replace('#', number));
        let ending = if random.random_bool(0.3) { "ROLLBACK TO" } else { "RELEASE" };
        let story = format!(
            "a: BEGIN; INSERT INTO t VALUES (5, 0)
             SLOT
             a: COMMIT
             a: {in_copy}
             a: UPDATE t SET n = 2 WHERE id = 2
             a: BEGIN; {before}; CALL load('t', 10)
             a: SAVEPOINT s; {amid}; CALL load('t', 20)
             a: {ending} s; UPDATE t SET id = -id WHERE id = 11; {after}; DELETE FROM t WHERE id = 12; COMMIT
             a: UPDATE t SET n = 3 WHERE id IN (1, 21)"
        );
        assert!(restart_everywhere(&Recording::of(&mut postgres, &schema, &story).await).following > 0);
    }
}

#[tokio::test]
async fn migrations_of_a_table_with_a_key() {
    replay_migrations_of("keyed").await;
}

#[tokio::test]
async fn migrations_of_a_table_whose_rows_are_counted() {
    replay_migrations_of("counted").await;
}

#[tokio::test]
async fn migrations_of_a_table_with_no_replica_identity() {
    replay_migrations_of("placed").await;
}
