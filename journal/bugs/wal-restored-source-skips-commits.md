# With `--read wal`, commits were skipped after a restore of the source, or the decoder was stuck

**Fixed.**

- **Kind:** Lost data
- **How it showed:** The source had rows 1, 2 and 3, and the replica 1 and 3. Where no record began at the decoder's place, it
  repeated "a page of the WAL is out of place".
- **Cause:** On quiet tables the slot is past the last commit, so there was nothing to check, and the session began at its own
  place, which lay in the lost history.
- **Fix:** A session reads from the slot, which was restored with the source. It leaves an old job's stretch to the second cursor
  only if the last commit can be checked, or the job still runs. If it reads across the place of the last copy, that copy's record
  must end there.
- **Test:** `the_physical_wal_of_a_restored_source_is_read_from_its_slot` and `so_it_is_if_an_old_job_was_open` in
  `tools/e2e/tests/e2e/postgres_source/restores.rs`. Without the fix the first lacked a row, and the second never caught up.
- **Cost:** After a crash of the source, the WAL since its last checkpoint is read again, as with `pgoutput`. Commits wait for an
  old job to be read again if nothing had committed since it began, and it is prepared or has ended.
- **Attack:** After a restore to before the last copy of all tables, any record that ended at the copy's place passed the check, and the
  replica kept a lost row and lacked a new one. Now it must be a list of running transactions, as at every slot's snapshot
  (`a_restore_to_before_the_last_copy_of_all_tables_brings_a_fresh_one`, which failed before).
  On 15 and 18, forty kills, restarts and crashes just after a copy, with that record on either side of a page's end, brought no needless copy.
