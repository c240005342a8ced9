-- Defaults fill what is left out, and values are fitted to their columns.
CREATE TABLE parcels (id int PRIMARY KEY, code varchar(3) NOT NULL DEFAULT 'n''a', price numeric(5,2) DEFAULT 1 + 1, tag char(2), sent date)
=> CREATE TABLE
INSERT INTO parcels VALUES (1)
=> INSERT 0 1
INSERT INTO parcels (price, id) VALUES (1.005, 2.5), (DEFAULT, '4') RETURNING *
=> (3,n'a,1.01,null,null); (4,n'a,2.00,null,null); INSERT 0 2
INSERT INTO parcels VALUES (5, 'abc   ', 3::float8, 7, '2024-02-29') RETURNING parcels.*, id * 2
=> (5,abc,3.00,7 ,2024-02-29,10); INSERT 0 1
INSERT INTO parcels VALUES (6, 'abcd')
=> ERROR 22001
INSERT INTO parcels VALUES (6, 'a', 1000)
=> ERROR 22003
INSERT INTO parcels VALUES (3000000000)
=> ERROR 22003
INSERT INTO parcels VALUES ('6'::text)
=> ERROR 42804
INSERT INTO parcels VALUES (6, NULL)
=> ERROR 23502
INSERT INTO parcels DEFAULT VALUES
=> ERROR 23502
INSERT INTO parcels VALUES (6), (6), (NULL)
=> ERROR 23505
INSERT INTO parcels VALUES (6), (7, 'a')
=> ERROR 42601
INSERT INTO parcels (id) VALUES (6, 'a')
=> ERROR 42601
INSERT INTO parcels (id, code) VALUES (6)
=> ERROR 42601
INSERT INTO parcels (id, id) VALUES (6, 6)
=> ERROR 42701
INSERT INTO parcels (weight) VALUES (6)
=> ERROR 42703
INSERT INTO parcels VALUES (id)
=> ERROR 42703
INSERT INTO parcels VALUES (count(*))
=> ERROR 42803
INSERT INTO parcels VALUES ($1)
=> ERROR 42P02
INSERT INTO nowhere VALUES (1)
=> ERROR 42P01

-- From a query, which never sees the rows that it adds.
INSERT INTO parcels SELECT g, g::text, g / 4.0, NULL, '2024-01-01' FROM generate_series(20, 10, -5) g WHERE g <> 15 RETURNING *
=> (20,20,5.00,null,2024-01-01); (10,10,2.50,null,2024-01-01); INSERT 0 2
INSERT INTO parcels (id, sent) SELECT id + 100, '2025-01-01' FROM parcels
=> INSERT 0 6
INSERT INTO parcels SELECT max(id) + 1 FROM parcels RETURNING id
=> (121); INSERT 0 1
INSERT INTO parcels SELECT n FROM generate_series(200, 299) AS s(n) ORDER BY n DESC LIMIT 2 RETURNING id
=> (299); (298); INSERT 0 2
INSERT INTO parcels SELECT 300 WHERE NOT EXISTS (SELECT FROM parcels WHERE id = 300)
=> INSERT 0 1
INSERT INTO parcels VALUES ((SELECT count(*) FROM parcels) + 1000) RETURNING id
=> (1016); INSERT 0 1
INSERT INTO parcels SELECT generate_series(2000, 2002)
=> INSERT 0 3
SELECT g FROM generate_series(9223372036854775806, 9223372036854775807) g
=> (9223372036854775806); (9223372036854775807); SELECT 2
SELECT * FROM generate_series(1, 3, 0)
=> ERROR 22023

-- ON CONFLICT.
CREATE TABLE stock (item int PRIMARY KEY, count int NOT NULL)
=> CREATE TABLE
INSERT INTO stock VALUES (1, 10), (2, 20), (1, 30) ON CONFLICT DO NOTHING RETURNING *
=> (1,10); (2,20); INSERT 0 2
INSERT INTO stock AS s VALUES (1, 1), (3, 3) ON CONFLICT (item) DO UPDATE SET count = s.count + excluded.count RETURNING *
=> (1,11); (3,3); INSERT 0 2
INSERT INTO stock VALUES (1, 5), (2, 50) ON CONFLICT ON CONSTRAINT stock_pkey DO UPDATE SET count = excluded.count WHERE stock.count < excluded.count RETURNING *
=> (2,50); INSERT 0 1
INSERT INTO stock VALUES (3, 0) ON CONFLICT (item) DO UPDATE SET item = 4 RETURNING *
=> (4,3); INSERT 0 1
INSERT INTO stock VALUES (4, 0) ON CONFLICT (item) DO UPDATE SET item = 1
=> ERROR 23505
INSERT INTO stock VALUES (9, 1), (9, 2) ON CONFLICT (item) DO UPDATE SET count = 0
=> ERROR 21000
INSERT INTO stock VALUES (1, 1), (1, 2) ON CONFLICT (item) DO UPDATE SET count = 0
=> ERROR 21000
INSERT INTO stock VALUES (1, 1) ON CONFLICT (item) DO UPDATE SET count = count + 1
=> ERROR 42702
INSERT INTO stock VALUES (1, 1) ON CONFLICT (count) DO NOTHING
=> ERROR 42P10
INSERT INTO stock VALUES (1, 1) ON CONFLICT DO UPDATE SET count = 0
=> ERROR 42601
SELECT * FROM stock ORDER BY item
=> (1,11); (2,50); (4,3); SELECT 3

-- Sizes.
CREATE TABLE notes (title text PRIMARY KEY, body text)
=> CREATE TABLE
INSERT INTO notes VALUES ('big', repeat('x', 16000000)) RETURNING length(body)
=> (16000000); INSERT 0 1
UPDATE notes SET body = body || body
!> ERROR 54000
INSERT INTO notes VALUES (repeat('k', 9000))
!> ERROR 54000
