-- Optional, and of no use with --read wal or --publication. Run it as a superuser, in the database that Freshet follows.
--
-- PostgreSQL refuses some statements on a published table:
--
--   * updates and deletes while it has no replica identity. From 18, FULL beside a virtual column counts as none;
--   * SET UNLOGGED, and from 18, SET EXPRESSION on a virtual column.
--
-- The decoder withdraws a table that has lost its identity, but only once it has seen the migration and can lock the table.
-- These triggers withdraw it within the migration's own transaction, so that no statement fails. The decoder publishes the table
-- again as soon as it can, and copies it.
--
-- They change only publications that Freshet has made, and fire no other event trigger as they do. You may run this again.
-- To remove it all: DROP SCHEMA freshet_withdraw_at_once CASCADE.

BEGIN;
DROP FUNCTION IF EXISTS freshet_withdraw_at_once CASCADE;
DROP SCHEMA IF EXISTS freshet_withdraw_at_once CASCADE;
CREATE SCHEMA freshet_withdraw_at_once;

-- Takes these tables out of Freshet's publications, with their parents, through which they are published too.
CREATE FUNCTION freshet_withdraw_at_once.withdraw(tables oid[]) RETURNS void
LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET session_replication_role = replica AS $$
DECLARE
    listing record;
BEGIN
    FOR listing IN
        SELECT pubname, prrelid::regclass FROM pg_publication_rel JOIN pg_publication ON pg_publication.oid = prpubid
        WHERE starts_with(obj_description(prpubid, 'pg_publication'), 'Made by Freshet.')
            AND prrelid = ANY (tables || ARRAY(SELECT relid::oid FROM unnest(tables) AS one, pg_partition_ancestors(one)))
        ORDER BY prrelid
    LOOP
        BEGIN
            EXECUTE format('ALTER PUBLICATION %I DROP TABLE ONLY %s', listing.pubname, listing.prrelid);
        EXCEPTION WHEN undefined_object OR undefined_table THEN
            -- Somebody else has been quicker.
        END;
    END LOOP;
END $$;

CREATE FUNCTION freshet_withdraw_at_once.after_change() RETURNS event_trigger
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    tables oid[];
BEGIN
    IF tg_event = 'ddl_command_end' THEN
        tables := ARRAY(SELECT objid FROM pg_event_trigger_ddl_commands() WHERE classid = 'pg_class'::regclass);
    ELSIF tg_tag <> 'DROP TABLE'
        AND EXISTS (SELECT FROM pg_event_trigger_dropped_objects() WHERE object_type = 'index' AND NOT is_temporary)
    THEN
        -- Nothing says any longer whose index it was.
        tables := ARRAY(SELECT prrelid FROM pg_publication_rel);
    ELSE
        RETURN;
    END IF;
    WITH RECURSIVE altered (oid) AS (
        SELECT unnest(tables) UNION SELECT inhrelid FROM altered JOIN pg_inherits ON inhparent = oid
    )
    SELECT array_agg(oid) INTO tables FROM altered JOIN pg_class USING (oid)
    -- A partitioned table needs a primary key, for the sake of the partitions to come.
    WHERE CASE WHEN relkind = 'r' AND relreplident = 'f'
        THEN EXISTS (SELECT FROM pg_attribute WHERE attrelid = oid AND attgenerated = 'v' AND NOT attisdropped)
        ELSE relkind IN ('r', 'p') AND NOT EXISTS (
            SELECT FROM pg_index WHERE indrelid = oid AND indisvalid AND indimmediate
                AND CASE WHEN relkind = 'p' OR relreplident = 'd' THEN indisprimary ELSE relreplident = 'i' AND indisreplident END
        )
    END;
    IF tables IS NOT NULL THEN
        PERFORM freshet_withdraw_at_once.withdraw(tables);
    END IF;
END $$;

