-- For row_security.rs.
CREATE ROLE anon;
CREATE ROLE authenticated;
CREATE ROLE service_role BYPASSRLS;
CREATE ROLE authenticator LOGIN NOINHERIT IN ROLE anon, authenticated, service_role;
CREATE SCHEMA auth;
GRANT USAGE ON SCHEMA auth TO PUBLIC;
CREATE FUNCTION auth.uid() RETURNS uuid LANGUAGE sql STABLE AS $$
    SELECT coalesce(
        nullif(current_setting('request.jwt.claim.sub', true), ''),
        nullif(current_setting('request.jwt.claims', true), '')::jsonb ->> 'sub'
    )::uuid
$$;

CREATE TABLE todos (id int PRIMARY KEY, user_id uuid);
CREATE INDEX todos_by_user ON todos (user_id);
INSERT INTO todos SELECT id, lpad((id / 4)::text, 32, '0')::uuid FROM generate_series(1, 3000) AS id;
CREATE POLICY own ON todos TO authenticated USING ((SELECT auth.uid()) = user_id);

CREATE SCHEMA private;
CREATE TABLE private.members (user_id uuid, account int, PRIMARY KEY (user_id, account));
INSERT INTO private.members SELECT lpad(id::text, 32, '0')::uuid, id FROM generate_series(1, 9) AS id;
CREATE FUNCTION private.is_member(wanted int) RETURNS bool LANGUAGE sql SECURITY DEFINER SET search_path = '' AS $$
    SELECT EXISTS (SELECT FROM private.members WHERE user_id = auth.uid() AND account = wanted)
$$;
CREATE TABLE accounts (id int PRIMARY KEY, name text);
INSERT INTO accounts SELECT id, 'account ' || id FROM generate_series(1, 9) AS id;
CREATE POLICY joined ON accounts USING (private.is_member(id));

CREATE TABLE vault (id int PRIMARY KEY);
INSERT INTO vault VALUES (1);
CREATE FUNCTION is_open() RETURNS bool LANGUAGE sql AS 'SELECT true';
REVOKE EXECUTE ON FUNCTION is_open FROM PUBLIC;
GRANT EXECUTE ON FUNCTION is_open TO authenticated;
CREATE POLICY opened ON vault USING (is_open());

ALTER TABLE todos ENABLE ROW LEVEL SECURITY;
ALTER TABLE accounts ENABLE ROW LEVEL SECURITY;
ALTER TABLE vault ENABLE ROW LEVEL SECURITY;
GRANT SELECT ON todos, accounts, vault TO PUBLIC;

CREATE FUNCTION todo_count() RETURNS int8 LANGUAGE sql STABLE AS 'SELECT count(*) FROM todos';
CREATE FUNCTION all_todo_count() RETURNS int8 LANGUAGE sql STABLE SECURITY DEFINER AS 'SELECT todo_count()';
CREATE FUNCTION who() RETURNS text LANGUAGE sql SECURITY DEFINER AS $$SELECT current_user || ' for ' || session_user$$;
CREATE FUNCTION my_todos() RETURNS SETOF todos LANGUAGE sql STABLE AS 'SELECT * FROM todos';
CREATE FUNCTION pry(owner uuid) RETURNS bool LANGUAGE plpgsql IMMUTABLE COST 0.0001 AS $$
BEGIN
    IF owner <> auth.uid() THEN
        RAISE 'saw a row of %', owner;
    END IF;
    RETURN true;
END $$;
