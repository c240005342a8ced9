//! Behind PostgreSQL too, a node keeps to `--memory`, whatever shape the tables and the jobs have.

use std::path::PathBuf;

use futures::future::join_all;
use rand::RngCore;
use tokio_postgres::Client;

use super::promises::{PGOUTPUT, WAL, assert_fits, follow, wait_for_answer};
use super::{ORDERS, Trio, decoder_at, source_with};
use crate::harness::{Node, Postgres, Shows, expect_failure, rows_or_refusal, sql, wait_for};

fn with_memory(read: [&'static str; 2], memory: &'static str) -> Vec<&'static str> {
    [read, ["--memory", memory]].concat()
}

async fn with_small_replica(schema: &str) -> Trio {
    let postgres = source_with(schema).await;
    let mut decoder = decoder_at(&postgres.address, &PGOUTPUT);
    decoder.restart().await;
    let replica = Node::replica(&[&decoder], &["--memory", "128MB", "--query-memory", "32MB"]).await;
    Trio { replica, decoder, postgres }
}

async fn with_open_jobs(count: usize, decoder_flags: &[&str]) -> (Trio, Vec<Client>) {
    let postgres = Postgres::start_with(&["wal_level=logical", &format!("max_connections={}", count + 50)]).await;
    sql(&postgres.connect().await, "CREATE TABLE documents (id serial PRIMARY KEY, body text)").await;
    let (trio, mut jobs) = (follow(postgres, decoder_flags).await, Vec::new());
    for _ in 0..count {
        jobs.push(trio.begin("INSERT INTO documents (body) VALUES ('begun')").await);
    }
    (trio, jobs)
}

/// The table may be set aside instead.
#[tokio::test]
async fn a_replica_fits_beside_a_row_that_grows_a_column_at_a_time() {
    let columns: String = (0..40).map(|n| format!(", c{n} text")).collect();
    let trio =
        with_small_replica(&format!("CREATE TABLE t (id int PRIMARY KEY {columns}); INSERT INTO t VALUES (1)")).await;
    for n in 0..40 {
        trio.run(&format!("UPDATE t SET c{n} = repeat('x', 3000000)")).await;
        trio.catch_up(&trio.replica).await;
    }
    let _answer = trio.replica.connect().await.simple_query("SELECT id FROM t WHERE id = 1").await;
    assert_fits(&trio.replica, async {}).await;
}

#[tokio::test]
async fn a_replica_fits_the_first_readers_of_a_row_that_has_grown_wide_in_small_steps() {
    let columns: String = (0..24).map(|n| format!(", c{n} text")).collect();
    let trio =
        with_small_replica(&format!("CREATE TABLE t (id int PRIMARY KEY {columns}); INSERT INTO t VALUES (1)")).await;
    trio.catch_up(&trio.replica).await;
    for n in 0..24 {
        trio.run(&format!("UPDATE t SET c{n} = repeat('x', 250000)")).await;
    }
    trio.catch_up(&trio.replica).await;
    let readers = join_all((0..40).map(|_| trio.replica.connect())).await;
    let reads = readers.iter().map(async |reader| {
        assert_eq!(rows_or_refusal(reader, "SELECT length(c3) FROM t WHERE id = 1").await.unwrap(), ["250000"]);
    });
    trio.replica.watch_memory().await.during(join_all(reads)).await;
}

#[tokio::test]
async fn a_decoder_fits_with_many_open_jobs_of_wide_rows() {
    let (trio, jobs) = with_open_jobs(130, &with_memory(PGOUTPUT, "128MB")).await;
    for job in &jobs {
        sql(job, "INSERT INTO documents (body) SELECT repeat('a line of text ', 70000) FROM generate_series(1, 3)")
            .await;
    }
    assert_fits(&trio.decoder, async { drop(trio.catch_up(&trio.replica).await) }).await;
}

