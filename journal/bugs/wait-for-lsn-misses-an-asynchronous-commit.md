# The documented wait for one's own write missed an asynchronous commit

**Fixed.**

- **Kind:** Wrong answers
- **How it showed:** With `synchronous_commit = off`, one read in 120 to 1,300 lacked its own write after `WAIT FOR LSN` had succeeded.
- **Cause:** The manual named `pg_current_wal_lsn()`, which is how far the WAL is written. Such a commit returns before that.
- **Fix:** It names `pg_current_wal_insert_lsn()`, which the built-in primary now has too. After a record that fills its page, that lies past the next page's header,
  where an idle source's WAL never ends. On a primary the prober moves it on, but on a standby nothing can. So the wait is for the page's start (`record_end_before` in `replica/src/reads.rs`).
- **Test:** `tools/e2e/tests/e2e/postgres_source/positions.rs`.
- **Cost:** none.
