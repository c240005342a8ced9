# Values of `regconfig` were shown under another name, and a deleted row stayed

**Fixed.**

- **Kind:** Wrong answers
- **How it showed:** A value showed as `public.mine` for `mine`, and kept that after a rename. In a table that is keyed by one, a row that was deleted
  after the rename stayed for good.
- **Cause:** The list of types whose text hangs on the catalog (`translate/types.rs`) lacked `regconfig` and `regdictionary`.
- **Fix:** Both are on the list, so they are treated as `regclass` is, within arrays and other types too.
- **Test:** `a_regconfig_is_not_shown_under_an_old_name_nor_kept_once_deleted` in `tools/e2e/tests/e2e/postgres_source/source_definitions.rs`.
  Without the fix, the replica gave `public.mine` for `other`, and two rows for one.
- **Cost:** Showing such a column is refused, by `SELECT *` too. A table that has one in its key, or has one and no key, is set aside.
- **Attack:** A table whose generated `tsvector` rests on such a column still streams. Its other columns answer, and on 18 so does the `tsvector`.
