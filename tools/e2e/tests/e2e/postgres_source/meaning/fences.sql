-- Every tenth answer is no number.
WITH c AS MATERIALIZED (SELECT answers.* FROM answers JOIN questions USING (id) WHERE is_number) SELECT count(*) FROM c WHERE answer::int > 5
WITH c AS MATERIALIZED (SELECT answers.* FROM answers JOIN questions USING (id) WHERE is_number) SELECT count(*) FROM c WHERE id < 50 AND 100 / (id % 10) > 20 AND answer <> '9'
WITH c AS MATERIALIZED (SELECT * FROM answers WHERE answer <> 'none') SELECT count(*) FROM c WHERE answer::int > 5
WITH c AS (SELECT answers.* FROM answers JOIN questions USING (id) WHERE is_number) SELECT count(*) FROM c a JOIN c b USING (id) WHERE a.answer::int > 5
WITH c AS (SELECT answers.* FROM answers JOIN questions USING (id) WHERE is_number), d AS (SELECT max(id) FROM c) SELECT count(*) FROM c, d WHERE answer::int > 5
WITH c AS (SELECT answers.*, random() FROM answers JOIN questions USING (id) WHERE is_number) SELECT count(*) FROM c WHERE answer::int > 5
SELECT count(*) FROM (SELECT answers.* FROM answers JOIN questions USING (id) WHERE is_number OFFSET 0) c WHERE answer::int > 5
SELECT count(*) FROM (SELECT answers.* FROM answers JOIN questions USING (id) WHERE is_number OFFSET NULL) c WHERE answer::int > 5
SELECT count(*) FROM (SELECT answers.* FROM answers JOIN questions USING (id) WHERE is_number LIMIT ALL) c WHERE answer::int > 5
SELECT count(*) FROM (SELECT answers.* FROM answers JOIN questions USING (id) WHERE is_number LIMIT NULL) c WHERE answer::int > 5
SELECT count(*) FROM numbers WHERE answer::int > 5
SELECT count(*) FROM (SELECT id, answer FROM answers EXCEPT SELECT id, 'none' FROM answers) c WHERE answer::int > 5
SELECT count(*) FROM (SELECT id, answer FROM answers EXCEPT ALL SELECT id, 'none' FROM answers) c WHERE answer::int > 5
SELECT count(*) FROM (SELECT id, answer FROM answers EXCEPT SELECT id, 'none' FROM answers UNION SELECT answers.* FROM answers JOIN questions USING (id) WHERE is_number) c WHERE answer::int > 5
SELECT count(*) FROM ((SELECT answers.* FROM answers JOIN questions USING (id) WHERE is_number LIMIT 500) INTERSECT SELECT answers.* FROM answers JOIN questions USING (id) WHERE is_number) c WHERE answer::int > 5
SELECT count(*) FROM (SELECT * FROM answers ORDER BY answer FETCH FIRST 50 ROWS WITH TIES) c WHERE answer::int > 5
SELECT count(*) FROM (SELECT DISTINCT ON (id / 11) * FROM answers ORDER BY id / 11, answer) c WHERE answer::int > 5
SELECT count(*) FROM (SELECT answer FROM answers JOIN questions USING (id) WHERE is_number GROUP BY ROLLUP (answer)) c WHERE answer::int > 5
SELECT count(*) FROM (SELECT answer, row_number() OVER () FROM answers JOIN questions USING (id) WHERE is_number) c WHERE answer::int > 5
SELECT n, answer FROM items, LATERAL (SELECT * FROM answers WHERE id > n ORDER BY answer LIMIT 1) c WHERE answer::int > 5 ORDER BY n
SELECT count(*) FROM items, LATERAL (SELECT answers.* FROM answers JOIN questions USING (id) WHERE is_number AND id > n OFFSET 0) c WHERE answer::int > 5

-- The condition cannot fail, but would if it took in the column that it names.
WITH c AS MATERIALIZED (SELECT id, answer::int AS n FROM answers JOIN questions USING (id) WHERE is_number) SELECT count(*) FROM c WHERE n > 5
SELECT count(*) FROM (SELECT id, answer::int AS n FROM answers JOIN questions USING (id) WHERE is_number UNION ALL SELECT 0, 0 OFFSET 0) c WHERE n IS NOT NULL

-- The condition is a join's, or stands further up.
SELECT count(*) FROM numbers JOIN items ON answer::int = n
SELECT count(*) FROM numbers JOIN items ON answer::int > n
SELECT count(*) FROM numbers a JOIN answers b USING (id) JOIN items ON a.answer::int = n
SELECT count(*) FROM numbers WHERE answer::int IN (SELECT n FROM items)
SELECT count(*) FROM items WHERE EXISTS (SELECT FROM numbers WHERE answer::int = n AND answer::int > 1)
SELECT count(*) FROM (SELECT answer FROM numbers GROUP BY answer HAVING answer::int > 5) c

-- A fence keeps the order of sorted rows.
SELECT id FROM answers ORDER BY answer, id OFFSET 0
SELECT id FROM (SELECT answers.* FROM answers JOIN questions USING (id) WHERE is_number ORDER BY id DESC OFFSET 0) c WHERE answer::int > 95
WITH c AS MATERIALIZED (SELECT id FROM prices ORDER BY code) SELECT md5(string_agg(id::text, ',')) FROM c
WITH c AS MATERIALIZED (SELECT id FROM prices ORDER BY code) SELECT id FROM c LIMIT 3
SELECT n, (SELECT id FROM (SELECT id FROM answers WHERE id > n ORDER BY id OFFSET 0) c LIMIT 1) FROM items ORDER BY n
SELECT n, id FROM items, LATERAL ((SELECT id FROM answers WHERE id > n ORDER BY -id OFFSET 0) LIMIT 1) c ORDER BY n
