-- Earlier versions fail for these.
SELECT 'null'::jsonb::int, 'null'::jsonb::bool, 'null'::jsonb::numeric
SELECT width_bucket(10.5::float8, -1.797e308, 1.797e308, 2)
?SELECT 1_000
?SELECT '1_000'::int
?SELECT '0x1F'::bigint
?SELECT '1_000.5'::numeric
?SELECT interval '1 day' * 'infinity'::float8
