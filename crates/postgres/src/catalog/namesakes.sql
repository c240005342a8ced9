-- The schema and name of each relation outside our own publication that has the name of a table or view in another schema.
WITH relation AS (
    SELECT oid, relnamespace, relname, relkind IN ('r', 'p', 'v') AS is_readable FROM pg_class
    WHERE relkind <> 't' AND relpersistence <> 't'
)
SELECT coalesce(json_agg(json_build_array(nspname, relname)), '[]')
FROM relation JOIN pg_namespace ON pg_namespace.oid = relnamespace
WHERE relname IN (SELECT relname FROM relation GROUP BY relname HAVING count(*) > 1 AND bool_or(is_readable))
    AND NOT EXISTS (
        SELECT FROM pg_publication_rel JOIN pg_publication ON pg_publication.oid = prpubid
        WHERE prrelid = relation.oid AND pubname = $PUBLICATION
    )
