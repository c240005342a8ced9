SELECT p.total, l.n, i.name FROM purchases p JOIN lines l ON l.purchase_id = p.id JOIN goods i ON i.id = l.item_id WHERE p.id = 7 ORDER BY l.n
SELECT l.n, p.total FROM lines l, purchases p WHERE l.purchase_id = p.id AND p.id IN (3, 7, 11) ORDER BY p.id DESC, l.n
SELECT p.id, l.n FROM purchases p JOIN lines l ON l.purchase_id = p.id WHERE p.id < 9 ORDER BY l.n DESC, p.id
SELECT p.id, i.name FROM purchases p LEFT JOIN goods i ON i.id = p.gift_id ORDER BY p.id DESC LIMIT 5 OFFSET 2
SELECT p.id, i.name FROM purchases p LEFT JOIN goods i ON i.id = p.gift_id AND p.id > 4 WHERE p.id < 9 ORDER BY 2 NULLS FIRST, 1
SELECT p.id FROM purchases p LEFT JOIN lines l ON l.purchase_id = p.id WHERE p.id < 20 AND l.n IS NULL ORDER BY 1
SELECT p.id, l.n FROM purchases p LEFT JOIN lines l ON l.purchase_id = p.id WHERE p.id < 9 AND l.n = 2 ORDER BY 1
SELECT p.id, i.id FROM purchases p LEFT JOIN goods i ON i.id = -1 WHERE p.id < 4 ORDER BY 1
SELECT p.id, i.name FROM purchases p LEFT JOIN lines l ON l.purchase_id = p.id JOIN goods i ON i.id = coalesce(l.item_id, 1) WHERE p.id < 6 ORDER BY 1, 2
SELECT * FROM purchases p JOIN goods ON goods.id = p.gift_id WHERE p.id = 2 FETCH FIRST 3 ROWS ONLY
SELECT id FROM purchases p WHERE id < 9 AND NOT EXISTS (SELECT FROM lines WHERE purchase_id = p.id) ORDER BY id
SELECT EXISTS (SELECT * FROM goods WHERE id = 3), EXISTS (SELECT 1 FROM goods), (SELECT max(id) FROM purchases)
SELECT id, (SELECT sum(quantity) FROM lines WHERE purchase_id = p.id), (SELECT name FROM goods WHERE id = gift_id) FROM purchases p WHERE id <= 5 ORDER BY id
SELECT total FROM purchases WHERE id = (SELECT min(purchase_id) FROM lines)
SELECT id, gift_id IN (SELECT nullif(item_id, 2) FROM lines WHERE purchase_id = p.id) FROM purchases p WHERE id < 12 ORDER BY id
SELECT id FROM purchases p WHERE id IN (1, 2, 3) AND EXISTS (SELECT FROM lines WHERE purchase_id = p.id AND n IN (2, 9)) AND gift_id IN (2, 5) ORDER BY 1
SELECT count(*), sum(quantity), avg(quantity), min(item_id), bool_or(n > 1) FROM lines WHERE purchase_id = 4
SELECT count(DISTINCT item_id), avg(quantity), count(*) FILTER (WHERE n > 1) FROM lines WHERE purchase_id BETWEEN 1 AND 30
SELECT p.*, count(l.n) FROM purchases p LEFT JOIN lines l ON l.purchase_id = p.id WHERE p.id < 9 GROUP BY p.id HAVING count(*) < 3 ORDER BY p.id
SELECT n, sum(quantity) FROM lines WHERE purchase_id < 30 GROUP BY 1 ORDER BY 2 DESC, 1
SELECT DISTINCT n FROM lines WHERE purchase_id < 30 ORDER BY n DESC LIMIT 2
SELECT max(n) FROM lines WHERE purchase_id = 4
SELECT max(n), 1 FROM lines WHERE purchase_id = 7 AND quantity > 0
