//! What is kept off the replicas stays off until a person lifts it on purpose.

use std::fs;

use freshet_net::status::{Duty, NodeStatus};

use super::promises::{PGOUTPUT, WAL, drop_slots, wait_for_log, wait_for_row};
use super::takeover::{put_back, snapshot_disk};
use super::{ORDERS, Trio, decoder_at, source_with};
use crate::cluster::Site;
use crate::harness::link::{Link, State};
use crate::harness::{Node, assert_mentions, connect, error_of, freshet, output_of, sql, wait_for};

const USERS: &str = "
    CREATE TABLE users (id int PRIMARY KEY, password text); INSERT INTO users VALUES (1, 'hunter-1');
    CREATE TABLE audit (id int PRIMARY KEY, note text); INSERT INTO audit VALUES (1, 'hunter-2');";
const SECRETS: [&str; 2] = ["--exclude-columns=users.password", "--exclude=audit"];

pub(super) fn assert_has_no_secret(node: &Node) {
    let stream = output_of(freshet().args(["inspect", "--rows"]).arg(&node.data));
    assert_eq!(stream.lines().find(|line| line.contains("hunter")), None, "in the {}'s stream", node.role);
}

/// Kills it. It then empties its stream at its next start.
fn damage_stream(decoder: &mut Node) {
    decoder.kill();
    let path = decoder.data.join("stream/catalog");
    let mut bytes = fs::read(&path).unwrap();
    *bytes.last_mut().unwrap() ^= 0x55;
    fs::write(path, bytes).unwrap();
}

/// Fails as soon as the node is ready instead.
async fn complaint_of(node: &Node, phrase: &str) -> String {
    let has_phrase = |cause: &String| cause.contains(phrase);
    let status = node.wait_until("complains", |it| it.ready || it.cause.iter().any(has_phrase)).await;
    status.cause.filter(has_phrase).expect("the node should not be ready")
}

#[tokio::test]
async fn row_security_covers_the_partitions_and_children_that_hold_the_rows() {
    let mut trio = Trio::start(
        "CREATE TABLE pay (id int PRIMARY KEY, note text) PARTITION BY RANGE (id);
         CREATE TABLE pay_low PARTITION OF pay FOR VALUES FROM (0) TO (100) PARTITION BY RANGE (id);
         CREATE TABLE pay_0 PARTITION OF pay_low DEFAULT;
         ALTER TABLE pay ENABLE ROW LEVEL SECURITY; INSERT INTO pay VALUES (1, 'hunter-1');
         CREATE TABLE files (id int PRIMARY KEY, note text);
         CREATE TABLE letters (PRIMARY KEY (id)) INHERITS (files); INSERT INTO letters VALUES (1, 'open')",
    )
    .await;
    assert_eq!(trio.read("SELECT note FROM letters").await, ["open"]);
    trio.run("ALTER TABLE files ENABLE ROW LEVEL SECURITY").await;
    trio.run("CREATE TABLE pay_1 PARTITION OF pay DEFAULT; INSERT INTO pay VALUES (2, 'hunter-2'), (200, 'hunter-3')")
        .await;
    trio.run("INSERT INTO letters VALUES (2, 'hunter-4')").await;
    let strangers_count = async |trio: &Trio, table| {
        trio.assert_returns(table).await;
        super::locales::answer(&trio.replica_as("stranger").await, &format!("SELECT count(*) FROM {table}")).await
    };
    for table in ["pay_0", "pay_1", "letters"] {
        assert_mentions(&strangers_count(&trio, table).await.unwrap_err(), &["42501", "row security"]);
    }

    trio.run("ALTER TABLE files DISABLE ROW LEVEL SECURITY").await;
    assert_eq!(strangers_count(&trio, "letters").await.unwrap(), ["2"]);
    trio.decoder.flags.push("--ignore-row-security".into());
    trio.decoder.restart().await;
    assert_eq!(strangers_count(&trio, "pay_0").await.unwrap(), ["2"]);
}

