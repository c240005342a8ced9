//! An exclusion names something, and lasts through renames, moves and old disks until it is lifted.

use freshet_env::Env;
use freshet_log::control;
use freshet_net::status::Role;
use freshet_translate::protections::Protections;

use super::promises::{PGOUTPUT, WAL, drop_slots, wait_for_answer, wait_for_log};
use super::protections::assert_has_no_secret;
use super::takeover::{put_back, snapshot_disk};
use super::{ORDERS, Trio, decoder_at, source_with};
use crate::formats::upgrade::inherit_row_security;
use crate::harness::{Node, Shows, assert_mentions, error_of, expect_failure, freshet, sql, wait_for};

const AUDIT: &str = "
    CREATE SCHEMA attic;
    CREATE TABLE audit (id int PRIMARY KEY, note text); INSERT INTO audit VALUES (1, 'hunter-1');
    CREATE TABLE pay (id int PRIMARY KEY, note text) PARTITION BY LIST (id);
    CREATE TABLE pay_1 PARTITION OF pay FOR VALUES IN (1); INSERT INTO pay VALUES (1, 'hunter-2');";
const USERS: &str = "CREATE TABLE users (id int PRIMARY KEY, password text);";

/// Fails if the replica has, or is about to get, any of these tables.
async fn assert_kept_off(trio: &Trio, tables: &[&str]) {
    trio.assert_returns("orders").await;
    trio.decoder.wait_until("has no table to copy", |status| status.ready && status.tables.is_empty()).await;
    let replica = trio.catch_up(&trio.replica).await;
    for table in tables {
        assert!(replica.simple_query(&format!("TABLE {table}")).await.is_err(), "{table} is replicated");
    }
    assert_has_no_secret(&trio.decoder);
}

#[tokio::test]
async fn an_excluded_table_stays_so_when_it_is_renamed_moved_or_detached_until_that_is_lifted() {
    let mut trio = Trio::start_with(&format!("{ORDERS} {AUDIT}"), &["--exclude", "audit,pay"]).await;
    trio.run("CREATE TABLE pay_2 PARTITION OF pay FOR VALUES IN (2); INSERT INTO pay VALUES (2, 'hunter-3')").await;
    trio.run("ALTER TABLE audit RENAME TO audit_old; CREATE TABLE audit (LIKE audit_old INCLUDING ALL)").await;
    trio.run("INSERT INTO audit VALUES (2, 'hunter-4'); INSERT INTO audit_old VALUES (2, 'hunter-5')").await;
    assert_kept_off(&trio, &["audit_old"]).await;
    trio.run("ALTER TABLE audit SET SCHEMA attic; ALTER TABLE pay DETACH PARTITION pay_1").await;
    assert_kept_off(&trio, &["attic.audit", "pay_1"]).await;

    let former = ["audit_old", "attic.audit", "pay_1", "pay_2"];
    trio.decoder.kill();
    trio.run("ALTER TABLE pay DETACH PARTITION pay_2").await;
    trio.decoder.restart().await;
    assert_kept_off(&trio, &former).await;
    // Only the replica remembers now, and all tables are copied afresh.
    trio.decoder.wipe();
    drop_slots(&trio.postgres).await;
    trio.decoder.restart().await;
    assert_kept_off(&trio, &former).await;

    trio.decoder.flags.extend(["--lift", "exclude=pay_1"].map(String::from));
    trio.decoder.restart().await;
    trio.assert_returns("pay_1").await;
    trio.decoder.flags.truncate(trio.decoder.flags.len() - 2);
    trio.decoder.restart().await;
    trio.assert_returns("pay_1").await;
    assert!(trio.replica.connect().await.simple_query("TABLE pay_2").await.is_err());
}

#[tokio::test]
async fn a_table_that_has_had_an_excluded_name_only_while_no_decoder_ran_stays_excluded() {
    let mut trio = Trio::start_with(&format!("{ORDERS} {AUDIT}"), &["--exclude", "audit,pay"]).await;
    trio.decoder.kill_and_lose_catalog();
    trio.run("ALTER TABLE audit RENAME TO audit_1; CREATE TABLE audit (LIKE audit_1 INCLUDING ALL)").await;
    trio.run("INSERT INTO audit VALUES (2, 'hunter-3')").await;
    trio.run("ALTER TABLE audit RENAME TO audit_2; CREATE TABLE audit (line text PRIMARY KEY)").await;
    trio.run("CREATE TABLE pay_2 PARTITION OF pay FOR VALUES IN (2); INSERT INTO pay VALUES (2, 'hunter-4')").await;
    trio.run("ALTER TABLE audit SET SCHEMA attic; ALTER TABLE pay DETACH PARTITION pay_2").await;
    trio.run("CREATE TABLE lookalike (LIKE audit_2 INCLUDING ALL); CREATE TABLE next (id int PRIMARY KEY, total int)")
        .await;
    trio.run("DROP TABLE orders; ALTER TABLE next RENAME TO orders").await;
    trio.decoder.restart().await;
    assert_kept_off(&trio, &["audit_1", "audit_2", "attic.audit", "pay_2"]).await;
    for table in ["orders", "lookalike"] {
        trio.assert_returns(table).await;
    }
    trio.decoder.restart().await;
    assert_kept_off(&trio, &["audit_2"]).await;
    assert_mentions(&trio.decoder.log(), &["--lift exclude=audit_2"]);
    trio.decoder.flags.push("--lift=exclude=audit_2".into());
    trio.decoder.restart().await;
    trio.assert_returns("audit_2").await;
}

