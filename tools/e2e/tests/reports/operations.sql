-- Daily users
SELECT at::date AS day, count(DISTINCT customer_id) AS users, count(*) AS events FROM events GROUP BY 1 ORDER BY 1;

-- Users of the last seven days, for each day
SELECT d::date, (SELECT count(DISTINCT customer_id) FROM events WHERE at >= d - interval '6 days' AND at < d + interval '1 day') FROM generate_series(timestamptz '2024-03-07', '2024-03-20', '1 day') d ORDER BY 1;

-- A funnel
SELECT count(*) FILTER (WHERE viewed) AS viewed, count(*) FILTER (WHERE viewed AND carted) AS carted, count(*) FILTER (WHERE viewed AND carted AND paid) AS paid
FROM (SELECT bool_or(kind = 'view') AS viewed, bool_or(kind = 'cart') AS carted, bool_or(kind = 'checkout') AS paid FROM events GROUP BY customer_id, at::date) u;

-- Visits, split at half an hour
WITH marked AS (SELECT customer_id, at, CASE WHEN at - lag(at) OVER (PARTITION BY customer_id ORDER BY at) <= interval '30 minutes' THEN 0 ELSE 1 END AS starts FROM events WHERE customer_id IS NOT NULL),
visits AS (SELECT *, sum(starts) OVER (PARTITION BY customer_id ORDER BY at) AS visit FROM marked)
SELECT count(*), avg(length), max(length) FROM (SELECT max(at) - min(at) AS length FROM visits GROUP BY customer_id, visit) v;

-- What follows what
SELECT kind, next, count(*) FROM (SELECT kind, lead(kind, 1, 'exit') OVER (PARTITION BY customer_id ORDER BY at) AS next FROM events) e GROUP BY 1, 2 ORDER BY 1, 2;

-- Latency percentiles
SELECT kind, percentile_cont(0.5) WITHIN GROUP (ORDER BY latency_ms) AS p50, round(percentile_cont(0.99) WITHIN GROUP (ORDER BY latency_ms)::numeric, 1) AS p99, max(latency_ms) FROM events GROUP BY 1 ORDER BY 1;

-- Buckets of six hours
SELECT date_bin('6 hours', at, timestamptz '2024-01-01') AS bucket, count(*) FROM events WHERE at < '2024-03-12' GROUP BY 1 ORDER BY 1;

-- Buckets from the epoch
SELECT to_timestamp(floor(extract(epoch FROM at) / 7200) * 7200) AS time, round(avg(latency_ms)::numeric, 2) FROM events WHERE at BETWEEN '2024-03-09T00:00:00Z' AND '2024-03-11T00:00:00.000Z' GROUP BY 1 ORDER BY 1;

-- Quarters of an hour
SELECT date_trunc('hour', at) + floor(date_part('minute', at) / 15) * interval '15 min' AS slot, count(*) FROM events WHERE id <= 100 GROUP BY 1 ORDER BY 1;

-- A heat map
SELECT to_char(at, 'ID Dy') AS day, to_char(at, 'HH24') AS hour, count(*) FROM events GROUP BY 1, 2 ORDER BY 1, 2;

-- Hosts and paths
SELECT substring(url FROM '://([^/]+)') AS host, regexp_replace(split_part(url, '?', 1), '^https?://[^/]+|\d+$', '', 'g') AS path, count(*) FROM events GROUP BY 1, 2 ORDER BY 1, 2;

-- Campaigns
SELECT (regexp_match(url, 'utm_campaign=([^&]+)'))[1] AS campaign, count(*) FROM events WHERE url LIKE '%utm\_%' GROUP BY 1 ORDER BY 1;

-- Parameters of queries
SELECT m[1] AS name, count(DISTINCT m[2]) FROM events, regexp_matches(url, '[?&](\w+)=([^&]*)', 'g') AS m GROUP BY 1 ORDER BY 1;

-- Product pages
SELECT p.name, count(*) FROM events e JOIN products p ON p.id = substring(e.url FROM '/p/(\d+)')::int WHERE e.url ~ '/p/\d+$' GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 10;

-- Browsers
SELECT split_part(payload->>'browser', '/', 1) AS browser, (string_to_array(split_part(payload->>'browser', '/', 2), '.'))[1]::int AS major, count(*) FROM events GROUP BY 1, 2 ORDER BY 1;

