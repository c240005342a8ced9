-- ORDER BY takes an output of that name before the table's column.
SELECT (SELECT -n AS n UNION SELECT -n) FROM items ORDER BY n
SELECT (SELECT -n AS n EXCEPT (SELECT 0 AS m)) FROM items ORDER BY n
SELECT (SELECT * FROM (SELECT -n AS n) x) FROM items ORDER BY n
SELECT (SELECT x.* FROM (VALUES (-n)) x (n))::int8 FROM items ORDER BY n
SELECT (SELECT (SELECT * FROM (SELECT -n AS n) x)) FROM items ORDER BY n
SELECT (WITH w (n) AS (SELECT -n) SELECT * FROM w) FROM items ORDER BY n
SELECT (SELECT * FROM (SELECT ARRAY[-n] AS n) x)[1] FROM items ORDER BY n
SELECT CASE WHEN true THEN -n ELSE (SELECT * FROM (SELECT 1 AS n) x) END FROM items ORDER BY n
SELECT row_to_json(s) FROM (SELECT (SELECT * FROM (VALUES (1)) v), (SELECT * FROM items WHERE n = 1), (SELECT 1 UNION SELECT 1)) s

SELECT count(*) FROM items GROUP BY ROLLUP ((n + 1) * 2) ORDER BY 1
SELECT count(*) FROM items GROUP BY CUBE (n, (n + 1) * 2, (n)::text) ORDER BY 1
SELECT count(*) FROM items GROUP BY GROUPING SETS ((n + 1) * (n - 1), (), (n, n / 2)) ORDER BY 1
SELECT count(*) FROM items GROUP BY ROLLUP (((n + 1) * 2, n), (n / 2)) ORDER BY 1
SELECT count(*) FROM items GROUP BY CUBE ((n, n / 2), (n) + 2) ORDER BY 1

-- In ORDER BY this keyword is a function, whatever the outputs are called.
SELECT id, -id AS current_schema FROM prices WHERE id < 4 ORDER BY current_schema, id
