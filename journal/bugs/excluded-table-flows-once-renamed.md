# An excluded table was replicated once it was renamed, moved or detached

**Fixed.**

- **Kind:** Security
- **Found by:** Two independent model-run tests, as the cases `excluded-table-flows-once-renamed` and `renamed-excluded-table-is-replicated`.
- **How it showed:** With `--exclude audit`, `ALTER TABLE audit RENAME TO audit_old` had all its rows copied to every node. So did `SET SCHEMA` and `DETACH PARTITION`.
- **Cause:** A table was judged by its present name and parent alone. The stream remembered excluded columns, but no tables.
- **Fix:** The stream's protections list each excluded table by its oid, with the entry of the flag that named it. It stays excluded until that entry is lifted, or `--lift exclude=` gives its present name, and the log says so. The first fix forgot dropped tables and trusted oids. A restore then brought one back as a plain table (`restore-brings-back-an-excluded-table-as-a-plain-one`), or gave its oid to a stranger (`new-table-inherits-a-lost-tables-exclusion`). Now the last 1,000 dropped ones are kept, and after a drop or a loss a table must also have a name or a first column that it was seen with. [A table that no decoder has seen under the name](table-renamed-unseen-escapes-its-exclusion.md) is not covered.
- **Test:** `an_excluded_table_stays_so_when_it_is_renamed_moved_or_detached_until_that_is_lifted` in `tools/e2e/tests/e2e/postgres_source/lasting_exclusions.rs`.
- **Cost:** A staging table that is swapped in from an excluded name needs that `--lift` at every start (`table-swapped-in-from-an-excluded-name-vanishes`). An entry in the protections for each excluded table and partition. With `pgoutput` too, a decoder that has `--exclude` and has lost its disk now waits for a replica.
