-- Settings with a dot in their names, to which the server itself gives a value. Only those of extensions are listed
-- anywhere, so it tries each name that a policy or a function asks for, and any in $FILED.
WITH trees (tree) AS (
    SELECT polqual FROM pg_policy UNION ALL SELECT prosqlbody FROM pg_proc WHERE oid >= 16384
    UNION ALL SELECT ev_action FROM pg_rewrite WHERE oid >= 16384
), candidates (name) AS (
    SELECT name FROM pg_settings
    -- A stored call of current_setting(text, boolean) has its constant as a list of bytes, the first four being a length.
    UNION SELECT (SELECT string_agg(chr(byte), '') FROM unnest(bytes[5:]) AS byte WHERE byte BETWEEN 1 AND 127)
    FROM trees, regexp_matches(tree::text, ':funcid 3294 [^{]*\{CONST [^[]*\[ ([-0-9 ]+) \]', 'g') AS found,
        CAST(string_to_array(found[1], ' ') AS int[]) AS bytes
    UNION SELECT (regexp_matches(prosrc, $$current_setting\s*\(\s*'([^']+)'$$, 'gi'))[1] FROM pg_proc WHERE oid >= 16384
    $FILED
)
SELECT coalesce(json_agg(lower(name)), '[]') FROM candidates
WHERE CASE WHEN name !~ '[.]' THEN false WHEN name IN (SELECT name FROM pg_settings) THEN true
           ELSE current_setting(name, true) IS NOT NULL END
    AND lower(name) NOT IN (
        SELECT lower(split_part(unnest(setconfig), '=', 1)) FROM pg_db_role_setting
        WHERE setrole = quote_ident(session_user)::regrole
    )
