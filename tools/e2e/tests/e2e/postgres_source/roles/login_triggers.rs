//! A role's session begins with the source's `ON login` triggers, or not at all.

use crate::harness::{Postgres, sql, wait_for};
use crate::postgres_source::Trio;
use crate::postgres_source::locales::answer;
use crate::postgres_source::roles::{follow, log_in};

const SCHEMA: &str = "
    CREATE ROLE acme LOGIN; CREATE ROLE other LOGIN; CREATE ROLE exempt LOGIN; CREATE ROLE readers ROLE acme, other, exempt;
    ALTER ROLE exempt SET event_triggers = off; ALTER ROLE freshet SET event_triggers = off;
    CREATE TABLE invoices (id int PRIMARY KEY, tenant text); INSERT INTO invoices VALUES (1, 'a'), (2, 'a'), (3, 'o');
    ALTER TABLE invoices ENABLE ROW LEVEL SECURITY; GRANT SELECT ON invoices TO readers;
    CREATE POLICY own ON invoices USING (tenant = current_setting('app.tenant', true));
    CREATE SCHEMA closed; CREATE TABLE closed.accounts (login text PRIMARY KEY, tenant text, is_suspended bool);
    INSERT INTO closed.accounts VALUES ('acme', 'a', false), ('other', 'o', false);";

/// Each of `bodies` is a trigger's, and they fire in this order.
async fn with_triggers(bodies: &[&str]) -> Trio {
    let postgres = Postgres::start_at_least(17, &["wal_level=logical"]).await;
    let triggers = bodies.iter().enumerate().rev().map(|(at, body)| {
        format!(
            "CREATE FUNCTION closed.step{at}() RETURNS event_trigger SECURITY DEFINER LANGUAGE plpgsql AS $$BEGIN {body} END$$;
             REVOKE ALL ON FUNCTION closed.step{at} FROM PUBLIC; CREATE EVENT TRIGGER step{at} ON login EXECUTE FUNCTION closed.step{at}();"
        )
    });
    sql(&postgres.connect().await, &format!("{SCHEMA} {}", String::from_iter(triggers))).await;
    let trio = follow(postgres, &[]).await;
    trio.assert_returns("closed.accounts").await;
    trio.assert_returns("invoices").await;
    trio
}

#[tokio::test]
async fn a_login_trigger_gives_a_session_its_settings_or_keeps_it_out() {
    let trio = with_triggers(&[
        "IF (SELECT is_suspended FROM closed.accounts WHERE login = session_user) THEN RAISE 'suspended'; END IF;
         PERFORM set_config('app.tenant', tenant, false) FROM closed.accounts WHERE login = session_user;
         PERFORM set_config('app.passing', 'on', true), set_config('app.first', 'one', false);
         BEGIN PERFORM set_config('app.first', 'undone', false); PERFORM 1 / 0; EXCEPTION WHEN division_by_zero THEN END;
         SET TIME ZONE 'Asia/Tokyo';",
        "EXECUTE format('SET app.second = %L', current_setting('app.first') || timestamptz '2020-01-01 20:00+00'::date);",
    ])
    .await;
    let questions = "
        SELECT count(*) FROM invoices
        SELECT current_setting('TimeZone'), current_setting('app.second', true), current_setting('app.passing', true)
        RESET ALL
        SELECT count(*) FROM invoices";
    for role in ["acme", "other", "exempt"] {
        trio.sessions_of(role).await.assert_same(questions).await;
    }
    assert_eq!(sql(&trio.replica_as("acme").await, "SELECT count(*) FROM invoices").await, ["2"]);
    assert!(answer(&trio.replica_as("freshet").await, "SELECT closed.step0()").await.is_err());

    trio.run("UPDATE closed.accounts SET is_suspended = true WHERE login = 'other'").await;
    trio.catch_up(&trio.replica).await;
    let other = async || log_in(&trio.replica.sql_address, "other", "postgres").await;
    assert!(other().await.is_err_and(|said| said.starts_with("P0001") && said.contains("suspended")));
    trio.run("ALTER EVENT TRIGGER step0 DISABLE; ALTER EVENT TRIGGER step1 ENABLE REPLICA").await;
    wait_for("the login", async || other().await.ok()).await;
    trio.run("ALTER EVENT TRIGGER step0 ENABLE ALWAYS").await;
    trio.wait_for_refusal("other", "suspended").await;
}

#[tokio::test]
async fn a_login_whose_trigger_cannot_run_is_refused() {
    let trio = with_triggers(&["
        IF session_user = 'acme' THEN UPDATE closed.accounts SET tenant = tenant;
        ELSE SET TIME ZONE 'Asia/Tokyo'; PERFORM set_config('app.day', current_date::text, false); END IF;"])
    .await;
    trio.wait_for_refusal("acme", "25006").await;
    trio.wait_for_refusal("other", "goes on after it has set timezone").await;
}
