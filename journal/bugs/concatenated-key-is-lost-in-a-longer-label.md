# A concatenated key was lost in a longer label

**Fixed.**

- **Kind:** Wrong answers
- **Found by:** An independent model-run test of SQL's answers.
- **How it showed:** `(a || b) || count(*)` was `42803` when grouped by `a || b`. Under `ROLLUP`, subtotals got the labels of detail rows.
- **Cause:** A chain of `||` is bound as one call, in which the key is no operand.
- **Fix:** The longest key that begins the call is put in its place. Binding in pairs would have slowed every concatenation.
- **Test:** `a_concatenated_key_is_found_at_the_start_of_a_longer_label` in `tools/e2e/tests/e2e/postgres_source/forms/scopes.rs`.
- **Cost:** None that was measured.
