# A decoder that was paused within a reading of the schemas kept its locks on system catalogs for ten seconds

**Fixed.**

- **Kind:** Harm to the source
- **How it showed:** `VACUUM FULL pg_attribute` waited 10 s for a paused decoder, and every new query of the source queued behind it.
- **Cause:** A reading is several queries in one transaction, which kept their locks. [The server hung up](paused-decoder-locks-catalogs-in-a-copy.md) only after 10 s, since we may take long to parse an answer.
- **Fix:** Each message of such a transaction ends by rolling back to a savepoint, which frees its locks and keeps the snapshot, as a copy's queries do (`source/wire/mod.rs`).
  If an answer does not fit in the socket and we do not read it, the server hangs up after a second.
- **Test:** `a_decoder_that_is_paused_within_a_reading_holds_no_lock_on_a_catalog` in `tools/e2e/tests/e2e/postgres_source/owners_work.rs`.
- **Cost:** A decoder that reads nothing for a second in the middle of a catalog of some megabytes connects again, and then [asks in parts](slow-link-never-reads-a-large-catalog.md).
