-- An issue tracker. {n} is the number of people; every other size follows from it.
DROP SCHEMA IF EXISTS tracker CASCADE;
CREATE SCHEMA tracker;
SET search_path = tracker;
CREATE TYPE verdict AS ENUM ('passed', 'failed', 'skipped');

CREATE TABLE people (
    id bigint PRIMARY KEY, handle varchar(150) NOT NULL, email varchar(254) NOT NULL, is_active boolean NOT NULL,
    preferences jsonb NOT NULL, joined_at timestamptz NOT NULL
);
CREATE TABLE sessions (token varchar(40) PRIMARY KEY, person_id bigint NOT NULL, data text NOT NULL, expires_at timestamptz NOT NULL);
CREATE TABLE teams (id bigint PRIMARY KEY, parent_id bigint, name text NOT NULL);
CREATE TABLE projects (id bigint PRIMARY KEY, team_id bigint NOT NULL, path text NOT NULL, visibility int NOT NULL, archived boolean NOT NULL);
CREATE TABLE memberships (person_id bigint, project_id bigint, level int NOT NULL, PRIMARY KEY (person_id, project_id));
CREATE TABLE tickets (
    id bigint PRIMARY KEY, project_id bigint NOT NULL, number int NOT NULL, author_id bigint NOT NULL, assignee_id bigint,
    state smallint NOT NULL, title varchar(255) NOT NULL, body text, weight int, created_at timestamptz NOT NULL
);
CREATE TABLE tags (id bigint PRIMARY KEY, name text NOT NULL, colour text NOT NULL);
CREATE TABLE taggings (id bigint PRIMARY KEY, tag_id bigint NOT NULL, target_type varchar NOT NULL, target_id bigint NOT NULL);
CREATE TABLE comments (id bigint PRIMARY KEY, ticket_id bigint NOT NULL, author_id bigint NOT NULL, body text NOT NULL, created_at timestamptz NOT NULL);
CREATE TABLE builds (project_id bigint, id bigint, verdict verdict NOT NULL, seconds float8 NOT NULL, PRIMARY KEY (project_id, id)) PARTITION BY HASH (project_id);
CREATE TABLE events (id bigint, created_at timestamptz, person_id bigint NOT NULL, action text NOT NULL, PRIMARY KEY (id, created_at)) PARTITION BY RANGE (created_at);
DO $$ BEGIN
    FOR i IN 0..11 LOOP
        EXECUTE format('CREATE TABLE builds_%s PARTITION OF builds FOR VALUES WITH (MODULUS 12, REMAINDER %1$s)', i);
        EXECUTE format('CREATE TABLE events_%s PARTITION OF events FOR VALUES FROM (%L) TO (%L)', i,
            timestamptz '2025-01-01 00:00+00' + i * interval '720 hours', timestamptz '2025-01-01 00:00+00' + (i + 1) * interval '720 hours');
    END LOOP;
END $$;
CREATE VIEW open_tickets AS
    SELECT t.id, t.project_id, t.title, t.created_at, p.handle AS author FROM tickets t JOIN people p ON p.id = t.author_id WHERE t.state = 1;

INSERT INTO people
    SELECT i, 'person' || i, 'Person' || i || '@example.com', i % 20 > 0, jsonb_build_object('theme', i % 3), timestamptz '2020-01-01 00:00+00' + i * interval '1 minute'
    FROM generate_series(1::bigint, {n}) i;
INSERT INTO sessions SELECT 'token-' || i, i, repeat(md5(i::text), 4), timestamptz '2100-01-01 00:00+00' FROM generate_series(1::bigint, {n}) i;
INSERT INTO teams SELECT i, nullif(i / 8, 0), 'team ' || i FROM generate_series(1::bigint, {n}) i;
INSERT INTO projects SELECT i, 1 + i * 7919 % {n}, 'Project-' || i, i % 3 * 10, i % 11 = 0 FROM generate_series(1::bigint, {n}) i;
INSERT INTO memberships SELECT i, 1 + (i * 104729 + k * 11) % {n}, 10 * (1 + k % 5) FROM generate_series(1::bigint, {n}) i, generate_series(1, 6) k;
INSERT INTO tickets
    SELECT i, 1 + i % {n}, 1 + i / {n}, 1 + (i * 7919 + i / {n}) % {n}, CASE WHEN i % 7 > 1 THEN 1 + (i * 31 + i / {n}) % {n} END, 1 + i % 3 / 2,
        'Ticket ' || i, repeat(md5(i::text), 5), nullif(i % 9, 0), timestamptz '2025-01-01 00:00+00' + i * interval '1 second'
    FROM generate_series(1::bigint, 20 * {n}) i;
INSERT INTO tags SELECT i, 'tag ' || i, '#' || left(md5(i::text), 6) FROM generate_series(1, 40) i;
INSERT INTO taggings SELECT i, 1 + i * 7 % 39, 'Ticket', 1 + i / 2 FROM generate_series(1::bigint, 20 * {n}) i;
INSERT INTO comments
    SELECT i, 1 + i % (4 * {n}), 1 + (i * 613 + i / {n}) % {n}, repeat(md5(i::text), 3), timestamptz '2025-01-01 00:00+00' + i * interval '1 second'
    FROM generate_series(1::bigint, 20 * {n}) i;
INSERT INTO builds SELECT 1 + i % {n}, i, (enum_range(NULL::verdict))[1 + i % 7 % 3], i % 600 / 4.0 FROM generate_series(1::bigint, 10 * {n}) i;
INSERT INTO events
    SELECT i, timestamptz '2025-01-01 00:00+00' + i * 3100000 / {n} * interval '1 second', 1 + i % {n}, 'action ' || i % 5
    FROM generate_series(1::bigint, 10 * {n}) i;

CREATE UNIQUE INDEX ON people (handle);
CREATE UNIQUE INDEX ON people (upper(email::text));
CREATE INDEX ON teams (parent_id, id);
CREATE INDEX ON projects (team_id);
CREATE UNIQUE INDEX ON projects (lower(path));
CREATE INDEX ON memberships (project_id);
CREATE UNIQUE INDEX ON tickets (project_id, number);
CREATE INDEX ON tickets (project_id, created_at, id);
CREATE INDEX ON tickets (created_at, id);
CREATE INDEX ON tickets (author_id);
CREATE INDEX ON tickets (assignee_id) WHERE assignee_id IS NOT NULL;
CREATE INDEX ON taggings (target_id, target_type);
CREATE INDEX ON comments (ticket_id, created_at);
CREATE INDEX ON events (person_id, created_at);