#[tokio::test]
async fn so_does_one_that_is_unlike_any_which_has_had_that_name() {
    let mut trio = Trio::start_with(&format!("{ORDERS} {AUDIT}"), &["--exclude", "audit,pay"]).await;
    trio.decoder.kill_and_lose_catalog();
    trio.run("DROP TABLE audit; CREATE TABLE audit (line text CONSTRAINT by_line PRIMARY KEY)").await;
    trio.run("ALTER TABLE audit RENAME TO trail").await;
    trio.decoder.restart().await;
    assert_kept_off(&trio, &["trail"]).await;
}

#[tokio::test]
async fn so_does_one_that_has_had_it_only_between_two_readings() {
    let trio = Trio::start_with(&format!("{ORDERS} {AUDIT}"), &[PGOUTPUT, ["--exclude", "audit,pay"]].concat()).await;
    trio.catch_up(&trio.replica).await;
    trio.decoder.pause();
    trio.run("DROP TABLE audit; CREATE TABLE audit (line text CONSTRAINT by_line PRIMARY KEY)").await;
    trio.run("INSERT INTO audit VALUES ('hunter'); ALTER TABLE audit RENAME TO trail").await;
    trio.run("CREATE TABLE pairs (a int, b int)").await;
    trio.run("ALTER TABLE pairs ADD PRIMARY KEY (a, b)").await;
    trio.decoder.resume();
    trio.assert_returns("pairs").await;
    assert_kept_off(&trio, &["trail"]).await;
}

/// Starts a decoder, and kills it as soon as it has saved an exclusion. Returns what it has saved by then.
async fn kill_once_it_has_an_exclusion(decoder: &mut Node) -> Protections {
    let (env, path) = (Env::system(), decoder.data.join("protections"));
    decoder.start();
    let saved = wait_for("the flag to be saved", async || {
        let has_one = |it: &Protections| !it.choices.excluded.is_empty() || !it.choices.excluded_columns.is_empty();
        // The next version may follow within a few milliseconds.
        (0..2000).find_map(|_| control::read(&env, &path).ok()?.filter(has_one))
    })
    .await;
    decoder.kill();
    saved
}

#[tokio::test]
async fn a_table_that_is_renamed_after_a_short_first_start_stays_excluded() {
    let users = format!("{USERS} INSERT INTO users VALUES (1, 'hunter-3');");
    let postgres = source_with(&format!("{ORDERS} {AUDIT} {users}")).await;
    let mut decoder = decoder_at(&postgres.address, &["--exclude=audit,pay", "--exclude-columns=users.password"]);
    kill_once_it_has_an_exclusion(&mut decoder).await;
    let migration = format!(
        "ALTER TABLE audit RENAME TO audit_1; ALTER TABLE pay DETACH PARTITION pay_1;
         CREATE TABLE audit (LIKE audit_1 INCLUDING ALL); INSERT INTO audit VALUES (2, 'hunter-4');
         ALTER TABLE users RENAME TO old_users; {USERS}"
    );
    for statements in [&*migration, "ALTER TABLE audit RENAME TO audit_2"] {
        sql(&postgres.connect().await, statements).await;
    }
    decoder.restart().await;
    let trio = Trio { replica: Node::replica(&[&decoder], &[]).await, decoder, postgres };
    assert_kept_off(&trio, &["audit_1", "audit_2", "pay_1"]).await;
    assert_eq!(trio.read("TABLE old_users").await, ["1"]);
}

