-- Settings with a dot in their names, each with whether the server itself gives it a value. Only those of extensions are
-- listed anywhere, so $IS_SET tries each name that a policy or a function has as a literal, and those in $IN_VIEWS and $FILED.
-- A value of our own user's hides the server's, and then the answer is NULL unless a file has the name.
WITH trees (tree) AS (
    SELECT polqual FROM pg_policy UNION ALL SELECT prosqlbody FROM pg_proc WHERE oid >= $FIRST_OWN
    UNION ALL SELECT proargdefaults FROM pg_proc WHERE oid >= $FIRST_OWN
), filed (name) AS (
    $FILED
), candidates (name) AS (
    SELECT name FROM pg_settings UNION TABLE filed
    UNION VALUES ('pg_trgm.similarity_threshold'), ('pg_trgm.word_similarity_threshold'), ('pg_trgm.strict_word_similarity_threshold')
    UNION ($IN_TREES)
    UNION SELECT literal FROM pg_proc, unnest(string_to_array(prosrc, '''')) AS literal WHERE oid >= $FIRST_OWN AND $IS_NAME
    UNION SELECT unnest($IN_VIEWS::text[])
    UNION SELECT (regexp_matches(prosrc, $$current_setting\s*\(\s*'([^']+)'$$, 'gi'))[1] FROM pg_proc WHERE oid >= $FIRST_OWN
)
SELECT json_object_agg(name, CASE
    WHEN name IN (SELECT lower(name) FROM pg_settings) THEN true
    WHEN name IN (
        SELECT lower(split_part(unnest(setconfig), '=', 1)) FROM pg_db_role_setting
        WHERE setrole = quote_ident(session_user)::regrole
    ) THEN nullif(name IN (SELECT lower(name) FROM filed), false)
    ELSE $IS_SET
END)
FROM (SELECT DISTINCT lower(name) FROM candidates WHERE name ~ '[.]') AS dotted (name)
