-- Changes with any catalog row that schemas.sql reads for $TABLES. With it go the transactions that it cannot see.
PREPARE fingerprint AS
SELECT json_build_array(
    concat(count(*), ' ', sum(hashint8(xmin::text::int8))),
    pg_snapshot_xmax(pg_current_snapshot())::text::int8,
    ARRAY(SELECT pg_snapshot_xip(pg_current_snapshot())::text::int8)
) FROM (
    SELECT xmin FROM pg_class WHERE oid = ANY ($TABLES::oid[] || $HEAPS::oid[])
    UNION ALL SELECT xmin FROM pg_attribute WHERE attrelid = ANY ($TABLES::oid[]) AND attnum > 0
    UNION ALL SELECT xmin FROM pg_constraint WHERE conrelid = ANY ($TABLES::oid[])
    UNION ALL SELECT xmin FROM pg_inherits
    UNION ALL SELECT xmin FROM pg_namespace
    UNION ALL SELECT xmin FROM pg_publication WHERE pubname = $PUBLICATION
    UNION ALL SELECT xmin FROM pg_publication_rel WHERE prrelid = ANY ($TABLES::oid[])
) AS versions
