# A local threshold of similarity broke its connection

**Fixed.**

- **Kind:** Clients and tools
- **Found by:** a second independent model-run test of clients and connectors.
- **How it showed:** After `SET LOCAL pg_trgm.similarity_threshold`, every `%` was `22P02`, even after `DISCARD ALL`.
- **Cause:** A custom setting is empty after a reset, and that was parsed as the threshold.
- **Fix:** An empty one counts as unset.
- **Test:** `the_threshold_of_similarity_returns_to_its_default`, in
  [postgres_source/drivers/sessions.rs](../../tools/e2e/tests/e2e/postgres_source/drivers/sessions.rs).
- **Cost:** `SHOW` still gives the empty text after a reset.