#[tokio::test]
async fn a_later_exclusion_is_saved_together_with_its_tables() {
    let mut trio = Trio::start(&format!("{ORDERS} {AUDIT}")).await;
    trio.decoder.kill();
    trio.decoder.flags.push("--exclude=audit,pay".into());
    let saved = kill_once_it_has_an_exclusion(&mut trio.decoder).await;
    let oids = trio.run("SELECT oid FROM pg_class WHERE relname IN ('audit', 'pay', 'pay_1') ORDER BY oid").await;
    assert_eq!(Vec::from_iter(saved.kept_off.0.keys().map(|(oid, _)| oid.to_string())), oids);
}

#[tokio::test]
async fn so_is_one_of_columns_even_if_the_source_has_lost_commits() {
    let mut trio = Trio::start(&format!("{ORDERS} {USERS} {AUDIT}")).await;
    let backup = trio.back_up().await;
    trio.run("INSERT INTO orders VALUES (1)").await;
    trio.assert_returns("orders").await;
    trio.restore(&backup).await;
    trio.decoder.flags.extend(["--exclude=audit", "--exclude-columns=users.password"].map(String::from));
    let saved = kill_once_it_has_an_exclusion(&mut trio.decoder).await;
    let oids = trio.run("SELECT unnest('{users, audit}'::regclass[])::oid").await;
    let [users, audit] = [0, 1].map(|at| oids[at].parse().unwrap());
    assert_eq!((Vec::from_iter(saved.kept_off.columns_of(users)), saved.kept_off.has_table(audit)), (vec![2], true));
}

