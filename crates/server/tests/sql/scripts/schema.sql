-- Names fold to lower case unless they are quoted.
CREATE TABLE public.Ports (Code char(5), "Berth" smallint, PRIMARY KEY (code, "Berth")) WITH (fillfactor=100)
=> CREATE TABLE
INSERT INTO PORTS VALUES ('NLRTM', 1), ('US', 2)
=> INSERT 0 2
SELECT public.ports.CODE, "Berth" FROM public.ports WHERE code = 'US' AND "Berth" = 2
=> (US   ,2); SELECT 1
SELECT berth FROM ports
=> ERROR 42703
INSERT INTO ports VALUES ('US ', 2)
=> ERROR 23505
INSERT INTO ports VALUES ('US', NULL)
=> ERROR 23502
CREATE TABLE ports (a int)
=> ERROR 42P07
CREATE TABLE IF NOT EXISTS ports (a int)
!> NOTICE 00000; CREATE TABLE
CREATE TABLE elsewhere.ports (a int)
=> ERROR 3F000

-- Bad definitions.
CREATE TABLE bad (a int, a int)
=> ERROR 42701
CREATE TABLE bad (a int PRIMARY KEY, b int PRIMARY KEY)
=> ERROR 42P16
CREATE TABLE bad (a int, PRIMARY KEY (b))
=> ERROR 42703
CREATE TABLE bad (a int DEFAULT 'x')
=> ERROR 22P02
CREATE TABLE bad (a int DEFAULT now())
=> ERROR 42804
CREATE TABLE bad (a int, b int DEFAULT a)
=> ERROR 0A000
CREATE TABLE bad (a nonsense)
=> ERROR 42704

-- Old rows read a new column's default, as it was when the column was added.
CREATE TABLE ships (id int, name text)
=> CREATE TABLE
INSERT INTO ships VALUES (2, 'b'), (1, 'a'), (1, 'c')
=> INSERT 0 3
ALTER TABLE ships ADD COLUMN tons numeric(6,1) NOT NULL DEFAULT 5, ADD flag text
=> ALTER TABLE
ALTER TABLE ships ADD COLUMN crew int NOT NULL
=> ERROR 23502
ALTER TABLE ships ADD COLUMN flag int
=> ERROR 42701
ALTER TABLE ships ADD COLUMN IF NOT EXISTS flag int
!> NOTICE 00000; ALTER TABLE
UPDATE ships SET flag = 'NL' WHERE tons = 5 AND name = 'b' RETURNING *
=> (2,b,5.0,NL); UPDATE 1
ALTER TABLE ships ADD COLUMN token uuid DEFAULT gen_random_uuid(), ADD COLUMN seen timestamptz DEFAULT now()
=> ALTER TABLE
SELECT count(DISTINCT token), count(DISTINCT seen), sum(tons) FROM ships
=> (3,1,15.0); SELECT 1

-- A key is added to the rows that are there.
ALTER TABLE ships ADD PRIMARY KEY (id)
=> ERROR 23505
ALTER TABLE ships ADD PRIMARY KEY (flag)
=> ERROR 23502
ALTER TABLE ships ADD CONSTRAINT ships_pkey PRIMARY KEY (id, name)
=> ALTER TABLE
ALTER TABLE ships ADD PRIMARY KEY (name)
=> ERROR 42P16
INSERT INTO ships VALUES (1, 'c')
=> ERROR 23505
SELECT id, name, tons FROM ships WHERE id = 1 ORDER BY name
=> (1,a,5.0); (1,c,5.0); SELECT 2

-- All of it rolls back.
BEGIN; TRUNCATE ships, ports; INSERT INTO ships VALUES (9, 'z'); ALTER TABLE ships ADD COLUMN x int; SELECT id, x FROM ships
=> BEGIN; TRUNCATE TABLE; INSERT 0 1; ALTER TABLE; (9,null); SELECT 1; open
DROP TABLE ships; CREATE TABLE ships (other int); ROLLBACK
=> DROP TABLE; CREATE TABLE; ROLLBACK
SELECT count(*) FROM ships
=> (3); SELECT 1
DROP TABLE ships, missing
=> ERROR 42P01
DROP TABLE IF EXISTS ships, missing, ports
=> NOTICE 00000; DROP TABLE
TRUNCATE ships
=> ERROR 42P01

-- What we lack is refused, and not passed over.
CREATE TABLE r1 (a serial)
!> ERROR 0A000
CREATE TABLE r2 (a int UNIQUE)
!> ERROR 0A000
CREATE TABLE r3 (a int, CHECK (a > 0))
!> ERROR 0A000
CREATE TABLE r4 (a int PRIMARY KEY, b int REFERENCES r4)
!> ERROR 0A000
CREATE TABLE r5 (a money)
!> ERROR 0A000
CREATE TABLE r6 (a int PRIMARY KEY DEFERRABLE)
!> ERROR 0A000
CREATE TABLE r7 (a int) PARTITION BY RANGE (a)
!> ERROR 0A000
CREATE TEMPORARY TABLE r8 (a int)
!> ERROR 0A000
CREATE TABLE r9 AS SELECT 1
!> ERROR 0A000
CREATE INDEX ON t (v)
!> ERROR 0A000
ALTER TABLE t DROP COLUMN v
!> ERROR 0A000
