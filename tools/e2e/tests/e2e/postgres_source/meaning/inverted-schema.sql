CREATE EXTENSION btree_gin;
CREATE EXTENSION btree_gist;
CREATE EXTENSION hstore;
CREATE EXTENSION ltree;
CREATE EXTENSION pg_trgm;
SELECT setseed(0.17);
CREATE FUNCTION below(bound int) RETURNS int LANGUAGE sql AS $$ SELECT floor(random() * bound)::int $$;
CREATE FUNCTION pick(choices text) RETURNS text LANGUAGE plpgsql
AS $$ DECLARE each text[] := string_to_array(choices, '¦'); BEGIN RETURN each[1 + below(cardinality(each))]; END $$;
CREATE FUNCTION a_word() RETURNS text LANGUAGE sql
AS $$ SELECT pick('cat¦Dog¦ra¦BE¦stra¦x¦mün¦Ёл') || pick('¦s¦t¦ing¦ner¦ße¦É¦ка') $$;
CREATE FUNCTION plain_text(words int) RETURNS text LANGUAGE sql
AS $$ SELECT string_agg(a_word(), pick(' ¦ ¦, ¦—')) FROM generate_series(0, below(words)) $$;
-- With the characters whose case or class depends on the library, and those that patterns escape.
CREATE FUNCTION a_text(words int) RETURNS text LANGUAGE sql
AS $$ SELECT string_agg(a_word(), pick(' ¦ ¦-¦_¦%¦\¦²¦🙂¦İ¦I¦ı¦Σ ¦ς¦' || U&'\212A¦\0307¦Ì')) FROM generate_series(0, below(words)) $$;
CREATE FUNCTION a_time() RETURNS timestamptz LANGUAGE sql AS $$ SELECT timestamptz '2024-01-01Z' + below(2000) * interval '1 hour' $$;
CREATE FUNCTION a_stay() RETURNS tstzrange LANGUAGE sql AS $$
    SELECT CASE below(30) WHEN 0 THEN tstzrange(t, NULL) WHEN 1 THEN tstzrange('-infinity', t) WHEN 2 THEN NULL
        ELSE tstzrange(t, t + pick('0¦1 us¦1 hour¦2 hours¦9 days')::interval, pick('[)¦[]¦()¦(]')) END FROM a_time() AS t $$;
CREATE FUNCTION some_sizes() RETURNS numrange LANGUAGE sql AS $$
    SELECT numrange(n, n + pick('0¦0.000000000000000000001¦0.5¦1¦16¦1e400¦NaN')::numeric, pick('[)¦[]')) FROM (SELECT below(400) / 4.0 - 50) AS it (n) $$;
CREATE FUNCTION some_numbers() RETURNS int8range LANGUAGE sql AS $$
    SELECT int8range(n, n + pick('0¦1¦15¦16¦256')::int) FROM (SELECT below(500) + pick('-250¦9007199254740900')::int8) AS it (n) $$;
CREATE FUNCTION a_network() RETURNS inet LANGUAGE sql
AS $$ SELECT format(pick('10.%s.0.%s/%s¦2001:db8:%s::%s/1%s'), below(3) * 64, below(4), pick('10¦13¦16¦24¦28'))::inet $$;
CREATE FUNCTION a_path() RETURNS ltree LANGUAGE sql
AS $$ SELECT concat(string_agg(pick('a¦ab¦b¦a_1'), '.'))::ltree FROM generate_series(1, below(5)) $$;

CREATE TABLE notes (
    id int PRIMARY KEY, room int, title varchar(200), body text, words tsvector, stay tstzrange, sizes numrange, numbers int8range,
    opened timestamptz, closed timestamptz, network inet, path ltree, facts hstore, document jsonb, tags int[]);
ALTER TABLE notes ALTER body SET STORAGE EXTERNAL;
CREATE FUNCTION drawn_notes(first int, last int) RETURNS SETOF notes LANGUAGE sql AS $$
    SELECT id, nullif(below(20), 0), a_text(4), plain_text(5) || repeat(' filler', CASE WHEN id % 500 = 1 THEN 500 ELSE 0 END),
        setweight(to_tsvector('simple', plain_text(3)), 'A') || array_to_tsvector(ARRAY[pick('it''s¦a\b¦two words'), repeat('long', 8) || below(9)]),
        a_stay(), some_sizes(), some_numbers(), a_time(), a_time() + interval '2000 hours', a_network(), a_path(),
        hstore(ARRAY[a_word(), a_word()], ARRAY[below(3)::text, NULL]),
        jsonb_build_object(a_word(), jsonb_build_array(below(9), jsonb_build_object('k', a_word()))), ARRAY[below(9), below(50), NULL]
    FROM generate_series(first, last) AS id $$;
INSERT INTO notes SELECT * FROM drawn_notes(1, 3000);
CREATE INDEX by_title ON notes USING gin (title gin_trgm_ops);
CREATE INDEX by_upper_title ON notes USING gin (upper(title) gin_trgm_ops);
CREATE INDEX by_body ON notes USING gist (body gist_trgm_ops);
CREATE INDEX by_body_words ON notes USING gin (to_tsvector('english', body));
CREATE INDEX by_words ON notes USING gin (room, words);
CREATE INDEX by_stay ON notes USING gist (stay, room);
CREATE INDEX by_sizes ON notes USING spgist (sizes);
CREATE INDEX by_numbers ON notes USING gist (numbers);
CREATE INDEX by_period ON notes USING gist (tstzrange(opened, closed));
CREATE INDEX by_opened ON notes USING brin (opened);
CREATE INDEX by_closed ON notes USING brin (room, closed);
CREATE INDEX by_network ON notes USING gist (network inet_ops);
CREATE INDEX by_path ON notes USING gist (path);
CREATE INDEX by_facts ON notes USING gin (facts);
CREATE INDEX by_document ON notes USING gin (document, tags);
