# Wide rows took a decoder of voters over its memory, the more so for each follower

**Fixed.**

- **Kind:** Memory and delay
- **How it showed:** After one transaction of eight rows of 15 MB, a decoder had held over 110 MB of 64, and with twelve
  replicas up to 276 MB of 256.
- **Cause:** Each follower's lane read whole chunks. A wide run was copied four times on its way to the spool, while the next arrived.
- **Fix:** A lane reads a chunk 512 kB at a time, and sends its last piece only if the whole has passed its checksum. One that is cut
  or aborted meanwhile ends in a frame that adds nothing. A large frame keeps the buffer that it came in. A run that the budget has no room
  to copy is written from there, before the next is read. Behind PostgreSQL a transaction of over 1 MB is always large, so
  that no commit lane holds a wide row.
- **Test:** `the_widest_rows_fit_a_decoder_with_several_followers` in `tools/e2e/tests/e2e/follower_memory.rs`.
- **Cost:** With a `--memory` of under about 120MB, commits wait while such a row is written to its spool. A chunk of over 2 MB does
  not interrupt another such on the bulk lane. [Replicas](wide-rows-exceed-follower-memory.md) and [decoders of PostgreSQL](wide-rows-exceed-postgres-decoder-memory.md) are other bugs.

| Rows of 16.7 MB in two jobs; peak in MiB under `--memory 64MB`, which is 61 | 8 | 32 |
|---|---|---|
| Before | 131 | 123 |
| After; 39 when idle | 55 | 55 to 56 |
