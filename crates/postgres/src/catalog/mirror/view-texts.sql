-- The oid, schema, name, options and query of each view among $RELATIONS, and the functions that it calls. The policies of a
-- table follow in the same form, as ../views.sql lists them. In place of a query they have JSON.
SELECT class.oid, nspname::text, relname::text, concat(reloptions), concat(pg_get_viewdef(class.oid)), to_json(ARRAY(
    SELECT refobjid::int8 FROM pg_depend
    WHERE classid = 'pg_rewrite'::regclass AND refclassid = 'pg_proc'::regclass
        AND objid = (SELECT oid FROM pg_rewrite WHERE ev_class = class.oid AND rulename = '_RETURN')
    ORDER BY 1
))::text
FROM pg_class AS class JOIN pg_namespace ON pg_namespace.oid = relnamespace
WHERE relkind = 'v' AND class.oid = ANY ($RELATIONS)
UNION ALL
SELECT polrelid, '', polrelid::text, '', json_agg(json_build_object(
    'roles', polroles::int8[], 'is_permissive', polpermissive, 'condition', concat(pg_get_expr(polqual, polrelid)),
    'calls', ARRAY(
        SELECT refobjid::int8 FROM pg_depend
        WHERE classid = 'pg_policy'::regclass AND objid = pg_policy.oid AND refclassid = 'pg_proc'::regclass ORDER BY 1
    )
) ORDER BY polname)::text, ''
FROM pg_policy WHERE polrelid = ANY ($RELATIONS) AND polcmd IN ('r', '*') AND polqual IS NOT NULL GROUP BY polrelid
