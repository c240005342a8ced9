-- The Activity of a scene.
SELECT json_build_object(
    'snapshot', json_build_object(
        'next', pg_snapshot_xmax(now)::text::int8, 'running', ARRAY(SELECT pg_snapshot_xip(now)::text::int8)
    ),
    'in_sessions', ARRAY(SELECT backend_xid::text::int8 FROM pg_stat_activity WHERE backend_xid IS NOT NULL),
    'aborted', ARRAY(SELECT id FROM generate_series(3, $NEXT_XID - 1) AS id WHERE pg_xact_status(id::text::xid8) = 'aborted'),
    'writers', ARRAY(
        SELECT json_build_array(relation::int8, virtualtransaction, ARRAY(
            SELECT transactionid::text::int8 FROM pg_locks AS ids
            WHERE ids.virtualtransaction = held.virtualtransaction AND ids.locktype = 'transactionid'
                AND ids.mode = 'ExclusiveLock' AND held.mode = 'RowExclusiveLock'
        )) FROM pg_locks AS held
        WHERE mode IN ('RowExclusiveLock', 'AccessExclusiveLock') AND relation IS NOT NULL
    ),
    'tables', ARRAY(
        SELECT json_build_array(relname, EXISTS (SELECT FROM pg_locks WHERE relation = oid AND mode = 'AccessExclusiveLock'))
        FROM pg_class WHERE relkind = 'r' AND relnamespace = 'public'::regnamespace
    ),
    'catalog_digest', (
        SELECT sum(hashtext(xmin::text)) FROM (
            SELECT xmin FROM pg_class UNION ALL SELECT xmin FROM pg_attribute UNION ALL SELECT xmin FROM pg_index
            UNION ALL SELECT xmin FROM pg_constraint UNION ALL SELECT xmin FROM pg_type UNION ALL SELECT xmin FROM pg_enum
        ) AS versions
    )
) FROM pg_current_snapshot() AS now
