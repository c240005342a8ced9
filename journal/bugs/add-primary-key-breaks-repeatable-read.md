# After its own `ADD PRIMARY KEY`, a `REPEATABLE READ` transaction saw later commits and overwrote them

**Fixed.**

- **Kind:** Lost data
- **How it showed:** a transaction read a balance of 100, and another added 50. The first added a key, now read 150, stored 90 and
  committed.
- **Cause:** a new key copies the newest rows to a new table. The copies are the transaction's own writes, so it sees them all,
  and none conflicts.
- **Fix:** the statement compares the snapshot's rows with the newest. If they differ, the transaction may still commit its key,
  but reading or updating the table is `40001`. A volatile default shows the later rows as before, since PostgreSQL's rewrite does
  too.
- **Test:** `under_repeatable_read_a_new_primary_key_brings_in_no_later_commit` in `crates/server/tests/sql/snapshots.rs`.
- **Cost:** under `REPEATABLE READ`, two more scans of the table. A `SELECT` gets `40001` where PostgreSQL shows the old rows.
- **Attack:** with the comparison taken out, the test fails: the transaction reads 150. Nothing else was tried.
