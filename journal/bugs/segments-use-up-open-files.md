# One report halts a replica that may open only 1,024 files

**Fixed.**

- **Kind:** Crashes and hangs
- **How it showed:** A scan of a table with more segments than that failed with "Too many open files". The replica then
  halts at its next write.
- **Cause:** The cache of open segments has a fixed bound of 2,048, whatever the process's limit, and keeps them after
  the query has failed.
- **Fix:** A store's segments hold at most an eighth of the limit on open files, counting those of cursors. Any other
  segment is opened for each read. A store that is being replaced may hold a quarter, for the queries that outlast its
  files.
- **Test:** `a_report_on_more_segments_than_a_replica_may_open_does_not_halt_it` in
  `tools/e2e/tests/e2e/poor_machines.rs`, which failed without the fix. It now takes only the right answer, and no
  refusal.
- **Cost:** Past that share, each read costs an open and a close. A query that outlasts a replaced store fails if it
  needs a segment past the quarter.
- **Attack:** By reading only. Every reader holds its segment's handle, so a vacuum removes no file under it, and a new store
  has a new directory, so no read can meet another store's file of the same name.
