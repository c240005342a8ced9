# A random sample of groups had wrong counts and sums

**Fixed.**

- **Kind:** Wrong answers
- **How it showed:** `WHERE random() < 0.1` over groups of 40 rows gave groups of 1 to 12. A sample of a join took or
  left all of a row's partners together, and one condition in a subquery and above it was asked once.
- **Cause:** DataFusion moves a condition below a grouping, a join or an unnest if it names no column that those make,
  and merges equal ones.
- **Fix:** A volatile condition is computed as a column where it is written, or stays in its outer or semi join. As in
  PostgreSQL, one that names only one of a join's tables is asked of that table.
- **Test:** `tools/e2e/tests/sql/report_samples.slt`. Without the fix eleven of its queries differed from
  PostgreSQL.
- **Cost:** No join is reordered across such a condition. In two forms PostgreSQL's own planner asks it otherwise than
  it is written, and we do not: [docs/sql.md](../../docs/sql.md#where-reports-differ-from-postgresql) has them.
- **Attack:** Some sixty conditions in inner, outer, semi and anti joins, under guards and in recursive queries, gave samples of
  the right size and no new error. Over views that each double a column, planning [took gigabytes](planning-takes-all-memory.md), as it had before. That is mended.
