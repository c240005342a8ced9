-- The oid, schema and name of each function among $OIDS, and its definition but for the digest. To print a body in the
-- standard's form, the source locks that body's tables as a reader would.
SELECT routine.oid, nspname, proname, jsonb_build_object(
    'oid', routine.oid::int8, 'schema', nspname, 'name', proname,
    'language', (SELECT lanname FROM pg_language WHERE oid = prolang),
    'body', CASE WHEN prosqlbody IS NULL THEN prosrc ELSE concat(pg_get_function_sqlbody(routine.oid)) END,
    'extension', (
        SELECT extname FROM pg_depend JOIN pg_extension ON pg_extension.oid = refobjid
        WHERE classid = 'pg_proc'::regclass AND objid = routine.oid AND deptype = 'e'
    ),
    'volatility', provolatile, 'is_strict', proisstrict, 'is_security_definer', prosecdef, 'owner', proowner::int8,
    'executors', ARRAY(SELECT grantee::int8 FROM aclexplode(nullif(coalesce(proacl, acldefault('f', proowner)), '{}'))),
    'settings', coalesce(proconfig, '{}'),
    'parameters', ARRAY(
        SELECT jsonb_build_object(
            'name', concat(proargnames[place]), 'mode', coalesce(proargmodes[place], 'i'), 'type_oid', type::int8,
            'default', pg_get_function_arg_default(routine.oid, place::int)
        )
        FROM unnest(coalesce(proallargtypes, proargtypes::oid[])) WITH ORDINALITY AS listed (type, place) ORDER BY place
    ),
    'returns', prorettype::int8, 'returns_set', proretset,
    'built_in_namesakes', ARRAY(
        SELECT CASE WHEN provariadic = 0 AND pronargdefaults = 0 THEN to_jsonb(proargtypes::oid[]::int8[]) ELSE '[2276]' END
        FROM pg_proc WHERE proname = routine.proname AND pronamespace = 'pg_catalog'::regnamespace AND oid < $FIRST_OWN ORDER BY 1
    ),
    'aggregate', (
        SELECT jsonb_build_object(
            'transition', aggtransfn::text, 'is_transition_strict', (SELECT proisstrict FROM pg_proc WHERE oid = aggtransfn),
            'finish', nullif(aggfinalfn::text, '-'), 'state_type', aggtranstype::int8, 'initial_state', agginitval,
            'moving_form', CASE
                WHEN aggminvtransfn = 0 THEN NULL
                WHEN aggmfinalmodify = 'r' AND aggfinalmodify <> 'r' THEN 'InAnyFrame' ELSE 'InMovingFrame'
            END
        )
        FROM pg_aggregate WHERE aggfnoid = routine.oid AND aggkind = 'n' AND NOT aggfinalextra
    ),
    'domain_checks', (
        SELECT coalesce(jsonb_object_agg(oid, conditions), '{}') FROM (
            SELECT oid, array_agg(condition ORDER BY condition) AS conditions FROM (
                SELECT contypid, pg_get_expr(conbin, 0) FROM pg_constraint
                WHERE contypid = ANY (array_remove(types.oids, 0)) AND contype = 'c'
                UNION ALL SELECT oid, 'VALUE IS NOT NULL' FROM pg_type WHERE oid = ANY (types.oids) AND typnotnull
            ) AS checks (oid, condition) GROUP BY oid
        ) AS domains
    ),
    'calls', ARRAY(
        SELECT refobjid::int8 FROM pg_depend
        WHERE classid = 'pg_proc'::regclass AND objid = routine.oid AND refclassid = 'pg_proc'::regclass
        UNION
        SELECT refobjid::int8 FROM pg_depend
        WHERE classid = 'pg_constraint'::regclass AND refclassid = 'pg_proc'::regclass
            AND objid = ANY (ARRAY(SELECT oid FROM pg_constraint WHERE contypid = ANY (array_remove(types.oids, 0))))
        ORDER BY 1
    ),
    'types', types.described
)
FROM pg_proc AS routine
JOIN pg_namespace ON pg_namespace.oid = pronamespace,
LATERAL (
$TYPES
) AS types
WHERE routine.oid = ANY ($OIDS::oid[])
