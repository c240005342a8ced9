-- A Finding of unseen_names.rs. $ENTRY is a schema, a name and the oids that have had it. $AMONG limits the suspects' oids.
-- A table's system columns keep the transaction that made it. A new name or schema writes its row type. So does a new owner,
-- which may hide an earlier rename and so counts as one. A detachment writes all its other columns.
WITH entry AS (
    SELECT schema::name, name::name, holders::oid[] FROM (VALUES ($ENTRY)) AS entry (schema, name, holders)
), holder AS MATERIALIZED (
    SELECT class.oid, relnamespace, relname, type.xmin
    FROM entry, pg_class AS class JOIN pg_namespace ON pg_namespace.oid = relnamespace JOIN pg_type AS type ON type.oid = reltype
    WHERE (nspname, relname) = (schema, name)
), parents AS MATERIALIZED (
    SELECT DISTINCT ARRAY(SELECT attname FROM pg_attribute WHERE attrelid = class.oid AND attnum > 0 AND NOT attisdropped ORDER BY 1) AS columns
    FROM entry, pg_class AS class WHERE class.oid = ANY (holders || ARRAY(SELECT oid FROM holder)) AND relkind = 'p'
), altered AS MATERIALIZED (
    SELECT class.oid, relname, relnamespace, relispartition, type.xmin <> made.xmin AS is_renamed,
        NOT EXISTS (SELECT FROM pg_attribute WHERE attrelid = class.oid AND attnum > 0 AND xmin = made.xmin) AS has_new_columns,
        ARRAY(SELECT attname FROM pg_attribute WHERE attrelid = class.oid AND attnum > 0 AND NOT attisdropped ORDER BY 1) AS columns
    FROM pg_class AS class JOIN pg_type AS type ON type.oid = reltype
        JOIN pg_attribute AS made ON (made.attrelid, made.attnum) = (class.oid, -1)
        JOIN pg_attribute AS first ON (first.attrelid, first.attnum) = (class.oid, 1)
    WHERE class.oid $AMONG AND relkind IN ('r', 'p') AND relpersistence <> 't' AND (type.xmin <> made.xmin OR first.xmin <> made.xmin)
)
SELECT json_build_array(
    (SELECT json_build_array(oid::int8, relnamespace::int8, relname, xmin::text::int8) FROM holder),
    coalesce(json_agg(json_build_array(altered.oid::int8, nspname, relname, is_renamed, has_its_index, is_detached)), '[]')
)
FROM altered JOIN pg_namespace ON pg_namespace.oid = relnamespace, entry, LATERAL (
    -- PostgreSQL names a key's index for its table, and does not rename it with that.
    SELECT is_renamed AND EXISTS (
        SELECT FROM pg_index JOIN pg_class AS index ON index.oid = indexrelid
        WHERE indrelid = altered.oid AND regexp_replace(index.relname, '_pkey[0-9]*$', '') = name
    ),
    -- A partition has its parent's columns. An attachment writes them all too, so one that is a partition now must be
    -- named for the excluded table, and not for its parent.
    has_new_columns AND columns IN (TABLE parents) AND (
        NOT relispartition OR starts_with(relname, name || '_') AND NOT EXISTS (
            SELECT FROM pg_inherits JOIN pg_class AS parent ON parent.oid = inhparent
            WHERE inhrelid = altered.oid AND starts_with(altered.relname, parent.relname)
        )
    )
) AS _ (has_its_index, is_detached)
WHERE is_renamed OR is_detached
