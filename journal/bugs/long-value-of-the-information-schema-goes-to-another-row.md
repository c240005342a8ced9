# A long value that was written to `information_schema` could go to another table's row

**Fixed.**

- **Kind:** Wrong answers
- **Found by:** a model, from a reading of the code.
- **How it showed:** Once oids had wrapped around, one transaction wrote a long value to `information_schema.sql_features`, and then updated a row whose untouched long value had the same id and size. The replica gave that row the other value.
- **Cause:** Long values wait for their transaction's next row. Those tables log rows for decoding, in files with a catalog's numbers, whose rows were skipped before they could end that wait.
- **Fix:** Every row that is logged for decoding ends the wait. Within one `COPY` or upsert no mix-up is possible: all that waits there is of one table.
- **Test:** `wal::long_values::nor_one_that_has_gone_to_the_information_schema`.
- **Cost:** None.
