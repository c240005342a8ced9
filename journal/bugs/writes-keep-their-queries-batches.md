# Hundreds of jobs that insert the rows of a query take a primary over `--memory`

**Fixed.**

- **Kind:** Memory and delay
- **How it showed:** 600 jobs that each inserted 1,000 rows from another table took a primary with 256 MB to 638 MiB.
- **Cause:** Only so many reports may work towards their first row. After that each gave up its place, and kept up to 16 MB for as long as its INSERT took.
  [Those that go to a client](answers-on-their-way-are-not-counted.md) had the same fault.
- **Fix:** A write's query is counted as an answer to a client is, and runs on into a file if there is no room. The first fix made it wait for room, which [refused writes that only waited for a lock](waiting-inserts-of-reports-are-refused.md).
- **Test:** `three_hundred_jobs_that_insert_the_rows_of_a_report_fit_a_primary` in `tools/e2e/tests/e2e/voters/crowds.rs`, which failed without the fix.
- **Peak:** 138 MiB with 60 jobs that each insert 5 MB and wait for a lock, and 165 with 240, of 256 MB (244 MiB). Of the 240, 39 found the files full.
- **Cost:** That of the file.
