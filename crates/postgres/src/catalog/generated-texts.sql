-- The expression of each generated column whose row in pg_attrdef is among $DEFAULTS, or NULL if it cannot be had.
--
-- A copy runs it on the source with our user's rights. So it is not given if it would run code that a user has written:
-- a function, or the check of a domain other than the column's own, whose cast is left out of the text. The text is parsed
-- again, which runs the checks within a constant, and may choose a cast that the stored tree does not have.
--
-- Nor is it given if what the source has stored depends on the settings of whoever wrote the row. That includes the zones
-- that replicas know by an abbreviation to which another of PostgreSQL's `timezone_abbreviations` gives another meaning.
WITH inner_type (outer_type, inner_type) AS NOT MATERIALIZED (
    SELECT oid, typbasetype FROM pg_type WHERE typtype = 'd'
    UNION ALL SELECT oid, typelem FROM pg_type WHERE typinput = 'array_in'::regproc
    UNION ALL SELECT rngtypid, rngsubtype FROM pg_range
    UNION ALL SELECT rngmultitypid, rngsubtype FROM pg_range
    UNION ALL SELECT pg_type.oid, atttypid FROM pg_type JOIN pg_attribute ON attrelid = typrelid
        WHERE attnum > 0 AND NOT attisdropped
)
SELECT json_build_array(
    json_build_object('table', adrelid::int8, 'kind', 'GeneratedColumn', 'oid', pg_attrdef.oid::int8),
    json_build_object(
        'values', printed,
        -- The oids of built-in objects have at most four digits.
        'names_objects', regexp_replace(adbin::text, ':(\w*typmod|location|list_start|list_end) \d+', '', 'g') ~ '\d{5}'
    )
)
FROM pg_attrdef JOIN pg_attribute ON (attrelid, attnum) = (adrelid, adnum) LEFT JOIN LATERAL (
    SELECT printed FROM ($PRINTED) AS _ (printed)
    WHERE regexp_replace(adbin::text, '^\{COERCETODOMAIN (.*) :coercionformat 2 :location \S+\}$', '\1') !~ 'COERCETODOMAIN'
        AND NOT (pg_attribute.attgenerated = 's' AND ($DEPENDS_ON_WRITER))
        AND NOT EXISTS (
            SELECT FROM regexp_matches(adbin::text, 'funcid (\d+)', 'g') AS called (id) JOIN pg_proc ON pg_proc.oid = id[1]::oid
            WHERE pg_proc.oid >= $FIRST_OWN AND prolang NOT IN (SELECT oid FROM pg_language WHERE lanname IN ('c', 'internal'))
        )
        AND NOT EXISTS (
            WITH RECURSIVE met (type, is_spelled) AS (
                SELECT field[2]::oid, field[1] <> 'vartype' FROM regexp_matches(
                    regexp_replace(adbin::text, '^\{COERCETODOMAIN (.*) :resulttype \d+ [^{}]* :coercionformat 2 :location \S+\}$', '\1'),
                    ':(vartype|consttype|resulttype|array_typeid|row_typeid) (\d+)', 'g'
                ) AS field WHERE field[2]::oid >= $FIRST_OWN
                UNION SELECT inner_type, is_spelled FROM met, LATERAL (SELECT * FROM inner_type WHERE outer_type = type OFFSET 0) AS _
            )
            SELECT FROM met JOIN pg_type ON pg_type.oid = type
            WHERE type >= $FIRST_OWN AND (is_spelled AND typtype NOT IN ('b', 'e') OR EXISTS (
                SELECT FROM pg_cast JOIN pg_proc ON pg_proc.oid = castfunc JOIN pg_language ON pg_language.oid = prolang
                WHERE type IN (castsource, casttarget) AND lanname NOT IN ('c', 'internal')
            ))
        )
        AND NOT (printed::text ~* $$'(CST|EST|SAST)'$$ AND pg_attribute.attgenerated = 's' AND adbin::text ~ ':funcid (1159|1284|2069) ')
    OFFSET 0
) AS safe ON true
WHERE pg_attrdef.oid = ANY ($DEFAULTS::oid[])
