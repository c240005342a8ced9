-- Monthly cohorts
WITH firsts AS (SELECT customer_id, date_trunc('month', min(placed_at)) AS cohort FROM orders GROUP BY 1)
SELECT to_char(cohort, 'YYYY-MM'), (extract(year FROM age(date_trunc('month', placed_at), cohort)) * 12 + extract(month FROM age(date_trunc('month', placed_at), cohort)))::int AS months, count(DISTINCT customer_id)
FROM orders JOIN firsts USING (customer_id) GROUP BY 1, 2 ORDER BY 1, 2;

-- Recency, frequency and value
SELECT customer_id, ntile(5) OVER (ORDER BY max(placed_at), customer_id) AS r, ntile(5) OVER (ORDER BY count(*), customer_id) AS f, ntile(5) OVER (ORDER BY sum(total), customer_id) AS m FROM orders GROUP BY 1 ORDER BY 1;

-- Lifetime value
SELECT c.id, initcap(c.name), coalesce(sum(o.total), 0) AS value, min(o.placed_at)::date, max(o.placed_at)::date FROM customers c LEFT JOIN orders o ON o.customer_id = c.id GROUP BY c.id ORDER BY value DESC, c.id LIMIT 25;

-- Age groups
SELECT (date_part('year', age(date '2025-01-01', born)) / 10)::int * 10 AS decade, count(*) FROM customers WHERE born IS NOT NULL GROUP BY 1 ORDER BY 1;

-- Adults, as of today
SELECT count(*) FROM customers WHERE age(born) >= interval '18 years' AND born < current_date;

-- Birthdays in March
SELECT name, to_char(born, 'FMDDth "of" FMMonth') FROM customers WHERE to_char(born, 'MM') = '03' ORDER BY extract(day FROM born), id;

-- Mail domains
SELECT split_part(email, '@', 2) AS domain, count(*) FROM customers GROUP BY 1 ORDER BY 2 DESC, 1;

-- Top-level domains
SELECT substring(email FROM '\.([a-z]+)$') AS tld, count(*) FROM customers GROUP BY 1 ORDER BY 1;

-- Duplicate addresses
SELECT lower(trim(email)) AS email, count(*), array_agg(id ORDER BY id) AS ids FROM customers GROUP BY 1 HAVING count(*) > 1 ORDER BY 1;

-- Phone numbers, digits only
SELECT id, regexp_replace(phone, '\D', '', 'g') AS digits FROM customers WHERE phone IS NOT NULL ORDER BY id LIMIT 50;

-- Addresses that look wrong
SELECT id, email FROM customers WHERE email !~* '^[a-z0-9._%+-]+@[a-z0-9.-]+\.[a-z]{2,}$' ORDER BY id;

-- Masked addresses
SELECT left(email, 2) || repeat('*', position('@' IN email) - 3) || substr(email, strpos(email, '@')), overlay(phone PLACING 'XXX' FROM 2 FOR 3), md5(email) FROM customers ORDER BY id LIMIT 20;

-- Labels for letters
SELECT format('%s <%s> (#%s)', initcap(name), lower(email), lpad(id::text, 6, '0')), concat_ws(', ', initcap(nullif(city, '')), country) FROM customers ORDER BY id LIMIT 40;

-- How complete the records are
SELECT count(*) AS total, count(phone) AS phones, round(100.0 * count(nullif(city, '')) / count(*), 1) AS cities, sum((born IS NULL)::int) AS no_birthday, max(num_nulls(phone, city, born, country)) FROM customers;

-- Days between orders
SELECT customer_id, avg(gap), max(gap) FROM (SELECT customer_id, placed_at - lag(placed_at) OVER (PARTITION BY customer_id ORDER BY placed_at) AS gap FROM orders) g WHERE customer_id <= 30 GROUP BY 1 ORDER BY 1;

-- The median time to a second order
SELECT percentile_cont(0.5) WITHIN GROUP (ORDER BY second - first) FROM (SELECT min(placed_at) AS first, (array_agg(placed_at ORDER BY placed_at))[2] AS second FROM orders GROUP BY customer_id) o;

