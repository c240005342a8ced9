-- For row_security.rs. No role but `auditor` and the tables' owner may learn anything that has the word "hunter".
CREATE ROLE keeper LOGIN;
CREATE ROLE staff;
CREATE ROLE ann LOGIN IN ROLE staff;
CREATE ROLE bob LOGIN;
CREATE ROLE aloof LOGIN NOINHERIT IN ROLE staff;
CREATE ROLE auditor LOGIN BYPASSRLS;
CREATE ROLE scanner LOGIN IN ROLE pg_read_all_data;
CREATE ROLE anon;
CREATE ROLE gateway LOGIN NOINHERIT IN ROLE anon, staff;
CREATE SCHEMA staff AUTHORIZATION staff;
GRANT CREATE ON SCHEMA public TO keeper;
SET ROLE keeper;

CREATE TABLE notes (id int PRIMARY KEY, author text, folder int, body text, amount numeric, is_deleted bool DEFAULT false);
CREATE INDEX notes_by_folder ON notes (folder, id);
INSERT INTO notes VALUES (1, 'ann', 1, '10', 1), (2, 'bob', 1, '20', 2), (3, 'eve', 1, 'hunter-1', 1e30), (4, 'bob', 0, '40', 4);
INSERT INTO notes VALUES (5, 'ann', 1, 'hunter-2', 1e30, true);
INSERT INTO notes SELECT id, 'eve', id, 'hunter-' || id, 1e30 FROM generate_series(10, 3000) AS id;
ALTER TABLE notes ENABLE ROW LEVEL SECURITY;
CREATE POLICY own ON notes USING (author = current_user);
CREATE POLICY shared ON notes FOR SELECT TO staff USING (folder = 0);
CREATE POLICY live ON notes AS RESTRICTIVE USING (NOT is_deleted);
CREATE POLICY edits ON notes FOR UPDATE USING (true);
CREATE POLICY checked ON notes WITH CHECK (true);

CREATE TABLE bills (id int PRIMARY KEY, tenant int, total int);
CREATE INDEX bills_by_tenant ON bills (tenant);
INSERT INTO bills SELECT id, id / 3, id FROM generate_series(1, 3000) AS id;
ALTER TABLE bills ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY;
CREATE POLICY of_tenant ON bills USING (tenant = (nullif(current_setting('request.jwt.claims', true), '')::jsonb ->> 'tenant')::int);

CREATE TABLE members (team int, name text, PRIMARY KEY (team, name));
INSERT INTO members VALUES (1, 'ann'), (2, 'bob'), (3, 'eve');
ALTER TABLE members ENABLE ROW LEVEL SECURITY;
CREATE POLICY oneself ON members USING (name = current_user);
CREATE TABLE teams (id int PRIMARY KEY, motto text, twice int GENERATED ALWAYS AS (id * 2) STORED);
INSERT INTO teams VALUES (1, '1'), (2, '2'), (3, 'hunter-3');
ALTER TABLE teams ENABLE ROW LEVEL SECURITY;
CREATE POLICY joined ON teams USING (EXISTS (SELECT FROM members WHERE team = teams.id) AND twice > 0);

CREATE TABLE closed (id int PRIMARY KEY);
INSERT INTO closed VALUES (1);
ALTER TABLE closed ENABLE ROW LEVEL SECURITY;
CREATE POLICY only_narrows ON closed AS RESTRICTIVE USING (true);
CREATE TABLE circular (id int PRIMARY KEY);
ALTER TABLE circular ENABLE ROW LEVEL SECURITY;
CREATE POLICY itself ON circular USING (id IN (SELECT id FROM circular));
CREATE TABLE exotic (id int PRIMARY KEY);
INSERT INTO exotic VALUES (1);
ALTER TABLE exotic ENABLE ROW LEVEL SECURITY;
CREATE POLICY beyond_us ON exotic TO bob USING (point(id, id) <@ box '(0,0),(5,5)');
CREATE POLICY plain ON exotic TO staff USING (true);

CREATE TABLE events (id int PRIMARY KEY, note text) PARTITION BY RANGE (id);
CREATE TABLE early PARTITION OF events FOR VALUES FROM (0) TO (10);
CREATE TABLE late PARTITION OF events DEFAULT;
INSERT INTO events VALUES (1, 'a'), (2, 'b'), (11, 'c'), (12, 'd');
ALTER TABLE events ENABLE ROW LEVEL SECURITY;
CREATE POLICY odd ON events USING (id % 2 = 1);
ALTER TABLE late ENABLE ROW LEVEL SECURITY;
CREATE POLICY even ON late USING (id % 2 = 0);
CREATE TABLE files (id int PRIMARY KEY);
CREATE TABLE letters (PRIMARY KEY (id)) INHERITS (files);
INSERT INTO letters VALUES (1);
ALTER TABLE letters ENABLE ROW LEVEL SECURITY;

CREATE TABLE folders (id int PRIMARY KEY, name text);
INSERT INTO folders VALUES (0, 'shared'), (1, 'private');
CREATE VIEW invoked WITH (security_invoker) AS SELECT id, body FROM notes;
CREATE VIEW keepers AS SELECT id FROM notes WHERE id < 9 UNION ALL SELECT id FROM bills;
CREATE VIEW over_invoked AS SELECT id FROM invoked;
CREATE VIEW staffs AS SELECT id, body FROM notes UNION ALL SELECT id, motto FROM teams;
GRANT SELECT ON ALL TABLES IN SCHEMA public TO PUBLIC;

CREATE TABLE cards (id int PRIMARY KEY, holder text);
INSERT INTO cards VALUES (1, 'ann'), (2, 'bob');
CREATE TABLE holders (name text PRIMARY KEY);
INSERT INTO holders VALUES ('ann');
ALTER TABLE cards ENABLE ROW LEVEL SECURITY;
CREATE POLICY listed ON cards USING (holder IN (SELECT name FROM holders));
GRANT SELECT (id) ON cards TO PUBLIC;
GRANT SELECT ON holders TO staff;

RESET ROLE;
ALTER VIEW staffs OWNER TO staff;
CREATE ROLE reader LOGIN REPLICATION BYPASSRLS IN ROLE keeper;
GRANT CREATE ON DATABASE postgres TO reader;
