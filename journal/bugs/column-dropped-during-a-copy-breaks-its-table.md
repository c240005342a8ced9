# A column that was dropped during a copy left its table unreadable

**Fixed.**

- **Kind:** Lost data
- **Found by:** An independent model-run test of migrations.
- **How it showed:** During a copy in ranges, an update left a TOASTed value alone, and its column, the last, was then dropped. Every scan failed with `XX001` afterwards, while `/health` said ready.
- **Cause:** The streamed row took that column from the copied one. Rows that were copied after the drop ended before its place.
- **Fix:** Copied rows reach to the last column that the table has ever had, with NULL in the dropped places. Letting readers take a short row for NULLs was rejected, since that would turn other faults into wrong answers.
- **Test:** `the_last_columns_may_be_dropped_after_an_update_has_left_their_long_values_alone` in `tools/e2e/tests/e2e/postgres_source/ranged_copies.rs`.
- **Cost:** One byte in each copied row for each dropped column at the end, before compression.
