# A cursor gave the rows of the tenant that was set at its DECLARE

**Fixed.**

- **Kind:** Security
- **Found by:** an independent model-run test of rights, row security and exclusions.
- **How it showed:** `DECLARE`, `SET app.tenant = 2`, `FETCH` gave tenant 1's rows. The same with `SET ROLE`.
- **Cause:** A cursor's query runs in a copy of the session's state, and computes rows ahead.
- **Fix:** The query takes its settings and `current_user` at the first fetch, and notes which it reads. A later fetch is `0A000` once one of those differs in the session, or for a held cursor differed at the commit. Refusing after any `SET` would have broken loops over tenants.
- **Test:** `a_cursor_is_refused_after_a_change_of_what_it_reads_and_only_then`, in [postgres_source/roles/cursors.rs](../../tools/e2e/tests/e2e/postgres_source/roles/cursors.rs).
- **Cost:** Such a fetch is refused where the source answers. A change of time zone or of an output style refuses any open cursor but one over plain columns. The first fix missed `current_schema`, `pg_stat_activity`, and a `SET` just before a held cursor's commit.
