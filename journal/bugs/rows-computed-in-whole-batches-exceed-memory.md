# Long rows that were computed for a write, or beneath a join, took a node over its budget

**Fixed.** [Values within an expression](values-within-expressions-exceed-memory.md) still do.

- **Kind:** Memory and delay
- **How it showed:** Eight sessions ran `INSERT INTO u SELECT id, repeat(s, 4) FROM t WHERE length(s) > 1` over 20,000 rows of 1 kB, and a primary with 256 MB (244 MiB) held 381 and 395 MiB. With `s` alone it held 193.
  Eight reports that joined `t` to a subquery with that select list took it to 267 and 285 MiB, and with `repeat(s, 16)` to 440. Sixty writers that computed rows of 48 kB, and then waited for a lock, took it to 321 and 342 MB.
- **Cause:** A batch has thousands of rows, and only rows that were read made that fewer. Only [a report's last select list](reports-that-lengthen-rows-exceed-memory.md) was given slices of it,
  and those had 256 rows whatever they weighed: with rows of 40 kB one report took a replica to over 400 MB.
- **Fix:** Every select list that computes text, bytes or numerics works in slices that make about 1 MB. What it makes is weighed as a scan's rows are, so the query
  begins again with smaller batches before a join or a sort gathers too many (`query/src/engine/computed_rows.rs`).
- **Test:** In `tools/e2e/tests/e2e/waiting.rs`, `writes_whose_queries_lengthen_their_rows_fit`, which has lost its marker, `reports_that_lengthen_their_rows_beneath_a_join_fit` and `writes_that_compute_rows_of_48_kb_and_then_wait_fit`.
  In `statement_memory.rs`, `a_last_select_list_that_computes_rows_of_200_kb_fits`.
- **Peak:** 187 MB for the eight writes, 145 for the joins, and 184 for the sixty writers, of whom 24 got `53200` for want of room in the files.
- **Cost:** A heavy batch is copied once more. A query that computes over 1 kB for each row may begin twice.
