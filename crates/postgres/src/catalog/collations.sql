-- Every collation that this database can use. The catalog's columns differ between versions, so they are read as JSON.
SELECT json_agg(json_build_object(
    'name', CASE WHEN nspname = 'pg_catalog' THEN collname::text ELSE nspname || '.' || collname END,
    'in_sql', format('%I.%I', nspname, collname),
    'oid', known.oid::int8,
    'provider', coalesce(fields ->> 'datlocprovider', fields ->> 'collprovider', 'c'),
    'locale', coalesce(
        fields ->> 'datlocale', fields ->> 'daticulocale', fields ->> 'datcollate',
        fields ->> 'colllocale', fields ->> 'colliculocale', fields ->> 'collcollate'
    ),
    'ctype', coalesce(fields ->> 'datctype', fields ->> 'collctype'),
    'rules', coalesce(fields ->> 'daticurules', fields ->> 'collicurules'),
    'is_deterministic', collisdeterministic
) ORDER BY known.oid)
FROM pg_collation AS known
JOIN pg_namespace AS schema ON schema.oid = collnamespace
JOIN pg_database AS database ON datname = current_database(),
LATERAL (SELECT CASE WHEN collprovider = 'd' THEN to_jsonb(database) ELSE to_jsonb(known) END AS fields) AS described
WHERE collencoding IN (-1, encoding) AND NOT pg_is_other_temp_schema(collnamespace)
