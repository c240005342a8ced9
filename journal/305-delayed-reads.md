# Delayed reads

- **Topic:** Behind PostgreSQL

**Problem.** With `pgoutput`, one process on the source sends every row with a `send` of its own, and while our window is open each becomes a
packet. [An earlier remedy](089-a-cheaper-sender.md) gained a quarter, worked only over loopback without TLS, and then stalled the stream.

**Choice.** [While the sender is behind](../crates/postgres/src/walsender/pacing.rs), a message is read only once it is some milliseconds old. The
receive buffer is fixed at 384 kB, so the window stays shut and the source's kernel gathers rows. `ss` showed 200 to 490 kB unsent there, in a
buffer of 1.85 MB, and a sender that never waited.

| Danger | Answer |
|---|---|
| A window under one segment, as before | The buffer holds six of loopback's. And our reports, which kept setting back the kernel's timer, slow to two a second while the sender is silent |
| A long link | The buffer is fixed only if the link is local, or a round trip has taken under 1 ms |
| A fixed delay fills the sender's buffer at high rates | The delay is the time that 768 kB take, and at most 30 ms |
| Clocks that drift or jump | Age counts from the least seen in 60 ms of free reading, every 2 s. A least age kept for ever would let drift lengthen the delay without bound |
| A busy translator makes messages old, and a delay would come on top | Reading is free for as long as the translator is the limit |

Two things go with it. TLS reads the socket through a buffer, where OpenSSL had made two calls for each row. And eight short reads within a
millisecond are followed by a pause of one, so that they make one frame. **The three were not measured apart.**

**Measured** with `scripts/senders-link.sh`: PostgreSQL 15, a build that was only partly optimized, and 32 cores at a load of about 70. Every run is here.
Seconds to drain, and of those the sender's processor time:

| Link | 100,000 commits, before | after | A job of 600,000 rows, before | after |
|---|--:|--:|--:|--:|
| TLS, MTU 1,500 | 5.6 (5.3), 5.6 (5.0) | 2.6 (2.4), 3.3 (2.9) | 6.9 (5.8), 7.0 (6.3) | 6.0 (4.4), 5.8 (4.6) |
| TLS, MTU 65,536 | 3.6 (3.3) | 2.8 (2.5) | 4.6 (4.2) | 4.8 (4.0) |
| No TLS, MTU 65,536 | 2.1 (1.8) | 1.4 (1.1) | 2.9 (2.3) | 2.5 (2.1) |

The stream never stood still for over 21 ms, but in the first pair's job: 284 ms before, and 192 after.

**Not tried:** lost packets, a long link and a real card. The kernel at hand had neither `netem` nor `tbf`; the script takes either.
`ways_to_connect/backlogs.rs` drains backlogs with and without TLS, through a proxy that is thin or cut for a while.

**`status`** blames the sender when it is over a second behind and was at work at two looks in a row. One that waits for a thin link, or for us, is not at work.
