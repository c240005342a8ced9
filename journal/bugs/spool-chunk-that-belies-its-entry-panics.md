# A spool's chunk with other positions than its entry made its reader panic

**Fixed.**

- **Kind:** Crashes and hangs
- **How it showed:** The fuzz target `spool` found it in [the long runs](../217-the-long-runs.md). It needs a right checksum on wrong bytes, so it was not likely from a disk.
- **Cause:** A chunk's positions are in its header and in the index. Its reader chose it by the one, cut it by the other, and never compared them.
- **Fix:** Such a chunk is damaged (`stream/src/spool/files.rs`).
- **Test:** `a_chunk_with_other_positions_than_its_entry_is_damaged` in `crates/stream/src/spool/tests.rs`.
- **Cost:** Two comparisons for each chunk that is read whole.
