# A driver could not read an opaque column through `FETCH` or `EXECUTE`

**Fixed.**

- **Kind:** Wrong answers
- **How it showed:** A replica described the `int4range` of a `FETCH` as `text`, as it does for a `SELECT`. The driver asked for that in binary, and got `0A000`.
- **Cause:** That a column had been called `text` was noted on the command. The formats were chosen by the statement beneath it, which nobody had described.
- **Fix:** The command chooses the formats, with a row limit or without.
- **Test:** `a_driver_reads_opaque_columns_through_a_cursor_or_a_named_statement` in `tools/e2e/tests/e2e/postgres_source/drivers/mod.rs`.
- **Cost:** none.
