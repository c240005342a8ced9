//! Sources that the decoder would harm, or be misled by. It refuses them as `source check` does, and its advice is safe.

use std::fs;
use std::process::Command;

use freshet_net::status::Role;
use tempfile::TempDir;

use super::{ORDERS, Trio, decoder_at, source_with};
use crate::harness::{Node, Postgres, assert_mentions, error_of, freshet, only_pgoutput, output_of, wait_for};

fn check(url: &str, flags: &[&str]) -> Command {
    let mut command = freshet();
    command.args(["source", "check", "--source", url]).args(flags);
    command
}

async fn wait_for_complaint(decoder: &Node, words: &str) {
    wait_for(words, async || decoder.log().contains(words).then_some(())).await;
}

/// No such server need be installed: this one is made to say that it is one.
#[tokio::test]
async fn a_minor_version_whose_sender_loses_changes_is_refused() {
    let trio = Trio::start_with(ORDERS, &["--read", "pgoutput"]).await;
    let real = &trio.run("SHOW server_version_num").await[0];
    trio.run("ALTER FUNCTION current_setting(text) RENAME TO true_setting").await;
    let claim = async |version: &str| {
        let body = format!("CASE $1 WHEN 'server_version_num' THEN '{version}' ELSE true_setting($1) END");
        let function = "pg_catalog.current_setting(text) RETURNS text STABLE LANGUAGE sql";
        trio.run(&format!("CREATE OR REPLACE FUNCTION {function} AS $$ SELECT {body} $$")).await;
    };
    let url = trio.postgres.url();
    for (last_bad, first_good, advice) in [
        ("140018", "140019", "14.19"),
        ("150013", "150014", "15.14"),
        ("160009", "160010", "16.10"),
        ("170005", "170006", "17.6"),
    ] {
        claim(first_good).await;
        output_of(&mut check(&url, &["--running"]));
        claim(last_bad).await;
        assert_mentions(&error_of(&mut check(&url, &[])), &[&format!("upgrade it to {advice}"), "--read wal"]);
        output_of(&mut check(&url, &["--running", "--read", "wal"]));
    }

    trio.run("SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE application_name = 'freshet'").await;
    wait_for_complaint(&trio.decoder, "upgrade it to 17.6").await;
    claim(real).await;
    trio.run("INSERT INTO orders VALUES (1)").await;
    trio.assert_same("orders").await;
}

const INVOICES: &str = "CREATE TABLE invoices (id int PRIMARY KEY);";
const PUBLISHED: &str = "SELECT tablename FROM pg_publication_tables ORDER BY 1";

#[tokio::test]
async fn a_publication_that_only_has_the_slots_name_is_left_alone() {
    let schema = format!("{ORDERS} {INVOICES} CREATE PUBLICATION freshet FOR TABLE orders, invoices");
    let mut trio = Trio::start_with(&schema, &["--read", "pgoutput", "--publication", "freshet"]).await;
    trio.decoder.kill();
    let mut narrower = decoder_at(&trio.postgres.address, &["--read", "pgoutput", "--tables", "orders"]);
    let directory = narrower.data.clone();
    let _ = fs::remove_dir_all(&directory);
    output_of(Command::new("cp").arg("-a").args([&trio.decoder.data, &directory]));
    narrower.start();
    wait_for("a refusal", async || {
        assert_eq!(trio.run(PUBLISHED).await, ["invoices", "orders"]);
        narrower.log().contains("was not made by Freshet").then_some(())
    })
    .await;
    assert_mentions(&error_of(&mut check(&trio.postgres.url(), &[])), &["was not made by Freshet", "--slot"]);
    assert_eq!(trio.run(PUBLISHED).await, ["invoices", "orders"]);
}

