-- A schema with what tools ask about.
CREATE EXTENSION citext;
CREATE SCHEMA billing;
CREATE TYPE stage AS ENUM ('new', 'paid', 'shipped');
CREATE TYPE dimensions AS (width int, height int);
CREATE DOMAIN amount AS numeric(10, 2) CHECK (VALUE >= 0);

CREATE TABLE customers (
    id serial PRIMARY KEY,
    name varchar(40) NOT NULL,
    email citext UNIQUE,
    tags text[] DEFAULT '{}',
    joined date DEFAULT current_date
);
CREATE TABLE orders (
    id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY,
    customer int NOT NULL REFERENCES customers ON DELETE CASCADE,
    placed timestamptz(3) NOT NULL DEFAULT now(),
    stage stage NOT NULL DEFAULT 'new',
    total amount CHECK (total < 1000000),
    doubled numeric GENERATED ALWAYS AS (total * 2) STORED,
    details jsonb,
    size dimensions
);
CREATE INDEX open_orders ON orders (placed DESC, customer) INCLUDE (total) WHERE stage <> 'shipped';
CREATE INDEX ON customers (lower(name));
CREATE TABLE billing."Invoice Lines" (
    "order" bigint REFERENCES orders, line smallint, price numeric(12, 4), note text, PRIMARY KEY (line, "order")
);
CREATE TABLE events (id int, day date, what text, PRIMARY KEY (id, day)) PARTITION BY RANGE (day);
CREATE TABLE events_2024 PARTITION OF events FOR VALUES FROM ('2024-01-01') TO ('2025-01-01');
CREATE TABLE events_other PARTITION OF events DEFAULT;
CREATE TABLE places (id int PRIMARY KEY, name text);
CREATE TABLE ports (berths int, PRIMARY KEY (id)) INHERITS (places);

CREATE VIEW monthly AS
    SELECT date_trunc('month', placed) AS month, count(*) AS orders, sum(total) AS revenue
    FROM orders WHERE stage IN ('paid', 'shipped') GROUP BY 1;
CREATE VIEW billing.best WITH (security_barrier) AS
    SELECT c.name, sum(o.total) AS spent FROM customers c JOIN orders o ON o.customer = c.id
    WHERE c.name LIKE 'c%' AND c.email <> 'c1@EXAMPLE.com' GROUP BY c.name;

CREATE FUNCTION touch() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN new; END';
CREATE TRIGGER touched BEFORE UPDATE ON customers FOR EACH ROW EXECUTE FUNCTION touch();
CREATE FUNCTION with_tax(net numeric, rate numeric DEFAULT 0.2) RETURNS numeric LANGUAGE sql RETURN net * (1 + rate);
CREATE ROLE analysts;
GRANT SELECT ON orders TO analysts;
COMMENT ON TABLE orders IS 'What customers have asked for';
COMMENT ON COLUMN orders.total IS 'Before tax';
COMMENT ON SCHEMA billing IS 'Money';

INSERT INTO customers (name, email, tags, joined)
    SELECT 'customer ' || g, 'C' || g || '@example.com', ARRAY['tag ' || g % 3], '2023-01-01'::date + g
    FROM generate_series(1, 50) g;
INSERT INTO orders (customer, placed, stage, total, details, size)
    SELECT 1 + g % 50, '2024-01-01Z'::timestamptz + g * interval '7 hours', (enum_range(NULL::stage))[1 + g % 3],
        g * 1.25, jsonb_build_object('lines', g % 4), ROW(g % 7, 2)::dimensions
    FROM generate_series(1, 1200) g;
INSERT INTO billing."Invoice Lines" SELECT g, 1, g / 8.0, E'tab\tand\nline' FROM generate_series(1, 100) g;
INSERT INTO events SELECT g, '2024-12-01'::date + g, 'seen' FROM generate_series(1, 60) g;
INSERT INTO places VALUES (1, 'Depot');
INSERT INTO ports VALUES (2, 'Rotterdam', 40);
