# A revoked overload refuses syntax that calls another

**Open.**

- **Kind:** False errors and refusals
- **Found by:** an independent model-run test of [the fix of revoked functions behind syntax](revoked-function-runs-behind-trim-and-similar-to.md), which
  brought it.
- **How it showed:** These are `0A000`, and the source answers: `trim(TRAILING 'x' FROM v)` with only `rtrim(text)` revoked, `unnest(a, b)` of arrays with only
  `unnest(tsvector)` revoked, and `LIKE … ESCAPE` of texts with only the `like_escape` of `bytea` revoked.
- **Cause:** A role that has lost a function behind such syntax is refused altogether. See [491](../491-revoked-functions-and-closed-schemas.md).
- **What a fix needs:** A check wherever PostgreSQL calls a function unasked. That was tried, and each fix left another place.
- **Test:** `the_standards_syntax_runs_though_an_overload_that_it_does_not_call_is_revoked`, which is expected to fail.
- **Cost:** The earlier fix stays, since a needless refusal is the lesser harm.
