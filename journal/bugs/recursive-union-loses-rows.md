# A recursive `UNION` lost rows

**Fixed.**

- **Kind:** Wrong answers
- **How it showed:** `VALUES (0,1,NULL), (0,NULL,1), (0,2,2), (0,3,3) UNION …` gave two rows of the four, and a walk of
  2,000 nodes 426 for 1,620.
- **Cause:** DataFusion takes a row for new only if its group's number is above all before it. Over several columns it
  numbers a row last if its hash collides, as those of rows that differ only in where a NULL stands always do.
- **Fix:** A recursive `UNION` of several columns carries each row as one value. One column is numbered in the order of
  its rows.
- **Test:** `tools/e2e/tests/sql/report_recursion.slt`. Without the fix rows were missing, from an `INSERT …
  SELECT` too.
- **Cost:** Each such row is encoded and taken apart again. Not measured.
- **Attack:** Rows with NULLs, text and uuids, joins in the step, and an endless one under a `LIMIT` agreed with PostgreSQL.
