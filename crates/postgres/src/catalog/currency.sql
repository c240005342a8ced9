-- Holds lc_monetary at the database's default. If our own user or URL overrules that, and it is not set for the whole
-- database, it is hidden from us, as in defaults.sql, and ours is held.
SELECT set_config(name, CASE
    WHEN source NOT IN ('user', 'database user', 'client', 'session') THEN reset_val
    ELSE coalesce(
        (
            SELECT substr(assignment, length(name) + 2)
            FROM pg_db_role_setting, unnest(setconfig) AS assignment
            WHERE setrole = 0 AND starts_with(lower(assignment), name || '=')
                AND setdatabase IN (0, (SELECT oid FROM pg_database WHERE datname = current_database()))
            ORDER BY setdatabase DESC LIMIT 1
        ),
        setting
    )
END, false)
FROM pg_settings WHERE name = 'lc_monetary'
