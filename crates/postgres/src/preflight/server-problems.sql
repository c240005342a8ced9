-- What keeps the server from giving this user the slot $SLOT. $IS_OURS says whether we are to make the publication.
-- With $READS_WAL the slot is a physical one, and to make or rename it takes another for a while.
SELECT to_json(ARRAY(SELECT advice
FROM (SELECT current_setting('server_version_num')::int / 10000 AS major) AS version
LEFT JOIN (VALUES (14, 19), (15, 14), (16, 10), (17, 6)) AS floors (major, least_minor) USING (major), LATERAL (VALUES
    (
        current_setting('server_version_num')::int < 140000,
        format('it runs PostgreSQL %s: upgrade it to 14 or later', current_setting('server_version'))
    ), (
        -- Before May 2025 the sender kept stale caches, and so left out or misprinted rows. That month's releases mended
        -- this in a way that could take all the server's memory, and August's mended that.
        NOT $READS_WAL AND current_setting('server_version_num')::int % 10000 < least_minor,
        format('it runs PostgreSQL %s, whose logical decoding can lose changes or exhaust its memory: '
               'upgrade it to %s.%s or later, or use --read wal', current_setting('server_version'), major, least_minor)
    ), (
        pg_is_in_recovery() AND current_setting('server_version_num')::int < 160000,
        'it is a standby, which can be followed only from PostgreSQL 16: give --source the primary'
    ), (
        pg_is_in_recovery() AND $IS_OURS,
        'it is a standby, where Freshet can make no publication: make one on the primary, and give --publication'
    ), (
        pg_is_in_recovery() AND NOT current_setting('hot_standby_feedback')::bool,
        'its primary''s vacuum would ruin our slot or our copies: run ALTER SYSTEM SET hot_standby_feedback = on, and reload'
    ), (
        -- From 19, a primary at the level `replica` logs what decoding needs for as long as it has a logical slot.
        CASE WHEN current_setting('effective_wal_level', true) IS NULL THEN current_setting('wal_level') <> 'logical'
             ELSE current_setting('wal_level') = 'minimal' END,
        'wal_level is not logical: run ALTER SYSTEM SET wal_level = logical, and restart the server'
    ), (
        pg_is_in_recovery() AND current_setting('effective_wal_level', true) <> 'logical',
        'its primary logs too little: run ALTER SYSTEM SET wal_level = logical there, and restart it'
    ), (
        current_setting('max_wal_senders')::int = 0,
        'max_wal_senders is 0: run ALTER SYSTEM SET max_wal_senders = 10, and restart the server'
    ), (
        (SELECT count(*) FROM pg_replication_slots WHERE NOT (slot_name = $SLOT OR $IS_PHYSICAL_SLOT OR $IS_ORPHAN))
            + ($READS_WAL AND NOT EXISTS (SELECT FROM pg_replication_slots WHERE slot_name = $PHYSICAL_NAME))::int
            >= current_setting('max_replication_slots')::int,
        'no replication slot is free: drop one that nothing needs, or raise max_replication_slots and restart the server'
    ), (
        EXISTS (SELECT FROM pg_replication_slots WHERE slot_name = $SLOT
                AND (database, plugin) IS DISTINCT FROM (current_database(), 'pgoutput')),
        format('the slot %s serves something else: choose another name with --slot', $SLOT)
    ), (
        NOT EXISTS (SELECT FROM pg_roles WHERE rolname = current_user AND (rolreplication OR rolsuper)
                    OR rolname = 'rds_replication' AND pg_has_role(oid, 'member')),
        format('the user may not replicate: run ALTER ROLE %I REPLICATION', current_user)
    ), (
        $IS_OURS AND EXISTS (SELECT FROM pg_publication WHERE pubname = $SLOT AND NOT $IS_MARKED) AND $OTHER_NAME IS NULL,
        format('the publication %I was not made by Freshet, and others may read it: choose another name with --slot, '
               'or follow it as it is with --publication', $SLOT)
    ), (
        $IS_NAMED_AS_STANDBY,
        'commits would wait for Freshet: name only your standbys in synchronous_standby_names'
    )
) AS checks (has_failed, advice) WHERE has_failed))
