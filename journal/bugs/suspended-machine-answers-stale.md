# After its machine was suspended, an old leader or a replica answered stale reads

**Fixed.**

- **Kind:** Wrong answers
- **How it showed:** A pause was taken out of the monotonic clock, as Linux does for a suspend. The leader woke, called
  itself read-write, and lacked its successor's commit. A replica passed `max_staleness` likewise.
- **Cause:** The lease and a replica's proof of freshness went by `Instant` alone.
- **Fix:** Both run out by the wall clock too, which goes on through a suspend. A machine that stops every clock cannot tell.
- **Test:** `a_leaders_lease_ends_while_its_machine_is_suspended` in `tools/e2e/tests/e2e/voters/leases.rs`, and
  `a_proof_of_freshness_runs_out_while_the_replicas_machine_is_suspended` in `tools/e2e/tests/e2e/freshness.rs`. Without the
  fix each answered without the commit.
- **Cost:** One more look at a clock for each check. When the wall clock jumps forward, a leader's statements wait for its next
  renewal, and it takes no new session for that tenth of a second; a replica asks the primary again.
- **Attack:** Only read, for each way in which either clock may jump; nothing was found.
