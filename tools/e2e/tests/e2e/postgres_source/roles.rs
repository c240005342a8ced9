//! A login that has the name of a source's role reads what that role may read on the source, and nothing else.

mod built_ins;
mod cursors;
mod generated;
mod in_force;
mod late_rights;
mod login_triggers;
mod logins;
mod names;
mod plain_use;
mod variables;

use tokio_postgres::{Client, Config, NoTls};

use super::locales::{Sessions, answer};
use super::promises::{drop_slots, follow};
use super::{ORDERS, Trio};
use crate::harness::{Postgres, assert_mentions, sql, wait_for};

const ROLES: [&str; 9] =
    ["freshet", "keeper", "outsider", "clerk", "member", "aloof", "scanner", "Odd =\"/, name", "chief"];

const READS: &str = "
    SELECT * FROM wages WHERE id = 1
    SELECT pay FROM wages WHERE id = 1
    SELECT w.note FROM wages w WHERE id = 1
    SELECT w.* FROM wages w WHERE id = 1
    SELECT id FROM wages WHERE id = 1 AND pay > 5
    SELECT id FROM wages WHERE id = 1 ORDER BY pay
    SELECT id AS pay FROM wages ORDER BY pay
    SELECT 1 FROM wages
    TABLE wages
    SELECT count(*) FROM wages
    SELECT max(pay) FROM wages
    SELECT count(*) FROM wages GROUP BY pay
    SELECT c FROM wages AS w (a, b, c)
    SELECT b FROM wages AS w (a, b, c)
    SELECT to_json(w) FROM wages w
    SELECT to_jsonb(w.*) FROM wages w
    SELECT json_agg(w) FROM wages w
    SELECT id FROM (SELECT * FROM wages) AS every
    WITH unused AS (SELECT id FROM wages) SELECT * FROM unused
    SELECT note FROM wages JOIN notices USING (id)
    SELECT note FROM wages JOIN notices USING (pay)
    SELECT note FROM wages NATURAL JOIN notices
    SELECT j.note FROM (wages CROSS JOIN (SELECT 1 AS one) AS o) AS j WHERE j.pay > 0
    SELECT (SELECT count(*) FROM notices WHERE notices.pay = wages.pay) FROM wages
    SELECT n FROM wages, LATERAL generate_series(10, pay) AS n
    SELECT id, rank() OVER (ORDER BY pay) FROM wages
    SELECT name FROM staff ORDER BY id
    SELECT twice FROM staff ORDER BY id
    SELECT name FROM postgres.public.staff ORDER BY id
    SELECT * FROM renounced
    SELECT * FROM vault.notices WHERE id = 1
    SELECT * FROM events ORDER BY id
    SELECT id FROM events ORDER BY id
    SELECT * FROM early
    SELECT * FROM late
    SELECT * FROM masked ORDER BY id
    SELECT * FROM invoked ORDER BY id
    SELECT * FROM over_invoked ORDER BY id
    SELECT * FROM clerks_names ORDER BY name
    SELECT * FROM clerks_pay
    SELECT * FROM from_vault
    SELECT id FROM partly ORDER BY id
    SELECT pay FROM partly ORDER BY id
    SELECT count(*) FROM pg_authid
    SET search_path = vault, public
    SELECT pay FROM notices WHERE id = 1
    SELECT current_schema, 'notices'::regclass::oid
    RESET search_path
    BEGIN; DECLARE rows CURSOR FOR SELECT pay FROM wages; FETCH ALL FROM rows
    ROLLBACK
    PREPARE by_key (int) AS SELECT pay FROM wages WHERE id = $1; EXECUTE by_key (1)";

