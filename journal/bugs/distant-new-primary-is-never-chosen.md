# A new primary that was far away was never chosen while the old one answered

**Fixed.**

- **Kind:** Lost data
- **How it showed:** A minute after the promotion, replicas lacked the new primary's commits, showed the old one's, and passed
  `max_staleness`.
- **Cause:** Once one primary had answered, the others had 300 ms, which is less than a distant login. The watch saw the
  promotion, but only ended the session, and what it saw was forgotten.
- **Fix:** The decoder remembers the latest timeline that any host has shown or that its stream has followed (`Seen`). A primary
  on an earlier one is passed over, and starts no deadline for the others.
- **Test:** `a_distant_new_primary_is_chosen_while_the_old_one_answers_and_also_after_a_restart` in
  `tools/e2e/tests/e2e/postgres_source/switchover.rs`. Without the fix the replica never got the new primary's row.
- **Cost:** None for a reconnect or a clean failover. A promotion that the decoder has seen keeps it from the old primary even if
  the new one then vanishes, and its status says so.
- **Attack:** A login of over 3 s still hid the new primary for good. Now it has 12 s, and the others are asked again meanwhile
  (`a_new_primary_that_is_slow_to_connect_to_is_chosen_too`). With a silent host and no primary, the reason shows only after those 12 s. After a
  promotion by mistake, the advice was to empty every directory where a restart will do (`a_standby_that_was_promoted_by_mistake_…`).
  Timed against `f6fbb40`, starts, restarts and failovers were no slower, with a silent host or without. But a standby that was promoted as it
  came back from 8 s of silence was followed after 4 s, where it took 1.
