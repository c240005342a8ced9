//! A login trigger runs in the logical sender too, and must not leave it today's definitions for yesterday's rows.

use super::Trio;
use super::promises::follow;
use crate::harness::{Postgres, only_pgoutput, sql};

/// The trigger reads `banned`, whose first rows are older than one of its columns.
async fn with_a_trigger_and_no_decoder() -> Trio {
    let postgres = Postgres::start_at_least(17, &["wal_level=logical"]).await;
    let schema = "
        CREATE TABLE banned (who text, pid int); ALTER TABLE banned REPLICA IDENTITY FULL;
        INSERT INTO banned VALUES ('ann', 1), ('bob', 2); ALTER TABLE banned ADD level int DEFAULT 1;
        CREATE FUNCTION check_login() RETURNS event_trigger LANGUAGE plpgsql AS
            $$BEGIN IF NOT pg_is_in_recovery() THEN PERFORM FROM public.banned; END IF; END$$;
        CREATE EVENT TRIGGER check_login ON login EXECUTE FUNCTION check_login()";
    sql(&postgres.connect().await, schema).await;
    let mut trio = follow(postgres, &[]).await;
    trio.assert_returns("banned").await;
    assert!(trio.decoder.terminate().await.success());
    trio
}

#[tokio::test]
async fn a_row_that_was_deleted_before_a_rewrite_is_deleted_on_the_replica() {
    let _front_end = only_pgoutput();
    let mut trio = with_a_trigger_and_no_decoder().await;
    trio.run("DELETE FROM banned WHERE who = 'ann'").await;
    trio.run("VACUUM FULL banned").await;
    trio.decoder.restart().await;
    trio.assert_returns("banned").await;
    assert_eq!(trio.read("SELECT EXISTS (SELECT FROM banned WHERE who = 'ann')").await, ["f"]);
}

#[tokio::test]
async fn rows_from_before_a_change_of_type_do_not_crash_the_source() {
    let _front_end = only_pgoutput();
    let mut trio = with_a_trigger_and_no_decoder().await;
    let application = trio.postgres.connect().await;
    sql(&application, "INSERT INTO banned VALUES ('eve', 1000000000)").await;
    sql(&application, "ALTER TABLE banned ALTER pid TYPE text").await;
    trio.decoder.restart().await;
    trio.assert_returns("banned").await;
    assert_eq!(sql(&application, "SELECT count(*) FROM banned").await, ["3"]);
}
