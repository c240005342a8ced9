-- A part of schemas.sql, which kept_off.rs explains. It ends in `withheld`, the columns that are excluded for their
-- names or their past, and `private_type`, the types that hold rows which are kept off.
named_column (oid, name, is_anywhere) AS (
    -- Without an oid if there is no such table, or none was named.
    SELECT oid, column_name::name, relname = '' FROM (VALUES $EXCLUDED_COLUMNS) AS named (nspname, relname, column_name)
    LEFT JOIN candidate USING (nspname, relname) WHERE column_name <> ''
), excluded_column (oid, name) AS (
    SELECT oid, name FROM named_column WHERE oid IS NOT NULL
    UNION SELECT child, name FROM excluded_column JOIN link ON parent = oid
), lifted_column (oid, name) AS (
    SELECT oid, column_name::name FROM (VALUES $LIFTED_COLUMNS) AS named (nspname, relname, column_name)
    JOIN candidate USING (nspname, relname)
    UNION SELECT child, name FROM lifted_column JOIN link ON parent = oid
), precedent AS (
    SELECT oid::oid, number, name::name FROM (VALUES $PRECEDENT) AS earlier (oid, number, name)
), kept_off (kept_oid, kept_number, kept_name) AS (
    -- Excluded before, and so still, for as long as any column of that name is.
    SELECT oid, number, name FROM precedent WHERE name IN (SELECT name FROM named_column)
), old_namesake (oid, name) AS (
    SELECT attrelid, attname FROM precedent JOIN pg_attribute ON (attrelid, attnum) = (oid, number) WHERE name = ''
    UNION SELECT child, name FROM old_namesake JOIN link ON parent = oid
), row_within AS (
    -- For each type of a column, the relations whose row types it is or holds.
    SELECT type, typrelid AS relid, relkind FROM type_within JOIN pg_type ON pg_type.oid = part
    JOIN pg_class ON pg_class.oid = typrelid
), kin (relid, oid) AS (
    -- A row type holds rows of the tables beneath its own too, and of those that were made OF it.
    SELECT relid, relid FROM row_within
    UNION SELECT relid, other FROM kin JOIN (
        SELECT parent, child FROM link
        UNION ALL SELECT typrelid, candidate.oid FROM candidate JOIN pg_type ON pg_type.oid = reloftype
    ) AS beneath (oid, other) USING (oid)
), withheld AS (
    SELECT attrelid AS withheld_oid, attnum AS withheld_number, is_named, kept_name
    FROM (TABLE asked UNION SELECT oid FROM kin) AS judged JOIN pg_attribute ON attrelid = oid
    LEFT JOIN kept_off ON (kept_oid, kept_number) = (attrelid, attnum), LATERAL (
        SELECT (attrelid, attname) IN (TABLE excluded_column)
            OR attname IN (SELECT name FROM named_column WHERE is_anywhere) AS is_named
    ) AS naming
    WHERE EXISTS (TABLE named_column) AND attnum > 0 AND NOT attisdropped AND (
        is_named OR (attrelid, attname) NOT IN (TABLE lifted_column) AND (
            kept_name IS NOT NULL
            OR attname IN (SELECT name FROM named_column) AND CASE
                WHEN attrelid IN (TABLE chosen) THEN (attrelid, attname) NOT IN (TABLE old_namesake)
                    AND ($IS_PRECEDENT_COMPLETE OR attname IN (SELECT kept_name FROM kept_off))
                -- Nothing is remembered of a view, or of a table that is not followed. A mere type has no rows.
                ELSE attrelid NOT IN (SELECT relid FROM row_within WHERE relkind = 'c')
            END
        )
    )
), private_type (type, holding) AS (
    SELECT type, min(format('%s, which %s', kin.oid::regclass, why))
    FROM row_within JOIN kin USING (relid) JOIN (
        SELECT oid, 'is excluded' FROM excluded
        -- A table can join a publication with nobody naming it, which is not so for --tables.
        UNION ALL SELECT oid, 'is not in the publication' FROM candidate
            WHERE $IS_GIVEN AND relkind <> 'p' AND oid NOT IN (TABLE chosen)
        UNION ALL SELECT withheld_oid, 'has an excluded column' FROM withheld
        UNION ALL SELECT oid, 'has row security' FROM candidate
            WHERE (relrowsecurity OR oid IN (SELECT oid FROM guards)) AND NOT $ALLOWS_ROW_SECURITY
    ) AS private (oid, why) USING (oid) GROUP BY type
)
