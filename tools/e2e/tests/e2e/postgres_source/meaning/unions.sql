-- The first arm is slow, so a second that ran beside it would come first.
SELECT price FROM prices WHERE code = md5('29000') UNION ALL SELECT -1
SELECT price FROM prices WHERE code = md5('29000') UNION ALL SELECT -1 LIMIT 1
SELECT price FROM prices WHERE id = 0 UNION ALL SELECT -1 LIMIT 1
SELECT price FROM prices WHERE code = md5('29000') UNION ALL SELECT -1 UNION ALL SELECT -2 OFFSET 1
SELECT price FROM prices WHERE code = md5('29000') UNION ALL (SELECT -1 UNION ALL VALUES (-2), (-3)) FETCH FIRST 3 ROWS ONLY
(SELECT price FROM prices WHERE code = md5('29000') UNION ALL SELECT -1 LIMIT 1) UNION ALL SELECT -5
(SELECT price FROM prices WHERE code = md5('29000') UNION SELECT 290000) UNION ALL SELECT -1.5
SELECT count(DISTINCT code) FROM prices UNION ALL SELECT 1
SELECT price + 1 FROM (SELECT price FROM prices WHERE code = md5('29000') UNION ALL SELECT -1) u WHERE price <> 0 LIMIT 1
SELECT unnest(ARRAY[price, 1]) FROM (SELECT price FROM prices WHERE code = md5('29000') UNION ALL SELECT -1) u
SELECT * FROM price_or_default LIMIT 1
WITH u AS MATERIALIZED (SELECT price FROM prices WHERE code = md5('29000') UNION ALL SELECT -1) SELECT * FROM u UNION ALL SELECT * FROM u
WITH u AS (SELECT price FROM prices WHERE code = md5('29000') UNION ALL SELECT -1 LIMIT 5) SELECT * FROM u UNION ALL SELECT -price FROM u
WITH RECURSIVE t (n) AS ((SELECT price FROM prices WHERE code = md5('29000') UNION ALL SELECT -1) UNION ALL SELECT n + 1 FROM t WHERE n = -1) SELECT * FROM t

-- A limit beneath a sort, an aggregate or a join still takes the first rows.
SELECT sum(price) FROM (SELECT price FROM prices WHERE code = md5('29000') UNION ALL SELECT -1 LIMIT 1) u
SELECT n, price FROM items, (SELECT price FROM prices WHERE code = md5('29000') UNION ALL SELECT -1 LIMIT 1) u ORDER BY n
SELECT (SELECT price FROM prices WHERE code = md5('29000') UNION ALL SELECT -1 LIMIT 1)

-- An arm that no row is asked of does not run.
SELECT price FROM prices WHERE code = md5('29000') UNION ALL SELECT 1 / (n - n) FROM items LIMIT 1

-- Each arm keeps its own order.
(SELECT id::text FROM prices ORDER BY price DESC LIMIT 3) UNION ALL SELECT 'the end'
(SELECT n FROM items ORDER BY n DESC) UNION ALL (SELECT n FROM items ORDER BY n)
SELECT 0 UNION ALL (SELECT id FROM prices ORDER BY code) UNION ALL SELECT -1
SELECT * FROM ((SELECT id FROM prices ORDER BY code) UNION ALL SELECT 1) u WHERE id < 20

-- Aggregates that list their values, and windows.
SELECT array_agg(price), string_agg(price::text, ','), json_agg(price) FROM (SELECT price FROM prices WHERE code = md5('29000') UNION ALL SELECT -1) u
SELECT price % 2 = 5, array_agg(price) FROM (SELECT price FROM prices WHERE code = md5('29000') UNION ALL SELECT -1) u GROUP BY 1
SELECT md5(string_agg(id::text, ',')) FROM ((SELECT id FROM prices ORDER BY id DESC) UNION ALL (SELECT id FROM prices ORDER BY code)) u
SELECT ARRAY(SELECT price FROM prices WHERE code = md5('29000') UNION ALL SELECT generate_series(3, 1, -1) UNION ALL (SELECT -1 UNION ALL SELECT -2))
SELECT price, row_number() OVER (), lag(price) OVER () FROM (SELECT price FROM prices WHERE code = md5('29000') UNION ALL SELECT -1) u
WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r) SELECT array_agg(n) FROM (SELECT 0 AS n UNION ALL SELECT n FROM r LIMIT 4) u

-- Subqueries that we run as joins.
SELECT n, ARRAY(SELECT 5 UNION ALL SELECT n UNION ALL SELECT 1) FROM items ORDER BY n
SELECT n, (SELECT price FROM prices WHERE id = n * 12000 UNION ALL SELECT -1 LIMIT 1) FROM items ORDER BY n
SELECT n, price FROM items, LATERAL (SELECT price FROM prices WHERE id = n * 12000 UNION ALL SELECT -n LIMIT 1) l ORDER BY n
SELECT n, ARRAY((SELECT id FROM answers WHERE id <= n ORDER BY id DESC) UNION ALL SELECT 0) FROM items ORDER BY n
SELECT n, ARRAY((SELECT id FROM answers WHERE id > n ORDER BY -id LIMIT 2) UNION ALL VALUES (n), (0) OFFSET 1) FROM items ORDER BY n
SELECT n, (SELECT string_agg(x::text, ',') FROM (SELECT 9 AS x UNION ALL SELECT n UNION ALL SELECT 0 LIMIT 2) u) FROM items ORDER BY n
SELECT price, (SELECT count(*) FROM items WHERE n < price) FROM (SELECT price FROM prices WHERE code = md5('29000') UNION ALL SELECT -1) u
SELECT price FROM (SELECT price FROM prices WHERE code = md5('29000') UNION ALL SELECT -1) u WHERE (SELECT count(*) FROM items WHERE n < price) < 9 LIMIT 1
SELECT price FROM (SELECT price FROM prices WHERE code = md5('29000') UNION ALL SELECT -1) u WHERE price NOT IN (SELECT n FROM items)
SELECT price FROM (SELECT price FROM prices WHERE code = md5('29000') UNION ALL SELECT -1) u WHERE price NOT IN (SELECT n FROM items) LIMIT 1
