-- A part of schemas.sql: the expression of the generated column in `pg_attribute`, or NULL if it cannot be had.
--
-- A copy runs it on the source with our user's rights. So it is not given if it would run code that a user has written:
-- a function, or the check of a domain other than the column's own, whose cast is left out of the text. The text is parsed
-- again, which runs the checks within a constant, and may choose a cast that the stored tree does not have.
--
-- Nor is it given if what the source has stored depends on the settings of whoever wrote the row. That includes the zones
-- that replicas know by an abbreviation to which another of PostgreSQL's `timezone_abbreviations` gives another meaning.
SELECT printed FROM pg_attrdef, LATERAL ($PRINTED) AS _ (printed)
WHERE adrelid = pg_attribute.attrelid AND adnum = pg_attribute.attnum
    AND regexp_replace(adbin::text, '^\{COERCETODOMAIN (.*) :coercionformat 2 :location \S+\}$', '\1') !~ 'COERCETODOMAIN'
    AND NOT (pg_attribute.attgenerated = 's' AND ($DEPENDS_ON_WRITER))
    AND NOT EXISTS (
        SELECT FROM regexp_matches(adbin::text, 'funcid (\d+)', 'g') AS called (id) JOIN pg_proc ON pg_proc.oid = id[1]::oid
        WHERE pg_proc.oid >= 16384 AND prolang NOT IN (SELECT oid FROM pg_language WHERE lanname IN ('c', 'internal'))
    )
    AND NOT EXISTS (
        WITH RECURSIVE met (type, is_spelled) AS (
            SELECT field[2]::oid, field[1] <> 'vartype' FROM regexp_matches(
                regexp_replace(adbin::text, '^\{COERCETODOMAIN (.*) :resulttype \d+ [^{}]* :coercionformat 2 :location \S+\}$', '\1'),
                ':(vartype|consttype|resulttype|array_typeid|row_typeid) (\d+)', 'g'
            ) AS field WHERE field[2]::oid >= 16384
            UNION SELECT inner_type, is_spelled FROM met JOIN inner_type ON outer_type = type
        )
        SELECT FROM met JOIN pg_type ON pg_type.oid = type
        WHERE type >= 16384 AND (is_spelled AND typtype NOT IN ('b', 'e') OR EXISTS (
            SELECT FROM pg_cast JOIN pg_proc ON pg_proc.oid = castfunc JOIN pg_language ON pg_language.oid = prolang
            WHERE type IN (castsource, casttarget) AND lanname NOT IN ('c', 'internal')
        ))
    )
    AND NOT (printed ~* $$'(CST|EST|SAST)'$$ AND pg_attribute.attgenerated = 's' AND adbin::text ~ ':funcid (1159|1284|2069) ')
