-- A part of types.sql, for the physical WAL: how the values of the type in pg_type are stored and printed.
WITH part_of (number, type_oid, length, alignment, has_missing) AS (
    SELECT attnum, atttypid, attlen, attalign, atthasmissing FROM pg_attribute WHERE attrelid = pg_type.typrelid AND attnum > 0
    UNION ALL
    SELECT 1::int2, only_part.oid, only_part.typlen, only_part.typalign, false
    FROM inner_type JOIN pg_type AS only_part ON only_part.oid = inner_type
    WHERE outer_type = pg_type.oid AND pg_type.typrelid = 0
), parts (parts) AS (
    SELECT coalesce(json_agg(json_build_object(
        'type_oid', type_oid::int8,
        'shape', json_build_object('bytes', length,
                                   'alignment', CASE alignment WHEN 'c' THEN 1 WHEN 's' THEN 2 WHEN 'i' THEN 4 ELSE 8 END),
        'has_missing', has_missing
    ) ORDER BY number), '[]') FROM part_of
)
SELECT CASE
    WHEN pg_type.typtype = 'c' THEN json_build_object('Composite', parts)
    WHEN pg_type.typtype = 'r' THEN json_build_object('Range', parts -> 0)
    WHEN pg_type.typtype = 'm' THEN json_build_object('Multirange', parts -> 0)
    WHEN pg_type.typinput = 'array_in'::regproc THEN json_build_object('Array', json_build_object(
        'element', parts -> 0,
        'delimiter', (SELECT element.typdelim::int & 255 FROM pg_type AS element WHERE element.oid = pg_type.typelem)
    ))
    -- The connection has the lc_monetary that types.sql names.
    WHEN pg_type.oid = 'money'::regtype
        THEN json_build_object('Money', json_build_array(123456789::money::text, (-123456789)::money::text))
    ELSE (
        SELECT json_build_object('Output', json_build_object('extension', extname, 'symbol', prosrc))
        FROM pg_proc JOIN pg_language ON pg_language.oid = prolang LEFT JOIN (
            pg_depend JOIN pg_extension ON refclassid = 'pg_extension'::regclass AND refobjid = pg_extension.oid
        ) ON lanname = 'c' AND classid = 'pg_type'::regclass AND objid = pg_type.oid AND deptype = 'e'
        WHERE pg_proc.oid = pg_type.typoutput AND (lanname = 'internal' OR extname IS NOT NULL)
    )
END FROM parts WHERE pg_type.typtype NOT IN ('d', 'e')
