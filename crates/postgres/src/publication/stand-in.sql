-- The name of the table that an error speaks of, and its full name. It is the first of that name in the usual path.
-- There is none if a role that lacks this user's rights could put another in its place, or have code run when it is written.
WITH $USUAL, named AS (
    SELECT pg_class.oid, relname, relkind, relowner, relacl, nspowner
    FROM schema JOIN pg_class ON relnamespace = schema.oid, regexp_split_to_table($MESSAGE, '[^[:alnum:]_$]+') AS word
    WHERE relname = word AND to_regclass(quote_ident(relname)) IS NULL
        AND EXISTS (SELECT FROM pg_event_trigger JOIN pg_proc ON pg_proc.oid = evtfoid WHERE strpos(lower(prosrc), lower(word)) > 0)
    ORDER BY place LIMIT 1
)
SELECT json_build_array(quote_ident(relname), oid::regclass) FROM named
WHERE relkind = 'r' AND relowner NOT IN (TABLE stranger) AND nspowner NOT IN (TABLE stranger) AND NOT EXISTS (
    SELECT FROM aclexplode(relacl) WHERE privilege_type = 'TRIGGER' AND (grantee = 0 OR grantee IN (TABLE stranger))
)
