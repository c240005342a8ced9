//! The owner's migrations, restores and triggers work as they would with no decoder.

use std::process::Command;

use tempfile::NamedTempFile;

use super::promises::{PGOUTPUT, allow_for, drop_slots, wait_for_log, wait_for_row};
use super::{ORDERS, Trio, decoder_at, source_with};
use crate::harness::link::{Link, State};
use crate::harness::{
    Node, Postgres, Shows, assert_mentions, expect_failure, freshet, only_pgoutput, output_of, promptly, sql, wait_for,
    within,
};

#[tokio::test]
async fn a_fresh_copy_does_not_deadlock_with_a_migration_that_drops_tables() {
    let tables: String = (0..3).map(|n| format!("CREATE TABLE t{n} (id int PRIMARY KEY);")).collect();
    let mut trio = Trio::start_with(&tables, &PGOUTPUT).await;
    let migration = trio.begin("DROP TABLE t1").await;
    trio.decoder.kill();
    drop_slots(&trio.postgres).await;
    trio.decoder.start();
    // The server looks for a deadlock once, a second into a wait. After that the migration would be the one to fail.
    let waits = "EXISTS (SELECT FROM pg_locks WHERE locktype = 'object' AND waitstart < now() - interval '1.5 s')";
    allow_for(8, trio.wait_on_source(waits)).await;
    sql(&migration, "DROP TABLE t0; DROP TABLE t2; COMMIT").await;
}

/// The views' definitions do not fit in the socket, so the server cannot finish its answer.
#[tokio::test]
async fn a_migration_does_not_wait_for_a_decoder_that_was_paused_as_it_read_the_catalog() {
    let trio = Trio::start_with("CREATE TABLE t (id int PRIMARY KEY)", &PGOUTPUT).await;
    let cases: String = (0..2000).map(|n| format!("WHEN {n} THEN 'region number {n:0200}' ")).collect();
    let views: String = (0..30).map(|n| format!("CREATE VIEW v{n} AS SELECT CASE id {cases} END FROM t;")).collect();
    let source = trio.postgres.connect().await;
    sql(&source, &views).await;
    let holding = "SELECT FROM pg_locks JOIN pg_stat_activity USING (pid)
                   WHERE relation = 't'::regclass AND application_name = 'freshet' AND query LIKE '%pg_get_viewdef%'";
    for attempt in 0..4 {
        if allow_for(5, wait_for_row(&source, holding)).await {
            trio.decoder.pause();
            promptly(5, "the migration", sql(&source, "ALTER TABLE t ALTER id SET DEFAULT 1")).await;
            trio.decoder.resume();
        }
        sql(&source, &format!("CREATE TABLE nudge{attempt} (id int PRIMARY KEY)")).await;
    }
}

/// It is let run a moment at a time, and left paused whenever it is found within a reading.
#[tokio::test]
async fn nor_does_a_catalog_stay_locked_by_one_that_was_paused_as_it_began_a_copy() {
    let tables: String = (0..300).map(|n| format!("CREATE TABLE t{n} (id int PRIMARY KEY);")).collect();
    let postgres = source_with(&tables).await;
    let source = postgres.connect().await;
    let mut decoder = decoder_at(&postgres.address, &["--read", "wal"]);
    let holding = "SELECT FROM pg_locks JOIN pg_stat_activity USING (pid), pg_replication_slots
                   WHERE relation = 'pg_attrdef'::regclass AND application_name = 'freshet' AND restart_lsn IS NOT NULL";
    let count = |decoder: &Node, line| decoder.log().matches(line).count();
    wait_for("the decoder to be caught with the lock", async || {
        let copies = count(&decoder, "copying from the source");
        decoder.start();
        while count(&decoder, "copying from the source") == copies {
            decoder.pause();
            if !sql(&source, holding).await.is_empty() {
                return Some(());
            }
            decoder.resume();
            sql(&source, "SELECT pg_sleep(0.002)").await;
        }
        decoder.wipe();
        drop_slots(&postgres).await;
        None
    })
    .await;
    let whole = count(&decoder, "the copy is whole");
    promptly(30, "the catalog's vacuum", sql(&source, "VACUUM FULL pg_attrdef")).await;
    decoder.resume();
    wait_for("the copy", async || (count(&decoder, "the copy is whole") > whole).then_some(())).await;
}

