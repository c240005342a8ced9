-- Optional, for a source that runs PostgreSQL 18 or later. Run it as a superuser, in the database that Freshet follows.
--
-- PostgreSQL refuses to update a published table that has REPLICA IDENTITY FULL and a virtual generated column. The
-- decoder withdraws such a table from its publication, but only once it has seen the migration. This trigger does so
-- within the migration's own transaction, so that no update fails.
--
-- If the decoder has --slot or --publication, put that name in place of 'freshet' below.
-- To remove it: DROP FUNCTION freshet_withdraw_at_once CASCADE.

CREATE FUNCTION freshet_withdraw_at_once() RETURNS event_trigger
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    publication CONSTANT name := 'freshet';
    listed regclass;
BEGIN
    FOR listed IN
        SELECT prrelid FROM pg_publication_rel JOIN pg_publication ON pg_publication.oid = prpubid
        WHERE pubname = publication AND prrelid IN (
            -- A partition is also published through its parents.
            SELECT unnest(oid || ARRAY(SELECT relid::oid FROM pg_partition_ancestors(oid))) FROM pg_class
            WHERE relkind = 'r' AND relreplident = 'f'
                AND EXISTS (SELECT FROM pg_attribute WHERE attrelid = oid AND attgenerated = 'v')
        )
    LOOP
        EXECUTE format('ALTER PUBLICATION %I DROP TABLE ONLY %s', publication, listed);
    END LOOP;
END $$;

CREATE EVENT TRIGGER freshet_withdraw_at_once ON ddl_command_end WHEN TAG IN ('ALTER TABLE')
EXECUTE FUNCTION freshet_withdraw_at_once();
