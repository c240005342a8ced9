-- Revenue by month
SELECT to_char(placed_at, 'YYYY-MM') AS month, count(*), sum(total) FROM orders WHERE status NOT IN ('cancelled', 'refunded') GROUP BY 1 ORDER BY 1;

-- Revenue by quarter, labelled
SELECT to_char(placed_at, 'YYYY "Q"Q') AS quarter, to_char(sum(total), 'FM$999,999,990.00') AS revenue FROM orders GROUP BY 1 ORDER BY 1;

-- Daily sales in one month
SELECT date(placed_at) AS day, count(*), round(avg(total), 2) FROM orders WHERE placed_at >= '2024-02-01' AND placed_at < '2024-03-01' GROUP BY 1 ORDER BY 1;

-- Growth from month to month
WITH m AS (SELECT date_trunc('month', placed_at)::date AS month, sum(total) AS revenue FROM orders GROUP BY 1)
SELECT month, revenue, round(100.0 * (revenue - lag(revenue) OVER (ORDER BY month)) / nullif(lag(revenue) OVER (ORDER BY month), 0), 1) AS growth FROM m ORDER BY month;

-- This year against last
SELECT extract(month FROM placed_at) AS month, sum(total) FILTER (WHERE extract(year FROM placed_at) = 2023) AS y2023,
       sum(total) FILTER (WHERE extract(year FROM placed_at) = 2024) AS y2024 FROM orders GROUP BY 1 ORDER BY 1;

-- Year to date
SELECT date_trunc('month', placed_at) AS month, sum(sum(total)) OVER (PARTITION BY date_trunc('year', date_trunc('month', placed_at)) ORDER BY date_trunc('month', placed_at)) AS ytd
FROM orders GROUP BY 1 ORDER BY 1;

-- Every day, with or without sales
SELECT d::date AS day, coalesce(sum(o.total), 0) AS revenue
FROM generate_series('2024-01-01'::date, '2024-01-31'::date, '1 day') AS d LEFT JOIN orders o ON o.placed_at::date = d::date AND o.channel = 'store' GROUP BY 1 ORDER BY 1;

-- A calendar from the first order to the last
WITH months AS (SELECT generate_series(date_trunc('month', min(placed_at)), max(placed_at), interval '1 month') AS month FROM orders)
SELECT to_char(month, 'Mon YYYY'), count(o.id) FROM months LEFT JOIN orders o ON date_trunc('month', o.placed_at) = month AND o.coupon = 'BF2023' GROUP BY month ORDER BY month;

-- Moving average of seven rows
SELECT day, round(avg(revenue) OVER (ORDER BY day ROWS BETWEEN 6 PRECEDING AND CURRENT ROW), 2)
FROM (SELECT placed_at::date AS day, sum(total) AS revenue FROM orders GROUP BY 1) d ORDER BY day;

-- Rolling thirty days
SELECT day, sum(revenue) OVER (ORDER BY day RANGE BETWEEN interval '29 days' PRECEDING AND CURRENT ROW)
FROM (SELECT placed_at::date AS day, sum(total) AS revenue FROM orders WHERE channel = 'app' GROUP BY 1) d ORDER BY day;

-- Sales by day of the week
SELECT extract(isodow FROM placed_at) AS n, trim(to_char(placed_at, 'Day')) AS weekday, count(*) FROM orders GROUP BY 1, 2 ORDER BY 1;

-- Sales by ISO week
SELECT to_char(placed_at, 'IYYY-"W"IW') AS week, sum(total) FROM orders GROUP BY 1 ORDER BY 1;

-- Hours of the day in Berlin
SELECT extract(hour FROM placed_at AT TIME ZONE 'Europe/Berlin')::int AS hour, count(*), repeat('#', (count(*) / 10)::int) FROM orders GROUP BY 1 ORDER BY 1;

-- Best products
SELECT p.name, sum(i.quantity) AS units, sum(i.quantity * i.unit_price) AS revenue FROM order_items i JOIN products p ON p.id = i.product_id GROUP BY p.id ORDER BY revenue DESC, p.id LIMIT 10;

-- Top three in each category
SELECT * FROM (SELECT c.name AS category, p.name, sum(i.quantity) AS units, dense_rank() OVER (PARTITION BY c.name ORDER BY sum(i.quantity) DESC) AS place
FROM order_items i JOIN products p ON p.id = i.product_id JOIN categories c ON c.id = p.category_id GROUP BY c.name, p.name) r WHERE place <= 3 ORDER BY 1, 4, 2;

-- Share of each channel
SELECT channel, to_char(100 * sum(total) / sum(sum(total)) OVER (), '990.0%') AS share FROM orders GROUP BY channel ORDER BY channel;

