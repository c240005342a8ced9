# A bare entry of `--exclude-columns` that matched nothing was silent

**Fixed.**

- **Kind:** Security
- **Found by:** an outside case on real processes.
- **How it showed:** `passwordHash` was folded to lower case, and the values of `"passwordHash"` reached the replicas.
- **Cause:** Only an entry with a table was checked against the catalog.
- **Fix:** A table that has an entry's name in another case is set aside. An entry that matches nothing at all gets a warning. Refusing it was tried, and kept users from excluding a column before a migration adds it.
- **Test:** `lasting_exclusions::a_bare_column_that_matches_none_is_named_and_keeps_off_any_in_another_case`.
- **Cost:** None.
