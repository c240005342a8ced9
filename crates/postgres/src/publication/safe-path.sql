-- Until the transaction ends, adds to the search path those of the database's own schemas in which only roles that have
-- this user's rights can make anything, own anything, or put a trigger on a table.
WITH $USUAL
SELECT set_config('search_path', concat_ws(', ', 'pg_catalog', string_agg(quote_ident(nspname), ', ' ORDER BY place)), true)
FROM schema WHERE nspowner NOT IN (TABLE stranger)
    AND NOT EXISTS (SELECT FROM stranger WHERE has_schema_privilege(stranger.oid, schema.oid, 'CREATE'))
    AND NOT EXISTS (
        SELECT FROM pg_depend AS within JOIN pg_shdepend AS owned USING (classid, objid) JOIN database ON database.oid = dbid
        WHERE (within.refclassid, within.refobjid) = ('pg_namespace'::regclass, schema.oid)
            AND owned.deptype = 'o' AND owned.refobjid IN (TABLE stranger)
    )
    AND NOT EXISTS (
        SELECT FROM pg_class, aclexplode(relacl)
        WHERE relnamespace = schema.oid AND privilege_type = 'TRIGGER' AND (grantee = 0 OR grantee IN (TABLE stranger))
    )
