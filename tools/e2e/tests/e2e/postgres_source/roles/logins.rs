//! A login that a replica cannot vouch for is refused.

use std::fs;
use std::time::{Duration, Instant};

use freshet_net::status::Role;
use rustix::process::{Pid, Signal, kill_process};

use crate::harness::{Node, Postgres, assert_mentions, sql, wait_for};
use crate::postgres_source::roles::log_in;
use crate::postgres_source::{ORDERS, Trio, decoder_as, decoder_at, source_with};
use crate::security::{Secrets, refusal};

#[tokio::test]
async fn a_new_role_reads_no_later_commit_without_a_grant() {
    let trio = Trio::start(ORDERS).await;
    trio.assert_returns("orders").await;
    for number in 0..5 {
        let name = format!("tenant{number}");
        let earlier = trio.replica_as(&name).await;
        trio.run(&format!("CREATE ROLE {name} LOGIN; INSERT INTO orders VALUES ({number})")).await;
        trio.catch_up(&trio.replica).await;
        assert!(earlier.simple_query("TABLE orders").await.is_err(), "a session from before the role reads on");
        assert_mentions(&refusal(trio.replica_as(&name).await.simple_query("TABLE orders").await), &["42501"]);
    }
}

#[tokio::test]
async fn with_credentials_a_user_needs_a_role_unless_the_operator_says_otherwise() {
    let (postgres, secrets) = (source_with(ORDERS).await, Secrets::new());
    let [ann, bob, eve] = ["ann", "bob --without-role", "eve"].map(|user| secrets.run(&format!("user set {user}")));
    secrets.run("user allow-without-role eve");
    fs::write(secrets.file("roles.txt"), "\u{feff}bob\r\n").unwrap();
    let mut decoder = decoder_at(&postgres.address, &["--credentials", secrets.dir()]);
    let mut replica = secrets.node(Role::Replica, &["--upstream", &decoder.peer_address]);
    decoder.restart().await;
    replica.restart().await;
    assert_mentions(&refusal(secrets.log_in(&replica, "ann", &ann).await), &["28000", "does not exist"]);
    assert_mentions(&refusal(secrets.log_in(&replica, "bob", &bob).await), &["28000", "does not exist"]);
    let unbound = secrets.log_in(&replica, "eve", &eve).await.unwrap();
    assert_eq!(sql(&unbound, "SELECT count(*) FROM orders").await, ["0"]);
    secrets.run("user set eve");
    wait_for("the session to end", async || unbound.is_closed().then_some(())).await;
}

#[tokio::test]
async fn a_role_is_locked_out_while_the_source_takes_no_more_connections() {
    let postgres = Postgres::start_with(&["wal_level=logical"]).await;
    let roles = "CREATE ROLE reader LOGIN REPLICATION; GRANT CREATE ON DATABASE postgres TO reader;
                 ALTER TABLE orders OWNER TO reader; CREATE ROLE leaver LOGIN; CREATE ROLE first LOGIN";
    sql(&postgres.connect().await, &format!("{ORDERS} {roles}")).await;
    let mut decoder = decoder_as("reader", &postgres.address, &[]);
    decoder.restart().await;
    let trio = Trio { replica: Node::replica(&[&decoder], &[]).await, decoder, postgres };
    trio.assert_returns("orders").await;
    trio.run("ALTER ROLE first CONNECTION LIMIT 0").await;
    trio.wait_for_refusal("first", "not permitted to log in").await;

    trio.run("ALTER ROLE reader CONNECTION LIMIT 0; ALTER ROLE leaver NOLOGIN; CREATE ROLE newcomer LOGIN").await;
    trio.wait_for_refusal("leaver", "not permitted to log in").await;
    log_in(&trio.replica.sql_address, "newcomer", "postgres").await.unwrap();
}

/// The source's process that serves the decoder's reading of the roles is paused. A lock on a catalog would not do: it
/// also holds up a polled catalog, and with no commit arriving a login is rightly let in.
#[tokio::test]
async fn nobody_logs_in_while_commits_arrive_and_the_roles_cannot_be_read() {
    const ROLES_UNREAD_MAX: Duration = Duration::from_secs(20);
    let trio = Trio::start(&format!("{ORDERS} CREATE ROLE leaver LOGIN")).await;
    trio.assert_returns("orders").await;
    let reader = "SELECT pid FROM pg_stat_activity WHERE pid <> pg_backend_pid() AND state = 'idle'
        AND query LIKE '%pg_conf_load_time%pg_db_role_setting%' AND state_change < now() - interval '0.3 s'";
    let pid = wait_for("the reader of roles", async || trio.run(reader).await.pop()).await;
    let paused = Paused(Pid::from_raw(pid.parse().unwrap()).unwrap());
    kill_process(paused.0, Signal::STOP).unwrap();
    trio.run("ALTER ROLE leaver NOLOGIN").await;
    trio.catch_up(&trio.replica).await;
    // The decoder's own count began before this, so no slowness makes a commit seem later than it is.
    trio.catch_up(&trio.replica).await;
    let unread_since = Instant::now();
    wait_for("a commit after the limit", async || {
        let is_late = unread_since.elapsed() > ROLES_UNREAD_MAX;
        trio.catch_up(&trio.replica).await;
        is_late.then_some(())
    })
    .await;
    // The decoder would soon give its connection up, and read the roles on another. On a slow machine it may have.
    trio.decoder.pause();
    let said = log_in(&trio.replica.sql_address, "leaver", "postgres").await.expect_err("a role that is locked out");
    if !said.contains("not permitted to log in") {
        assert_mentions(&said, &["57P03", "roles"]);
    }
    trio.decoder.resume();
    drop(paused);
    wait_for("a login", async || log_in(&trio.replica.sql_address, "freshet", "postgres").await.ok()).await;
}

/// A process that goes on once this is dropped.
struct Paused(Pid);

impl Drop for Paused {
    fn drop(&mut self) {
        let _ = kill_process(self.0, Signal::CONT);
    }
}

#[tokio::test]
async fn a_role_has_no_more_sessions_than_its_connection_limit_unless_it_is_a_superuser() {
    let roles = "CREATE ROLE ann LOGIN CONNECTION LIMIT 2 VALID UNTIL '2020-01-01'; CREATE ROLE chief LOGIN SUPERUSER CONNECTION LIMIT 1";
    let trio = Trio::start(roles).await;
    let _chiefs = [trio.replica_as("chief").await, trio.replica_as("chief").await];
    // A node that asks for no password has none to expire.
    let (first, _second) = (trio.replica_as("ann").await, trio.replica_as("ann").await);
    let third = async || log_in(&trio.replica.sql_address, "ann", "postgres").await;
    assert!(third().await.unwrap_err().starts_with("53300"));
    drop(first);
    wait_for("a place to be free", async || third().await.ok()).await;
}
