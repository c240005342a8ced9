//! A role's session begins with the source's `ON login` triggers, or not at all.

use crate::harness::{Postgres, connect, sql, wait_for};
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

#[tokio::test]
async fn a_login_trigger_that_a_standby_runs_lets_its_roles_in() {
    let trio = with_triggers(&["
        DECLARE hour integer = EXTRACT('hour' FROM current_time at time zone 'utc');
        BEGIN IF hour <> extract(hour FROM now() AT TIME ZONE 'utc') THEN RAISE 'another hour'; END IF; END;
        PERFORM set_config('app.event', concat_ws(' ', TG_EVENT, tg_tag, host(inet_client_addr()), inet_client_port() > 0), false);
        BEGIN UPDATE closed.accounts SET tenant = tenant; EXCEPTION WHEN read_only_sql_transaction THEN END;
        BEGIN INSERT INTO closed.accounts SELECT * FROM closed.accounts WHERE false; EXCEPTION WHEN OTHERS THEN END;"])
    .await;
    let sessions = trio.sessions_of("acme").await;
    let questions = "
        SHOW app.event
        SET TIME ZONE 'Asia/Kolkata'
        SELECT current_time::text = split_part(now()::text, ' ', 2), current_time::time = localtime
        SELECT current_time(0)::text = split_part(current_timestamp(0)::text, ' ', 2)
        SELECT (current_time AT TIME ZONE 'America/St_Johns')::time = (now() AT TIME ZONE 'America/St_Johns')::time
        SELECT date_part('minute', current_time) = date_part('minute', now()), right(current_time::text, 6) FROM invoices";
    sessions.assert_same(&format!("SET app.tenant = 'a' {questions} \n SET enable_nestloop = off {questions}")).await;
    for unknown in ["SELECT extract(epoch FROM current_time)", "SELECT current_time < '12:00'"] {
        assert!(answer(&sessions.replica, unknown).await.is_err_and(|said| said.contains("0A000")), "{unknown}");
    }
}

#[tokio::test]
async fn a_login_trigger_finds_no_old_value_in_pg_settings() {
    let trio = with_triggers(&["
        IF session_user = 'acme' THEN SET application_name = 'set'; ELSE SET app.other = 'set'; END IF;
        PERFORM set_config('app.seen', (SELECT count(*)::text FROM pg_settings WHERE name = 'application_name'), false);"])
    .await;
    trio.wait_for_refusal("acme", "pg_settings after it has set application_name").await;
    assert_eq!(sql(&trio.replica_as("other").await, "SHOW app.seen").await, ["1"]);
}

#[tokio::test]
async fn a_login_passes_just_after_its_triggers_function_is_renamed_or_dropped() {
    let step = "PERFORM set_config('app.steps', concat(current_setting('app.steps', true), 'x'), false);";
    let trio = with_triggers(&["SET app.first = 'on';", step]).await;
    trio.replica_as("acme").await;
    for (migration, seen) in [
        ("ALTER FUNCTION closed.step1 RENAME TO \"Last\"", "on|x"),
        ("DROP FUNCTION closed.\"Last\" CASCADE", "on|none"),
    ] {
        trio.run(migration).await;
        trio.catch_up(&trio.replica).await;
        let session = log_in(&trio.replica.sql_address, "acme", "postgres").await.expect(migration);
        let settings = "SELECT current_setting('app.first'), coalesce(current_setting('app.steps', true), 'none')";
        assert_eq!(sql(&session, settings).await, [seen]);
    }
}

#[tokio::test]
async fn a_dump_logs_in_past_a_trigger_that_writes_only_on_the_primary() {
    let body = "IF NOT pg_is_in_recovery() THEN UPDATE closed.accounts SET tenant = tenant; END IF;";
    let trio = with_triggers(&[body]).await;
    let url = format!("postgres://acme@{}/postgres?application_name=pg_dump", trio.replica.sql_address);
    trio.replica_as("acme").await;
    assert_eq!(sql(&connect(&url).await.unwrap(), "SELECT pg_is_in_recovery()").await, ["f"]);
}
