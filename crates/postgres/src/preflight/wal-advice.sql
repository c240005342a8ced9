-- The settings that decide how much WAL the server keeps, where they put it or the replicas at risk.
SELECT to_json(ARRAY(SELECT advice FROM (
    -- An update of every row logs each about twice, with the images of its pages.
    SELECT coalesce(max(relpages), 0)::int8 * current_setting('block_size')::int8 AS largest_bytes
    FROM pg_class WHERE relkind IN ('r', 't', 'm') AND oid >= 16384
) AS sizes, LATERAL (VALUES
    (
        current_setting('max_slot_wal_keep_size') = '-1',
        'max_slot_wal_keep_size is not set, so the slot of a decoder that is down can fill the disk: '
            || 'run ALTER SYSTEM SET max_slot_wal_keep_size = ''100GB'', or what the disk can spare'
    ), (
        pg_size_bytes(current_setting('max_slot_wal_keep_size')) BETWEEN 0 AND 2 * largest_bytes,
        format('max_slot_wal_keep_size is %s, and one job that rewrites the largest table logs about %s MB, so it '
               'could cost the slot and a fresh copy: raise that setting, or have such jobs commit in parts',
               current_setting('max_slot_wal_keep_size'), 2 * largest_bytes / 1000000)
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
