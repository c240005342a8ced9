# The optional triggers did not fire under `session_replication_role = replica`

**Fixed.**

- **Kind:** Harm to the source
- **Found by:** an independent model-run check of the promises.
- **How it showed:** With `etc/withdraw-at-once.sql` installed, a loader's `SET UNLOGGED` or swap of a key still failed with `55000`.
- **Cause:** The triggers were not enabled `ALWAYS`.
- **Fix:** They are. Run the file again to get that.
- **Test:** `they_work_where_a_loader_has_switched_triggers_off` in `postgres_source/published_tables.rs`.
