-- Each table whose planning would run a function of a role that lacks our user's rights, with the reason and the remedy.
WITH RECURSIVE planned (relid, class, oid, tree) AS (
    SELECT indrelid, 'pg_class'::regclass::oid, indexrelid, concat(indexprs, indpred) FROM pg_index
    WHERE indexprs IS NOT NULL OR indpred IS NOT NULL
    UNION ALL SELECT stxrelid, 'pg_statistic_ext'::regclass, oid, stxexprs::text FROM pg_statistic_ext WHERE stxexprs IS NOT NULL
), reached (relid, from_class, from_oid, tree, depth, class, oid) AS (
    SELECT relid, class, oid, tree, 0, class, oid FROM planned
    -- Only an object that the expression itself names keeps its tree.
    UNION SELECT relid, from_class, from_oid, CASE WHEN depth = 0 AND is_named THEN tree END, 1, further.class, further.oid
    FROM reached, LATERAL (
        SELECT refclassid, refobjid, true FROM pg_depend WHERE classid = reached.class AND objid = reached.oid
            AND refclassid IN ('pg_proc'::regclass, 'pg_operator'::regclass, 'pg_type'::regclass)
        UNION ALL SELECT 'pg_constraint'::regclass, oid, false FROM pg_constraint
            WHERE reached.class = 'pg_type'::regclass AND contypid = reached.oid
        UNION ALL SELECT 'pg_class'::regclass, typrelid, false FROM pg_type
            WHERE reached.class = 'pg_type'::regclass AND oid = reached.oid AND typrelid <> 0
        -- The planner puts it in the place of NOT and the operator.
        UNION ALL SELECT 'pg_operator'::regclass, oprnegate, false FROM pg_operator
            WHERE reached.class = 'pg_operator'::regclass AND oid = reached.oid AND oprnegate <> 0
        -- quote_literal, quote_nullable and the two forms of || that take any type are inlined, as a cast to text.
        UNION ALL SELECT 'pg_proc'::regclass, castfunc, false FROM pg_cast
        WHERE casttarget = 'text'::regtype AND castfunc >= $FIRST_OWN AND (
            SELECT own ~ 'funcid (1285|1290|2003|2004) ' AND own ~* 'type\w* \d{5}' FROM concat(
                CASE depth WHEN 0 THEN tree END,
                (SELECT conbin FROM pg_constraint WHERE reached.class = 'pg_constraint'::regclass AND oid = reached.oid),
                (SELECT concat(prosqlbody, proargdefaults) FROM pg_proc WHERE reached.class = 'pg_proc'::regclass AND oid = reached.oid)
            ) AS own
        )
    ) AS further (class, oid, is_named)
), never_constant (pattern) AS (
    -- A column, within up to two built-in functions or operators. Their further arguments are columns,
    -- or numbers and texts that are not NULL.
    SELECT format(wrapped, a_column, format(wrapped, a_column, a_column, plain), plain) FROM (VALUES (
        '(?:\{VAR [^{}]*\}|\{RELABELTYPE :arg \{VAR [^{}]*\}[^{}]*\})',
        '\{CONST :consttype (?:23|25|1009) [^{}]*:constisnull false [^{}]*\}',
        '(?:%1$s|\{(?:FUNCEXPR :funcid|OPEXPR :opno) \d{1,4} [^{}]*:args \(%2$s(?: %1$s| %3$s)*\)[^{}]*\})'
    )) AS parts (a_column, plain, wrapped)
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
FROM never_constant, reached JOIN pg_proc ON class = 'pg_proc'::regclass AND pg_proc.oid = reached.oid
JOIN pg_language ON pg_language.oid = prolang
WHERE NOT pg_has_role(proowner, current_user, 'MEMBER') AND NOT prosecdef AND lanname NOT IN ('c', 'internal') AND (
    tree IS NULL
    -- It is inlined, and the catalog does not know what its text calls.
    OR lanname = 'sql' AND prosqlbody IS NULL AND proconfig IS NULL
    -- A call may be computed unless its first argument is such.
    OR tree ~ format(':funcid %s [^{}]*:args (?!\(%s)', pg_proc.oid, pattern)
)
ORDER BY relid, pg_proc.oid, from_oid