#[tokio::test]
async fn a_decoder_fits_its_least_budget_with_many_open_jobs() {
    let (trio, jobs) = with_open_jobs(100, &with_memory(WAL, "64MB")).await;
    let rows = "INSERT INTO documents (body) SELECT md5(g::text) || repeat('x', 200) FROM generate_series(1, 480) g";
    for statement in [rows, rows, rows, "COMMIT"] {
        for job in &jobs {
            sql(job, statement).await;
        }
    }
    assert_fits(&trio.decoder, async { drop(trio.catch_up(&trio.replica).await) }).await;
}

#[tokio::test]
async fn a_decoder_fits_with_a_job_that_has_a_savepoint_for_each_row() {
    let trio = Trio::start_with(ORDERS, &with_memory(WAL, "96MB")).await;
    let job = trio.begin("").await;
    for first in (0..1_000_000).step_by(50_000) {
        let each = "BEGIN INSERT INTO orders VALUES (id); EXCEPTION WHEN unique_violation THEN NULL; END";
        sql(&job, &format!("DO 'BEGIN FOR id IN {first} .. {first} + 49999 LOOP {each}; END LOOP; END'")).await;
    }
    sql(&job, "COMMIT").await;
    assert_fits(&trio.decoder, async { drop(trio.catch_up(&trio.replica).await) }).await;
}

/// `DO`'s text for a row of `orders` in a subtransaction of its own, for each of these ids.
fn savepoint_for_each(first: u32, last: u32) -> String {
    let each = "BEGIN INSERT INTO orders VALUES (id); EXCEPTION WHEN unique_violation THEN NULL; END";
    format!("DO 'BEGIN FOR id IN {first} .. {last} LOOP {each}; END LOOP; END'")
}

#[tokio::test]
async fn rollbacks_reach_savepoints_that_have_been_spilled() {
    for read in [PGOUTPUT, WAL] {
        let trio = Trio::start_with(ORDERS, &with_memory(read, "64MB")).await;
        let (job, other) = (trio.begin("SAVEPOINT early; INSERT INTO orders VALUES (0)").await, trio.begin("").await);
        let steps = [
            (&job, savepoint_for_each(1, 20_000)),
            (&other, savepoint_for_each(100_001, 110_000)),
            (&job, "INSERT INTO orders VALUES (-1); SAVEPOINT late".into()),
            (&job, savepoint_for_each(20_001, 40_000)),
            (&job, "ROLLBACK TO late; INSERT INTO orders VALUES (-2)".into()),
            (&other, "SAVEPOINT last".into()),
            (&other, savepoint_for_each(110_001, 130_000)),
            (&job, savepoint_for_each(40_001, 50_000)),
            (&other, "ROLLBACK TO last; COMMIT".into()),
        ];
        for (client, statement) in steps {
            sql(client, &statement).await;
            trio.catch_up(&trio.replica).await;
        }
        sql(&job, "COMMIT").await;
        trio.catch_up(&trio.replica).await;
        let all = "SELECT count(*), sum(id) FROM orders";
        assert_eq!(sql(&trio.replica.connect().await, all).await, sql(&job, all).await);
        assert_eq!(trio.decoder.status().await.totals.base_backups, 1);
    }
}

#[tokio::test]
async fn jobs_whose_wide_rows_have_been_spilled_commit_and_roll_back() {
    for read in [PGOUTPUT, WAL] {
        let (trio, jobs) = with_open_jobs(12, &with_memory(read, "64MB")).await;
        let wide =
            "INSERT INTO documents (body) SELECT string_agg(md5(random()::text), '') FROM generate_series(1, 12000)";
        let ends = ["COMMIT", "ROLLBACK TO late; COMMIT", "ROLLBACK"].into_iter().cycle();
        for statement in [wide, "SAVEPOINT late", wide, wide] {
            for job in &jobs {
                sql(job, statement).await;
            }
        }
        trio.catch_up(&trio.replica).await;
        for (job, end) in jobs.iter().zip(ends) {
            sql(job, end).await;
        }
        trio.catch_up(&trio.replica).await;
        let all = "SELECT id, md5(body) FROM documents ORDER BY id";
        assert_eq!(sql(&trio.replica.connect().await, all).await, sql(&jobs[0], all).await);
    }
}

