# The physical slot of a renamed database keeps WAL up to `--max-source-wal`

**Open.**

- **Kind:** Harm to the source
- **Workaround:** Run `freshet source remove` with the new name.
- **Found by:** an independent model-run test.
- **How it showed:** 45 s after `ALTER DATABASE … RENAME`, a running decoder's slot still held all WAL since.
- **Cause:** `limit_from_outside` in `slot/former_databases.rs` waits for the cap, so that a swap by renames costs no copy.
- **A fix to try:** Drop the slot after a bounded time under the other name.
- **Test:** `the_physical_slot_of_a_renamed_database_is_dropped` in `postgres_source/source_upkeep.rs`, which is expected to fail.
