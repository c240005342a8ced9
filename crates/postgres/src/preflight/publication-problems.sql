-- What keeps this user from following any table through $PUBLICATION. $IS_OURS says whether the decoder makes it.
SELECT to_json(ARRAY(
    SELECT format('the user may not make a publication: run GRANT CREATE ON DATABASE %I TO %I, '
                  'or name one with --publication', current_database(), current_user)
    WHERE $IS_OURS AND NOT has_database_privilege(current_database(), 'CREATE')
UNION ALL
    SELECT format('there is no publication %I: run CREATE PUBLICATION %1$I FOR TABLE ...', $PUBLICATION)
    WHERE NOT $IS_OURS AND NOT EXISTS (SELECT FROM pg_publication WHERE pubname = $PUBLICATION)
UNION ALL
    SELECT format('publication %I leaves changes out: run ALTER PUBLICATION %1$I '
                  'SET (publish = ''insert, update, delete, truncate''), '
                  'or, if other subscribers rely on it as it is, give --publication another', pubname)
    FROM pg_publication
    WHERE NOT $IS_OURS AND pubname = $PUBLICATION AND NOT (pubinsert AND pubupdate AND pubdelete AND pubtruncate)
UNION ALL
    -- Before 19, the sender has a segmentation fault at a row of a partition whose DETACH CONCURRENTLY was interrupted.
    SELECT format('publication %I can make the source crash: run ALTER PUBLICATION %1$I '
                  'SET (publish_via_partition_root = false), '
                  'or, if other subscribers rely on that, give --publication another that lacks it', pubname)
    FROM pg_publication
    WHERE NOT $READS_WAL AND pubname = $PUBLICATION AND puballtables AND pubviaroot
        AND current_setting('server_version_num')::int < 190000 AND EXISTS (SELECT FROM pg_class WHERE relispartition)
))
