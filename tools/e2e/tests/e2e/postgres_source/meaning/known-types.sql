-- Each line is a query, whose rows a replica must give as the source does.
SELECT i, j, i = j, i < j, i @> j, i <@ j, i && j, i << j, i >> j, i &< j, i &> j, i -|- j, i * j, range_merge(i, j) FROM spans ORDER BY id
SELECT n, m, n = m, n >= m, n @> m, n && m, n << m, n &< m, n &> m, n -|- m, n * m, range_merge(n, m), n @> 2.5, 1.0 <@ m FROM spans ORDER BY id
SELECT n, m, n + m FROM spans WHERE n && m OR n -|- m ORDER BY id
SELECT n, m, n - m FROM spans WHERE n &< m OR n &> m ORDER BY id
SELECT d, lower(d), upper(d), isempty(d), lower_inc(d), upper_inc(d), lower_inf(d), upper_inf(d), d @> '2024-02-29'::date, d && '[2024-03-01,)' FROM spans ORDER BY id
SELECT written, written::int8range, written::numrange, int4range(id, id + id % 3, '(]'), daterange(lower(d), NULL, '()') FROM spans ORDER BY id
SELECT id FROM spans ORDER BY n DESC, d, i, id
SELECT i, count(*), count(DISTINCT n) FROM spans GROUP BY i ORDER BY i
SELECT count(*) FROM spans a JOIN spans b ON a.i = b.j WHERE a.id < 200 AND a.d IN ('(,)', 'empty', '[2024-02-28,2024-02-29]')
SET TimeZone = 'Asia/Tokyo'; SELECT t, t * tstzrange('2024-03-01', NULL), t @> '2024-06-01 09:00'::timestamptz, t && '[2024-06-01 09:00,)', to_jsonb(t) FROM spans ORDER BY id
SELECT h, g, keys, h -> 'a', h -> keys, h ? 'bb', h ?| keys, h ?& keys, h @> g, h <@ 'a=>1, bb => null', h = g, h || g, h - g, h - keys, h - 'a'::text FROM things ORDER BY id
SELECT akeys(h), avals(h), defined(h, 'bb'), slice(h, keys), hstore(keys[1], keys[2]), hstore_to_json(h), hstore_to_jsonb(h), h::text::hstore, to_json(h) FROM things ORDER BY id
SELECT l, k, pattern, l @> k, l <@ k, l < k, l ~ pattern, l ~ '*.b.*{1,}', l || k, l || 'x', nlevel(l), l = 'a.b' FROM things ORDER BY l, id
SELECT l, subpath(l, 1), subpath(l, -2, 1), subpath(l, 0, -1), subltree(l, 1, 9), text2ltree(ltree2text(l)) FROM things WHERE nlevel(l) > 1 ORDER BY id
SELECT * FROM tagged ORDER BY id
SELECT DISTINCT mac, bits FROM things ORDER BY 1, 2
SELECT count(*) FROM (SELECT h, cash FROM things UNION SELECT g, cash FROM things) AS each_once
SELECT doc, path, doc @? path, doc @@ path, jsonb_path_query_array(doc, written::jsonpath, '{}', true), jsonb_path_query_first(doc, path, '{}', true) FROM documents ORDER BY id
SELECT id, item FROM documents, jsonb_path_query(doc, '$.a[*] ? (@ >= $least)', '{"least": 1}') WITH ORDINALITY AS found (item, n) ORDER BY id, n
SELECT body, to_tsvector('english'::regconfig, body), to_tsvector('simple', body), to_tsvector(body), plainto_tsquery('english', other), phraseto_tsquery('english', body) FROM texts ORDER BY id
SELECT asked, to_tsquery('english', asked), to_tsquery('simple', asked), asked::tsquery, asked::tsquery && plainto_tsquery('simple', other) FROM texts ORDER BY id
SELECT searched, websearch_to_tsquery('english', searched), websearch_to_tsquery('simple', searched) FROM texts ORDER BY id
SELECT vector, q, vector @@ q, body @@ q, ts_rank(vector, q), ts_rank('{0.3, 0.2, 0.1, 0.9}', vector, q, id % 64), ts_rank(strip(vector), q) FROM texts, to_tsquery('english', asked) AS q ORDER BY id
SELECT setweight(vector, 'b') || vector, length(vector), vector = vector::text::tsvector, vector @@ 'fat & !rat' FROM texts ORDER BY id
SELECT body, other, similarity(body, other), body <-> other, body % other, other % 'fat cats' FROM texts ORDER BY id
SET pg_trgm.similarity_threshold = 0.1; SELECT count(*) FROM texts WHERE body % other