#[tokio::test]
async fn a_new_exclusion_must_match_a_table() {
    let schema =
        r#"CREATE SCHEMA app; CREATE TABLE app.pay (id int PRIMARY KEY); CREATE TABLE "Audit" (id int PRIMARY KEY)"#;
    let mut trio = Trio::start(&format!("{ORDERS} {schema}")).await;
    let check = ["source", "check", "--source", &trio.postgres.url(), "--exclude", "pay,Audit"];
    let complaints = ["--exclude pay matches no table", "perhaps to app.pay", r#"perhaps to public."Audit""#];
    assert_mentions(&error_of(freshet().args(check)), &complaints);

    trio.decoder.flags.push("--exclude=pay,Audit".into());
    trio.decoder.kill();
    trio.decoder.start();
    wait_for_log(&trio.decoder, complaints[0]).await;
    assert!(!trio.decoder.status().await.ready);

    *trio.decoder.flags.last_mut().unwrap() = "--exclude=app.pay".into();
    trio.decoder.restart().await;
    // An entry may outlast its table once the stream has it.
    trio.catch_up(&trio.replica).await;
    trio.run("DROP TABLE app.pay").await;
    trio.decoder.restart().await;
}

#[tokio::test]
async fn a_bare_column_that_matches_none_is_named_and_keeps_off_any_in_another_case() {
    let users =
        r#"CREATE TABLE users (id int PRIMARY KEY, "passwordHash" text); INSERT INTO users VALUES (1, 'hunter');"#;
    let mut trio = Trio::start_with(&format!("{ORDERS} {users}"), &["--exclude-columns=passwordHash"]).await;
    let complaints = ["--exclude-columns passwordhash matches no column", r#"perhaps you mean '"passwordHash"'"#];
    assert_mentions(&trio.decoder.log(), &complaints);
    assert_mentions(&trio.wait_until_set_aside("users").await, &[r#"column "passwordHash" in another case"#]);
    trio.decoder.flags.push(r#"--exclude-columns="passwordHash""#.into());
    trio.decoder.restart().await;
    wait_for_answer(&trio.replica, "TABLE users", "1").await;
    assert_has_no_secret(&trio.decoder);
}

#[tokio::test]
async fn a_bare_column_with_a_wrong_letter_is_refused_and_a_future_one_is_named_as_such() {
    let postgres = source_with(&format!("{ORDERS} {USERS}")).await;
    let mut decoder = decoder_at(&postgres.address, &["--exclude-columns=pasword"]);
    decoder.start();
    wait_for_log(&decoder, "cannot follow").await;
    assert_mentions(&decoder.log(), &["--exclude-columns pasword matches no column", "'*.pasword'", r#"'"password"'"#]);
    assert_has_no_secret(&decoder);

    *decoder.flags.last_mut().unwrap() = "--exclude-columns=password,token,*.notes".into();
    decoder.restart().await;
    let mut trio = Trio { replica: Node::replica(&[&decoder], &[]).await, decoder, postgres };
    // The two forms are one exclusion, so the stream has it already.
    *trio.decoder.flags.last_mut().unwrap() = "--exclude-columns=password,token,notes".into();
    trio.decoder.restart().await;
    trio.run(
        "ALTER TABLE orders ADD token text, ADD notes text; INSERT INTO orders VALUES (1, 'first', 'hunter', 'hunter')",
    )
    .await;
    wait_for_answer(&trio.replica, "SELECT note FROM orders", "first").await;
    assert_eq!(trio.read("TABLE orders").await, ["1|first"]);
    assert_has_no_secret(&trio.decoder);
}

#[tokio::test]
async fn no_default_check_or_comment_of_an_excluded_table_or_column_reaches_a_replica() {
    let tables = "
        CREATE TABLE keys (id int, key text DEFAULT 'hunter-1' CHECK (key <> 'hunter-2')) PARTITION BY LIST (id);
        COMMENT ON TABLE keys IS 'hunter-3'; COMMENT ON COLUMN keys.key IS 'hunter-4';
        CREATE TABLE audit (id int PRIMARY KEY); ALTER TABLE audit ADD note text DEFAULT 'hunter-5';
        CREATE TABLE users (id int PRIMARY KEY CHECK (id > 0), password text CHECK (password <> 'hunter-6'), n int DEFAULT 7);
        COMMENT ON COLUMN users.password IS 'hunter-7'; COMMENT ON TABLE users IS 'shown';
        COMMENT ON CONSTRAINT users_password_check ON users IS 'hunter-9'; COMMENT ON CONSTRAINT audit_pkey ON audit IS 'hunter-10';
        COMMENT ON CONSTRAINT users_id_check ON users IS 'positive'; ALTER TABLE users ADD CHECK (users::text <> 'hunter-11');
        ALTER TABLE audit ADD hash text GENERATED ALWAYS AS (md5(note || 'hunter-12')) STORED;";
    let flags = ["--exclude=keys,audit", "--exclude-columns=users.password"];
    let trio = Trio::start_with(&format!("{ORDERS} {tables}"), &flags).await;
    trio.run("CREATE TABLE keys_1 PARTITION OF keys FOR VALUES IN (1); ALTER TABLE audit RENAME TO old_audit").await;
    trio.run("COMMENT ON TABLE keys_1 IS 'hunter-8'; COMMENT ON TABLE orders IS 'last'").await;
    wait_for_answer(&trio.replica, "obj_description('orders'::regclass, 'pg_class')", "last").await;

    let texts = "
        SELECT pg_get_expr(adbin, adrelid) FROM pg_attrdef;
        SELECT pg_get_constraintdef(oid) FROM pg_constraint WHERE contype = 'c' AND conrelid > 0;
        SELECT description FROM pg_description WHERE objoid >= 16384 AND classoid IN (1259, 2606) ORDER BY 1;
        SELECT count(attmissingval) FROM pg_attribute;
        SELECT relname, relchecks FROM pg_class WHERE relchecks > 0";
    assert_eq!(trio.read(texts).await, ["7", "CHECK ((id > 0))", "last", "positive", "shown", "0", "users|1"]);
    assert_has_no_secret(&trio.decoder);
}

/// An open job holds the slot back, so that does not show the disk's age.
#[tokio::test]
async fn a_decoder_on_an_old_disk_keeps_off_the_column_of_a_table_that_was_renamed_since() {
    let mut trio = Trio::start_with(&format!("{ORDERS} {USERS}"), &WAL).await;
    let job = trio.begin("INSERT INTO orders VALUES (1)").await;
    trio.catch_up(&trio.replica).await;
    let old = snapshot_disk(&mut trio.decoder);
    trio.decoder.flags.push("--exclude-columns=users.password".into());
    trio.decoder.restart().await;
    trio.run(&format!("INSERT INTO users VALUES (1, 'hunter'); ALTER TABLE users RENAME TO old_users; {USERS}")).await;
    wait_for_answer(&trio.replica, "SELECT id FROM old_users", "1").await;

    put_back(&mut trio.decoder, old);
    trio.decoder.restart().await;
    sql(&job, "COMMIT").await;
    assert_kept_off(&trio, &[]).await;
    wait_for_answer(&trio.replica, "SELECT id FROM old_users", "1").await;
    assert_eq!(trio.read("TABLE old_users").await, ["1"]);
}

/// A decoder that is down, with the disk and the flags that it had before its second exclusion. Also returns an open job.
async fn before_a_second_exclusion() -> (Trio, tokio_postgres::Client) {
    let flags = [WAL, ["--exclude", "audit,pay"]].concat();
    let mut trio = Trio::start_with(&format!("{ORDERS} {AUDIT} {USERS}"), &flags).await;
    let job = trio.begin("INSERT INTO orders VALUES (1)").await;
    trio.catch_up(&trio.replica).await;
    let old = snapshot_disk(&mut trio.decoder);
    trio.decoder.flags.push("--exclude-columns=users.password".into());
    trio.decoder.restart().await;
    trio.run("INSERT INTO users VALUES (1, 'hunter')").await;
    wait_for_answer(&trio.replica, "SELECT id FROM users", "1").await;
    put_back(&mut trio.decoder, old);
    trio.decoder.flags.pop();
    (trio, job)
}

async fn assert_sends_nothing(trio: &Trio) {
    let asks_for_a_lift = || trio.decoder.log().contains("exclude-columns=users.password");
    wait_for("a decision", async || (asks_for_a_lift() || trio.decoder.status().await.ready).then_some(())).await;
    assert!(asks_for_a_lift(), "the decoder has gone on without the exclusion");
    assert_has_no_secret(&trio.decoder);
}

#[tokio::test]
async fn a_decoder_with_an_old_disk_and_old_flags_learns_of_a_second_exclusion() {
    let (mut trio, _job) = before_a_second_exclusion().await;
    trio.decoder.start();
    assert_sends_nothing(&trio).await;
}

#[tokio::test]
async fn a_second_exclusion_outlasts_an_old_disk_while_every_replica_is_away() {
    let (mut trio, _job) = before_a_second_exclusion().await;
    trio.replica.kill();
    trio.decoder.start();
    assert_waits_for_a_replica(&trio).await;
    trio.replica.start();
    assert_sends_nothing(&trio).await;
}

async fn assert_waits_for_a_replica(trio: &Trio) {
    let waits = || trio.decoder.log().contains("start one that has its data");
    wait_for("a decision", async || (waits() || trio.decoder.status().await.ready).then_some(())).await;
    assert!(waits(), "the decoder has gone on without a replica");
}

#[tokio::test]
async fn a_second_exclusion_needs_no_replica_on_a_current_disk_and_leaves_only_one_slot() {
    let mut trio =
        Trio::start_with(&format!("{ORDERS} {AUDIT} {USERS}"), &[WAL, ["--exclude", "audit,pay"]].concat()).await;
    let job = trio.begin("INSERT INTO orders VALUES (1)").await;
    trio.decoder.flags.push("--exclude-columns=users.password".into());
    trio.decoder.restart().await;
    trio.catch_up(&trio.replica).await;
    trio.replica.kill();
    trio.decoder.restart().await;
    sql(&job, "COMMIT").await;
    trio.wait_on_source("count(*) = 1 FROM pg_replication_slots").await;
}

#[tokio::test]
async fn an_exclusion_outlasts_the_disk_and_the_slot_while_every_replica_is_away() {
    let mut trio = Trio::start_with(&format!("{ORDERS} {AUDIT}"), &[WAL, ["--exclude", "audit,pay"]].concat()).await;
    trio.replica.kill();
    trio.decoder.wipe();
    drop_slots(&trio.postgres).await;
    trio.decoder.flags.truncate(trio.decoder.flags.len() - 2);
    trio.decoder.start();
    let shows = Shows::Saying("has gone on without a replica");
    expect_failure("decoder-that-loses-every-trace-forgets-its-exclusions", shows, assert_waits_for_a_replica(&trio))
        .await;
}

#[tokio::test]
async fn a_replica_that_comes_back_stops_a_decoder_that_has_forgotten_an_exclusion() {
    let mut trio = Trio::start_with(&format!("{ORDERS} {AUDIT}"), &[WAL, ["--exclude", "audit,pay"]].concat()).await;
    trio.run("ALTER TABLE audit RENAME TO audit_old; CREATE TABLE audit (id int)").await;
    trio.catch_up(&trio.replica).await;
    trio.replica.terminate().await;
    trio.decoder.wipe();
    drop_slots(&trio.postgres).await;
    let exclusion = trio.decoder.flags.split_off(trio.decoder.flags.len() - 2);
    trio.decoder.restart().await;
    trio.replica.start();
    wait_for_log(&trio.decoder, "--lift 'exclude=audit,exclude=pay'").await;
    trio.decoder.kill();
    assert_has_no_secret(&trio.decoder);

    trio.decoder.flags.extend(exclusion);
    trio.decoder.restart().await;
    assert_kept_off(&trio, &["audit_old", "pay"]).await;
    assert_has_no_secret(&trio.replica);
}

#[tokio::test]
async fn the_default_of_an_excluded_column_stays_off_the_nodes_and_a_namesakes_does_not() {
    let schema = "CREATE TABLE users (id int PRIMARY KEY); INSERT INTO users VALUES (1);
        ALTER TABLE users ADD password text DEFAULT 'hunter-1';
        CREATE TABLE doors (id int PRIMARY KEY, password text DEFAULT 'sesame') PARTITION BY LIST (id)";
    let trio = Trio::start_with(schema, &["--exclude-columns=users.password"]).await;
    trio.run("CREATE TABLE gates PARTITION OF doors DEFAULT; CREATE TABLE later (id int PRIMARY KEY, password text DEFAULT 'hunter-2')").await;
    let defaults =
        "SELECT string_agg(adrelid::regclass || pg_get_expr(adbin, adrelid), ' ' ORDER BY adrelid) FROM pg_attrdef";
    wait_for_answer(&trio.replica, defaults, "doors'sesame'::text gates'sesame'::text").await;
    assert_eq!(
        trio.read("SELECT count(attmissingval::text) FROM pg_attribute WHERE attname = 'password'").await,
        ["0"]
    );
    assert_has_no_secret(&trio.decoder);
}

#[tokio::test]
async fn a_decoder_of_the_built_in_primary_refuses_an_exclusion() {
    let primary = Node::primary(&[]).await;
    for flag in ["--exclude-columns", "--exclude", "--tables"] {
        let mut decoder = Node::new(Role::Decoder, &["--source", &primary.peer_address, flag, "secret"]);
        decoder.start();
        wait_for("it to start or end", async || {
            (decoder.has_ended() || decoder.get("/health").await.is_some()).then_some(())
        })
        .await;
        assert_mentions(&decoder.log(), &[&format!("{flag} is for a PostgreSQL source")]);
    }
}

/// A cluster whose stream keeps tables with row security off its nodes, as one from 0.1.0 does.
async fn upgraded_from_the_first_release(schema: &str) -> Trio {
    let postgres = source_with(schema).await;
    let mut decoder = decoder_at(&postgres.address, &[]);
    inherit_row_security(&decoder);
    decoder.restart().await;
    Trio { replica: Node::replica(&[&decoder], &[]).await, decoder, postgres }
}

#[tokio::test]
async fn a_stream_that_keeps_tables_with_row_security_off_leaves_a_trace_of_that() {
    let guarded = "INSERT INTO users VALUES (1, 'hunter'); ALTER TABLE users ENABLE ROW LEVEL SECURITY";
    let mut trio = upgraded_from_the_first_release(&format!("{ORDERS} {USERS} {guarded}")).await;
    trio.assert_returns("orders").await;
    trio.replica.terminate().await;
    trio.decoder.wipe();
    trio.decoder.start();
    assert_waits_for_a_replica(&trio).await;
    trio.replica.start();
    trio.assert_returns("orders").await;
    assert_mentions(&trio.wait_until_set_aside("users").await, &["--lift row-security"]);
    assert_has_no_secret(&trio.decoder);
}

#[tokio::test]
async fn such_a_stream_spools_no_row_of_a_job_that_enables_row_security() {
    let trio = upgraded_from_the_first_release(USERS).await;
    let job =
        trio.begin("INSERT INTO users SELECT id, 'hunter-' || md5(id::text) FROM generate_series(1, 50000) id").await;
    trio.wait_for_staging().await;
    sql(&job, "ALTER TABLE users ENABLE ROW LEVEL SECURITY").await;
    let promise = async { assert_has_no_secret(&trio.decoder) };
    expect_failure("upgraded-stream-spools-a-job-that-enables-row-security", Shows::Saying("hunter"), promise).await;
}

#[tokio::test]
async fn a_triggers_copy_of_an_excluded_value_stays_off_the_nodes() {
    let log = "CREATE TABLE log (id int PRIMARY KEY, line text);
        CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO log VALUES (NEW.id, NEW::text); RETURN NEW; END';
        CREATE TRIGGER note AFTER INSERT ON users FOR EACH ROW EXECUTE FUNCTION note()";
    let trio = Trio::start_with(&format!("{USERS} {log}"), &["--exclude-columns=users.password"]).await;
    trio.run("INSERT INTO users VALUES (1, 'hunter')").await;
    trio.catch_up(&trio.replica).await;
    let promise = async { assert_has_no_secret(&trio.decoder) };
    expect_failure("copies-of-excluded-values-reach-the-disks", Shows::Saying("hunter"), promise).await;
}

#[tokio::test]
async fn an_excluded_table_that_a_restore_brings_back_is_still_excluded() {
    let mut trio = Trio::start_with(&format!("{ORDERS} {AUDIT}"), &["--exclude", "audit,pay"]).await;
    trio.run("ALTER TABLE audit RENAME TO audit_old").await;
    let backup = trio.back_up().await;
    trio.run("DROP TABLE audit_old; INSERT INTO orders VALUES (1)").await;
    assert_kept_off(&trio, &[]).await;
    trio.restore(&backup).await;
    trio.decoder.restart().await;
    wait_for_answer(&trio.replica, "SELECT count(*) FROM orders", "0").await;
    assert_kept_off(&trio, &["audit_old"]).await;
    assert_mentions(&trio.decoder.log(), &["--lift exclude=audit_old"]);
}

#[tokio::test]
async fn a_table_that_gets_the_oid_of_a_lost_excluded_one_is_replicated() {
    let mut trio = Trio::start_with(&format!("{ORDERS} {AUDIT}"), &["--exclude", "audit,pay"]).await;
    let backup = trio.back_up().await;
    let lost = trio.run("CREATE TABLE pay_2 PARTITION OF pay FOR VALUES IN (2); SELECT 'pay_2'::regclass::oid").await;
    trio.run("INSERT INTO orders VALUES (1)").await;
    assert_kept_off(&trio, &["pay_2"]).await;
    trio.restore(&backup).await;
    assert_eq!(
        trio.run("CREATE TABLE invoices (number int PRIMARY KEY); SELECT 'invoices'::regclass::oid").await,
        lost
    );
    trio.decoder.restart().await;
    wait_for_answer(&trio.replica, "SELECT count(*) FROM invoices", "0").await;
}

#[tokio::test]
async fn the_rows_of_a_table_that_is_not_in_the_list_stay_out_of_a_listed_one() {
    let log = "CREATE TABLE log (id int PRIMARY KEY, was users)";
    let trio = Trio::start_with(&format!("{USERS} {log}"), &["--tables=log"]).await;
    trio.run("INSERT INTO log VALUES (1, '(1,hunter)')").await;
    assert_mentions(&trio.wait_until_set_aside("log").await, &["users, which is not in --tables", "--lift"]);
    assert_has_no_secret(&trio.decoder);
}

#[tokio::test]
async fn a_new_key_or_parent_is_no_trace_of_an_excluded_name() {
    let archives = "CREATE TABLE sales (LIKE pay INCLUDING ALL) PARTITION BY LIST (id);
        CREATE TABLE archive (LIKE pay INCLUDING ALL) PARTITION BY LIST (id)";
    let mut trio = Trio::start_with(&format!("{ORDERS} {AUDIT} {archives}"), &["--exclude", "audit,pay"]).await;
    trio.decoder.kill_and_lose_catalog();
    trio.run(
        "CREATE TABLE jobs (id int, note text);
         CREATE TABLE attic.audit (LIKE audit INCLUDING ALL); CREATE TABLE sales_1 (LIKE pay INCLUDING ALL);
         CREATE TABLE pay_2 PARTITION OF pay FOR VALUES IN (2); INSERT INTO pay VALUES (2, 'hunter')",
    )
    .await;
    trio.run(
        "ALTER TABLE jobs ADD PRIMARY KEY (id);
         ALTER TABLE sales ATTACH PARTITION sales_1 FOR VALUES IN (1);
         ALTER TABLE pay DETACH PARTITION pay_2; ALTER TABLE archive ATTACH PARTITION pay_2 FOR VALUES IN (2)",
    )
    .await;
    trio.decoder.restart().await;
    for table in ["jobs", "attic.audit", "sales"] {
        trio.assert_returns(table).await;
    }
    assert_mentions(&trio.wait_until_set_aside("archive").await, &["pay_2, which is excluded"]);
    assert_has_no_secret(&trio.decoder);
}

#[tokio::test]
async fn a_table_that_is_rotated_unseen_after_a_restore_stays_excluded() {
    let mut trio = Trio::start_with(&format!("{ORDERS} {AUDIT}"), &["--exclude", "audit,pay"]).await;
    let backup = trio.back_up().await;
    trio.run("INSERT INTO orders VALUES (1)").await;
    assert_kept_off(&trio, &[]).await;
    trio.restore(&backup).await;
    trio.run("ALTER TABLE audit RENAME TO audit_1; CREATE TABLE audit (LIKE audit_1 INCLUDING ALL)").await;
    trio.run("INSERT INTO audit VALUES (2, 'hunter'); ALTER TABLE audit RENAME TO audit_2").await;
    trio.decoder.restart().await;
    wait_for_answer(&trio.replica, "SELECT count(*) FROM orders", "0").await;
    assert_kept_off(&trio, &["audit_2"]).await;
}

#[tokio::test]
async fn a_table_that_is_rotated_unseen_stays_excluded_with_a_new_owner_or_once_it_is_logged() {
    let mut trio = Trio::start_with(&format!("{ORDERS} {AUDIT} CREATE ROLE app"), &["--exclude", "audit,pay"]).await;
    trio.decoder.kill_and_lose_catalog();
    trio.run("ALTER TABLE audit RENAME TO audit_1").await;
    for (kind, rotation) in [
        ("", "RENAME TO audit_2; ALTER TABLE audit_2 OWNER TO app"),
        ("", "SET SCHEMA attic; ALTER TABLE attic.audit OWNER TO app"),
        ("UNLOGGED", "RENAME TO audit_3"),
    ] {
        trio.run(&format!("CREATE {kind} TABLE audit (LIKE audit_1); INSERT INTO audit VALUES (2, 'hunter')")).await;
        trio.run(&format!("ALTER TABLE audit {rotation}")).await;
    }
    trio.decoder.restart().await;
    trio.catch_up(&trio.replica).await;
    trio.run("ALTER TABLE audit_3 SET LOGGED; CREATE TABLE later (id int PRIMARY KEY); INSERT INTO later VALUES (1)")
        .await;
    trio.assert_returns("later").await;
    assert_kept_off(&trio, &["audit_2", "attic.audit", "audit_3"]).await;
}

#[tokio::test]
async fn a_new_owner_puts_a_table_in_doubt_only_if_the_excluded_name_has_been_free() {
    let mut trio = Trio::start_with(&format!("{ORDERS} {AUDIT} CREATE ROLE app"), &["--exclude", "audit,pay"]).await;
    trio.catch_up(&trio.replica).await;
    trio.decoder.kill_and_lose_catalog();
    trio.run("CREATE TABLE tags (LIKE audit INCLUDING ALL); CREATE TABLE attic.audit (LIKE audit INCLUDING ALL)").await;
    trio.run("ALTER TABLE tags OWNER TO app; ALTER TABLE attic.audit OWNER TO app").await;
    trio.decoder.restart().await;
    wait_for_answer(&trio.replica, "SELECT count(*) FROM tags, attic.audit", "0").await;

    trio.decoder.kill_and_lose_catalog();
    trio.run("ALTER TABLE audit RENAME TO away; CREATE TABLE labels (name text PRIMARY KEY)").await;
    trio.run("ALTER TABLE labels OWNER TO app; ALTER TABLE away RENAME TO audit").await;
    trio.decoder.restart().await;
    assert_kept_off(&trio, &["labels"]).await;
    trio.decoder.flags.push("--lift=exclude=labels".into());
    trio.decoder.restart().await;
    wait_for_answer(&trio.replica, "SELECT count(*) FROM labels", "0").await;
}

#[tokio::test]
async fn a_restore_between_two_readings_keeps_only_the_excluded_table_off() {
    let flags = [PGOUTPUT, ["--exclude", "audit,pay"]].concat();
    let trio = Trio::start_with(&format!("{ORDERS} {AUDIT} CREATE ROLE app"), &flags).await;
    trio.assert_returns("orders").await;
    trio.decoder.pause();
    trio.run("DROP TABLE audit").await;
    for table in ["tags", "audit"] {
        trio.run(&format!("CREATE TABLE {table} (id int PRIMARY KEY)")).await;
        trio.run(&format!("ALTER TABLE {table} OWNER TO app")).await;
    }
    trio.decoder.resume();
    trio.assert_returns("tags").await;
    assert_kept_off(&trio, &["audit"]).await;
}

#[tokio::test]
async fn a_table_that_was_seen_outside_the_publication_is_in_no_doubt_after_a_restart() {
    let schema = format!("{ORDERS} {AUDIT} CREATE ROLE app; CREATE PUBLICATION chosen FOR TABLE orders, audit");
    let flags = [PGOUTPUT, ["--publication", "chosen"], ["--exclude", "audit"]].concat();
    let mut trio = Trio::start_with(&schema, &flags).await;
    trio.run("CREATE TABLE tags (name text PRIMARY KEY)").await;
    trio.run("ALTER TABLE tags OWNER TO app").await;
    trio.assert_returns("orders").await;
    trio.run("DROP TABLE audit").await;
    trio.assert_returns("orders").await;
    trio.decoder.kill();
    trio.decoder.restart().await;
    trio.run("INSERT INTO orders VALUES (1)").await;
    trio.assert_returns("orders").await;
    trio.run("ALTER PUBLICATION chosen ADD TABLE tags").await;
    trio.assert_returns("tags").await;

    // One that nobody has seen is still in doubt.
    trio.decoder.kill();
    trio.run("CREATE TABLE audit (id int)").await;
    trio.run("ALTER TABLE audit RENAME TO archive; ALTER TABLE archive REPLICA IDENTITY FULL").await;
    trio.decoder.restart().await;
    trio.run("INSERT INTO orders VALUES (2)").await;
    trio.assert_returns("orders").await;
    trio.run("ALTER PUBLICATION chosen ADD TABLE archive").await;
    assert_kept_off(&trio, &["archive"]).await;
}
