-- The given name alone if a table has such a column, or else the names of all columns that are about as long.
WITH columns AS MATERIALIZED (
    SELECT DISTINCT attname FROM pg_attribute JOIN pg_class ON pg_class.oid = attrelid
    WHERE attnum > 0 AND relkind IN ('r', 'p', 'f', 'm') AND relpersistence <> 't'
        AND relnamespace NOT IN (SELECT oid FROM pg_namespace WHERE nspname IN ('pg_catalog', 'information_schema'))
)
SELECT to_json(CASE WHEN EXISTS (SELECT FROM columns WHERE attname = $NAME::name) THEN ARRAY[$NAME] ELSE ARRAY(
    SELECT attname::text FROM columns WHERE abs(length(attname) - length($NAME::name)) <= 2 ORDER BY attname
) END)
