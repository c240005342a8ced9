-- A digest for each group of the catalog rows that belong to no table or type. Sessions are told of every change to a schema,
-- a function or an operator, so it leaves out those below $FIRST_SCANNED.
SELECT json_object_agg(kind, digest) FROM (
    SELECT kind, sum(hashint8extended(version::text::int8, id::int8) >> 20) AS digest FROM (
        SELECT 'Schemas', oid, xmin FROM pg_namespace WHERE oid >= $FIRST_SCANNED AND nspname !~ '^pg_(toast_)?temp'
        UNION ALL SELECT 'Schemas', oid, xmin FROM pg_namespace WHERE oid < $FIRST_OWN
        UNION ALL SELECT 'Routines', oid, xmin FROM pg_proc WHERE oid >= $FIRST_SCANNED
        UNION ALL SELECT 'Routines', oid, xmin FROM pg_proc WHERE $FIRST_SCANNED::oid <= $FIRST_OWN AND oid < $FIRST_OWN AND proacl IS NOT NULL
        UNION ALL SELECT 'Routines', oid, xmin FROM pg_operator WHERE oid >= $FIRST_SCANNED
        UNION ALL SELECT 'Routines', oid, xmin FROM pg_cast WHERE oid >= $FIRST_OWN
        UNION ALL SELECT 'Routines', oid, xmin FROM pg_extension
        -- Citus makes each table that it lists depend on the extension, and may write no other row for it.
        UNION ALL SELECT 'Routines', objid, xmin FROM pg_depend
            WHERE refclassid = 'pg_extension'::regclass AND classid = 'pg_class'::regclass
                AND refobjid = ANY (ARRAY(SELECT oid FROM pg_extension WHERE extname = 'citus'))
                AND EXISTS (SELECT FROM pg_extension WHERE extname = 'citus')
        UNION ALL SELECT 'Routines', oid, xmin FROM pg_ts_config
        UNION ALL SELECT 'Routines', oid, xmin FROM pg_ts_dict WHERE oid < $FIRST_OWN
        UNION ALL SELECT 'Routines', maptokentype::oid, xmin FROM pg_ts_config_map
            WHERE mapcfg = ANY (ARRAY(SELECT oid FROM pg_ts_config WHERE cfgname IN ('english', 'simple')))
        UNION ALL SELECT 'DomainChecks', oid, xmin FROM pg_constraint WHERE contypid >= $FIRST_OWN
        UNION ALL SELECT 'Orders', oid, xmin FROM pg_collation WHERE oid >= $FIRST_OWN
        UNION ALL SELECT 'Orders', oid, xmin FROM pg_opclass WHERE oid >= $FIRST_OWN
        UNION ALL SELECT 'Publications', oid, xmin FROM pg_publication
        UNION ALL SELECT 'Publications', oid, xmin FROM $LISTED_SCHEMAS
        UNION ALL SELECT 'Roles', roleid, xmin FROM pg_auth_members
        UNION ALL SELECT 'Roles', datdba, dattablespace::text::xid FROM pg_database WHERE datname = current_database()
        UNION ALL SELECT 'Roles', oid, hashtext(concat(rolname, rolsuper, rolbypassrls, rolinherit))::oid::text::xid
            FROM pg_roles
    ) AS versions (kind, id, version) GROUP BY kind
) AS digests
