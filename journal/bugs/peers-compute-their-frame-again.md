# Each of a window's peers computed their sliding frame again

**Fixed.**

- **Kind:** Crashes and hangs
- **How it showed:** Three of [a million random queries](../216-a-million-queries.md) got no answer in two minutes, where PostgreSQL took less than ten seconds.
  Each had a `min` or `max` of intervals, arrays or `numeric` over `GROUPS` or `RANGE BETWEEN …`, with thousands of peers.
- **Cause:** An aggregate that cannot take a value back out read its whole frame for each row, even if the frame had not moved. So the time grew with the square of a group's rows.
- **Fix:** It keeps its result until a row enters or leaves, as PostgreSQL does (`query/src/functions/sliding.rs`).
- **Test:** `peers_in_a_sliding_frame_share_its_result` in `tools/e2e/tests/e2e/postgres_source/rare_queries.rs`, which gets no answer without the fix.
- **Cost:** One more copy of each result.
