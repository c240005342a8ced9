-- For unseen_names.rs: the table that $ENTRY names, with its partitions. Unlike pg_partition_tree, this waits for no lock.
WITH RECURSIVE named AS (
    SELECT class.oid FROM (VALUES ($ENTRY)) AS entry (schema, name), pg_class AS class
        JOIN pg_namespace ON pg_namespace.oid = relnamespace
    WHERE (nspname, relname) = (schema::name, name::name) AND relkind IN ('r', 'p')
    UNION
    SELECT class.oid FROM named JOIN pg_inherits ON inhparent = named.oid JOIN pg_class AS class ON class.oid = inhrelid
    WHERE relispartition
)
SELECT coalesce(json_agg(oid::int8), '[]') FROM named
