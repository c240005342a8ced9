-- The valid indexes, the partition keys and the partitions' bounds of $TABLES. It waits for no lock.
--
-- The server prints a name as it is now, whatever the snapshot shows, and fails if the object has been dropped. So a text
-- is asked for only if it names nothing but columns and built-in objects, whose oids have at most four digits, and its
-- constants are of the types $BUILT_IN. An index or a key with any other text is left out, and so is such a bound.
WITH keyed (relation, owner, numbers, classes, collations, options, expressions, predicate) AS (
    SELECT indrelid,
           json_build_object('Index', json_build_object(
               'oid', indexrelid::int8, 'name', relname, 'method', amname,
               -- A deferrable one is enforced by a trigger, which session_replication_role can switch off.
               'is_unique', indisunique AND indimmediate
           )),
           indkey::int2[], indclass::oid[], indcollation::oid[], indoption::int2[], indexprs, indpred
    FROM pg_index JOIN pg_class ON pg_class.oid = indexrelid JOIN pg_am ON pg_am.oid = relam
    WHERE indrelid = ANY ($TABLES::oid[]) AND indisvalid
    UNION ALL
    SELECT partrelid,
           json_build_object('Table', CASE partstrat WHEN 'r' THEN 'Range' WHEN 'l' THEN 'List' ELSE 'Hash' END),
           partattrs::int2[], partclass::oid[], partcollation::oid[], '{}', partexprs, NULL
    FROM pg_partitioned_table WHERE partrelid = ANY ($TABLES::oid[]) AND partstrat IN ('r', 'l', 'h')
        -- Replicas hash keys as a little-endian server does.
        AND (partstrat <> 'h' OR hashtext('abcde') = -445659580)
), certain AS MATERIALIZED (
    SELECT keyed.*, trees FROM keyed, concat(expressions, predicate) AS trees
    WHERE trees = '' OR (
        trees !~ ('\{(?!(VAR|CONST|(OP|FUNC|BOOL|DISTINCT|NULLIF|SCALARARRAYOP|ARRAYCOERCE|CASETEST)EXPR|(NULL|BOOLEAN)TEST'
                  '|(ARRAY|CASE|COALESCE|MINMAX|COLLATE)(EXPR)?|(CASE)?WHEN|RELABELTYPE|COERCEVIAIO|SUBSCRIPTINGREF) )')
        AND trees !~ ':varattno [-0]'
        -- Those fields are not printed as names.
        AND regexp_replace(trees, ':(vartype|\w*collid|\w*typmod|location|list_start|list_end|constvalue) \d+', '', 'g') !~ '\d{5}'
        AND ARRAY(SELECT (regexp_matches(trees, ':consttype (\d+)', 'g'))[1]::oid) <@ $BUILT_IN::oid[]
    )
), printed AS MATERIALIZED (
    SELECT certain.*,
           CASE WHEN expressions IS NOT NULL THEN ($PRINTED_EXPRESSIONS) END AS expressions_text,
           CASE WHEN predicate IS NOT NULL THEN ($PRINTED_PREDICATE) END AS predicate_text
    FROM certain
), bound AS MATERIALIZED (
    SELECT inhparent, inhrelid, relpartbound,
           ARRAY(SELECT (regexp_matches(relpartbound::text, ':consttype (\d+)', 'g'))[1]::int8) AS types
    FROM pg_inherits JOIN pg_class ON oid = inhrelid
    WHERE inhparent = ANY ($TABLES::oid[]) AND relpartbound IS NOT NULL AND NOT inhdetachpending
)
SELECT json_build_object('Key', json_build_array(relation::int8, json_build_object(
    'owner', owner,
    'parts', (
        -- The columns of INCLUDE have no operator class.
        SELECT json_agg(json_build_object(
            'column', number,
            'options', coalesce(option, 0),
            'collation', CASE WHEN collation_oid NOT IN (0, 100) THEN (
                SELECT concat(nullif(nspname, 'pg_catalog') || '.', collname)
                FROM pg_collation JOIN pg_namespace ON pg_namespace.oid = collnamespace
                WHERE pg_collation.oid = collation_oid
            ) END,
            'operator_class', concat(
                CASE WHEN opcnamespace <> 11 THEN (SELECT nspname || '.' FROM pg_namespace WHERE oid = opcnamespace) END, opcname
            ),
            'input_type', opcintype::int8
        ) ORDER BY place)
        FROM unnest(numbers, classes, collations, options) WITH ORDINALITY AS part (number, class, collation_oid, option, place),
        LATERAL (SELECT opcname, opcnamespace, opcintype FROM pg_opclass WHERE oid = class OFFSET 0) AS operator_class
    ),
    'expressions', expressions_text,
    'predicate', predicate_text,
    'columns', ARRAY(
        SELECT number FROM unnest(numbers) AS number WHERE number <> 0
        UNION ALL SELECT (regexp_matches(trees, ':varattno (\d+)', 'g'))[1]::int2
    )
)))
FROM printed
WHERE (expressions IS NULL) = (expressions_text IS NULL) AND (predicate IS NULL) = (predicate_text IS NULL) AND 0 <= ALL (numbers)
UNION ALL
SELECT json_build_object('Bound', json_build_array(inhparent::int8, json_build_object(
    'partition', inhrelid::int8, 'text', pg_get_expr(relpartbound, 0), 'types', types
)))
FROM bound WHERE types <@ $BUILT_IN::int8[]
