# A decoder that had lost its catalog file halted, with a false reason

**Fixed.**

- **Kind:** Crashes and hangs
- **Found by:** An independent model-run test of the operator's tools.
- **How it showed:** Without `stream/catalog` it said at each start that the directory had followed a Freshet primary.
- **Cause:** The lack of that file was the only sign by which such a directory was known.
- **Fix:** A directory counts as one only if its commit log does not end with a source position either. Otherwise the missing file is damage, and the decoder fills itself again.
- **Test:** `a_decoder_that_has_lost_its_catalog_file_takes_up_its_slot_again` in `tools/e2e/tests/e2e/postgres_source/slot.rs`.
- **Cost:** None.
