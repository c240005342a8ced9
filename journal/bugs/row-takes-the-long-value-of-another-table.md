# A row could take a long value of another table

**Fixed.**

- **Kind:** Wrong answers
- **Found by:** an independent model-run test of the core.
- **How it showed:** After oids had wrapped, an upsert's index expression updated another table, whose unchanged long value
  had the same id and size. That row got the upsert's value.
- **Cause:** Logged chunks wait for the transaction's next row, and are known only by the value's id, which is unique within
  one table. The next row may be another table's: within an upsert, or after a rewrite or a write of the catalog, whose own
  rows never come.
- **Fix:** Waiting chunks are forgotten when another write interrupts their upsert, and when a command that has changed the
  catalog ends. Matching them by their TOAST table was rejected: the WAL names its file and the row its oid, and a decoder
  that polls cannot connect the two for a table that a job has just made.
- **Test:** `wal::long_values::a_row_does_not_take_another_tables_value_that_has_the_same_id`.
- **Cost:** Two comparisons for each row. The table of such an upsert is copied, as it was before.
