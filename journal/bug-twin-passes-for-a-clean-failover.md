# A copy that ran beside the source can pass for its promoted standby

**Open.** It is mended wherever a landmark or the WAL can tell.

- **How it shows:** A snapshot of the source is started while the source runs on, and both are written to. The copy then fails over, and is given the source's address.
  Replicas go on showing commits that it never had, until a fresh copy is whole.
- **Cause:** [The time of the last commit replayed](bug-failover-that-leaves-no-proof-stops-replicas.md) counts as proof, if the decoder still heard the old primary then. Such a copy has
  commits of that time too. That proof came before the look at the WAL, and took no notice of a missing landmark that follows the last commit. So any time since the last commit would do.
- **What was mended:** It counts only if no landmark is missing, and the WAL has nothing else in the last commit's place (`source/history.rs`).
- **What is left:** The copy is from after the last landmark, the last commit that it replayed falls between ours and the next landmark, which is ten seconds at most, and it has
  recycled that WAL. A clock that has been set back by a restore misleads in the same way, as it does the search for [a commit with an origin](bug-commit-with-an-origin-hides-a-restore.md).
- **What was tried:** Only the very time of our own last commit is a sure sign. But the old primary's last commit is seldom one that `pgoutput` sends, so with that alone replicas
  would stop after a clean switchover.
- **Way around:** `wal_keep_size` on each server.
- **Test:** `nor_does_it_pass_with_neither` in `crates/freshet/tests/e2e/postgres_source/lookalikes.rs`, which is expected to fail. The two before it failed until this was mended.
- **Cost:** After a failover that leaves neither slot nor WAL, replicas stop if it has lost a landmark, though no commit.
