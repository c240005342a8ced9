-- A web shop that also sells subscriptions, with two years of made-up data. Nothing in it depends on the day it is run.

CREATE TYPE order_status AS ENUM ('new', 'paid', 'shipped', 'delivered', 'cancelled', 'refunded');
CREATE FUNCTION pick(seed int, salt text, choices int) RETURNS int IMMUTABLE LANGUAGE sql
    AS $$ SELECT (('x' || left(md5(seed || salt), 7))::bit(28)::int % choices) $$;

CREATE TABLE customers (
    id int PRIMARY KEY, uid uuid NOT NULL, name text NOT NULL, email varchar(120) NOT NULL, phone text, country char(2),
    city text, born date, signed_up timestamptz NOT NULL, referred_by int, is_business boolean NOT NULL, tags text[], profile jsonb);
INSERT INTO customers
SELECT g, md5(g::text)::uuid, first || ' ' || last,
       (CASE WHEN g % 17 = 0 THEN upper(first) ELSE first END) || '.' || (g % 190) || '@' || (ARRAY['example.com', 'mail.test', 'corp.example.org', 'uni.edu'])[1 + pick(g, 'd', 4)],
       CASE pick(g, 'p', 4) WHEN 0 THEN NULL WHEN 1 THEN '+1 (555) 01' || g WHEN 2 THEN '555-' || lpad(g::text, 4, '0') ELSE ' 555 ' || g * 37 || ' ' END,
       (ARRAY['US', 'US', 'DE', 'GB', 'FR', 'BR', NULL])[1 + pick(g, 'c', 7)],
       (ARRAY['new york', 'Berlin', 'LONDON', 'São Paulo', 'saint-étienne', '', NULL])[1 + pick(g, 'y', 7)],
       CASE WHEN g % 11 > 0 THEN date '1950-01-01' + pick(g, 'b', 19000) END,
       timestamptz '2022-10-01 00:00+00' + pick(g, 's', 600 * 1440) * interval '1 minute',
       CASE WHEN g > 10 AND g % 3 = 0 THEN 1 + pick(g, 'r', g - 1) END, pick(g, 'i', 5) = 0,
       CASE WHEN g % 13 > 0 THEN (ARRAY['vip', 'newsletter', 'beta', 'wholesale', 'churn-risk'])[1 + pick(g, 't', 5):1 + pick(g, 'u', 5)] END,
       CASE WHEN g % 19 > 0 THEN jsonb_strip_nulls(jsonb_build_object(
           'source', (ARRAY['ads', 'search', 'friend', NULL])[1 + pick(g, 'o', 4)], 'score', pick(g, 'z', 1000) / 10.0::numeric(3, 1),
           'prefs', jsonb_build_object('lang', (ARRAY['en', 'de', 'fr'])[1 + pick(g, 'l', 3)], 'emails', g % 2 = 0),
           'devices', to_jsonb((ARRAY['ios', 'android', 'web'])[1:pick(g, 'v', 4)]))) END
FROM generate_series(1, 400) g,
     LATERAL (SELECT (ARRAY['ann', 'Bob', 'chloé', 'Dmitri', 'eve', 'Farid', 'grace'])[1 + pick(g, 'f', 7)] AS first,
                     (ARRAY['Smith', 'o''neil', 'Müller', 'de la Cruz', 'Wu', 'SMITH-JONES'])[1 + pick(g, 'n', 6)] AS last) names;

CREATE TABLE categories (id int PRIMARY KEY, parent_id int REFERENCES categories, name text NOT NULL);
INSERT INTO categories VALUES (1, NULL, 'All'), (2, 1, 'Home'), (3, 1, 'Tech'), (4, 2, 'Kitchen'), (5, 2, 'Garden'), (6, 3, 'Audio'),
    (7, 3, 'Phones'), (8, 6, 'Headphones'), (9, 4, 'Knives');

CREATE TABLE products (
    id int PRIMARY KEY, sku text NOT NULL UNIQUE, name text NOT NULL, category_id int REFERENCES categories, price numeric(10, 2) NOT NULL,
    cost numeric(10, 2), weight_kg real, stock int NOT NULL, sizes int[], attributes jsonb NOT NULL);
