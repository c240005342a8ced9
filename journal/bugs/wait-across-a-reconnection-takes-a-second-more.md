# With one host in the URL, a wait that spans a reconnection takes a second more

**Open.**

- **Kind:** Memory and delay
- **Found by:** timing a wait just after a restart of the source.
- **How it showed:** It took 1.18 s in both of two restarts, although the stream was back much sooner. On `794afb5a` it took 0.3 s.
- **Cause:** By reading, the wait asks for a look while no session watches. The next `PromotionWatch::run` subscribes after that, and so first looks when `MOVE_WATCH_PERIOD` is over.
- **What a fix needs:** A look as soon as the watch begins.
- **Test:** `delays::a_wait_that_spans_a_reconnection_ends_with_it` is expected to fail sometimes.
- **Cost:** None so far.
