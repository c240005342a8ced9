CREATE TABLE prices (id int PRIMARY KEY, price int, code text);
INSERT INTO prices SELECT g, 10 * g, md5(g::text) FROM generate_series(1, 30000) g;
CREATE VIEW price_or_default AS SELECT price FROM prices WHERE code = md5('29000') UNION ALL SELECT -1;
CREATE TABLE items (n int PRIMARY KEY);
INSERT INTO items VALUES (1), (2), (3);

CREATE TABLE questions (id int PRIMARY KEY, is_number bool);
INSERT INTO questions SELECT g, g % 10 <> 0 FROM generate_series(1, 100) g;
CREATE TABLE answers (id int PRIMARY KEY, answer text);
INSERT INTO answers SELECT id, CASE WHEN is_number THEN id::text ELSE 'none' END FROM questions;
CREATE VIEW numbers AS SELECT answers.* FROM answers JOIN questions USING (id) WHERE is_number OFFSET 0;

CREATE TABLE orders (id int PRIMARY KEY, total int, items int);
INSERT INTO orders VALUES (1, 90, 3), (2, 0, 0), (3, 500, 2);
CREATE TABLE bands (name text PRIMARY KEY, low int);
INSERT INTO bands VALUES ('cheap', 0), ('dear', 100);

CREATE TABLE scores (id int PRIMARY KEY, score float8);
INSERT INTO scores SELECT g, g / 10.0 FROM generate_series(0, 10) g;

CREATE TABLE parts (id int PRIMARY KEY, sizes jsonb, label text);
INSERT INTO parts VALUES (1, '{"id": 1, "größe": 4, "length": 5, "box": {"éé": 1, "abc": 2}}', 'größe');
