-- Each table whose planning would run a function of a role that lacks our user's rights, with the reason and the remedy.
WITH RECURSIVE planned (relid, class, oid, tree) AS (
    SELECT indrelid, 'pg_class'::regclass::oid, indexrelid, concat(indexprs, indpred) FROM pg_index
    WHERE indexprs IS NOT NULL OR indpred IS NOT NULL
    UNION ALL SELECT stxrelid, 'pg_statistic_ext'::regclass, oid, stxexprs::text FROM pg_statistic_ext WHERE stxexprs IS NOT NULL
), reached (relid, from_class, from_oid, tree, depth, class, oid) AS (
    SELECT relid, class, oid, tree, 0, class, oid FROM planned
    -- Only an object that the expression itself names keeps its tree.
    UNION SELECT relid, from_class, from_oid, CASE depth WHEN 0 THEN tree END, 1, further.* FROM reached, LATERAL (
        SELECT refclassid, refobjid FROM pg_depend WHERE classid = reached.class AND objid = reached.oid
            AND refclassid IN ('pg_proc'::regclass, 'pg_operator'::regclass, 'pg_type'::regclass)
        UNION ALL SELECT 'pg_constraint'::regclass, oid FROM pg_constraint
            WHERE reached.class = 'pg_type'::regclass AND contypid = reached.oid
        UNION ALL SELECT 'pg_class'::regclass, typrelid FROM pg_type
            WHERE reached.class = 'pg_type'::regclass AND oid = reached.oid AND typrelid <> 0
    ) AS further
), a_column (pattern) AS (
    VALUES ('(?:\{VAR [^{}]*\}|\{RELABELTYPE :arg \{VAR [^{}]*\}[^{}]*\})')
)
SELECT DISTINCT ON (relid) json_build_array(
    relid::int8,
    format(
        'to copy it, the source would run %s, which belongs to %s, with the rights of Freshet''s user, for the sake of %s',
        pg_proc.oid::regprocedure, proowner::regrole, pg_describe_object(from_class, from_oid, 0)
    ),
    format(
        'if you trust that function, run ALTER FUNCTION %s OWNER TO %I; the table returns at its next write, or with freshet source recopy',
        pg_proc.oid::regprocedure, current_user
    )
)
FROM a_column, reached JOIN pg_proc ON class = 'pg_proc'::regclass AND pg_proc.oid = reached.oid
JOIN pg_language ON pg_language.oid = prolang
WHERE NOT pg_has_role(proowner, current_user, 'MEMBER') AND NOT prosecdef AND lanname NOT IN ('c', 'internal') AND (
    tree IS NULL
    -- It is inlined, and the catalog does not know what its text calls.
    OR lanname = 'sql' AND prosqlbody IS NULL AND proconfig IS NULL
    -- A call may be computed unless its first argument is a column, or a built-in function of that alone.
    OR tree ~ format(
        ':funcid %s [^{]*:args (?!\((?:%s|\{FUNCEXPR :funcid \d{1,4} [^{]*:args \(%2$s\)))', pg_proc.oid, pattern
    )
)
ORDER BY relid, pg_proc.oid, from_oid
