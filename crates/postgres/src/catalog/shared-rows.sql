-- A part of schemas.sql and of fingerprint.sql: the catalog rows that bear on every table, each with its version.
SELECT oid, xmin FROM pg_namespace WHERE nspname !~ '^pg_(toast_)?temp'
UNION ALL SELECT oid, xmin FROM pg_publication
UNION ALL SELECT oid, xmin FROM pg_collation WHERE oid >= 16384
UNION ALL SELECT oid, xmin FROM pg_opclass WHERE oid >= 16384
UNION ALL SELECT roleid, xmin FROM pg_auth_members
UNION ALL SELECT oid, (rolsuper::int + 2 * rolbypassrls::int + 4 * rolinherit::int)::text::xid
    FROM pg_roles WHERE rolname = current_user
