# Cleaning up after rows with long keys took a primary over its budget

**Fixed.**

- **Kind:** Memory and delay
- **Found by:** An independent model-run test of the built-in primary.
- **How it showed:** 385 MiB of 244, some seconds after 20,000 rows with keys of 8 kB were deleted.
- **Cause:** The vacuum's batches were bounded by count.
- **Fix:** They are bounded by bytes too, also for a dropped table.
- **Test:** `cleaning_up_after_rows_with_long_keys_fits_a_primary` in `tools/e2e/tests/e2e/idle_memory.rs`.
- **Cost:** None that was measured.
