# An idle transaction in another database kept the catalog polled, so that migrations cost copies

**Fixed.**

- **Kind:** Memory and delay
- **Found by:** an independent model-run test of heavy loads.
- **How it showed:** After a restart of the decoder beside such a transaction, each of 20 migrations cost a copy.
- **Cause:** The catalog was taken from the WAL only once all older transactions had ended, since they may have changed it before the redo point.
- **Fix:** Those of other databases are not awaited. They can change only the catalogs of roles, and their commit records say whether they have. If one has, the session ends before it passes that commit, and the next reads the catalog again. Transactions of the followed database [are still awaited](open-job-keeps-the-catalog-polled.md).
- **Test:** `wal::spared_copies::a_table_is_rewritten_beside_a_transaction_that_idles_in_another_database`, and `old_transactions::one_of_another_database_is_not_awaited_and_its_change_of_roles_arrives`.
- **Cost:** While such a transaction is open, commit records are parsed twice.
