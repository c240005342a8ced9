# A table that format 9 had copied was never counted

**Fixed.**

- **Kind:** Lost data
- **Found by:** a model-run review of the limits that the journal states.
- **How it showed:** Rows that a broken index folded in such a table stayed lost until somebody had it copied.
- **Cause:** A table got its balance only from a copy.
- **Fix:** Each table that an earlier release has stored is [counted in the background](../723-counts-in-the-background.md) once. That gives it a balance, and has it copied if that release had lost rows of it.
- **Test:** `a_table_that_an_earlier_release_stored_is_due` in `translate/src/copies/background.rs`, and the tests of that count in `postgres_source/untold_changes.rs`.
- **Cost:** After the upgrade the source scans each table with a key once, one at a time.
