//! Nothing that only a replica says shows a hidden value. Each such value here holds [`MARKER`].

use crate::harness::connect;
use crate::postgres_source::Trio;
use crate::postgres_source::right_or_refused::try_sql;

use super::Login;

const MARKER: &str = "1873";

const SCHEMA: &str = "
    CREATE ROLE clerk LOGIN; CREATE SCHEMA private;
    CREATE TABLE staff (id int PRIMARY KEY, pay int, since text);
    INSERT INTO staff VALUES (1, 5, '2999-01-01'), (2, 1873, 'Friday, 3 January 1873');
    CREATE TABLE docs (LIKE staff INCLUDING ALL); INSERT INTO docs TABLE staff; ALTER TABLE docs ENABLE ROW LEVEL SECURITY;
    CREATE POLICY live ON docs USING (since::date > current_date);
    CREATE TABLE open (id int PRIMARY KEY, note text); INSERT INTO open VALUES (1, 'plain');
    CREATE VIEW of_open AS SELECT * FROM open;
    CREATE VIEW best_paid AS SELECT id FROM staff WHERE pay = (SELECT max(pay) FROM staff);
    CREATE VIEW newcomers WITH (security_barrier) AS SELECT id FROM staff WHERE since::date > current_date;
    CREATE FUNCTION private.salt() RETURNS text STABLE SECURITY DEFINER RETURN (SELECT pay::text FROM staff WHERE id = 2);
    CREATE VIEW pseudonyms AS SELECT md5(private.salt() || note) FROM open;
    CREATE FUNCTION pseudonym(text) RETURNS text STABLE RETURN md5(private.salt() || $1);
    CREATE FUNCTION is_new(int) RETURNS bool SECURITY DEFINER LANGUAGE plpgsql AS $$
        DECLARE it text := (SELECT since FROM staff WHERE id = $1); BEGIN RETURN it::date > current_date; END $$;
    CREATE FUNCTION tell() RETURNS text LANGUAGE plpgsql AS $$
        BEGIN RETURN is_new(2); EXCEPTION WHEN OTHERS THEN RAISE '%', SQLERRM; END $$;
    CREATE FUNCTION deep(n int) RETURNS int LANGUAGE plpgsql AS $$
        BEGIN IF n > 0 THEN RETURN deep(n - 1); END IF; RETURN (SELECT id FROM docs WHERE id = 2); END $$;
    GRANT SELECT ON docs, open, of_open, best_paid, newcomers, pseudonyms TO clerk";

/// Fails if any row or error that the clerk gets for `queries` holds the marker.
async fn assert_hidden(trio: &Trio, queries: &[&str]) {
    let (login, mut leaks) = (Login { trio, user: "clerk" }, Vec::new());
    trio.catch_up(&trio.replica).await;
    for query in queries {
        // This waits until the definitions have arrived.
        let _ = login.answers(query).await;
        for by_row in ["on", "off"] {
            let clerk = connect(&format!("postgres://clerk@{}/postgres", trio.replica.sql_address)).await.unwrap();
            let said = format!("{:?}", try_sql(&clerk, &format!("SET enable_nestloop = {by_row}; {query}")).await);
            leaks.extend(said.contains(MARKER).then(|| format!("{query}\n  gave {said:.600}")));
        }
    }
    assert!(leaks.is_empty(), "{}", leaks.join("\n"));
}

#[tokio::test]
async fn no_plan_shows_a_hidden_value() {
    let trio = Trio::start(SCHEMA).await;
    let plans = [
        "EXPLAIN ANALYZE SELECT * FROM best_paid",
        "EXPLAIN SELECT * FROM pseudonyms",
        "EXPLAIN SELECT pseudonym(note) FROM open",
    ];
    assert_hidden(&trio, &plans).await;
    let clerk = Login { trio: &trio, user: "clerk" };
    clerk.assert_alike(&["TABLE best_paid", "TABLE pseudonyms"], &[]).await;
    let (_, [_, plan]) = clerk.answers("EXPLAIN ANALYZE SELECT sum(id) FROM of_open").await;
    assert!(plan.unwrap().len() > 1, "a view that hides nothing has its plan shown");
}

#[tokio::test]
async fn no_error_quotes_a_hidden_value() {
    let trio = Trio::start(SCHEMA).await;
    let queries = [
        "TABLE docs",
        "SELECT id FROM docs WHERE id = 2",
        "TABLE newcomers",
        "SELECT is_new(2)",
        "SELECT tell()",
        "SELECT deep(5)",
    ];
    assert_hidden(&trio, &queries).await;
    Login { trio: &trio, user: "clerk" }.assert_alike(&["SELECT 1 / (id - 2) FROM best_paid"], &queries).await;
}
