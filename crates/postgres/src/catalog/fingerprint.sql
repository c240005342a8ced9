-- Changes with any catalog row that schemas.sql reads, given that it found $TABLES with $ROW_TYPES within them, or that the
-- overrides rest on. With it goes its snapshot.
--
-- A table's own row also changes with its files. Its row type's does not, and does with its name.
PREPARE fingerprint AS
WITH class AS (
    SELECT oid, xmin, relkind, reltype FROM pg_class WHERE relkind <> 't' AND relpersistence <> 't'
)
SELECT json_build_array(json_build_object('all', concat(definitions, ' ', (
    SELECT concat(count(*), ' ', sum(hashint8extended(xmin::text::int8, oid::int8))) FROM class
), ' ', (
    -- An index becomes valid, or ceases to be, with no new row in pg_class.
    SELECT concat(count(*), ' ', sum(hashint8extended(xmin::text::int8, indexrelid::int8))) FROM pg_index
    WHERE NOT indisvalid AND indrelid = ANY ($TABLES::oid[])
)), 'of_definitions', definitions), $SNAPSHOT)
FROM (SELECT concat(count(*), ' ', sum(hashint8extended(version::text::int8, id::int8))) FROM (
    SELECT oid, xmin FROM class WHERE relkind NOT IN ('r', 'p', 'm', 'i')
    UNION ALL SELECT attrelid, xmin FROM pg_attribute
        WHERE attrelid = ANY ($TABLES::oid[] || $ROW_TYPES::oid[] || ARRAY(SELECT oid FROM class WHERE relkind IN ('c', 'v')))
            AND attnum > 0
    UNION ALL SELECT indexrelid, xmin FROM pg_index WHERE indisunique AND indrelid = ANY ($TABLES::oid[])
    UNION ALL SELECT inhrelid, xmin FROM pg_inherits
    UNION ALL SELECT oid, xmin FROM pg_enum
    UNION ALL SELECT oid, xmin FROM pg_type WHERE oid >= 16384 AND typrelid = 0 AND typelem = 0
    UNION ALL SELECT pg_type.oid, pg_type.xmin FROM class JOIN pg_type ON pg_type.oid = reltype WHERE class.oid >= 16384
    UNION ALL SELECT oid, xmin FROM pg_proc WHERE oid >= 16384
    UNION ALL SELECT oid, xmin FROM pg_operator WHERE oid >= 16384
    UNION ALL SELECT oid, xmin FROM pg_rewrite WHERE oid >= 16384
    UNION ALL SELECT oid, xmin FROM pg_cast WHERE oid >= 16384
    UNION ALL SELECT oid, xmin FROM pg_publication_rel
    UNION ALL SELECT oid, xmin FROM $LISTED_SCHEMAS AS listed
    UNION ALL $SHARED_ROWS
) AS versions (id, version)) AS summed (definitions)
