# An `--exclude` that matched no table was accepted in silence

**Fixed.**

- **Kind:** Security
- **Found by:** Two independent model-run tests, as the cases `exclusion-that-matches-nothing-is-silent` and `misspelt-exclusion-excludes-nothing`.
- **How it showed:** `--exclude salaries` for `app.salaries`, or `--exclude Audit` for `"Audit"`, left the table replicated, and nothing said so.
- **Cause:** Nothing held the flag against the catalog.
- **Fix:** `source check` and the first `cluster up` fail, and a decoder begins no session, if a new entry matches no table. The error suggests a table of that name in another schema or case. An entry that the stream or a replica already has may outlast its table.
- **Test:** `a_new_exclusion_must_match_a_table` in `tools/e2e/tests/e2e/postgres_source/lasting_exclusions.rs`.
- **Cost:** A table can no longer be excluded before it exists.
