# Two failovers within one file of archived WAL cost a copy of all tables

**Open.**

- **Kind:** Memory and delay
- **Found by:** an independent model-run test of the core.
- **How it showed:** With `archive_mode = on`, and a prepared transaction from before both promotions, the sender kept failing: "requested WAL segment has already been removed". All tables were copied, and the rows were right.
- **Cause:** The decoder asks for each ancestor timeline in turn. For the last file of one, PostgreSQL opens that of the next, which the second promotion has renamed to `.partial`.
- **What a fix needs:** To ask for that file under the last timeline that begins in it. That is easy if the slot stands within the file. If it stands earlier, the sender must be stopped exactly at the file's start, and it fails on the piece that crosses there, which may begin 128 kB before. No way to get those bytes has been found.
- **Test:** `two_failovers_within_one_file_of_archived_wal_cost_no_copy` in `postgres_source/standbys/slots.rs` is expected to fail.
- **Cost:** None so far.
