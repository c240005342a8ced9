# With `--publication`, a slot that `pg_upgrade` has carried to a new server keeps WAL without a cap

**Open.**

- **How it shows:** The decoder refuses the new server, and says so. It leaves the slot there to grow past `--max-source-wal`.
- **Cause:** [The fix for our own publication](bug-upgrade-carries-our-slot-past-the-cap.md) reads its comment. Beside a given one, nothing on the source says whose
  the slot is. A landmark would prove where the server came from, but not that no later cluster has made the slot again, and the decoder drops only what is provably its own.
- **Way around:** Run `freshet source remove` on the new server, and set `max_slot_wal_keep_size`.
- **Test:** `so_does_a_carried_slot_beside_a_given_publication` in `crates/freshet/tests/e2e/postgres_source/slots_out_of_reach.rs`. It makes the slot by hand,
  so a fix that looks for a landmark needs a real upgrade there.
