# `FETCH`, `EXECUTE` and `SHOW ALL` ignored their portal's row limit

**Fixed.**

- **Kind:** Wrong answers
- **How it showed:** An Execute message with a limit of one row, of `FETCH 5 FROM c`, gave five rows and a tag. PostgreSQL gives one, and
  suspends the portal. Found by sending both the same random messages.
- **Cause:** The limit was passed on only to planned statements.
- **Fix:** Under a limit, the portal of an `EXECUTE` becomes that of its statement. The other two run at once, and their rows wait in memory.
- **Test:** `a_row_limit_holds_for_commands_that_give_rows` in `crates/server/tests/sql/extended.rs`.
- **Cost:** A `FETCH` of more rows than its limit may have 64 MB of them, and beyond that gets `54000`. One of exactly as many
  rows as its limit still ends with its tag, where PostgreSQL suspends it.
