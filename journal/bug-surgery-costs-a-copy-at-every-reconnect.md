# After `pg_surgery`, each reconnect costs a copy until the next commit

**Open.**

- **Kind:** Memory and delay
- **Found by:** an independent model-run test of the fixes of the physical WAL.
- **How it showed:** Beside an open transaction, and with no later commit, three restarts cost three more copies.
- **Cause:** An image counts as new if it lies after the last commit.
- **What a fix needs:** The decoder must save which image it has dealt with. The place that the stream has passed will not
  do, since a restore gives that WAL out again.
- **Test:** `wal::loads::one_use_of_pg_surgery_costs_one_copy`. It is an expected failure.
- **Cost:** Copies of that table. No answer is wrong.
