-- The database's own functions and operators that have the name of a built-in one, and whose arguments a replica could supply.
-- It has the functions of PostgreSQL 15 whatever the source's version, and can give a row or an opaque value to one that takes any type.
-- Replicas do what those of citext do, and pgcrypto's gen_random_uuid is the built-in one.
WITH RECURSIVE own AS (
    SELECT 'pg_proc'::regclass AS catalog, oid, proname AS name, proargtypes::oid[] AS types,
        pronargs - pronargdefaults AS required, provariadic
    FROM pg_proc AS it
    WHERE oid >= $FIRST_OWN AND (
        proname IN (SELECT proname FROM pg_proc WHERE oid < $FIRST_OWN)
        OR proname IN ('regexp_count', 'regexp_instr', 'regexp_like', 'regexp_substr')
    )
    UNION ALL
    SELECT 'pg_operator'::regclass, oid, oprname, array_remove(ARRAY[oprleft, oprright], 0::oid), 1 + (oprleft <> 0)::int, 0::oid
    FROM pg_operator AS it
    WHERE oid >= $FIRST_OWN AND EXISTS (SELECT FROM pg_operator WHERE oprname = it.oprname AND oid < $FIRST_OWN)
), argument AS (
    SELECT catalog, oid, place, CASE WHEN provariadic <> 0 AND place = cardinality(types) THEN provariadic ELSE type END AS type
    FROM own, unnest(types) WITH ORDINALITY AS listed (type, place)
    UNION ALL
    SELECT catalog, argument.oid, place, (SELECT typbasetype FROM pg_type WHERE pg_type.oid = type) FROM argument
    WHERE (SELECT typtype = 'd' FROM pg_type WHERE pg_type.oid = type)
), base AS (
    SELECT catalog, argument.oid, place, CASE WHEN it.typcategory = 'A' AND inmost.typtype = 'd' THEN 2277 ELSE type::int8 END AS type,
        inmost.oid < $FIRST_OWN OR inmost.typtype IN ('e', 'd') OR inmost.typname = 'citext' AS may_be_known
    FROM argument,
        LATERAL (SELECT * FROM pg_type WHERE oid = type AND typtype <> 'd' LIMIT 1) AS it,
        LATERAL (SELECT * FROM pg_type WHERE oid = CASE it.typcategory WHEN 'A' THEN it.typelem ELSE it.oid END LIMIT 1) AS inmost
)
SELECT coalesce(json_agg(json_build_object(
    'name', name, 'arguments', coalesce(arguments, '{}'), 'required', required, 'is_variadic', provariadic <> 0
)), '[]')
FROM own LEFT JOIN (
    SELECT catalog, oid, array_agg(type ORDER BY place) AS arguments, min(place) FILTER (WHERE NOT may_be_known) AS first_opaque
    FROM base GROUP BY catalog, oid
) AS resolved USING (catalog, oid)
WHERE (coalesce(first_opaque > required, true) OR EXISTS (
    -- record, "any", anyelement and anycompatible
    SELECT FROM pg_proc WHERE proname = name AND pg_proc.oid < $FIRST_OWN AND proargtypes::oid[] && '{2249, 2276, 2283, 5077}'::oid[]
)) AND NOT EXISTS (
    SELECT FROM pg_depend JOIN pg_extension ON pg_extension.oid = refobjid
    WHERE classid = catalog AND objid = own.oid AND deptype = 'e' AND extname IN ('citext', 'pgcrypto')
)