-- New and returning
SELECT date_trunc('quarter', placed_at)::date, count(*) FILTER (WHERE n = 1) AS new, count(*) FILTER (WHERE n > 1) AS returning
FROM (SELECT placed_at, row_number() OVER (PARTITION BY customer_id ORDER BY placed_at) AS n FROM orders) o GROUP BY 1 ORDER BY 1;

-- The last order of each customer
SELECT c.id, o.id, o.total FROM customers c LEFT JOIN LATERAL (SELECT id, total FROM orders WHERE customer_id = c.id ORDER BY placed_at DESC LIMIT 1) o ON true ORDER BY c.id;

-- The last status, by a subquery
SELECT id, (SELECT status FROM orders o WHERE o.customer_id = c.id ORDER BY placed_at DESC LIMIT 1) AS last_status FROM customers c WHERE is_business ORDER BY id;

-- Gone quiet
SELECT customer_id, date '2025-01-01' - max(placed_at)::date AS days FROM orders GROUP BY 1 HAVING max(placed_at) < timestamptz '2025-01-01' - interval '6 months' ORDER BY 2 DESC, 1;

-- Bought last year and not this
SELECT customer_id FROM orders WHERE date_part('year', placed_at) = 2023 EXCEPT SELECT customer_id FROM orders WHERE date_part('year', placed_at) = 2024 ORDER BY 1;

-- Customers by tag
SELECT tag, count(*) FROM customers, unnest(tags) AS tag GROUP BY tag ORDER BY 2 DESC, 1;

-- Tags, in the select list
SELECT unnest(tags) AS tag, count(*) FROM customers WHERE country = 'US' GROUP BY 1 ORDER BY 1;

-- Important customers
SELECT id, array_to_string(tags, ' | ') FROM customers WHERE 'vip' = ANY (tags) ORDER BY id;

-- Tags in common
SELECT count(*) FILTER (WHERE tags && ARRAY['beta', 'vip']), count(*) FILTER (WHERE tags @> '{newsletter,beta}'), count(*) FILTER (WHERE coalesce(cardinality(tags), 0) = 0) FROM customers;

-- The first tag, and how many
SELECT tags[1] AS first, array_length(tags, 1) AS n, count(*) FROM customers GROUP BY 1, 2 ORDER BY 1, 2;

-- Tags with their places
SELECT c.id, t.place, t.tag FROM customers c CROSS JOIN LATERAL unnest(c.tags) WITH ORDINALITY AS t (tag, place) WHERE c.id < 20 ORDER BY 1, 2;

-- Tags tidied
SELECT id, array_remove(tags, 'churn-risk') || ARRAY['2025'], array_position(tags, 'beta'), tags[1:2] FROM customers WHERE id <= 30 ORDER BY id;

-- Channels that each has used
SELECT customer_id, array_agg(DISTINCT channel ORDER BY channel), string_agg(DISTINCT status::text, '/' ORDER BY status::text) FROM orders WHERE customer_id > 250 GROUP BY 1 ORDER BY 1;

-- Orders as a list
SELECT id, ARRAY(SELECT o.id FROM orders o WHERE o.customer_id = c.id ORDER BY o.id) AS orders FROM customers c WHERE id BETWEEN 290 AND 320 ORDER BY id;

-- Where they came from
SELECT coalesce(profile->>'source', 'unknown') AS source, count(*), round(avg((profile->>'score')::numeric), 1) FROM customers GROUP BY 1 ORDER BY 1;