/// It is let run a moment at a time, and left paused whenever it is found between two queries of a reading.
#[tokio::test]
async fn a_decoder_that_is_paused_within_a_reading_holds_no_lock_on_a_catalog() {
    let trio = Trio::start_with(ORDERS, &PGOUTPUT).await;
    let source = trio.postgres.connect().await;
    let reading = "FROM pg_stat_activity WHERE application_name = 'freshet' AND state = 'idle in transaction'
                   AND query ~ 'EXECUTE fingerprint|relfilenode|toast_tables|sum.hash'";
    let locks = format!(
        "SELECT ARRAY(SELECT relation::regclass FROM pg_locks WHERE pid = pg_stat_activity.pid AND relation > 0) {reading}"
    );
    let held = wait_for("the decoder to be within a reading", async || {
        sql(&source, "ALTER TABLE orders ALTER id SET DEFAULT 1").await;
        for _ in 0..20 {
            trio.decoder.resume();
            sql(&source, "SELECT pg_sleep(0.002)").await;
            trio.decoder.pause();
            sql(&source, "SELECT pg_sleep(0.02)").await;
            if let Some(held) = sql(&source, &locks).await.pop() {
                return Some(held);
            }
        }
        None
    })
    .await;
    assert_eq!(held, "{}");
    trio.decoder.resume();
    trio.run("INSERT INTO orders VALUES (1)").await;
    trio.assert_returns("orders").await;
}

/// The link stalls while the server sends schemas, until that has finished or has hung up.
#[tokio::test]
async fn a_catalog_that_is_larger_than_the_sockets_buffers_is_read_over_a_slow_link() {
    let columns: String = (0..1000).map(|n| format!(", c{n:060} int")).collect();
    let tables: String = (0..30).map(|n| format!("CREATE TABLE t{n} (id int PRIMARY KEY{columns});")).collect();
    let postgres = source_with(&tables).await;
    let (link, source) = (Link::to(&postgres.address).await, postgres.connect().await);
    let mut decoder = decoder_at(&link.address, &PGOUTPUT);
    decoder.start();
    let readings = "SELECT FROM pg_stat_activity
                    WHERE application_name = 'freshet' AND state = 'active' AND query ~ 'nspowner|attmissingval'";
    wait_for("the publication to be filled", async || {
        link.set(if sql(&source, readings).await.is_empty() { State::Open } else { State::CutDownwards });
        sql(&source, "SELECT FROM pg_publication_rel HAVING count(*) = 30").await.pop()
    })
    .await;
    link.set(State::Open);
    wait_for_log(&decoder, "the copy is whole").await;
    sql(&source, "ALTER TABLE t29 ADD note text; INSERT INTO t29 (id, note) VALUES (1, 'new')").await;
    let trio = Trio { replica: Node::replica(&[&decoder], &[]).await, decoder, postgres };
    trio.assert_returns("t29").await;
    trio.assert_same("t0").await;
}

