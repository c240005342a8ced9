# A filter beneath a sort or an aggregate gathered long rows once another arm had given rows

**Fixed.**

- **Kind:** Memory and delay
- **How it showed:** With 30,000 short rows before 500 of 1 MB, `SELECT 'a' FROM generate_series(1, 5000) UNION ALL SELECT max(md5(body)) FROM t WHERE body <> ''` took a replica to 908 MB under `--query-memory 64MB`.
  Its second arm alone took 160. A sort, a shared `WITH` query and a recursive step did the same.
- **Cause:** [Filters gather by weight](filter-gathers-long-rows-that-follow-short-ones.md), but not beneath a step that reads all its input first, where the query could still begin again. It cannot once another arm has given rows.
- **Fix:** In a query whose rows come from a union or a recursion, they do so there too (`has_arms` in `query/src/engine/gathering.rs`).
- **Test:** `long_rows_that_are_aggregated_after_another_arm_has_given_rows_fit` in `tools/e2e/tests/e2e/statement_memory.rs`, which fails without the fix.
- **Cost:** The rows of such a query are copied once more at each place where they are gathered, and its joins of rows that may be long match [few at a time](joins-gather-long-rows-that-follow-short-ones.md). Not measured.
