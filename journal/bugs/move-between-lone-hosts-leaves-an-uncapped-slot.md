# A slot stayed for ever on the last host of a URL that names only one

**Fixed.**

- **Kind:** Harm to the source
- **Found by:** an independent model-run test of the core.
- **How it showed:** The URL was changed from the primary to its standby, or back. Our slot on the first host kept all WAL from then on, beyond `--max-source-wal`.
- **Cause:** A server counted as a former one only after a promotion, or if the URL asked for a standby. And a logical slot that had been read on a standby was always taken for somebody else's.
- **Fix:** The decoder goes by what the server is, and notes a standby that it follows as one. Its slot there is dropped once another server is followed, unless the old address leads to that very server. Between two primaries of one timeline nothing is dropped: one is a copy, and the other may still have its own decoder.
- **Test:** `a_decoder_whose_only_host_is_changed_leaves_no_slot_on_the_last` and the next, in `postgres_source/standbys/slots.rs`.
- **Cost:** None.
