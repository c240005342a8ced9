-- A complaint for each of $NAMES that no table has a column of. It names a column that differs only in its case.
WITH columns AS MATERIALIZED (
    SELECT DISTINCT attname FROM pg_attribute JOIN pg_class ON pg_class.oid = attrelid
    WHERE attnum > 0 AND relkind IN ('r', 'p', 'f', 'm') AND relpersistence <> 't'
        AND relnamespace NOT IN (SELECT oid FROM pg_namespace WHERE nspname IN ('pg_catalog', 'information_schema'))
)
SELECT to_json(ARRAY(
    SELECT concat('--exclude-columns ', spelled, ' matches no column', coalesce('; perhaps you mean ' || (
        SELECT min(quote_literal(quote_ident(attname))) FROM columns WHERE lower(attname) = lower(wanted::name)
    ), '; correct it, or write ' || quote_literal('*.' || spelled) || ' for one that is yet to come'))
    FROM (VALUES $NAMES) AS wanted (spelled, wanted)
    WHERE NOT EXISTS (SELECT FROM columns WHERE attname = wanted::name)
))
