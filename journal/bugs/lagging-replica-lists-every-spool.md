# A replica grew with every large transaction that it was behind by

**Fixed.**

- **Kind:** Memory and delay
- **How it showed:** A replica that returned after 20,000 large transactions peaked at 72 MiB, and after 80,000 at 115.
- **Cause:** The lanes stopped only for bytes on disk. A large transaction takes twenty bytes in the commit log, and a kilobyte in the table of spools.
- **Fix:** Spools that wait to be applied have an eighth of `--memory` (`crates/stream/src/holdings.rs`). Beyond it the commit lane waits, and so does the bulk lane
  unless the applier has nothing whole to go on with. The commit lane asks again after each 32 kB.
- **Test:** `a_replica_that_is_behind_by_many_large_transactions_lists_only_those_that_fit` in `tools/e2e/tests/e2e/follower_memory.rs`.
- **Peak:** 72 MiB after 20,000, and 79 after 80,000, of 152.
- **Cost:** A replica of 512MB lists about 64,000 large transactions ahead of its store, and takes in the rows of 40,000; [more while it copies a base backup](base-backup-starts-again-beside-large-transactions.md). The rest must stay with its upstream, and
  if that gives them up, the replica takes another base backup. Meanwhile it relays nothing.
