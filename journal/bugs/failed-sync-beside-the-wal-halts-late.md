# A failed sync of the WAL's `synced` file halted the node only a moment later

**Fixed.**

- **Kind:** Crashes and hangs
- **How it showed:** A simulated test failed once a new task had shifted its schedule, so that its failing sync met that file and not a segment. Clients had their `57P01`,
  and the node had yet to halt. It did within a second, and nothing was lost.
- **Cause:** The task that trims the WAL passed every fault to the voter, which winds down in order. The task that writes the WAL halts at once.
- **Fix:** Both halt at once when the disk fails (`primary/src/voter/term.rs`).
- **Test:** `a_failed_sync_halts_the_node_and_fails_everyone_who_waits` in `crates/primary/tests/primary/crashes.rs`, unchanged.
- **Cost:** none
