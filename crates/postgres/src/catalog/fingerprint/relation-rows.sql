-- A part of other queries: a hash for each version of a catalog row, with the relation that it belongs to, whose oid lies
-- between `low` and `high`. The rest of a relation's rows change only together with one of these.
WITH class AS MATERIALIZED (
    SELECT oid, xmin, relkind, reltype FROM pg_class
    WHERE oid BETWEEN low AND high AND relnamespace <> 'pg_toast'::regnamespace AND relpersistence <> 't'
), typed (oids) AS MATERIALIZED (
    SELECT ARRAY(SELECT oid FROM class WHERE reltype <> 0)
), with_columns (oids) AS MATERIALIZED (
    SELECT ARRAY(SELECT oid FROM class WHERE reltype <> 0 OR relkind = 'S')
)
SELECT owner, hashint8extended(version::text::int8, owner::int8 << 24 # member) >> 20 AS hash FROM (
    SELECT oid, 0::int8, xmin FROM class
    UNION ALL SELECT attrelid, attnum, xmin FROM pg_attribute WHERE attrelid = ANY ((TABLE with_columns)::oid[]) AND attnum > 0
    UNION ALL SELECT indrelid, indexrelid::int8, xmin FROM pg_index WHERE indrelid = ANY ((TABLE typed)::oid[])
    UNION ALL SELECT conrelid, oid::int8, xmin FROM pg_constraint WHERE conrelid = ANY ((TABLE typed)::oid[]) AND contype = 'f'
    UNION ALL SELECT prrelid, oid::int8, xmin FROM pg_publication_rel WHERE prrelid BETWEEN low AND high
    UNION ALL SELECT polrelid, oid::int8, xmin FROM pg_policy WHERE polrelid = ANY ((TABLE typed)::oid[])
    -- Sessions may be told of a link's change under either of its tables.
    UNION ALL SELECT inhrelid, inhparent::int8, xmin FROM pg_inherits WHERE inhrelid = ANY ((TABLE typed)::oid[])
    UNION ALL SELECT inhparent, inhrelid::int8, xmin FROM pg_inherits WHERE inhparent = ANY ((TABLE typed)::oid[])
    UNION ALL SELECT ev_class, oid::int8, xmin FROM pg_rewrite
        WHERE ev_class = ANY (ARRAY(SELECT oid FROM class WHERE relkind = 'v'))
) AS versions (owner, member, version)
