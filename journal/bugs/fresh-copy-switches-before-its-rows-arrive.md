# A fresh copy replaced the old tables before its rows had arrived

**Fixed.**

- **Kind:** Crashes and hangs
- **Found by:** an independent model-run test of copies. It also failed `so_does_the_only_replica_while_a_fresh_copy_fills_its_next_store` now and then.
- **How it showed:** Behind a link of 1 MB/s, a replica gave no answer for 44 s, and failed queries with `55006`.
- **Cause:** The applier passes over a copy's commit whose rows are not staged, so that other tables need not wait. It did so for a fresh copy too, and then applied the switch.
- **Fix:** It waits for the ranges of a table that has no oid yet, which are those of a hidden copy. Readers stand still during that anyway. Waiting at the mark that ends the copy was rejected, since migrations use the same mark.
- **Test:** `a_fresh_copy_replaces_the_old_tables_only_once_its_rows_have_come` in `postgres_source/late_rows.rs`.
- **Cost:** None on the path of a commit.
