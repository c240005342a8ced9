# The index of an open job's spool grew with the job, outside every budget

**Fixed.**

- **Kind:** Memory and delay
- **How it showed:** A job of 400,000 chunks, which is 100 to 400 GB with the default sizes, took a decoder to 77 MiB of 61, and to 120 as it started again.
- **Cause:** Each chunk had an entry of 100 bytes in memory. A start read the whole index file first, and a replica's backlog took in every chunk that was not yet staged.
- **Fix:** Up to 256 synced chunks that lie back to back in a segment share one entry, [a page](../../crates/stream/src/spool/index.rs). A follower that is that far behind, or a
  cut that goes that deep, reads the page from the index file, with no lock held. A start reads the file in blocks. A replica's backlog holds at most 8,192 chunks.
- **Test:** `a_long_spool_keeps_few_entries_in_memory_and_is_still_cut_recovered_and_read_anywhere` in `crates/stream/src/spool/tests.rs`. With the simulator's tiny segments all but the last
  few chunks are paged. Beside it, `the_index_of_a_long_job_takes_little_memory_also_after_a_start` counts 3.9 MB for 20,000 chunks if no pages are made, and allows 200 kB. And
  `pages_are_cut_trimmed_and_read_at_random_between_power_cuts` found nothing.
- **Cost:** A lagging follower reads up to 20 kB of the index for each chunk. What is staged of such a job is reported, and finished spools are trimmed, only to a page.
  An entry of 120 bytes is still kept for each page, which with the default sizes is 4 MB for a compressed terabyte, and for each rollback that drops whole chunks.

| Chunks of one job; peak in MiB | 100,000 | 400,000 |
|---|---|---|
| Decoder under 64MB, before; and as it starts again | 42; 52 | 77; 120 |
| Now | 34; 29 | 33; 31 |
| Replica under 128MB and 32MB, before | 68 | 101 |
| Now | 62 | 57 |
