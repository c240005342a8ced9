# With `pgoutput`, a materialized view that is refreshed faster than it is copied never answers

**Open.**

- **Kind:** Crashes and hangs
- **Workaround:** Read the physical WAL.
- **Found by:** an independent model-run test.
- **How it showed:** Every query was `55006`, over 50 refreshes.
- **Cause:** Each refresh gives up the rows, and any copy that is under way.
- **A fix to try:** None is known. An older refresh beside newer tables is no state of the source.
- **Test:** `a_materialized_view_that_is_refreshed_often_answers` in `postgres_source/starved_tables.rs`, which is expected to fail.
