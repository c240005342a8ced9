# `id>-1` was refused

**Fixed.**

- **Kind:** Wrong answers
- **How it showed:** `>-`, `>=-`, `<>-` and `->-` were unknown operators, `0A000`, in any statement.
- **Cause:** The tokenizer takes all of a run of such characters. In PostgreSQL an operator ends in a sign only if it has one that standard SQL lacks.
- **Fix:** Such signs are split off (`sql/src/syntax/dialect.rs`).
- **Test:** The end of `tools/e2e/tests/sql/expressions.slt`. The refusals were seen on a node without the fix.
- **Cost:** none. A comment directly after some operators, as in `a>/* */1`, is still a syntax error.
