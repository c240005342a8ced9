# A locked-out role went on logging in while the source had no free connection

**Fixed.**

- **Kind:** Security
- **Found by:** an independent model-run test of rights, row security and exclusions.
- **How it showed:** 40 s after `NOLOGIN` the role still logged in and read new commits.
- **Cause:** Each reading of the roles opened one more connection. Commits flowed while that was refused.
- **Fix:** If that connection is refused, the roles are read on the standing one. A decoder that streams on for 20 s with no reading of the roles says so in the stream, and replicas then refuse logins. A plain timer on replicas would also have shut them whenever the source is down.
- **Test:** `nobody_logs_in_while_commits_arrive_and_the_roles_cannot_be_read` and `a_role_is_locked_out_while_the_source_takes_no_more_connections`, in [postgres_source/roles/logins.rs](../../tools/e2e/tests/e2e/postgres_source/roles/logins.rs).
- **Cost:** One more reserved row. The database's default settings still wait for a free connection.
