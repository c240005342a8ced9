# A short-lived cast could leave the count of index entries as it was

**Fixed.**

- **Kind:** Wrong answers
- **How it showed:** On a loaded machine, `a_cast_whose_transaction_was_open_during_a_reading_is_not_passed_by` once gave a row that the source never had.
- **Cause:** The only [trace of a cast](documented-short-lived-objects.md) was that a count of index entries differed from the last reading's second count. Besides
  [an entry that came between the two counts](cast-made-between-two-scans.md), one could take the place of a dead one that some other scan had just cleared,
  such as the fingerprint's. That second way was found by reading.
- **Fix:** For casts and collations no counts are compared across readings. It is a sign whenever a scan meets more entries than rows (`source/stirrings.rs`).
- **Test:** `a_cast_that_is_made_in_the_middle_of_a_count_is_not_passed_by` in `tools/e2e/tests/e2e/postgres_source/short_lived.rs` shows the first way on a server. None shows the second.
- **Cost:** After a cast or a collation is dropped, replicas move from one reading to the next until its entry is cleared. That takes about half a minute, or until
  older transactions have ended. Behind a standby it takes a `VACUUM` of that catalog. [Types were mended later](type-hides-in-the-count-of-entries.md).
