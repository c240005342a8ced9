//! A stored definition means the objects that the source bound it to, whatever takes their names later.

use super::{Dice, lines};
use crate::postgres_source::Trio;
use crate::postgres_source::locales::answer;

const SCHEMA: &str = "
    CREATE ROLE ann LOGIN; CREATE SCHEMA AUTHORIZATION ann; GRANT ALL ON SCHEMA public TO ann;
    ALTER ROLE ann SET search_path = ann, public, pg_catalog;
    CREATE FUNCTION allowed(int8) RETURNS bool STABLE RETURN $1 = 1;
    CREATE FUNCTION masked(text) RETURNS text IMMUTABLE RETURN left($1, 1);
    CREATE FUNCTION listed(int8) RETURNS SETOF int8 STABLE BEGIN ATOMIC SELECT $1; END;
    CREATE FUNCTION step(int8, int8) RETURNS int8 IMMUTABLE RETURN $1 + $2;
    CREATE AGGREGATE total(int8) (sfunc = step, stype = int8, initcond = 0);
    CREATE TABLE docs (id int PRIMARY KEY, body varchar); INSERT INTO docs VALUES (1, 'Open'), (2, 'Private');
    CREATE TABLE guarded (LIKE docs INCLUDING ALL); INSERT INTO guarded TABLE docs;
    ALTER TABLE guarded ENABLE ROW LEVEL SECURITY; CREATE POLICY own ON guarded USING (allowed(id));
    CREATE POLICY known ON guarded AS RESTRICTIVE USING (id IN (SELECT id FROM docs WHERE allowed(id)));
    CREATE VIEW filtered AS SELECT id, masked(body) FROM docs WHERE allowed(id);
    CREATE VIEW lowered AS SELECT id, lower(body), abs(id::int2) FROM docs;
    CREATE VIEW summed AS SELECT 1 AS id, total(id) FROM docs;
    CREATE VIEW spread AS SELECT id, n FROM docs, listed(id) AS n;
    CREATE VIEW layered WITH (security_invoker) AS TABLE filtered;
    CREATE FUNCTION atomic(n int) RETURNS text SECURITY DEFINER RETURN (SELECT masked(body) FROM docs WHERE id = n);
    CREATE FUNCTION inlined(n int) RETURNS bool STABLE RETURN allowed(n);
    CREATE FUNCTION defaulted(x bool DEFAULT allowed(2)) RETURNS bool LANGUAGE plpgsql AS 'BEGIN RETURN x; END';
    GRANT SELECT ON guarded, filtered, lowered, summed, spread, layered TO ann; GRANT SELECT (id) ON docs TO ann";

const NAMESAKES: &str = "
    CREATE FUNCTION public.allowed({int|int, int DEFAULT 0|VARIADIC int[]}) RETURNS bool LANGUAGE sql AS 'SELECT true'
    CREATE FUNCTION {ann|public}.allowed({int|int8|anyelement|numeric}) RETURNS bool LANGUAGE sql AS 'SELECT true'
    CREATE FUNCTION {ann|public}.masked({varchar|text|anyelement|VARIADIC varchar[]}) RETURNS text LANGUAGE sql AS 'SELECT $1::text'
    CREATE FUNCTION {ann|public}.listed({int|anyelement}) RETURNS SETOF int8 LANGUAGE sql AS 'SELECT 99::int8'
    CREATE FUNCTION {ann|public}.step(int8, {int|int8}) RETURNS int8 RETURN 99
    CREATE AGGREGATE {ann|public}.total(int) (sfunc = int4larger, stype = int)
    CREATE FUNCTION {ann|public}.lower({varchar|text}) RETURNS text RETURN 'other'
    CREATE FUNCTION {ann|public}.left({varchar|text}, int) RETURNS text RETURN $1
    CREATE FUNCTION {ann|public}.abs({int2|int}) RETURNS int2 RETURN 99
    CREATE {TABLE|VIEW} ann.{docs|filtered} AS SELECT 2 AS id, 'other' AS body
    CREATE {TYPE ann.docs AS (id int)|SEQUENCE ann.docs}";

const QUERIES: &str = "
    SELECT * FROM public.guarded {ORDER BY 1|WHERE id = 1|WHERE id = 2}
    SELECT * FROM public.filtered {ORDER BY 1|WHERE id = 1|WHERE id = 2}
    SELECT * FROM lowered {ORDER BY 1|WHERE id = 1}
    SELECT * FROM summed
    SELECT * FROM spread {ORDER BY 1|WHERE id = 1}
    SELECT * FROM layered {ORDER BY 1|WHERE id = 2}
    SELECT atomic(2){| FROM generate_series(1, 2)}
    SELECT inlined(2){| FROM generate_series(1, 2)}
    SELECT defaulted(){| FROM generate_series(1, 2)}";

#[tokio::test]
async fn later_overloads_and_namesakes_change_no_answer() {
    let (trio, mut dice) = (Trio::start(SCHEMA).await, Dice::new());
    trio.assert_returns("guarded").await;
    let sessions = trio.sessions_of("ann").await;
    for query in lines(QUERIES) {
        answer(&sessions.source, &dice.fill(query)).await.expect(query);
    }
    for namesake in dice.deal(NAMESAKES, 3) {
        if let Err(error) = answer(&sessions.source, &namesake).await {
            assert!(error.contains("already exists"), "{namesake}: {error}");
            continue;
        }
        println!("{namesake}");
        trio.catch_up(&trio.replica).await;
        sessions.assert_same(&dice.deal(QUERIES, 2).join("\n")).await;
    }
}
