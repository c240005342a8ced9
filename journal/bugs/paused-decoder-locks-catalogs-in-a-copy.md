# A decoder that was paused as it began a copy kept its locks on system catalogs

**Fixed.**

- **Kind:** Harm to the source
- **How it showed:** `VACUUM FULL` of a catalog waited for as long as the decoder was paused, and all who need that catalog wait behind it.
- **Cause:** The poller and the mirror have the server hang up on them. The readings before a copy of all tables did not.
- **Fix:** Every reading of the schemas now does, after 10 s (`source/catalog.rs`). A copy's readers lock nothing between two queries, and stay.
- **Test:** `nor_does_a_catalog_stay_locked_by_one_that_was_paused_as_it_began_a_copy` in `tools/e2e/tests/e2e/postgres_source/owners_work.rs`. Without the fix the vacuum
  did not end.
- **Cost:** a decoder that stands still for 10 s within such a reading begins its copy again.
