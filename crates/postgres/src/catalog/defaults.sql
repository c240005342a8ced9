-- The settings in $NAMES as a new session of any user has them. One that our own user or URL overrules is hidden from us,
-- unless it is set for the whole database.
SELECT json_object_agg(name, CASE
    WHEN source NOT IN ('user', 'database user', 'client', 'session') THEN reset_val
    ELSE coalesce(
        (
            SELECT substr(assignment, length(name) + 2)
            FROM pg_db_role_setting, unnest(setconfig) AS assignment
            WHERE setrole = 0 AND starts_with(lower(assignment), lower(name) || '=')
                AND setdatabase IN (0, (SELECT oid FROM pg_database WHERE datname = current_database()))
            ORDER BY setdatabase DESC LIMIT 1
        ),
        CASE WHEN name = 'search_path' THEN reset_val END
    )
END)
FROM pg_settings WHERE name = ANY ($NAMES)
