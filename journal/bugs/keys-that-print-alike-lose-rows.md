# Keys that print alike lost rows

**Fixed.**

- **Kind:** Lost data
- **Found by:** an independent model-run test of migrations.
- **How it showed:** A table had `a & (b & c)` and `(a & b) & c` as two keys of the type `tsquery`. The replica had one row,
  and none once the other was deleted.
- **Cause:** A replica knows an opaque key by its text.
- **Fix:** An index with a `tsquery` or a `seg` at any depth is no key. With the physical WAL the rows are then known by
  their places, and under `FULL` they are counted. Otherwise the table is set aside. Allowing only listed types was rejected,
  since it would set aside sound tables with the keys of any extension.
- **Test:** `wal::loads::keys_that_print_alike_stay_apart`. `seg` is known only by reading.
- **Cost:** Such a table is copied once at the upgrade. With `pgoutput` it needs another replica identity.
