# `verify` condemned sound replicas once the table that a `regclass` names was renamed

**Fixed.**

- **Kind:** Wrong answers
- **How it showed:** After the rename every replica "differs", and is to be emptied. One that was emptied and filled from its neighbour differed just
  the same.
- **Cause:** `postgres/src/node/verify.rs` summed the text that the source prints now, though replicas neither follow nor show such a column.
- **Fix:** Every node sums only whether such a column is NULL, which is all that a query can see. The source also prints a composite by its type as
  that is now, so after reading a table the decoder checks that its types are as they were, and otherwise says to try again. Behind PostgreSQL the
  advice is `source recopy`.
- **Test:** `verify_finds_no_fault_when_the_table_that_a_regclass_names_is_renamed` and `verify_finds_no_fault_when_a_type_is_altered_after_its_snapshot`
  in `tools/e2e/tests/e2e/postgres_source/verdicts.rs`. Without the fix, each report said that the replica differs.
  `a_change_that_the_stream_cannot_reveal_is_found` had used a `regclass`. It makes the same rename under a type of its own that prints like one.
- **Cost:** `verify` reads the source's catalog once more for each table that has a composite, and gives up if that type is altered meanwhile. The checksum of a table with a `regclass` differs
  between this build and earlier ones.
- **Attack:** Tables with a composite, an array of enums, a row type and a `regconfig` agreed, also after `ALTER TYPE … ADD VALUE`.
