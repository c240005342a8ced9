# The search for the last commit could wait 30 s, while replicas showed what the source had lost

**Fixed.**

- **Kind:** Wrong answers
- **How it showed:** After [another fix](moved-slot-hides-a-restore-with-no-wal-to-read.md) had every session look at the WAL first, a replica showed a commit for 31 s after the failover that lost it.
- **Cause:** Other bytes had taken the commit's place, and read as the length of a record that went on beyond the end of the WAL. The search waited for the rest (`source/last_commit.rs`).
  After a restore it could always have done so.
- **Fix:** The search ends where the commit ended. And it comes first only after a session has found no second sender.
- **Test:** `the_search_for_the_last_commit_does_not_wait_for_wal_that_will_never_come` in `tools/e2e/tests/e2e/postgres_source/lost_in_restores.rs`.
- **Cost:** With one sender free, the first session after a restart of the source may fail, and the next begins 200 ms later.
