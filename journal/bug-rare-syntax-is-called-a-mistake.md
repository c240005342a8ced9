# Some rare valid syntax, such as `TABLE t` in a subquery, is `42601`

**Open.**

- **Kind:** Wrong answers
- **Found by:** An earlier model-run comparison with PostgreSQL.
- **How it showed:** The test has four forms.
- **Cause:** The parser lacks them.
- **What a fix needs:** Each must be respelt, or refused with `0A000`. No fix has been tried yet.
- **Test:** `rare_syntax_is_not_called_a_mistake` in `crates/freshet/tests/e2e/postgres_source/forms/differences.rs`, which is expected to fail.
- **Cost:** None, since nothing has changed.
