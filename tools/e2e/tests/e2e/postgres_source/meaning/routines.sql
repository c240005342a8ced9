-- Bodies of one expression.
SELECT twice(21), public.twice(twice(1)), other.twice(3), or_zero(NULL), or_zero(4)
SELECT id, twice(id), or_zero(boss), is_small(id) FROM people WHERE id = twice(2) OR is_small(boss) ORDER BY 1
SELECT twice(boss), twice(count(*)::int) FROM people GROUP BY twice(boss) ORDER BY 1
SELECT minus_itself(random()), minus_itself((SELECT random())) FROM people
SELECT is_before('a', 'B'), is_before('a' COLLATE "C", 'B')
SELECT id FROM people ORDER BY id LIMIT twice(1)
SET search_path = other, public; SELECT twice(3), name_of(1)
SET request.jwt.claims = '{"sub": "a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11"}'; SELECT uid()
-- Which function is meant.
SELECT kind(1), kind(1::int2), kind(1::int8), kind(1.5), kind(1::real), kind('a'), kind(NULL), kind('a'::varchar), kind(current_date)
SELECT kind(pay), kind(pay + 1), kind(mood), kind(seen), kind(tags) FROM people WHERE id = 1
SELECT torn(1, 1::int8), torn(1::int8, '1')
SELECT greet('a'), greet('a', 'bye'), greet(mood => 'sad', who => 'b'), greet('c', mood := 'fine')
SELECT total(1), total(1, 2.5), total(VARIADIC ARRAY[1, 2, 3]), total(VARIADIC parts => '{4}')
SELECT first_of(tags), first_of(ARRAY[id]), larger(id, 2.5), larger('a', 'b') FROM people ORDER BY id
SELECT round(2.345::float8, 2), round(2.5::float8)
-- Bodies that read tables.
SELECT name_of(3), name_of(99), name_there(1), shadowed(3), spent(2)
SELECT id, name_of(boss), spent(id), rank_of(id) FROM people ORDER BY id
SELECT name_of(person), count(*) FROM visits WHERE rank_of(person) < 2 GROUP BY 1 ORDER BY 1
SELECT name FROM people WHERE id IN (rank_of(4), rank_of(8)) ORDER BY 1
SELECT in_tokyo(seen), tenant() FROM people WHERE id = 1
SELECT * FROM ranked ORDER BY id
-- Sets and rows.
SELECT * FROM staff(2)
SELECT * FROM staff(2) WITH ORDINALITY AS s (a, b)
SELECT p.id, s.name FROM people p, staff(p.id) s WHERE p.id = 3 ORDER BY 2
SELECT p.id, s.name FROM people p LEFT JOIN staff(p.id) s ON true ORDER BY 1, 2
SELECT p.id, s.name FROM people p JOIN LATERAL staff(p.id) s ON s.id % 2 = 0 ORDER BY 1, 2
SELECT n, upto.upto FROM upto(2) AS n, upto(n) ORDER BY 1, 2
SELECT id, upto(boss) FROM people WHERE id < 6 ORDER BY 1, 2
SELECT * FROM top(n => 3)
SELECT top(2)
SELECT * FROM person(4), person(99) AS nobody, twice(4)
SELECT person(4), person(99), (person(5)).name, halves(5), paired(1), (paired(1)).word
SELECT low, column2, word FROM halves(7), paired(2)
SELECT * FROM loose() AS l (n int, word text) ORDER BY n
SELECT title(p), title(b.*), title(person(2)) FROM people p LEFT JOIN people b ON b.id = p.boss ORDER BY p.id
SELECT to_json(s) FROM staff(3) s
-- Aggregates.
SELECT boss, group_concat(name ORDER BY id DESC), first(mood ORDER BY id) FILTER (WHERE id > 3) FROM people GROUP BY 1 ORDER BY 1
SELECT group_concat(name) FROM people WHERE id < 0
-- PL/pgSQL.
SELECT fib(12), fib(NULL), nothing(), writes(false), by_variable(4)
SELECT loops(id) FROM people WHERE id < 8 ORDER BY id
SELECT * FROM report('glad')
SELECT * FROM chain(19)
SELECT * FROM everybody()
SELECT try_int(it) FROM unnest('{5, 0, x, -1, 99999999999}'::text[]) AS it
-- An error that is only a replica's must not be caught.
?SELECT lacks()
SELECT try_date('never'), less_one(2), lower('A'), lower(1), lower(1::int2), round(1.26, 1), round(1.26::real, 1), round(1, 1)
SELECT count(DISTINCT drawn()), min(p.title) FROM people p
?SELECT leaves_early()
?SELECT try_date('J2450001')
