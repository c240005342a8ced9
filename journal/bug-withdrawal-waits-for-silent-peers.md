# With two decoders, lost commits still show while the one that has connected waits for silent peers

**Open.** No fix has been tried yet.

- **How it showed:** In [a check of the promises](212-promises-checked-again.md), after a restore and after two failovers that lost commits. Replicas showed those for 1.1 to 2.5 s after a
  decoder had logged in to the source. Another replica was paused, or both decoders had just been started. With nobody silent it takes under 0.1 s.
- **Cause:** By reading: a session holds its stream against the source only after `catch_up` (`node/takeover.rs`), which waits a second for a silent peer, and 1.5 s after a start.
- **What a fix needs:** Hold our own stream against the source before that wait, and withdraw at once on a proved loss.
- **Test:** `a_silent_replica_does_not_keep_another_showing_what_a_restore_has_lost` in `crates/freshet/tests/e2e/postgres_source/takeover.rs`, which is expected to fail.
