-- A part of schemas.sql. For each type of a column that is asked about, but for those in $BUILT_IN: the types within it, and the
-- catalog rows that say how its values print.
inner_type (outer_type, inner_type) AS NOT MATERIALIZED (
    SELECT oid, typbasetype FROM pg_type WHERE typtype = 'd'
    UNION ALL SELECT oid, typelem FROM pg_type WHERE typinput = 'array_in'::regproc
    UNION ALL SELECT rngtypid, rngsubtype FROM pg_range
    UNION ALL SELECT rngmultitypid, rngsubtype FROM pg_range
    UNION ALL SELECT pg_type.oid, atttypid FROM pg_type JOIN pg_attribute ON attrelid = typrelid
        WHERE attnum > 0 AND NOT attisdropped
), type_within (type, part) AS (
    SELECT DISTINCT atttypid, atttypid FROM asked JOIN pg_attribute ON attrelid = oid
    WHERE attnum > 0 AND NOT attisdropped AND atttypid <> ALL ($BUILT_IN::oid[])
    UNION
    SELECT type, inner_type FROM type_within, LATERAL (SELECT * FROM inner_type WHERE outer_type = part OFFSET 0) AS _
    WHERE inner_type <> ALL ($BUILT_IN::oid[])
), described_types AS (
    SELECT type, json_agg(json_build_object(
        'name', json_build_object(
            'oid', part::int8, 'array_oid', typarray::int8, 'schema', nspname, 'name', typname,
            'spelled', regexp_replace(format_type(part, NULL), '^public[.]', '')
        ),
        'kind', CASE
            WHEN typtype = 'd' THEN 'domain'
            WHEN typtype = 'e' THEN 'enum'
            WHEN typtype = 'c' THEN 'composite'
            WHEN typinput = 'array_in'::regproc THEN 'array'
            WHEN (SELECT proname FROM pg_proc WHERE pg_proc.oid = typinput) = 'citextin' THEN 'citext'
            ELSE 'other'
        END,
        'inner', ARRAY(SELECT inner_type::int8 FROM inner_type WHERE outer_type = part ORDER BY 1),
        'modifier', typtypmod,
        'labels', ARRAY(
            SELECT json_build_array(oid::int8, enumlabel) FROM pg_enum WHERE enumtypid = part ORDER BY enumsortorder
        ),
        -- No other statement writes both a type and its labels.
        'first_labels', ARRAY(
            SELECT oid::int8 FROM pg_enum WHERE enumtypid = part AND xmin = pg_type.xmin AND cmin = pg_type.cmin ORDER BY 1
        ),
        -- An xml value is printed without its declaration, and cast with it.
        'has_own_cast', part = 'xml'::regtype OR part NOT IN ('name'::regtype, '"char"'::regtype) AND EXISTS (
            SELECT FROM pg_cast WHERE castsource = part AND castmethod = 'f'
                AND casttarget IN ('text'::regtype, 'varchar'::regtype, 'bpchar'::regtype)
        ),
        'storage', ($TYPE_STORAGE)
    ) ORDER BY part) AS within
    FROM type_within JOIN pg_type ON pg_type.oid = part JOIN pg_namespace ON pg_namespace.oid = typnamespace
    GROUP BY type
), described_parts AS (
    SELECT type, json_agg(json_build_array(name, written_by::text::int8) ORDER BY name) AS parts
    FROM type_within JOIN pg_type ON pg_type.oid = part, LATERAL (
        SELECT 'label ' || oid, xmin FROM pg_enum WHERE enumtypid = part
        UNION ALL
        SELECT concat('field ', attrelid, ' ', attnum, ' of ', count(*) OVER ()), xmin
        FROM pg_attribute WHERE attrelid = typrelid AND attnum > 0
        UNION ALL
        -- The first field that is added must take a part away, as any later one does by changing the count.
        SELECT concat('no field ', typrelid), '0' FROM pg_class WHERE pg_class.oid = typrelid AND relnatts = 0
        UNION ALL
        SELECT 'money in ' || current_setting('lc_monetary'), '0' WHERE part = 'money'::regtype
    ) AS parts (name, written_by) GROUP BY type
)
