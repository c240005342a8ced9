# `--salvage` of a store that was moved aside refuses a table that was set aside just before the crash

**Open.**

- **Kind:** Lost data
- **Workaround:** The source still has the rows, unless it is lost too. Keep the directory.
- **Found by:** a model-run test of the fixes.
- **How it showed:** A table was set aside, and within a second the replica crashed and lost the file that names its store. The store was kept, but `--salvage` refused the table.
- **Cause:** Salvage applies all of the stream, and serves only the last snapshot. The earlier one in which the table can be read is held in memory, and never stored.
- **What a fix needs:** Salvage should store those snapshots as copies, and name them. That has not been tried.
- **Test:** `that_table_can_be_salvaged_though_the_stream_goes_on_to_set_it_aside` in `postgres_source/kept_copies/moved_aside.rs` is expected to fail.
