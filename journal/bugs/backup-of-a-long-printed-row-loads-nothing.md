# A backup of a row that prints very long loaded nothing

**Fixed.**

- **Kind:** Lost data
- **Found by:** an independent model-run test of the operator's tools.
- **How it showed:** A row of 9 MB, an array of backslashes, made a line of 36 MB. COPY takes 33.
- **Cause:** The limit on lines allowed for twice a row, but escapes multiply.
- **Fix:** Such a row is loaded in pieces, and put together by SQL. A higher limit was rejected, since no factor is enough for every type.
- **Test:** `a_row_that_prints_longer_than_a_line_of_copy_comes_back` in `backup.rs`.
- **Cost:** None for other rows.
