-- What psql 18 asks for \l and \d, where psql 15 asks something else or nothing.
SELECT 'orders'::regclass::oid AS oid \gset

SELECT d.datname AS "Name",
  CASE d.datlocprovider WHEN 'b' THEN 'builtin' WHEN 'c' THEN 'libc' WHEN 'i' THEN 'icu' END AS "Locale Provider",
  d.daticulocale AS "Locale", NULL AS "ICU Rules",
  CASE WHEN pg_catalog.array_length(d.datacl, 1) = 0 THEN '(none)'
    ELSE pg_catalog.array_to_string(d.datacl, E'\n') END AS "Access privileges"
FROM pg_catalog.pg_database d WHERE d.datname = 'freshet' ORDER BY 1;

SELECT true AS sametable, conname, pg_catalog.pg_get_constraintdef(r.oid, true) AS condef,
  conrelid::pg_catalog.regclass AS ontable
FROM pg_catalog.pg_constraint r WHERE r.conrelid = :'oid' AND r.contype = 'f' AND conparentid = 0 ORDER BY conname;

SELECT conname, conrelid::pg_catalog.regclass AS ontable, pg_catalog.pg_get_constraintdef(oid, true) AS condef
FROM pg_catalog.pg_constraint c
WHERE confrelid IN (SELECT pg_catalog.pg_partition_ancestors(:'oid') UNION ALL VALUES (:'oid'::pg_catalog.regclass))
  AND contype = 'f' AND conparentid = 0
ORDER BY conname;
