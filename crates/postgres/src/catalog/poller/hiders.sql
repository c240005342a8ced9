-- A part of stirrings.rs. Whether the index of $CATALOG by $NAME and $SCHEMA has an entry with no row, under the name of an object
-- for which $MAY_BE_HIDDEN holds, in a schema that has no such object of that name. Those schemas lie in the gaps between the others.
SELECT counts[3] - counts[1] <> counts[2] FROM (
    SELECT ARRAY[$MET, (
        SELECT count(*) FROM unnest(names, lows, highs) AS gap (name, low, high),
            LATERAL (SELECT FROM $CATALOG WHERE $NAME = name AND $SCHEMA > low AND $SCHEMA < high OFFSET 0) AS found
    ), $MET] AS counts
    FROM (
        WITH held (name, schema) AS MATERIALIZED (SELECT $NAME, $SCHEMA FROM $CATALOG WHERE $MAY_BE_HIDDEN)
        SELECT array_agg(name), array_agg(low), array_agg(high) FROM (
            SELECT name, lag(schema, 1, 0::oid) OVER (PARTITION BY name ORDER BY schema) AS low, schema AS high
            FROM (TABLE held UNION ALL SELECT DISTINCT name, '4294967295'::oid FROM held) AS bounds
        ) AS gaps WHERE high > 'pg_catalog'::regnamespace
    ) AS gaps (names, lows, highs) OFFSET 0
) AS counted
