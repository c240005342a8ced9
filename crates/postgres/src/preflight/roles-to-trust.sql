-- The roles that lack this user's rights, and may decide what the planner runs with those for a query of one of the chosen tables: its
-- owner, and that of a function which one of its indexes or statistics names. Tables that will be read as their owners do not count.
WITH exposed AS (
    SELECT oid, relowner FROM pg_class WHERE oid = ANY ($TABLES) AND relkind IN ('r', 'm') AND NOT (
        $IS_READ_AS_OWNER AND (current_setting('is_superuser')::bool OR has_database_privilege(relowner, current_database(), 'TEMP'))
        AND NOT EXISTS (SELECT FROM pg_event_trigger WHERE evtname !~ '^freshet_withdraw_')
    )
), planned (class, oid) AS (
    SELECT 'pg_class'::regclass, indexrelid FROM pg_index WHERE indrelid IN (SELECT oid FROM exposed)
    UNION ALL SELECT 'pg_statistic_ext'::regclass, oid FROM pg_statistic_ext WHERE stxrelid IN (SELECT oid FROM exposed)
), owned (owner, name) AS (
    SELECT relowner, oid::regclass::text FROM exposed
    UNION SELECT proowner, pg_proc.oid::regprocedure::text
    FROM planned JOIN pg_depend ON (classid, objid) = (class, planned.oid)
    JOIN pg_proc ON (refclassid, refobjid) = ('pg_proc'::regclass, pg_proc.oid)
)
SELECT to_json(ARRAY(
    SELECT format('%s, who owns %s%s', owner::regrole, min(name), ' and ' || nullif(count(*) - 1, 0) || ' more')
    FROM owned WHERE NOT pg_has_role(owner, current_user, 'MEMBER') GROUP BY owner ORDER BY 1
))
