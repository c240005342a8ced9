-- The database's own functions that a query or a login can call. Each has a digest that changes whenever its definition would, and
-- the oids of what that rests on. Of one in C only the signature counts, which spares an extension's thousands. It takes no lock.
-- A restored source gives out transaction ids again, so the row's xmin cannot stand for its contents.
-- The digest's upper half is its version, which leaves out the grants to single roles and the names of what the function uses.
SELECT routine.oid, nspname AS schema, proname AS name,
    proname IN (SELECT proname FROM pg_proc WHERE oid < $FIRST_OWN) AS has_built_in_namesake,
    (hashtextextended(concat_ws(' ',
        CASE prokind WHEN 'a' THEN routine.xmin END, nspname, types.checks, is_public,
        prosrc, prosqlbody, proargdefaults, proconfig, prolang, provolatile, proisstrict, prosecdef, proowner, prorettype, proretset,
        proargtypes, proallargtypes, proargmodes, proargnames
    ), routine.oid::int8) << 32) | 1 | (4294967295 & hashtextextended(
        concat_ws(' ', routine.xmin, types.described, printed.names, grantees), routine.oid::int8
    )) AS digest,
    CASE WHEN is_public THEN '{}' ELSE grantees END AS executors,
    ARRAY(SELECT DISTINCT used::int8 FROM unnest(types.oids || printed.oids) AS used WHERE used >= $FIRST_OWN) AS uses
FROM pg_proc AS routine
JOIN pg_namespace ON pg_namespace.oid = pronamespace
CROSS JOIN LATERAL (SELECT ARRAY(SELECT grantee::int8 FROM aclexplode(nullif(proacl, '{}')))) AS granted (grantees)
CROSS JOIN LATERAL (SELECT proacl IS NULL OR 0 = ANY (grantees)) AS opened (is_public)
LEFT JOIN LATERAL (
    SELECT * FROM (
$TYPES
    ) AS types
    WHERE prolang <> 13
        AND (prokind = 'a' OR $FIRST_OWN <= ANY (coalesce(proallargtypes, proargtypes::oid[]) || prorettype))
    OFFSET 0
) AS types ON true
LEFT JOIN LATERAL (
    SELECT array_agg(refobjid) AS oids, sum(hashtextextended(concat(
        refobjid, pg_describe_object(refclassid, refobjid, refobjsubid),
        CASE refclassid
            WHEN 'pg_type'::regclass THEN (SELECT sum(hashtextextended(enumlabel, oid::int8)) FROM pg_enum)
            WHEN 'pg_proc'::regclass THEN (SELECT proisstrict::int FROM pg_proc WHERE oid = refobjid)
            ELSE (SELECT sum(hashtextextended(attname, attnum)) FROM pg_attribute WHERE attrelid = refobjid AND attnum > 0)
        END
    ), refobjsubid)) AS names
    FROM pg_depend
    WHERE classid = 'pg_proc'::regclass AND objid = routine.oid
        AND prolang <> 13 AND (prosqlbody IS NOT NULL OR pronargdefaults > 0 OR prokind = 'a')
) AS printed ON true
WHERE routine.oid >= $FIRST_OWN AND prokind <> 'p' AND nspname !~ '^pg_temp_' AND nspname <> 'information_schema'
    AND NOT proargtypes::oid[] || prorettype && '{trigger, internal, cstring}'::regtype[]::oid[]