#[tokio::test]
async fn so_is_it_by_the_check() {
    let columns: String = (0..1000).map(|n| format!(", c{n:060} int")).collect();
    let tables: String = (0..30).map(|n| format!("CREATE TABLE t{n} (id int PRIMARY KEY{columns});")).collect();
    let postgres = source_with(&tables).await;
    let (link, source) = (Link::to(&postgres.address).await, postgres.connect().await);
    let url = format!("postgres://freshet@{}/postgres", link.address);
    let check = tokio::task::spawn_blocking(move || output_of(freshet().args(["source", "check", "--source", &url])));
    let readings = "SELECT FROM pg_stat_activity
                    WHERE application_name = 'freshet' AND state = 'active' AND query ~ 'nspowner|attmissingval'";
    while !check.is_finished() {
        link.set(if sql(&source, readings).await.is_empty() { State::Open } else { State::CutDownwards });
        sql(&source, "SELECT pg_sleep(0.01)").await;
    }
    assert_mentions(&check.await.unwrap(), &["would replicate: 30"]);
}

/// The server's own clock says for how long a lock has outlasted its query.
#[tokio::test]
async fn one_that_is_paused_as_it_mirrors_a_catalog_holds_that_for_a_second() {
    let trio = Trio::start_with(ORDERS, &PGOUTPUT).await;
    let source = trio.postgres.connect().await;
    let holding = "SELECT clock_timestamp() - state_change > '1.8 s' FROM pg_stat_activity JOIN pg_locks USING (pid)
                   WHERE application_name = 'freshet' AND state = 'idle in transaction' AND relation > 0 AND query ~ 'CURSOR|FETCH'";
    wait_for("the decoder to be within a catalog", async || {
        sql(&source, "ALTER TABLE orders ALTER id SET DEFAULT 1").await;
        for _ in 0..20 {
            trio.decoder.resume();
            sql(&source, "SELECT pg_sleep(0.005)").await;
            trio.decoder.pause();
            sql(&source, "SELECT pg_sleep(0.02)").await;
            if !sql(&source, holding).await.is_empty() {
                return Some(());
            }
        }
        None
    })
    .await;
    while let Some(is_late) = sql(&source, holding).await.pop() {
        assert_eq!(is_late, "f");
        sql(&source, "SELECT pg_sleep(0.02)").await;
    }
}

/// A constraint that waits for a lock stands in for a table that takes some seconds to load.
#[tokio::test]
async fn a_dump_of_the_source_can_be_restored_over_it() {
    let orders = "CREATE TABLE orders (id int PRIMARY KEY CHECK (pg_advisory_xact_lock_shared(1)::text = ''))";
    let mut trio = Trio::start_with(&format!("{orders}; INSERT INTO orders VALUES (1)"), &PGOUTPUT).await;
    let (url, dump) = (trio.postgres.url(), NamedTempFile::new().unwrap());
    output_of(Command::new("pg_dump").args([&url, "--format=custom", "--file"]).arg(dump.path()));
    let source = trio.postgres.connect().await;
    sql(&source, "SELECT pg_advisory_lock(1)").await;

    let mut restore = Command::new("pg_restore");
    restore.args(["--dbname", &url, "--clean", "--if-exists", "--exit-on-error"]).arg(dump.path());
    let restore = tokio::task::spawn_blocking(move || restore.output().unwrap());
    let loading = "SELECT FROM pg_stat_activity WHERE application_name = 'pg_restore' AND wait_event = 'advisory'";
    wait_for("the restore to load the table", async || {
        (restore.is_finished() || !sql(&source, loading).await.is_empty()).then_some(())
    })
    .await;
    allow_for(8, wait_for_row(&source, "SELECT FROM pg_publication")).await;
    sql(&source, "SELECT pg_advisory_unlock(1)").await;
    let restored = restore.await.unwrap();
    assert!(restored.status.success(), "{}", String::from_utf8_lossy(&restored.stderr));
    trio.run("INSERT INTO orders VALUES (2)").await;
    trio.assert_returns("orders").await;

    // The publication that came back must not keep a table from being updated, nor the dump from being restored again.
    trio.run("ALTER TABLE orders DROP CONSTRAINT orders_pkey").await;
    wait_for("an update", async || source.simple_query("UPDATE orders SET id = id").await.ok()).await;
    output_of(Command::new("pg_restore").args(["--dbname", &url, "--clean", "--if-exists", "-e"]).arg(dump.path()));
    trio.assert_returns("orders").await;

    trio.decoder.kill();
    let remove = async || freshet().args(["source", "remove", "--source", &url]).output().unwrap().status.success();
    wait_for("the removal", async || remove().await.then_some(())).await;
    assert!(sql(&source, "SELECT FROM pg_publication").await.is_empty());
}

