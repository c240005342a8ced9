-- A part of schemas.sql: how the table's rows lie in its file.
SELECT json_build_object(
    'tablespace', coalesce(nullif(reltablespace, 0), dattablespace)::int8,
    'shapes', ARRAY(
        SELECT json_build_object('bytes', attlen,
                                 'alignment', CASE attalign WHEN 'c' THEN 1 WHEN 's' THEN 2 WHEN 'i' THEN 4 ELSE 8 END)
        FROM pg_attribute WHERE attrelid = candidate.oid AND attnum > 0 ORDER BY attnum
    ),
    'key_altered_by', coalesce(key_altered_by::text::int8, 0)
) FROM pg_database WHERE datname = current_database() AND relkind = 'r'
