# The end of a copy could make a `CREATE INDEX` on the source fail

**Fixed.**

- **Kind:** Harm to the source
- **Found by:** An independent model-run test of the promises.
- **How it showed:** `CREATE INDEX` on another table failed with "missing chunk number 0", if long values had been deleted during a copy, and were vacuumed once that had ended.
- **Cause:** PostgreSQL's, and the same as [for `VACUUM FULL`](copy-can-fail-a-vacuum-full.md). The build indexes deleted rows for the sake of the copy's snapshot. The decoder kept its snapshot only for rewrites of tables.
- **Fix:** It keeps the snapshot for every build that holds a `SHARE` lock too, which covers `REINDEX` and new keys. A copy that is interrupted still cannot, so that part stays open under the other entry. The look for such work used to leave "division by zero" in the source's log at the end of each range. It is now a plain query, and an error that names Freshet is left only if a rewrite begins within the next round trip. The server also hung up on a reader whose answer lay unread for a second after its lock had been freed, which ended the snapshot with no such look; it now waits ten.
- **Test:** `the_end_of_a_copy_fails_no_create_index_and_leaves_no_error_in_the_sources_log` in `tools/e2e/tests/e2e/postgres_source/beside_copies.rs`.
- **Cost:** One more round trip at the end of each range, and one more connection while such a build runs.