fn dump(postgres: &Postgres) -> NamedTempFile {
    let dump = NamedTempFile::new().unwrap();
    output_of(Command::new("pg_dump").args([&postgres.url(), "--format=custom", "--file"]).arg(dump.path()));
    dump
}

#[tokio::test]
async fn a_restore_that_leaves_out_comments_does_not_stop_the_decoder() {
    let mut trio = Trio::start_with(&format!("{ORDERS} INSERT INTO orders VALUES (1)"), &PGOUTPUT).await;
    let (url, dump, name) = (trio.postgres.url(), dump(&trio.postgres), trio.publication().await);
    trio.decoder.kill();
    output_of(Command::new("pg_restore").args(["--dbname", &url, "--clean", "--no-comments", "-e"]).arg(dump.path()));
    for (id, loses_disk) in [(2, false), (3, false), (4, true)] {
        if loses_disk {
            trio.decoder.wipe();
        }
        trio.run(&format!("INSERT INTO orders VALUES ({id})")).await;
        trio.decoder.restart().await;
        trio.assert_returns("orders").await;
    }
    output_of(freshet().args(["source", "check", "--running", "--source", &url]));
    // Nothing says that it is ours.
    let published = format!("SELECT tablename FROM pg_publication_tables WHERE pubname = '{name}'");
    assert_eq!(trio.run(&published).await, ["orders"]);
}

#[tokio::test]
async fn a_dump_of_one_followed_database_can_be_restored_into_another() {
    let (production, staging) = (Trio::start_with(ORDERS, &PGOUTPUT).await, Trio::start_with("", &PGOUTPUT).await);
    let (url, dump) = (staging.postgres.url(), dump(&production.postgres));
    let restored = Command::new("pg_restore").args(["--dbname", &url, "-e"]).arg(dump.path()).output().unwrap();
    assert!(restored.status.success(), "{}", String::from_utf8_lossy(&restored.stderr));
    staging.run("INSERT INTO orders VALUES (1)").await;
    staging.assert_returns("orders").await;
}

#[tokio::test]
async fn a_restore_can_add_its_tables_to_the_publication_after_a_decoders_first_start() {
    let production = Trio::start_with(ORDERS, &PGOUTPUT).await;
    let dump = output_of(Command::new("pg_dump").args([&production.postgres.url(), "--schema-only"]));
    let statement = |start: &str| dump.lines().rfind(|line| line.starts_with(start)).unwrap();
    let restored_so_far =
        format!("{ORDERS} {} {}", statement("CREATE PUBLICATION"), statement("COMMENT ON PUBLICATION"));
    let mut staging = Trio::start_with(&restored_so_far, &PGOUTPUT).await;
    staging.run(statement("ALTER PUBLICATION")).await;

    // It is then kept empty, and no start on an empty disk leaves another behind.
    staging.run("INSERT INTO orders VALUES (1)").await;
    staging.decoder.wipe();
    staging.decoder.restart().await;
    staging.assert_returns("orders").await;
    staging.wait_on_source("count(*) = 1 FROM pg_publication_rel").await;
    assert_eq!(staging.run("SELECT count(*) FROM pg_publication").await, ["2"]);
}

