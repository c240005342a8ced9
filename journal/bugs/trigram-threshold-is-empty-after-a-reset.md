# A threshold of `pg_trgm` was empty after a reset, and had no bounds

**Fixed.**

- **Kind:** Wrong answers
- **Found by:** a model-run comparison of `d86555c7` with its source.
- **How it showed:** After `SET LOCAL`, `SHOW pg_trgm.similarity_threshold` gave `''`, and the source `0.3`. A value of 40 was accepted, and `%` then
  found nothing.
- **Cause:** The three were held as an application's own settings.
- **Fix:** While the extension is installed, the decoder gives them their defaults. A session's values are checked.
- **Test:** `a_threshold_of_trigrams_has_its_default_and_its_bounds`.
- **Cost:** None.