#[tokio::test]
async fn an_excluded_column_that_a_job_adds_and_fills_reaches_no_file() {
    let fill = "SELECT g FROM generate_series(1, 20000) g";
    let tables = format!(
        "CREATE TABLE users (id int PRIMARY KEY); INSERT INTO users {fill};
         CREATE TABLE cards (id int PRIMARY KEY, pin text); CREATE TABLE spare (id int PRIMARY KEY);
         INSERT INTO spare {fill};"
    );
    let trio = Trio::start_with(&tables, &["--exclude-columns", "password,cards.pin"]).await;
    for (table, migration) in [
        ("users", "ALTER TABLE users ADD password text; UPDATE users SET password = 'hunter-' || id"),
        (
            "cards",
            "DROP TABLE cards; ALTER TABLE spare RENAME TO cards; ALTER TABLE cards ADD pin text;
             UPDATE cards SET pin = 'hunter-' || id",
        ),
    ] {
        let job = trio.begin(migration).await;
        trio.catch_up(&trio.replica).await;
        sql(&job, "COMMIT").await;
        let replica = trio.catch_up(&trio.replica).await;
        let query = format!("SELECT * FROM {table} WHERE id = 7");
        wait_for("the table to stream", async || replica.simple_query(&query).await.ok()).await;
        assert_eq!(sql(&replica, &query).await, ["7"]);
        assert_has_no_secret(&trio.decoder);
    }
}

#[tokio::test]
async fn a_decoder_that_is_started_without_its_exclusions_waits_until_they_are_lifted() {
    let mut trio = Trio::start_with(USERS, &SECRETS).await;
    trio.decoder.kill();
    trio.decoder.flags.retain(|flag| !SECRETS.contains(&flag.as_str()));
    trio.decoder.start();
    let complaint = complaint_of(&trio.decoder, "--lift").await;
    assert_mentions(&complaint, &["--lift 'exclude=audit,exclude-columns=users.password'"]);

    trio.decoder.kill();
    trio.decoder.flags.push("--lift=exclude=audit".into());
    trio.decoder.start();
    assert_mentions(&complaint_of(&trio.decoder, "--lift").await, &["--lift 'exclude-columns=users.password'"]);
    assert_has_no_secret(&trio.decoder);

    trio.decoder.flags.push("--exclude-columns=password".into());
    trio.decoder.restart().await;
    trio.assert_returns("audit").await;
    assert_eq!(trio.read("TABLE users").await, ["1"]);
}

#[tokio::test]
async fn a_standby_that_would_keep_less_off_says_so_and_does_not_take_over() {
    let postgres = source_with(&format!("{USERS} {ORDERS}")).await;
    let (mut decoder, mut standby) = (decoder_at(&postgres.address, &SECRETS), decoder_at(&postgres.address, &[]));
    let both = format!("--decoders={},{}", decoder.peer_address, standby.peer_address);
    [&mut decoder, &mut standby].into_iter().for_each(|node| node.flags.push(both.clone()));
    decoder.restart().await;
    let replica = Node::replica(&[&decoder, &standby], &[]).await;
    let mut trio = Trio { replica, decoder, postgres };
    standby.start();
    trio.decoder.wait_until("has a standby", |status| status.duty == Some(Duty::Active)).await;
    assert_mentions(&complaint_of(&standby, "not take over").await, &["exclude-columns=users.password"]);

    trio.decoder.kill();
    standby.wait_until("has left its partner", |status| status.duty != Some(Duty::Standby)).await;
    complaint_of(&standby, "cannot follow postgres").await;
    trio.decoder.restart().await;
    assert_eq!(trio.read("TABLE users").await, ["1"]);
    assert_has_no_secret(&standby);

    sql(&trio.postgres.connect().await, "CREATE ROLE ann LOGIN REPLICATION; GRANT CREATE ON DATABASE postgres TO ann")
        .await;
    standby.flags.extend(SECRETS.map(String::from));
    let same = standby.flags.clone();
    for (other, complaint) in [("--tables=orders", "other --tables"), ("", "may not read orders")] {
        standby.kill();
        match other {
            "" => standby.flags[1] = same[1].replace("freshet@", "ann@"),
            flag => standby.flags.push(flag.into()),
        }
        standby.start();
        standby.wait_until("warns", |status| status.cause.iter().any(|it| it.contains(complaint))).await;
        standby.flags.clone_from(&same);
    }
    standby.restart().await;
}

