# Some statements ignore `statement_timeout` and `pg_terminate_backend`

**Fixed.**

- **Kind:** Crashes and hangs
- **How it showed:** `position(position(… 1))`, 40 deep, kept a processor busy past its timeout. So did 30 nested `_pg_truetypid`,
  and `json #>` with a million levels.
- **Cause:** The parser backtracks at each level of `position`. The expansion of `_pg_truetypid` prints an argument twice. `#>`
  parses the rest again at each step.
- **Fix:** The parser's rereading is bounded from the tokens, in a `regtype`'s text too. Every keyword and some six hundred other
  forms were nested, and only `position` backtracks so. An argument that would be doubled again is not expanded. A path has at
  most 200 steps.
- **Test:** `a_statement_that_is_hard_to_parse_is_refused` in `tools/e2e/tests/e2e/runaways.rs`, which hangs without the fix.
- **Cost:** `54001` for `position` nested about thirteen deep, and for a path that leads over 200 levels into a document.
