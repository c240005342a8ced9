# `source check --queries` left a pooler's session read-only

**Fixed.**

- **Kind:** Harm to the source
- **Found by:** an independent model-run test with real applications.
- **How it showed:** The check was given the application's URL, behind PgBouncer in transaction mode. It exited 0, and then 10 of 10 of the application's writes failed with `25006`.
- **Cause:** It used `SET` for the session. The driver also left its own prepared statements there. A plain `source check` sets 26 settings in the same way.
- **Fix:** Each query is prepared within one transaction, with `SET LOCAL`, and deallocated there. All other statements are unnamed. `source check`, `source remove` and a first
  `cluster up` need whole sessions, so two clients first take turns at asking for their process, and a pooler that shares one is refused. That is evidence and no proof:
  a busy pool could give each client the same session at all nine turns. A pool that keeps the second client waiting is refused after 20 s; the first fix waited with it. A decoder that is started by hand does not look, and only reads its settings back.
- **Test:** `a_check_through_a_pooler_leaves_nothing_in_the_applications_session` in `postgres_source/query_checks.rs`. Its first form passed without the fix, because PgBouncer closed the spoilt session after a second check. It now compares the process too.
- **Cost:** Four round trips to the source for each query, from one. Two more logins for each of those commands.
