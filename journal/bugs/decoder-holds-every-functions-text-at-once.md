# The decoder held the text of every function at once

**Fixed.**

- **Kind:** Memory and delay
- **Found by:** An independent model-run test with large catalogs.
- **How it showed:** With 20,000 functions of 10 kB it passed 390 MB at its start, of 256.
- **Cause:** A printed definition is checked under a later snapshot, so a reading of the mirror kept them all until its end. Only relations divided the mirror into shards, so one shard could have every function.
- **Fix:** Functions begin shards too, by their size. A reading ends once it holds 4 MB of texts, checks and sends them, and the next goes on.
- **Test:** `the_texts_of_many_functions_fit_in_the_decoders_budget` in `tools/e2e/tests/e2e/postgres_source/growing_catalogs.rs`.
- **Cost:** One more survey of the catalog for each 4 MB of definitions.
