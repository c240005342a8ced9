# A streamed read with a costly filter or output ran past its timeout

**Fixed.**

- **Kind:** Wrong answers
- **How it showed:** Under a `statement_timeout` of 100 ms, a range of 2,000 keys with a costly filter succeeded after 7 s. So did 200 rows with a costly output.
- **Cause:** Timeouts and cancels were looked for only between batches, and a batch may examine 4,096 rows.
- **Fix:** They are looked for before each row's filter and output, on helpers' threads too. That reads the clock only if a timeout is set.
- **Test:** `a_timeout_ends_a_streamed_read_whose_filter_or_output_is_costly` in `tools/e2e/tests/e2e/postgres_source/meaning/short_plans.rs`.