INSERT INTO products
SELECT g, (ARRAY['HM', 'TC', 'GD'])[1 + g % 3] || '-' || lpad((g * 7)::text, 4, '0') || '-' || chr(65 + g % 4),
       (ARRAY['Basic', 'Pro', 'Mini', 'Deluxe'])[1 + pick(g, 'a', 4)] || ' ' || (ARRAY['kettle', 'speaker', 'hose', 'knife set', 'charger'])[1 + pick(g, 'b', 5)] || ' v' || g,
       4 + pick(g, 'c', 6), 5 + pick(g, 'p', 30000) / 100.0, CASE WHEN g % 10 > 0 THEN 2 + pick(g, 'p', 30000) / 170.0 END, pick(g, 'w', 80) / 8.0,
       greatest(pick(g, 's', 200) - 20, 0), (ARRAY[36, 38, 40, 42, 44])[1 + pick(g, 'x', 3):2 + pick(g, 'y', 4)],
       jsonb_build_object('color', (ARRAY['red', 'black', 'white'])[1 + pick(g, 'k', 3)], 'warranty', pick(g, 'r', 4), 'dims', jsonb_build_object('w', g, 'h', g % 7))
           || CASE WHEN g % 4 = 0 THEN '{"eco": true}' ELSE '{}' END::jsonb
FROM generate_series(1, 60) g;

CREATE TABLE orders (
    id bigint PRIMARY KEY, customer_id int NOT NULL REFERENCES customers, status order_status NOT NULL, channel varchar(10) NOT NULL,
    placed_at timestamptz NOT NULL, shipped_at timestamptz, due date, total numeric(12, 2) NOT NULL DEFAULT 0, discount numeric(4, 2), coupon text, note text);
INSERT INTO orders
SELECT g, 1 + pick(g, 'c', 1 + pick(g, 'k', 380)), status, (ARRAY['web', 'web', 'app', 'store'])[1 + pick(g, 'h', 4)], placed,
       CASE WHEN status IN ('shipped', 'delivered', 'refunded') THEN placed + pick(g, 'd', 9 * 1440) * interval '1 minute' END,
       placed::date + 30, 0, CASE WHEN g % 4 = 0 THEN pick(g, 'x', 30) / 100.0 END,
       (ARRAY['SPRING10', 'vip-20', 'BF2023', NULL, NULL, NULL])[1 + pick(g, 'u', 6)],
       (ARRAY['Leave at door', 'call 555-0199 first!', 'gift, no invoice,  fragile', 'see ticket #' || g % 97, NULL, NULL])[1 + pick(g, 'n', 6)]
FROM generate_series(1, 3000) g,
     LATERAL (SELECT timestamptz '2023-01-01 00:00+00' + (g * 21000 + pick(g, 't', 20000)) * interval '1 second' AS placed,
                     (ARRAY['new', 'paid', 'shipped', 'delivered', 'delivered', 'delivered', 'cancelled', 'refunded'])[1 + pick(g, 's', 8)]::order_status AS status) o;

CREATE TABLE order_items (
    order_id bigint REFERENCES orders, line smallint, product_id int NOT NULL REFERENCES products, quantity int NOT NULL,
    unit_price numeric(10, 2) NOT NULL, PRIMARY KEY (order_id, line));
INSERT INTO order_items
SELECT o, line, p.id, 1 + pick(o * 9 + line, 'q', 5), p.price
FROM generate_series(1, 3000) o, generate_series(1, 1 + pick(o, 'l', 4)) line, products p WHERE p.id = 1 + pick(o * 9 + line, 'p', 57);
UPDATE orders SET total = (SELECT sum(quantity * unit_price) FROM order_items WHERE order_id = id);

CREATE TABLE payments (id int PRIMARY KEY, order_id bigint NOT NULL, method text NOT NULL, cents bigint NOT NULL, paid_at timestamp NOT NULL, gateway json);
INSERT INTO payments
SELECT id, id, (ARRAY['card', 'card', 'paypal', 'transfer'])[1 + pick(id::int, 'm', 4)], total * 100 - CASE WHEN id % 50 = 0 THEN 500 ELSE 0 END,
       placed_at AT TIME ZONE 'UTC' + pick(id::int, 'w', 45 * 24) * interval '1 hour',
       json_build_object('code', (ARRAY['ok', 'ok', 'retry'])[1 + pick(id::int, 'g', 3)], 'fee', round(total * 0.02, 2), 'card', json_build_object('brand', (ARRAY['visa', 'amex'])[1 + id % 2]))
