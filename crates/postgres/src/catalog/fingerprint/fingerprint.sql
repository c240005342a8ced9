-- A Fingerprint of the objects from $FIRST_SCANNED on, and of the older ones of whose changes no session is told.
SELECT json_build_object(
    'relations', (
        SELECT coalesce(sum(hash), 0)
        FROM (VALUES ($FIRST_SCANNED::oid, '4294967295'::oid)) AS range (low, high), LATERAL ($RELATION_ROWS) AS rows
    ),
    'types', (SELECT coalesce(sum(hash), 0) FROM ($TYPE_ROWS) AS rows),
    'shared', ($SHARED_ROWS)
)
