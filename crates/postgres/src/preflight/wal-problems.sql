-- What keeps --read wal from following this server, beyond what keeps any decoder.
SELECT to_json(ARRAY(SELECT advice FROM (VALUES
    (
        -- From 19 a logical slot raises the level by itself, but ours is physical.
        current_setting('effective_wal_level', true) IS NOT NULL AND current_setting('wal_level') = 'replica',
        'wal_level is not logical: run ALTER SYSTEM SET wal_level = logical, and restart the server'
    ), (
        current_setting('server_encoding') NOT IN ('UTF8', 'SQL_ASCII'),
        format('its text is stored in %s, and --read wal reads only UTF8: use --read pgoutput',
               current_setting('server_encoding'))
    ), (
        current_setting('block_size') <> '8192' OR current_setting('wal_block_size') <> '8192'
            OR version() NOT LIKE '%64-bit%',
        'it was not built for 64 bits with pages of 8 kB: use --read pgoutput'
    ), (
        -- Its tables claim to be heaps, but a resource manager of its own logs their rows, which would be passed over.
        current_setting('neon.timeline_id', true) IS NOT NULL,
        'it is Neon, which logs rows in a form of its own: use --read pgoutput'
    )
) AS checks (has_failed, advice) WHERE has_failed))
