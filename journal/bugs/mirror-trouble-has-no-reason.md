# `status` did not say what the mirror lacked, nor that it failed

**Fixed.**

- **Kind:** Crashes and hangs
- **How it showed:** By reading. A system table, a definition or a view that the mirror left out was refused on replicas, and nothing said why. A mirror that
  failed each time only logged that, or, if the source refused one of its queries, ended the whole session again and again.
- **Cause:** `source/mirror/mod.rs` kept only a flag for its gaps, and came back by itself only from a lost connection. A definition that was too large
  did not even set the flag, and so was NULL on replicas.
- **Fix:** Every failure of a reading is the mirror's alone, and is tried again. The decoder's status has its reason, and the first eight gaps of the last
  reading with theirs (`source/mirror/trouble.rs`).
- **Test:** `status_says_what_the_mirror_lacks_and_why` and `a_mirror_that_always_fails_says_why_and_stops_no_table` in
  `tools/e2e/tests/e2e/postgres_source/mirror_trouble.rs`. Without the fix both waited in vain.
- **Cost:** none known.
