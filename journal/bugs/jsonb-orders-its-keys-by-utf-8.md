# Outside UTF-8, a computed `jsonb` had its keys in another order, and a long name was cut elsewhere

**Fixed.**

- **Kind:** Wrong answers
- **How it showed:** Behind `LATIN1`, `jsonb_build_object('größe', 1, 'length', 2)` had `length` first.
- **Cause:** Keys were measured, and names cut, in the bytes of UTF-8.
- **Fix:** Keys are put in the source's order before it can show, or the call is refused. Such a name is refused. See [235](../235-versions-and-encodings.md).
- **Test:** `what_depends_on_bytes_goes_by_those_of_the_sources_encoding`
  in `tools/e2e/tests/e2e/postgres_source/meaning/mod.rs`.
