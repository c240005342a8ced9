# A count that copies kept interrupting switched off the check for repeated keys

**Fixed.** It came with [the counts in the background](../723-counts-in-the-background.md), and was in no release.

- **Kind:** Wrong answers
- **Found by:** a model-run test of those counts.
- **How it showed:** With `pgoutput`, a table of 12 million rows became due for a count, beside a small materialized view that was refreshed every 0.8 s. A key that a broken index then let in twice still showed as one row after 150 s.
- **Cause:** The count wiped the table's balance as it began, and any copy of another table ended it. So it never finished, and replicas no longer counted that table at all.
- **Fix:** The decoder itself adds up the commits that the count misses, and replaces the balance in one commit at the end. A count or a comparison that has begun gives way to a copy only if that cannot connect, and it may begin beside copies of small tables.
- **Test:** `a_count_in_the_background_outlasts_copies_and_leaves_the_old_balance_in_force` in `tools/e2e/tests/e2e/postgres_source/repeated_keys.rs`.
- **Cost:** Three more connections beside copies, while a count lasts.
