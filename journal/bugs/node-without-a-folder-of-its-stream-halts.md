# A decoder or replica without a folder of its stream halted at every start

**Fixed.**

- **Kind:** Crashes and hangs
- **Found by:** a model-run test.
- **How it showed:** With `stream/spools` or `stream/commits` gone, the node said to check the free space.
- **Cause:** A missing directory was a fault of the disk, and only damage is fetched again.
- **Fix:** `Fault::needed` makes damage of the absence of what other files name, and of no other error.
- **Test:** `a_decoder_loses_no_row_by_the_files_of_its_stream` and `a_replica_loses_no_row_by_the_files_of_its_stream`, in `postgres_source/old_files.rs`.
- **Cost:** None.
