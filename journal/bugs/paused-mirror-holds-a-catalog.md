# A decoder that was paused as it mirrored a catalog kept that locked for two seconds

**Fixed.**

- **Kind:** Harm to the source
- **How it showed:** `VACUUM FULL pg_attribute` waited 2.0 s for a paused decoder, where one second is promised. It is what was left of [a longer wait](paused-reading-holds-the-catalog.md).
- **Cause:** The mirror reads a catalog through a cursor, and the server hung up on it only after two seconds.
- **Fix:** While a cursor is open it hangs up after one. The mirror's other queries free their locks in the same message (`source/mirror/mod.rs`).
- **Test:** `one_that_is_paused_as_it_mirrors_a_catalog_holds_that_for_a_second` in `tools/e2e/tests/e2e/postgres_source/owners_work.rs`.
- **Cost:** A mirror that takes over a second between two fetches starts again, with the pages that it has. So that a slow link does not
  bring that about, a fetch has about 64 kB where it had 2,000 rows, which takes more round trips.
