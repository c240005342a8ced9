-- A part of other queries: a hash for each version of a catalog row, with the type that it belongs to. It has all labels,
-- the types from $FIRST_SCANNED on, and $OLDER_TYPES. An array changes only with its element, and a row type with its relation.
SELECT owner, hashint8extended(version::text::int8, id::int8) >> 20 AS hash FROM (
    SELECT oid, oid, xmin FROM pg_type
    WHERE oid >= $FIRST_SCANNED AND typrelid = 0 AND typinput <> 'array_in'::regproc
    UNION ALL SELECT oid, oid, xmin FROM pg_type WHERE oid = ANY ($OLDER_TYPES::oid[])
    UNION ALL SELECT enumtypid, oid, xmin FROM pg_enum
) AS versions (owner, id, version)
