-- What the source's functions say of $RELATIONS and their parts: the function, its arguments, its answer, and the object
-- that owns that. These lock a relation as a reader would. Zero stands for the shard's objects that belong to none.
WITH class AS (
    SELECT oid, relkind, relispartition, relpartbound FROM pg_class WHERE oid = ANY ($RELATIONS)
), styles (pretty) AS (
    VALUES (false), (true)
), trees (tree, relation, owner) AS (
    SELECT adbin, adrelid, adrelid FROM pg_attrdef WHERE adrelid = ANY ($RELATIONS) AND NOT $IS_WITHHELD_DEFAULT
    UNION ALL SELECT conbin, conrelid, conrelid FROM pg_constraint WHERE conrelid = ANY ($RELATIONS) AND conrelid $IN_SHARD
        AND NOT $IS_WITHHELD_CHECK
    UNION ALL SELECT tree, indrelid, indrelid FROM pg_index, LATERAL (VALUES (indexprs), (indpred)) AS _ (tree)
        WHERE indrelid = ANY ($RELATIONS)
    UNION ALL SELECT tree, polrelid, polrelid FROM pg_policy, LATERAL (VALUES (polqual), (polwithcheck)) AS _ (tree)
        WHERE polrelid = ANY ($RELATIONS)
    UNION ALL SELECT relpartbound, oid, oid FROM class
    -- pg_dump asks for a domain's default with pg_type as its relation.
    UNION ALL SELECT typdefaultbin, relation, oid FROM pg_type, LATERAL (VALUES (0::oid), (1247)) AS _ (relation)
        WHERE 0 = ANY ($RELATIONS) AND oid $IN_SHARD
    UNION ALL SELECT proargdefaults, 0, oid FROM pg_proc WHERE 0 = ANY ($RELATIONS) AND oid $IN_SHARD
)
-- Given a relation, each call takes time by the square of its columns. Only a tree that names a column needs one.
SELECT 'pg_get_expr', concat_ws(' ', tree, relation, pretty),
        pg_get_expr(tree, CASE WHEN tree::text LIKE '%{VAR %' THEN relation ELSE 0 END, pretty), owner
    FROM trees, styles WHERE tree IS NOT NULL
UNION ALL SELECT 'pg_get_indexdef', concat_ws(' ', indexrelid, part, pretty), pg_get_indexdef(indexrelid, part, pretty), indrelid
    FROM pg_index, generate_series(0, indnatts) AS part, styles WHERE indrelid = ANY ($RELATIONS)
UNION ALL SELECT 'pg_get_constraintdef', concat_ws(' ', oid, pretty), pg_get_constraintdef(oid, pretty), conrelid
    FROM pg_constraint, styles WHERE conrelid = ANY ($RELATIONS) AND conrelid $IN_SHARD
        AND NOT $IS_WITHHELD_CHECK
UNION ALL SELECT 'pg_get_triggerdef', concat_ws(' ', oid, pretty), pg_get_triggerdef(oid, pretty), tgrelid
    FROM pg_trigger, styles WHERE tgrelid = ANY ($RELATIONS)
UNION ALL SELECT 'pg_get_ruledef', concat_ws(' ', oid, pretty), pg_get_ruledef(oid, pretty), ev_class
    FROM pg_rewrite, styles WHERE ev_class = ANY ($RELATIONS)
UNION ALL SELECT 'pg_get_viewdef', concat_ws(' ', oid, pretty), pg_get_viewdef(oid, pretty), oid
    FROM class, styles WHERE relkind IN ('v', 'm')
UNION ALL SELECT 'pg_get_partkeydef', oid::text, pg_get_partkeydef(oid), oid FROM class
UNION ALL SELECT 'pg_get_partition_constraintdef', oid::text, pg_get_partition_constraintdef(oid), oid
    FROM class WHERE relispartition AND NOT EXISTS (
        -- It computes what it can of the ancestors' keys, with any functions that they, or a domain's checks, call.
        SELECT FROM pg_partition_ancestors(oid) AS ancestor WHERE ancestor <> oid AND NOT EXISTS (
            SELECT FROM pg_partitioned_table WHERE partrelid = ancestor AND concat(partexprs) !~ 'COERCETODOMAIN' AND NOT EXISTS (
                SELECT FROM regexp_matches(partexprs::text, 'funcid (\d+)', 'g') AS called (id)
                JOIN pg_proc ON pg_proc.oid = id[1]::oid JOIN pg_language ON pg_language.oid = prolang
                WHERE pg_proc.oid >= $FIRST_OWN AND lanname NOT IN ('c', 'internal')
            )
        )
    )
UNION ALL SELECT 'pg_relation_is_updatable', concat_ws(' ', oid, triggers), pg_relation_is_updatable(oid, triggers)::text, oid
    FROM class, styles AS _ (triggers) WHERE relkind <> 'f'
UNION ALL SELECT 'pg_column_is_updatable', concat_ws(' ', oid, attnum, triggers), pg_column_is_updatable(oid, attnum, triggers)::text, oid
    FROM class JOIN pg_attribute ON attrelid = oid, styles AS _ (triggers) WHERE relkind = 'v'
UNION ALL SELECT function, oid::text, answer, stxrelid FROM pg_statistic_ext, LATERAL (VALUES
    ('pg_get_statisticsobjdef', pg_get_statisticsobjdef(oid)),
    ('pg_get_statisticsobjdef_columns', pg_get_statisticsobjdef_columns(oid))
) AS answers (function, answer) WHERE stxrelid = ANY ($RELATIONS)
UNION ALL SELECT function, oid::text, answer, oid FROM pg_proc, LATERAL (VALUES
    ('pg_get_functiondef', pg_get_functiondef(oid)), ('pg_get_function_sqlbody', pg_get_function_sqlbody(oid))
) AS answers (function, answer) WHERE oid >= $FIRST_OWN AND prokind <> 'a' AND 0 = ANY ($RELATIONS) AND oid $IN_SHARD
UNION ALL SELECT 'pg_get_function_sqlbody', oid::text, pg_get_function_sqlbody(oid), oid FROM pg_proc
    WHERE oid < $FIRST_OWN AND prosqlbody IS NOT NULL AND 0 = ANY ($RELATIONS) AND oid $IN_SHARD