-- Subtotals by country and channel
SELECT coalesce(c.country, '??') AS country, CASE WHEN grouping(o.channel) = 1 THEN 'all' ELSE o.channel END AS channel, sum(o.total)
FROM orders o JOIN customers c ON c.id = o.customer_id GROUP BY ROLLUP (c.country, o.channel) ORDER BY 1, 2, 3;

-- A cube of status and channel
SELECT status, channel, count(*), grouping(status, channel) FROM orders GROUP BY CUBE (status, channel) ORDER BY 4, 1, 2;

-- Median and quartiles of an order
SELECT channel, percentile_cont(0.25) WITHIN GROUP (ORDER BY total), percentile_cont(0.5) WITHIN GROUP (ORDER BY total), percentile_disc(0.9) WITHIN GROUP (ORDER BY total) FROM orders GROUP BY 1 ORDER BY 1;

-- A histogram of order values
SELECT width_bucket(total, 0, 3000, 10) AS bucket, min(total), max(total), count(*) FROM orders GROUP BY 1 ORDER BY 1;

-- Bands of a hundred
SELECT floor(total / 100) * 100 || '-' || floor(total / 100) * 100 + 99 AS band, count(*) FROM orders GROUP BY floor(total / 100) ORDER BY floor(total / 100);

-- Outliers
SELECT id, total, round((total - mean) / deviation, 2) AS z FROM orders, (SELECT avg(total) AS mean, stddev(total) AS deviation FROM orders) s WHERE abs(total - mean) > 2.5 * deviation ORDER BY id;

-- Products that make eighty per cent
WITH r AS (SELECT product_id, sum(quantity * unit_price) AS revenue FROM order_items GROUP BY 1),
c AS (SELECT *, sum(revenue) OVER (ORDER BY revenue DESC, product_id) / sum(revenue) OVER () AS share FROM r)
SELECT CASE WHEN share <= 0.8 THEN 'A' WHEN share <= 0.95 THEN 'B' ELSE 'C' END AS class, count(*), sum(revenue) FROM c GROUP BY 1 ORDER BY 1;

-- Margin by category
SELECT c.name, round(sum(i.quantity * (i.unit_price - p.cost)) / sum(i.quantity * i.unit_price) * 100, 2) AS margin
FROM order_items i JOIN products p ON p.id = i.product_id JOIN categories c ON c.id = p.category_id WHERE p.cost IS NOT NULL GROUP BY 1 ORDER BY 2 DESC, 1;

-- Bought together
SELECT a.product_id, b.product_id, count(DISTINCT a.order_id) AS orders FROM order_items a JOIN order_items b ON a.order_id = b.order_id AND a.product_id < b.product_id
GROUP BY 1, 2 HAVING count(*) > 5 ORDER BY 3 DESC, 1, 2 LIMIT 20;

-- Never sold
SELECT sku, name FROM products p WHERE NOT EXISTS (SELECT 1 FROM order_items WHERE product_id = p.id) ORDER BY sku;

-- What coupons cost
SELECT upper(coalesce(coupon, '(none)')) AS coupon, count(*), sum(total * coalesce(discount, 0))::numeric(12, 2) AS given FROM orders GROUP BY 1 ORDER BY 2 DESC, 1;

-- Orders with their products in one line
SELECT o.id, string_agg(i.quantity || ' x ' || p.name, ', ' ORDER BY i.line) FROM orders o JOIN order_items i ON i.order_id = o.id JOIN products p ON p.id = i.product_id WHERE o.id <= 20 GROUP BY o.id ORDER BY o.id;

-- The best day of each month
SELECT DISTINCT ON (date_trunc('month', day)) day, revenue FROM (SELECT placed_at::date AS day, sum(total) AS revenue FROM orders GROUP BY 1) d ORDER BY date_trunc('month', day), revenue DESC, day;

-- The usual channel of each country
SELECT c.country, mode() WITHIN GROUP (ORDER BY o.channel) FROM orders o JOIN customers c ON c.id = o.customer_id GROUP BY 1 ORDER BY 1 NULLS FIRST;

-- A fiscal year that begins in April
SELECT 'FY' || extract(year FROM placed_at + interval '9 months') AS fiscal_year, sum(total) FROM orders GROUP BY 1 ORDER BY 1;

-- The last day of each month
SELECT (date_trunc('month', placed_at) + interval '1 month - 1 day')::date AS month_end, count(*) FROM orders GROUP BY 1 ORDER BY 1;

-- Targets against results
SELECT t.channel, t.target, sum(o.total) AS actual, sum(o.total) >= t.target AS met FROM (VALUES ('web', 700000), ('app', 450000), ('store', 300000)) AS t (channel, target)
LEFT JOIN orders o ON o.channel = t.channel AND o.placed_at BETWEEN '2024-01-01' AND '2024-12-31 23:59:59' GROUP BY 1, 2 ORDER BY 1;

