# A bare entry of `--exclude-columns` that matched nothing was silent

**Fixed.**

- **Kind:** Security
- **Found by:** an outside case on real processes.
- **How it showed:** `passwordHash` was folded to lower case, and the values of `"passwordHash"` reached the replicas.
- **Cause:** Only an entry with a table was checked against the catalog.
- **Fix:** A new bare entry must match a column. A table that has an entry's name in another case is set aside.
- **Test:** `lasting_exclusions::a_bare_column_must_match_one_and_keeps_off_any_in_another_case`.
- **Cost:** A bare name can no longer be given before any table has it.
