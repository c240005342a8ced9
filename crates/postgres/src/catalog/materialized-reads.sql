-- The relations and columns that each of $MATERIALIZED_VIEWS reads, through views and other materialized views too. It takes
-- no lock. `pg_depend` does not show a whole row beside a column of the same table, so any whole row counts as all columns.
SELECT json_build_array(
    json_build_object('table', class.oid::int8, 'kind', 'MaterializedView', 'oid', class.oid::int8),
    (
        WITH RECURSIVE beneath (oid) AS (
            SELECT oid FROM pg_rewrite WHERE ev_class = class.oid
            UNION
            SELECT (SELECT oid FROM pg_rewrite WHERE ev_class = refobjid AND ev_type = '1')
            FROM beneath JOIN pg_depend ON objid = beneath.oid
            WHERE classid = 'pg_rewrite'::regclass AND refclassid = 'pg_class'::regclass
        ), rule AS (
            SELECT oid, xmin, ev_action::text AS tree, (SELECT relkind = 'v' FROM pg_class WHERE oid = ev_class) AS is_view
            FROM pg_rewrite WHERE oid IN (TABLE beneath)
        ), used AS (
            SELECT refclassid, refobjid, CASE WHEN tree !~ ':varattno 0 ' THEN refobjsubid END AS number
            FROM rule JOIN pg_depend ON objid = rule.oid AND classid = 'pg_rewrite'::regclass
        )
        SELECT json_build_object(
            'names_objects', EXISTS (SELECT FROM rule WHERE is_view),
            'reads', CASE WHEN NOT EXISTS (
                -- The two tables of statistics hold samples of every column.
                SELECT FROM rule WHERE tree ~ ':relid (2619|3429) ' OR is_view AND age(rule.xmin) < age(class.xmin)
            ) AND NOT EXISTS (
                SELECT FROM rule, regexp_matches(tree, '(?:funcid|fnoid) (\d+)', 'g') AS called (id), pg_proc
                WHERE pg_proc.oid = id[1]::oid AND CASE
                    WHEN pg_proc.oid < 16384 THEN proname ~ '_to_xml|^ts_(stat|rewrite)|^pg_read_'
                    ELSE prolang NOT IN (12, 13) OR provolatile <> 'i' OR prokind <> 'f'
                END
            ) THEN ARRAY(
                SELECT DISTINCT jsonb_build_array(refobjid::int8, number) FROM used
                WHERE refclassid = 'pg_class'::regclass AND refobjid <> class.oid
            ) END
        )
    )
)
FROM pg_class AS class WHERE oid = ANY ($MATERIALIZED_VIEWS::oid[])
