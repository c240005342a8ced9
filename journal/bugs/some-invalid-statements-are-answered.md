# Some statements that PostgreSQL rejects, such as `1 < 2 < true`, are answered

**Open.**

- **Kind:** Wrong answers
- **Found by:** An earlier model-run comparison with PostgreSQL.
- **How it showed:** About 35 statements of its regression scripts.
- **Cause:** The parser and the binders accept more than PostgreSQL does.
- **What a fix needs:** A check for each. No fix has been tried yet.
- **Test:** `what_the_source_rejects_is_not_answered` in `tools/e2e/tests/e2e/postgres_source/forms/differences.rs`, which is expected to fail.
- **Cost:** None, since nothing has changed.