const QUESTIONS: &str = "
    SELECT current_user, session_user, current_setting('is_superuser')
    SELECT rolname, pg_has_role(oid, 'MEMBER'), pg_has_role(rolname, 'usage'), pg_has_role(oid, 'member with admin option') FROM pg_roles ORDER BY oid
    SELECT rolname, pg_has_role(rolname, 'payroll', 'USAGE'), pg_has_role(oid, 'payroll', 'MEMBER') FROM pg_roles ORDER BY oid
    SELECT pg_has_role('payroll', 'SET')
    SELECT pg_has_role('nobody', 'MEMBER')
    SELECT pg_has_role('payroll', 'SELECT')
    SELECT relname, has_table_privilege(oid, 'SELECT'), has_table_privilege(oid, 'insert, update'), has_table_privilege(oid, 'SELECT WITH GRANT OPTION'), has_any_column_privilege(oid, 'SELECT'), has_table_privilege('public', oid, 'SELECT') FROM pg_class WHERE oid > 16384 AND relkind IN ('r', 'p', 'v') ORDER BY oid
    SELECT has_column_privilege('wages', 'pay', 'SELECT'), has_column_privilege('wages', 'pay', 'UPDATE'), has_column_privilege('staff', 2::int2, 'SELECT'), has_column_privilege('clerk', 'staff', 'name', 'SELECT')
    SELECT has_column_privilege('wages', 'absent', 'SELECT')
    SELECT has_schema_privilege('vault', 'USAGE'), has_schema_privilege('public', 'CREATE'), has_database_privilege('postgres', 'CREATE'), has_database_privilege('postgres', 'TEMP')
    SELECT has_schema_privilege('absent', 'USAGE')
    SELECT has_sequence_privilege('tickets', 'USAGE'), has_type_privilege('grade[]', 'USAGE'), has_language_privilege('sql', 'USAGE')
    SELECT has_function_privilege(oid, 'EXECUTE') FROM pg_proc WHERE proname = 'bonus'
    SELECT table_schema, table_name FROM information_schema.tables WHERE table_schema IN ('public', 'vault') ORDER BY 1, 2
    SELECT table_name, column_name FROM information_schema.columns WHERE table_schema = 'public' ORDER BY 1, 2
    SELECT constraint_name FROM information_schema.key_column_usage WHERE table_schema = 'public' ORDER BY 1
    SELECT role_name FROM information_schema.enabled_roles ORDER BY 1";

/// An error is its SQLSTATE and its words.
pub(super) async fn log_in(address: &str, user: &str, database: &str) -> Result<Client, String> {
    let mut config: Config = format!("postgres://{address}").parse().unwrap();
    let (client, connection) = config.user(user).dbname(database).connect(NoTls).await.map_err(|error| {
        error.as_db_error().map_or_else(|| error.to_string(), |said| format!("{} {said}", said.code().code()))
    })?;
    tokio::spawn(connection);
    Ok(client)
}

async fn company(postgres: Postgres) -> Trio {
    sql(&postgres.connect().await, include_str!("roles.sql")).await;
    follow(postgres, &[]).await
}

async fn usual_company() -> Trio {
    company(Postgres::start_at_least(15, &["wal_level=logical"]).await).await
}

impl Trio {
    pub(super) async fn replica_as(&self, user: &str) -> Client {
        log_in(&self.replica.sql_address, user, "postgres").await.unwrap()
    }

    /// New sessions of this user, on the source and on the replica.
    pub(super) async fn sessions_of(&self, user: &str) -> Sessions {
        let source = log_in(&self.postgres.address, user, "postgres").await.unwrap();
        Sessions { source, replica: self.replica_as(user).await }
    }

    async fn assert_every_role_is_as_on_the_source(&self) {
        for role in ROLES {
            println!("as {role}");
            let sessions = self.sessions_of(role).await;
            sessions.assert_same(&format!("{READS}\n{QUESTIONS}")).await;
            for statement in
                ["COPY wages TO STDOUT", "COPY wages (id, note) TO STDOUT", "EXPLAIN SELECT pay FROM wages"]
            {
                let denial = async |client: &Client| {
                    let outcome = match statement.starts_with("COPY") {
                        true => client.copy_out(statement).await.map(drop),
                        false => client.query(statement, &[]).await.map(drop),
                    };
                    outcome.err().map(|error| error.code().cloned())
                };
                assert_eq!(denial(&sessions.replica).await, denial(&sessions.source).await, "{statement}");
            }
        }
    }

    pub(super) async fn wait_for_refusal(&self, user: &str, words: &str) {
        let refusal = async || log_in(&self.replica.sql_address, user, "postgres").await.err();
        wait_for(words, async || refusal().await.filter(|said| said.contains(words))).await;
    }
}

#[tokio::test]
async fn each_role_reads_and_is_told_just_what_it_is_on_the_source() {
    usual_company().await.assert_every_role_is_as_on_the_source().await;
}

#[tokio::test]
async fn from_postgresql_16_each_membership_says_whether_it_is_inherited() {
    let trio = company(Postgres::start_at_least(16, &["wal_level=logical"]).await).await;
    trio.run("GRANT payroll TO outsider WITH INHERIT FALSE, SET FALSE; GRANT auditors TO aloof WITH INHERIT TRUE")
        .await;
    let aloof = trio.replica_as("aloof").await;
    wait_for("the grant", async || answer(&aloof, "SELECT pay FROM staff").await.ok()).await;
    trio.assert_every_role_is_as_on_the_source().await;
}

