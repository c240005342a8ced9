# A switch of the WAL within a savepoint had all tables copied

**Fixed.**

- **Kind:** Memory and delay
- **Found by:** a model-run test, on real processes.
- **How it showed:** `pg_switch_wal()` directly after another, as a savepoint's first record, ended in "please report this bug" and a fresh copy.
- **Cause:** PostgreSQL drops the needless record, but counts the savepoint's transaction as named. So the savepoint was taken for a transaction.
- **Fix:** Any savepoint that a commit lists, and that was taken for a transaction, has its own tables copied.
- **Test:** `wal::outrunning::a_savepoint_whose_transaction_is_never_named_costs_a_copy_of_its_own_tables`.
- **Cost:** A copy of those tables.
