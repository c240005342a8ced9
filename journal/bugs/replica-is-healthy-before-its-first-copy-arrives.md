# A replica was healthy before it had the rows of its first copy

**Fixed.**

- **Kind:** Crashes and hangs
- **Found by:** an independent model-run test of copies, and again, as `healthy-before-the-copy-is-stored`, by one of the operator's tools.
- **How it showed:** Behind a slow link `/health` was 200, while the only table failed with `55006`. The README's `verify` failed for that reason in 2 of 26 starts.
- **Cause:** Health went by the tables' definitions, and not by the commits that the applier had passed over.
- **Fix:** The status notes where the copy of all tables had ended, and is not ready until every range committed by then shows.
- **Test:** `a_new_replica_is_healthy_only_once_it_has_the_rows` in `postgres_source/late_rows.rs`.
- **Cost:** A replica that starts while it owes ranges of one table's copy is not healthy until it has stored those.
