SELECT stddev(quantity), stddev_pop(quantity), variance(n), var_pop(DISTINCT quantity) FROM lines WHERE purchase_id < 30
SELECT n, var_samp(quantity * 1.25) FILTER (WHERE item_id > 1), stddev(quantity / 3.0::float8), var_pop(quantity::real) FROM lines WHERE purchase_id < 30 GROUP BY n ORDER BY n
SELECT stddev(total), var_pop(total), stddev(cost::float8) FROM purchases p JOIN goods g ON g.id = gift_id WHERE p.id = 2
SELECT variance(total), bit_or(id), avg(id * interval '1 hour'), mode() WITHIN GROUP (ORDER BY id) FROM purchases WHERE id < 0
SELECT bit_and(id + 8), bit_or(id), bit_xor(id), sum(id * interval '7 hours'), avg(id * interval '1 day') FROM purchases WHERE id < 7
SELECT n, percentile_cont(0.3) WITHIN GROUP (ORDER BY quantity), percentile_disc(ARRAY[0.1, 0.9]) WITHIN GROUP (ORDER BY quantity DESC) FILTER (WHERE item_id > 1) FROM lines WHERE purchase_id < 40 GROUP BY 1 ORDER BY 1
SELECT mode() WITHIN GROUP (ORDER BY name), percentile_cont(0.5) WITHIN GROUP (ORDER BY gift_id * interval '1 min') FROM purchases p LEFT JOIN goods g ON g.id = gift_id WHERE p.id < 20
SELECT id, sum(total) OVER (ORDER BY id), avg(gift_id) OVER (ORDER BY id ROWS 2 PRECEDING), count(gift_id) OVER () FROM purchases WHERE id < 16 ORDER BY id
SELECT id, lag(total) OVER w, lead(gift_id, 2, -1) OVER w, lag(gift_id, -1, id) OVER w, first_value(gift_id) OVER w FROM purchases WHERE id < 16 WINDOW w AS (PARTITION BY id % 2 ORDER BY id DESC) ORDER BY id
SELECT id, last_value(id) OVER (w ROWS BETWEEN 3 PRECEDING AND 2 PRECEDING), nth_value(id, 2) OVER (w ROWS BETWEEN 1 FOLLOWING AND UNBOUNDED FOLLOWING) FROM purchases WHERE id < 8 WINDOW w AS (ORDER BY id) ORDER BY id
SELECT id, ntile(3) OVER (ORDER BY id), ntile(20) OVER (ORDER BY id), percent_rank() OVER (ORDER BY gift_id), cume_dist() OVER (ORDER BY gift_id DESC NULLS LAST) FROM purchases WHERE id < 12 ORDER BY id
SELECT id, sum(id) OVER (ORDER BY gift_id GROUPS BETWEEN 1 PRECEDING AND 1 FOLLOWING), max(id) OVER (ORDER BY gift_id RANGE BETWEEN CURRENT ROW AND UNBOUNDED FOLLOWING) FROM purchases WHERE id < 20 ORDER BY id
SELECT id, string_agg(id::text, ',') FILTER (WHERE id <> 3) OVER w, array_agg(gift_id) OVER w, stddev(total) OVER w, count(*) OVER (ORDER BY id ROWS BETWEEN 1 FOLLOWING AND 2 FOLLOWING) FROM purchases WHERE id < 9 WINDOW w AS (ORDER BY id ROWS 2 PRECEDING) ORDER BY id
SELECT id, sum((SELECT count(*) FROM lines WHERE purchase_id = p.id)) OVER (ORDER BY id ROWS 1 PRECEDING) FROM purchases p WHERE id < 9 ORDER BY id
SELECT n, sum(quantity), sum(sum(quantity)) OVER (ORDER BY n), rank() OVER (ORDER BY count(*) DESC) FROM lines WHERE purchase_id < 30 GROUP BY n HAVING n < 3 ORDER BY n
SELECT p.id, count(l.n), count(*) OVER () FROM purchases p JOIN lines l ON l.purchase_id = p.id WHERE p.id < 20 GROUP BY p.id ORDER BY p.id LIMIT 2
SELECT * FROM (SELECT id, sum(total) OVER (ORDER BY id) FROM purchases WHERE id < 9) s WHERE id = 4
SELECT n, item_id, grouping(n, item_id), sum(quantity), sum(n) FROM lines WHERE purchase_id < 12 GROUP BY ROLLUP (n, item_id) ORDER BY 3, 1, 2
SELECT coalesce((gift_id % 2)::text, 'all'), id > 4, count(*), rank() OVER (ORDER BY count(*)) FROM purchases WHERE id < 9 GROUP BY CUBE (gift_id % 2, id > 4) HAVING count(*) > 1 ORDER BY 1, 2, 3
SELECT n, count(*) FROM lines WHERE purchase_id < 0 GROUP BY GROUPING SETS ((n), (), ())
SELECT * FROM (SELECT n, count(*) FROM lines WHERE purchase_id < 9 GROUP BY ROLLUP (n)) s WHERE n IS NULL
SELECT gift_id FROM purchases WHERE id < 9 EXCEPT SELECT item_id FROM lines WHERE purchase_id = 3 ORDER BY 1
SELECT gift_id, 1 FROM purchases WHERE id < 9 INTERSECT SELECT nullif(item_id, 2), 1.0 FROM lines WHERE purchase_id < 4 ORDER BY 1 LIMIT 3
SELECT count(*) FROM (SELECT n, item_id FROM lines WHERE purchase_id < 9 EXCEPT SELECT id, id FROM goods WHERE id < 4) s WHERE n < 3
SELECT id, EXISTS (SELECT n FROM lines WHERE purchase_id = p.id EXCEPT SELECT 1) FROM purchases p WHERE id < 6 ORDER BY id
SELECT h, count(l.n) FROM generate_series(0, 11, 2) h LEFT JOIN lines l ON l.purchase_id = h + 1 GROUP BY 1 ORDER BY 1
SELECT d, place, name FROM generate_series(date '2024-02-27', date '2024-03-01', '1 day') WITH ORDINALITY s (d, place) JOIN goods ON id = place ORDER BY 1
SELECT id, word, s FROM goods, string_to_table(name, ' ') word, generate_subscripts(ARRAY[id, cost], 1) s WHERE id < 3 ORDER BY 1, 2, 3
SELECT id, generate_series(1, id), unnest(ARRAY[cost, 7]) * 2 FROM goods WHERE id < 4 ORDER BY 1, 2, 3 OFFSET 1
SELECT DISTINCT jsonb_array_elements(jsonb_build_array(jsonb_build_object('a', id % 2), '{}'::jsonb)) ->> 'a' FROM goods WHERE id < 4 ORDER BY 1
SELECT * FROM (SELECT id, generate_series(2, id) AS n FROM goods) s WHERE id IN (1, 4) AND n <> 3 ORDER BY 1, 2
SELECT count(*) FROM (SELECT id, regexp_split_to_table(name, 'e') FROM goods WHERE id < 3) s
SELECT id FROM purchases p WHERE id < 9 AND EXISTS (SELECT generate_series(3, cost) FROM goods WHERE id = p.gift_id) ORDER BY 1
