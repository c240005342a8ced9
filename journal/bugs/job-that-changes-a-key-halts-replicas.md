# A job that changed a table's key halted replicas

**Fixed.** It was never released: it came with [rows by their file](../298-rows-by-their-file.md), and needs the physical WAL. `upheaval` found it with seed 1802.

- **Kind:** Crashes and hangs
- **How it showed:** A replica halted with "a table with no key has a version with one", some seconds after the job had ended, even by a rollback. No answer was wrong.
  Six runs met it four times in eight minutes, though none failed for it, since the test starts nodes again at random.
- **Cause:** Each row is encoded under the schema of its moment, but its table id depended only on its file. So a job that dropped the key sent counted rows under an id
  that had keyed ones. The commit noticed the misfit, and copied the table. But the vacuum tells from a span's first version whether it must sum the rows, and then met the others.
- **Fix:** A new file has an id for each key. Rows of the committed file that have another key are withheld, which costs the same copy as before if the job commits.
  `upheaval` now fails as soon as any node has halted.
- **Not chosen:** A vacuum that skips such versions. Indexes and segments rest on the same rule.
- **Test:** `a_job_that_takes_a_tables_key_away…` in `tools/e2e/tests/e2e/postgres_source/wal/new_files.rs`.
