# One idle transaction keeps the catalog polled, so that migrations cost copies

**Open.**

- **Kind:** Memory and delay
- **Found by:** an independent model-run test of heavy loads.
- **How it showed:** After a restart of the decoder beside a transaction with an id, even in another database, each of 20
  migrations cost a copy.
- **Cause:** The catalog is taken from the WAL only once all older transactions have ended, since they may have changed it
  before the redo point.
- **What a fix needs:** To wait only for those that hold the locks of a migration, and to end the session if any other old
  one writes or commits a change of a catalog. Locks alone prove nothing, as `GRANT` keeps none. This has not been built.
- **Test:** `wal::spared_copies::a_table_is_rewritten_beside_a_transaction_that_idles_in_another_database`. It is an expected
  failure.
- **Cost:** Copies, until that transaction ends. No answer is wrong.
