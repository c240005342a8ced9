-- What the source's functions say of the objects of one shard, where that takes no lock: the function, its arguments, its answer,
-- and the object that owns that. An answer for a built-in type with a modifier never changes, and so needs no owner.
WITH pg_type AS (SELECT oid, typtype, typbasetype, typtypmod FROM pg_type WHERE oid $IN_SHARD),
pg_proc AS (SELECT oid, pronargdefaults, coalesce(cardinality(proallargtypes), pronargs) AS places FROM pg_proc WHERE oid $IN_SHARD),
pg_operator AS (SELECT oid FROM pg_operator WHERE oid $IN_SHARD),
pg_roles AS (SELECT oid FROM pg_roles WHERE oid $IN_SHARD),
modified (type, modifier, owner) AS (
    SELECT atttypid, atttypmod, attrelid FROM pg_attribute WHERE atttypid <> 0 AND attrelid $IN_SHARD
    UNION ALL SELECT typbasetype, typtypmod, oid FROM pg_type WHERE typtype = 'd'
),
typed (type, modifier, owner) AS (
    SELECT oid, -1, oid FROM pg_type
    UNION SELECT type, modifier, CASE WHEN type >= 16384 THEN owner END FROM modified WHERE modifier <> -1 ORDER BY 1, 2, 3
)
SELECT 'regclass', oid::text, oid::regclass::text, oid FROM pg_class WHERE oid $IN_SHARD
UNION ALL SELECT 'regtype', oid::text, oid::regtype::text, oid FROM pg_type
UNION ALL SELECT 'regnamespace', oid::text, oid::regnamespace::text, oid FROM pg_namespace WHERE oid $IN_SHARD
UNION ALL SELECT 'regrole', oid::text, oid::regrole::text, oid FROM pg_roles
UNION ALL SELECT 'regproc', oid::text, oid::regproc::text, oid FROM pg_proc
UNION ALL SELECT 'regprocedure', oid::text, oid::regprocedure::text, oid FROM pg_proc
UNION ALL SELECT 'regoper', oid::text, oid::regoper::text, oid FROM pg_operator
UNION ALL SELECT 'regoperator', oid::text, oid::regoperator::text, oid FROM pg_operator
UNION ALL SELECT 'regconfig', oid::text, oid::regconfig::text, oid FROM pg_ts_config WHERE oid $IN_SHARD
UNION ALL SELECT 'regdictionary', oid::text, oid::regdictionary::text, oid FROM pg_ts_dict WHERE oid $IN_SHARD
UNION ALL SELECT 'regcollation', oid::text, oid::regcollation::text, oid FROM pg_collation WHERE oid $IN_SHARD
UNION ALL SELECT 'pg_get_function_arguments', oid::text, pg_get_function_arguments(oid), oid FROM pg_proc
UNION ALL SELECT 'pg_get_function_identity_arguments', oid::text, pg_get_function_identity_arguments(oid), oid FROM pg_proc
UNION ALL SELECT 'pg_get_function_result', oid::text, pg_get_function_result(oid), oid FROM pg_proc
UNION ALL SELECT 'pg_get_function_arg_default', concat(oid, ' ', place), pg_get_function_arg_default(oid, place), oid
    FROM pg_proc, generate_series(1, places) AS place WHERE pronargdefaults > 0
UNION ALL SELECT 'pg_encoding_to_char', number::text, pg_encoding_to_char(number), NULL FROM generate_series(-1, 41) AS number
    WHERE 0::oid $IN_SHARD
UNION ALL SELECT 'token types', oid::text, (SELECT json_agg(it) FROM ts_token_type(oid) AS it)::text, oid
    FROM pg_ts_parser WHERE oid $IN_SHARD
UNION ALL SELECT 'pg_tablespace_location', oid::text, pg_tablespace_location(oid), oid FROM pg_tablespace WHERE oid $IN_SHARD
UNION ALL SELECT 'acldefault', concat(kind, ' ', oid), acldefault(kind, oid)::text, oid
    FROM pg_roles, unnest('{c,r,s,d,f,l,L,n,t,F,S,T}'::"char"[]) AS kind
UNION ALL SELECT 'pg_get_serial_sequence', concat(refobjid, ' ', attname), objid::regclass::text, objid
    FROM pg_depend JOIN pg_sequence ON seqrelid = objid JOIN pg_attribute ON (attrelid, attnum) = (refobjid, refobjsubid)
    WHERE classid = 'pg_class'::regclass AND refclassid = classid AND deptype IN ('a', 'i') AND objid $IN_SHARD
UNION ALL SELECT function, concat(type, ' ', modifier), answer, owner FROM typed, LATERAL (VALUES
    ('format_type', format_type(type, modifier)),
    ('_pg_char_max_length', information_schema._pg_char_max_length(type, modifier)::text),
    ('_pg_char_octet_length', information_schema._pg_char_octet_length(type, modifier)::text),
    ('_pg_numeric_precision', information_schema._pg_numeric_precision(type, modifier)::text),
    ('_pg_numeric_precision_radix', information_schema._pg_numeric_precision_radix(type, modifier)::text),
    ('_pg_numeric_scale', information_schema._pg_numeric_scale(type, modifier)::text),
    ('_pg_datetime_precision', information_schema._pg_datetime_precision(type, modifier)::text),
    ('_pg_interval_type', information_schema._pg_interval_type(type, modifier))
) AS answers (function, answer)
