# A statement of very many subqueries took six times its claim

**Fixed.**

- **Kind:** Memory and delay
- **Found by:** An independent model-run test under stress.
- **How it showed:** It was refused after a peak of 1,360 MB, of 768.
- **Cause:** Each token was counted at 400 bytes, but the tree of a query takes 13 kB.
- **Fix:** Each `SELECT` or `VALUES` after the first claims as much as 32 tokens. Counting the first too, and against the limit of length, failed two
  older tests: a short prepared statement found no room, and a deep one got another error.
- **Test:** `a_statement_of_very_many_subqueries_is_refused_before_it_is_parsed` in `tools/e2e/tests/e2e/statement_memory.rs`.
- **Cost:** None that was measured.
