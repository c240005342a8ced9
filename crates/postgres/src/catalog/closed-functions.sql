-- The built-in functions that initdb left open to all and that no longer are, each with the roles that may call it.
SELECT coalesce(json_agg(json_build_array(proname, grantees)), '[]')
FROM pg_proc, LATERAL (SELECT ARRAY(SELECT grantee::int8 FROM aclexplode(nullif(proacl, '{}')) ORDER BY 1)) AS listed (grantees)
WHERE oid < $FIRST_OWN AND proacl IS NOT NULL AND 0 <> ALL (grantees)
    AND oid NOT IN (SELECT objoid FROM pg_init_privs WHERE classoid = 'pg_proc'::regclass)
