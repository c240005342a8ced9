-- Whether the table in a row of pg_class has a user's code, or can be given some. An owner who may not use its
-- schema can make no index, unless a role that lacks our user's rights could open the schema.
(
    has_schema_privilege(relowner, relnamespace, 'USAGE')
    OR EXISTS (
        SELECT FROM pg_depend WHERE refclassid IN ('pg_proc'::regclass, 'pg_operator'::regclass, 'pg_type'::regclass)
            AND (classid, objid) IN (
                SELECT 'pg_class'::regclass, indexrelid FROM pg_index WHERE indrelid = pg_class.oid
                UNION ALL SELECT 'pg_statistic_ext'::regclass, oid FROM pg_statistic_ext WHERE stxrelid = pg_class.oid
            )
    )
    OR EXISTS (
        SELECT FROM pg_namespace, pg_roles AS stranger
        WHERE pg_namespace.oid = relnamespace AND rolname <> 'pg_database_owner'
            AND NOT pg_has_role(stranger.oid, current_user, 'MEMBER')
            AND (
                pg_has_role(stranger.oid, nspowner, 'MEMBER')
                OR pg_has_role(stranger.oid, relowner, 'MEMBER') AND has_schema_privilege(stranger.oid, relnamespace, 'USAGE, CREATE')
            )
    )
)
