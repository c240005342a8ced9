-- # Tables
CREATE TABLE facts (id bigint PRIMARY KEY, few int, flag bool, i int, b bigint, f float8, n numeric(12,2), m numeric, u uuid,
    tz timestamptz, iv interval, code char(6), word text, t text, j jsonb, filler text);
INSERT INTO facts
SELECT id, nullif(a % 7, 6), nullif(a % 3, 2) = 0, k, k * 7919000003, CASE k % 500 WHEN 1 THEN 'NaN'::float8 ELSE k / 8.0 END, k / 100.0,
    CASE WHEN k % 999 = 5 THEN k * 1e30 WHEN k > 4000 THEN k + 0.5 ELSE k END, md5(k::text)::uuid,
    timestamptz '2021-10-31 00:30+00' + k * interval '61.5 seconds', k * interval '7 minutes', k::text,
    (ARRAY['role', 'Role', 'rôle', 'ro-le', 'ro le', '', 'Zoë', 'éa', 'r1', '_r', '日本'])[a % 12] || a % 5,
    (ARRAY['User.', 'user ', 'Üser.', 'www.'])[1 + abs(k % 4)] || left(md5(k::text), 3 + abs(k % 19)::int) || '@Example.com/ ',
    CASE WHEN id > 59990 THEN (ARRAY['["kind", 1]', '"kind"', 'null', '7', '{}'])[id % 6]::jsonb ELSE
        jsonb_build_object('kind', (ARRAY['k1', 'k"2', 'é,}', 'a\', '', 'a longer one, with "quotes"'])[a % 7], 'size', k / 10.0, 'a"b', a % 2 = 0,
            'tags', jsonb_build_array(a % 3, 'x]', jsonb_build_object('kind', a % 2), '[]'::jsonb), 'place', jsonb_build_object('city', 'c' || a % 9)) END,
    md5(id::text) || md5(a::text) || md5((-id)::text)
FROM (SELECT id, abs(hashint8(id)::bigint) AS a, nullif(hashint8(-id * 3)::bigint % 5000, 77) AS k FROM generate_series(1::bigint, 60000) id) drawn;
CREATE INDEX ON facts (i);
CREATE INDEX ON facts (lower(t)) WHERE flag;
CREATE TABLE picks AS SELECT DISTINCT ON (u) * FROM facts WHERE u IS NOT NULL;
ALTER TABLE picks ADD PRIMARY KEY (u);
ANALYZE;

-- # Fast paths
SET TimeZone = 'Europe/Paris'
for x in i; f; n; m; n * 2; u; iv; code; word; t; t COLLATE "C"; flag
SELECT id, j FROM facts ORDER BY {x}, id + 0 LIMIT 7
SELECT id, j FROM facts WHERE few <> 2 ORDER BY {x} DESC, id + 0 LIMIT 5 OFFSET 40
SELECT facts.id FROM facts JOIN (SELECT id FROM picks) p USING (id) ORDER BY {x} DESC NULLS LAST, 1 LIMIT 5
SELECT few, count(DISTINCT {x}), count(DISTINCT {x}) FILTER (WHERE flag), count(*) FROM facts GROUP BY 1 ORDER BY 1 -- FirstRows
SELECT {x}, count(*), min(id), max(n), avg(i), min(t) FROM facts GROUP BY 1 ORDER BY 2 DESC, 3 LIMIT 20 -- Contenders
SELECT sum(r * id) FROM (SELECT id, rank() OVER (ORDER BY {x} DESC NULLS LAST, few NULLS FIRST) AS r FROM facts) w -- in one piece
SELECT few, percentile_disc(ARRAY[0, 0.37, NULL, 1]) WITHIN GROUP (ORDER BY {x} DESC), mode() WITHIN GROUP (ORDER BY {x}) FROM facts GROUP BY 1 ORDER BY 1 -- percentile(
for x in b; f; m; u; code; t; lower(t)
SELECT count(*), sum(id) FROM (SELECT id, {x} AS k FROM facts) f JOIN (SELECT {x} AS k FROM picks WHERE id % 900 = 1) p USING (k) -- join keys
SELECT count(*), sum(f.id - 2 * g.id) FROM (SELECT id, few, {x} AS k FROM facts) f JOIN (SELECT id, few, {x} AS k FROM facts) g USING (k, few) WHERE f.id % 5 < g.id % 7 -- may spill
SELECT count(*), sum(p.id) FROM facts f JOIN picks p USING (u) WHERE f.id % 20000 = 0
SELECT u, few, avg(n) FROM facts GROUP BY 1, 2 ORDER BY count(*), 1, 2 DESC LIMIT 9
SELECT id FROM facts ORDER BY id % 60000 DESC, word LIMIT 3 -- Contenders
SELECT percentile_cont(ARRAY[0.1, 0.2, 0.3, 0.4, 0.5, 0.6]) WITHIN GROUP (ORDER BY f), percentile_cont(0.333) WITHIN GROUP (ORDER BY iv) FILTER (WHERE flag) FROM facts
SELECT percentile_cont(1.5) WITHIN GROUP (ORDER BY f) FROM facts WHERE id % 2 = 2
SELECT min(word), max(word), max(code), sum(DISTINCT n), string_agg(DISTINCT word, ','), count(DISTINCT (few, u)) FROM facts
SELECT md5(string_agg(a::text || s, '' ORDER BY i)) FROM (SELECT i, array_agg(id ORDER BY word DESC, id) AS a, string_agg(word, ',' ORDER BY id) FILTER (WHERE flag) AS s FROM facts GROUP BY 1) g
for x in ORDER BY id; PARTITION BY few ORDER BY id DESC; PARTITION BY i ORDER BY word, id
SELECT sum(hashed * id) FROM (SELECT id, length(concat(lag(t) OVER w, lead(word, 3, 'none') OVER w, lag(u, -2) OVER w, lead(n, 0) OVER w)) + row_number() OVER w + ntile(11) OVER w + first_value(id) OVER w AS hashed FROM facts WINDOW w AS ({x})) w -- Windows
for x in ; PARTITION BY i; PARTITION BY few ORDER BY word; ORDER BY id ROWS 3 PRECEDING; PARTITION BY i ORDER BY id ROWS BETWEEN 1 PRECEDING AND 2 FOLLOWING; PARTITION BY flag ORDER BY id ROWS BETWEEN UNBOUNDED PRECEDING AND 1 FOLLOWING
SELECT sum(a * id), sum(b * id), sum(c * id), sum(d * id), sum(e * id), sum(nullif(g, 'NaN')::numeric), count(*) FILTER (WHERE h) FROM (SELECT id, sum(i) FILTER (WHERE flag) OVER w AS a, sum(m) OVER w AS b, count(word) OVER w AS c, max(few) OVER w AS d, min(n) OVER w AS e, sum(f) OVER w AS g, bool_and(flag) OVER w AS h FROM facts WINDOW w AS ({x})) w -- Windows
SELECT sum(a::numeric * id), sum(b::numeric * id), sum(c * id) FROM (SELECT id, percent_rank() OVER w AS a, cume_dist() OVER w AS b, dense_rank() OVER w AS c FROM facts WINDOW w AS (PARTITION BY i / 3 ORDER BY word)) w -- Windows
SELECT id, word, sum(n) OVER (ORDER BY id RANGE 9000 PRECEDING) FROM facts WHERE i IN (5, -9) ORDER BY 1 -- through an index
SELECT few, count(*) FROM facts WHERE flag AND lower(t) = 'user.a87ff67@example.com/ ' GROUP BY ROLLUP (1) ORDER BY 1, 2 -- through an index
SELECT f.id, f.word FROM facts f JOIN picks p USING (i) WHERE p.b % 4999 = 1 ORDER BY 1 -- through an index
for x in j->>'kind'; j->'kind'; j->'place'->>'city'; j->>'tags'; j->>'size'; j->>'none'; j->>'a"b'; j ? 'kind'; j @> '{"kind": "k1", "place": {"city": "c2"}}'; j @> '{"tags": [1.0, {"kind": 0}, []]}'; j @> '{"tags": "x]"}'; j @> '["kind"]'; j @> '{"kind": null}'; j @> '{}'; lower(t); upper(word); upper(t COLLATE "C"); length(t); left(t, 2); substr(t, 3, 4); substr(word, 2); split_part(t, '.', 2); rtrim(t); strpos(t, 'a'); t || word || '!'; t ILIKE '%ÜSER%a_c%'; t LIKE '_ser%1'; t LIKE '%_1_@%'; word LIKE 'r_le_'; word ILIKE 'ROLE1'; word < 'ro-le3'; t ~ '\d{4}'; replace(word, 'l', 'LL'); regexp_replace(t, '^(?:www\.)?([^@]+)@(.*)\.(?:com|co)?.*$', '\1-\2'); extract(hour FROM tz); extract(minute FROM tz::timestamp); extract(second FROM tz); extract(epoch FROM tz); date_trunc('hour', tz); date_trunc('minute', tz); to_char(tz, 'YYYY-MM-DD Dy'); to_char(tz, 'DD HH24'); round(n, 1); round(n, 3); trunc(n); floor(n); ceil(n); abs(n); n::int; abs(i); round(f); sqrt(abs(f)); nullif(few, 3); greatest(id, 500); least(i, few)
SELECT sum(id), count(v), md5(string_agg(v, ',' ORDER BY id)) FROM (SELECT id, ({x})::text AS v FROM facts WHERE id > 45000) v

-- # Spills
SELECT percentile_cont(0.37) WITHIN GROUP (ORDER BY id * g), percentile_disc(ARRAY[0.1, 0.9]) WITHIN GROUP (ORDER BY i DESC) FILTER (WHERE g = 1) FROM facts, generate_series(1, 36) g
SELECT sum(total - id), sum(tile) FROM (SELECT id, sum(n) OVER () AS total, ntile(7) OVER () AS tile, filler || g AS long FROM facts, generate_series(1, 8) g) w WHERE long <> total::text
SELECT count(DISTINCT md5(filler || g)), count(DISTINCT id * g), count(*) FROM facts, generate_series(1, 8) g
SELECT count(*), sum(c * k), sum(s) FROM (SELECT id * g AS k, u, count(*) AS c, sum(n) AS s FROM facts, generate_series(1, 12) g GROUP BY 1, 2) groups
for x in JOIN; LEFT JOIN; FULL JOIN
SELECT count(*), count(l.id), sum(r.id), max(length(l.long || r.long)) FROM (SELECT id, i, filler || filler AS long FROM facts) l {x} (SELECT id, i, filler || filler AS long FROM facts) r ON l.id = r.id + r.i AND l.i < r.i -- may spill
SELECT count(*), max(length(long)) FROM (SELECT id, filler || filler AS long FROM facts) l WHERE NOT EXISTS (SELECT 1 FROM facts r WHERE r.filler || r.filler = l.long AND r.few = 1)
