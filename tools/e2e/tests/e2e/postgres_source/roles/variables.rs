//! A function's variables have the types, and need the rights, that they do on the source.

use crate::harness::assert_mentions;
use crate::postgres_source::Trio;
use crate::postgres_source::locales::{Sessions, answer};

const SCHEMA: &str = "
    CREATE ROLE clerk; CREATE ROLE keeper LOGIN IN ROLE clerk;
    CREATE SCHEMA closed; GRANT USAGE ON SCHEMA closed TO keeper; CREATE TABLE closed.notes (id int PRIMARY KEY);
    CREATE DOMAIN closed.amount AS int CHECK (VALUE < 5); CREATE DOMAIN amount AS int;
    CREATE DOMAIN code AS varchar(3);";

/// The sessions are `keeper`'s. `ask()` declares the variable, runs the statements, and returns it.
async fn with_variable(setup: &str, variable: &str, statements: &str) -> (Trio, Sessions) {
    let trio = Trio::start(&format!(
        "{SCHEMA} {setup}; CREATE FUNCTION ask() RETURNS text LANGUAGE plpgsql SET search_path = closed, public AS
         $$DECLARE it {variable}; BEGIN {statements} RETURN it; END$$"
    ))
    .await;
    trio.assert_returns("closed.notes").await;
    let sessions = trio.sessions_of("keeper").await;
    (trio, sessions)
}

#[tokio::test]
async fn a_variable_whose_domain_differs_by_role_is_refused() {
    let (_trio, sessions) = with_variable("", "amount := 50", "").await;
    sessions.assert_same("SELECT ask() \n SET ROLE clerk").await;
    assert_mentions(&answer(&sessions.source, "SELECT ask()").await.unwrap_err(), &["23514"]);
    assert_mentions(&answer(&sessions.replica, "SELECT ask()").await.unwrap_err(), &["0A000", "differs by role"]);
}

#[tokio::test]
async fn a_variable_has_the_first_type_of_its_name_though_a_later_one_is_a_tables() {
    let setup = r#"CREATE DOMAIN closed.tally AS int CHECK (VALUE < 5); CREATE TABLE tally (n int PRIMARY KEY);
        CREATE DOMAIN closed.word AS text COLLATE "C"; CREATE VIEW word AS SELECT 1 AS n; GRANT SELECT ON word TO keeper;
        CREATE FUNCTION worded() RETURNS text LANGUAGE plpgsql SET search_path = closed, public AS
            $$DECLARE it word := '(1)'; BEGIN RETURN to_json(it); END$$"#;
    let (trio, sessions) = with_variable(setup, "tally := 3", "").await;
    trio.assert_returns("tally").await;
    sessions.assert_same("SELECT ask()").await;
    assert_mentions(&answer(&sessions.replica, "SELECT worded()").await.unwrap_err(), &["0A000"]);
}

#[tokio::test]
async fn a_variable_of_information_schemas_domain_is_checked() {
    let (_trio, sessions) = with_variable("", "information_schema.cardinal_number", "it := -1;").await;
    let queries = "
        SELECT ask()
        SELECT (-1)::information_schema.cardinal_number
        SELECT 0::information_schema.cardinal_number, NULL::information_schema.cardinal_number
        SELECT 'YESTERDAY'::information_schema.yes_or_no, 'NO'::information_schema.yes_or_no
        SELECT '{1,-1}'::information_schema.cardinal_number[]
        SELECT ARRAY[-1]::information_schema.cardinal_number[]
        SELECT '{0,NULL}'::information_schema.cardinal_number[], ARRAY[1, 2]::information_schema.cardinal_number[]
        SELECT 'no'::information_schema.yes_or_no
        SELECT '2020-01-01 00:00:00.126'::information_schema.time_stamp";
    sessions.assert_same(queries).await;
}

#[tokio::test]
async fn a_variable_cannot_take_its_type_from_a_closed_schema() {
    let others = ["closed.notes", "closed.notes%ROWTYPE", "closed.amount"].into_iter().enumerate().map(|(at, ty)| {
        format!("CREATE FUNCTION ask{at}() RETURNS int LANGUAGE plpgsql AS 'DECLARE it {ty}; BEGIN RETURN 1; END';")
    });
    let (trio, sessions) = with_variable(&String::from_iter(others), "closed.notes.id%TYPE := 3", "").await;
    let calls = "SELECT ask() \n SELECT ask0() \n SELECT ask1() \n SELECT ask2()";
    sessions.assert_same(calls).await;
    trio.sessions_of("keeper").await.assert_same(&format!("SET ROLE clerk \n {calls}")).await;
}
