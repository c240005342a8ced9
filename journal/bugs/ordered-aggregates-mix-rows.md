# Aggregates with one `ORDER BY` paired the values of different rows

**Fixed.**

- **Kind:** Wrong answers
- **How it showed:** Of `(zed, 10)` and `(amy, 20)`, both of one day, two `string_agg`s by day gave `amy,zed` and
  `10,20`. Looking for its kin, we found that `lag(a) OVER w` and `lag(b) OVER w` did the same if another window stood
  between them.
- **Cause:** Each aggregate broke ties by its own argument. Each window call had a sort of its own, and sorts do not
  keep ties in order.
- **Fix:** An aggregate sorts by its keys alone, and keeps ties as they came. All of a query's aggregates get their
  rows, and merge their states, in one order. Window calls that sort alike are computed together.
- **Test:** `tools/e2e/tests/sql/report_ties.slt`. Without the fix its queries paired different rows.
- **Cost:** Four bytes for each kept value. The order of ties may now differ between runs, as it may in PostgreSQL.
- **Attack:** Frames of rows and of ranges over one window, with and without a sorted subquery, and aggregates under `FILTER`,
  `ROLLUP` and beside a `DISTINCT` one, all agreed on their ties over 30,000 rows.
