# A short-lived cast was missed if it was made just as the decoder counted

**Fixed.**

- **How it showed:** Once, on a machine at a load of 250, `a_cast_whose_transaction_was_open_during_a_reading_is_not_passed_by` saw a row that the source never had.
- **Cause:** Found by reading, and not confirmed on a server. [The trace of such an object](bug-documented-short-lived-objects.md) is a count of index entries, which
  each reading takes twice. The first was held against the last reading's second. An entry that came between a reading's own two counts was thus never new.
- **Fix:** Two counts that differ are a sign, and so is the reading after them (`source/stirrings.rs`). What is left is an entry that comes in that instant while
  just as many dead ones go.
- **Test:** `an_entry_that_comes_between_the_two_scans_is_a_sign_when_its_transaction_ends` and its neighbour in that file. The test that showed it is unchanged.
- **Cost:** When dead entries go, some time after DDL, replicas pass over two more short stretches.
