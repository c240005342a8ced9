-- The name of each relation in public that another of the users' schemas has too.
SELECT coalesce(json_agg(relname), '[]') FROM (
    SELECT relname FROM pg_class JOIN pg_namespace ON pg_namespace.oid = relnamespace
    WHERE nspname !~ '^pg_' AND nspname <> 'information_schema'
    GROUP BY relname HAVING count(*) > 1 AND bool_or(nspname = 'public')
) AS shared
