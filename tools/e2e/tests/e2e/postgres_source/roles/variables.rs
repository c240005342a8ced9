//! A function's variables have the types, and need the rights, that they do on the source.

use crate::harness::{Shows, expect_failure};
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
async fn a_variable_keeps_its_domain_after_set_role() {
    let (_trio, sessions) = with_variable("", "amount := 50", "").await;
    sessions.assert_same("SELECT ask() \n SET ROLE clerk").await;
    let (shows, promise) = (Shows::Saying(r#"None, and not Some("23514"#), sessions.assert_same("SELECT ask()"));
    expect_failure("variable-changes-its-domain-at-set-role", shows, promise).await;
}

#[tokio::test]
async fn a_variable_of_information_schemas_domain_is_checked() {
    let (_trio, sessions) = with_variable("", "information_schema.cardinal_number", "it := -1;").await;
    let (shows, promise) = (Shows::Saying(r#"None, and not Some("23514"#), sessions.assert_same("SELECT ask()"));
    expect_failure("information-schemas-domain-is-not-checked", shows, promise).await;
}

#[tokio::test]
async fn a_variable_cannot_take_its_type_from_a_table_in_a_closed_schema() {
    let (_trio, sessions) = with_variable("", "closed.notes.id%TYPE := 3", "").await;
    sessions.assert_same("SET ROLE clerk").await;
    let (shows, promise) = (Shows::Saying(r#"None, and not Some("42501"#), sessions.assert_same("SELECT ask()"));
    expect_failure("variable-takes-its-type-from-a-closed-schema", shows, promise).await;
}

#[tokio::test]
async fn an_assignment_runs_no_revoked_cast() {
    let revoke = r#"REVOKE ALL ON FUNCTION "varchar"(varchar, int, bool) FROM PUBLIC"#;
    let (_trio, sessions) = with_variable(revoke, "code", "it := 'ab    ';").await;
    assert!(answer(&sessions.source, "SELECT ask()").await.is_err_and(|it| it.starts_with("42501")));
    let given = answer(&sessions.replica, "SELECT ask()").await;
    let promise = async { assert!(given.is_err(), "{given:?}") };
    expect_failure("assignment-runs-a-revoked-cast", Shows::Saying(r#"Ok(["ab "])"#), promise).await;
}
