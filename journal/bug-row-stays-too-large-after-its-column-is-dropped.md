# A row stays too large after its long column is dropped

**Open.**

- **Kind:** Memory and delay
- **Found by:** an independent model-run test of migrations.
- **How it showed:** A row had two values of 9 MB. After one of the columns was dropped, scans still failed with `53200`.
- **Cause:** `assemble` in the store fetches and weighs a dropped column's value.
- **What a fix needs:** The store must be told which columns a table still has, and leave the others out as it puts a row
  together.
- **Test:** `wal::loads::a_row_is_no_longer_too_large_once_its_long_column_is_dropped`. It is an expected failure.
- **Cost:** The table is refused until it is copied again.
