CREATE TYPE mood AS ENUM ('sad', 'fine', 'glad');
CREATE TYPE pair AS (n int, word varchar(5));
CREATE DOMAIN cents AS numeric(8, 2);
CREATE TABLE people (id int PRIMARY KEY, name text NOT NULL, boss int, mood mood, pay cents, seen timestamptz, tags text[]);
INSERT INTO people
SELECT n, 'p ' || n, nullif(n / 2, 0), (enum_range(NULL::mood))[n % 4], n * 1.25, '2024-03-01'::timestamptz + n * interval '7 hours',
    CASE WHEN n % 3 > 0 THEN ARRAY['a', 'b' || n % 2] END
FROM generate_series(1, 20) AS n;
CREATE TABLE visits (id int PRIMARY KEY, person int, cost int);
INSERT INTO visits SELECT n, n % 20 + 1, n % 7 FROM generate_series(1, 10000) AS n;
CREATE SCHEMA other;
CREATE TABLE other.people (id int PRIMARY KEY, name text);
INSERT INTO other.people VALUES (1, 'elsewhere');

-- In SQL.
CREATE FUNCTION twice(n int) RETURNS int LANGUAGE sql IMMUTABLE RETURN 2 * n;
CREATE FUNCTION other.twice(n int) RETURNS int LANGUAGE sql AS 'SELECT -twice.n';
CREATE FUNCTION minus_itself(float8) RETURNS float8 LANGUAGE sql AS 'SELECT $1 - $1';
CREATE FUNCTION or_zero(int) RETURNS int LANGUAGE sql STRICT AS 'SELECT coalesce($1, 0)';
CREATE FUNCTION is_small(n int) RETURNS bool LANGUAGE sql AS 'SELECT n IN (1, 2, 3)';
CREATE FUNCTION is_before(a text, b text) RETURNS bool LANGUAGE sql AS 'SELECT a < b';
CREATE FUNCTION kind(int) RETURNS text LANGUAGE sql RETURN 'int';
CREATE FUNCTION kind(numeric) RETURNS text LANGUAGE sql RETURN 'numeric';
CREATE FUNCTION kind(float8) RETURNS text LANGUAGE sql RETURN 'float';
CREATE FUNCTION kind(text) RETURNS text LANGUAGE sql RETURN 'text';
CREATE FUNCTION kind(cents) RETURNS text LANGUAGE sql RETURN 'cents';
CREATE FUNCTION kind(mood) RETURNS text LANGUAGE sql RETURN 'mood';
CREATE FUNCTION kind(timestamptz) RETURNS text LANGUAGE sql RETURN 'instant';
CREATE FUNCTION kind(timestamp) RETURNS text LANGUAGE sql RETURN 'timestamp';
CREATE FUNCTION kind(anyarray) RETURNS text LANGUAGE sql AS $$ SELECT 'array' $$;
CREATE FUNCTION torn(int, int8) RETURNS int LANGUAGE sql RETURN 1;
CREATE FUNCTION torn(int8, int) RETURNS int LANGUAGE sql RETURN 2;
CREATE FUNCTION greet(who text, how text = 'hello', mood mood = 'glad') RETURNS text LANGUAGE sql AS $$ SELECT concat_ws(' ', how, who, mood) $$;
CREATE FUNCTION total(VARIADIC parts numeric[]) RETURNS numeric LANGUAGE sql AS 'SELECT sum(part) FROM unnest(parts) AS part';
CREATE FUNCTION total(numeric) RETURNS numeric LANGUAGE sql RETURN -1;
CREATE FUNCTION first_of(anyarray) RETURNS anyelement LANGUAGE sql AS 'SELECT $1[1]';
CREATE FUNCTION larger(a anycompatible, b anycompatible) RETURNS anycompatible LANGUAGE sql AS 'SELECT greatest(a, b)';
CREATE FUNCTION name_of(wanted int) RETURNS text LANGUAGE sql STABLE AS 'SELECT name FROM people WHERE id = wanted';
CREATE FUNCTION name_there(int) RETURNS text LANGUAGE sql SET search_path = other, public AS 'SELECT name_of($1)';
CREATE FUNCTION shadowed(id int) RETURNS int8 LANGUAGE sql AS 'SELECT count(*) FROM people WHERE id = id AND boss < shadowed.id';
CREATE FUNCTION spent(who int) RETURNS int8 LANGUAGE sql STABLE
BEGIN ATOMIC SELECT 1; SELECT sum(cost) FROM visits WHERE person = who; END;
CREATE FUNCTION rank_of(who int) RETURNS int LANGUAGE sql STABLE RETURN 0;
CREATE OR REPLACE FUNCTION rank_of(who int) RETURNS int LANGUAGE sql STABLE
AS 'SELECT CASE WHEN boss IS NULL THEN 0 ELSE 1 + rank_of(boss) END FROM people WHERE id = who';
CREATE FUNCTION staff(of int) RETURNS SETOF people LANGUAGE sql STABLE AS 'SELECT * FROM people WHERE boss = $1 ORDER BY id DESC';
CREATE FUNCTION person(int) RETURNS people LANGUAGE sql AS 'SELECT * FROM people WHERE id = $1';
CREATE FUNCTION title(p people) RETURNS text LANGUAGE sql STABLE AS $$ SELECT p.name || '/' || ($1).id $$;
CREATE FUNCTION upto(n int) RETURNS SETOF int LANGUAGE sql STRICT AS 'SELECT generate_series(1, n)';
CREATE FUNCTION top(n int) RETURNS TABLE (who int, amount int8) LANGUAGE sql
AS 'SELECT person, sum(cost) FROM visits GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT n';
CREATE FUNCTION halves(n int, OUT low int, OUT int) LANGUAGE sql AS 'SELECT n / 2, n - n / 2';
CREATE FUNCTION paired(n int) RETURNS pair LANGUAGE sql AS $$ SELECT n, 'a "b'::text $$;
CREATE FUNCTION loose() RETURNS SETOF record LANGUAGE sql AS 'SELECT id, name FROM people WHERE id < 3';
CREATE FUNCTION in_tokyo(timestamptz) RETURNS text LANGUAGE sql SET TimeZone = 'Asia/Tokyo' AS 'SELECT $1::text';
CREATE FUNCTION tenant() RETURNS text LANGUAGE sql SET app.tenant = 'inner' AS $$ SELECT current_setting('app.tenant') $$;
CREATE FUNCTION uid() RETURNS uuid LANGUAGE sql STABLE
AS $$ select (nullif(current_setting('request.jwt.claims', true), '')::jsonb ->> 'sub')::uuid $$;
CREATE FUNCTION round(float8, int) RETURNS numeric LANGUAGE sql AS 'SELECT round($1::numeric, $2)';
CREATE FUNCTION joined(text, text) RETURNS text LANGUAGE sql IMMUTABLE AS $$ SELECT concat_ws(', ', $1, $2) $$;
CREATE AGGREGATE group_concat(text) (sfunc = joined, stype = text);
CREATE FUNCTION former(anyelement, anyelement) RETURNS anyelement LANGUAGE sql IMMUTABLE STRICT AS 'SELECT $1';
CREATE AGGREGATE first(anyelement) (sfunc = former, stype = anyelement);
CREATE VIEW ranked AS SELECT id, twice(id), rank_of(id), greet(how => 'hi', who => name), total(1, id) FROM people;

