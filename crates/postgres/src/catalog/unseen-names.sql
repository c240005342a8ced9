-- For unseen_names.rs: the tables that may have been excluded by $ENTRY, which is a schema, a name and the oids that have had it.
-- A table's system columns keep the transaction that made it. A new name or schema writes its row type. So does a new owner,
-- which may hide an earlier rename and so counts as one. A detachment writes all its other columns.
WITH entry AS (
    SELECT schema::name, name::name, holders::oid[] FROM (VALUES ($ENTRY)) AS entry (schema, name, holders)
), excluded AS MATERIALIZED (
    SELECT DISTINCT relkind, ARRAY(SELECT attname FROM pg_attribute WHERE attrelid = class.oid AND attnum > 0 AND NOT attisdropped) AS columns
    FROM entry, pg_class AS class JOIN pg_namespace ON pg_namespace.oid = relnamespace
    WHERE class.oid = ANY (holders) OR (nspname, relname) = (schema, name)
), altered AS MATERIALIZED (
    SELECT class.oid, relname, relnamespace, relispartition, type.xmin <> made.xmin AS is_renamed,
        NOT EXISTS (SELECT FROM pg_attribute WHERE attrelid = class.oid AND attnum > 0 AND xmin = made.xmin) AS is_detached,
        ARRAY(SELECT attname FROM pg_attribute WHERE attrelid = class.oid AND attnum > 0 AND NOT attisdropped) AS columns
    FROM pg_class AS class JOIN pg_type AS type ON type.oid = reltype
        JOIN pg_attribute AS made ON (made.attrelid, made.attnum) = (class.oid, -1)
        JOIN pg_attribute AS first ON (first.attrelid, first.attnum) = (class.oid, 1)
    WHERE relkind IN ('r', 'p') AND relpersistence <> 't' AND (type.xmin <> made.xmin OR first.xmin <> made.xmin)
)
SELECT coalesce(json_agg(json_build_array(altered.oid::int8, nspname, relname, has_its_index)), '[]')
FROM altered JOIN pg_namespace ON pg_namespace.oid = relnamespace, entry, LATERAL (
    -- PostgreSQL names a key's index for its table, and does not rename it with that. A namesake in another schema has one too.
    SELECT is_renamed AND EXISTS (
        SELECT FROM pg_index JOIN pg_class AS index ON index.oid = indexrelid
        WHERE indrelid = altered.oid AND regexp_replace(index.relname, '_pkey[0-9]*$', '') = name
    )
) AS _ (has_its_index)
WHERE has_its_index OR EXISTS (
    SELECT FROM excluded WHERE altered.columns = excluded.columns AND (is_renamed OR is_detached AND relkind = 'p')
) AND (
    -- An attachment writes all columns too, so a partition must be named for the excluded table, and not for its parent.
    NOT relispartition OR starts_with(relname, name || '_') AND NOT EXISTS (
        SELECT FROM pg_inherits JOIN pg_class AS parent ON parent.oid = inhparent
        WHERE inhrelid = altered.oid AND starts_with(altered.relname, parent.relname)
    )
)
