# One open cursor in each of many sessions takes a node far over its budget

**Fixed.**

- **Kind:** Memory and delay
- **How it showed:** 94 sessions each fetched one row of a report over rows of 1 kB. A replica with 160 MB then held 1,580, and so did a primary with 256 MB.
  400 cursors on a plain table took each to about 550. Nothing was refused. A driver with a fetch size does the same. It was so at `f6fbb40` too.
- **Cause:** [Stopped queries are counted](one-session-exceeds-memory.md), but for each session's first, which was taken to be part of its connection's cost.
  That is 24 kB, and such a query holds up to 16 MB. The guarantees had been given a limit that said so.
- **Fix:** Every query is counted from when it first stops at its row limit. One that ends within its limit is never counted, and so never refused.
  Wide rows that their statement has claimed already are left out. A first draft counted them twice, and an idle cursor then had no room to park its claim, and stopped other readers.
- **Test:** `one_open_cursor_in_each_of_many_sessions_fits` in `tools/e2e/tests/e2e/session_memory.rs`, which fails without the fix.
  `an_idle_cursor_on_wide_rows_does_not_stop_other_sessions` in `waiting.rs` caught the draft.
- **Cost:** A session's only cursor could get `53200`: over rows of 1 kB, a primary with 256MB held 21 cursors on a table or 4 on a report.
- **Attack:** That [refused an ordinary pool](a-pool-of-cursors-is-refused.md), and the estimate was at most 8 MB, where a join of long rows holds more.
  [The statement now counts itself](answers-on-their-way-are-not-counted.md), and goes to disk if it must.
