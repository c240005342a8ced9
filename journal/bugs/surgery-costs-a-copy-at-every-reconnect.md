# After `pg_surgery`, each reconnect cost a copy until the next commit

**Fixed.**

- **Kind:** Memory and delay
- **Found by:** an independent model-run test of the fixes of the physical WAL.
- **How it showed:** Beside an open transaction, and with no later commit, three restarts cost three more copies.
- **Cause:** An image counted as new if it lay after the last commit.
- **Fix:** A table remembers how far in the WAL its copy covers images. A restore gives that WAL out again, so the place is
  forgotten when the server restarts or fails over.
- **Test:** `wal::loads::one_use_of_pg_surgery_costs_one_copy`.
- **Cost:** One more field for each table in the decoder's catalog. A restart of the source before the next commit may still
  cost a second copy.
