-- The database's own views, each with a digest that changes whenever the text of its query would: with its rule, and with
-- the name of anything that the rule uses. A list of aliases goes by position, so all the columns of a relation count. It
-- takes no lock. The digest's upper half is its version, which changes only if the view itself is defined anew.
--
-- A table's policies for SELECT count as one more view. That has the table's oid, as its name too, and an empty schema.
SELECT view.oid, schema, name, (hashtextextended(concat_ws(' ', version, options), view.oid::int8) << 32) | 1 | (4294967295 & hashtextextended(concat_ws(' ',
    version, options, ARRAY(SELECT attname FROM pg_attribute WHERE attrelid = view.oid ORDER BY attnum),
    (
        SELECT sum(hashtextextended(concat(
            refobjid, pg_describe_object(refclassid, refobjid, refobjsubid),
            CASE WHEN refclassid = 'pg_type'::regclass THEN (SELECT sum(hashtextextended(enumlabel, oid::int8)) FROM pg_enum) END
        ), refobjsubid))
        FROM pg_depend WHERE classid = catalog AND objid = ANY (parts)
    ),
    (
        SELECT sum(hashtextextended(concat(attrelid, ' ', attname), attnum)) FROM pg_attribute
        WHERE attnum > 0 AND attrelid = ANY (ARRAY(
            SELECT refobjid FROM pg_depend WHERE classid = catalog AND objid = ANY (parts) AND refclassid = 'pg_class'::regclass
        ))
    )
), view.oid::int8)) AS digest
FROM (
    SELECT view.oid, nspname::text, relname::text, rule.xmin::text, reloptions, rule.tableoid, ARRAY[rule.oid]
    FROM pg_rewrite AS rule JOIN pg_class AS view ON view.oid = ev_class JOIN pg_namespace ON pg_namespace.oid = relnamespace
    WHERE rule.oid >= $FIRST_OWN AND ev_type = '1' AND relkind = 'v' AND relpersistence <> 't' AND nspname <> 'information_schema'
    UNION ALL
    SELECT polrelid, '', polrelid::text, string_agg(concat(policy.oid, ':', policy.xmin), ' ' ORDER BY policy.oid), NULL::text[],
        'pg_policy'::regclass::oid, array_agg(policy.oid)
    FROM pg_policy AS policy JOIN pg_class ON pg_class.oid = polrelid
    WHERE polcmd IN ('r', '*') AND polqual IS NOT NULL AND relpersistence <> 't' GROUP BY polrelid
) AS view (oid, schema, name, version, options, catalog, parts)
