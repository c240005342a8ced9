-- The database's own collations, named as in collations.sql.
SELECT coalesce(json_agg(json_build_array(concat(nullif(nspname, 'pg_catalog') || '.', collname), own.oid::int8)), '[]')
FROM pg_collation AS own JOIN pg_namespace ON pg_namespace.oid = collnamespace
WHERE own.oid >= $FIRST_OWN AND nspname !~ '^pg_temp'
    AND collencoding IN (-1, (SELECT encoding FROM pg_database WHERE datname = current_database()))
