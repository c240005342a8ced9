-- A CatalogLayout, for the catalogs whose oids are $CATALOGS, and for extensions' registries. The arguments are computed
-- in order, and a transaction's age() counts from the first call, so the next transaction's id is found last.
WITH registries (oids) AS (
    SELECT ARRAY(
        SELECT class.oid FROM pg_class AS class JOIN pg_namespace ON pg_namespace.oid = relnamespace
        WHERE (nspname, relname) IN ($REGISTRIES) AND relkind = 'r'
    )
)
SELECT json_build_object(
    'redo', (
        SELECT redo_lsn - '0/0' FROM pg_control_checkpoint()
        WHERE full_page_writes AND current_setting('full_page_writes')::bool
    ),
    'database', (SELECT oid::int8 FROM pg_database WHERE datname = current_database()),
    'tablespace', (SELECT dattablespace::int8 FROM pg_database WHERE datname = current_database()),
    'relations', (
        SELECT json_agg(json_build_object(
            'oid', oid::int8, 'is_shared', relisshared, 'is_toast', relkind = 't', 'file', pg_relation_filenode(oid)::int8,
            'registry', CASE WHEN oid = ANY (oids) THEN relname END, 'tablespace', reltablespace::int8,
            'columns', ARRAY(
                SELECT json_build_object('name', attname, 'shape', json_build_object(
                    'bytes', attlen, 'alignment', CASE attalign WHEN 'c' THEN 1 WHEN 's' THEN 2 WHEN 'i' THEN 4 ELSE 8 END
                ))
                FROM pg_attribute WHERE attrelid = oid AND attnum > 0 ORDER BY attnum
            )
        ) ORDER BY oid)
        FROM registries, pg_class
        WHERE oid = ANY ($CATALOGS || oids || ARRAY(SELECT reltoastrelid FROM pg_class WHERE oid = ANY ($CATALOGS) AND NOT relisshared))
    ),
    'next_xid', (SELECT later::text::int8 + age(later::xid) FROM pg_snapshot_xmax(pg_current_snapshot()) AS later)
)
