-- A part of schemas.sql: the first thing that keeps a table from being followed, and what mends it. $IS_OURS says
-- whether the publication is the decoder's own, and $IS_GIVEN whether it is the operator's. With $READS_WAL it may be neither.
--
-- A remedy is run as it is printed. So none makes the user a superuser, and one that changes what other subscribers get says so.
SELECT json_build_object('reason', reason, 'remedy', remedy)
FROM (SELECT ', or, if other subscribers rely on it as it is, give --publication another' AS or_another) AS one
LEFT JOIN publication ON true, LATERAL (VALUES (
    1, excluded_child IS NOT NULL,
    format('it includes the rows of %s, which is excluded', excluded_child),
    'exclude both or neither'
), (
    2, (relrowsecurity OR guard IS NOT NULL) AND NOT $ALLOWS_ROW_SECURITY,
    CASE WHEN relrowsecurity THEN 'it has' ELSE format('it holds rows of %s, which has', guard) END
        || ' row security, and replicas would show every row to every user',
    'start the decoder with --ignore-row-security, if that is what you want'
), (
    3, relkind = 'f',
    'it is a foreign table',
    'move its rows to an ordinary table'
), (
    4, relkind = 'r' AND relpersistence <> 'p',
    'it is unlogged',
    format('run ALTER TABLE %s SET LOGGED', name)
), (
    5, relkind = 'r' AND key IS NULL AND relreplident <> 'f' AND NOT $READS_WAL AND EXISTS (
        SELECT FROM pg_index WHERE indrelid = candidate.oid AND indisprimary AND indimmediate
            AND indkey::int2[] <@ numbers
    ),
    'it does not log its primary key',
    format('run ALTER TABLE %s REPLICA IDENTITY DEFAULT', name)
), (
    6, relkind = 'r' AND key IS NULL AND relreplident <> 'f' AND NOT $READS_WAL,
    'it has no replica identity, and publishing it would make its updates fail',
    coalesce(
        (SELECT format('run ALTER TABLE %s REPLICA IDENTITY USING INDEX %I', name, index.relname)
         FROM pg_index JOIN pg_class AS index ON index.oid = indexrelid
         WHERE indrelid = candidate.oid AND indisunique AND indimmediate AND indisvalid AND indpred IS NULL
             AND indkey::int2[] <@ numbers AND indkey::int2[] <@ not_null
         ORDER BY indexrelid LIMIT 1),
        format('run ALTER TABLE %s REPLICA IDENTITY FULL', name)
    )
), (
    7, relkind = 'r' AND relreplident = 'f' AND computed IS NOT NULL AND NOT $READS_WAL
        AND current_setting('server_version_num')::int >= 180000,
    'it has REPLICA IDENTITY FULL and a generated column that is not sent, so publishing it makes its updates fail',
    CASE WHEN NOT has_virtual
             THEN format('run ALTER PUBLICATION %I SET (publish_generated_columns = stored)', $PUBLICATION) || or_another
         WHEN key IS NULL THEN format('run ALTER TABLE %s ADD PRIMARY KEY (...), REPLICA IDENTITY DEFAULT', name)
         ELSE format('run ALTER TABLE %s REPLICA IDENTITY DEFAULT', name) END
        || CASE WHEN has_virtual THEN ', or, if other subscribers need its whole old rows, exclude the table' ELSE '' END
), (
    8, relkind = 'r' AND NOT has_schema_privilege(relnamespace, 'USAGE'),
    'the user may not use its schema',
    format('run GRANT USAGE ON SCHEMA %I TO %I', nspname, current_user)
), (
    9, relkind = 'r' AND NOT has_table_privilege(candidate.oid, 'SELECT'),
    'the user may not read it',
    format('run GRANT SELECT ON %s TO %I', name, current_user)
), (
    10, relkind = 'r' AND relrowsecurity AND row_security_active(candidate.oid),
    'a policy hides some of its rows from the user',
    format('run ALTER ROLE %I BYPASSRLS', current_user)
), (
    11, relkind = 'r' AND ways IS NULL AND $IS_OURS AND NOT pg_has_role(relowner, 'USAGE'),
    'only its owner may publish it',
    CASE WHEN EXISTS (SELECT FROM pg_roles WHERE rolsuper AND pg_has_role(relowner, pg_roles.oid, 'MEMBER'))
         THEN format('have %s make a publication, and give --publication, since any member of that role can act as a superuser',
                     relowner::regrole)
         ELSE format('run GRANT %s TO %I, or, to keep that role''s rights from the user, give --publication',
                     relowner::regrole, current_user) END
), (
    12, relkind = 'r' AND ways IS NULL AND $IS_GIVEN,
    'it is not in the publication',
    format('run ALTER PUBLICATION %I ADD TABLE %s', $PUBLICATION, name) || or_another
), (
    13, relkind = 'r' AND is_filtered,
    'the publication filters its rows or columns',
    format('run ALTER PUBLICATION %I DROP TABLE %s; ALTER PUBLICATION %1$I ADD TABLE %2$s', $PUBLICATION, name) || or_another
), (
    14, relkind = 'r' AND relispartition AND pubviaroot,
    'the publication does not say which partition a change belongs to',
    format('run ALTER PUBLICATION %I SET (publish_via_partition_root = false), or, if other subscribers rely on that, '
           'give --publication another that lacks it', $PUBLICATION)
), (
    15, relkind = 'r' AND NOT is_complete,
    'the publication leaves changes out',
    format('run ALTER PUBLICATION %I SET (publish = ''insert, update, delete, truncate'')', $PUBLICATION) || or_another
), (
    16, key && excluded_numbers AND private_column IS NULL,
    '--exclude-columns names a column of its key',
    coalesce(
        (SELECT format('restart the decoder with --lift exclude-columns=%s.%I, or exclude the table', name, min(attname::text))
         FROM withheld JOIN pg_attribute ON (attrelid, attnum) = (withheld_oid, withheld_number)
         WHERE attrelid = candidate.oid AND attnum = ANY (key) HAVING NOT bool_or(is_named)),
        'take that column out of --exclude-columns with --lift, or exclude the table'
    )
), (
    -- Were it renamed, it would else reach the replicas under its new name.
    17, EXISTS (SELECT FROM excluded_column WHERE oid = candidate.oid AND NOT name = ANY (coalesce(names, '{}'))),
    '--exclude-columns names a column that it does not have',
    'correct --exclude-columns, and restart the decoder with --lift exclude-columns=THE_OLD_ENTRY'
), (
    -- The same for a table that has been renamed, or misspelled.
    18, EXISTS (SELECT FROM named_column WHERE oid IS NULL AND name = ANY (unnamed)),
    '--exclude-columns names a table that does not exist, and this one has such a column',
    'correct --exclude-columns, and restart the decoder with --lift exclude-columns=THE_OLD_ENTRY'
), (
    19, relkind = 'r' AND coalesce(key, CASE WHEN relreplident = 'f' THEN numbers END) && naming_numbers,
    'its rows are known by a column such as a regclass, whose text changes when another object is renamed',
    'give it a primary key without that column, or exclude the table'
), (
    20, renamed_secret IS NOT NULL,
    format('its column %s was excluded under another name', renamed_secret),
    format('add %s.%s to --exclude-columns, and restart the decoder', name, renamed_secret)
), (
    21, relkind = 'r' AND $READS_WAL AND relam <> (SELECT oid FROM pg_am WHERE amname = 'heap'),
    'an extension stores its rows, and --read wal cannot decode them',
    'start the decoder with --read pgoutput, or exclude the table'
), (
    22, private_column IS NOT NULL,
    format('its column %s can hold rows of %s', private_column[1], private_column[2]),
    format('restart the decoder with %s.%s in --exclude-columns, or, if replicas may show those rows, '
           'always give it --lift exclude-columns=%1$s.%2$s', name, private_column[1])
)) AS checks (rank, has_failed, reason, remedy)
WHERE has_failed ORDER BY rank LIMIT 1
