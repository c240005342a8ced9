-- What keeps this user from following $TABLES, whose rows are in $HEAPS, through $PUBLICATION.
WITH heap AS (
    SELECT *, oid::regclass AS name FROM pg_class WHERE oid = ANY ($HEAPS::oid[])
), publication AS (
    SELECT *, to_jsonb(pg_publication) AS all_versions FROM pg_publication WHERE pubname = $PUBLICATION
)
SELECT to_json(ARRAY(
    SELECT format('table %s has TOASTed values: run ALTER TABLE %1$s REPLICA IDENTITY FULL', name)
    FROM heap WHERE relreplident <> 'f' AND pg_relation_size(nullif(reltoastrelid, 0)) > 0
UNION ALL
    -- From version 18, the source would refuse its own clients' updates of such a table.
    SELECT format('table %s has a generated column and REPLICA IDENTITY FULL: leave it out with --tables', name)
    FROM heap WHERE relreplident = 'f' AND current_setting('server_version_num')::int >= 180000
        AND EXISTS (SELECT FROM pg_attribute WHERE attrelid = heap.oid AND attgenerated <> '')
UNION ALL
    SELECT format('partition %s is not logged: run ALTER TABLE %1$s SET LOGGED', name)
    FROM heap WHERE relpersistence <> 'p'
UNION ALL
    SELECT format('partition %s is chosen twice: name only its parent in --tables', oid::regclass)
    FROM unnest($HEAPS::oid[]) AS oid GROUP BY oid HAVING count(*) > 1
UNION ALL
    SELECT DISTINCT format('the user may not use schema %s: run GRANT USAGE ON SCHEMA %1$s TO %I',
                           relnamespace::regnamespace, current_user)
    FROM heap WHERE NOT has_schema_privilege(relnamespace, 'USAGE')
UNION ALL
    SELECT format('the user may not read table %s: run GRANT SELECT ON %1$s TO %I', name, current_user)
    FROM heap WHERE NOT has_table_privilege(oid, 'SELECT')
UNION ALL
    SELECT format('a policy hides rows of table %s from the user: run ALTER ROLE %I BYPASSRLS', name, current_user)
    FROM heap WHERE row_security_active(oid)
UNION ALL
    SELECT format('the user may not make a publication: run GRANT CREATE ON DATABASE %I TO %I, '
                  'or name one with --publication', current_database(), current_user)
    WHERE $IS_OURS AND NOT has_database_privilege(current_database(), 'CREATE')
UNION ALL
    SELECT DISTINCT format('only their owner may publish some of the tables: run GRANT %s TO %I, '
                           'or name a publication with --publication', relowner::regrole, current_user)
    FROM pg_class WHERE $IS_OURS AND oid = ANY ($TABLES::oid[]) AND NOT pg_has_role(relowner, 'USAGE')
UNION ALL
    SELECT format('there is no publication %I: run CREATE PUBLICATION %1$I FOR TABLE ...', $PUBLICATION)
    WHERE NOT $IS_OURS AND NOT EXISTS (SELECT FROM publication)
UNION ALL
    SELECT format('publication %I leaves changes out: run ALTER PUBLICATION %1$I '
                  'SET (publish = ''insert, update, delete, truncate'')', pubname)
    FROM publication WHERE NOT (pubinsert AND pubupdate AND pubdelete AND pubtruncate)
UNION ALL
    SELECT format('publication %I sends generated columns: run ALTER PUBLICATION %1$I '
                  'SET (publish_generated_columns = none)', pubname)
    FROM publication WHERE all_versions ->> 'pubgencols' <> 'n'
UNION ALL
    SELECT format('publication %I filters the rows or columns of table %s: publish it whole', pubname, prrelid::regclass)
    FROM publication JOIN pg_publication_rel AS membership ON prpubid = publication.oid
    WHERE coalesce(to_jsonb(membership) ->> 'prqual', to_jsonb(membership) ->> 'prattrs') IS NOT NULL
))
