# Each retained spool cost a kilobyte of memory that nothing counted

**Fixed.**

- **Kind:** Memory and delay
- **How it showed:** With `--retain 50GB`, a decoder grew by 21 MB for each 20,000 finished large transactions, and
  passed 256 MB at 200,000.
- **Cause:** The table of spools holds each with its index, and only the cap on disk bounded their number.
- **Fix:** On decoders and replicas, finished spools and their indexes also have a sixteenth of `--memory`, and the oldest go
  when that is used up (`crates/stream/src/spool_table.rs`). A connected follower's minute of grace ends early if it is behind by
  more spools than twice that share could list.
- **Test:** `retained_spools_fit_a_decoder` in `tools/e2e/tests/e2e/follower_memory.rs`.
- **Cost:** A decoder of 256MB keeps about 10,000 finished large transactions, whatever `--retain` says. A follower that is further
  behind takes a base backup. What a node itself still needs is never dropped: the spools of [open transactions](open-spools-index-grows-with-its-job.md), and those that
  a replica [has yet to apply](lagging-replica-lists-every-spool.md).

| Finished large transactions; peak in MiB under `--memory 256MB` | 20,000 | 80,000 | 260,000 |
|---|---|---|---|
| Decoder | 52 | 52 | 56 |
