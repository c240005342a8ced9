-- The system relations that are mirrored, with their columns. A column is withheld unless every user of the source may
-- read it, and so are the parse trees of views, and the list of large objects, for their size. `pg_authid` is read
-- through `pg_roles`, which has all but the passwords.
SELECT json_object_agg(relname, json_build_object(
  'has_versions', relkind = 'r' AND has_table_privilege(class.oid, 'SELECT'), 'mirrored', json_build_object(
    'oid', class.oid::int8, 'pages', '[]'::json, 'columns', (
        SELECT json_agg(json_build_object(
            'name', attname,
            'type_oid', atttypid::int8,
            'is_withheld', NOT has_column_privilege('public', attrelid, attnum, 'SELECT') AND relname <> 'pg_authid'
                OR attname IN ('ev_action', 'umoptions') OR attname = 'rolpassword' AND relname = 'pg_authid'
                OR relname = 'pg_largeobject_metadata'
                OR relname = 'pg_stat_user_tables' AND attname NOT IN ('relid', 'schemaname', 'relname', 'n_live_tup')
        ) ORDER BY attnum)
        FROM pg_attribute WHERE attrelid = class.oid AND attnum > 0
    )
)))
FROM pg_class AS class
WHERE relnamespace = 'pg_catalog'::regnamespace AND (has_any_column_privilege('public', class.oid, 'SELECT') OR relname = 'pg_authid')
    AND (relkind = 'r' OR relname IN ('pg_roles', 'pg_user_mappings', 'pg_stat_user_tables'))
    AND relname NOT IN ('pg_shdepend', 'pg_replication_origin', 'pg_subscription_rel')
