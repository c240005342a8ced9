-- For unseen_names.rs: the tables that may have been excluded by $ENTRY, which is a schema, a name and the oids that have had it.
-- A table's system columns keep the transaction that made it. A new name or schema writes its row type, and a detachment
-- writes its other columns.
WITH entry AS (
    SELECT schema::name, name::name, holders::oid[] FROM (VALUES ($ENTRY)) AS entry (schema, name, holders)
), excluded AS MATERIALIZED (
    SELECT DISTINCT relkind, ARRAY(SELECT attname FROM pg_attribute WHERE attrelid = class.oid AND attnum > 0 AND NOT attisdropped) AS columns
    FROM entry, pg_class AS class JOIN pg_namespace ON pg_namespace.oid = relnamespace
    WHERE class.oid = ANY (holders) OR (nspname, relname) = (schema, name)
), altered AS MATERIALIZED (
    SELECT class.oid, relname, relnamespace, type.xmin <> made.xmin AS is_renamed,
        ARRAY(SELECT attname FROM pg_attribute WHERE attrelid = class.oid AND attnum > 0 AND NOT attisdropped) AS columns
    FROM pg_class AS class JOIN pg_type AS type ON type.oid = reltype
        JOIN pg_attribute AS made ON (made.attrelid, made.attnum) = (class.oid, -1)
        JOIN pg_attribute AS first ON (first.attrelid, first.attnum) = (class.oid, 1)
    WHERE relkind IN ('r', 'p') AND relpersistence <> 't' AND NOT relispartition AND (type.xmin <> made.xmin OR first.xmin <> made.xmin)
)
SELECT coalesce(json_agg(json_build_array(altered.oid::int8, nspname, relname, has_its_index)), '[]')
FROM altered JOIN pg_namespace ON pg_namespace.oid = relnamespace, entry, LATERAL (
    -- PostgreSQL names a key's index for its table, and does not rename it with that.
    SELECT is_renamed AND EXISTS (
        SELECT FROM pg_index JOIN pg_class AS index ON index.oid = indexrelid
        WHERE indrelid = altered.oid AND regexp_replace(index.relname, '_pkey[0-9]*$', '') = name
    )
) AS _ (has_its_index)
WHERE has_its_index OR EXISTS (SELECT FROM excluded WHERE altered.columns = excluded.columns AND (is_renamed OR relkind = 'p'))
