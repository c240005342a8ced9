//! Passwords, TLS and read-only users, on a primary and on a replica.

use std::fs::{self, File};
use std::process::Command;

use tokio::io::{AsyncReadExt, AsyncWriteExt};

use super::{Secrets, Secured, refusal};
use crate::clients::psycopg;
use crate::harness::{assert_mentions, connect, error_of, output_of, sql};

#[tokio::test]
async fn only_the_right_password_over_tls_gets_in() {
    let Secured { primary, replica, secrets, decoder: _decoder } = &Secured::start(&[]).await;
    for node in [primary, replica] {
        for (user, password) in [("freshet", &secrets.analyst_password), ("nobody", &secrets.password)] {
            let expected = format!("28P01 password authentication failed for user \"{user}\"");
            assert_eq!(refusal(secrets.log_in(node, user, password).await), expected);
        }
        assert_eq!(refusal(connect(&node.url()).await), "28000 this node takes only encrypted connections");
        assert_mentions(&refusal(Secrets::new().log_in(node, "freshet", &secrets.password).await), &["Tls"]);
        assert_eq!(sql(&secrets.connect(node).await, "SELECT current_user").await, ["freshet"]);
    }
}

#[tokio::test]
async fn a_query_cannot_stand_in_for_a_password() {
    let cluster = Secured::start(&[]).await;
    for impatient in [&b"Q\0\0\0\x16DROP TABLE orders\0"[..], b"p\x3f\0\0\0", b"p\0\0\0\x04"] {
        let mut socket = cluster.secrets.server(&cluster.primary, "freshet", "").dial().await.unwrap();
        socket.write_all(&[b"\0\0\0\x16\0\x03\0\0user\0freshet\0\0", impatient].concat()).await.unwrap();
        let mut heard = Vec::new();
        socket.read_to_end(&mut heard).await.unwrap();
        assert_mentions(&String::from_utf8_lossy(&heard), &["FATAL", "08P01"]);
    }
    cluster.replicates(1).await;
}

#[tokio::test]
async fn a_read_only_user_cannot_talk_their_way_into_writing() {
    let cluster = Secured::start(&[]).await;
    cluster.replicates(1).await;
    let Secured { primary, replica, secrets, .. } = &cluster;
    let analyst = secrets.log_in(primary, "analyst", &secrets.analyst_password).await.unwrap();
    let preludes = [
        "SELECT 1",
        "SET default_transaction_read_only = off",
        "SET SESSION CHARACTERISTICS AS TRANSACTION READ WRITE",
        "DISCARD ALL",
        "BEGIN; COMMIT AND CHAIN",
        "BEGIN; SAVEPOINT s; RELEASE s",
    ];
    let writes = [
        "INSERT INTO orders VALUES (2)",
        "UPDATE orders SET note = ''",
        "DELETE FROM orders",
        "SELECT * FROM orders FOR UPDATE",
        "COPY orders FROM STDIN",
        "COPY (DELETE FROM orders RETURNING id) TO STDOUT",
        "TRUNCATE orders",
        "DROP TABLE orders",
        "ALTER TABLE orders ADD COLUMN more int",
        "CREATE TABLE mine (id int)",
        "CREATE SCHEMA mine",
    ];
    for prelude in preludes {
        for write in writes {
            sql(&analyst, prelude).await;
            assert_mentions(&refusal(analyst.simple_query(write).await), &["25006"]);
            sql(&analyst, "ROLLBACK").await;
        }
    }
    for plea in ["BEGIN READ WRITE", "SET TRANSACTION READ WRITE", "SET transaction_read_only = off"] {
        assert_eq!(refusal(analyst.simple_query(plea).await), "42501 user \"analyst\" may only read");
    }
    for node in [primary, replica] {
        let analyst = secrets.log_in(node, "analyst", &secrets.analyst_password).await.unwrap();
        assert_eq!(sql(&analyst, "SELECT current_user, id FROM orders").await, ["analyst|1"]);
    }
}

#[tokio::test]
async fn a_change_of_users_counts_from_the_next_login_and_a_damaged_file_lets_no_one_in() {
    let secrets = Secrets::new();
    let primary = secrets.primary(&[]).await;
    fs::write(secrets.file("typed"), "correct-horse\n").unwrap();
    output_of(secrets.command("user set ann --password-stdin").stdin(File::open(secrets.file("typed")).unwrap()));
    secrets.run("user remove analyst");
    assert_eq!(
        secrets.run("user list"),
        "USER     ACCESS      TABLES\nann      read-write  all\nfreshet  read-write  all"
    );
    let ann = secrets.log_in(&primary, "ann", "correct-horse").await.unwrap();
    assert_eq!(sql(&ann, "SELECT rolname FROM pg_roles WHERE rolsuper ORDER BY 1").await, ["ann", "freshet"]);
    assert_mentions(&refusal(secrets.log_in(&primary, "analyst", &secrets.analyst_password).await), &["28P01"]);

    let users = fs::read_to_string(secrets.file("users.toml")).unwrap();
    assert!(!users.contains("correct-horse"));
    fs::write(secrets.file("users.toml"), users.replace("verifier = \"", "verifier = ")).unwrap();
    assert_mentions(&refusal(secrets.log_in(&primary, "ann", "correct-horse").await), &["cannot read its users"]);
    assert!(primary.log().contains("users.toml is damaged") && !primary.log().contains("SCRAM-SHA-256$"));
}

#[tokio::test]
async fn psql_and_psycopg_bind_their_password_to_the_certificate() {
    let secrets = Secrets::new();
    let primary = secrets.primary(&[]).await;
    let url = secrets.url(&primary, "freshet") + "&channel_binding=require";
    let mut psql = Command::new("psql");
    psql.args(["--no-psqlrc", "--no-password", "--command=\\conninfo", &url]);
    assert_mentions(&error_of(psql.env("PGPASSWORD", "guess")), &["password authentication failed"]);
    assert_mentions(&output_of(psql.env("PGPASSWORD", &secrets.password)), &["TLSv1.3"]);
    output_of(psycopg(&url).env("PGPASSWORD", &secrets.password));
}
