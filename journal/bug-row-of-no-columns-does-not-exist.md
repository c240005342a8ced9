# `SELECT z FROM (SELECT) z` is `42703`

**Open.**

- **Kind:** Wrong answers
- **Found by:** An earlier model-run comparison with PostgreSQL.
- **How it showed:** The source gives an empty row.
- **Cause:** A table is known by its columns, and this has none.
- **What a fix needs:** Tables in scope, apart from their columns. No fix has been tried yet.
- **Test:** `a_row_of_no_columns_can_be_selected` in `crates/freshet/tests/e2e/postgres_source/forms/differences.rs`, which is expected to fail.
- **Cost:** None, since nothing has changed.
