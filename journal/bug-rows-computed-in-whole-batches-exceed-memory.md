# Long rows that are computed for a write, or beneath a join, take a node over its budget

**Open.**

- **How it showed:** Eight sessions ran `INSERT INTO u SELECT id, repeat(s, 4) FROM t WHERE length(s) > 1` over 20,000 rows of 1 kB, and a primary with 256 MB (244 MiB) held 381 and 395 MiB. With `s` alone it held 193.
  Eight reports that joined `t` to a subquery with that select list took it to 267 and 285 MiB, and with `repeat(s, 16)` to 440. Eight that sorted by such a value stayed under 200. A merge was not tried.
- **Cause:** A batch has up to 8,192 rows, and only rows that are read make that fewer. Only [a report's last select list](bug-reports-that-lengthen-rows-exceed-memory.md) is given slices of it.
  Any other makes batches of 32 MB here, and nothing counts them before they are made.
- **What a fix needs:** Batches that are sized by what is computed from them. Slices alone may not do, since a join can gather them again, and [a write's claim](bug-writes-keep-their-queries-batches.md) is an estimate from its first batch. It was not tried.
- **Test:** `writes_whose_queries_lengthen_their_rows_fit` in `crates/freshet/tests/e2e/waiting.rs` is expected to fail. It depends on how many of the writes compute at once.
