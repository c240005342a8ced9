-- The expressions and predicates of $INDEXES, and the expressions in the partition keys of $TABLES.
--
-- The server prints a name as it is now, whatever the snapshot shows, and fails if the object has been dropped. So a text
-- is asked for only if it names nothing but columns and built-in objects, whose oids have at most four digits, and its
-- constants are of the types $BUILT_IN. An index or a key with any other text is left out.
WITH keyed (relation, kind, oid, expressions, predicate) AS (
    SELECT indrelid, 'Index', indexrelid, indexprs, indpred FROM pg_index WHERE indexrelid = ANY ($INDEXES::oid[])
    UNION ALL
    SELECT partrelid, 'PartitionKey', partrelid, partexprs, NULL FROM pg_partitioned_table WHERE partrelid = ANY ($TABLES::oid[])
), judged AS MATERIALIZED (
    SELECT keyed.*, trees, (
        trees !~ ('\{(?!(VAR|CONST|(OP|FUNC|BOOL|DISTINCT|NULLIF|SCALARARRAYOP|ARRAYCOERCE|CASETEST)EXPR|(NULL|BOOLEAN)TEST'
                  '|(ARRAY|CASE|COALESCE|MINMAX|COLLATE)(EXPR)?|(CASE)?WHEN|RELABELTYPE|COERCEVIAIO|SUBSCRIPTINGREF) )')
        AND trees !~ ':varattno [-0]'
        -- Those fields are not printed as names.
        AND regexp_replace(
            -- A replica computes an index's entries itself, so a function's name need not be the snapshot's.
            CASE kind WHEN 'Index' THEN regexp_replace(trees, ':funcid \d+', '', 'g') ELSE trees END,
            ':(vartype|\w*collid|\w*typmod|location|list_start|list_end|constvalue) \d+', '', 'g'
        ) !~ '\d{5}'
        AND ARRAY(SELECT (regexp_matches(trees, ':consttype (\d+)', 'g'))[1]::oid) <@ ($BUILT_IN::oid[]
            -- The same goes for the name of a configuration or a dictionary of text search, and printing one never fails.
            || CASE kind WHEN 'Index' THEN ARRAY['regconfig'::regtype, 'regdictionary'::regtype]::oid[] END)
    ) AS is_certain
    FROM keyed, concat(expressions, predicate) AS trees
)
SELECT json_build_array(
    json_build_object('table', relation::int8, 'kind', kind, 'oid', oid::int8),
    CASE WHEN NOT is_certain THEN '{}' ELSE json_build_object(
        'values', CASE WHEN expressions IS NOT NULL THEN ($PRINTED_EXPRESSIONS) END,
        'predicate', CASE WHEN predicate IS NOT NULL THEN ($PRINTED_PREDICATE) END,
        'columns', ARRAY(SELECT (regexp_matches(trees, ':varattno (\d+)', 'g'))[1]::int2)
    ) END
)
FROM judged
