# When a decoder is healthy

- **Topic:** Operation

**Problem.** A rolling restart waits for each node's `/health` before it stops the next. A decoder said 200 as soon as
its files were open. But the primary counts a restarted decoder as a copy only after two rounds of fencing that *every*
decoder answers ([65](065-two-copies.md)). Stop the other decoder in that gap and no round can end, so commits wait until
it is back.

We restarted two decoders in turn, 20 times, polling `/health` every 5 ms, and tried one commit while each was down.
The machine was shared and very busy, so the times are rough.

| | Commits that waited over 3 s | From start to 200: median | worst |
|---|--:|--:|--:|
| Healthy once its files are open | 19 of 20 | 0.03 s | 0.30 s |
| Healthy once counted and caught up | 0 of 20 | 0.33 s | 0.52 s |

**Options.** Only the last was built.

| Option | Verdict |
|---|---|
| Tell operators to sleep, or to ask the primary | Orchestrators know only the node's own `/health`. |
| The primary says so on the WAL's link | Puts a second sender on the path of every commit. |
| The decoder asks, once, on a connection of its own | **Chosen.** Nothing on that path changes. |

The primary answers with its durable position once it counts the decoder. It cannot tell from a connection whether that
decoder is among `--decoders`, and one that is not will never count. So it also answers once two rounds have ended
without it. The decoder is healthy when it reaches that position within 1.5 s; if not, it asks again.

**The price.** A decoder that restarts while another is down stays at 503, though it feeds its replicas. That is true to
what an operator needs to know, but `/health` must not be a decoder's liveness probe.
