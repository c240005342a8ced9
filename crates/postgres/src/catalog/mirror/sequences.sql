-- The oid of each sequence that the user may read, its name if the user may query by that, and whether that is safe. It is
-- not if the schema's owner could give the name to a table at the last moment, whose index would run code as a superuser.
-- A standby cannot take the lock that makes up for that.
SELECT coalesce(json_agg(json_build_array(
    class.oid::int8,
    CASE WHEN may_select AND has_schema_privilege(relnamespace, 'USAGE') AND (is_name_safe OR NOT pg_is_in_recovery())
        THEN format('%I.%I', nspname, relname) END,
    is_name_safe,
    may_select AND NOT is_name_safe AND current_setting('server_version_num')::int >= 180000
)), '[]')
FROM pg_sequence
JOIN pg_class AS class ON class.oid = seqrelid
JOIN pg_namespace ON pg_namespace.oid = relnamespace
JOIN pg_database ON datname = current_database()
CROSS JOIN LATERAL (SELECT
    CASE WHEN relkind = 'S' THEN has_sequence_privilege(class.oid, 'SELECT') END IS TRUE,
    NOT EXISTS (SELECT FROM pg_roles WHERE rolsuper AND pg_has_role(oid, 'MEMBER'))
        OR (SELECT rolsuper FROM pg_roles WHERE oid = CASE nspowner WHEN 'pg_database_owner'::regrole THEN datdba ELSE nspowner END)
) AS facts (may_select, is_name_safe)
WHERE (relpersistence = 'p' OR relpersistence = 'u' AND NOT pg_is_in_recovery())
    AND CASE WHEN relkind = 'S' THEN has_sequence_privilege(class.oid, 'SELECT, USAGE') END
