# Unsent pages of the catalog took a small decoder over its budget

**Fixed.**

- **Kind:** Memory and delay
- **Found by:** two runs of `make test` on a loaded machine.
- **How it showed:** the peak was 64.2 and 65.5 MB of 64, where it is usually 51 to 55. The log said "its pages come faster than the stream takes them".
- **Cause:** a reading holds a lock on the source, so it cannot wait for the stream. It kept up to 8 MB of pages in memory, under any budget.
- **Fix:** pages beyond one share are spilled. A lower cap alone could cut the reading of a large shard short for ever.
- **Test:** `a_decoder_fits_its_least_budget_behind_a_quarter_of_a_million_columns` in `tools/e2e/tests/e2e/postgres_source/budgets.rs`, unchanged. It shows the bug only when the stream happens to be slow: with twelve at once, two runs of six failed without the fix, and none of eighteen with it.
- **Cost:** up to 8 MB of disk. Nothing on the default budget, whose share is larger.
