# A function of a date gave the result of another row of that day

**Fixed.**

- **Kind:** Lost data
- **How it showed:** `issued + CASE WHEN terms = … END` gave wrong due dates where rows lay together by their terms. A
  `DELETE` of overdue invoices left 4,483 rows for 17,003.
- **Cause:** Results were remembered by day for the whole statement, if the other operands were constant. But a `CASE`
  is constant in a batch whose rows all take one branch, and another constant in the next.
- **Fix:** Results are remembered under the other operands too, and under which operand varies. They are forgotten when
  those change.
- **Test:** `tools/e2e/tests/sql/long_runs.slt`. Without the fix its reports and its `DELETE` differed from
  PostgreSQL's.
- **Cost:** The other operands are compared once for each batch. Not measured.
- **Attack:** A second reader went through the key against the operands of each call that is remembered, and found nothing
  left out. No new query was aimed at it.
