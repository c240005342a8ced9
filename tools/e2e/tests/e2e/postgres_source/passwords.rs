//! With `--source-passwords`, a role logs in to a replica with the password that it has on the source.

use freshet_net::status::Role;

use super::promises::wait_for_log;
use super::{ORDERS, Trio, decoder_as, source_with};
use crate::harness::{Pooler, assert_mentions, connect, error_of, freshet, output_of, sql, wait_for};
use crate::security::Secrets;

const ROLES: &str = "
    CREATE ROLE reader LOGIN REPLICATION IN ROLE pg_read_all_settings; GRANT CREATE ON DATABASE postgres TO reader;
    ALTER TABLE orders OWNER TO reader; GRANT SELECT ON pg_authid TO reader;
    CREATE ROLE ann LOGIN PASSWORD 'first'; CREATE ROLE analyst LOGIN PASSWORD 'theirs'; CREATE ROLE eve LOGIN;
    CREATE ROLE bob LOGIN PASSWORD 'old' VALID UNTIL '2020-01-01'; CREATE ROLE pooler LOGIN PASSWORD 'pool' VALID UNTIL 'infinity';
    CREATE FUNCTION verifier_of(name text, OUT uname text, OUT phash text) LANGUAGE sql SECURITY DEFINER
        AS 'SELECT usename::text, passwd FROM pg_catalog.pg_shadow WHERE usename = $1';
    REVOKE ALL ON FUNCTION verifier_of FROM PUBLIC; GRANT EXECUTE ON FUNCTION verifier_of TO pooler";

async fn with_passwords() -> (Trio, Secrets) {
    let (postgres, secrets) = (source_with(&format!("{ORDERS} {ROLES}")).await, Secrets::new());
    let mut decoder = decoder_as("reader", &postgres.address, &["--source-passwords"]);
    assert_mentions(&error_of(&mut decoder.command()), &["--credentials"]);
    decoder.flags.extend(["--credentials".into(), secrets.dir().into()]);
    let mut replica = secrets.node(Role::Replica, &["--upstream", &decoder.peer_address]);
    decoder.restart().await;
    replica.restart().await;
    (Trio { replica, decoder, postgres }, secrets)
}

#[tokio::test]
async fn the_sources_passwords_log_in_follow_a_change_and_are_shown_only_as_there() {
    let (trio, secrets) = with_passwords().await;
    let log_in = async |user, password| secrets.log_in(&trio.replica, user, password).await;
    let ann = log_in("ann", "first").await.unwrap();
    for (user, password) in
        [("ann", "wrong"), ("bob", "old"), ("eve", "none"), ("analyst", "theirs"), ("nobody", "first")]
    {
        assert_mentions(
            &format!("{:?}", log_in(user, password).await.unwrap_err()),
            &["password authentication failed"],
        );
    }

    trio.run("ALTER ROLE ann PASSWORD 'second'").await;
    wait_for("the new password", async || log_in("ann", "second").await.ok()).await;
    assert!(log_in("ann", "first").await.is_err());

    let query = "SELECT rolname, rolpassword FROM pg_authid WHERE rolcanlogin ORDER BY oid";
    let superuser = secrets.writers_url(&trio.replica).parse::<freshet_net::sql_client::Server>().unwrap();
    assert_eq!(sql(&superuser.connect().await.unwrap().0, query).await, trio.run(query).await);
    let strangers_password = secrets.run("user set stranger --without-role");
    let stranger = secrets.log_in(&trio.replica, "stranger", &strangers_password).await.unwrap();
    for (client, code) in [(&ann, "42501"), (&stranger, "0A000")] {
        for query in [query, "SELECT passwd FROM pg_shadow", "SELECT * FROM verifier_of('ann')"] {
            assert_eq!(client.simple_query(query).await.unwrap_err().code().unwrap().code(), code, "{query}");
        }
    }
    let stream = output_of(freshet().args(["inspect", "--rows"]).arg(&trio.decoder.data));
    assert!(!(stream + &trio.decoder.log() + &trio.replica.log()).contains("SCRAM-SHA-256$"));

    trio.run("REVOKE SELECT ON pg_authid FROM reader").await;
    wait_for_log(&trio.decoder, "GRANT SELECT ON pg_catalog.pg_authid").await;
    wait_for("the passwords to go", async || log_in("ann", "second").await.err()).await;
    wait_for("her session to end", async || ann.is_closed().then_some(())).await;
}

#[tokio::test]
async fn pgbouncer_finds_them_with_its_auth_query() {
    let (trio, _secrets) = with_passwords().await;
    let settings = "server_tls_sslmode = require\nauth_type = scram-sha-256\n\
                    auth_user = pooler\nauth_query = SELECT * FROM verifier_of($1)";
    let pooler = Pooler::start(&trio.replica.sql_address, settings, "\"pooler\" \"pool\"\n");

    let log_in = async |password| connect(&format!("{} password={password}", pooler.url("ann"))).await;
    let ann = wait_for("the pooler", async || log_in("first").await.ok()).await;
    assert_eq!(sql(&ann, "SELECT current_user, pg_is_in_recovery()").await, ["ann|t"]);
    assert!(log_in("wrong").await.is_err());
}

#[tokio::test]
async fn a_roles_expiry_holds_for_its_password_in_the_nodes_own_file() {
    let (trio, secrets) = with_passwords().await;
    let password = secrets.run("user set bob");
    let refusal = secrets.log_in(&trio.replica, "bob", &password).await.unwrap_err();
    assert_mentions(&format!("{refusal:?}"), &["password authentication failed"]);
    trio.run("ALTER ROLE bob VALID UNTIL '9000-01-01'").await;
    wait_for("the renewal", async || secrets.log_in(&trio.replica, "bob", &password).await.ok()).await;
}
