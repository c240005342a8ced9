# An index on an expression was built under an id that no query used

**Fixed.**

- **Kind:** Memory and delay
- **Found by:** an independent model-run test of reads.
- **How it showed:** A search of 200,000 rows took 3.9 s, then 9 ms, and 2.7 s again after 75 idle seconds. The replica's directory had two copies of the index.
- **Cause:** The id has the source's major version. The store looked for that among the source's defaults, which never have it, and sessions took it from the source's identity. The sessions' copy was not declared, so it was dropped after an idle minute.
- **Fix:** Every binding takes the version and the encoding from the store's row of settings, whoever asks.
- **Test:** `an_index_on_an_expression_is_built_once` in `postgres_source/index_ids.rs`.
