# With `--read wal`, a database that was swapped back kept the other one's rows

**Fixed.**

- **Kind:** Wrong answers
- **How it showed:** A migrated copy of the database took its name, and the two were then swapped back. The replica kept the abandoned copy's rows for
  good, and added the real one's later changes.
- **Cause:** The database is known by its name and not its oid (`source/slot.rs`). The first database's slot is still there, and a copy by template
  has the same table oids and files, so nothing looks changed.
- **Fix:** Part of [one proof of the source's history](restored-source-lost-commits-still-shown.md), whose record has the database's
  oid. The WAL's record that drops our database disowns the rows too, since another can be made with its oid.
- **Test:** `a_database_that_is_swapped_back_has_its_own_rows_again` and `so_has_one_that_is_made_again_with_its_old_oid` in
  `tools/e2e/tests/e2e/postgres_source/lost_in_restores.rs`. Without the fix each kept the other database's rows.
- **Cost:** After a swap, replicas refuse until the copy is whole. They used to answer from the database that had left.
