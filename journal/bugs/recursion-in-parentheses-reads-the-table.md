# A recursion in more parentheses read the table of its name

**Fixed.**

- **Kind:** Wrong answers
- **Found by:** An independent model-run test of SQL's answers.
- **How it showed:** It gave six rows for three, or `42P01`.
- **Cause:** `recursive` did not look through parentheses.
- **Fix:** It does.
- **Test:** `a_recursion_may_stand_in_more_parentheses` in `tools/e2e/tests/e2e/postgres_source/forms/scopes.rs`.
- **Cost:** None that was measured.
