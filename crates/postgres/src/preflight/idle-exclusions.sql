-- A complaint for each of $NAMES that is no table. It names the tables that differ only in their schema or their case.
WITH tables AS (
    SELECT class.oid, nspname, relname FROM pg_class AS class JOIN pg_namespace ON pg_namespace.oid = relnamespace
    WHERE relkind IN ('r', 'p', 'f', 'm') AND relpersistence <> 't' AND nspname NOT IN ('pg_catalog', 'information_schema')
)
SELECT to_json(ARRAY(
    SELECT concat('--exclude ', spelled, ' matches no table; correct it', ', perhaps to ' || (
        SELECT min(oid::regclass::text) FROM tables WHERE lower(relname) = lower(wanted_table::name)
    ))
    FROM (VALUES $NAMES) AS wanted (spelled, wanted_schema, wanted_table)
    WHERE NOT EXISTS (SELECT FROM tables WHERE nspname = wanted_schema::name AND relname = wanted_table::name)
))
