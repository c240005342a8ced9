# `freshet verify` failed beside frequent `TRUNCATE`s

**Fixed.**

- **Kind:** Clients and tools
- **Found by:** a test of another fix, which was then slowed.
- **How it showed:** At 50 a second it ended with "its tables are changing", and compared nothing.
- **Cause:** The decoder forgot where the source's commits lie at each change of its catalog, so it needed a snapshot with no change soon after it.
- **Fix:** It keeps them. After nine tries it gives its later catalog, and says so. A table that replicas define otherwise at the commit is then skipped as `changing`, and the others are compared. Keeping past catalogs would not do: one frame can hold several changes.
- **Test:** `a_table_that_is_emptied_without_pause_keeps_no_other_from_being_compared` in `postgres_source/verify.rs`. The slowed test runs at 50 a second again.
- **Cost:** None.
