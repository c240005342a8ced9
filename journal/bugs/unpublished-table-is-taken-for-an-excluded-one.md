# With `--publication` and `--exclude`, an upgrade or a restart can exclude tables that are not published yet

**Open.**

- **Kind:** Clients and tools
- **Workaround:** Give `--lift exclude=TABLE` for each table that the decoder's log names.
- **Found by:** an independent model-run test of [the rule for tables in doubt](table-that-leaves-no-trace-escapes-its-exclusion.md), which brought it.
- **How it showed:** After an upgrade from `794afb5a`, a table that had been given an owner was added to the publication, and stayed `42P01`. So it did after a restart while the excluded table was gone. `794afb5a` replicates it.
- **Cause:** `keep_off` takes every table beyond the newest published one for unseen. It spares them only if the excluded name has been held, and a stream of `794afb5a` has no mark to show that.
- **What a fix needs:** The stream must keep the highest oid that a judge has seen, published or not. It has not been tried.
- **Test:** `a_table_that_was_seen_outside_the_publication_is_in_no_doubt_after_a_restart`, which is expected to fail.
- **Cost:** The earlier fix stays, since a missing table is the lesser harm.
