-- Recurring revenue at each month's start
SELECT m::date, count(s.id), sum(s.monthly) FROM generate_series(date '2023-01-01', date '2024-12-01', interval '1 month') m
LEFT JOIN subscriptions s ON s.started <= m AND (s.ended IS NULL OR s.ended > m) GROUP BY m ORDER BY m;

-- Every month of each subscription
SELECT date_trunc('month', billed)::date, sum(monthly) FROM subscriptions, generate_series(started, coalesce(ended, '2024-12-31'), '1 month'::interval) AS billed GROUP BY 1 ORDER BY 1;

-- Churn by plan
SELECT plan, round(count(ended)::numeric / count(*), 3), round(avg(ended - started), 1) AS days FROM subscriptions GROUP BY 1 ORDER BY 1;

-- Renewals
SELECT id, (started + term)::date AS renews, extract(epoch FROM term) / 86400 AS days FROM subscriptions WHERE ended IS NULL ORDER BY 2, 1 LIMIT 30;

-- Subscriptions that overlap
SELECT a.customer_id, a.id, b.id FROM subscriptions a JOIN subscriptions b ON a.customer_id = b.customer_id AND a.id < b.id
WHERE (a.started, coalesce(a.ended, date '2099-01-01')) OVERLAPS (b.started, coalesce(b.ended, date '2099-01-01')) ORDER BY 1, 2, 3;

-- Active on a day, by a range
SELECT plan, count(*) FROM subscriptions WHERE daterange(started, ended) @> date '2024-06-15' GROUP BY 1 ORDER BY 1;

-- Days active in a quarter
SELECT id, least(coalesce(ended, 'infinity'), date '2024-04-01') - greatest(started, date '2024-01-01') AS days FROM subscriptions WHERE started < '2024-04-01' AND coalesce(ended, 'infinity') > '2024-01-01' ORDER BY id;

-- Upgrades and downgrades
SELECT sign(change) AS direction, count(*), sum(change) FROM (SELECT monthly - lag(monthly) OVER (PARTITION BY customer_id ORDER BY started, id) AS change FROM subscriptions) c WHERE change IS NOT NULL GROUP BY 1 ORDER BY 1;

-- Tenure in words
SELECT id, age(ended, started), justify_days((ended - started) * interval '1 day') FROM subscriptions WHERE ended IS NOT NULL ORDER BY id LIMIT 25;

-- Receivables by age
SELECT CASE WHEN date '2025-01-01' - due <= 0 THEN 'current' WHEN date '2025-01-01' - due <= 30 THEN '1-30' WHEN date '2025-01-01' - due <= 90 THEN '31-90' ELSE '90+' END AS age, sum(total)
FROM orders o WHERE status = 'new' AND id NOT IN (SELECT order_id FROM payments) GROUP BY 1 ORDER BY min(due) DESC;

-- Payments that do not match
SELECT o.id, o.total, p.cents / 100.0 AS paid, to_char(p.cents / 100.0 - o.total, 'S9990D99') FROM orders o FULL JOIN payments p ON p.order_id = o.id WHERE p.cents <> o.total * 100 ORDER BY 1;

-- Takings by method, as money
SELECT method, (sum(cents) / 100.0)::money FROM payments GROUP BY 1 ORDER BY 1;

-- Takings with separators
SELECT method, to_char(sum(cents) / 100.0, '999G999G999D99'), to_char(count(*), 'FM9,999'), to_char(-avg(cents) / 100, '99999.99PR') FROM payments GROUP BY 1 ORDER BY 1;

-- Days to pay
SELECT method, round(avg(extract(epoch FROM paid_at - placed_at AT TIME ZONE 'UTC') / 86400), 2), max(paid_at::date - placed_at::date) FROM payments p JOIN orders o ON o.id = p.order_id GROUP BY 1 ORDER BY 1;

-- Gateway fees
SELECT gateway->'card'->>'brand' AS brand, sum((gateway->>'fee')::numeric), count(*) FILTER (WHERE gateway->>'code' <> 'ok') FROM payments GROUP BY 1 ORDER BY 1;

-- Gateway codes, by path
SELECT json_extract_path_text(gateway, 'code'), json_typeof(gateway->'fee'), count(*) FROM payments GROUP BY 1, 2 ORDER BY 1;

-- A customer's statement
SELECT at::date, what, amount, sum(amount) OVER (ORDER BY at, what) AS balance FROM (SELECT placed_at AS at, 'order ' || id AS what, total AS amount FROM orders WHERE customer_id = 40
UNION ALL SELECT paid_at, 'payment ' || p.id, -cents / 100.0 FROM payments p JOIN orders o ON o.id = p.order_id WHERE customer_id = 40) l ORDER BY at, what;

