# `freshet verify` waited ten minutes at most

**Fixed.**

- **Kind:** Clients and tools
- **Found by:** an independent model-run test of the operator's tools.
- **How it showed:** `--wait 2h` ended after 600 s with "the peer has gone silent". So did a table that took longer to read.
- **Cause:** Both ends took a step that lasted for a peer that had gone.
- **Fix:** The asker pings every node all along, and a node pings while it works. Dropping the limit was rejected: a paused asker would keep a snapshot on the source for ever.
- **Test:** `neither_a_node_nor_its_asker_gives_the_other_up_while_that_lives` in `tools/sim/tests/sim/verify.rs`, in simulated time.
- **Cost:** None.
