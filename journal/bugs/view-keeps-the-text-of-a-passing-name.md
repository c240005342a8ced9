# A view kept the text that it had while two names were swapped

**Fixed.**

- **Kind:** Wrong answers
- **How it showed:** Two columns swapped their names back and forth. A view that gives 100 at every commit gave the other column's 999, for up to a
  second. Schemas that swap names do the same.
- **Cause:** The source prints a view with the names of that moment. The decoder keeps the text if a digest of the names is the same before and after
  (`source/mirror/mod.rs`), as it is once they are back.
- **Fix:** The check also compares the versions of the catalog's rows that hold those names (`source/mirror/view-names.sql`): of relations, columns, schemas,
  types, labels, functions, operators and collations. A text that was printed while one of them changed is left out until the next reading.
- **Test:** `a_view_keeps_its_column_while_two_names_are_swapped_back_and_forth` in `tools/e2e/tests/e2e/postgres_source/passing_states.rs`.
  A view gave 999. It is a race, and not every run meets it.
- **Cost:** A view waits for one more reading if such a row is written during a reading, as by a `GRANT` on its schema.
