# A failover that lost commits went unnoticed while a copy of all tables was pending

**Fixed.**

- **Kind:** Wrong answers
- **How it showed:** The slot was lost, and the fresh copy waited for a job. A standby that lacked a commit was promoted. While the next copy waited,
  the replica answered with that commit.
- **Cause:** A copy clears the catalog's timeline as it begins (`session/copying.rs`), though replicas still answer from the old rows. A connection
  that must copy looks at no history.
- **Fix:** Part of [one proof of the source's history](restored-source-lost-commits-still-shown.md). The record of the rows that
  replicas show is kept until the fresh copy is whole, and a session that must copy is held against it like any other.
- **Test:** `lost_commits_are_withdrawn_though_a_copy_of_all_tables_was_pending` in
  `tools/e2e/tests/e2e/postgres_source/lost_in_failovers.rs`. Without the fix the lost row went on showing.
- **Cost:** none known
