# With two decoders, lost commits still showed while the one that had connected waited for silent peers

**Fixed.**

- **Kind:** Wrong answers
- **How it showed:** In [a check of the promises](../212-promises-checked-again.md), after a restore and after two failovers that lost commits. Replicas showed those for 1.1 to 2.5 s after a
  decoder had logged in to the source. Another replica was paused, or both decoders had just been started. With nobody silent it takes under 0.1 s.
- **Cause:** A session held its stream against the source only after `catch_up` (`node/takeover.rs`), which waits a second for a silent peer, and 1.5 s after a start.
- **Fix:** If that takes over 50 ms, the session holds the stream that it has against the source meanwhile, and withdraws it unless there is proof (`session/mod.rs`).
  It does so again after each fetch from a peer, and a silent replica holds up no fetch. The first fix lacked that, and its test failed once in 14 runs, where the decoder was behind.
- **Test:** `a_silent_replica_does_not_keep_another_showing_what_a_restore_has_lost` in `tools/e2e/tests/e2e/postgres_source/takeover.rs`, and the one after it.
  It first allowed 500 ms from the first sender on the source, which took in the decoder's logins, and once failed on a loaded machine. It now holds the order of
  events: the stream is withdrawn during the wait, and the replica obeys that with the source cut off, and so with no frame.
  That does not measure the delay. Its two timers, the session's and that of progress reports, are held to 250 ms each at compile time.
- **Cost:** A decoder that is behind, and finds the source restarted, may lack a proof that a peer has. Replicas then refuse until the next session has caught up.
  Where only the slot can tell, a loss still shows until that is read.
