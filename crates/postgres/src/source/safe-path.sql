-- Until the transaction ends, adds to the search path those of the database's own schemas in which only roles that have
-- this user's rights can make anything, own anything, or put a trigger on a table.
WITH usual (path) AS (
    SELECT coalesce(
        (
            SELECT substr(assignment, length('search_path=') + 1) FROM pg_db_role_setting, unnest(setconfig) AS assignment
            WHERE starts_with(assignment, 'search_path=') AND setrole IN (0, quote_ident(current_user)::regrole)
                AND setdatabase IN (0, (SELECT oid FROM pg_database WHERE datname = current_database()))
            ORDER BY setrole DESC, setdatabase DESC LIMIT 1
        ),
        '"$user", public'
    )
), database AS (
    SELECT oid, datdba FROM pg_database WHERE datname = current_database()
), stranger AS (
    SELECT pg_roles.oid FROM pg_roles, database
    WHERE NOT pg_has_role(CASE rolname WHEN 'pg_database_owner' THEN datdba ELSE pg_roles.oid END, current_user, 'MEMBER')
)
SELECT set_config('search_path', concat_ws(', ', 'pg_catalog', string_agg(quote_ident(nspname), ', ' ORDER BY place)), true)
FROM usual, regexp_matches(path, '(?:"[^"]*")+|[^, ]+', 'g') WITH ORDINALITY AS named (name, place)
JOIN pg_namespace AS schema ON quote_ident(nspname) = CASE name[1] WHEN '"$user"' THEN quote_ident(current_user) ELSE name[1] END
WHERE nspname !~ '^pg_' AND nspowner NOT IN (TABLE stranger)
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
