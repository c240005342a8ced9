-- A part of generated-texts.sql: whether the tree in `adbin` prints a value in a way that depends on a session's settings, although
-- PostgreSQL calls that immutable. The functions are `||` with any type, quote_literal and quote_nullable, and quote_ident.
adbin::text ~ ':funcid 1282 ' OR EXISTS (
    WITH tokens AS (
        -- A node's start has the level of its arguments' fields.
        SELECT place, token[1] AS start, token[2]::oid AS type, (token[1] IS NOT NULL)::int
            + sum((token[1] IS NOT NULL)::int - (token[3] IS NOT NULL)::int) OVER (ORDER BY place) AS level
        FROM regexp_matches(
            adbin::text, '\{(OPEXPR :opno \d+ :opfuncid \d+|FUNCEXPR :funcid \d+|\w+)|:(?:\w*type|typeId) (\d+)|(\})', 'g'
        ) WITH ORDINALITY AS tokens (token, place)
    ), arguments AS (
        SELECT type, max(2 * place + (start ~ '^COERCEVIAIO$|funcid (2003|2004|1285|1290)$')::int)
            OVER (PARTITION BY level ORDER BY place) % 2 = 1 AS is_printed
        FROM tokens
    )
    SELECT FROM arguments JOIN pg_type ON pg_type.oid = type
    WHERE is_printed AND (typcategory = 'G' OR typoutput = ANY ('{float4out, float8out, byteaout, interval_out}'::regproc[]))
)
