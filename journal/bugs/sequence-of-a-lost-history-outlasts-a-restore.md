# Just after a restore of the source, a sequence had its value from the lost history

**Fixed.**

- **Kind:** Wrong answers
- **Found by:** reading the code of sequences against the promise of `pg_dump`.
- **How it showed:** A replica showed 101 rows of the restored source, beside a `last_value` of 2. A dump of that would give out keys twice.
- **Cause:** A reading is good for every snapshot up to its place in the WAL. A restored source gives those places out again, and the old reading stood until the next.
- **Fix:** The decoder withdraws the reading when it disowns the rows or begins a fresh copy. After any other restart or failover of the source it does so before the first new commit, unless a new reading has come. Doing that as the session begins was rejected: a loss may be found only later, and the kept copy would then have no values.
- **Test:** `no_reading_outlasts_a_restore_that_has_lost_commits` and `nor_one_that_has_lost_only_wal`, in `postgres_source/sequences.rs`.
- **Cost:** One small commit after each restart of the source.