#[tokio::test]
async fn a_spilled_row_is_not_written_again_for_each_piece_of_the_next() {
    assert_spilled_once("").await;
}

#[tokio::test]
async fn nor_for_each_savepoint_that_is_rolled_back_after_it() {
    let failure = "SAVEPOINT try; INSERT INTO documents (body) VALUES ('in vain'); ROLLBACK TO try; RELEASE try;";
    assert_spilled_once(&failure.repeat(100)).await;
}

/// Each row is written as a long value, as a change that waits, and to a spool.
async fn assert_spilled_once(afterwards: &str) {
    const ROW_BYTES: u64 = 640_000;
    let (trio, jobs) = with_open_jobs(30, &with_memory(WAL, "64MB")).await;
    let written_bytes = || {
        let counts = std::fs::read_to_string(format!("/proc/{}/io", trio.decoder.pid().as_raw_nonzero())).unwrap();
        counts.lines().find_map(|line| line.strip_prefix("wchar: ")).unwrap().parse::<u64>().unwrap()
    };
    let value = format!("string_agg(md5(random()::text), '') FROM generate_series(1, {ROW_BYTES} / 32)");
    // The first is sure to reach the translator only with what follows it.
    let rows = format!("INSERT INTO documents (body) SELECT {value};").repeat(2) + afterwards;
    // A new log fills a spare segment with zeros in the background, and those are no rows.
    let is_full_spare = |file: std::fs::DirEntry| {
        file.path().extension().is_some_and(|it| it == "spare")
            && file.metadata().is_ok_and(|it| it.len() == freshet_log::LogOptions::default().segment_bytes)
    };
    let log = trio.decoder.data.join("stream/commits");
    wait_for("a spare segment", async || log.read_dir().ok()?.flatten().any(is_full_spare).then_some(())).await;
    let before = written_bytes();
    for statement in [&rows, "COMMIT"] {
        for job in &jobs[..4] {
            sql(job, statement).await;
        }
    }
    trio.catch_up(&trio.replica).await;
    let times = (written_bytes() - before) / (8 * ROW_BYTES);
    assert!(times < 6, "it has written each row {times} times");
    let all = "SELECT id, md5(body) FROM documents ORDER BY id";
    assert_eq!(sql(&trio.replica.connect().await, all).await, sql(&jobs[0], all).await);
}

#[tokio::test]
async fn jobs_that_have_been_rolled_back_are_not_spilled_again() {
    assert_not_spilled_again("", "ROLLBACK").await;
}

#[tokio::test]
async fn nor_are_savepoints_that_have_been_rolled_back() {
    assert_not_spilled_again(
        "SAVEPOINT early;",
        "ROLLBACK TO early; INSERT INTO documents (body) VALUES ('short'); COMMIT",
    )
    .await;
}

/// If jobs have filled the disk, rolling them back must help. What the last job spills keeps the file from shrinking.
async fn assert_not_spilled_again(beginning: &str, end: &str) {
    let (mut trio, mut jobs) = with_open_jobs(60, &with_memory(WAL, "64MB")).await;
    trio.decoder.kill();
    let insert = |bytes: usize| {
        let value = format!("string_agg(md5(g::text), '') FROM generate_series(1, {bytes} / 32) g");
        format!("INSERT INTO documents (body) SELECT {value};")
    };
    let last = jobs.pop().unwrap();
    for job in &jobs {
        sql(job, &format!("{beginning}{}", insert(400_000).repeat(2))).await;
    }
    sql(&last, &insert(3_000_000)).await;
    for job in &jobs {
        sql(job, end).await;
    }
    trio.decoder.restart().await;
    trio.catch_up(&trio.replica).await;

    let spill_bytes = wait_for("the last job to be spilled", async || {
        let files = std::fs::read_dir(format!("/proc/{}/fd", trio.decoder.pid().as_raw_nonzero())).unwrap();
        let is_spill = |path: &PathBuf| path.read_link().is_ok_and(|file| file.ends_with("spill (deleted)"));
        let spill = files.flatten().map(|file| file.path()).find(is_spill)?;
        Some(spill.metadata().ok()?.len()).filter(|&bytes| bytes > 2_000_000)
    });
    let spill_bytes = spill_bytes.await;
    assert!(spill_bytes < 10_000_000, "it has spilled {spill_bytes} bytes");

    sql(&last, "COMMIT").await;
    trio.catch_up(&trio.replica).await;
    let all = "SELECT id, md5(body) FROM documents ORDER BY id";
    assert_eq!(sql(&trio.replica.connect().await, all).await, sql(&last, all).await);
}

