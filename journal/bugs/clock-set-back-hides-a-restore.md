# A restore that also set the clock back could hide the loss of a commit that had a replication origin

**Fixed.**

- **Kind:** Wrong answers
- **How it showed:** It was suspected with [the fix for such commits](commit-with-an-origin-hides-a-restore.md). The source was restored with its clock an hour back, and another commit with an origin
  fell where the last one had been. The replica kept the lost row, never got the new one, and went on.
- **Cause:** `pgoutput` does not give the server's own time of such a commit. Any in its place that was made before ours was sent passed for it.
- **Fix:** That is now only a likeness (`weigh` in `source/history.rs`). It is no proof if the server is on the same timeline and says that it started before ours was sent, nor if it lacks the last
  landmark. [One case is left](two-restarts-and-a-clock-hide-a-restore.md).
- **Test:** `a_clock_that_is_set_back_does_not_hide_the_loss_of_a_commit_with_an_origin` and the one after it in `tools/e2e/tests/e2e/postgres_source/lookalikes.rs`. Without the fix the replica had the lost row.
- **Cost:** If the last commit has an origin and no landmark follows it, a copy is the price of a restart that sets the clock back, or of a move to another standby.
  So it is of a failover that loses the last landmark but not that commit. Replicas refuse meanwhile.
