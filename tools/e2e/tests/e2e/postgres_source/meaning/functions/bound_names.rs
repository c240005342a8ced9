//! A stored definition means the objects that the source bound it to.

use super::Login;
use crate::postgres_source::Trio;

const DOCS: &str = "
    CREATE ROLE alice LOGIN; CREATE SCHEMA alice AUTHORIZATION alice;
    CREATE TABLE docs (id int PRIMARY KEY, team int, body text); INSERT INTO docs VALUES (1, 1, 'ours'), (2, 2, 'theirs');
    ALTER TABLE docs ENABLE ROW LEVEL SECURITY; GRANT SELECT ON docs TO alice;";

/// Each kind of definition that the source binds when it is made, and a query that uses it.
/// `CALL` stands for a condition on `team`, and `#` for a number that keeps the names apart.
const DEFINITIONS: [(&str, &str); 9] = [
    ("CREATE VIEW v# AS SELECT id FROM docs WHERE CALL; GRANT SELECT ON v# TO alice", "SELECT * FROM v# ORDER BY 1"),
    (
        "CREATE TABLE t# (team int PRIMARY KEY); INSERT INTO t# VALUES (1), (2); GRANT SELECT ON t# TO alice;
         ALTER TABLE t# ENABLE ROW LEVEL SECURITY; CREATE POLICY own ON t# USING (CALL)",
        "SELECT * FROM t# ORDER BY 1",
    ),
    ("CREATE FUNCTION f#(team int) RETURNS bool STABLE RETURN CALL", "SELECT f#(1), f#(2)"),
    ("CREATE FUNCTION f#(team int) RETURNS bool SECURITY DEFINER RETURN CALL", "SELECT f#(1), f#(2)"),
    (
        "CREATE FUNCTION f#() RETURNS SETOF int SECURITY DEFINER BEGIN ATOMIC SELECT id FROM docs WHERE CALL; END",
        "SELECT * FROM f#() ORDER BY 1",
    ),
    (
        "CREATE FUNCTION f#() RETURNS bigint SECURITY DEFINER
         RETURN (SELECT count(*) FROM generate_series(1, 2) team WHERE CALL)",
        "SELECT f#()",
    ),
    (
        "CREATE FUNCTION f#(it bool DEFAULT CALL_OF_2) RETURNS bool LANGUAGE plpgsql AS 'BEGIN RETURN it; END'",
        "SELECT f#()",
    ),
    (
        "CREATE DOMAIN d# AS int CHECK (CALL_OF_VALUE);
         CREATE FUNCTION f#(it d#) RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN it; END'",
        "SELECT f#(2)",
    ),
    (
        "CREATE FUNCTION s#(so_far bool, team int) RETURNS bool RETURN so_far AND CALL;
         CREATE AGGREGATE a#(int) (sfunc = s#, stype = bool, initcond = true)",
        "SELECT a#(n) FROM generate_series(1, 2) n",
    ),
];

/// Each holds only for the team 1.
const CALLS: [&str; 3] = ["may_see(ARG)", "array_position(ARRAY[ARG], 1) IS NOT NULL", "is_first(ARRAY[ARG])"];

#[tokio::test]
async fn later_overloads_and_namesakes_change_no_answer() {
    let mut schema = format!(
        "{DOCS} CREATE FUNCTION may_see(key anyelement) RETURNS bool LANGUAGE sql STABLE AS $$SELECT key::text = '1'$$;
         CREATE FUNCTION is_first(keys anyarray) RETURNS bool LANGUAGE plpgsql AS $$BEGIN RETURN keys[1] = 1; END$$;
         CREATE FUNCTION earlier(anyelement, anyelement) RETURNS anyelement LANGUAGE sql STRICT AS 'SELECT $1';
         CREATE AGGREGATE first(anyelement) (sfunc = earlier, stype = anyelement);
         CREATE AGGREGATE gathered(int) (sfunc = array_append, stype = int[], initcond = '{{}}');"
    );
    let mut queries =
        vec!["SELECT first(n ORDER BY n), gathered(n ORDER BY n) FROM generate_series(1, 2) n".to_owned()];
    for (definition, query) in DEFINITIONS {
        for call in CALLS {
            let (number, of) = (queries.len().to_string(), |argument| call.replace("ARG", argument));
            let definition = definition.replace("CALL_OF_2", &of("2")).replace("CALL_OF_VALUE", &of("VALUE"));
            schema += &(definition.replace("CALL", &of("team")).replace('#', &number) + ";");
            queries.push(query.replace('#', &number));
        }
    }
    let trio = Trio::start(&schema).await;
    trio.run(
        "CREATE FUNCTION may_see(int) RETURNS bool RETURN true; CREATE FUNCTION is_first(int[]) RETURNS bool RETURN true;
         CREATE FUNCTION earlier(int, int) RETURNS int RETURN 7; SET ROLE alice;
         CREATE FUNCTION alice.may_see(int) RETURNS bool RETURN true;
         CREATE FUNCTION alice.array_position(int[], int) RETURNS int RETURN 1;
         CREATE FUNCTION alice.array_append(int[], int) RETURNS int[] RETURN ARRAY[7]",
    )
    .await;
    Login { trio: &trio, user: "alice" }.assert_alike(&Vec::from_iter(queries.iter().map(String::as_str)), &[]).await;
}

