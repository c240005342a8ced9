# Rows under an outer savepoint held up all commits

**Fixed.**

- **Kind:** Memory and delay
- **Found by:** a model-run test, on real processes.
- **How it showed:** 300 jobs each opened a savepoint, and 1,000 more within it. Ten then inserted 120,000 rows each. A small commit had not shown after 20 s of the decoder's processor time.
- **Cause:** The outer savepoint's id had been spilled. Each of its records read the blocks of every job to find its transaction, and the answer was not kept.
- **Fix:** Answers are kept, blocks have Bloom filters, and an id that is later than all spilled ones is not sought.
- **Test:** `wal::open::tests::a_spilled_savepoint_is_sought_once_and_in_few_blocks`.
- **Cost:** A byte of memory for each spilled savepoint, up to a quarter of a share.
