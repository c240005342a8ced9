SELECT * FROM gifts WHERE id = 9
SELECT * FROM gifts ORDER BY id DESC LIMIT 3
SELECT p.id, s.* FROM purchases p LEFT JOIN sizes s ON s.purchase_id = p.id WHERE p.id < 6 ORDER BY 1
SELECT * FROM cheap WHERE id IN (1, 2, 900) ORDER BY 1
SELECT count(*) FROM (SELECT 1 AS one FROM purchases WHERE total > 30 LIMIT 101) subquery_for_count
SELECT * FROM purchases WHERE gift_id = 3 ORDER BY id DESC LIMIT 4
SELECT * FROM goods JOIN (SELECT id, total FROM purchases) p USING (id) WHERE id = 2
SELECT * FROM goods RIGHT JOIN purchases USING (id) WHERE purchases.id IN (5, 6) ORDER BY 1
SELECT p.id, l.n, i.name FROM purchases p LEFT JOIN (lines l JOIN goods i ON i.id = l.item_id AND i.cost > 3) ON l.purchase_id = p.id WHERE p.id < 5 ORDER BY 1, 2
SELECT p.id, s.one FROM purchases p LEFT JOIN (SELECT id, 1 AS one FROM goods) s ON s.id = p.id WHERE p.id IN (5, 6) ORDER BY 1
SELECT p.id, l.n FROM purchases p, LATERAL (SELECT n FROM lines WHERE purchase_id = p.id ORDER BY n DESC LIMIT 2) l WHERE p.id < 5 ORDER BY 1, 2
WITH few (k) AS (SELECT id FROM purchases WHERE id < 4) SELECT * FROM few a JOIN few b ON b.k > a.k ORDER BY 1, 2
WITH goods AS (SELECT id + 1 AS id FROM goods WHERE id = 1) SELECT * FROM goods, public.goods g WHERE g.id = goods.id
SELECT v.*, name FROM (VALUES (2, 'b'), (7, NULL), (1.0, 'a')) v (k, label) LEFT JOIN goods ON id = k ORDER BY k
SELECT name FROM unnest(ARRAY[3, 1, 3]) WITH ORDINALITY u (k, place) JOIN goods ON id = k ORDER BY place
SELECT key, name FROM jsonb_each_text('{"a": 2, "b": 1}'::jsonb) JOIN goods ON id = value::int ORDER BY 1
SELECT id, NULL FROM goods WHERE id < 3 UNION SELECT gift_id, total FROM purchases WHERE id = 1 UNION ALL SELECT 1, NULL ORDER BY 1, 2
SELECT id FROM (SELECT id FROM purchases UNION ALL SELECT purchase_id FROM lines) u ORDER BY id DESC LIMIT 5 OFFSET 1
SELECT DISTINCT ON (purchase_id) purchase_id, n FROM lines WHERE purchase_id < 8 ORDER BY purchase_id, item_id DESC
SELECT name FROM goods WHERE id IN (SELECT item_id FROM lines WHERE purchase_id IN (3, 7)) ORDER BY 1
SELECT name FROM goods i WHERE EXISTS (SELECT 1 FROM lines WHERE purchase_id IN (3, 7) AND item_id = i.id LIMIT 1) ORDER BY 1
SELECT array_agg(gift_id ORDER BY id DESC), array_agg(DISTINCT gift_id), array_agg(id) FILTER (WHERE false) FROM purchases WHERE id < 10
SELECT string_agg(nullif(name, 'item 2'), ', ' ORDER BY cost DESC), json_object_agg(name, cost), jsonb_agg(cost) FROM goods WHERE id < 4
SELECT row_to_json(p), (SELECT coalesce(json_agg(l), '[]') FROM (SELECT n, item_id FROM lines WHERE purchase_id = p.id ORDER BY n DESC) l) FROM purchases p WHERE id IN (3, 4) ORDER BY id
SELECT json_agg(json_build_object('n', n, 'item', (SELECT to_jsonb(i.*) FROM goods i WHERE id = item_id)) ORDER BY n) FROM lines WHERE purchase_id = 3
SELECT ARRAY(SELECT n FROM lines WHERE purchase_id = p.id ORDER BY n DESC) FROM purchases p WHERE id IN (3, 4) ORDER BY id
SELECT id FROM (SELECT id, 1 / (id - 2), (SELECT count(*) FROM lines) FROM goods OFFSET 0 LIMIT 3) s WHERE id = 2
SELECT id, count(*) OVER (), count(*) OVER (ORDER BY gift_id), rank() OVER (ORDER BY gift_id DESC), dense_rank() OVER (PARTITION BY id % 2 ORDER BY id / 4) FROM purchases WHERE id < 17 ORDER BY id LIMIT 12
SELECT * FROM (SELECT purchase_id, n, row_number() OVER (PARTITION BY purchase_id ORDER BY n DESC) AS place FROM lines) s WHERE purchase_id IN (2, 3) AND n < 3 AND place <= 2 ORDER BY 1, 2
WITH RECURSIVE up (id, depth) AS (SELECT id, 0 FROM purchases WHERE id IN (100, 7) UNION ALL SELECT p.id, depth + 1 FROM up JOIN purchases p ON p.id = up.id / 3) SELECT * FROM up a JOIN up b USING (id) ORDER BY 1, 2, 3
WITH RECURSIVE ring AS ((SELECT g.* FROM goods g WHERE id = 1) UNION (SELECT g.* FROM goods g, ring WHERE g.id = ring.cost % 4 + 1)) SELECT name FROM ring WHERE id <> 2 ORDER BY 1
SELECT p.id, w.* FROM purchases p LEFT JOIN wrappings w ON w.id = p.id WHERE p.id < 4 ORDER BY 1
SELECT * FROM red_wrappings WHERE id < 5 AND colour = CAST('red'::text AS public.colour)
WITH unused AS (VALUES (1)) SELECT id, name FROM goods WHERE id = 2
SELECT name FROM goods WHERE id IN (SELECT unnest(ARRAY[gift_id, gift_id + 1]) FROM purchases WHERE id IN (8, 9)) ORDER BY 1
SELECT id, (SELECT sum(n) FROM lines WHERE purchase_id = p.id) FROM purchases p WHERE id < 3000 ORDER BY gift_id, total DESC LIMIT 3 OFFSET 2
SELECT p.id, total, count(n), array_agg((SELECT name FROM goods WHERE id = item_id) ORDER BY n) FROM purchases p LEFT JOIN lines ON purchase_id = p.id GROUP BY p.id HAVING count(n) <> 2 ORDER BY p.id DESC LIMIT 6 OFFSET 2
SELECT p.id, sum(n) FROM purchases p JOIN lines ON purchase_id = p.id WHERE p.id > 5995 GROUP BY p.id, gift_id ORDER BY 1, 2 LIMIT 20
SELECT max(id) - min(id), min(id) FROM purchases HAVING max(id) > 0
SELECT min(n), max(n) FROM lines WHERE purchase_id = 4
SELECT p.*, name FROM purchases p LEFT JOIN goods g ON g.id = gift_id ORDER BY p.id LIMIT 2 OFFSET 300
