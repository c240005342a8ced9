-- Settings with a dot in their names, each with whether the server itself gives it a value. Only those of extensions are
-- listed anywhere, so $IS_SET tries each name that a policy, a view or a function has as a literal, and those in $FILED.
-- A value of our own user's hides the server's, and then the answer is NULL unless a file has the name.
WITH trees (tree) AS (
    SELECT polqual FROM pg_policy UNION ALL SELECT prosqlbody FROM pg_proc WHERE oid >= $FIRST_OWN
    UNION ALL SELECT proargdefaults FROM pg_proc WHERE oid >= $FIRST_OWN
    UNION ALL SELECT ev_action FROM pg_rewrite WHERE oid >= $FIRST_OWN
), filed (name) AS (
    $FILED
), candidates (name) AS (
    SELECT name FROM pg_settings UNION TABLE filed
    UNION VALUES ('pg_trgm.similarity_threshold'), ('pg_trgm.word_similarity_threshold'), ('pg_trgm.strict_word_similarity_threshold')
    -- A stored call of current_setting has its constant as a list of bytes, the first four being a length.
    UNION SELECT (SELECT string_agg(chr(byte), '') FROM unnest(bytes[5:]) AS byte WHERE byte BETWEEN 1 AND 127)
    FROM trees, regexp_matches(tree::text, ':funcid (?:2077|3294) [^{]*\{CONST [^[]*\[ ([-0-9 ]+) \]', 'g') AS found,
        CAST(string_to_array(found[1], ' ') AS int[]) AS bytes
    -- Any short text that has the form of a setting's name may reach current_setting through a helper. 46 is the dot.
    UNION SELECT literal FROM (
        SELECT (SELECT string_agg(chr(byte), '') FROM unnest(bytes[5:]) AS byte WHERE byte BETWEEN 1 AND 127)
        FROM (
            SELECT DISTINCT split_part(split_part(node, '[ ', 2), ' ]', 1)
            FROM trees, unnest(string_to_array(tree::text, '{CONST :consttype ')) AS node
            WHERE split_part(node, ' ', 1) IN ('25', '1043') AND split_part(node, '}', 1) LIKE '%[ % 46 %]'
        ) AS constants (listed), CAST(string_to_array(listed, ' ') AS int[]) AS bytes
        WHERE length(listed) < 600
        UNION ALL SELECT unnest(string_to_array(prosrc, '''')) FROM pg_proc WHERE oid >= $FIRST_OWN
    ) AS literals (literal)
    WHERE length(literal) < 128 AND literal COLLATE "C" ~ '^[A-Za-z_][A-Za-z0-9_]*([.][A-Za-z_][A-Za-z0-9_]*)+$'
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
