-- A part of safe-path.sql and stand-in.sql: the roles that lack this user's rights, and the schemas of the database's search path.
usual (path) AS (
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
), schema AS (
    SELECT pg_namespace.oid, nspname, nspowner, place
    FROM usual, regexp_matches(path, '(?:"[^"]*")+|[^, ]+', 'g') WITH ORDINALITY AS named (name, place)
    JOIN pg_namespace ON quote_ident(nspname) = CASE name[1] WHEN '"$user"' THEN quote_ident(current_user) ELSE name[1] END
    WHERE nspname !~ '^pg_'
)