FROM orders WHERE status NOT IN ('new', 'cancelled');

CREATE TABLE subscriptions (id int PRIMARY KEY, customer_id int NOT NULL, plan text NOT NULL, monthly numeric(8, 2) NOT NULL, started date NOT NULL, ended date, term interval NOT NULL);
INSERT INTO subscriptions
SELECT g, 1 + pick(g, 'c', 400), (ARRAY['starter', 'team', 'enterprise'])[1 + g % 3], (ARRAY[9.99, 49, 299.5])[1 + g % 3], date '2023-01-01' + pick(g, 's', 600),
       CASE WHEN g % 5 < 2 THEN date '2023-01-01' + pick(g, 's', 600) + 20 + pick(g, 'e', 300) END, (ARRAY['1 month', '3 months', '1 year'])[1 + pick(g, 't', 3)]::interval
FROM generate_series(1, 250) g;

CREATE TABLE events (id bigint PRIMARY KEY, customer_id int, kind text NOT NULL, at timestamptz NOT NULL, url text NOT NULL, ip inet, latency_ms float8, payload jsonb);
INSERT INTO events
SELECT g, nullif(pick(g / 4, 'c', 150), 0), (ARRAY['view', 'view', 'view', 'search', 'cart', 'checkout'])[1 + pick(g, 'k', 6)],
       timestamptz '2024-03-01 00:00+00' + (g * 600 + pick(g, 't', 590000) / 1000.0) * interval '1 second',
       'https://' || (ARRAY['shop.example.com', 'm.example.com'])[1 + g % 2] || (ARRAY['/', '/p/' || g % 60, '/search?q=red+kettle&page=' || g % 3, '/cart?utm_source=mail&utm_campaign=c' || g % 4])[1 + pick(g, 'u', 4)],
       ('10.' || g % 3 || '.' || g % 5 || '.' || g % 200)::inet, CASE WHEN g % 40 > 0 THEN pick(g, 'l', 1 + pick(g, 'm', 8000)) / 4.0 END,
       jsonb_build_object('browser', (ARRAY['Firefox/123.0', 'Chrome/122.0.1', 'Safari/17'])[1 + pick(g, 'b', 3)], 'ms', pick(g, 'x', 900), 'ab', chr(65 + g % 2),
           'items', (SELECT coalesce(jsonb_agg(jsonb_build_object('sku', 'S' || pick(g + i, 's', 9), 'qty', i)), '[]') FROM generate_series(1, pick(g, 'n', 3)) i))
FROM generate_series(1, 5000) g;

CREATE TABLE employees (id int PRIMARY KEY, manager_id int, name text NOT NULL, department text NOT NULL, salary int NOT NULL, hired date NOT NULL, shift_start time NOT NULL);
INSERT INTO employees
SELECT g, nullif((g + 2) / 4, 0), 'Employee ' || g, (ARRAY['Sales', 'Support', 'Engineering', 'Finance'])[1 + pick(g, 'd', 4)], 40000 + pick(g, 's', 90) * 1000,
       date '2012-01-01' + pick(g, 'h', 4400), time '06:00' + pick(g, 't', 20) * interval '30 minutes'
FROM generate_series(1, 50) g;

CREATE TABLE tickets (
    id int PRIMARY KEY, customer_id int NOT NULL, agent_id int, priority smallint NOT NULL, subject text NOT NULL, opened timestamp NOT NULL, closed timestamp, rating smallint);
INSERT INTO tickets
SELECT g, 1 + pick(g, 'c', 400), nullif(pick(g, 'a', 12), 0), 1 + pick(g, 'p', 4),
       (ARRAY['Refund for order #' || g * 3, 'WHERE is my parcel??', 'Invoice INV-2024-' || g || ' is wrong', '  login   problem ', 'Re: Re: damaged item'])[1 + pick(g, 's', 5)],
       timestamp '2024-01-01' + g * interval '13 hours 7 minutes', CASE WHEN g % 7 > 0 THEN timestamp '2024-01-01' + g * interval '13 hours 7 minutes' + pick(g, 'z', 6000) * interval '1 minute' END,
       nullif(pick(g, 'r', 6), 0)
FROM generate_series(1, 600) g;
