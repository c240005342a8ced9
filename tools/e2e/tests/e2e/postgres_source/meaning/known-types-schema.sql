CREATE EXTENSION hstore;
CREATE EXTENSION ltree;
CREATE EXTENSION pg_trgm;
SELECT setseed(0.41);
CREATE FUNCTION pick(choices text) RETURNS text LANGUAGE sql
AS $$ SELECT choice FROM string_to_table(choices, '¦') AS choice ORDER BY random() LIMIT 1 $$;
CREATE FUNCTION several(choices text, separator text, most int) RETURNS text LANGUAGE sql
AS $$ SELECT concat(string_agg(pick(choices), separator)) FROM generate_series(1, (random() * most)::int) $$;
CREATE FUNCTION a_range(lows text, highs text) RETURNS text LANGUAGE sql
AS $$ SELECT CASE WHEN random() < 0.95 THEN concat(pick('[¦('), pick(lows), ',', pick(highs), pick(']¦)')) END $$;

CREATE TABLE spans (id int PRIMARY KEY, i int4range, j int4range, n numrange, m numrange, d daterange, t tstzrange, written text);
INSERT INTO spans
SELECT id, a_range('¦-1¦1¦3', '3¦4¦6¦')::int4range, a_range('¦0¦3¦4', '4¦5¦9¦')::int4range,
    a_range('¦1¦1.0¦2.50', '2.5¦3¦')::numrange, a_range('¦1.00¦2.5¦3', '3.0¦4¦')::numrange,
    a_range('¦-infinity¦2024-02-28', '2024-02-29¦2024-03-01¦infinity¦')::daterange,
    a_range('¦"2024-01-01 10:00+03"¦2024-06-01', '2024-06-01¦infinity¦')::tstzrange, a_range('¦ 1¦"2"', '2¦\3 ¦')
FROM generate_series(1, $ROWS) AS id;

CREATE TABLE things (id int PRIMARY KEY, h hstore, g hstore, keys text[], l ltree, k ltree, pattern lquery, mac macaddr, bits varbit, cash money);
INSERT INTO things
SELECT id, several('a=>1¦a=>2¦bb=>NULL¦"c d"=>"x\"y"¦é=>""', ',', 4)::hstore, several('a=>1¦bb=>NULL¦z=>"NULL"', ',', 2)::hstore,
    string_to_array(several('a¦bb¦q¦-', ' ', 3), ' ', '-'), several('a¦ab¦b¦a_1', '.', 4)::ltree, several('a¦b', '.', 2)::ltree,
    (pick('a¦*¦!b') || several('.*¦.a*¦.!a|b¦.*{1}¦.b{,2}¦.*{1,2}¦.a|ab{1,}', '', 2))::lquery,
    pick('08:00:2b:01:02:03¦a8:00:2b:01:02:03¦0a0000000000')::macaddr, several('0¦1', '', 3)::varbit, pick('1¦-2.5¦1.00')::money
FROM generate_series(1, $ROWS) AS id;
CREATE VIEW tagged AS SELECT id, h -> 'a' AS a, l <@ 'a' AS is_beneath, l = k AS is_same FROM things;

CREATE TABLE documents (id int PRIMARY KEY, doc jsonb, written text, path jsonpath);
INSERT INTO documents
SELECT id, format(pick('{"a": %s, "b": %s}¦[%s, %s]¦{"a": [%s, %s], "b": 1}'), pick(items), pick(items))::jsonb,
    pick('¦¦strict ¦lax ') || '$' || several(
        '.a¦.a¦."b"¦.*¦[*]¦[0]¦[last]¦[0 to 1, 0]¦.size()¦.type()¦.abs()¦.floor()¦ ? (@ > 1)¦ ? (@.a == 1 || @.b != "x")'
        '¦?(exists(@.b) && !(@.a <= $.b))¦ ? (@ starts with "x")¦ ? ((@ < 2) is unknown)¦ ? (@ == null)¦ ? (@ * 2 - 1 >= 3)', '', 3
    ) || pick('¦¦¦¦ + 1¦ / 3¦ == 1¦ <> "x"')
FROM generate_series(1, $ROWS) AS id, concat('1¦2.50¦-1.5¦"x"¦null¦true¦[]¦[1, 2, [3]]¦{"a": 1}¦{"b": "xy", "a": [2]}') AS items;
UPDATE documents SET path = written::jsonpath;

CREATE TABLE texts (id int PRIMARY KEY, body text, other text, asked text, searched text, vector tsvector);
INSERT INTO texts
SELECT id, several(words, ' ', 14), several(words, ' ', 3),
    pick(terms) || pick('¦ & ¦ | ¦ <-> ¦ <2> ¦ & !') || ' ' || pick(terms), several('fat¦cats¦"fat cats"¦"the rat ran"¦or¦-rats¦-"sat on"¦the¦well-known', ' ', 5)
FROM generate_series(1, $ROWS) AS id,
    concat('The¦fat¦Fat¦cats,¦cat''s¦sat¦on¦a¦(rat)¦rats.¦ran¦running!¦well-known¦state-of-the-art¦42¦3.14¦b2b¦2nd¦foo_bar¦-¦said:¦happily...') AS words,
    concat('fat¦cats¦ra:*¦the¦(rat | cat)¦fat:AB¦''sat on a rat''¦well-known¦(a <-> ran)') AS terms;
UPDATE texts SET vector = setweight(to_tsvector('english', other), 'A') || to_tsvector('english', body);
UPDATE texts SET asked = split_part(asked, ' ', 1) WHERE asked !~ '(& |\| |> |!) ' AND asked ~ '^\w';
DELETE FROM texts WHERE asked !~ '(& |\| |> |!) ' AND asked !~ '^\w';
