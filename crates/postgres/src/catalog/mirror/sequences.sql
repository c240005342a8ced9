-- The oid and name of each sequence that the user may read. The name is left out where it is not safe to query by: a
-- schema's owner could give it to a table at the last moment, whose index would then run code as a superuser.
SELECT coalesce(json_agg(json_build_array(class.oid::int8, CASE
    WHEN has_sequence_privilege(class.oid, 'SELECT') AND has_schema_privilege(relnamespace, 'USAGE') AND (
        NOT EXISTS (SELECT FROM pg_roles WHERE rolsuper AND pg_has_role(oid, 'MEMBER'))
        OR (SELECT rolsuper FROM pg_roles WHERE oid = CASE nspowner WHEN 'pg_database_owner'::regrole THEN datdba ELSE nspowner END)
    ) THEN format('%I.%I', nspname, relname)
END)), '[]')
FROM pg_sequence
JOIN pg_class AS class ON class.oid = seqrelid
JOIN pg_namespace ON pg_namespace.oid = relnamespace
JOIN pg_database ON datname = current_database()
WHERE (relpersistence = 'p' OR relpersistence = 'u' AND NOT pg_is_in_recovery())
    AND CASE WHEN relkind = 'S' THEN has_sequence_privilege(class.oid, 'SELECT, USAGE') END
