-- What a new session starts with: the database's defaults, and each role with its own.
--
-- A setting is left out only if it is known to change no answer, by its name ($HARMLESS) or its group. So one that a later
-- version adds is carried unless it has its built-in value, and replicas refuse what they do not know. A name with a dot is
-- an application's or an extension's, and is carried if a database or a role sets it, for current_setting.
--
-- Our own user may overrule a default, which is then NULL unless it is set for the whole database: see hidden_defaults.rs.
-- $FOLLOWED are as this session started with them, but for search_path. That and $RESET have been SET since, so
-- pg_settings no longer has their origin.
WITH assigned AS (
    SELECT setrole AS role, setdatabase AS database, split_part(assignment, '=', 1) AS name,
        substr(assignment, strpos(assignment, '=') + 1) AS value
    FROM pg_db_role_setting, unnest(setconfig) AS assignment
    WHERE setdatabase IN (0, (SELECT oid FROM pg_database WHERE datname = current_database()))
), harmless AS (
    SELECT unnest($HARMLESS) AS name
    UNION SELECT name FROM pg_settings
    WHERE name <> ALL ($FOLLOWED || $RESET) AND name !~ '[.]' AND (context NOT IN ('user', 'superuser') OR category ~ (
        '^(Autovacuum|Connections and Authentication|Developer Options|Error Handling|File Locations|Lock Management'
        '|Query Tuning|Replication|Reporting and Logging|Resource Usage|Statistics|Vacuuming|Write-Ahead Log)'
    ))
), chosen AS (
    SELECT DISTINCT ON (role, lower(name)) role, name, value FROM assigned
    WHERE name NOT IN (TABLE harmless) ORDER BY role, lower(name), database DESC
), overruled AS (
    SELECT name FROM pg_settings
    WHERE CASE WHEN name = ANY ($RESET) OR name = 'search_path'
        THEN name IN (SELECT name FROM assigned WHERE role = (SELECT oid FROM pg_roles WHERE rolname = session_user))
        ELSE source IN ('user', 'database user', 'client', 'session')
    END
), defaults AS (
    SELECT name, CASE
        WHEN name NOT IN (TABLE overruled) THEN reset_val
        ELSE (SELECT value FROM chosen WHERE role = 0 AND chosen.name = pg_settings.name)
    END AS value
    FROM pg_settings
    WHERE name = ANY ($FOLLOWED || $RESET)
        OR name NOT IN (TABLE harmless) AND name !~ '[.]' AND (reset_val IS DISTINCT FROM boot_val AND source <> 'default')
    UNION ALL
    SELECT name, value FROM chosen WHERE role = 0 AND (name ~ '[.]' OR name NOT IN (SELECT name FROM pg_settings))
    UNION ALL
    -- These bear on answers, and are no secret, as other names with a dot in the server's files may be. A session knows the
    -- defaults of pg_trgm only once it has loaded that.
    SELECT name, value FROM (
        VALUES ('pg_trgm.similarity_threshold', '0.3'), ('pg_trgm.word_similarity_threshold', '0.6'),
            ('pg_trgm.strict_word_similarity_threshold', '0.5'),
            ('plpgsql.extra_errors', NULL), ('plpgsql.check_asserts', NULL), ('plpgsql.variable_conflict', NULL)
    ) AS it (name, built_in), coalesce(
        nullif(current_setting(name, true), ''), (SELECT built_in FROM pg_extension WHERE extname = 'pg_trgm')
    ) AS value
    WHERE value <> '' AND name NOT IN (
        SELECT lower(name) FROM chosen WHERE role IN (0, (SELECT oid FROM pg_roles WHERE rolname = session_user))
    )
), servers AS (
    SELECT name, CASE WHEN name IN (TABLE overruled) THEN boot_val ELSE reset_val END AS value FROM pg_settings
    WHERE name IN ('event_triggers', 'session_replication_role')
), login_triggers AS (
    -- The triggers that EventTriggerOnLogin fires for each role, by the values with which that role's sessions start.
    SELECT pg_roles.oid AS role, json_agg(format('%I.%I', nspname, proname) ORDER BY evtname) AS functions
    FROM pg_event_trigger JOIN pg_proc ON pg_proc.oid = evtfoid JOIN pg_namespace ON pg_namespace.oid = pronamespace,
        pg_roles, LATERAL (
            SELECT json_object_agg(name, coalesce((
                SELECT value FROM assigned WHERE assigned.name = servers.name AND role IN (0, pg_roles.oid)
                ORDER BY role DESC, database DESC LIMIT 1
            ), value))
            FROM servers
        ) AS session (settings)
    WHERE evtevent = 'login' AND (settings ->> 'event_triggers')::bool
        AND evtenabled::text IN ('A', CASE lower(settings ->> 'session_replication_role') WHEN 'replica' THEN 'R' ELSE 'O' END)
    GROUP BY pg_roles.oid
)
SELECT json_build_object(
    'defaults', (SELECT json_object_agg(name, value) FROM defaults),
    'roles', json_build_object(
        'by_name', (
            SELECT json_object_agg(rolname, json_build_object(
                'oid', oid::int8,
                'is_superuser', rolsuper,
                'can_login', rolcanlogin AND (rolconnlimit <> 0 OR rolsuper),
                'may_connect', coalesce(has_database_privilege(oid, current_database(), 'CONNECT'), false),
                'connection_limit', CASE WHEN NOT rolsuper THEN nullif(rolconnlimit, -1) END,
                'valid_until', CASE WHEN rolvaliduntil < '9999-01-01' THEN greatest(extract(epoch FROM rolvaliduntil) * 1000000, 0)::int8 END,
                'settings', coalesce(settings, '{}'),
                'login_triggers', coalesce(functions, '[]')
            ))
            FROM pg_roles
            LEFT JOIN (SELECT role, json_object_agg(name, value) AS settings FROM chosen GROUP BY role) AS own ON role = oid
            LEFT JOIN login_triggers ON login_triggers.role = oid
        ),
        'built_in_values', (
            SELECT json_object_agg(name, value) FROM (
                SELECT name, coalesce(boot_val, '') FROM pg_settings
                WHERE name IN (SELECT name FROM chosen UNION SELECT name FROM defaults)
                    AND name <> ALL ($FOLLOWED || $RESET) AND name !~ '[.]'
                UNION ALL VALUES ('role', 'none')
            ) AS built_in (name, value)
        )
    )
)
