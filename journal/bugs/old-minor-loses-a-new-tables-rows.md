# Behind older minor versions of PostgreSQL, a table's rows never arrived or were garbled

**Fixed.**

- **Kind:** Lost data
- **How it showed:** Behind 16.8, a table that was being written when it was published had 101 of its 567 rows, and was
  called streaming. Rows after an `ALTER TYPE` had wrong values. Behind 16.9, our sender took gigabytes of the source's
  memory.
- **Cause:** PostgreSQL's. Before May 2025 its sender did not pass invalidations on to open transactions, and kept stale
  caches. That month's fix passed them on again and again. The notes of 15.14 have the second fix, as "Avoid re-distributing
  cache invalidation messages". We checked only the major version.
- **Fix:** With `pgoutput`, `source check` and every connection refuse anything before 14.19, 15.14, 16.10 and 17.6, and name
  the upgrade and `--read wal`.
- **Test:** `a_minor_version_whose_sender_loses_changes_is_refused` in
  `tools/e2e/tests/e2e/postgres_source/refusals.rs`, whose server is made to claim each version. Without the fix the
  check passed. Outside scripts saw the real 16.8 and 16.9 refused.
- **Cost:** Those servers must be upgraded, or read with `--read wal`.
- **Attack:** The notes of 16.10 have that fix too, and so do 17's. Those of 14 were not found. Real servers of 14.19, 16.10
  and 17.6 are followed. The check runs as each session begins, and a session stays with one start of one server.
