-- The objects whose printed texts may have changed with those of $CHANGED. One that is a part of a table is given as that table
-- too, since its definition is mirrored with the table's.
WITH RECURSIVE reached (catalog, oid) AS (
    SELECT catalog::oid, oid FROM unnest($CHANGED::oid[]) AS oid, unnest('{
        pg_class, pg_type, pg_proc, pg_operator, pg_namespace, pg_collation, pg_opclass, pg_am, pg_language, pg_ts_config, pg_ts_dict
    }'::regclass[]) AS catalog
    UNION
    SELECT next.* FROM reached, LATERAL (
        SELECT classid, objid FROM pg_depend WHERE (refclassid, refobjid) = (catalog, reached.oid)
        UNION ALL
        -- Whether a view can be updated rests on the views beneath it.
        SELECT 'pg_class'::regclass, ev_class FROM pg_rewrite
        WHERE catalog = 'pg_rewrite'::regclass AND pg_rewrite.oid = reached.oid
        OFFSET 0
    ) AS next
)
SELECT to_json(ARRAY(
    SELECT DISTINCT object::int8 FROM reached, unnest(ARRAY[oid, CASE catalog::regclass
        WHEN 'pg_class'::regclass THEN (SELECT indrelid FROM pg_index WHERE indexrelid = reached.oid)
        WHEN 'pg_attrdef'::regclass THEN (SELECT adrelid FROM pg_attrdef WHERE pg_attrdef.oid = reached.oid)
        WHEN 'pg_constraint'::regclass THEN (SELECT conrelid FROM pg_constraint WHERE pg_constraint.oid = reached.oid)
        WHEN 'pg_policy'::regclass THEN (SELECT polrelid FROM pg_policy WHERE pg_policy.oid = reached.oid)
        WHEN 'pg_trigger'::regclass THEN (SELECT tgrelid FROM pg_trigger WHERE pg_trigger.oid = reached.oid)
        WHEN 'pg_statistic_ext'::regclass THEN (SELECT stxrelid FROM pg_statistic_ext WHERE pg_statistic_ext.oid = reached.oid)
    END]) AS object
    WHERE object IS NOT NULL
))
