-- The Outline of shards.rs. A relation begins a shard if its oid says so, so one that comes or goes moves no other boundary.
-- So does a function, the likelier the longer its body.
SELECT json_build_object(
    'lows', '{0, 16384}'::int8[] || ARRAY(
        SELECT oid::int8 FROM pg_class WHERE oid > 16384 AND hashoid(oid) & 255 = 0 AND relpersistence <> 't'
        UNION SELECT oid::int8 FROM pg_proc WHERE oid > 16384 AND hashoid(oid) & 524287 < 1024 + octet_length(prosrc) ORDER BY 1
    ),
    'version', version(),
    'schemas', (SELECT json_object_agg(oid, hashname(nspname)) FROM pg_namespace),
    'roles', (SELECT json_object_agg(oid, hashname(rolname)) FROM pg_roles),
    'default_partitions', (
        SELECT coalesce(json_object_agg(partdefid, (
            SELECT sum(hashint8(xmin::text::int8)) FROM pg_inherits WHERE inhparent = partrelid
        )), '{}') FROM pg_partitioned_table WHERE partdefid <> 0
    ),
    'views', (SELECT coalesce(json_object_agg(oid, digest), '{}') FROM (
$VIEWS
    ) AS views)
)
