# A copy that ran beside the source could pass for its promoted standby

**Fixed.** The change that caused it is undone.

- **Kind:** Wrong answers
- **How it showed:** A snapshot of the source was started while the source ran on, and both were written to. The copy then failed over, and was given the source's address.
  Replicas went on showing commits that it never had, until a fresh copy was whole.
- **Cause:** To spare [a clean failover](failover-that-leaves-no-proof-stops-replicas.md), the time of the last commit replayed counted as proof, if the decoder still heard the old
  primary then. Such a copy has commits of that time too.
- **Fix:** That time is no proof any more (`source/history.rs`). Asking also for every landmark, and for no other record in the last commit's place, left a hole of up to ten seconds.
- **Test:** `nor_does_it_pass_with_neither` in `tools/e2e/tests/e2e/postgres_source/lookalikes.rs`, and the two before it. All three failed with that proof.
- **Cost:** After a failover that leaves neither slot nor WAL, replicas refuse during the copy, as they did before that change.