/// PostgreSQL logs the long values of a thousand such rows before any of the rows.
#[tokio::test]
async fn a_binary_copy_of_long_values_costs_no_copy_of_its_table() {
    let table =
        "CREATE TABLE documents (id int PRIMARY KEY, body text); ALTER TABLE documents ALTER body SET STORAGE EXTERNAL";
    let trio = Trio::start_with(table, &with_memory(WAL, "96MB")).await;
    let _holds_up_any_copy = trio.begin("INSERT INTO documents VALUES (1, repeat('x', 1000000))").await;
    let (source, file) = (trio.postgres.connect().await, "pg_logical/documents");
    let directory = sql(&source, "SHOW data_directory").await.concat();
    let rows = "SELECT -g, repeat(md5(g::text), 1250) FROM generate_series(1, 1000) g";
    trio.run(&format!("COPY ({rows}) TO '{directory}/{file}' (FORMAT binary)")).await;
    trio.run(&format!("COPY documents FROM '{file}' (FORMAT binary)")).await;
    assert_fits(&trio.decoder, async { drop(trio.catch_up(&trio.replica).await) }).await;
    let all = "SELECT id, md5(body) FROM documents ORDER BY id";
    assert_eq!(sql(&trio.replica.connect().await, all).await, sql(&source, all).await);
}

#[tokio::test]
async fn a_decoder_fits_behind_many_partitions_of_many_columns() {
    let columns: String = (0..100).map(|n| format!("measure_{n} int, ")).collect();
    let table = format!("CREATE TABLE p (day int, id int, {columns} PRIMARY KEY (day, id)) PARTITION BY LIST (day)");
    let postgres = source_with(&table).await;
    let source = postgres.connect().await;
    for day in 0..600 {
        sql(&source, &format!("CREATE TABLE p{day} PARTITION OF p FOR VALUES IN ({day})")).await;
    }
    let trio = follow(postgres, &with_memory(PGOUTPUT, "128MB")).await;
    trio.run("ALTER TABLE p ADD extra int").await;
    assert_fits(&trio.decoder, async { drop(trio.catch_up(&trio.replica).await) }).await;
}

async fn with_a_quarter_of_a_million_columns(memory: &'static str) -> Trio {
    let columns: String = (0..1500).map(|n| format!("measure_{n} int, ")).collect();
    let postgres =
        source_with(&format!("CREATE TABLE p ({columns} day int PRIMARY KEY) PARTITION BY LIST (day)")).await;
    let source = postgres.connect().await;
    for day in 0..170 {
        sql(&source, &format!("CREATE TABLE p{day} PARTITION OF p FOR VALUES IN ({day})")).await;
    }
    let trio = follow(postgres, &with_memory(PGOUTPUT, memory)).await;
    trio.run("ALTER TABLE p ADD extra int").await;
    trio
}

#[tokio::test]
async fn a_decoder_fits_behind_a_quarter_of_a_million_columns() {
    let trio = with_a_quarter_of_a_million_columns("128MB").await;
    assert_fits(&trio.decoder, async { drop(trio.catch_up(&trio.replica).await) }).await;
}

