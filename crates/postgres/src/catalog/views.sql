-- The database's own views, each with a digest that changes whenever the text of its query would: with its rule, and with
-- the name of anything that the rule uses. A list of aliases goes by position, so all the columns of a relation count. It
-- takes no lock.
SELECT view.oid, nspname AS schema, relname AS name, 1 | hashtextextended(concat_ws(' ',
    rule.xmin, reloptions, ARRAY(SELECT attname FROM pg_attribute WHERE attrelid = view.oid ORDER BY attnum),
    (
        SELECT sum(hashtextextended(concat(
            refobjid, pg_describe_object(refclassid, refobjid, refobjsubid),
            CASE WHEN refclassid = 'pg_type'::regclass THEN (SELECT sum(hashtextextended(enumlabel, oid::int8)) FROM pg_enum) END
        ), refobjsubid))
        FROM pg_depend WHERE classid = 'pg_rewrite'::regclass AND objid = rule.oid
    ),
    (
        SELECT sum(hashtextextended(concat(attrelid, ' ', attname), attnum)) FROM pg_attribute
        WHERE attnum > 0 AND attrelid = ANY (ARRAY(
            SELECT refobjid FROM pg_depend
            WHERE classid = 'pg_rewrite'::regclass AND objid = rule.oid AND refclassid = 'pg_class'::regclass
        ))
    )
), view.oid::int8) AS digest
FROM pg_rewrite AS rule JOIN pg_class AS view ON view.oid = ev_class JOIN pg_namespace ON pg_namespace.oid = relnamespace
WHERE rule.oid >= 16384 AND ev_type = '1' AND relkind = 'v' AND relpersistence <> 't' AND nspname <> 'information_schema'