#[tokio::test]
async fn a_local_cluster_is_not_started_again_without_its_exclusions() {
    let (postgres, site) = (source_with(USERS).await, Site::new());
    let up = |flags: &str| site.up(&format!("--detach --replicas 1 --source {} {flags}", postgres.url()));
    output_of(&mut up("--exclude-columns users.password --tables users"));
    site.down();
    assert_mentions(&error_of(&mut up("")), &["--lift 'tables,exclude-columns=users.password'"]);
    assert_mentions(&error_of(&mut up("--lift tables")), &["--lift 'exclude-columns=users.password'"]);

    output_of(&mut up("--lift tables,exclude-columns=users.password"));
    let replica = connect(&site.url(1)).await.unwrap();
    wait_for("the column to come", async || replica.simple_query("SELECT password FROM users").await.ok()).await;
}

#[tokio::test]
async fn a_decoder_that_empties_its_stream_keeps_its_protections_with_no_replica_to_ask() {
    let mut trio = Trio::start_with(USERS, &[&SECRETS[..], &["--read", "wal"]].concat()).await;
    trio.run("ALTER TABLE users RENAME TO old_users; CREATE TABLE users (id int PRIMARY KEY, password text)").await;
    trio.assert_returns("users").await;
    trio.replica.kill();
    damage_stream(&mut trio.decoder);
    let flags = trio.decoder.flags.clone();
    trio.decoder.flags.retain(|flag| flag != SECRETS[1]);
    trio.decoder.start();
    assert_mentions(&complaint_of(&trio.decoder, "--lift").await, &["--lift 'exclude=audit'"]);
    assert_eq!(trio.decoder.status().await.totals.refills, 1);

    trio.decoder.flags = flags;
    trio.decoder.restart().await;
    trio.replica.wipe();
    trio.replica.restart().await;
    assert_eq!(trio.read("TABLE old_users").await, ["1"]);
    assert_has_no_secret(&trio.decoder);
}

#[tokio::test]
async fn a_decoder_on_a_new_or_old_disk_learns_from_the_replicas_what_is_kept_off() {
    let mut trio = Trio::start_with("CREATE TABLE users (id int PRIMARY KEY, password text)", &PGOUTPUT).await;
    let (old_disk, forgetful) = (snapshot_disk(&mut trio.decoder), trio.decoder.flags.clone());
    trio.decoder.wipe();
    trio.decoder.flags.push(SECRETS[0].into());
    trio.decoder.restart().await;
    trio.run("INSERT INTO users VALUES (1, 'hunter-1')").await;
    assert_eq!(trio.read("TABLE users").await, ["1"]);

    trio.decoder.flags = forgetful;
    put_back(&mut trio.decoder, old_disk);
    for _ in ["old", "new"] {
        let says_or_copies = |phrase: &'static str| {
            move |it: &NodeStatus| it.totals.base_backups > 0 || it.cause.iter().any(|cause| cause.contains(phrase))
        };
        trio.replica.pause();
        trio.decoder.start();
        trio.decoder.wait_until("waits, or copies", says_or_copies("waiting for a replica")).await;
        trio.replica.resume();
        let status = trio.decoder.wait_until("complains, or copies", says_or_copies("--lift")).await;
        assert_mentions(&status.cause.unwrap_or_default(), &["--lift 'exclude-columns=users.password'"]);
        trio.decoder.wipe();
    }
    trio.decoder.flags.push("--lift=exclude-columns=users.password".into());
    trio.decoder.restart().await;
    trio.assert_returns("users").await;
}

/// An empty replica calls on it, and so it does not wait out its patience.
#[tokio::test]
async fn with_every_disk_new_a_forgotten_flag_sends_nothing_until_a_person_has_removed_the_slot() {
    for (read, loses_slot) in [(PGOUTPUT, false), (PGOUTPUT, true), (WAL, false)] {
        let mut trio = Trio::start_with(USERS, &read).await;
        trio.decoder.flags.push(SECRETS[1].into());
        trio.decoder.restart().await;
        trio.assert_same("users").await;
        assert_eq!(trio.copies().await, 0);
        trio.decoder.wipe();
        trio.replica.wipe();
        trio.replica.start();
        if loses_slot {
            drop_slots(&trio.postgres).await;
        }
        trio.decoder.flags.pop();
        trio.decoder.start();
        assert_mentions(&complaint_of(&trio.decoder, "source remove").await, &["kept off"]);

        trio.decoder.kill();
        trio.wait_on_source("NOT EXISTS (SELECT FROM pg_stat_replication)").await;
        output_of(freshet().args(["source", "remove", "--source", &trio.postgres.url()]));
        trio.decoder.restart().await;
        trio.assert_returns("audit").await;
    }
}

