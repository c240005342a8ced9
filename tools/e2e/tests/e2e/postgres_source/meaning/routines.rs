//! The source's own functions, in SQL and in PL/pgSQL.

use tokio_postgres::Client;

use super::{Pair, SETTINGS};
use crate::harness::{Postgres, connect, sql, wait_for};
use crate::postgres_source::Trio;
use crate::postgres_source::right_or_refused::try_sql;

const SCHEMA: &str = include_str!("routines-schema.sql");

/// The rows, or else the error's code.
async fn outcome(client: &Client, query: &str) -> Result<Vec<String>, String> {
    try_sql(client, query).await.map_err(|error| error.code().expect(query).code().to_owned())
}

#[tokio::test]
async fn functions_give_the_sources_answers_and_its_errors() {
    let pair = Pair::having(Postgres::start_with(&SETTINGS).await, "UTF8", [SCHEMA.to_owned()]).await;
    pair.compare(include_str!("routines.sql")).await;
    for (index, condition) in [("by_twice", "twice(id) = 84"), ("by_mirrored", "mirrored(id) = '24'")] {
        let query = format!("SELECT * FROM visits WHERE {condition}");
        wait_for(index, async || pair.plan(&query).await.contains(index).then_some(())).await;
        pair.compare(&query).await;
    }

    let (source, replica) = (connect(&pair.source_url).await.unwrap(), pair.trio.catch_up(&pair.trio.replica).await);
    let calls = [
        "twice('a'::text)",
        "twice()",
        "less_one(0)",
        "less_one(1)",
        "less_one(NULL)",
        "torn(1, 1)",
        "greet(how => 'a')",
        "first_of('{1}')",
        "twice(2147483647)",
    ];
    for call in calls.map(str::to_owned).into_iter().chain((1..=7).map(|how| format!("fails({how})"))) {
        let query = format!("SELECT {call}");
        assert_eq!(outcome(&replica, &query).await, Err(outcome(&source, &query).await.unwrap_err()), "{query}");
    }
    assert_eq!(outcome(&replica, "SELECT writes(true)").await.unwrap_err(), "25006");
    let too_much = outcome(&replica, "SELECT count(*) FROM hoards()").await.unwrap_err();
    assert!(["53200", "54000"].contains(&&*too_much), "{too_much}");
    assert_eq!(outcome(&replica, "SET statement_timeout = 200; SELECT spins()").await.unwrap_err(), "57014");
}

#[tokio::test]
async fn a_function_is_never_older_than_the_rows_even_in_a_kept_plan() {
    let trio = Trio::start(SCHEMA).await;
    let replica = trio.catch_up(&trio.replica).await;
    let queries = [
        "SELECT twice(id), name_of(id), greet(name), spent(id) FROM people WHERE id = 3",
        "SELECT to_json(p), to_json(s) FROM paired(1) p, staff(10) s",
        "SELECT * FROM ranked WHERE id = 5",
    ];
    sql(&replica, &format!("PREPARE kept AS {}", queries[0])).await;
    for change in [
        "SELECT",
        "CREATE OR REPLACE FUNCTION twice(n int) RETURNS int LANGUAGE sql RETURN 3 * n",
        "CREATE OR REPLACE FUNCTION name_of(wanted int) RETURNS text LANGUAGE plpgsql AS 'BEGIN RETURN or_zero(wanted); END'",
        "CREATE OR REPLACE FUNCTION or_zero(int) RETURNS int LANGUAGE sql RETURN 77",
        "ALTER FUNCTION twice RENAME TO thrice; CREATE FUNCTION twice(int8) RETURNS int LANGUAGE sql RETURN 8",
        "CREATE FUNCTION twice(int) RETURNS int LANGUAGE sql RETURN 4",
        "ALTER TYPE mood RENAME VALUE 'glad' TO 'merry'",
        "ALTER TYPE pair RENAME ATTRIBUTE word TO term",
        "ALTER TABLE visits RENAME COLUMN cost TO price",
        "ALTER TABLE visits RENAME TO calls",
        "ALTER TABLE people ADD COLUMN more int DEFAULT 7",
    ] {
        trio.run(change).await;
        trio.catch_up(&trio.replica).await;
        assert_eq!(sql(&replica, "EXECUTE kept").await, trio.run(queries[0]).await, "after {change}");
        for query in queries {
            assert_eq!(sql(&replica, query).await, trio.run(query).await, "after {change}");
        }
    }
    trio.run("DROP FUNCTION spent").await;
    trio.catch_up(&trio.replica).await;
    outcome(&replica, "EXECUTE kept").await.unwrap_err();
}