-- The trend of daily revenue
SELECT round(regr_slope(revenue, n)::numeric, 4), round(regr_intercept(revenue, n)::numeric, 2), round(regr_r2(revenue, n)::numeric, 6)
FROM (SELECT placed_at::date - date '2023-01-01' AS n, sum(total) AS revenue FROM orders GROUP BY 1) d;

-- Does a discount sell more
SELECT round(corr(discount, total)::numeric, 4), round(covar_samp(discount, total)::numeric, 4), count(discount) FROM orders;

-- Compound monthly growth
WITH m AS (SELECT date_trunc('month', placed_at) AS month, sum(total) AS revenue FROM orders GROUP BY 1)
SELECT round((power((SELECT revenue FROM m ORDER BY month DESC LIMIT 1) / (SELECT revenue FROM m ORDER BY month LIMIT 1), 1.0 / (count(*) - 1)) - 1) * 100, 3) FROM m;

-- The geometric mean of an order
SELECT channel, round(exp(avg(ln(total))), 2) FROM orders WHERE total > 0 GROUP BY 1 ORDER BY 1;

-- Orders of magnitude
SELECT floor(log(total)) AS digits, count(*) FROM orders GROUP BY 1 ORDER BY 1;

-- A range as a dashboard writes it
SELECT date_trunc('week', placed_at) AS week, sum(total) FROM orders
WHERE placed_at >= to_timestamp('2024-01-01 00:00:00.000000', 'YYYY-MM-DD HH24:MI:SS.US') AND due < to_date('2024-06-01', 'YYYY-MM-DD') GROUP BY 1 ORDER BY 1;

-- The last ninety days of data
SELECT count(*), sum(total) FROM orders WHERE placed_at > (SELECT max(placed_at) FROM orders) - interval '90 days' AND placed_at < now();

-- A page after a known row
SELECT id, placed_at FROM orders WHERE (placed_at, id) > ('2024-05-01 12:00+00', 0) ORDER BY placed_at, id FETCH FIRST 15 ROWS ONLY;

-- The largest quantities, with ties
SELECT quantity, unit_price FROM order_items ORDER BY quantity DESC, unit_price DESC FETCH FIRST 3 ROWS WITH TIES;

-- Weekends against weekdays
SELECT CASE WHEN date_part('dow', placed_at) IN (0, 6) THEN 'weekend' ELSE 'weekday' END AS kind, count(*), round(avg(total)) FROM orders GROUP BY kind ORDER BY kind;

-- A total line under the rows
SELECT channel::text, sum(total), 0 AS place FROM orders GROUP BY 1 UNION ALL SELECT 'Total', sum(total), 1 FROM orders ORDER BY place, 1;

-- Months named in full
SELECT to_char(make_date(extract(year FROM placed_at)::int, extract(month FROM placed_at)::int, 1), 'FMMonth YYYY') AS month, min(placed_at) AS first FROM orders GROUP BY 1 ORDER BY 2;

-- Prices against the category's
SELECT name, price, round(price / avg(price) OVER (PARTITION BY category_id), 3), round(percent_rank() OVER (ORDER BY price)::numeric, 3), round(cume_dist() OVER (ORDER BY price)::numeric, 3) FROM products ORDER BY id;

-- Days of stock
SELECT p.sku, p.stock, ceil(p.stock / nullif(s.units / 90.0, 0)) AS days FROM products p
LEFT JOIN (SELECT product_id, sum(quantity) AS units FROM order_items i JOIN orders o ON o.id = i.order_id WHERE placed_at >= date '2024-12-31' - 90 GROUP BY 1) s ON s.product_id = p.id ORDER BY 3 NULLS LAST, 1;

-- The tree of categories, with paths
WITH RECURSIVE tree AS (SELECT id, name AS path, 0 AS depth FROM categories WHERE parent_id IS NULL
UNION ALL SELECT c.id, t.path || ' > ' || c.name, t.depth + 1 FROM categories c JOIN tree t ON c.parent_id = t.id)
SELECT path, depth, (SELECT count(*) FROM products p WHERE p.category_id = tree.id) FROM tree ORDER BY path;

-- Measures turned into rows
SELECT m.name, sum(m.value) FROM products p CROSS JOIN LATERAL (VALUES ('retail', p.price * p.stock), ('cost', p.cost * p.stock)) AS m (name, value) GROUP BY 1 ORDER BY 1;

-- Spread of quantities
SELECT product_id, round(stddev_samp(quantity), 3), round(variance(quantity), 3), round(sqrt(var_pop(unit_price * quantity)), 2) FROM order_items GROUP BY 1 ORDER BY 1;