#[tokio::test]
async fn a_decoder_fits_its_least_budget_behind_a_quarter_of_a_million_columns() {
    let trio = with_a_quarter_of_a_million_columns("64MB").await;
    assert_fits(&trio.decoder, async { drop(trio.catch_up(&trio.replica).await) }).await;
}

/// Half of the least budget would be code that has run once, as for a copy.
#[tokio::test]
async fn the_least_decoder_gives_back_the_code_that_it_has_stopped_running() {
    let trio = follow(source_with(ORDERS).await, &with_memory(WAL, "64MB")).await;
    let mut most_kilobytes = 0;
    wait_for("its code to shrink", async || {
        trio.catch_up(&trio.replica).await;
        let status = std::fs::read_to_string(format!("/proc/{}/status", trio.decoder.pid().as_raw_nonzero())).unwrap();
        let kilobytes: u64 = status.split_once("RssFile:")?.1.split_whitespace().next()?.parse().unwrap();
        most_kilobytes = most_kilobytes.max(kilobytes);
        (kilobytes + 2000 < most_kilobytes).then_some(())
    })
    .await;
}

async fn with_columns_that_all_differ(front_end: [&'static str; 2]) -> Trio {
    let postgres = source_with("").await;
    let source = postgres.connect().await;
    for table in 0..120 {
        let columns: String = (0..1500).map(|n| format!(", measure_{table}_{n} int")).collect();
        sql(&source, &format!("CREATE TABLE t{table} (id int PRIMARY KEY {columns})")).await;
    }
    follow(postgres, &with_memory(front_end, "64MB")).await
}

#[tokio::test]
async fn a_decoder_fits_its_least_budget_behind_columns_that_all_differ_and_after_a_restart() {
    let mut trio = with_columns_that_all_differ(PGOUTPUT).await;
    assert_fits(&trio.decoder, async { drop(trio.catch_up(&trio.replica).await) }).await;
    trio.decoder.restart().await;
    trio.run("ALTER TABLE t7 ADD extra int DEFAULT 5; INSERT INTO t7 (id, measure_7_9) VALUES (1, 9)").await;
    assert_fits(&trio.decoder, wait_for_answer(&trio.replica, "SELECT measure_7_9 + extra FROM t7", "14")).await;
}

/// In one transaction, and then again each in its own.
async fn write_all_those_columns(front_end: [&'static str; 2]) {
    let trio = with_columns_that_all_differ(front_end).await;
    trio.run(&String::from_iter((0..120).map(|table| format!("INSERT INTO t{table} VALUES (1);")))).await;
    trio.run(&String::from_iter((0..120).map(|n| format!("BEGIN; UPDATE t{n} SET measure_{n}_9 = {n}; COMMIT;"))))
        .await;
    trio.catch_up(&trio.replica).await;
    assert_fits(&trio.decoder, async {}).await;
    for table in ["t0", "t60", "t119"] {
        trio.assert_same(table).await;
    }
}

#[tokio::test]
async fn a_decoder_fits_its_least_budget_while_all_those_columns_are_written() {
    write_all_those_columns(PGOUTPUT).await;
}

#[tokio::test]
async fn so_does_one_that_reads_their_rows_from_the_wal() {
    write_all_those_columns(WAL).await;
}

#[tokio::test]
async fn a_decoder_fits_its_least_budget_behind_thousands_of_tables() {
    let postgres = source_with("CREATE TABLE p (day int PRIMARY KEY) PARTITION BY LIST (day)").await;
    let source = postgres.connect().await;
    for day in 0..4000 {
        sql(&source, &format!("CREATE TABLE p{day} PARTITION OF p FOR VALUES IN ({day})")).await;
    }
    let trio = follow(postgres, &with_memory(PGOUTPUT, "64MB")).await;
    expect_failure(
        "many-columns-overrun-decoder-memory",
        Shows::SometimesSaying("peak_bytes"),
        assert_fits(&trio.decoder, async {}),
    )
    .await;
}

#[tokio::test]
async fn a_decoder_fits_as_it_copies_rows_of_15_mb() {
    let (postgres, mut file) = (source_with("").await, vec![0; 15_000_000]);
    rand::rng().fill_bytes(&mut file);
    let source = postgres.connect().await;
    for n in 0..4 {
        sql(&source, &format!("CREATE TABLE files{n} (id int PRIMARY KEY, body bytea)")).await;
        source.execute(&format!("INSERT INTO files{n} VALUES (1, $1), (2, $1), (3, $1)"), &[&file]).await.unwrap();
    }
    let mut decoder = decoder_at(&postgres.address, &with_memory(PGOUTPUT, "256MB"));
    decoder.start();
    let copied = decoder.wait_until("has copied", |status| status.totals.base_backups == 1);
    assert_fits(&decoder, async { drop(copied.await) }).await;
}

/// Two jobs insert them, and then an update sends each twice. Returns once the replica has the same rows.
async fn after_rows_of_15_mb(decoder_flags: &[&str]) -> Trio {
    let table = "CREATE TABLE files (id int PRIMARY KEY, body bytea); ALTER TABLE files REPLICA IDENTITY FULL";
    let (trio, mut file) = (Trio::start_with(table, decoder_flags).await, vec![0; 15_000_000]);
    rand::rng().fill_bytes(&mut file);
    let jobs = [trio.begin("").await, trio.begin("").await];
    for (id, job) in (0..4).zip(jobs.iter().cycle()) {
        job.execute("INSERT INTO files VALUES ($1, $2)", &[&id, &file]).await.unwrap();
    }
    join_all(jobs.iter().map(|job| sql(job, "COMMIT"))).await;
    trio.run("UPDATE files SET body = body || 'more'").await;
    let all = "SELECT id, md5(body) FROM files ORDER BY id";
    assert_eq!(sql(&trio.catch_up(&trio.replica).await, all).await, sql(&jobs[0], all).await);
    trio
}

#[tokio::test]
async fn a_replica_fits_as_it_catches_up_with_rows_of_15_mb() {
    let (trio, mut file) =
        (with_small_replica("CREATE TABLE files (id int PRIMARY KEY, body bytea)").await, vec![0; 15_000_000]);
    rand::rng().fill_bytes(&mut file);
    trio.catch_up(&trio.replica).await;
    trio.replica.pause();
    let jobs = join_all((0..2).map(|_| trio.begin(""))).await;
    for (id, job) in (0..20).zip(jobs.iter().cycle()) {
        job.execute("INSERT INTO files VALUES ($1, $2)", &[&id, &file]).await.unwrap();
    }
    join_all(jobs.iter().map(|job| sql(job, "COMMIT"))).await;
    trio.replica.resume();
    let reader = trio.catch_up(&trio.replica).await;
    assert_eq!(sql(&reader, "SELECT count(*) FROM files").await, ["20"]);
    // Once more, now that a report reads such rows meanwhile.
    trio.replica.pause();
    trio.run("INSERT INTO files SELECT id + 20, body FROM files").await;
    trio.replica.resume();
    wait_for_answer(&trio.replica, "SELECT count(*) FROM files", "40").await;
    let fits = assert_fits(&trio.replica, async {});
    expect_failure("replica-that-catches-up-with-wide-rows-exceeds-memory", Shows::SometimesSaying("peak_bytes"), fits)
        .await;
}

#[tokio::test]
async fn a_replica_fits_beside_open_cursors_on_a_join() {
    let trio = with_small_replica("CREATE TABLE t (id int PRIMARY KEY, body text)").await;
    trio.run("INSERT INTO t SELECT g, repeat(md5(g::text), 30) FROM generate_series(1, 20000) g").await;
    let mut sessions = Vec::new();
    for _ in 0..14 {
        let session = trio.catch_up(&trio.replica).await;
        let open = "BEGIN; DECLARE c CURSOR FOR SELECT * FROM t a JOIN t b USING (id); FETCH 1 FROM c";
        let refusal = rows_or_refusal(&session, open).await.err();
        assert!(refusal.as_ref().is_none_or(|it| it.starts_with("53200")), "{refusal:?}");
        sessions.push(session);
    }
    assert_fits(&trio.replica, async {}).await;
}

#[tokio::test]
async fn a_decoder_fits_in_176_mb_beside_rows_of_15_mb() {
    assert_fits(&after_rows_of_15_mb(&with_memory(PGOUTPUT, "176MB")).await.decoder, async {}).await;
}

#[tokio::test]
async fn a_decoder_fits_its_least_budget_beside_rows_of_15_mb() {
    let trio = after_rows_of_15_mb(&with_memory(PGOUTPUT, "64MB")).await;
    let fits = assert_fits(&trio.decoder, async {});
    expect_failure("wide-rows-exceed-postgres-decoder-memory", Shows::Saying("peak_bytes"), fits).await;
}

#[tokio::test]
async fn a_decoder_fits_its_least_budget_as_it_copies_rows_of_1_mb() {
    let (postgres, mut file) = (source_with("").await, vec![0; 1_000_000]);
    rand::rng().fill_bytes(&mut file);
    let source = postgres.connect().await;
    for n in 0..4 {
        sql(&source, &format!("CREATE TABLE files{n} (id int PRIMARY KEY, body bytea)")).await;
        source.execute(&format!("INSERT INTO files{n} SELECT generate_series(1, 20), $1"), &[&file]).await.unwrap();
    }
    let mut decoder = decoder_at(&postgres.address, &with_memory(PGOUTPUT, "64MB"));
    decoder.start();
    decoder.wait_until("has copied", |status| status.totals.base_backups == 1).await;
    assert_fits(&decoder, async {}).await;

    let trio = Trio { replica: Node::replica(&[&decoder], &[]).await, decoder, postgres };
    for n in 0..4 {
        let all = format!("SELECT count(*), sum(id), sum(length(body)) FROM files{n}");
        assert_eq!(sql(&trio.catch_up(&trio.replica).await, &all).await, ["20|210|20000000"]);
    }
}

#[tokio::test]
async fn a_replica_fits_while_a_large_enum_gains_labels() {
    let labels: Vec<_> = (0..10_000).map(|n| format!("'product-{n:05}-{}'", "x".repeat(45))).collect();
    let sales = "CREATE TABLE sales (id int PRIMARY KEY, product product)";
    let trio = with_small_replica(&format!("CREATE TYPE product AS ENUM ({}); {sales}", labels.join(", "))).await;
    let sell_new_products = async {
        for n in 0..200 {
            trio.run(&format!("ALTER TYPE product ADD VALUE 'new-{n}'")).await;
            trio.run(&format!("INSERT INTO sales VALUES ({n}, 'new-{n}')")).await;
            wait_for_answer(&trio.replica, &format!("SELECT count(*) FROM sales WHERE id = {n}"), "1").await;
        }
    };
    assert_fits(&trio.replica, sell_new_products).await;
}

#[tokio::test]
async fn a_replica_fits_as_it_makes_a_gin_index_of_a_long_document() {
    let trio = with_small_replica(
        "CREATE TABLE series (id int PRIMARY KEY, document jsonb);
         INSERT INTO series SELECT g, jsonb_build_object('sensor', md5(g::text)) FROM generate_series(1, 20000) g;
         INSERT INTO series SELECT 0, jsonb_build_object('readings', jsonb_agg(g % 10)) FROM generate_series(1, 3000000) g",
    )
    .await;
    trio.catch_up(&trio.replica).await;
    let watch = trio.replica.watch_memory().await.with_a_quarter_more();
    trio.run("CREATE INDEX readings ON series USING gin (document)").await;
    let built = "SELECT count(*) FROM freshet_indexes WHERE index_name = 'readings' AND state <> 'building'";
    watch.during(wait_for_answer(&trio.replica, built, "1")).await;
}