#[tokio::test]
async fn so_is_one_that_its_owner_takes_over_under_a_running_decoder() {
    let trio = Trio::start_with(ORDERS, &["--read", "pgoutput"]).await;
    let name = trio.publication().await;
    trio.run(&format!(r#"COMMENT ON PUBLICATION "{name}" IS 'The archive reads this'"#)).await;
    trio.run(&format!("{INVOICES} INSERT INTO invoices VALUES (1)")).await;
    trio.assert_returns("invoices").await;
    let published = format!("SELECT tablename FROM pg_publication_tables WHERE pubname = '{name}'");
    assert_eq!(trio.run(&published).await, ["orders"]);
}

#[tokio::test]
async fn a_remedy_makes_no_superuser_and_warns_of_other_subscribers() {
    let _front_end = only_pgoutput();
    let postgres = source_with(&format!(
        "{ORDERS} {INVOICES} CREATE TABLE notes (id int PRIMARY KEY);
         CREATE ROLE ann LOGIN REPLICATION; GRANT CREATE ON DATABASE postgres TO ann; GRANT SELECT ON orders, invoices, notes TO ann;
         CREATE ROLE admin IN ROLE freshet; ALTER TABLE invoices OWNER TO admin; CREATE ROLE app; ALTER TABLE notes OWNER TO app;
         CREATE TABLE days (id int PRIMARY KEY); CREATE TABLE day (PRIMARY KEY (id)) INHERITS (days);
         CREATE PUBLICATION feed FOR TABLE ONLY days WITH (publish = 'insert')"
    ))
    .await;
    let advice = output_of(&mut check(&format!("postgres://ann@{}/postgres", postgres.address), &[]));
    assert_mentions(&advice, &["superuser", "--publication", "GRANT app TO ann"]);
    assert!(!advice.contains("GRANT freshet") && !advice.contains("GRANT admin"), "{advice}");

    let advice = error_of(&mut check(&postgres.url(), &["--publication", "feed"]));
    let changes: Vec<_> = advice.lines().filter(|line| line.contains("ALTER PUBLICATION")).collect();
    assert!(changes.len() == 3 && changes.iter().all(|line| line.contains("other subscribers")), "{advice}");
}

/// Each user's name is the way in which the server has it log in.
async fn source_with_tls() -> Postgres {
    let users = "CREATE ROLE scram LOGIN SUPERUSER PASSWORD 'tide'; CREATE ROLE plain LOGIN SUPERUSER PASSWORD 'tide';
                 SET password_encryption = md5; CREATE ROLE hashed LOGIN SUPERUSER PASSWORD 'tide'";
    let (mut postgres, secrets) = (source_with(&format!("{ORDERS} {users}")).await, TempDir::new().unwrap());
    let secrets = secrets.path().join("secrets");
    output_of(freshet().args(["certify", "--credentials"]).arg(&secrets));
    for (ours, theirs) in [("node.crt", "server.crt"), ("node.key", "server.key")] {
        postgres.install(theirs, &fs::read(secrets.join(ours)).unwrap());
    }
    let rules = "hostssl all scram all scram-sha-256\nhostssl all plain all password\nhostssl all hashed all md5\n";
    postgres.install("pg_hba.conf", format!("{rules}host all freshet all trust\n").as_bytes());
    postgres.restart_with("ssl=on").await;
    postgres
}

#[tokio::test]
async fn a_url_that_requires_channel_binding_logs_in_by_no_other_way() {
    let postgres = source_with_tls().await;
    let url = |user: &str, settings: &str| format!("postgres://{user}:tide@{}/postgres?{settings}", postgres.address);
    let bound = "sslmode=require&channel_binding=require";
    for user in ["plain", "hashed", "freshet"] {
        output_of(&mut check(&url(user, "sslmode=require"), &[]));
        assert_mentions(&error_of(&mut check(&url(user, bound), &[])), &["channel_binding"]);
    }
    let by_variable = error_of(check(&url("plain", "sslmode=require"), &[]).env("PGCHANNELBINDING", "require"));
    assert_mentions(&by_variable, &["channel_binding"]);
    let mut decoder = Node::new(Role::Decoder, &["--source", &url("plain", bound)]);
    decoder.start();
    wait_for_complaint(&decoder, "channel_binding").await;

    for settings in [bound, "channel_binding=require", "sslmode=require&channel_binding=disable"] {
        output_of(&mut check(&url("scram", settings), &[]));
    }
}

#[tokio::test]
async fn a_url_that_prefers_tls_has_it_if_the_server_does() {
    let mut postgres = source_with_tls().await;
    output_of(&mut check(&format!("postgres://scram:tide@{}/postgres?sslmode=prefer", postgres.address), &[]));
    postgres.restart_with("ssl=off").await;
    output_of(&mut check(&format!("{}?sslmode=prefer", postgres.url()), &[]));
}

#[tokio::test]
async fn it_does_without_if_the_servers_rules_or_ciphers_leave_no_other_way() {
    let mut postgres = source_with_tls().await;
    let logs_in = |postgres: &Postgres, mode: &str| {
        check(&format!("{}?sslmode={mode}", postgres.url()), &[]).output().unwrap().status.success()
    };
    postgres.restart_with("ssl_max_protocol_version=TLSv1.2").await;
    // The certificate's key is ECDSA, so no client can agree on this one.
    postgres.restart_with("ssl_ciphers=AES128-SHA").await;
    let with_old_ciphers = ["require", "prefer"].map(|mode| logs_in(&postgres, mode));
    postgres.install("pg_hba.conf", b"hostnossl all freshet all trust\n");
    postgres.restart_with("ssl_ciphers=HIGH").await;
    let with_rules = ["require", "prefer"].map(|mode| logs_in(&postgres, mode));
    assert_eq!([with_old_ciphers, with_rules], [[false, true]; 2]);
}

#[tokio::test]
async fn it_never_does_without_if_it_requires_channel_binding() {
    let mut postgres = source_with_tls().await;
    let url = format!("postgres://scram:tide@{}/postgres?sslmode=prefer&channel_binding=require", postgres.address);
    let server: freshet_net::sql_client::Server = url.parse().unwrap();
    assert!(server.dial().await.is_ok());
    postgres.restart_with("ssl=off").await;
    assert!(server.dial().await.is_err(), "it would name its user and database in plain");
}
