-- For each view or function, its digest, and another of the versions of the rows that hold the names in its text. Unlike the first,
-- that does not come back when a name does. A relation's row is written by TRUNCATE too, so that of its type stands in.
SELECT coalesce(json_object_agg(views.oid, json_build_array(digest, (
    SELECT concat(sum(hashtextextended(concat_ws(' ',
        coalesce(type.xmin, class.xmin), function.xmin, operator.xmin, ordering.xmin, configuration.xmin, schema.xmin,
        (SELECT sum(hashint8extended(xmin::text::int8, attnum)) FROM pg_attribute WHERE attrelid = class.oid),
        (SELECT sum(hashint8extended(xmin::text::int8, oid::int8)) FROM pg_enum WHERE refclassid = 'pg_type'::regclass)
    ), refobjid::int8)))
    FROM (
        SELECT refclassid, refobjid FROM pg_rewrite JOIN pg_depend ON objid = pg_rewrite.oid
        WHERE ev_class = views.oid AND classid = 'pg_rewrite'::regclass
        UNION
        SELECT refclassid, refobjid FROM pg_depend
        WHERE objid = views.oid AND classid = 'pg_proc'::regclass
            AND (SELECT prosqlbody IS NOT NULL OR pronargdefaults > 0 OR prokind = 'a' FROM pg_proc WHERE oid = views.oid)
        UNION SELECT refclassid, refobjid FROM pg_policy JOIN pg_depend ON objid = pg_policy.oid
        WHERE polrelid = views.oid AND classid = 'pg_policy'::regclass
    ) AS used
    LEFT JOIN pg_class AS class ON (refclassid, refobjid) = ('pg_class'::regclass, class.oid)
    LEFT JOIN pg_type AS type ON type.oid = CASE refclassid WHEN 'pg_type'::regclass THEN refobjid ELSE class.reltype END
    LEFT JOIN pg_proc AS function ON (refclassid, refobjid) = ('pg_proc'::regclass, function.oid)
    LEFT JOIN pg_operator AS operator ON (refclassid, refobjid) = ('pg_operator'::regclass, operator.oid)
    LEFT JOIN pg_collation AS ordering ON (refclassid, refobjid) = ('pg_collation'::regclass, ordering.oid)
    LEFT JOIN pg_ts_config AS configuration ON (refclassid, refobjid) = ('pg_ts_config'::regclass, configuration.oid)
    LEFT JOIN pg_namespace AS schema
        ON schema.oid = coalesce(relnamespace, typnamespace, pronamespace, oprnamespace, collnamespace, cfgnamespace)
))), '{}')
FROM (
$DIGESTS
) AS views
