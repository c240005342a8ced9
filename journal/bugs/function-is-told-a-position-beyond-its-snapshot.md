# A function was told that a replica had passed a position, and then read older rows

**Fixed.**

- **Kind:** Wrong answers
- **Found by:** a model's reading of what a `VOLATILE` function can tell of its snapshot.
- **How it showed:** A function that checks `pg_last_wal_replay_lsn()` before it reads passed the check, and then missed the write.
- **Cause:** On a standby each statement of a `VOLATILE` function has a new snapshot. Here it has its caller's, while the position was the
  node's newest.
- **Fix:** Within a function the position is the snapshot's. So a call runs as it would on a standby that applies nothing meanwhile.
- **Test:** `a_function_is_told_no_position_whose_rows_it_cannot_read`.
- **Cost:** A function that spins until the position moves [needed a fix of its own](function-that-polls-the-replay-position-never-ends.md).
