# A function ignored `plpgsql.extra_errors`

**Fixed.**

- **Kind:** Wrong answers
- **Found by:** a model-run comparison of `d86555c7` with its source.
- **How it showed:** With `too_many_rows` the source fails with `P0003`. A replica gave one of two accounts.
- **Cause:** The name has a dot, so it was held as an application's own, and nothing read it.
- **Fix:** `too_many_rows` is followed, and what `strict_multi_assignment` forbids is refused. The decoder also takes the server's values of the three
  settings of PL/pgSQL that bear on answers.
- **Test:** `a_function_goes_by_its_extra_errors`.
- **Cost:** A look at the setting for each `SELECT INTO`.