#[tokio::test]
async fn what_the_source_prints_ambiguously_is_not_guessed() {
    let trio = Trio::start(&format!(
        "{DOCS} CREATE TABLE member (who text PRIMARY KEY, team int); INSERT INTO member VALUES ('alice', 1), ('bob', 2);
         CREATE FUNCTION member(team int) RETURNS bool STABLE
             RETURN EXISTS (SELECT FROM member WHERE who = current_user::text AND team = $1);
         CREATE FUNCTION member(wanted text) RETURNS int STABLE RETURN (SELECT team FROM member WHERE who = wanted);
         CREATE POLICY own ON docs USING (member(team));
         CREATE FUNCTION shown(anyelement) RETURNS text LANGUAGE sql AS $$SELECT 'any'$$;
         CREATE FUNCTION other(int) RETURNS text RETURN 'int';
         CREATE VIEW both_forms AS SELECT shown(1), other(1); ALTER FUNCTION other RENAME TO shown;
         GRANT SELECT ON member, both_forms TO alice"
    ))
    .await;
    let rare = ["SELECT body FROM docs ORDER BY id", "SELECT * FROM both_forms"];
    Login { trio: &trio, user: "alice" }.assert_alike(&["SELECT member('bob')"], &rare).await;
}

#[tokio::test]
async fn current_role_is_never_a_column() {
    let trio = Trio::start(&format!(
        r#"{DOCS} ALTER TABLE docs RENAME body TO "current_role";
           CREATE POLICY own ON docs USING (id = 1 OR current_role::text = 'theirs');
           CREATE FUNCTION who("current_role" text) RETURNS text LANGUAGE plpgsql AS 'BEGIN RETURN current_role; END'"#
    ))
    .await;
    let queries = [
        "SELECT id FROM docs ORDER BY id",
        r#"SELECT current_role, "current_role", docs.current_role FROM docs WHERE id = 1"#,
        "SELECT current_role",
        "SELECT to_json(current_role) FROM docs WHERE id = 1",
        "SELECT who('bob')",
    ];
    Login { trio: &trio, user: "alice" }.assert_alike(&queries, &[]).await;
}

#[tokio::test]
async fn a_bound_name_needs_the_rights_that_it_needs_on_the_source() {
    let trio = Trio::start(
        "CREATE ROLE alice LOGIN; CREATE ROLE maker; CREATE SCHEMA internal;
         CREATE TABLE internal.rates (id int PRIMARY KEY, rate int); INSERT INTO internal.rates VALUES (1, 20);
         CREATE TABLE internal.pay (id int PRIMARY KEY); GRANT SELECT ON internal.rates TO alice;
         CREATE FUNCTION internal.plus(a int, b int) RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT a + b';
         CREATE FUNCTION times(a int, b int) RETURNS int LANGUAGE sql AS 'SELECT a * b';
         REVOKE EXECUTE ON FUNCTION times FROM PUBLIC;
         CREATE FUNCTION doubled(n int) RETURNS int RETURN internal.plus(n, n);
         CREATE FUNCTION squared(n int) RETURNS int RETURN times(n, n);
         CREATE FUNCTION rate() RETURNS int BEGIN ATOMIC SELECT rate FROM internal.rates WHERE id = 1; END;
         CREATE FUNCTION paid() RETURNS bigint RETURN (SELECT count(*) FROM internal.pay);
         CREATE FUNCTION quoted() RETURNS int LANGUAGE sql AS 'SELECT rate FROM internal.rates';
         CREATE FUNCTION around_quoted() RETURNS int RETURN (SELECT quoted() FROM internal.rates);
         CREATE DOMAIN small AS int CHECK (internal.plus(VALUE, 1) < 100);
         CREATE FUNCTION shown(n small) RETURNS text LANGUAGE sql AS 'SELECT n::text';
         CREATE AGGREGATE product(int) (sfunc = times, stype = int, initcond = 1);
         CREATE AGGREGATE total(int) (sfunc = internal.plus, stype = int, initcond = 0);
         CREATE AGGREGATE total_squared(int) (sfunc = internal.plus, stype = int, initcond = 0, finalfunc = squared);
         CREATE AGGREGATE makers(int) (sfunc = times, stype = int, initcond = 1);
         ALTER AGGREGATE makers(int) OWNER TO maker",
    )
    .await;
    let queries = [
        "SELECT doubled(2)",
        "SELECT squared(2)",
        "SELECT rate()",
        "SELECT paid()",
        "SELECT around_quoted()",
        "SELECT shown(3)",
        "SELECT product(n), total(n) FROM generate_series(2, 3) n",
        "SELECT total_squared(n) FROM generate_series(2, 3) n",
        "SELECT makers(n) FROM generate_series(2, 3) n",
    ];
    Login { trio: &trio, user: "alice" }.assert_alike(&queries, &[]).await;
}

#[tokio::test]
async fn each_of_two_policies_calls_its_own_overload() {
    let trio = Trio::start(&format!(
        "{DOCS} CREATE FUNCTION may_see(anyelement) RETURNS bool LANGUAGE sql AS $$SELECT $1::text = '1'$$;
         CREATE FUNCTION may_see(text) RETURNS bool RETURN $1 = 'open';
         CREATE POLICY by_team ON docs USING (may_see(team)); CREATE POLICY by_body ON docs USING (may_see(body))"
    ))
    .await;
    let login = Login { trio: &trio, user: "alice" };
    login
        .assert_alike(&["TABLE docs", "SELECT * FROM docs WHERE id = 1", "SELECT * FROM docs WHERE id = 2"], &[])
        .await;
}
