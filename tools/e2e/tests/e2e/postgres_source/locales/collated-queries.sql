-- Order, of the key and of other columns.
SELECT w FROM words ORDER BY w
SELECT w FROM words ORDER BY w DESC LIMIT 5
SELECT v FROM words ORDER BY v DESC OFFSET 3
SELECT id FROM words ORDER BY c, id
SELECT w FROM words WHERE w > 'a' ORDER BY w LIMIT 20
SELECT min(w) FROM words
SELECT max(w) FROM words WHERE w < 'b'
SELECT id % 7, min(v), max(v), min(bytes), max(swedish), min(c)::text, octet_length(max(c)::text) FROM words GROUP BY 1 ORDER BY 1
SELECT count(*) FROM words WHERE w BETWEEN 'a' AND 'c'
SELECT count(*) FROM words WHERE c >= 'B ' AND v <= 'É'
SELECT count(*) FROM words WHERE w IN ('a', 'Baker', 'baker') OR w = 'Émile'
SELECT count(*) FROM words WHERE (bytes, w) > ('B', 'b') AND (id % 2, w) < (1, 'B')
SELECT count(*) FROM words a JOIN words b ON a.w < b.v AND b.id < 30
SELECT count(*) FROM words WHERE w > ALL (SELECT v FROM words WHERE id < 4)
SELECT count(*) FROM words WHERE w <= ANY (SELECT bytes FROM words WHERE id < 4)
SELECT greatest(w, 'B'), least(v, 'B', NULL), greatest(bytes, 'B') FROM words ORDER BY id
SELECT 'a' < 'B', 'a' < 'B' COLLATE "C", 'z' < 'ä' COLLATE "sv-x-icu", 'item 9' < 'item 10' COLLATE by_number
SELECT string_agg(w, '|' ORDER BY w) FROM words
SELECT string_agg(DISTINCT left(w, 1), '') FROM words
SELECT string_agg(DISTINCT left(w, 2), '' ORDER BY left(w, 2) DESC) FROM words
SELECT DISTINCT left(w, 1) FROM words ORDER BY 1
SELECT DISTINCT ON (id % 9) w FROM words ORDER BY id % 9, w DESC
SELECT rank() OVER (ORDER BY left(w, 1)), lag(w) OVER (PARTITION BY id % 3 ORDER BY w) FROM words ORDER BY id
SELECT max(w) OVER (ORDER BY id ROWS 3 PRECEDING), min(v) OVER (PARTITION BY id % 5) FROM words ORDER BY id
-- Which collation an expression has.
SELECT w FROM words ORDER BY bytes
SELECT w FROM words ORDER BY swedish
SELECT w FROM words ORDER BY w COLLATE "C"
SELECT w FROM words ORDER BY bytes COLLATE "default"
SELECT w FROM words ORDER BY w COLLATE public.by_number
SELECT w FROM words ORDER BY w COLLATE "de-x-icu"
SELECT w FROM words ORDER BY w COLLATE "en_US.utf8"
SELECT w FROM words ORDER BY w || bytes
SELECT w FROM words ORDER BY c::text COLLATE "C" DESC, w::varchar(9) COLLATE pg_catalog.default
SELECT w FROM words ORDER BY ARRAY[swedish, v]
SELECT w FROM words ORDER BY (ARRAY[w])[1] COLLATE "C"
SELECT count(*) FROM words WHERE w < ANY (ARRAY['B', 'a']) AND email = ANY ('{ADAMS, A, B}')
SELECT column_name, collation_name FROM information_schema.columns WHERE table_name = 'words' AND column_name <> 'email' ORDER BY 1
SELECT w FROM words ORDER BY coalesce(NULL, swedish::varchar, w)
SELECT w FROM words ORDER BY CASE bytes WHEN 'a' THEN w ELSE v END
SELECT w FROM words ORDER BY CASE WHEN id > 0 THEN w ELSE bytes END
SELECT w FROM words ORDER BY w || length(bytes)
SELECT w FROM words ORDER BY bytes || swedish COLLATE "C"
SELECT bytes || swedish FROM words ORDER BY id
SELECT w FROM words ORDER BY bytes || swedish
SELECT count(*) FROM words WHERE bytes < swedish
SELECT count(*) FROM words WHERE w COLLATE "C" < v COLLATE "POSIX"
SELECT x FROM (SELECT w COLLATE "C" AS x FROM words) AS inside ORDER BY x
SELECT x FROM (SELECT w COLLATE "C" AS x FROM words) AS inside ORDER BY x COLLATE "sv-x-icu"
WITH named AS (SELECT bytes AS x FROM words) SELECT max(x), min(x) FROM named WHERE x > 'B'
SELECT w FROM words WHERE id < 50 UNION SELECT bytes FROM words WHERE id > 400 ORDER BY 1
SELECT bytes FROM words WHERE id < 50 UNION SELECT swedish COLLATE "de-x-icu" FROM words WHERE id > 400 ORDER BY 1
SELECT x FROM (VALUES ('a' COLLATE "C"), ('B')) AS listed (x) ORDER BY x
SELECT count(*) FROM words WHERE w < (SELECT bytes FROM words WHERE w = 'Baker')
SELECT (SELECT count(*) FROM words b WHERE b.w < a.bytes) FROM words a WHERE id < 9 ORDER BY id
SELECT max(bytes) FROM words GROUP BY id % 40 ORDER BY 1
SELECT x FROM (SELECT first_value(bytes) OVER (ORDER BY id ROWS 1 PRECEDING) AS x FROM words) AS inside ORDER BY x
SELECT w FROM words JOIN (SELECT bytes AS w FROM words) AS other USING (w) ORDER BY w
WITH RECURSIVE r (x, n) AS (SELECT bytes, 1 FROM words WHERE id < 60 UNION ALL SELECT x || 'a', n + 1 FROM r WHERE n < 2 AND x < 'a') SELECT x FROM r ORDER BY x
-- Case, and classes of characters.
SELECT upper(w), lower(w), upper(c), upper(bytes), lower(swedish), lower(w COLLATE "tr-x-icu"), upper(email) FROM words ORDER BY id
SELECT w ILIKE 'é%', w ILIKE '%ss%', w ILIKE '_i%', c ILIKE 'ÉMILE%', bytes ILIKE 'é%', w ILIKE '%σ', w LIKE 'a%' FROM words ORDER BY id
SELECT w ILIKE '100A%' ESCAPE 'A', w ILIKE 'A\B' ESCAPE '', w ILIKE 'A\\B', w ILIKE upper(w) FROM words ORDER BY id
SELECT w ~ '^\w+$', w ~ '\d', w ~ '\s', w ~ '^[[:alpha:]-]+$', w ~ '[^[:upper:]]', bytes ~ '^\w+$', w ~ '^[a-é]' FROM words ORDER BY id
SELECT count(*) FROM words WHERE w ~ '[[:punct:]]'
SELECT count(*) FROM words WHERE w ~ '^[[:graph:]]+$'
SELECT count(*) FROM words WHERE w ~ '^[[:print:]]+$'
SELECT count(*) FROM words WHERE w ~ '[[:lower:][:cntrl:]]'
-- Under a nondeterministic collation, strings that differ may be equal.
SELECT w FROM words WHERE email = 'ÉMILE' ORDER BY bytes
SELECT count(*) FROM words WHERE email <> 'baker' AND email IS DISTINCT FROM 'ZORN' AND email NOT IN ('ADAMS', 'A')
SELECT count(*) FROM words WHERE w = 'BAKER' COLLATE any_case
SELECT count(DISTINCT email), sum(CASE email WHEN 'ZORN' THEN 1 END) FROM words
SELECT count(*), min(id) FROM words GROUP BY email ORDER BY 2
SELECT count(*), min(id) FROM words GROUP BY w COLLATE any_case ORDER BY 2
SELECT count(*) FROM (SELECT DISTINCT email FROM words) AS once
SELECT count(*) FROM (SELECT email FROM words EXCEPT SELECT upper(w) FROM words WHERE id < 200) AS rest
SELECT count(*) FROM words a JOIN words b USING (email)
SELECT count(*) FROM words WHERE email IN (SELECT upper(w) FROM words WHERE id < 200)
SELECT id, count(*) OVER (PARTITION BY email), dense_rank() OVER (ORDER BY email) FROM words ORDER BY email, id
