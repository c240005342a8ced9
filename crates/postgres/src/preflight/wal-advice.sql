-- The settings that decide how much WAL the server keeps, where they put it or the replicas at risk.
SELECT to_json(ARRAY(SELECT advice FROM (VALUES
    (
        current_setting('max_slot_wal_keep_size') = '-1',
        'max_slot_wal_keep_size is not set, so the slot of a decoder that is down can fill the disk: '
            || 'run ALTER SYSTEM SET max_slot_wal_keep_size = ''100GB'', or what the disk can spare'
    ), (
        current_setting('wal_keep_size') = '0',
        'wal_keep_size is not set, so a failover may leave no proof that nothing was lost, and stop replicas for a '
            || 'fresh copy: run ALTER SYSTEM SET wal_keep_size = ''1GB'' on each server'
    ), (
        current_setting('idle_replication_slot_timeout', true) <> '0',
        format('idle_replication_slot_timeout is %s, so a decoder that is down for longer costs a fresh copy: '
               'to avoid that, run ALTER SYSTEM SET idle_replication_slot_timeout = 0',
               current_setting('idle_replication_slot_timeout', true))
    )
) AS checks (applies, advice) WHERE applies))
