-- A part of other queries: the types that the function `routine` names, and those within them. A composite type counts only
-- where the function names it itself, since only then is a change of it sure to be noticed.
WITH RECURSIVE named (oid) AS (
    SELECT unnest(coalesce(routine.proallargtypes, routine.proargtypes::oid[]) || routine.prorettype
        || ARRAY(SELECT aggtranstype FROM pg_aggregate WHERE aggfnoid = routine.oid))
    UNION
    SELECT inner_type
    FROM named, LATERAL (SELECT * FROM pg_type WHERE pg_type.oid = named.oid LIMIT 1) AS it,
    unnest(ARRAY[typbasetype, typelem] || ARRAY(
        SELECT atttypid FROM pg_attribute
        WHERE attrelid = typrelid AND attnum > 0 AND (SELECT relkind IN ('c', 'v') FROM pg_class WHERE pg_class.oid = typrelid)
    )) AS inner_type
    WHERE (SELECT typrelid = 0 FROM pg_type WHERE pg_type.oid = inner_type)
)
SELECT array_agg(it.oid) || array_agg(typrelid) AS oids, jsonb_object_agg(it.oid, jsonb_build_object(
    'name', jsonb_build_object(
        'oid', it.oid::int8, 'array_oid', typarray::int8, 'schema', schema, 'name', typname,
        'spelled', CASE WHEN schema IN ('public', 'pg_catalog') THEN quote_ident(typname) ELSE format('%I.%I', schema, typname) END
    ),
    'kind', CASE WHEN typrelid <> 0 AND NOT has_fields THEN 't' WHEN typinput = 'array_in'::regproc THEN 'a' ELSE typtype END,
    'category', typcategory, 'is_preferred', typispreferred,
    'is_citext', (SELECT proname = 'citextin' FROM pg_proc WHERE pg_proc.oid = typinput),
    'inner', (CASE typtype WHEN 'd' THEN typbasetype ELSE typelem END)::int8, 'modifier', typtypmod,
    'collation', (
        SELECT concat(nullif(nspname, 'pg_catalog') || '.', collname)
        FROM pg_collation JOIN pg_namespace ON pg_namespace.oid = collnamespace
        WHERE pg_collation.oid = typcollation AND typtype = 'd' AND collprovider <> 'd'
    ),
    'labels', ARRAY(
        SELECT jsonb_build_array(pg_enum.oid::int8, enumlabel) FROM pg_enum WHERE enumtypid = it.oid ORDER BY enumsortorder
    ),
    'fields', ARRAY(
        SELECT jsonb_build_object('name', attname, 'type_oid', atttypid::int8, 'modifier', atttypmod, 'collation', (
            SELECT concat(nullif(nspname, 'pg_catalog') || '.', collname)
            FROM pg_collation JOIN pg_namespace ON pg_namespace.oid = collnamespace
            WHERE pg_collation.oid = attcollation AND collprovider <> 'd'
        ))
        FROM pg_attribute WHERE attrelid = typrelid AND attnum > 0 AND NOT attisdropped AND has_fields ORDER BY attnum
    )
)) AS described,
    sum(CASE typtype WHEN 'd' THEN hashtextextended(
        concat(typnotnull, ARRAY(SELECT oid FROM pg_constraint WHERE contypid = it.oid ORDER BY oid::int8)), it.oid::int8
    ) END) AS checks
FROM named, LATERAL (
    SELECT *, (SELECT nspname FROM pg_namespace WHERE pg_namespace.oid = typnamespace) AS schema,
        (SELECT relkind IN ('c', 'v') FROM pg_class WHERE pg_class.oid = typrelid) AS has_fields
    FROM pg_type WHERE pg_type.oid = named.oid LIMIT 1
) AS it