-- In PL/pgSQL.
CREATE FUNCTION fib(n int) RETURNS int8 LANGUAGE plpgsql AS $$
BEGIN
    IF n < 2 THEN RETURN n; ELSIF n IS NULL THEN RETURN -1; END IF;
    RETURN fib(n - 1) + fib(n - 2);
END $$;
CREATE FUNCTION loops(int) RETURNS text LANGUAGE plpgsql IMMUTABLE AS $$
<<whole>>
DECLARE
    n ALIAS FOR $1;
    said text := '';
    rounded CONSTANT numeric(4, 1) NOT NULL DEFAULT n / 3.0;
    list int[];
    item said%TYPE;
BEGIN
    <<outer_loop>> FOR i IN 1..n LOOP
        FOR j IN REVERSE 5..i BY 2 LOOP
            CONTINUE outer_loop WHEN j = 3; -- a comment; with a semicolon
            EXIT outer_loop WHEN i = 5;
            said := said || i || j;
        END LOOP;
        list[i] := i;
    END LOOP outer_loop;
    list[2] = 7.6;
    WHILE n > 0 LOOP n := n - 2; END LOOP;
    FOREACH item IN ARRAY list LOOP said := concat(said, '<', item); END LOOP;
    DECLARE said int := '5'; BEGIN whole.said := whole.said || said + 1; END;
    CASE n WHEN 0, 7 THEN said := said || 'even'; ELSE NULL; END CASE;
    RETURN format('%s %s %s %s', said, rounded, list, found);
END $$;
CREATE FUNCTION report(wanted mood, OUT names text, OUT howmany int, OUT last people.name%TYPE) LANGUAGE plpgsql AS $$
DECLARE
    r record;
    p people%ROWTYPE;
    m mood := 'sad';
    w people.pay%TYPE := 1.005;
BEGIN
    FOR r IN SELECT id, name FROM people WHERE mood IN (wanted, m) ORDER BY id LOOP
        names := concat(names, r.name, r);
    END LOOP;
    SELECT * INTO p FROM people WHERE id = r.id;
    p.name := upper(p.name) || w;
    last := p.name;
    PERFORM FROM visits WHERE person = p.id;
    GET DIAGNOSTICS howmany = ROW_COUNT;
    SELECT id FROM people WHERE id < 0 INTO r;
    IF NOT FOUND AND r IS NULL THEN howmany := -howmany; END IF;
