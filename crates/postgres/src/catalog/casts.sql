-- The database's own casts. PostgreSQL ignores those of a domain, and replicas do what those of citext do.
-- To a replica an array of a domain is just an array (2277), a name is a text (25), and an oid is a bigint (20).
WITH known AS NOT MATERIALIZED (
    SELECT oid, typcategory = 'S' AS is_string, CASE
        WHEN (SELECT typtype = 'd' FROM pg_type WHERE oid = it.typelem) THEN 2277
        WHEN oid = 'pg_catalog.name'::regtype THEN 25
        WHEN oid = 'pg_catalog.oid'::regtype THEN 20
        ELSE oid::int8
    END AS known_as
    FROM pg_type AS it WHERE typtype <> 'd'
)
SELECT coalesce(json_agg(json_build_object(
    'from', source.known_as, 'to', target.known_as, 'is_implicit', castcontext = 'i',
    'is_plain', castmethod = 'i' AND (source.is_string OR target.is_string)
)), '[]')
FROM pg_cast JOIN known AS source ON source.oid = castsource JOIN known AS target ON target.oid = casttarget
WHERE pg_cast.oid >= $FIRST_OWN AND NOT EXISTS (
    SELECT FROM pg_depend JOIN pg_extension ON pg_extension.oid = refobjid
    WHERE classid = 'pg_cast'::regclass AND objid = pg_cast.oid AND deptype = 'e' AND extname = 'citext'
)