-- Languages of those who take mail
SELECT profile->'prefs'->>'lang' AS lang, count(*) FROM customers WHERE (profile #>> '{prefs,emails}')::boolean GROUP BY 1 ORDER BY 1;

-- Profiles that match
SELECT count(*) FROM customers WHERE profile @> '{"prefs": {"lang": "de"}}' AND profile ? 'source';

-- Devices
SELECT device, count(*) FROM customers, jsonb_array_elements_text(profile->'devices') AS device GROUP BY 1 ORDER BY 1;

-- Keys in use
SELECT key, count(*) FROM (SELECT jsonb_object_keys(profile) AS key FROM customers) k GROUP BY 1 ORDER BY 1;

-- A customer as a document
SELECT json_build_object('id', c.id, 'name', c.name, 'since', c.signed_up, 'orders', (SELECT json_agg(json_build_object('id', o.id, 'total', o.total) ORDER BY o.id) FROM orders o WHERE o.customer_id = c.id))
FROM customers c WHERE id BETWEEN 300 AND 310 ORDER BY id;

-- Rows as documents
SELECT row_to_json(t) FROM (SELECT id, name, born, tags FROM customers ORDER BY id LIMIT 10) t;

-- Counts as one document
SELECT jsonb_object_agg(country, n) FROM (SELECT country, count(*) AS n FROM customers WHERE country IS NOT NULL GROUP BY 1) c;

-- Chains of referrals
WITH RECURSIVE chain AS (SELECT id, ARRAY[id] AS path FROM customers WHERE referred_by IS NULL
UNION ALL SELECT c.id, path || c.id FROM customers c JOIN chain ON c.referred_by = chain.id WHERE NOT c.id = ANY (path))
SELECT id, path FROM chain WHERE cardinality(path) > 2 ORDER BY path;

-- Who refers most
SELECT r.name, count(*), bool_or(c.is_business), every(c.country IS NOT DISTINCT FROM r.country) FROM customers c JOIN customers r ON r.id = c.referred_by GROUP BY r.id ORDER BY 2 DESC, r.id LIMIT 10;

-- Sign-ups, running
SELECT date_trunc('month', signed_up)::date AS month, count(*), sum(count(*)) OVER (ORDER BY date_trunc('month', signed_up)::date) FROM customers GROUP BY 1 ORDER BY 1;

-- Ordered within a week of signing up
SELECT round(avg(CASE WHEN EXISTS (SELECT FROM orders o WHERE o.customer_id = c.id AND o.placed_at BETWEEN c.signed_up AND c.signed_up + interval '7 days') THEN 1 ELSE 0 END), 4) FROM customers c;

-- Distinct pairs
SELECT count(DISTINCT (customer_id, channel)), count(DISTINCT customer_id) FROM orders;

-- Some markets
SELECT country, is_business, count(*) FROM customers WHERE (country, is_business) IN (('US', true), ('DE', false), ('FR', true)) GROUP BY 1, 2 ORDER BY 1, 2;

-- Each customer's largest order
SELECT id, customer_id, total FROM orders WHERE (customer_id, total) IN (SELECT customer_id, max(total) FROM orders GROUP BY 1) ORDER BY id;

-- Names that match any of some patterns
SELECT name, count(*) FROM customers WHERE name ILIKE ANY (ARRAY['%smith%', '%müller']) GROUP BY 1 ORDER BY 1;

-- Last names and initials
SELECT upper(left(name, 1)) || '.' AS initial, reverse(split_part(reverse(name), ' ', 1)) AS last, translate(lower(name), 'éü', 'eu'), char_length(name) FROM customers ORDER BY id LIMIT 30;

-- Months in a row with an order
WITH m AS (SELECT DISTINCT customer_id, date_trunc('month', placed_at)::date AS month FROM orders),
g AS (SELECT *, month - (row_number() OVER (PARTITION BY customer_id ORDER BY month) || ' months')::interval AS island FROM m)
SELECT customer_id, min(month), count(*) FROM g GROUP BY customer_id, island HAVING count(*) >= 8 ORDER BY 1, 2;

-- A stable sample of a tenth
SELECT id, uid FROM customers WHERE mod(ascii(right(uid::text, 1)), 10) = 0 ORDER BY md5(id::text) LIMIT 10;

-- First and last channels
SELECT DISTINCT customer_id, first_value(channel) OVER w, last_value(channel) OVER w, nth_value(total, 2) OVER w FROM orders
WINDOW w AS (PARTITION BY customer_id ORDER BY placed_at ROWS BETWEEN UNBOUNDED PRECEDING AND UNBOUNDED FOLLOWING) ORDER BY 1;
