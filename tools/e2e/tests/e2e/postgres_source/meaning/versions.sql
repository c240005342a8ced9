-- A vertical tab from 17 on.
SELECT btrim(' victor ', E' \t\v'), 'v' ~ e'[\v]', ascii(E'\v1'), length(E'\v1')
SELECT E'\\v', E'\\\v', '\v', $$\v$$, E'\V', E'it''s \'\v' AS "\v" -- E'\v
SELECT '[1]'::jsonb #> ARRAY[chr(11) || '0']

-- The steps changed for floats in 16, and for numerics in 16 and 18.
SELECT width_bucket(score, 0.1, 1, 3), width_bucket(score, 0.1, 1.1, 10), width_bucket(score, 1, 0, 10) FROM scores ORDER BY id
SELECT width_bucket(0::float8, -1e100, 1, 10), width_bucket(1::float8, 1e100, 0, 10)
SELECT width_bucket(0, -1e100::numeric, 1, 10), width_bucket(1, 1e100::numeric, 0, 10)
SELECT width_bucket(score::numeric, 1, 0.1, 3), width_bucket(1, 0, 3.0000000000000000000000000000001, 3) FROM scores ORDER BY id
SELECT width_bucket(1e40, 0, 3e40 + 1, 3), width_bucket(2e40, 3e40 + 1, -1, 3)

-- From 19 on they stay within 1, and a run of equal values adds nothing to a spread.
SELECT corr(x * 0.7, x), regr_r2(x * 0.7, x), corr(x * -0.7, x) FROM unnest('{0.1, 0.1, -584.99, 0.1, 0.1}'::float8[]) x
SELECT regr_sxx(x, x), regr_sxy(x * x, x) FROM unnest('{0.1, 0.1, 0.1, 0.1, 0.1, 0.10000000001}'::float8[]) x

-- 14 rounds intervals otherwise, and knows fewer fields of templates.
SELECT interval '1.5 years', interval '1.25 days', interval '0.5 seconds'
?SELECT interval '4.99 years'
?SELECT interval '0.07 decades'
?SELECT interval '7181.5 microseconds'
SELECT to_char(timestamptz '2024-01-05 12:00Z', 'OF TZH')
?SELECT to_char(timestamptz '2024-01-05 12:00Z', 'DD of MM')
?SELECT to_char(timestamptz '2024-01-05 12:00Z', 'tzh')
SET IntervalStyle = iso_8601; SELECT it, ARRAY[it], to_json(it), it::text::interval FROM unnest('{0 s, 14 mons, -1 day +02:00:00.5, -0.000001 s, 1 year -3 days 00:04}'::interval[]) AS it
