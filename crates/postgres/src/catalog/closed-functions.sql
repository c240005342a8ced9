-- The built-in functions that initdb left open to all and that no longer are: a ClosedFunction for each way to invoke one.
WITH closed AS MATERIALIZED (
    SELECT oid, proname, proargtypes::oid[]::int8[] AS types, provariadic = 0 AND pronargdefaults = 0 AS has_fixed_arity, grantees
    FROM pg_proc, LATERAL (SELECT ARRAY(SELECT grantee::int8 FROM aclexplode(nullif(proacl, '{}')) ORDER BY 1)) AS listed (grantees)
    WHERE oid < $FIRST_OWN AND proacl IS NOT NULL AND 0 <> ALL (grantees)
        AND oid NOT IN (SELECT objoid FROM pg_init_privs WHERE classoid = 'pg_proc'::regclass)
)
SELECT coalesce(json_agg(ways), '[]') FROM (
    SELECT proname, json_build_object('Call', json_build_object(
        'overloads', (SELECT count(*) FROM pg_proc WHERE proname = closed.proname AND oid < $FIRST_OWN),
        'has_fixed_arity', has_fixed_arity
    )), types, grantees
    FROM closed
    UNION ALL
    SELECT proname, json_build_object('Operator', oprname), types, grantees
    FROM closed JOIN pg_operator ON oprcode::oid = closed.oid
    UNION ALL
    SELECT proname, '"Cast"', types, grantees FROM closed JOIN pg_cast ON castfunc = closed.oid
) AS ways (name, invocation, types, executors)