#[tokio::test]
async fn a_login_that_is_no_role_reads_everything_and_is_a_member_of_nothing() {
    let trio = usual_company().await;
    let stranger = trio.replica_as("stranger").await;
    assert_eq!(sql(&stranger, "SELECT pay FROM wages; TABLE masked ORDER BY id").await, ["10", "1|", "2|"]);
    let keys = "SELECT constraint_name FROM information_schema.key_column_usage WHERE table_name = 'wages'";
    assert_eq!(sql(&stranger, keys).await, ["wages_pkey"]);

    trio.run("CREATE ROLE stranger LOGIN").await;
    wait_for("the session to end", async || stranger.is_closed().then_some(())).await;
    assert_mentions(&answer(&trio.replica_as("stranger").await, "TABLE wages").await.unwrap_err(), &["42501"]);
}

#[tokio::test]
async fn a_revocation_reaches_a_prepared_statement_in_an_open_snapshot() {
    let trio = usual_company().await;
    trio.run("ALTER ROLE outsider SUPERUSER").await;
    let outsider = wait_for("the change", async || {
        let client = trio.replica_as("outsider").await;
        (sql(&client, "SHOW is_superuser").await == ["on"]).then_some(client)
    })
    .await;
    for (client, revocation) in [
        (trio.replica_as("clerk").await, "REVOKE SELECT (note) ON wages FROM clerk"),
        (outsider, "ALTER ROLE outsider NOSUPERUSER"),
    ] {
        let by_key = client.prepare("SELECT note FROM wages WHERE id = $1").await.unwrap();
        sql(&client, "BEGIN ISOLATION LEVEL REPEATABLE READ").await;
        // This waits for a snapshot whose mirror is current. In any other, a denial is a 40001.
        sql(&client, "SELECT count(*) FROM pg_class").await;
        client.query_one(&by_key, &[&1]).await.unwrap();
        trio.run(revocation).await;
        let error = wait_for(revocation, async || client.query_one(&by_key, &[&1]).await.err()).await;
        assert_eq!(error.code().unwrap().code(), "42501");
    }
}

/// The mirror is kept from being read, and the grants need none.
#[tokio::test]
async fn grants_follow_their_tables_and_columns_through_a_swap_of_names() {
    let trio = Trio::start_as("reader", &format!("{} {READER}", include_str!("roles.sql")), &[]).await;
    let (clerk, outsider) = (trio.replica_as("clerk").await, trio.replica_as("outsider").await);
    assert_eq!(sql(&clerk, "SELECT note FROM wages WHERE id = 1").await, ["late"]);
    trio.run("REVOKE EXECUTE ON FUNCTION has_any_column_privilege(name, oid, text) FROM PUBLIC, freshet").await;
    trio.decoder.wait_until("cannot mirror", |status| !status.mirror.is_empty()).await;

    trio.run(
        "ALTER TABLE wages RENAME note TO spare; ALTER TABLE wages RENAME pay TO note;
         ALTER TABLE notices RENAME TO posted; ALTER TABLE staff RENAME TO notices;
         CREATE TABLE newest (id int PRIMARY KEY); ALTER TABLE newest OWNER TO reader",
    )
    .await;
    trio.assert_returns("newest").await;
    assert_eq!(sql(&clerk, "SELECT spare FROM wages WHERE id = 1").await, ["late"]);
    assert_eq!(sql(&outsider, "SELECT pay FROM posted WHERE id = 1").await, ["10"]);
    let refusal = async |client, query| answer(client, query).await.unwrap_err()[..5].to_owned();
    let refusals = tokio::join!(
        refusal(&clerk, "SELECT note FROM wages WHERE id = 1"),
        refusal(&outsider, "TABLE notices"),
        refusal(&outsider, "TABLE newest"),
    );
    assert_eq!(refusals, ("42501".into(), "42501".into(), "42501".into()));
}

