# Behind PostgreSQL, the decoder's buffers ignore `--memory`

**Fixed.**

- **Kind:** Memory and delay
- **How it showed:** With `--memory 64MB` and 300 open jobs of ordinary rows, its peak was about 80 MiB with pgoutput,
  and 100 MiB with `--read wal`.
- **Cause:** The front ends' buffers were constants. They did not hold either: a job kept what it had gathered when there were fewer, and up to 36 kB of keys.
- **Fix:** Each has [a share](../../crates/translate/src/budget.rs) of `--memory`. They are weighed by their capacity, and the heaviest are spilled or translated.
  Most of the rest is the binary, of which some 7 MB more or less are resident according to how the page cache holds it. So its relocations are
  [packed](../../crates/freshet/build.rs), which took 6 to 10 MB off an idle decoder after the table below was measured. A binary that is built with glibc 2.36 or later then needs that.
- **Test:** `a_decoder_fits_its_least_budget_with_many_open_jobs` in `tools/e2e/tests/e2e/postgres_source/budgets.rs`, which reached 97 MB of 64.
- **Cost:** With a small budget, runs are shorter and fewer frames share a sync. While jobs' keys are spilled, which with the default takes over 500 jobs, a commit
  that deletes reads them back. [Rows of 15 MB](wide-rows-exceed-postgres-decoder-memory.md) and [large catalogs](many-columns-overrun-decoder-memory.md) are other bugs.

| Open jobs of ordinary rows; peak in MiB under `--memory 64MB` | 75 | 300 |
|---|---|---|
| `--read pgoutput` | 55 | 54 |
| `--read wal` | 54 | 55 |
