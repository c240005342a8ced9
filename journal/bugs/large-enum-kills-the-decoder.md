# Many columns of a large enum make the decoder panic, at every start

**Fixed.**

- **Kind:** Crashes and hangs
- **How it showed:** A table had 160 columns of an enum with 3,000 labels. The decoder panicked in
  `crates/types/src/run.rs`.
- **Cause:** A table's definition has the labels once for each column, and nothing checks that it fits in a run.
- **Fix:** A table whose definition could pass 16 MB is set aside as it is read, and keeps none of its labels. It
  returns once it is smaller.
- **Test:** `many_columns_of_a_large_enum_stop_no_other_table` in
  `tools/e2e/tests/e2e/postgres_source/odd_catalogs.rs`. Without the fix the decoder panics.
- **Cost:** Such a table is not followed. Storing each type once would change the format.
- **Attack:** Two tables just under the limit still killed both decoders: a copy began with its table's definition
  unpacked. It is now packed, as `tables_whose_definitions_only_just_fit_are_copied_together` shows, which failed before.
  [Definitions that do not pack](many-large-definitions-kill-the-decoder.md) could still overfill a frame together.
