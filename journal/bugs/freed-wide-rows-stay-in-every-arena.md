# Wide rows that have been freed take up much of a small replica's budget

**Fixed.**

- **Kind:** Memory and delay
- **How it showed:** `a_replica_fits_beside_a_row_that_grows_a_column_at_a_time` came within 15 MB of its limit. Three runs of its
  story on a busy machine peaked at 105, 107 and 121 MiB of 160, and at 73 and 78 with an allocator that keeps nothing.
- **Cause:** Each of eight arenas keeps what it has freed for half a second, and a row of 3 MB passes through threads of all of them.
- **Fix:** Blocks of 2 MB or more share one arena (`oversize_threshold` in `.cargo/config.toml`), and so are used again.
- **Test:** The same one, unchanged. It seldom failed before, so the evidence is in the peaks: 76, 82 and 86 MiB.
- **Cost:** Threads share a lock for such blocks. A voter [frees them at once](primary-memory-outside-the-budget.md), so it now fetches the
  pages of rows and buffers of 2 to 5 MB anew each time too. Neither has been timed.