#[tokio::test]
async fn a_role_that_reads_all_data_needs_no_mirror_of_a_new_table() {
    let roles = "CREATE ROLE keeper; CREATE ROLE ann LOGIN IN ROLE pg_read_all_data";
    let trio = Trio::start_as("reader", &format!("{ORDERS} {roles}; {READER}"), &[]).await;
    let ann = trio.replica_as("ann").await;
    sql(&ann, "TABLE orders").await;
    trio.run("REVOKE EXECUTE ON FUNCTION has_any_column_privilege(name, oid, text) FROM PUBLIC, freshet").await;
    trio.decoder.wait_until("cannot mirror", |status| !status.mirror.is_empty()).await;
    trio.run("CREATE TABLE newest (id int PRIMARY KEY); INSERT INTO newest VALUES (1)").await;
    trio.assert_returns("newest").await;
    assert_eq!(sql(&ann, "TABLE newest").await, ["1"]);
}

/// The node's latest grants no longer have the table that the snapshot shows.
#[tokio::test]
async fn a_granted_table_that_is_replaced_is_never_denied() {
    let grant = "GRANT SELECT ON orders TO ann;";
    let trio = Trio::start(&format!("{ORDERS} CREATE ROLE ann LOGIN; {grant}")).await;
    let (early, late) = (trio.replica_as("ann").await, trio.replica_as("ann").await);
    sql(&early, "TABLE orders").await;
    sql(&early, "BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE orders").await;
    trio.run(&format!("DROP TABLE orders; {ORDERS} {grant} INSERT INTO orders VALUES (1)")).await;
    trio.assert_returns("orders").await;
    assert_eq!(sql(&late, "SELECT id FROM orders").await, ["1"]);
    assert_mentions(&answer(&early, "TABLE orders").await.unwrap_err(), &["40001"]);
}

/// A decoder's user that is no superuser, and so can lose the right to a function.
const READER: &str =
    "CREATE ROLE reader LOGIN REPLICATION IN ROLE freshet, keeper; GRANT CREATE ON DATABASE postgres TO reader";

#[tokio::test]
async fn a_login_is_refused_once_its_role_has_gone_even_by_a_replica_of_a_later_copy() {
    let mut trio = Trio::start(
        "CREATE ROLE ann LOGIN; CREATE ROLE bob LOGIN; CREATE ROLE eve LOGIN; CREATE TABLE t (id int PRIMARY KEY)",
    )
    .await;
    let (ann, bob) = (trio.replica_as("ann").await, trio.replica_as("bob").await);
    trio.run("DROP ROLE ann; ALTER ROLE bob RENAME TO robert; ALTER ROLE eve NOLOGIN").await;
    wait_for("the sessions to end", async || (ann.is_closed() && bob.is_closed()).then_some(())).await;
    trio.wait_for_refusal("eve", "not permitted to log in").await;

    trio.run("REVOKE CONNECT ON DATABASE postgres FROM PUBLIC").await;
    trio.wait_for_refusal("robert", "permission denied for database").await;

    trio.replica.wipe();
    trio.decoder.kill();
    drop_slots(&trio.postgres).await;
    trio.decoder.restart().await;
    trio.replica.restart().await;
    trio.catch_up(&trio.replica).await;
    for user in ["ann", "bob"] {
        let refusal = log_in(&trio.replica.sql_address, user, "postgres").await.unwrap_err();
        assert_mentions(&refusal, &["28000", "does not exist"]);
    }

    trio.decoder.wipe();
    trio.run("INSERT INTO t VALUES (1)").await;
    trio.decoder.restart().await;
    trio.assert_same("t").await;
    trio.replica.restart().await;
    assert_mentions(&log_in(&trio.replica.sql_address, "ann", "postgres").await.unwrap_err(), &["28000"]);
}

#[tokio::test]
async fn a_name_that_postgresql_cuts_to_a_roles_is_that_role_and_oversees_no_other() {
    let role = "l".repeat(63);
    let trio = Trio::start(&format!("CREATE ROLE {role} LOGIN; CREATE TABLE t (id int PRIMARY KEY)")).await;
    let (bound, other) = (trio.replica_as(&format!("{role}x")).await, trio.replica.connect().await);
    assert_mentions(&answer(&bound, "TABLE t").await.unwrap_err(), &["42501"]);
    let pid = sql(&other, "SELECT pg_backend_pid()").await.remove(0);
    let seen = format!("SELECT query FROM pg_stat_activity WHERE pid = {pid}");
    assert_eq!(sql(&bound, &seen).await, ["<insufficient privilege>"]);
    assert_eq!(sql(&bound, "SELECT state FROM pg_stat_activity WHERE pid = pg_backend_pid()").await, ["active"]);
}