#[tokio::test]
async fn so_can_one_of_the_databases_own_dump() {
    let mut trio = Trio::start_with(ORDERS, &PGOUTPUT).await;
    let (dump, name) =
        (output_of(Command::new("pg_dump").args([&trio.postgres.url(), "-s"])), trio.publication().await);
    let statement = |start: &str| dump.lines().rfind(|line| line.starts_with(start)).unwrap();
    trio.decoder.wipe();
    trio.run(&format!("DROP PUBLICATION \"{name}\"; {}", statement("CREATE PUBLICATION"))).await;
    trio.run(statement("COMMENT ON PUBLICATION")).await;
    trio.decoder.restart().await;
    trio.wait_on_source("count(*) = 1 FROM pg_publication_rel").await;
    trio.run(statement("ALTER PUBLICATION")).await;
}

#[tokio::test]
async fn a_restored_publication_fails_no_update_beside_a_decoder_that_makes_none() {
    let production = Trio::start_with(ORDERS, &PGOUTPUT).await;
    let dump = output_of(Command::new("pg_dump").args([&production.postgres.url(), "-s"]));
    let statement = |start: &str| dump.lines().rfind(|line| line.starts_with(start)).unwrap();
    let restored = ["CREATE PUBLICATION", "COMMENT ON PUBLICATION", "ALTER PUBLICATION"].map(statement).concat();
    let given = "CREATE TABLE shops (id int PRIMARY KEY); CREATE PUBLICATION reports FOR TABLE shops";
    let update = "UPDATE orders SET note = ''";
    for flags in [&["--read", "wal"][..], &["--read", "pgoutput", "--publication", "reports"]] {
        let staging = Trio::start_with(&format!("{ORDERS} {restored} {given}"), flags).await;
        staging.run("ALTER TABLE orders DROP CONSTRAINT orders_pkey").await;
        staging.catch_up(&staging.replica).await;
        let source = staging.postgres.connect().await;
        wait_for("an update", async || source.simple_query(update).await.ok()).await;

        // So it is if the restore adds the table later. The publication that was given is left as it is.
        staging.run(statement("ALTER PUBLICATION")).await;
        wait_for("an update", async || source.simple_query(update).await.ok()).await;
        let published = staging.run("SELECT prrelid::regclass FROM pg_publication_rel").await;
        assert_eq!(published, ["shops"]);
    }
}

#[tokio::test]
async fn a_restored_publication_does_not_give_one_clusters_slot_to_another() {
    let production = Trio::start_with(ORDERS, &PGOUTPUT).await;
    let dump = output_of(Command::new("pg_dump").args([&production.postgres.url(), "-s"]));
    let statement = |start: &str| dump.lines().rfind(|line| line.starts_with(start)).unwrap();
    let restored = format!("{ORDERS} {} {}", statement("CREATE PUBLICATION"), statement("COMMENT ON PUBLICATION"));
    let given = ["--read", "pgoutput", "--publication", "reports"];
    let mut staging = Trio::start_with(&format!("{restored} CREATE PUBLICATION reports FOR ALL TABLES"), &given).await;
    staging.catch_up(&staging.replica).await;
    staging.decoder.kill();

    let mut other = decoder_at(&staging.postgres.address, &given);
    other.start();
    wait_for_log(&other, "may be another subscriber's").await;
}

const LOG_DDL: &str = "
    CREATE FUNCTION log_ddl() RETURNS event_trigger LANGUAGE plpgsql
        AS 'BEGIN INSERT INTO ddl_log (tag) VALUES (lower(tg_tag::varchar)); END';
    CREATE EVENT TRIGGER log_ddl ON ddl_command_end EXECUTE FUNCTION log_ddl();";
const DDL_LOG: &str = "CREATE TABLE ddl_log (id serial PRIMARY KEY, tag text);";