-- An experiment
SELECT payload->>'ab' AS arm, count(*) AS n, round(avg((kind = 'checkout')::int), 4) AS rate,
       round(1.96 * sqrt(avg((kind = 'checkout')::int) * (1 - avg((kind = 'checkout')::int)) / count(*)), 4) AS margin FROM events GROUP BY 1 ORDER BY 1;

-- Items in carts
SELECT item->>'sku' AS sku, sum((item->>'qty')::int) FROM events e, jsonb_array_elements(e.payload->'items') AS item WHERE kind = 'cart' GROUP BY 1 ORDER BY 1;

-- Items as records
SELECT i.sku, max(i.qty) FROM events e CROSS JOIN LATERAL jsonb_to_recordset(e.payload->'items') AS i (sku text, qty int) GROUP BY 1 ORDER BY 1;

-- Sizes of carts
SELECT jsonb_array_length(payload->'items') AS items, payload->'items'->0->>'qty' AS first, round(avg((payload->'ms')::int), 1) FROM events GROUP BY 1, 2 ORDER BY 1;

-- Carts with several of something
SELECT count(*) FROM events WHERE jsonb_path_exists(payload, '$.items[*] ? (@.qty > 1)');

-- Attributes and their values
SELECT key, jsonb_typeof(value), count(DISTINCT value) FROM products, jsonb_each(attributes) GROUP BY 1, 2 ORDER BY 1;

-- Attributes as text
SELECT p.sku, a.key, a.value FROM products p, LATERAL jsonb_each_text(p.attributes - 'dims') a WHERE p.id <= 5 ORDER BY 1, 2;

-- A product for a feed
SELECT jsonb_pretty(jsonb_set(attributes, '{dims,d}', to_jsonb(stock)) || jsonb_build_object('sku', sku)) FROM products WHERE attributes ?| ARRAY['eco', 'sale'] ORDER BY id LIMIT 3;

-- Whole rows as documents
SELECT to_jsonb(p) - 'attributes' FROM products p WHERE attributes['color'] = '"red"' ORDER BY id LIMIT 5;

-- Networks
SELECT network(set_masklen(ip, 16)) AS network, count(*) FROM events WHERE ip << '10.0.0.0/8' GROUP BY 1 ORDER BY 1;

-- Busy addresses
SELECT host(ip), count(*) FROM events GROUP BY ip HAVING count(*) > 8 ORDER BY ip LIMIT 10;

-- Hours without events
SELECT h FROM generate_series('2024-03-09 00:00'::timestamptz, '2024-03-11 00:00', '1 hour') h EXCEPT SELECT date_trunc('hour', at) FROM events WHERE kind = 'checkout' ORDER BY 1;

-- Back the next day
WITH days AS (SELECT DISTINCT customer_id, at::date AS day FROM events) SELECT a.day, round(count(b.customer_id)::numeric / count(*), 3) FROM days a LEFT JOIN days b ON b.customer_id = a.customer_id AND b.day = a.day + 1 GROUP BY 1 ORDER BY 1;

-- Paths through the shop
SELECT path, count(*) FROM (SELECT array_to_string((array_agg(kind ORDER BY at))[1:3], ' > ') AS path FROM events GROUP BY customer_id) p GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 10;

-- Latency on a scale of powers
SELECT power(2, ceil(log(2, greatest(latency_ms, 1)::numeric)))::int AS up_to, count(*) FROM events WHERE latency_ms IS NOT NULL GROUP BY 1 ORDER BY 1;

-- Time to ship
SELECT channel, date_trunc('minute', avg(shipped_at - placed_at)), justify_interval(sum(shipped_at - placed_at)), to_char(max(shipped_at - placed_at), 'DD "d" HH24:MI') FROM orders GROUP BY 1 ORDER BY 1;

-- Shipped in two days
SELECT to_char(placed_at, 'YYYY-Q'), round(100.0 * count(*) FILTER (WHERE shipped_at <= placed_at + '2 days') / count(shipped_at), 1) FROM orders GROUP BY 1 ORDER BY 1;

-- Working days to ship
SELECT id, (SELECT count(*) FROM generate_series(placed_at::date + 1, shipped_at::date, '1 day') d WHERE extract(dow FROM d) NOT IN (0, 6)) AS days FROM orders WHERE shipped_at IS NOT NULL AND id <= 60 ORDER BY id;

-- Stages in their order
SELECT s AS status, count(o.id) FROM unnest(enum_range(NULL::order_status)) s LEFT JOIN orders o ON o.status = s AND o.customer_id = 77 GROUP BY 1 ORDER BY 1;

