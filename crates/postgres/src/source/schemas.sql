-- The schemas of the tables in $OIDS, as published by $PUBLICATION. It reads only catalogs, and so waits for no lock.
WITH RECURSIVE parts (root, oid) AS (
    SELECT oid, oid FROM pg_class WHERE oid = ANY ($OIDS::oid[])
    UNION ALL
    SELECT root, inhrelid
    FROM parts JOIN pg_class USING (oid) JOIN pg_inherits ON inhparent = parts.oid
    WHERE relkind = 'p'
), heaps AS (
    SELECT root, json_agg(json_build_object(
        'oid', oid::int8,
        'name', oid::regclass,
        'file', relfilenode::int8,
        'logs_key', relreplident IN ('d', 'f')
            OR EXISTS (SELECT FROM pg_index WHERE indrelid = parts.oid AND indisprimary AND indisreplident)
    ) ORDER BY oid) AS heaps
    FROM parts JOIN pg_class USING (oid)
    WHERE relkind = 'r'
    GROUP BY root
)
SELECT coalesce(json_agg(shape ORDER BY oid), '[]') FROM (
    SELECT
        class.oid::int8,
        nspname AS schema,
        relname AS table,
        coalesce(columns, '[]') AS columns,
        coalesce(histories, '[]') AS histories,
        relnatts AS columns_numbered,
        ARRAY(SELECT array_position(numbers, number) - 1 FROM unnest(conkey) AS number WHERE conkey <@ numbers) AS key,
        relkind = 'p' AS is_partitioned,
        coalesce(heaps, '[]') AS heaps,
        concat(key.oid, ' ', publication.xmin, to_json(publication), to_json(membership)) AS terms
    FROM pg_class AS class
    JOIN pg_namespace AS schema ON schema.oid = relnamespace
    CROSS JOIN LATERAL (
        SELECT
            array_agg(attnum ORDER BY attnum) AS numbers,
            json_agg(json_build_object(
                'name', attname, 'type_oid', atttypid::int8, 'type_modifier', atttypmod
            ) ORDER BY attnum) AS columns,
            json_agg(json_build_object(
                'number', attnum, 'altered_by', xmin::text::int8, 'has_missing_value', atthasmissing
            ) ORDER BY attnum) AS histories
        FROM pg_attribute
        WHERE attrelid = class.oid AND attnum > 0 AND NOT attisdropped AND attgenerated = ''
    ) AS attributes
    LEFT JOIN heaps ON root = class.oid
    LEFT JOIN pg_constraint AS key ON conrelid = class.oid AND contype = 'p' AND NOT condeferrable
    LEFT JOIN pg_publication AS publication ON pubname = $PUBLICATION
    LEFT JOIN pg_publication_rel AS membership ON prrelid = class.oid AND prpubid = publication.oid
    WHERE class.oid = ANY ($OIDS::oid[])
) AS shape
