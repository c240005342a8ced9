# An altered built-in configuration of text search was ignored

**Fixed.**

- **Kind:** Wrong answers
- **How it showed:** After `ALTER TEXT SEARCH CONFIGURATION english ALTER MAPPING …`, a replica's `to_tsvector` still stemmed.
- **Cause:** Replicas have `english` and `simple` built in, and nothing read the source's mappings or dictionaries.
- **Fix:** The overrides list those that differ from what `initdb` makes, in commit order with both front ends. Replicas refuse them by name.
- **Test:** `altered_text_search_is_refused_from_its_commit` in `tools/e2e/tests/e2e/postgres_source/unseen.rs`.
