# A small replica that catches up with the widest rows can pass its budget

**Open.** It is what is left of [wide rows in a replica](bug-wide-rows-exceed-follower-memory.md).

- **How it shows:** Behind PostgreSQL, a replica with 160 MB in all was paused while several jobs wrote rows of 15 MB. It held 163 MB as it caught up, and 156 to 160 in three other runs
  ([the check](213-promises-checked-a-third-time.md)).
- **Cause:** Not traced. No fix has been tried.
- **Way around:** Give it more than the least `--memory` where there are such rows.
- **Test:** `a_replica_fits_as_it_catches_up_with_rows_of_15_mb` in `crates/freshet/tests/e2e/postgres_source/budgets.rs`, which is expected to fail now and then.
  It tells the same story, but has not yet shown the bug in four runs.
