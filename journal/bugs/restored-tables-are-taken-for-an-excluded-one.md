# With `pgoutput`, `pg_restore` had nearly every table excluded

**Fixed.**

- **Kind:** Clients and tools
- **Found by:** an independent model-run test of [the rule for tables in doubt](table-that-leaves-no-trace-escapes-its-exclusion.md), which brought it.
- **How it showed:** With one entry in `--exclude`, `pg_restore --clean` into the source left 11 of 12 other tables off the replicas, and a restore into an emptied schema all 12. Each needed its own `--lift`. `794afb5a` lost none.
- **Cause:** A restore frees the excluded name, and makes each table and gives it an owner in two transactions. A new owner writes the row type, as a rename does.
- **Fix:** A polled reading passes over a table whose row type was last written with its owner's row of `pg_shdepend`, unless its key has the excluded name or it may have been detached.
- **Test:** `a_restore_between_two_readings_keeps_only_the_excluded_table_off`.
- **Cost:** A table that has the excluded name, loses it and gets an owner, all between two readings, escapes unless its key tells. A restore while no decoder runs still needs `--lift`. So does a table that is given to the first superuser, which leaves no such row.
