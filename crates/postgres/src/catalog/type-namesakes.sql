-- The schema and name of each type that has the name of an enum, of citext or of a built-in type in another schema.
SELECT coalesce(json_agg(json_build_array(nspname, typname)), '[]')
FROM pg_type JOIN pg_namespace ON pg_namespace.oid = typnamespace
WHERE nspname !~ '^pg_temp' AND typname IN (
    SELECT typname FROM pg_type GROUP BY typname HAVING count(*) > 1 AND bool_or(
        typtype = 'e' OR typname = 'citext' OR typnamespace = 'pg_catalog'::regnamespace AND typcategory <> 'A'
    )
)
