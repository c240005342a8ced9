-- A part of other queries: the text of $TREE, an expression over the columns of the table $RELATION, or NULL if it cannot be had.
--
-- Given the table, pg_get_expr would lock it, and so make every commit wait for a migration. It needs only names for
-- the columns, so it is given the widest of the system's views instead, and those names are then exchanged for the ones
-- that the snapshot shows. That leaves no way to name `tableoid`, whose number is negative.
SELECT string_agg(coalesce(quote_ident(meant.attname), token[1]), '' ORDER BY place)
FROM pg_class AS stand_in
CROSS JOIN regexp_matches(
    CASE WHEN stand_in.relnatts >= ALL (SELECT (regexp_matches($TREE::text, ':varattno (\d+)', 'g'))[1]::int)
        AND $TREE::text !~ ':varattno -'
    THEN pg_get_expr($TREE, stand_in.oid) END,
    $$'[^']*'|"[^"]*"|\w+|.$$, 'g'
) WITH ORDINALITY AS tokens (token, place)
LEFT JOIN pg_attribute AS used ON used.attrelid = stand_in.oid AND used.attname = token[1]
LEFT JOIN pg_attribute AS meant ON meant.attrelid = $RELATION AND meant.attnum = used.attnum
WHERE stand_in.oid = to_regclass('information_schema.routines')
