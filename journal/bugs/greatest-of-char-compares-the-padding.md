# `GREATEST` and `LEAST` of `char(n)` compared the padding

**Fixed.**

- **Kind:** Wrong answers
- **How it showed:** With `a = E'a\t'` and `b = 'a'`, both `char(5)`, `a > b` was true and `greatest(a, b)` was `b`, in queries and in writes.
- **Cause:** `extreme` in `sql/src/scalar/expr.rs` compares the padded texts, and a space is greater than a tab.
- **Fix:** The binder has them compared as text, and pads the result again.
- **Test:** `greatest_and_least_of_char_ignore_the_padding` in `tools/e2e/tests/e2e/stored_values.rs`. Without the fix the two were stored the
  wrong way round.
- **Cost:** none known.
- **Attack:** The test fails without the fix, as told. Of two different lengths they are `0A000`, as before. Under `SQL_ASCII` they now
  refuse text beyond ASCII, since they pad it.
