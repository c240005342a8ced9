-- Every assignment sees the old row.
CREATE TABLE pairs (id int PRIMARY KEY, a int NOT NULL, b int DEFAULT 7)
=> CREATE TABLE
INSERT INTO pairs SELECT g, g, -g FROM generate_series(1, 1000) g
=> INSERT 0 1000
UPDATE pairs SET a = b, b = a WHERE id <= 2 RETURNING *
=> (1,-1,1); (2,-2,2); UPDATE 2
UPDATE pairs p SET (a, b) = (p.a + 1, DEFAULT) WHERE p.id = 3 AND b < 0 RETURNING a, b
=> (4,7); UPDATE 1
UPDATE pairs SET a = 0 WHERE id = 3 AND b < 0
=> UPDATE 0
UPDATE pairs SET a = NULL WHERE id = 3
=> ERROR 23502
UPDATE pairs SET a = 1, a = 2
=> ERROR 42601
UPDATE pairs SET c = 1
=> ERROR 42703
UPDATE pairs p SET a = 1 WHERE pairs.id = 1
=> ERROR 42P01
UPDATE pairs SET a = 1 / (id - 900)
=> ERROR 22012
SELECT sum(a), sum(b) FROM pairs
=> (500495,-500484); SELECT 1

-- A row that moves to another key is not met again.
UPDATE pairs SET id = id + 1 WHERE id > 500
=> ERROR 23505
UPDATE pairs SET id = id + 1000
=> UPDATE 1000
DELETE FROM pairs WHERE id = 1500
=> DELETE 1
UPDATE pairs SET id = id - 1 WHERE id > 1500
=> UPDATE 500
UPDATE pairs SET id = id + 5000 WHERE id IN (1002, 6002) RETURNING id
=> (6002); UPDATE 1
UPDATE pairs SET id = id WHERE id = 6002
=> UPDATE 1
DELETE FROM pairs WHERE id BETWEEN 1004 AND 1999 OR a < -2
=> DELETE 996
DELETE FROM pairs WHERE id = 1001 RETURNING a
=> (-1); DELETE 1
SELECT * FROM pairs ORDER BY id
=> (1003,4,7); (6002,-2,2); SELECT 2

-- Subqueries run first.
UPDATE pairs SET b = (SELECT max(id) FROM pairs) WHERE id IN (SELECT min(id) FROM pairs) RETURNING *
=> (1003,4,6002); UPDATE 1
UPDATE pairs SET b = (SELECT id FROM pairs)
=> ERROR 21000
DELETE FROM pairs WHERE id NOT IN (SELECT NULL::int)
=> DELETE 0
UPDATE pairs SET b = (SELECT id FROM pairs WHERE false) WHERE id = 6002 RETURNING b
=> (null); UPDATE 1

-- FOR UPDATE.
SELECT id FROM pairs WHERE a > 0 ORDER BY id LIMIT 1 FOR UPDATE
=> (1003); SELECT 1
SELECT id, b FROM pairs ORDER BY 2 DESC, id OFFSET 1 FOR UPDATE
=> (1003,6002); SELECT 1
SELECT count(*) FROM pairs FOR UPDATE
=> ERROR 0A000
SELECT id FROM pairs LIMIT -1
=> ERROR 2201W

-- A table with no key keeps equal rows apart.
CREATE TABLE events (what text)
=> CREATE TABLE
INSERT INTO events VALUES ('a'), ('a'), ('b'), (NULL)
=> INSERT 0 4
UPDATE events SET what = what || '!' WHERE what = 'a'
=> UPDATE 2
DELETE FROM events WHERE what <> 'a!'
=> DELETE 1
SELECT * FROM events ORDER BY 1
=> (a!); (a!); (null); SELECT 3

-- A read-only transaction.
BEGIN READ ONLY; DELETE FROM events WHERE false
=> BEGIN; ERROR 25006; failed
ROLLBACK; BEGIN READ ONLY; SELECT * FROM events FOR UPDATE
=> ROLLBACK; BEGIN; ERROR 25006; failed
ROLLBACK; BEGIN READ ONLY; DROP TABLE events
=> ROLLBACK; BEGIN; ERROR 25006; failed
ROLLBACK
=> ROLLBACK

-- What we lack is refused, and not passed over.
UPDATE pairs SET a = 0 FROM events WHERE what = 'none'
!> ERROR 0A000
DELETE FROM pairs USING events WHERE what = 'none'
!> ERROR 0A000
UPDATE pairs SET a = (SELECT count(*) FROM events WHERE length(what) = pairs.a) WHERE false
!> ERROR 0A000
SELECT * FROM pairs FOR UPDATE SKIP LOCKED
!> ERROR 0A000
SELECT * FROM pairs, events FOR UPDATE
!> ERROR 0A000
DELETE FROM pairs WHERE id IN (SELECT id FROM pairs WHERE false FOR UPDATE)
!> ERROR 0A000
WITH gone AS (DELETE FROM pairs WHERE false RETURNING id) SELECT * FROM gone
!> ERROR 0A000
