# `width_bucket`, `corr`, intervals and `to_char` gave another version's results

**Fixed.**

- **Kind:** Wrong answers
- **How it showed:** Before 16, a float on the edge of two buckets fell into the other one, and so did a numeric before 18. Behind 19, `corr` gave -1.0000000000000002. Behind 14, `interval '4.99 years'` was 5 years, and the word `of` in a template an offset.
- **Cause:** Each was written after one version.
- **Fix:** Each takes the steps of the source's version, or refuses. [235](../235-versions-and-encodings.md) says how they were found.
- **Test:** `functions_and_literals_mean_what_they_do_in_the_sources_version`
  in `tools/e2e/tests/e2e/postgres_source/meaning/mod.rs`.
