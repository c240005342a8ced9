-- Concatenation takes anything beside a string.
SELECT 'a' || 1 || 2.50 || true || DATE '2024-02-29', 'a' || NULL, concat('a', NULL, 1, true), 'n' || 1 + 2
=> (a12.50true2024-02-29,null,a1t,n3); SELECT 1
SELECT 1 || 2
=> ERROR 42883
SELECT md5('abc'), md5('a' || 'b' || 'c') = md5('abc'::bytea), md5(NULL), md5('a' || NULL), md5(md5(7::text) || '!')
=> (900150983cd24fb0d6963f7d28e17f72,t,null,null,9cda502c4d2088489d098e7a5a9ec25e); SELECT 1
SELECT md5(7)
=> ERROR 42883
SELECT '\x01'::bytea || '\x02', length('\x0102'::bytea), substr('\x010203'::bytea, 2, 1)
=> (\x0102,2,\x02); SELECT 1

-- Positions count characters.
SELECT length('héllo'), octet_length('héllo'), substr('héllo', 2, 3), substr('hello', -1, 4), substr('hello', 9)
=> (5,6,éll,he,); SELECT 1
SELECT substring('hello' FROM 2 FOR 2), substring('hello' FOR 2), position('l' IN 'héllo'), strpos('a', '')
=> (el,he,3,1); SELECT 1
SELECT substr('hello', 1, -1)
=> ERROR 22011
SELECT left('héllo', 2), left('hello', -2), right('hello', 2), right('hello', -2), right('hello', 0), left('a', -5)
=> (hé,hel,lo,llo,,); SELECT 1
SELECT lpad('7', 4, '0'), rpad('ab', 5, 'xy'), lpad('hello', 2), lpad('a', 3, ''), repeat('ab', 2), repeat('a', -1)
=> (0007,abxyx,he,a,abab,); SELECT 1
SELECT trim('  a '), trim(LEADING 'x' FROM 'xax'), rtrim('axy', 'yx'), btrim('xax', 'x'), replace('aaa', 'aa', 'b')
=> (a,ax,a,a,ba); SELECT 1
SELECT upper('aé'), lower('AB'), reverse('abc'), split_part('a,b,c', ',', -1), ascii('é'), chr(233), to_hex(-1)
=> (Aé,ab,cba,c,233,é,ffffffff); SELECT 1
SELECT repeat('x', 2000000000)
=> ERROR 54000

-- A char is padded, and its padding is not compared.
SELECT 'a'::char(3), 'a'::char(3) = 'a ', 'a'::char(3) = 'a '::text, 'a'::char(3) || '|', length('a'::char(3))
=> (a  ,t,f,a|,1); SELECT 1
SELECT 'abcd'::varchar(2), 'abcd'::char(2), 'abcd'::char, 'a'::char(3) LIKE 'a', 'a'::char(3) LIKE 'a__'
=> (ab,ab,a,f,t); SELECT 1

-- Patterns.
SELECT 'abc' LIKE 'a%', 'abc' LIKE '_b', 'abcabd' LIKE '%ab_%d', 'a%' LIKE 'a\%', 'a_' LIKE 'a#_' ESCAPE '#', '' LIKE '%'
=> (t,f,t,t,t,t); SELECT 1
SELECT 'ABC' ILIKE 'a_c', 'abc' NOT LIKE '%c', 'é' LIKE '_', NULL LIKE 'a'
=> (t,f,t,null); SELECT 1
SELECT 'ab' LIKE 'a\'
=> ERROR 22025
SELECT 1 LIKE '1'
=> ERROR 42883
