# A short-lived cast was missed if it was made just as the decoder counted

**Fixed.**

- **Kind:** Wrong answers
- **How it showed:** Once, on a machine at a load of 250, `a_cast_whose_transaction_was_open_during_a_reading_is_not_passed_by` saw a row that the source never had.
- **Cause:** Found by reading, and [later shown on a server](cast-hides-in-the-count-of-entries.md). [The trace of such an object](documented-short-lived-objects.md) is a count of index entries, which
  each reading takes twice. The first was held against the last reading's second. An entry that came between a reading's own two counts was thus never new.
- **Fix:** Two counts that differ are a sign, and so is the reading after them (`source/stirrings.rs`). What is left is an entry that comes in that instant while
  just as many dead ones go. Casts and collations [no longer rest on this count](cast-hides-in-the-count-of-entries.md), but types and schemas do.
- **Test:** `an_entry_that_comes_between_the_two_scans_is_a_sign_when_its_transaction_ends` and its neighbour in that file. The test that showed it is unchanged.
  On a server, `a_cast_that_is_made_in_the_middle_of_a_count_is_not_passed_by` in `tools/e2e/tests/e2e/postgres_source/short_lived.rs` shows it.
- **Cost:** When dead entries go, some time after DDL, replicas pass over two more short stretches.
