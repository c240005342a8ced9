# `-+2^2` was -4

**Fixed.**

- **Kind:** Wrong answers
- **How it showed:** In comparing operators and signs with PostgreSQL, where it is 4. Since [a sign may follow an operator](sign-after-an-operator-is-refused.md), `1*-+2^2` had it too.
- **Cause:** The parser takes the power first. That is refused for `-a^b`, but a plus sign in between hid it.
- **Fix:** It is refused likewise, with `0A000`.
- **Test:** The end of `tools/e2e/tests/sql/expressions.slt`, which fails without the fix.
- **Cost:** That form needs parentheses.