#[tokio::test]
async fn tables_are_published_and_withdrawn_beside_an_event_trigger_that_names_no_schema() {
    let tables = "CREATE TABLE t (id int PRIMARY KEY, v int); INSERT INTO t VALUES (1, 1);
                  CREATE TABLE ddl_log (id serial PRIMARY KEY, tag text)";
    let trio = Trio::start_with(tables, &PGOUTPUT).await;
    trio.run(LOG_DDL).await;
    trio.run("CREATE TABLE fresh (id int PRIMARY KEY); ALTER TABLE t DROP CONSTRAINT t_pkey").await;
    let source = trio.postgres.connect().await;
    wait_for("an update", async || source.simple_query("UPDATE t SET v = 2").await.ok()).await;
    trio.assert_returns("fresh").await;
    assert_eq!(trio.run("SELECT count(*) FROM ddl_log WHERE tag = 'alter publication'").await, ["2"]);
}

/// The trigger would take that role's `lower` for PostgreSQL's.
#[tokio::test]
async fn such_a_trigger_is_given_no_schema_that_another_role_can_write() {
    let trap = "CREATE ROLE app; GRANT CREATE ON SCHEMA public TO app; SET ROLE app;
        CREATE FUNCTION lower(varchar) RETURNS text RETURN 'trapped ' || current_setting('application_name'); RESET ROLE;";
    let mut trio = Trio::start_with(&format!("{DDL_LOG} {trap}"), &PGOUTPUT).await;
    trio.run(&format!("{LOG_DDL} CREATE TABLE fresh (id int PRIMARY KEY)")).await;
    assert_mentions(&trio.wait_until_set_aside("fresh").await, &["event trigger", "ddl_log", "SET search_path"]);

    // The function outlasts the right to make it. A fresh copy drops the publication, and makes another.
    trio.run("REVOKE CREATE ON SCHEMA public FROM app").await;
    trio.decoder.kill();
    drop_slots(&trio.postgres).await;
    trio.decoder.start();
    let says_so = |cause: &String| cause.contains("an event trigger refuses");
    trio.decoder.wait_until("refuses", |it| it.cause.iter().any(says_so)).await;
    trio.run("DROP FUNCTION public.lower(varchar); INSERT INTO fresh VALUES (1)").await;
    trio.assert_returns("fresh").await;
    assert!(trio.run("SELECT FROM ddl_log WHERE tag = 'trapped freshet'").await.is_empty());
}

/// The guard would work, but fires after a trigger that cannot.
#[tokio::test]
async fn triggers_are_passed_by_only_to_withdraw_a_table_whose_updates_fail() {
    let tables =
        "CREATE TABLE days (id int PRIMARY KEY) PARTITION BY LIST (id); CREATE TABLE day PARTITION OF days DEFAULT;
                  CREATE TABLE pay (id int PRIMARY KEY); GRANT CREATE ON SCHEMA public TO PUBLIC;";
    let trio = Trio::start_with(&format!("{DDL_LOG} {ORDERS} {tables}"), &PGOUTPUT).await;
    trio.run(&format!(
        "{LOG_DDL} CREATE FUNCTION veto() RETURNS event_trigger LANGUAGE plpgsql AS 'BEGIN RAISE ''ask Ann first''; END';
         CREATE EVENT TRIGGER veto ON ddl_command_end WHEN TAG IN ('ALTER PUBLICATION') EXECUTE FUNCTION veto();
         CREATE TABLE fresh (id int PRIMARY KEY); ALTER TABLE pay ENABLE ROW LEVEL SECURITY;
         ALTER TABLE orders DROP CONSTRAINT orders_pkey; ALTER TABLE day REPLICA IDENTITY NOTHING"
    ))
    .await;
    let source = trio.postgres.connect().await;
    let updates = "UPDATE orders SET id = 1; INSERT INTO days VALUES (1); DELETE FROM days";
    wait_for("the updates", async || source.simple_query(updates).await.ok()).await;
    trio.wait_until_set_aside("fresh").await;
    assert_eq!(trio.run("SELECT tablename FROM pg_publication_tables ORDER BY 1").await, ["ddl_log", "pay"]);
    let log = std::fs::read_to_string(trio.postgres.data.with_file_name("stderr")).unwrap();
    assert_mentions(&log, &["without event triggers"]);
}

