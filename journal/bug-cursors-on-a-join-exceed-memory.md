# Open cursors on a join take a small replica over its budget

**Open.**

- **How it shows:** Sessions each keep a cursor open on a join of 20,000 rows of 1 kB. A replica with 160 MB in all passed that at the fourth, and stayed at 174 MB from the thirteenth
  ([the check](213-promises-checked-a-third-time.md)). With each closed before the next it reached 154.
- **Cause:** Not traced. [Cursors are counted](bug-first-cursors-exceed-memory.md), and from the eighteenth they got `53200`, so something of a join's is not. No fix has been tried.
- **Way around:** Leave a small replica a tenth more room than its budget.
- **Test:** `a_replica_fits_beside_open_cursors_on_a_join` in `crates/freshet/tests/e2e/postgres_source/budgets.rs`, which is expected to fail.
