# With `--publication` and `--exclude`, an upgrade or a restart can exclude tables that are not published yet

**Fixed.**

- **Kind:** Clients and tools
- **Found by:** an independent model-run test of [the rule for tables in doubt](table-that-leaves-no-trace-escapes-its-exclusion.md), which brought it.
- **How it showed:** After an upgrade from `794afb5a`, a table that had been given an owner was added to the publication, and stayed `42P01`. So it did after a restart while the excluded table was gone. `794afb5a` replicates it.
- **Cause:** `keep_off` takes every table beyond the newest published one for unseen. It spares them only if the excluded name has been held, and a stream of `794afb5a` has no mark to show that.
- **Fix:** The stream keeps the highest oid that a judge has seen, published or not. One of `794afb5a` has none, and goes by that release's own rule for its first start.
- **Test:** `a_table_that_was_seen_outside_the_publication_is_in_no_doubt_after_a_restart`. The first start after an upgrade has no test.
- **Cost:** With both flags, each new relation changes the decoder's catalog.
