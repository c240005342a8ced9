-- Roles whose rights differ in every way that decides what may be read.
CREATE ROLE payroll; CREATE ROLE auditors IN ROLE payroll; CREATE ROLE keeper LOGIN;
CREATE ROLE outsider LOGIN; CREATE ROLE clerk LOGIN; CREATE ROLE member LOGIN IN ROLE auditors;
CREATE ROLE aloof LOGIN NOINHERIT IN ROLE payroll; CREATE ROLE scanner LOGIN IN ROLE pg_read_all_data;
CREATE ROLE "Odd =""/, name" LOGIN; CREATE ROLE chief LOGIN; GRANT payroll TO chief WITH ADMIN OPTION;
ALTER DATABASE postgres OWNER TO chief;

CREATE TABLE staff (id int PRIMARY KEY, gone int, name text, pay int, twice int GENERATED ALWAYS AS (pay * 2) STORED);
ALTER TABLE staff DROP gone;
INSERT INTO staff VALUES (1, 'Ann', 5000), (2, 'Bob', 4000);
ALTER TABLE staff OWNER TO keeper;
GRANT SELECT ON staff TO payroll WITH GRANT OPTION;
GRANT SELECT (id, name) ON staff TO clerk;

CREATE TABLE wages (id int PRIMARY KEY, note text, pay int); INSERT INTO wages VALUES (1, 'late', 10);
GRANT SELECT (id, note), UPDATE (pay) ON wages TO clerk;
GRANT SELECT ON wages TO "Odd =""/, name", pg_database_owner;
CREATE TABLE notices (id int PRIMARY KEY, pay int); INSERT INTO notices VALUES (1, 10);
GRANT SELECT ON notices TO PUBLIC;
CREATE TABLE renounced (id int PRIMARY KEY); ALTER TABLE renounced OWNER TO keeper;
REVOKE SELECT ON renounced FROM keeper;

CREATE SCHEMA vault; GRANT USAGE ON SCHEMA vault TO payroll;
CREATE TABLE vault.notices (id int PRIMARY KEY, pay int); INSERT INTO vault.notices VALUES (1, 99);
GRANT SELECT ON vault.notices TO PUBLIC;

CREATE TABLE events (id int PRIMARY KEY, pay int) PARTITION BY RANGE (id);
CREATE TABLE early PARTITION OF events FOR VALUES FROM (0) TO (10);
CREATE TABLE late PARTITION OF events FOR VALUES FROM (10) TO (20);
INSERT INTO events VALUES (1, 1), (11, 11);
GRANT SELECT ON events TO member; GRANT SELECT (id) ON events TO clerk; GRANT SELECT ON late TO outsider;

CREATE VIEW masked AS SELECT id, CASE WHEN pg_has_role('payroll', 'member') THEN pay END AS pay FROM staff;
CREATE VIEW invoked WITH (security_invoker) AS SELECT id, name FROM staff;
CREATE VIEW over_invoked AS SELECT * FROM invoked;
CREATE VIEW clerks_names AS SELECT name FROM staff;
CREATE VIEW clerks_pay AS SELECT pay FROM staff;
CREATE VIEW from_vault AS SELECT * FROM vault.notices;
CREATE VIEW partly AS SELECT id, pay FROM staff;
ALTER VIEW masked OWNER TO keeper; ALTER VIEW clerks_names OWNER TO clerk; ALTER VIEW clerks_pay OWNER TO clerk;
ALTER VIEW from_vault OWNER TO clerk;
GRANT SELECT ON masked, invoked, over_invoked, clerks_names, clerks_pay, from_vault TO PUBLIC;
GRANT SELECT (id) ON partly TO outsider;

CREATE SEQUENCE tickets; GRANT USAGE ON tickets TO clerk;
CREATE FUNCTION bonus(int) RETURNS int LANGUAGE sql AS 'SELECT 1';
REVOKE EXECUTE ON FUNCTION bonus FROM PUBLIC; GRANT EXECUTE ON FUNCTION bonus TO payroll;
CREATE TYPE grade AS ENUM ('a'); REVOKE USAGE ON TYPE grade FROM PUBLIC; GRANT USAGE ON TYPE grade TO clerk;
