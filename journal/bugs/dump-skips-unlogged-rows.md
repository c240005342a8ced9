# `pg_dump` of a replica left out the rows of unlogged tables in silence

**Fixed.**

- **Kind:** Lost data
- **Found by:** an independent model-run test of clients.
- **How it showed:** The dump had the table and none of its rows, and exited with 0.
- **Cause:** `pg_dump` asks `pg_is_in_recovery()`, and on a standby implies `--no-unlogged-table-data`.
- **Fix:** That function is false in a session with the application name of `pg_dump` or `pg_dumpall`. The dump then asks for the rows, and is refused.
  Refusing its `LOCK TABLE` would need no name, but would also fail `--schema-only` and `--no-unlogged-table-data`.
- **Test:** `dumps::a_dump_fails_for_unlogged_rows_unless_it_is_told_to_leave_them_out`.
- **Cost:** A dump that is given another application name is silent, as on a standby. The manual says so.