-- At a command's start a trigger is not told the table, so this looks for it in the statement, and in those of the functions
-- that are running. Names mean what they do to the user, so it has the user's rights and search path, and only takes a note.
CREATE FUNCTION freshet_withdraw_at_once.note_tables() RETURNS event_trigger
LANGUAGE plpgsql SET standard_conforming_strings = on AS $$
DECLARE
    context pg_catalog.text;
    named pg_catalog.text[];
    tables pg_catalog.oid[] := '{}';
    part CONSTANT pg_catalog.text := '(?:(?:"[^"]*")+|[^\s".;()*]+)';
    gap CONSTANT pg_catalog.text := '(?:\s|--[^\n]*\n|/\*[^*]*\*/)+';
BEGIN
    GET DIAGNOSTICS context = PG_CONTEXT;
    FOR named IN
        SELECT pg_catalog.regexp_matches(
            pg_catalog.concat(pg_catalog.current_query(), ';', context),
            pg_catalog.format(
                'alter%1$stable%1$s(?:if%1$sexists%1$s)?(?:only%1$s)?(%2$s(?:\s*\.\s*%2$s)*)[^;]*\mset%1$s(?:unlogged|expression)\M',
                gap, part
            ),
            'gi'
        )
    LOOP
        BEGIN
            tables := pg_catalog.array_append(tables, pg_catalog.to_regclass(named[1])::pg_catalog.oid);
        EXCEPTION WHEN OTHERS THEN
            -- It was no name, or the statement will fail as well.
        END;
    END LOOP;
    PERFORM pg_catalog.set_config('freshet.tables_to_withdraw', tables::pg_catalog.text, true);
END $$;

CREATE FUNCTION freshet_withdraw_at_once.before_change() RETURNS event_trigger
LANGUAGE plpgsql SECURITY DEFINER SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    tables oid[] := nullif(current_setting('freshet.tables_to_withdraw', true), '');
BEGIN
    IF cardinality(tables) > 0 THEN
        -- Anybody can write that note, so it counts only for the user's own tables.
        WITH RECURSIVE altered (oid) AS (
            SELECT oid FROM pg_class WHERE oid = ANY (tables) AND pg_has_role(session_user, relowner, 'MEMBER')
            UNION SELECT inhrelid FROM altered JOIN pg_inherits ON inhparent = oid
        )
        SELECT array_agg(oid) INTO tables FROM altered;
        PERFORM freshet_withdraw_at_once.withdraw(tables);
    END IF;
END $$;

REVOKE ALL ON ALL FUNCTIONS IN SCHEMA freshet_withdraw_at_once FROM PUBLIC;

-- They fire in the order of their names.
CREATE EVENT TRIGGER freshet_withdraw_1 ON ddl_command_start WHEN TAG IN ('ALTER TABLE')
EXECUTE FUNCTION freshet_withdraw_at_once.note_tables();
CREATE EVENT TRIGGER freshet_withdraw_2 ON ddl_command_start WHEN TAG IN ('ALTER TABLE')
EXECUTE FUNCTION freshet_withdraw_at_once.before_change();
CREATE EVENT TRIGGER freshet_withdraw_3 ON sql_drop
EXECUTE FUNCTION freshet_withdraw_at_once.after_change();
CREATE EVENT TRIGGER freshet_withdraw_4 ON ddl_command_end WHEN TAG IN ('ALTER TABLE')
EXECUTE FUNCTION freshet_withdraw_at_once.after_change();
-- Loaders switch triggers off with session_replication_role. The DDL in withdraw() drops no index, so nothing recurs.
ALTER EVENT TRIGGER freshet_withdraw_1 ENABLE ALWAYS;
ALTER EVENT TRIGGER freshet_withdraw_2 ENABLE ALWAYS;
ALTER EVENT TRIGGER freshet_withdraw_3 ENABLE ALWAYS;
ALTER EVENT TRIGGER freshet_withdraw_4 ENABLE ALWAYS;
COMMIT;
