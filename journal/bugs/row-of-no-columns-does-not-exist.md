# `SELECT z FROM (SELECT) z` was `42703`

**Fixed.**

- **Kind:** Wrong answers
- **Found by:** An earlier model-run comparison with PostgreSQL.
- **How it showed:** The source gives an empty row.
- **Cause:** A table is known by its columns, and this has none.
- **Fix:** The binder remembers the aliases of such tables, and refuses their rows with `0A000`, as it does any whole row.
- **Test:** `rare_syntax_is_not_called_a_mistake`.
- **Cost:** None.
