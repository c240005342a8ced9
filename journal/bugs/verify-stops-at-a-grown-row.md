# One row that has grown beyond 16 MB keeps `verify` from comparing any table

**Fixed.**

- **Kind:** Crashes and hangs
- **How it showed:** Behind PostgreSQL, `freshet verify` ended with "the primary failed", and no report, even with `--allow-skipped`.
- **Cause:** A row that [grows a column at a time](row-grown-by-updates-overruns-replica.md) does not set its table aside. So the
  decoder was asked to read that table, and hung up when it met the row.
- **Fix:** The decoder answers that it cannot read the table. That is named as skipped, with the reason, and the others are compared.
  The command still fails without `--allow-skipped`.
- **Test:** `verify_compares_the_other_tables_beside_a_row_that_has_grown_too_large` in
  `tools/e2e/tests/e2e/postgres_source/verdicts.rs`.
- **Cost:** The decoder may answer `Sum` with `Tables`, which an older `verify` takes for a failure. No message or file has changed its form.