END $$;
CREATE FUNCTION chain(start int) RETURNS TABLE (level int, who text) LANGUAGE plpgsql STABLE AS $$
BEGIN
    level := 0;
    WHILE start IS NOT NULL LOOP
        SELECT name, boss INTO STRICT who, start FROM people WHERE id = start;
        RETURN NEXT;
        level := level + 1;
    END LOOP;
    RETURN QUERY SELECT level, 'the end'::text;
    RETURN QUERY EXECUTE format('SELECT id, name FROM %I WHERE id = $1', 'people') USING level;
END $$;
CREATE FUNCTION everybody() RETURNS SETOF people LANGUAGE plpgsql AS $$
DECLARE p people;
BEGIN FOR p IN SELECT * FROM people ORDER BY id LIMIT 3 LOOP RETURN NEXT p; END LOOP; END $$;
CREATE FUNCTION try_int(text) RETURNS text LANGUAGE plpgsql AS $$
DECLARE hint text;
BEGIN
    IF $1::int < 0 THEN RAISE '%% of % is %', $1, NULL USING ERRCODE = 'check_violation', HINT = 'h'; END IF;
    RETURN 100 / $1::int;
EXCEPTION
    WHEN division_by_zero OR SQLSTATE '22003' THEN RETURN SQLERRM;
    WHEN integrity_constraint_violation THEN GET STACKED DIAGNOSTICS hint = PG_EXCEPTION_HINT; RETURN SQLERRM || hint;
    WHEN OTHERS THEN RETURN SQLSTATE;
END $$;
CREATE FUNCTION fails(how int, id int = 1) RETURNS int LANGUAGE plpgsql AS $$
BEGIN
    CASE how
        WHEN 1 THEN RAISE EXCEPTION 'no';
        WHEN 2 THEN RETURN (SELECT boss FROM people WHERE id = 1);
        WHEN 3 THEN SELECT boss INTO STRICT how FROM people;
        WHEN 4 THEN ASSERT how < 0;
        WHEN 5 THEN RETURN fails(5);
        WHEN 6 THEN NULL;
    END CASE;
END $$;
CREATE FUNCTION by_variable(id int) RETURNS int8 LANGUAGE plpgsql AS $$
#variable_conflict use_variable
BEGIN RETURN count(*) FROM people WHERE people.id < id; END $$;
CREATE FUNCTION nothing() RETURNS void LANGUAGE plpgsql AS $$ BEGIN RAISE NOTICE 'here'; END $$;
CREATE FUNCTION writes(really bool) RETURNS text LANGUAGE plpgsql AS $$
BEGIN
    IF really THEN UPDATE people SET name = name WHERE id = 0; END IF;
    RETURN 'done';
EXCEPTION WHEN OTHERS THEN RETURN 'caught';
END $$;
CREATE FUNCTION lacks() RETURNS text LANGUAGE plpgsql AS $$
BEGIN RETURN xmlcomment('a'); EXCEPTION WHEN OTHERS THEN RETURN 'caught'; END $$;
CREATE FUNCTION spins() RETURNS int LANGUAGE plpgsql AS $$ BEGIN LOOP BEGIN LOOP END LOOP; EXCEPTION WHEN OTHERS THEN END; END LOOP; END $$;
CREATE FUNCTION hoards() RETURNS SETOF text LANGUAGE plpgsql AS $$ BEGIN LOOP RETURN NEXT repeat('x', 100000); END LOOP; END $$;

CREATE FUNCTION mirrored(n int) RETURNS text LANGUAGE plpgsql IMMUTABLE AS 'BEGIN RETURN reverse(n::text); END';
CREATE INDEX by_twice ON visits (twice(id));
CREATE INDEX by_mirrored ON visits (mirrored(id));

CREATE DOMAIN positive AS int NOT NULL CHECK (VALUE > 0);
CREATE FUNCTION less_one(n positive) RETURNS positive LANGUAGE sql AS 'SELECT n - 1';
CREATE FUNCTION lower(int) RETURNS text LANGUAGE sql RETURN 'own';
CREATE FUNCTION drawn() RETURNS float8 LANGUAGE plpgsql STABLE AS 'BEGIN RETURN random(); END';
CREATE FUNCTION try_date(text) RETURNS date LANGUAGE plpgsql AS 'BEGIN RETURN $1::date; EXCEPTION WHEN OTHERS THEN RETURN NULL; END';
CREATE FUNCTION leaves_early() RETURNS int LANGUAGE plpgsql AS $$
DECLARE n int;
BEGIN
    FOR n IN SELECT 1 / (10000 - id) FROM visits ORDER BY id LOOP RETURN n; END LOOP;
EXCEPTION WHEN OTHERS THEN RETURN -1;
END $$;
