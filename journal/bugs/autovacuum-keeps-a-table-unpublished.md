# A table could not be published for as long as autovacuum worked on it

**Fixed.**

- **Kind:** Crashes and hangs
- **How it showed:** A table was said to be "being copied" until its slow vacuum had ended.
- **Cause:** The decoder waits 20 ms for the lock, and PostgreSQL cancels an autovacuum only for a process that has waited `deadlock_timeout`.
- **Fix:** After 0.3 s the decoder asks who holds the lock, and the table's state says so. If only autovacuum does, another connection waits that long for the lock and lets go at once (`publication/lock_holders.rs`).
  A longer wait on the usual connection would have held up withdrawals, for which the source's updates may be failing. A vacuum that prevents wraparound does not give way, and is asked again every 30 s.
- **Test:** `tools/e2e/tests/e2e/postgres_source/locked_tables.rs`.
- **Cost:** That autovacuum starts over, as it would for `ALTER PUBLICATION` by hand. One more connection for a second.
