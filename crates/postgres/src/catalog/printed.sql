-- A part of other queries: the tokens of $TREE, an expression over a table's columns, or NULL if they cannot be had. Each
-- is a column's number or a piece of text.
--
-- Given the table, pg_get_expr would lock it, and so make every commit wait for a migration. It needs only names for
-- the columns, so it is given the widest of the system's views instead. That leaves no way to name `tableoid`, whose
-- number is negative.
SELECT json_agg(coalesce(to_json(used.attnum), to_json(token[1])) ORDER BY place)
FROM pg_class AS stand_in
CROSS JOIN regexp_matches(
    CASE WHEN stand_in.relnatts >= ALL (SELECT (regexp_matches($TREE::text, ':varattno (\d+)', 'g'))[1]::int)
        AND $TREE::text !~ ':varattno -'
    THEN pg_get_expr($TREE, stand_in.oid) END,
    $$'[^']*'|"[^"]*"|\w+|.$$, 'g'
) WITH ORDINALITY AS tokens (token, place)
LEFT JOIN pg_attribute AS used ON used.attrelid = stand_in.oid AND used.attname = token[1]
WHERE stand_in.oid = to_regclass('information_schema.routines')