-- Invoice numbers
SELECT 'INV-' || to_char(placed_at, 'YYYYMMDD') || '-' || to_char(id, 'FM000000'), to_char(due, 'DD/MM/YYYY'), to_char(placed_at, 'Dy, DD Mon YYYY HH12:MI AM') FROM orders ORDER BY id LIMIT 20;

-- Gaps in the numbers
SELECT n FROM generate_series(1, (SELECT max(id) FROM payments WHERE id < 100)) n WHERE NOT EXISTS (SELECT 1 FROM payments WHERE id = n) ORDER BY n;

-- Tax by country
SELECT c.country, sum(round(o.total - o.total / (1 + r.rate), 2)) AS tax FROM orders o JOIN customers c ON c.id = o.customer_id
JOIN unnest(ARRAY['DE', 'FR', 'GB'], ARRAY[0.19, 0.2, 0.2]) AS r (country, rate) ON r.country = c.country GROUP BY 1 ORDER BY 1;

-- Present value
SELECT plan, round(sum(monthly / (1 + 0.08 / 12) ^ n), 2) FROM (SELECT DISTINCT plan, monthly FROM subscriptions) p, generate_series(1, 36) n GROUP BY 1 ORDER BY 1;

-- First digits
SELECT left(cents::text, 1)::int AS digit, count(*), round(log(1 + 1.0 / left(cents::text, 1)::int), 4) AS expected FROM payments WHERE cents > 0 GROUP BY 1, 3 ORDER BY 1;

-- Refunds by month
SELECT to_char(date_trunc('month', placed_at), 'Mon-YY'), round(100.0 * sum(CASE status WHEN 'refunded' THEN total ELSE 0 END) / sum(total), 2) || '%' FROM orders GROUP BY date_trunc('month', placed_at) ORDER BY date_trunc('month', placed_at);

-- Working days of each month
SELECT to_char(d, 'YYYY-MM'), count(*) FROM generate_series(timestamp '2024-01-01', '2024-12-31', '1 day') d WHERE extract(isodow FROM d) < 6 AND d::date <> ALL ('{2024-01-01,2024-12-25}'::date[]) GROUP BY 1 ORDER BY 1;

-- Keys of a date dimension
SELECT to_char(d, 'YYYYMMDD')::int AS key, to_char(d, 'DDD') AS day_of_year, extract(week FROM d), extract(quarter FROM d), to_char(d, 'W'), to_char(d, 'DY') FROM (SELECT date '2024-12-25' + n AS d FROM generate_series(0, 14) n) days ORDER BY 1;

-- Dates as people type them
SELECT count(*) FILTER (WHERE due >= 'January 15, 2024'), count(*) FILTER (WHERE due >= '01/15/2024'), count(*) FILTER (WHERE due >= '20240115'), count(*) FILTER (WHERE due >= '15-Jan-2024'), count(*) FILTER (WHERE due < 'today') > 0 FROM orders;

-- Two payments within an hour
SELECT id, n FROM (SELECT id, count(*) OVER (PARTITION BY method ORDER BY paid_at RANGE BETWEEN '1 hour' PRECEDING AND '1 hour' FOLLOWING) AS n FROM payments) p WHERE n > 2 ORDER BY id;

-- Deciles of payments
SELECT percentile_disc(ARRAY[0.1, 0.5, 0.9]) WITHIN GROUP (ORDER BY cents), percentile_cont(ARRAY[0.25, 0.75]) WITHIN GROUP (ORDER BY cents) FROM payments;

-- Boxes and remainders
SELECT sku, div(stock, 12) AS boxes, stock % 12 AS loose, trunc(price * 1.075, 1), ceiling(price) - 0.01, round(weight_kg::numeric * 2.20462, 1) FROM products ORDER BY sku;

-- Payroll
SELECT department, count(*), sum(salary), round(avg(salary)), percentile_cont(0.5) WITHIN GROUP (ORDER BY salary), round(stddev_pop(salary), 2) FROM employees GROUP BY GROUPING SETS ((department), ()) ORDER BY 1;

-- Paid more than the manager
SELECT e.name, e.salary - m.salary FROM employees e JOIN employees m ON m.id = e.manager_id WHERE e.salary > m.salary ORDER BY 2 DESC, 1;

-- Above the department's average
SELECT name, salary FROM employees e WHERE salary > (SELECT avg(salary) FROM employees WHERE department = e.department) ORDER BY id;

