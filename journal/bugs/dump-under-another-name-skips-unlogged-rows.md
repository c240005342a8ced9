# `pg_dump` under another application name skipped unlogged rows, and succeeded

**Fixed.**

- **Kind:** Lost data
- **Found by:** a model-run reading of an earlier fix.
- **How it showed:** With `PGAPPNAME` set, a dump of a replica exited 0 without the rows of an unlogged table.
- **Cause:** `pg_dump` leaves those out on a standby. Replicas denied being one only to sessions with its name.
- **Fix:** They also deny it to its exact statement under an empty search path, which it always sends. Of PostgreSQL 18's other programs only `pg_createsubscriber` asks so.
- **Test:** `a_dump_fails_for_unlogged_rows_unless_it_is_told_to_leave_them_out` in `postgres_source/dumps.rs`.
