# With `pgoutput`, a table whose writers take turns with `LOCK TABLE` is never published

**Open.**

- **Kind:** Crashes and hangs
- **Workaround:** Pause its writers for a moment, or read the physical WAL.
- **Found by:** an independent model-run test.
- **How it showed:** Three workers each held the lock for 30 ms. After 83 s the table was still `55006`.
- **Cause:** `ALTER PUBLICATION` waits 20 ms, and always joins the end of the lock's queue.
- **A fix to try:** Keep a place in the queue once the table has been locked by changing holders for some seconds.
- **Test:** `a_table_whose_writers_take_turns_with_a_lock_is_published` in `postgres_source/starved_tables.rs`, which is expected to fail.