-- Above everyone in finance
SELECT name FROM employees WHERE salary >= ALL (SELECT salary FROM employees WHERE department = 'Finance') ORDER BY id;

-- The chart of the company
WITH RECURSIVE org (id, name, level, path) AS (SELECT id, name, 1, lpad(id::text, 3, '0') FROM employees WHERE manager_id IS NULL
UNION ALL SELECT e.id, e.name, level + 1, path || '.' || lpad(e.id::text, 3, '0') FROM employees e JOIN org ON e.manager_id = org.id)
SELECT repeat('  ', level - 1) || name FROM org ORDER BY path;

-- Anniversaries
SELECT name, (hired + make_interval(years => 2025 - extract(year FROM hired)::int))::date AS anniversary FROM employees ORDER BY 2, 1;

-- Shifts
SELECT to_char(shift_start, 'HH24:MI'), shift_start + interval '8 hours 30 minutes' AS ends, count(*) FROM employees GROUP BY shift_start ORDER BY shift_start;

-- Where a salary would rank
SELECT department, rank(90000) WITHIN GROUP (ORDER BY salary DESC) FROM employees GROUP BY 1 ORDER BY 1;

-- Peers within five thousand
SELECT name, count(*) OVER (ORDER BY salary RANGE BETWEEN 5000 PRECEDING AND 5000 FOLLOWING) - 1 AS peers FROM employees ORDER BY id;

-- Teams as documents
SELECT department, jsonb_agg(jsonb_build_object('name', name, 'hired', hired) ORDER BY hired, id) FROM employees GROUP BY 1 ORDER BY 1;

-- A result as one document
SELECT json_agg(t ORDER BY t.plan) FROM (SELECT plan, count(*) AS subscribers, sum(monthly) AS revenue FROM subscriptions GROUP BY plan) t;

-- Parameters in a first step
WITH params AS (SELECT date '2024-03-01' AS since, 3 AS months, 'card'::text AS method)
SELECT count(*), sum(cents) FROM payments p, params WHERE p.method = params.method AND paid_at >= since AND paid_at < since + months * interval '1 month';

-- The same day a year before
WITH d AS (SELECT paid_at::date AS day, sum(cents) AS cents FROM payments GROUP BY 1)
SELECT a.day, a.cents, b.cents FROM d a LEFT JOIN d b ON b.day = a.day - interval '1 year' WHERE a.day BETWEEN '2024-02-20' AND '2024-03-05' ORDER BY 1;

-- Weeks that begin on Sunday
SELECT CAST(date_trunc('week', paid_at + interval '1 day') - interval '1 day' AS date) AS week, sum(cents) FROM payments GROUP BY 1 ORDER BY 1;

-- A running best, and the fall from it
SELECT month, cents, max(cents) OVER (ORDER BY month) - cents AS fall FROM (SELECT date_trunc('month', paid_at) AS month, sum(cents) AS cents FROM payments GROUP BY 1) m ORDER BY 1;

-- A line for a file
SELECT concat(id, ';', quote_literal(method), ';', replace((cents / 100.0)::numeric(10, 2)::text, '.', ','), ';', to_char(paid_at, 'YYYY-MM-DD"T"HH24:MI:SS"Z"')) FROM payments ORDER BY id LIMIT 10;

-- Every plan in every country
SELECT k.country, p.plan, count(s.id) FROM (SELECT DISTINCT country FROM customers WHERE country IS NOT NULL) k CROSS JOIN (SELECT unnest(ARRAY['starter', 'team', 'enterprise']) AS plan) p
LEFT JOIN (subscriptions s JOIN customers c ON c.id = s.customer_id) ON c.country = k.country AND s.plan = p.plan GROUP BY 1, 2 ORDER BY 1, 2;

-- Plans in an order of our own
SELECT plan, count(*) FROM subscriptions GROUP BY plan ORDER BY array_position(ARRAY['starter', 'team', 'enterprise'], plan);

-- A weighted price
SELECT product_id, round(sum(quantity * unit_price) / sum(quantity), 4), count(*) * 1.0 / (SELECT count(*) FROM order_items) FROM order_items GROUP BY 1 ORDER BY 1 LIMIT 10 OFFSET 5;

-- Amounts that came as text
SELECT sum(to_number(amount, '9,999.99')), sum(replace(amount, ',', '')::numeric) FROM (VALUES ('1,234.50'), ('2,000.00'), ('9,876.01')) v (amount);

-- Before and after the cut-off
SELECT paid_at::time < '17:00' AS same_day, count(*) FROM payments GROUP BY 1 ORDER BY 1;
