-- The tables for which $IS_CHOSEN holds and those beneath them: a digest of each one's catalog rows, and its schema
-- unless that digest is among $KNOWN. Each of their types is described once. Each of those is a row of the answer. It reads only
-- catalogs, and so waits for no lock. It leaves out those for which $IS_IN_PART does not hold.
WITH RECURSIVE publication AS (
    SELECT oid, xmin, to_jsonb(pg_publication) AS settings, pubname, puballtables, pubviaroot,
           pubinsert AND pubupdate AND pubdelete AND pubtruncate AS is_complete
    FROM pg_publication WHERE pubname = $PUBLICATION AND ($IS_OURS OR $IS_GIVEN)
), sends_generated AS (
    -- From PostgreSQL 18 a publication can send stored generated columns, and the decoder's own does. The WAL has them all.
    SELECT $READS_WAL OR coalesce((SELECT settings ->> 'pubgencols' IS NOT DISTINCT FROM 's' FROM publication),
                    current_setting('server_version_num')::int >= 180000)
), candidate AS (
    SELECT class.oid, class.xmin, schema.xmin AS schema_xmin,
           nspname, relname, relkind, relpersistence, relispartition, relnamespace, reltype, reloftype,
           relfilenode, reltablespace, relam, relnatts, relowner, relreplident, relrowsecurity, format('%I.%I', nspname, relname) AS name
    FROM pg_class AS class JOIN pg_namespace AS schema ON schema.oid = relnamespace
    WHERE relkind IN ('r', 'p', 'f') AND relpersistence <> 't' AND nspname NOT IN ('pg_catalog', 'information_schema')
), link AS (
    SELECT inhparent AS parent, inhrelid AS child, pg_inherits.xmin, relispartition AS is_partition
    FROM pg_inherits JOIN candidate ON oid = inhrelid WHERE NOT inhdetachpending
), lineage (oid, ancestor, links) AS (
    -- Each table with itself, and with the partitioned tables above it.
    SELECT oid, oid, '' FROM candidate
    UNION ALL
    SELECT oid, parent, links || ' ' || xmin FROM lineage JOIN link ON child = ancestor AND is_partition
), listing AS (
    SELECT listing.oid, prrelid, to_jsonb(listing) AS settings
    FROM pg_publication_rel AS listing JOIN publication ON prpubid = publication.oid
), membership (oid, way, is_listed, is_filtered) AS (
    SELECT lineage.oid, concat('table ', listing.oid, links), links = '',
           coalesce(settings ->> 'prqual', settings ->> 'prattrs') IS NOT NULL
    FROM lineage JOIN listing ON prrelid = ancestor WHERE settings ->> 'prexcept' IS DISTINCT FROM 'true'
    UNION ALL
    -- Moving a table to another schema writes the row of its type.
    SELECT lineage.oid, concat('schema ', listed.oid, ' ', row_type.xmin, links), false, false
    FROM lineage JOIN candidate ON candidate.oid = ancestor JOIN pg_type AS row_type ON row_type.oid = reltype
    JOIN $LISTED_SCHEMAS AS listed ON pnnspid = relnamespace JOIN publication ON pnpubid = publication.oid
    UNION ALL
    SELECT candidate.oid, 'all tables', false, false FROM candidate, publication
    WHERE puballtables AND candidate.oid NOT IN (SELECT lineage.oid FROM lineage JOIN listing ON prrelid = ancestor)
), memberships AS (
    SELECT membership.oid, array_agg(concat(way, ' of ', publication.xmin) ORDER BY way) AS ways,
           bool_or(is_listed) AS is_listed, bool_or(is_filtered) AS is_filtered
    FROM membership, publication GROUP BY membership.oid
), excluded AS (
    SELECT lineage.oid FROM lineage JOIN candidate ON candidate.oid = ancestor WHERE $IS_EXCLUDED
), guarded (oid, guard) AS (
    -- A table's policies cover the rows of all the tables beneath it, which seldom have their own.
    SELECT child, name FROM candidate JOIN link ON parent = oid WHERE relrowsecurity
    UNION SELECT child, guard FROM guarded JOIN link ON parent = oid
), guards AS (
    SELECT oid, min(guard) AS guard FROM guarded GROUP BY oid
), work_table AS (
    -- pg_repack's log and its new copy of a table, which are named for that table's oid. They hold all its columns.
    SELECT oid FROM candidate, substring(relname::text FROM '^(?:log|table)_([0-9]+)$') AS number
    WHERE nspname = 'repack' AND number IS NOT NULL
        AND (EXISTS (SELECT FROM pg_extension WHERE extname = 'pg_repack') OR number IN (SELECT oid::text FROM candidate))
), chosen (oid) AS (
    SELECT oid FROM candidate LEFT JOIN memberships USING (oid)
    WHERE relkind <> 'f' AND relpersistence = 'p' AND $IS_CHOSEN AND oid NOT IN (TABLE excluded)
        AND oid NOT IN (TABLE work_table)
    UNION
    SELECT child FROM chosen JOIN link ON parent = oid WHERE child NOT IN (TABLE excluded)
), children AS (
    SELECT parent AS oid, json_agg(json_build_array(child::int8, xmin::text::int8) ORDER BY child) AS children,
           min(child::regclass::text) FILTER (WHERE child IN (TABLE excluded)) AS excluded_child
    FROM link GROUP BY parent
), digests AS (
    SELECT oid, has_own_types, hashtextextended(concat_ws(' ',
        candidate.xmin, attributes, ways, children, excluded_child, guard,
        (SELECT sum(hashint8extended(xmin::text::int8, (SELECT xmin::text::int8 FROM pg_class WHERE oid = indexrelid) + indexrelid::int8))
         FROM pg_index WHERE indrelid = oid),
        (SELECT sum(hashint8extended(version::text::int8, id::int8)) FROM ($SHARED_ROWS) AS shared (id, version))
    ), oid::int8) AS digest
    FROM chosen JOIN candidate USING (oid) LEFT JOIN memberships USING (oid) LEFT JOIN children USING (oid)
    LEFT JOIN guards USING (oid), LATERAL (
        SELECT sum(hashint8extended(xmin::text::int8, attnum)) AS attributes, bool_or(atttypid >= 16384) AS has_own_types
        FROM pg_attribute WHERE attrelid = oid AND attnum > 0
    ) AS _
    WHERE $IS_IN_PART
), asked AS (
    -- The digest does not cover the types that the database has made for itself.
    SELECT oid FROM digests WHERE has_own_types OR digest NOT IN (SELECT unnest($KNOWN::int8[]))
), $TYPES, $KEPT_OFF
SELECT json_build_object('Digest', json_build_array(oid::int8, digest)) FROM digests
UNION ALL
SELECT json_build_object('Type', json_build_array(type::int8, within, coalesce(parts, '[]')))
FROM described_types LEFT JOIN described_parts USING (type)
UNION ALL
SELECT json_build_object('Namesake', json_build_array(nspname, relname, attname))
FROM withheld JOIN asked ON asked.oid = withheld_oid JOIN candidate USING (oid)
JOIN pg_attribute ON (attrelid, attnum) = (withheld_oid, withheld_number) WHERE NOT is_named AND kept_name IS NULL
UNION ALL
SELECT json_build_object('Table', described) FROM (
    SELECT
        oid::int8,
        nspname AS schema,
        relname AS table,
        candidate.xmin::text::int8 AS altered_by,
        schema_xmin::text::int8 AS schema_altered_by,
        CASE WHEN relkind <> 'p' THEN relfilenode::int8 END AS file,
        coalesce(columns, '[]') AS columns,
        coalesce(computed, '[]') AS computed,
        relnatts AS columns_numbered,
        coalesce(key, '{}') AS key,
        coalesce(key_oid::int8, 0) AS key_oid,
        relreplident = 'f' AS logs_whole_rows,
        coalesce(children, '[]') AS children,
        CASE WHEN NOT $READS_WAL THEN coalesce(ways, '{}') WHEN relkind = 'r' THEN '{wal}' ELSE '{}' END AS memberships,
        CASE WHEN $READS_WAL THEN ($STORAGE) END AS storage,
        coalesce(is_listed, false) AS is_listed,
        pg_has_role(relowner, 'USAGE') AS is_owned,
        ($OBSTACLE) AS obstacle
    -- Without this fence the planner may describe every candidate first, and search those for each table that is asked.
    FROM (SELECT * FROM asked JOIN candidate USING (oid) OFFSET 0) AS candidate
    LEFT JOIN memberships USING (oid) LEFT JOIN children USING (oid)
    LEFT JOIN guards USING (oid) CROSS JOIN LATERAL (
        SELECT
            array_agg(attnum) FILTER (WHERE is_sent) AS numbers,
            -- From 18, NOT NULL can be NOT VALID, and old rows may then hold NULL.
            array_agg(attnum) FILTER (WHERE attnotnull AND NOT EXISTS (
                SELECT FROM pg_constraint
                WHERE conrelid = attrelid AND contype = 'n' AND conkey = ARRAY[attnum] AND NOT convalidated
            )) AS not_null,
            array_agg(attnum) FILTER (WHERE is_excluded) AS excluded_numbers,
            array_agg(attnum) FILTER (WHERE is_sent AND NOT is_excluded AND atttypid IN (
                SELECT type FROM type_within WHERE part = ANY ($NAMING_OBJECTS::oid[])
            )) AS naming_numbers,
            array_agg(attname) AS names,
            array_agg(attname) FILTER (WHERE is_named IS NOT TRUE) AS unnamed,
            min(quote_ident(attname)) FILTER (WHERE NOT is_named AND kept_name <> attname) AS renamed_secret,
            min(ARRAY[quote_ident(attname), holding]) FILTER (WHERE holds_private_rows) AS private_column,
            bool_or(attgenerated = 'v') AS has_virtual,
            json_agg(attribute ORDER BY attnum) FILTER (WHERE is_sent) AS columns,
            json_agg(json_build_array(attribute, CASE WHEN NOT is_sent THEN (
                SELECT $AS_SENT FROM ($EXPRESSION) AS expression (value) WHERE value COLLATE "C" ~ $SENDABLE
            ) END) ORDER BY attnum)
                FILTER (WHERE NOT is_sent) AS computed
        FROM pg_attribute LEFT JOIN withheld ON (withheld_oid, withheld_number) = (attrelid, attnum)
        LEFT JOIN private_type ON type = atttypid, LATERAL (
            SELECT attgenerated = '' OR attgenerated = 's' AND (TABLE sends_generated) AS is_sent,
                   holding IS NOT NULL AND is_named IS NOT TRUE
                       AND (attrelid, attname) NOT IN (TABLE lifted_column) AS holds_private_rows
        ) AS treatment, LATERAL (
            SELECT withheld_oid IS NOT NULL OR holds_private_rows AS is_excluded
        ) AS exclusion, json_build_object(
            'number', attnum,
            -- If one that is kept off is renamed, its table is set aside, and we remember the name that excluded it.
            'name', CASE WHEN is_named THEN attname ELSE coalesce(kept_name, attname) END,
            'type_oid', atttypid::int8,
            'type_modifier', atttypmod,
            'collation', CASE WHEN attcollation NOT IN (0, 100) THEN (
                SELECT concat(nullif(nspname, 'pg_catalog') || '.', collname)
                FROM pg_collation JOIN pg_namespace ON pg_namespace.oid = collnamespace
                WHERE pg_collation.oid = attcollation
            ) END,
            'altered_by', pg_attribute.xmin::text::int8,
            'default_oid', CASE WHEN atthasdef AND attgenerated <> 'v' THEN (
                SELECT pg_attrdef.oid::int8 FROM pg_attrdef WHERE adrelid = attrelid AND adnum = attnum
            ) END,
            'is_generated', attgenerated <> '',
            'is_excluded', is_excluded,
            -- One that could not be sent counts as too long, so a copy of its table alone finds out whether any row has it.
            'missing', CASE WHEN atthasmissing THEN (
                SELECT CASE WHEN value !~ $SENDABLE THEN repeat('?', $MISSING_BYTES_MAX + 1) ELSE $AS_SENT END
                FROM left(array_to_string(attmissingval, '') COLLATE "C", $MISSING_BYTES_MAX + 1) AS value
            ) END,
            -- A value of under 24 bytes always stays in its row. The array around it takes 21 more.
            'may_toast_missing', atthasmissing AND attlen = -1
                AND (pg_column_size(attmissingval) > 44 OR pg_column_compression(attmissingval) IS NOT NULL)
        ) AS attribute
        WHERE attrelid = candidate.oid AND attnum > 0 AND NOT attisdropped
    ) AS attributes
    LEFT JOIN LATERAL (
        -- The replica identity. Under FULL, any index will do that could have been it.
        SELECT key, pg_index.xmin AS key_altered_by,
               coalesce((SELECT pg_constraint.oid FROM pg_constraint
                              WHERE conrelid = indrelid AND conindid = indexrelid AND contype IN ('p', 'u')),
                             indexrelid) AS key_oid
        FROM pg_index, LATERAL (SELECT (indkey::int2[])[0:indnkeyatts - 1] AS key) AS key_columns
        WHERE indrelid = candidate.oid AND indisunique AND indimmediate AND indisvalid AND indpred IS NULL
            AND key <@ numbers AND key <@ not_null
            AND CASE WHEN relreplident = 'd' OR relkind = 'p' THEN indisprimary
                     WHEN relreplident = 'i' THEN indisreplident ELSE relreplident = 'f' END
        ORDER BY indisprimary DESC, indexrelid LIMIT 1
    ) AS identity ON true
) AS described
