# `cluster down` on a copy of a cluster's directory stops the original

**Fixed.**

- **Kind:** Crashes and hangs
- **How it showed:** A stopped cluster's directory was copied, and the original started again. `cluster down` on the
  copy stopped it.
- **Cause:** `cluster.json` holds absolute paths, which the commands trust.
- **Fix:** Whoever reads `cluster.json` finds each node's data from the directory and the node's name.
- **Test:** `cluster_down_on_a_copy_leaves_the_original_running` in `tools/e2e/tests/e2e/mistakes.rs`, which failed
  without the fix.
- **Cost:** none known.
- **Attack:** A second reader read the change and ran its test and script again, and found nothing.
