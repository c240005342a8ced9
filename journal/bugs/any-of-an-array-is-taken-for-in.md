# `= ANY (ARRAY[…])` and `LIKE` found other rows of `citext` and `char`

**Fixed.**

- **Kind:** Wrong answers
- **How it showed:** `email = ANY (ARRAY['ann@x.com'])` found `Ann@X.com`, which the source does not. `'Eve@SPAM.com'
  LIKE pattern` missed a `citext` pattern that the source matches.
- **Cause:** The array was bound as an `IN` list, whose members take their type from the value. `LIKE` looked only at
  its left operand's type.
- **Fix:** The elements first get the array's own type. An open operand before `LIKE` takes a `citext` pattern's type,
  unless there is an `ESCAPE`.
- **Test:** `tools/e2e/tests/sql/any_of_arrays.slt`, and `citext_is_compared_in_the_type_that_the_source_chooses`
  in `tools/e2e/tests/e2e/postgres_source/answers.rs`. Without the fix both found other rows than PostgreSQL.
- **Cost:** `id = ANY (ARRAY['1', '2'])` of an integer is now `42883`, as in PostgreSQL.
- **Attack:** NULLs, `real`, `char`, `name`, `oid`, `regclass`, dates, nested arrays, `<> ALL` and 100,000 elements
  gave the right answers.
