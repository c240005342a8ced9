# A TRUNCATE of one table failed all of `freshet verify`

**Fixed.**

- **Kind:** Clients and tools
- **Found by:** an independent model-run test of the operator's tools.
- **How it showed:** 15 of 15 runs with `--allow-skipped` ended with "the primary failed", and no report.
- **Cause:** A table that was rewritten after the snapshot ended the link.
- **Fix:** That table is reported as skipped. So is one that is locked, whose type is changing, or that is still being altered at the tenth snapshot.
- **Test:** `a_table_that_is_emptied_after_the_snapshot_is_skipped_and_the_others_are_compared` in `postgres_source/verify.rs`.
- **Cost:** None.
