# An unrelated migration aborted a report on a view

**Fixed.**

- **Kind:** Wrong answers
- **Found by:** an independent model-run test of the later fixes to rights and functions.
- **How it showed:** In `REPEATABLE READ`, a view was `40001` after a new enum or a new column, and a function after a grant to
  another role.
- **Cause:** Whole digests were compared. Those also cover every name that the text might print, and the version of the function's
  row.
- **Fix:** A digest's upper half covers only the object's own definition, and only that is compared, for policies too. The stream
  lists who may call a function that is not public. Comparing the texts was rejected: it needs a wait for the mirror, and the same
  text may be bound to another table.
- **Test:** `an_open_snapshot_outlasts_migrations_that_leave_its_definitions_alone`, in
  [postgres_source/roles/plain_use.rs](../../tools/e2e/tests/e2e/postgres_source/roles/plain_use.rs).
- **Cost:** One more field for each function that is not public. A change is told by 31 or 32 bits of a hash, and not by 63.
