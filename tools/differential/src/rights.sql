-- For rights.rs. Afterwards its roles are members only of `readers`, which may read every table, and no table has a policy.
DO $$
DECLARE
    roles CONSTANT text[] := '{ann, bob, eve, clerks, staff}';
    statement text;
BEGIN
    FOREACH statement IN ARRAY
        ARRAY(SELECT format('DROP POLICY %I ON %s', polname, polrelid::regclass) FROM pg_policy)
        || ARRAY(
            SELECT format('ALTER TABLE %s DISABLE ROW LEVEL SECURITY, NO FORCE ROW LEVEL SECURITY', oid::regclass)
            FROM pg_class WHERE relrowsecurity OR relforcerowsecurity
        )
        || ARRAY(
            SELECT format('REASSIGN OWNED BY %I TO CURRENT_USER; DROP OWNED BY %1$I; DROP ROLE %1$I', rolname)
            FROM pg_roles WHERE rolname = ANY (roles) OR rolname = 'readers'
        )
        || ARRAY['CREATE ROLE readers']
        || ARRAY(SELECT format('CREATE ROLE %I IN ROLE readers', role) FROM unnest(roles) AS role)
    LOOP
        EXECUTE statement;
    END LOOP;

    CREATE TABLE IF NOT EXISTS shares (holder text, share int, PRIMARY KEY (holder, share));
    INSERT INTO shares
    SELECT holder, share FROM unnest(roles) WITH ORDINALITY AS _ (holder, place), generate_series(0, 7) AS share
    WHERE share <> place - 1 ON CONFLICT DO NOTHING;
    GRANT SELECT ON ALL TABLES IN SCHEMA public TO readers;
    ALTER DEFAULT PRIVILEGES GRANT SELECT ON TABLES TO readers;
END $$;