#[tokio::test]
async fn nor_does_the_cap_on_wal_end_that_wait() {
    for read in [PGOUTPUT, WAL] {
        let mut trio = Trio::start_with(USERS, &[read[0], read[1], "--max-source-wal=20MB", SECRETS[1]]).await;
        trio.decoder.wipe();
        trio.replica.wipe();
        trio.replica.start();
        trio.decoder.flags.pop();
        trio.decoder.start();
        complaint_of(&trio.decoder, "source remove").await;
        for _ in 0..3 {
            trio.run("SELECT pg_logical_emit_message(true, 'test', ''), pg_switch_wal()").await;
        }
        wait_for_log(&trio.decoder, "dropped the slot").await;
        trio.wait_on_source("NOT EXISTS (SELECT FROM pg_replication_slots WHERE restart_lsn IS NOT NULL)").await;
        trio.decoder.kill();
        trio.decoder.start();
        complaint_of(&trio.decoder, "source remove").await;

        trio.decoder.kill();
        trio.wait_on_source("NOT EXISTS (SELECT FROM pg_stat_replication)").await;
        output_of(freshet().args(["source", "remove", "--source", &trio.postgres.url()]));
        assert!(trio.run("SELECT FROM pg_replication_slots").await.is_empty());
    }
}

/// A host that never answers keeps the decoder between the steps of the cap.
#[tokio::test]
async fn nor_does_a_crash_in_the_middle_of_that() {
    let postgres = source_with(USERS).await;
    let silent = Link::to(&postgres.address).await;
    silent.set(State::Reset);
    let hosts = format!("{},{}", postgres.address, silent.address);
    let mut decoder = decoder_at(&hosts, &[WAL[0], WAL[1], "--max-source-wal=20MB", SECRETS[1]]);
    decoder.restart().await;
    decoder.wipe();
    decoder.flags.pop();
    let source = postgres.connect().await;
    for _ in 0..3 {
        sql(&source, "SELECT pg_logical_emit_message(true, 'test', ''), pg_switch_wal()").await;
    }
    silent.set(State::Cut);
    decoder.start();
    let is_dropped = "SELECT WHERE NOT EXISTS (SELECT FROM pg_replication_slots WHERE restart_lsn IS NOT NULL)";
    wait_for_row(&source, is_dropped).await;
    decoder.kill();
    silent.set(State::Reset);
    decoder.start();
    complaint_of(&decoder, "source remove").await;
}

#[tokio::test]
async fn an_old_disk_that_finds_no_slot_and_no_replica_does_not_trust_its_flags() {
    let mut trio = Trio::start_with(&USERS.replace("hunter", "open"), &PGOUTPUT).await;
    let (old_disk, forgetful) = (snapshot_disk(&mut trio.decoder), trio.decoder.flags.clone());
    trio.decoder.flags.push(SECRETS[1].into());
    trio.decoder.restart().await;
    trio.wait_on_source("obj_description(oid, 'pg_publication') ~ 'kept off' FROM pg_publication").await;
    trio.run("INSERT INTO audit VALUES (2, 'hunter-2')").await;
    trio.decoder.kill();
    trio.replica.wipe();
    drop_slots(&trio.postgres).await;
    trio.decoder.flags = forgetful;
    put_back(&mut trio.decoder, old_disk);
    trio.decoder.start();
    complaint_of(&trio.decoder, "source remove").await;
    assert_has_no_secret(&trio.decoder);
}

#[tokio::test]
async fn a_first_start_that_is_killed_as_it_makes_its_publication_needs_nobody() {
    let tables: String = (0..20).map(|table| format!("CREATE TABLE t{table} (id int PRIMARY KEY);")).collect();
    let postgres = source_with(&format!("{USERS} {tables}")).await;
    let source = postgres.connect().await;
    let mut decoder = decoder_at(&postgres.address, &[PGOUTPUT[0], PGOUTPUT[1], SECRETS[0]]);
    decoder.start();
    sql(
        &source,
        "DO $$ BEGIN WHILE NOT EXISTS (SELECT FROM pg_publication) LOOP PERFORM pg_sleep(0.001); END LOOP; END $$",
    )
    .await;
    decoder.kill();
    decoder.start();
    let has_complained = |it: &NodeStatus| it.cause.iter().any(|cause| cause.contains("source remove"));
    assert!(decoder.wait_until("is ready", |it| it.ready || has_complained(it)).await.ready);
}

