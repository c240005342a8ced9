# A cursor waited for rows that nobody had asked for, and failed with them

**Fixed.**

- **Kind:** Crashes and hangs
- **How it showed:** `FETCH 3` from a recursion that doubles a number, and has a join, was `22003`. `FETCH 1` from a union whose second arm takes hours did not return.
  PostgreSQL answers both, and so did we.
- **Cause:** For the sake of [the second plan](column-of-a-view-fails-for-a-row-that-is-dropped.md), a join or a union held back 1,024 rows, however few were wanted.
- **Fix:** It holds back no more than the first `FETCH`, or the portal's first row limit, asks for.
- **Test:** `a_cursor_gives_its_first_rows_though_later_ones_fail_or_never_come` in `tools/e2e/tests/e2e/postgres_source/rare_queries.rs`, which failed without the fix.
- **Cost:** Such a cursor has no second plan after those rows.
