# With `--read wal`, open jobs with long values make their table refuse queries

**Fixed.**

- **Kind:** Memory and delay
- **How it showed:** 80 open jobs had each inserted a value of 1 MB, and one committed. The table answered `55006` until
  all had ended. With pgoutput it answered at once.
- **Cause:** A value's chunks wait for their row, which waits for the job's next change. Past 48 MB in all, or 32 MB in one job, they were
  thrown away, and the table's copy then waited for all its writers.
- **Fix:** They are spilled instead (`translate/wal/chunks.rs`). A chunk does not say whose it is, and may be of an excluded column, so the file is enciphered
  with a key that only the process has.
- **Test:** `a_long_value_shows_beside_open_jobs_that_have_written_such_values` in `tools/e2e/tests/e2e/postgres_source/wal/going_on.rs`, and
  `a_binary_copy_of_long_values_costs_no_copy_of_its_table` in `budgets.rs`.
- **Cost:** Disk for those values, until their rows come.

| Open jobs with a value of 1 MB; peak in MiB under `--memory 256MB` | 80 | 320 | 900 |
|---|---|---|---|
| `--read wal` | 78 | 111 | 123 |

It levels off. What makes up the rise before that was not looked into; the queues behind the translator may hold as much.
