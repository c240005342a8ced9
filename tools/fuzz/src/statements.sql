SELECT 1 + 2 * -3, 7 / 2, 7 % 2, 1.5e3::numeric(9, 2), 9223372036854775807, 2147483647, 1e308::float8, NULL
SELECT 'a' || E'\n\x41\u00e9' || $x$b$x$, 'abc' LIKE 'a%_', "k" FROM t /* a /* nested */ comment */ -- and more
SELECT substr(v, 1, 2), repeat(v, 3), md5(v), length(v), upper(v), trim(BOTH 'a' FROM v), lpad(v, 5, 'x'), left(v, -1) FROM t
SELECT round(n, 1), abs(n), floor(n), trunc(n, -1), power(2, k), sqrt(k), mod(n, 0.3), greatest(k, n), coalesce(n, 0) FROM t
SELECT d + 1, s - interval '1 day 2 hours', extract(year FROM s), date_trunc('month', s), d::timestamp, now() FROM u
SELECT CASE WHEN k IN (1, 2) THEN 'x' WHEN k BETWEEN 3 AND 4 THEN NULL ELSE v END, nullif(k, 1), v IS DISTINCT FROM 'a' FROM t
SELECT k, count(*), sum(f), avg(k), min(d), count(DISTINCT c) FILTER (WHERE b) FROM u GROUP BY ROLLUP (k) HAVING count(*) > 0
SELECT t.k, u.f FROM t LEFT JOIN u USING (k) WHERE EXISTS (SELECT 1 FROM u x WHERE x.k = t.k) ORDER BY 2 DESC NULLS LAST LIMIT 2 OFFSET 1
SELECT k, rank() OVER (ORDER BY n), sum(n) OVER (PARTITION BY v ORDER BY k ROWS BETWEEN 1 PRECEDING AND CURRENT ROW), lag(k, 1) OVER () FROM t
WITH w (a) AS (SELECT k FROM t UNION ALL VALUES (4)) SELECT DISTINCT a, (SELECT max(k) FROM u WHERE k < a) FROM w EXCEPT SELECT 1, 1
SELECT g, x.k FROM generate_series(1, 5, 2) g, LATERAL (SELECT k FROM t WHERE k <> ALL (SELECT g)) x
SELECT * FROM t WHERE k >= 1 AND k < 3 FOR UPDATE
INSERT INTO t (k, v) VALUES (1, 'x'), (9, DEFAULT) ON CONFLICT (k) DO UPDATE SET v = excluded.v || t.v WHERE t.n > 0 RETURNING *
INSERT INTO u (k, c) SELECT g, g::text FROM generate_series(1, 9) g
UPDATE t SET k = k + 10, (v, n) = ('z', n * 2) WHERE k IN (SELECT k FROM u) RETURNING k AS moved
DELETE FROM t WHERE NOT (v = 'a' OR n IS NULL)
CREATE TABLE IF NOT EXISTS w (a smallint NOT NULL DEFAULT 1, b varchar(5), c uuid, j jsonb, PRIMARY KEY (a, b)); DROP TABLE w
ALTER TABLE u ADD COLUMN z real DEFAULT 0.5; TRUNCATE u; ALTER TABLE u ADD PRIMARY KEY (k)
SAVEPOINT s; DELETE FROM t; ROLLBACK TO s; RELEASE SAVEPOINT s; ROLLBACK; BEGIN ISOLATION LEVEL REPEATABLE READ, READ ONLY
SET statement_timeout = '5s'; SET LOCAL application_name TO x; SHOW ALL; RESET ALL; DISCARD ALL; DEALLOCATE ALL
COPY (SELECT * FROM u) TO STDOUT WITH (FORMAT csv, HEADER, FORCE_QUOTE *); COPY t (k) TO STDOUT CSV DELIMITER '|'
EXPLAIN SELECT count(*) FROM t, u; SELECT pg_current_wal_lsn(), pg_is_in_recovery(), version()
