-- NULL is unknown.
SELECT NULL AND false, NULL AND true, NULL OR true, NULL OR false, NOT NULL::bool, NULL = NULL
=> (f,null,t,null,null,null); SELECT 1
SELECT NULL IS NULL, 1 IS NOT NULL, NULL IS TRUE, NULL IS NOT FALSE, NULL::bool IS UNKNOWN, (1 = 1) IS TRUE
=> (t,t,f,t,t,t); SELECT 1
SELECT 1 IS DISTINCT FROM NULL, NULL IS NOT DISTINCT FROM NULL, 1 IS DISTINCT FROM 1.0
=> (t,t,f); SELECT 1
SELECT 1 IS DISTINCT FROM 1 OR true, 1 IS NOT DISTINCT FROM 1 AND 2 = 2
=> (t,t); SELECT 1
SELECT 1 IN (1, NULL), 2 IN (1, NULL), 2 NOT IN (1, NULL), 2 NOT IN (1, 3), NULL IN (1, 2), 2 IN (2.0, 3)
=> (t,null,null,t,null,t); SELECT 1
SELECT 2 BETWEEN 1 AND 3, 2 NOT BETWEEN 3 AND 1, 0 BETWEEN 1 AND NULL, 2 BETWEEN 1 AND NULL
=> (t,t,f,null); SELECT 1
SELECT 1 AND true
=> ERROR 42804
SELECT 1 WHERE NULL
=> SELECT 0
SELECT 1 WHERE 1
=> ERROR 42804

-- Only the branch that is taken is evaluated.
SELECT CASE WHEN false THEN 1 / 0 WHEN NULL THEN 2 ELSE 3.5 END, CASE WHEN false THEN 1 END
=> (3.5,null); SELECT 1
SELECT CASE 2 WHEN 1 THEN 'one' WHEN 2.0 THEN 'two' END, CASE NULL::int WHEN NULL THEN 1 ELSE 0 END
=> (two,0); SELECT 1
SELECT CASE WHEN true THEN 1 ELSE 'a'::text END
=> ERROR 42804
SELECT coalesce(NULL, 2, 1 / 0), nullif(1, 1), nullif(1, 2.5), greatest(1, NULL, 2.5), least('b', 'a'), least(NULL, NULL)
=> (2,null,1,2.5,a,null); SELECT 1

-- Rows compare from the left.
SELECT (1, 2) = (1, 2.0), (1, NULL) = (2, 2), (1, NULL) <> (1, 2), (1, 2, 3) < (1, 2, 4), (1, 9) >= (2, 0), (1, 2) <= (1, 2)
=> (t,f,null,t,f,t); SELECT 1
SELECT (1, NULL) < (2, 0), (1, NULL) < (1, 0), (NULL::int, 1) < (1, 0), (NULL::int, 0) < (1, 1)
=> (t,null,null,null); SELECT 1
SELECT (1, 2) = (1, 2, 3)
=> ERROR 42601
SELECT 2 = ANY (ARRAY[1, 2]), 3 = ANY (ARRAY[1, NULL]), 'a '::varchar IN ('a', 'b'::char(2)), 'B' < 'a' COLLATE "C"
=> (t,null,f,t); SELECT 1

-- Positions in the log compare as numbers.
SELECT '0/a'::pg_lsn, '0/A'::pg_lsn < '0/10', '1/0'::pg_lsn - '0/FFFFFFFF', pg_wal_lsn_diff('0/0', '0/10')
=> (0/A,t,1,-16); SELECT 1
SELECT pg_current_wal_lsn() > '0/0', pg_last_wal_replay_lsn() > '0/0', pg_is_in_recovery()
=> (t,null,f); SELECT 1
SELECT 'soon'::pg_lsn
=> ERROR 22P02