-- Not yet delivered
SELECT status, count(*), min(placed_at) FROM orders WHERE status < 'delivered' GROUP BY 1 ORDER BY 1;

-- Parts of a stock number
SELECT substr(sku, 1, 2) AS line, right(sku, 1) AS variant, count(*), min(ltrim(split_part(sku, '-', 2), '0')::int) FROM products WHERE sku SIMILAR TO '(HM|TC)-[0-9]{4}-_' GROUP BY 1, 2 ORDER BY 1, 2;

-- Sizes on offer
SELECT size, count(*), sum(stock) FROM products, unnest(sizes) size WHERE sizes <@ ARRAY[36, 38, 40, 42] GROUP BY 1 ORDER BY 1;

-- Words in subjects
SELECT word, count(*) FROM tickets, regexp_split_to_table(lower(trim(subject)), '\s+') AS word WHERE length(word) > 3 AND word !~ '\d' GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 10;

-- Instructions in notes
SELECT btrim(part) AS instruction, count(*) FROM (SELECT unnest(string_to_array(note, ',')) AS part FROM orders WHERE note NOT LIKE 'see%') p GROUP BY 1 ORDER BY 1;

-- Subjects tidied
SELECT regexp_replace(regexp_replace(btrim(subject), '^(re:\s*)+', '', 'i'), '\s{2,}', ' ', 'g') AS subject, count(*) FROM tickets WHERE subject !~ '[0-9]' GROUP BY 1 ORDER BY 1;

-- Topics
SELECT CASE WHEN subject ~* '\m(refund|invoice)\M' THEN 'billing' WHEN subject ILIKE '%parcel%' THEN 'delivery' WHEN starts_with(subject, 'Re:') THEN 'reply' ELSE 'other' END AS topic, count(*), round(avg(rating), 2) FROM tickets GROUP BY 1 ORDER BY 1;

-- A search of the subjects
SELECT count(*) FROM tickets WHERE to_tsvector('english', subject) @@ plainto_tsquery('english', 'refunds');

-- Hours to close
SELECT priority, round((avg(extract(epoch FROM closed - opened)) / 3600)::numeric, 1), percentile_disc(0.9) WITHIN GROUP (ORDER BY closed - opened) FROM tickets GROUP BY 1 ORDER BY 1;

-- Promises missed
SELECT priority, count(*) FILTER (WHERE coalesce(closed, timestamp '2025-01-01') > opened + make_interval(hours => priority * 12)) AS missed, count(*) FROM tickets GROUP BY 1 ORDER BY 1;

-- The backlog each Monday
SELECT monday::date, (SELECT count(*) FROM tickets WHERE opened < monday AND (closed IS NULL OR closed >= monday)) FROM generate_series(timestamp '2024-01-08', timestamp '2024-06-24', interval '1 week') AS monday ORDER BY 1;

-- A board of agents
SELECT coalesce(e.name, 'unassigned'), count(*), rank() OVER (ORDER BY count(*) DESC), to_char(avg(rating), 'FM0.00'), rpad(repeat('*', round(avg(rating))::int), 5, '.') FROM tickets t LEFT JOIN employees e ON e.id = t.agent_id GROUP BY e.name ORDER BY 3, 1;

-- Opened out of hours
SELECT count(*) FROM tickets WHERE (opened AT TIME ZONE 'UTC' AT TIME ZONE 'America/Chicago')::time NOT BETWEEN time '09:00' AND time '17:30';

-- Opened during the agent's shift
SELECT count(*) FROM tickets t JOIN employees e ON e.id = t.agent_id WHERE t.opened - (t.opened::date + e.shift_start) BETWEEN interval '0' AND interval '8h';

-- The last rating known
SELECT id, rating, max(rating) OVER (PARTITION BY run) AS carried FROM (SELECT id, rating, count(rating) OVER (ORDER BY id) AS run FROM tickets) t WHERE id <= 40 ORDER BY id;

-- Distance from the warehouse
SELECT city, round((6371 * acos(sin(radians(52.52)) * sin(radians(lat)) + cos(radians(52.52)) * cos(radians(lat)) * cos(radians(lon - 13.4))))::numeric) AS km
FROM (VALUES ('London', 51.5, -0.12), ('New York', 40.71, -74.0), ('São Paulo', -23.55, -46.63)) AS places (city, lat, lon) ORDER BY km;
