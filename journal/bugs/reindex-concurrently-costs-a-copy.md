# `REINDEX CONCURRENTLY` could cost a copy of a table with two unique indexes and no primary key

**Fixed.**

- **Kind:** Memory and delay
- **Found by:** an independent model-run test of migrations.
- **How it showed:** Under `REPLICA IDENTITY FULL`, each of two such commands cost a copy, "because its key has changed".
- **Cause:** The key was the fit index with the lowest oid, and a rebuilt index gets a new one.
- **Fix:** The judge remembers the columns of the present key, and prefers an index on those. Choosing by the numbers of the
  columns would instead have cost copies at the upgrade, and at a new index.
- **Test:** `wal::spared_copies::one_of_two_unique_indexes_is_rebuilt`.
- **Cost:** None.