#[tokio::test]
async fn the_same_flags_do_not_cover_a_column_that_has_been_renamed() {
    let mut trio = Trio::start_with(USERS, &[PGOUTPUT[0], PGOUTPUT[1], "--exclude-columns=password"]).await;
    trio.run("ALTER TABLE users RENAME password TO secret").await;
    assert_mentions(&trio.wait_until_set_aside("users").await, &["under another name"]);
    trio.decoder.wipe();
    trio.replica.wipe();
    trio.replica.start();
    trio.decoder.start();
    complaint_of(&trio.decoder, "source remove").await;
}

#[tokio::test]
async fn a_fresh_copy_after_the_cap_needs_nobody_and_leaves_one_slot() {
    for read in [PGOUTPUT, WAL] {
        let mut trio = Trio::start_with(USERS, &[read[0], read[1], "--max-source-wal=20MB", SECRETS[0]]).await;
        trio.decoder.kill();
        for _ in 0..3 {
            trio.run("SELECT pg_logical_emit_message(true, 'test', ''), pg_switch_wal()").await;
        }
        trio.run("INSERT INTO audit VALUES (2, '')").await;
        trio.decoder.start();
        trio.assert_returns("audit").await;
        trio.wait_on_source("count(*) = 1 AND count(restart_lsn) = 1 FROM pg_replication_slots").await;
    }
}

#[tokio::test]
async fn with_the_same_choice_of_tables_it_needs_nobody() {
    let mut trio = Trio::start_with(USERS, &[PGOUTPUT[0], PGOUTPUT[1], "--tables=users"]).await;
    trio.decoder.wipe();
    trio.replica.wipe();
    trio.replica.start();
    trio.decoder.restart().await;
    trio.assert_returns("users").await;
}

/// An excluded table stays off under its later names, which only a node's disk remembers.
#[tokio::test]
async fn with_the_same_exclusion_it_needs_a_replica_or_else_a_person() {
    let mut trio = Trio::start_with(USERS, &[PGOUTPUT[0], PGOUTPUT[1], SECRETS[1]]).await;
    trio.run("ALTER TABLE audit RENAME TO archive").await;
    trio.assert_returns("users").await;
    trio.decoder.wipe();
    trio.decoder.restart().await;
    trio.assert_returns("users").await;
    assert!(trio.replica.connect().await.simple_query("SELECT note FROM archive").await.is_err());

    trio.decoder.wipe();
    trio.replica.wipe();
    trio.replica.start();
    trio.decoder.start();
    let asks_a_person = |status: &NodeStatus| status.cause.iter().any(|it| it.contains("run freshet source remove"));
    assert_eq!(trio.decoder.wait_until("asks for a person", asks_a_person).await.totals.base_backups, 0);
    trio.decoder.kill();
    trio.run("ALTER TABLE archive RENAME TO audit").await;
    trio.wait_on_source("NOT EXISTS (SELECT FROM pg_stat_activity WHERE application_name = 'freshet')").await;
    output_of(freshet().args(["source", "remove", "--source", &trio.postgres.url()]));
    trio.decoder.restart().await;
    trio.assert_returns("users").await;
}

#[tokio::test]
async fn a_protection_is_lifted_by_the_name_that_its_flag_had() {
    let tables = r#"CREATE TABLE users (id int PRIMARY KEY, "Ann's" text); INSERT INTO users VALUES (1, 'open');
                    CREATE TABLE audit (id int PRIMARY KEY)"#;
    let entries = [r#"exclude-columns=public.users."Ann's""#, "exclude=public.AUDIT"];
    let flags = entries.map(|entry| format!("--{entry}"));
    let mut trio = Trio::start_with(tables, &[&flags[0], &flags[1]]).await;
    trio.decoder.kill();
    trio.decoder.flags.retain(|flag| !flags.contains(flag));
    trio.decoder.start();
    let advice = r#"--lift 'exclude=audit,exclude-columns=users."Ann'\''s"'"#;
    assert_mentions(&complaint_of(&trio.decoder, "--lift").await, &[advice]);

    trio.decoder.flags.push(format!("--lift={}", entries.join(",")));
    trio.decoder.restart().await;
    trio.assert_returns("users").await;
}
