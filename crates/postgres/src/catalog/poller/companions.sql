-- For row_watch.rs: the objects that have no digests, and change together with $RELATIONS and $TYPES. Also the links from those
-- relations' children.
WITH class AS (SELECT reltype, reltoastrelid FROM pg_class WHERE oid = ANY ($RELATIONS::oid[]))
SELECT json_build_object(
    'toast_tables', ARRAY(SELECT reltoastrelid::int8 FROM class),
    'types', ARRAY(
        SELECT unnest(ARRAY[oid, typarray])::int8 FROM pg_type WHERE oid = ANY ($TYPES::oid[] || ARRAY(SELECT reltype FROM class))
    ),
    'links', ARRAY(
        SELECT json_build_array(inhrelid::int8, inhparent::int8, xmin::text::int8) FROM pg_inherits
        WHERE inhparent = ANY ($RELATIONS::oid[])
    )
)