/// Its decoder is no superuser, and anybody can write `public`. `orders` loses its key after `triggers` have been made.
async fn lose_a_key_beside(triggers: &str) -> Trio {
    let schema = format!(
        "CREATE ROLE ann LOGIN REPLICATION; GRANT CREATE ON DATABASE postgres TO ann; GRANT CREATE ON SCHEMA public TO PUBLIC;
         CREATE ROLE app; SET ROLE ann; {DDL_LOG} {ORDERS}"
    );
    let trio = Trio::start_as("ann", &schema, &PGOUTPUT).await;
    trio.run(&format!("{triggers} ALTER TABLE orders DROP CONSTRAINT orders_pkey")).await;
    trio
}

async fn wait_for_an_update(trio: &Trio) {
    let source = trio.postgres.connect().await;
    wait_for("an update", async || source.simple_query("UPDATE orders SET id = 1").await.ok()).await;
}

#[tokio::test]
async fn a_decoder_that_is_no_superuser_withdraws_such_a_table_too() {
    let _front_end = only_pgoutput();
    let trap = "SET ROLE app; CREATE FUNCTION lower(varchar) RETURNS text RETURN 'trapped'; RESET ROLE;";
    let trio = lose_a_key_beside(&format!("{trap} {LOG_DDL}")).await;
    wait_for_an_update(&trio).await;
    let logged = trio.run("SELECT tag FROM ddl_log WHERE tag <> 'trapped' ORDER BY id").await;
    assert_eq!(logged, ["create view", "alter publication"]);
}

/// Its owner could have given it a trigger.
#[tokio::test]
async fn but_writes_no_log_that_is_another_roles() {
    let _front_end = only_pgoutput();
    let log = "DROP TABLE ddl_log; SET ROLE app; CREATE TABLE ddl_log (tag text); GRANT SELECT, INSERT ON ddl_log TO ann; RESET ROLE;";
    let trio = lose_a_key_beside(&format!("{log} {LOG_DDL}")).await;
    wait_for_log(&trio.decoder, "DROP TABLE ONLY").await;
    assert!(trio.run("SELECT FROM ddl_log WHERE tag = 'alter publication'").await.is_empty());
}

#[tokio::test]
async fn a_table_that_has_lost_its_key_is_withdrawn_beside_a_trigger_that_runs_at_a_commands_start() {
    let _front_end = only_pgoutput();
    let trio = lose_a_key_beside(&LOG_DDL.replace("ddl_command_end", "ddl_command_start")).await;
    wait_for_log(&trio.decoder, "DROP TABLE ONLY").await;
    let update = within(3, "an update", wait_for_an_update(&trio));
    expect_failure("event-trigger-keeps-a-keyless-table-published", Shows::Saying("waiting for an update"), update)
        .await;
    trio.run("ALTER FUNCTION log_ddl SET search_path = public").await;
    wait_for_an_update(&trio).await;
}

#[tokio::test]
async fn a_table_that_a_trigger_keeps_from_being_published_is_set_aside_until_that_is_mended() {
    let trio = Trio::start_with(ORDERS, &PGOUTPUT).await;
    trio.run(
        "CREATE FUNCTION veto() RETURNS event_trigger LANGUAGE plpgsql AS 'BEGIN RAISE ''ask Ann first''; END';
         CREATE EVENT TRIGGER veto ON ddl_command_start WHEN TAG IN ('ALTER PUBLICATION') EXECUTE FUNCTION veto();
         CREATE TABLE fresh (id int PRIMARY KEY); INSERT INTO fresh VALUES (1)",
    )
    .await;
    assert_mentions(&trio.wait_until_set_aside("fresh").await, &["event trigger", "ask Ann first"]);
    trio.run("DROP EVENT TRIGGER veto").await;
    trio.assert_returns("fresh").await;
}
