# `jsonb_to_record` of NULL dropped the row

**Fixed.**

- **Kind:** Wrong answers
- **How it showed:** `FROM events, jsonb_to_record(payload) p (source text)` left out the events whose payload is NULL,
  from counts and sums too.
- **Cause:** It is computed as an array of one record, and was a NULL array for a NULL document. That unnests to
  nothing.
- **Fix:** It is an array of one NULL, so there is a row of NULLs. `json_to_record` is mended with it.
- **Test:** `tools/e2e/tests/sql/json_records.slt`. Without the fix four of its queries lacked rows.
- **Cost:** none known.
- **Attack:** A literal NULL, and `jsonb_to_recordset` of NULL, gave PostgreSQL's rows.
