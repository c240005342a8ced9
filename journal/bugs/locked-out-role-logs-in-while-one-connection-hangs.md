# A locked-out role could log in while the reading of roles hung

**Fixed.**

- **Kind:** Security
- **Found by:** an independent model-run test of the fixes to logins and sessions.
- **How it showed:** It read a row that was committed 28 s after `NOLOGIN`.
- **Cause:** Replicas heeded overdue roles, but no decoder reported them. The first fix reported them from a task of its own,
  after the commit. Its test failed in half the runs, which were those with `pgoutput`: its lock on `pg_db_role_setting` also
  stops the polling of `pg_roles`, so no commit arrived, and no refusal was due.
- **Fix:** The stream's own loop writes that the roles are overdue, before anything that arrives 20 s after their last reading.
  The test pauses only the reader's process.
- **Test:** `nobody_logs_in_while_commits_arrive_and_the_roles_cannot_be_read`, in
  [postgres_source/roles/logins.rs](../../tools/e2e/tests/e2e/postgres_source/roles/logins.rs).
- **Cost:** Nobody can log in meanwhile. Each batch from the source takes one lock and reads the clock.
