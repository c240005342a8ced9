# Rows of 1 MB took a decoder of PostgreSQL beyond the least `--memory`

**Fixed.**

- **Kind:** Memory and delay
- **How it showed:** The first copy of four tables with rows of 900 kB took it to 81 MiB under `--memory 64MB`, which is 61. So did, to 67 MB, sixty
  jobs with such rows that committed at once.
- **Cause:** What a reader keeps of an answer, and the size from which [rows take turns](wide-rows-overrun-decoder-memory.md), were constants. And each of the
  allocator's arenas keeps what it has freed for half a second, which came to 10 or 20 MB.
- **Fix:** The first two follow the share of `--memory` (`source/copy/reader.rs`). With less than 128MB, a decoder of PostgreSQL has its allocator keep nothing. Safe code
  can ask for that only through `MALLOC_CONF`, so the program [starts again](../../crates/freshet/src/node/process.rs) in its own place with that set, before it opens anything.
- **What was tried:** One reader in place of four gave 58 MiB for the copy, and did nothing for the jobs.
- **Test:** `a_decoder_fits_its_least_budget_as_it_copies_rows_of_1_mb` in `tools/e2e/tests/e2e/postgres_source/budgets.rs`.
- **Cost:** With the least budget a copy's queries are half as large, and rows of over 64 kB are copied by one reader at a time. Under 128MB the pages of every large buffer are fetched
  anew: in one run each on a busy machine, the decoder's processor time went from 1.8 to 2.8 s for a million narrow rows, and from 19 to 35 s for the sixty jobs.
  [Rows of several megabytes](wide-rows-exceed-postgres-decoder-memory.md) are another bug.

| Peak in MiB under `--memory 64MB` | Before | Now | At four times that |
|---|---|---|---|
| A copy of 80 rows of 1 MB | 70 | 52 | 53 |
| 60 jobs of four such rows, `--read wal` | 64 | 53 to 56 | 51, but see below |

The run with 240 jobs was given up after 200 s, before their commits. That was [another bug](parked-row-is-spilled-again-and-again.md).
