-- Each limit that would not let this user have $NEEDED connections, even if nobody else had any.
SELECT to_json(ARRAY(
    SELECT format('%s allows %s connections, and Freshet needs from %s to %s: %s', subject, allowed, $NEEDED, $ADVISED, remedy)
    FROM pg_roles, pg_database, LATERAL (VALUES
        (
            'the user', CASE WHEN NOT rolsuper THEN nullif(rolconnlimit, -1) END,
            format('run ALTER ROLE %I CONNECTION LIMIT %s', rolname, $ADVISED)
        ), (
            'the database', CASE WHEN NOT rolsuper THEN nullif(datconnlimit, -1) END,
            format('run ALTER DATABASE %I CONNECTION LIMIT %s', datname, $ADVISED)
        ), (
            'the server',
            current_setting('max_connections')::int
                - CASE WHEN rolsuper THEN 0 ELSE current_setting('superuser_reserved_connections')::int END,
            'raise max_connections, and restart the server'
        )
    ) AS limits (subject, allowed, remedy)
    WHERE rolname = session_user AND datname = current_database() AND allowed < $NEEDED
))
